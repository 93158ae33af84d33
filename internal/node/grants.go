package node

import (
	"cmp"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// requestBandwidth answers request with a grant, unless the link is closed first.
func (c *linkConnection) requestBandwidth(request *replication.BandwidthRequest) {
	r, bandwidth := c.replica, c.replica.host.bandwidth
	r.host.workers.start(func() {
		var err error
		request.ByteCount, err = bandwidth.Network.AcquireUpTo(c.lifetime, request.Class, request.ByteCount)
		if err == nil && !r.disk.Log.IsCached(request.Position) {
			startedAt := time.Now()
			err = bandwidth.Disk.Acquire(c.lifetime, request.Class, request.ByteCount)
			request.DiskWait = time.Since(startedAt)
		}
		if err == nil {
			r.post(func(now time.Time) { r.core.HandleGrant(now, request) })
		}
	})
}

// sendGranted sends a frame of a lower class. A batch can exceed the grant, so the excess
// goes in pieces that are granted in turn.
func (c *linkConnection) sendGranted(frame *replication.Frame) error {
	r, bandwidth := c.replica, c.replica.host.bandwidth
	frame.IsDiskShared = bandwidth.Disk.HasCommits()
	encoded, output, err := c.startFrame(frame)
	if err != nil {
		return err
	}
	// A small excess is not worth another system call.
	first := encoded
	if len(first) > 2*frame.GrantedBytes+traffic.MaxUngrantedBytes {
		first = first[:frame.GrantedBytes]
	}
	bandwidth.Network.Charge(len(first) - frame.GrantedBytes)
	if _, err := output.Write(first); err != nil {
		return err
	}
	output = bandwidth.Network.NewWriter(c.lifetime, traffic.ClassStandby, output)
	if _, err := output.Write(encoded[len(first):]); err != nil {
		return err
	}
	return r.encoder.SendRemainder(frame, c.buffer, func(piece []byte) error {
		r.host.metrics.linkBytes.Add(float64(len(piece)))
		_, err := output.Write(piece)
		return cmp.Or(c.lifetime.Err(), err)
	})
}
