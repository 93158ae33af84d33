package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxRetainedBufferBytes is the largest frame buffer that a link keeps.
	maxRetainedBufferBytes = 2 << 20
	// The committer itself sends a frame of up to maxInlineSendBytes. With more, the work
	// takes longer than waking a thread for it.
	maxInlineSendBytes = 64 << 10
)

// linkConnection carries one replication link, at either end. The committer reads it. It
// has one writer, because the replica gives it one frame at a time.
type linkConnection struct {
	replica *replica
	link    *replication.Link
	// lifetime ends when the link is closed.
	lifetime context.Context
	close    context.CancelFunc
	// conn and socket are set before the first frame.
	conn   *transport.Conn
	socket *poller.Socket
	buffer []byte
	stripeState
	arrival arrivalReporter
}

func (r *replica) newLinkConnection() *linkConnection {
	c := &linkConnection{replica: r}
	c.lifetime, c.close = context.WithCancel(r.host.lifetime)
	return c
}

func getLinkConnection(link *replication.Link) *linkConnection {
	return link.Connection.(*linkConnection)
}

func (r *replica) dialLink(link *replication.Link) {
	c := r.newLinkConnection()
	c.link, link.Connection = link, c
	r.host.workers.start(func() {
		conn, err := r.host.dialer.Dial(c.lifetime, link.Peer, wire.ServiceReplication)
		if err == nil {
			err = c.startReading(conn)
		}
		if err != nil {
			c.fail(err)
			return
		}
		r.post(func(time.Time) { r.core.HandleConnected(link) })
	})
}

func (h *Host) serveLink(_ context.Context, conn *transport.Conn) {
	conn.BufferInput()
	c := h.newLinkConnection()
	defer c.close()
	c.link = h.core.Accept(conn.Peer.Name, c)
	if c.acceptStripes(conn) == nil && c.startReading(conn) == nil {
		<-c.lifetime.Done()
	}
}

// startReading hands conn to the committer.
func (c *linkConnection) startReading(conn *transport.Conn) (err error) {
	c.conn, c.arrival.connection, conn.Frames.ReportArrival = conn, c, c.arrival.report
	c.socket, err = c.replica.host.pollers.AdoptPinned(conn, c.receiveFrames)
	if context.AfterFunc(c.lifetime, func() { _ = conn.Close() }); err == nil {
		c.socket.Start()
	}
	return err
}

func (c *linkConnection) fail(cause error) {
	if r := c.replica; c.lifetime.Err() == nil {
		r.post(func(now time.Time) { r.core.HandleClosed(now, c.link, cause) })
	}
}

// send never blocks. It reports whether the frame has been sent, and the replica told.
func (c *linkConnection) send(frame *replication.Frame) bool {
	r := c.replica
	if frame.GrantedBytes > 0 {
		r.host.workers.start(func() { c.finishFrame(frame, c.sendGranted(frame)) })
		return false
	}
	if !r.encoder.IsCheap(frame, maxInlineSendBytes) {
		r.host.workers.start(func() { c.finishFrame(frame, c.sendFrame(frame)) })
		return false
	}
	encoded, err := c.encodeFrame(frame)
	isComplete := false
	if err == nil {
		isComplete, err = c.conn.TrySend(encoded)
	}
	switch {
	case err != nil:
		c.fail(err)
	case isComplete:
		r.core.HandleSent(frame)
	default:
		r.host.workers.start(func() {
			_, err := c.Write(nil) // It sends what TrySend left.
			c.finishFrame(frame, err)
		})
	}
	return isComplete
}

// Write implements io.Writer for the goroutine that has the link's frame. It blocks.
func (c *linkConnection) Write(data []byte) (int, error) {
	startedAt := time.Now()
	err := c.conn.Send(data)
	if c.load.busyTime += time.Since(startedAt); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (c *linkConnection) sendFrame(frame *replication.Frame) error {
	if isSent, err := c.sendPinned(frame); isSent {
		return err
	}
	encoded, output, err := c.startFrame(frame)
	if err == nil {
		_, err = output.Write(encoded)
	}
	if err != nil {
		return err
	}
	return c.replica.encoder.SendRemainder(frame, c.buffer, func(piece []byte) error {
		c.replica.host.metrics.linkBytes.Add(float64(len(piece)))
		c.replica.host.bandwidth.Network.Charge(len(piece))
		_, err := output.Write(piece)
		return cmp.Or(c.lifetime.Err(), err)
	})
}

// startFrame is encodeFrame for a caller that may block. All of the frame must go to output.
func (c *linkConnection) startFrame(frame *replication.Frame) (encoded []byte, output io.Writer, err error) {
	if encoded, err = c.encodeFrame(frame); err == nil {
		output, err = c.selectOutput(encoded)
	}
	return encoded, output, err
}

// encodeFrame checks the link afterward: it is closed before its log is truncated.
func (c *linkConnection) encodeFrame(frame *replication.Frame) ([]byte, error) {
	encoded, err := c.replica.encoder.Encode(frame, c.buffer)
	c.replica.host.metrics.linkBytes.Add(float64(len(encoded)))
	if frame.GrantedBytes == 0 {
		c.replica.host.bandwidth.Network.Charge(len(encoded))
	}
	if cap(encoded) <= maxRetainedBufferBytes {
		c.buffer = encoded
	}
	return encoded, cmp.Or(c.lifetime.Err(), err)
}

func (c *linkConnection) finishFrame(frame *replication.Frame, err error) {
	if r := c.replica; err == nil {
		r.post(func(time.Time) { r.core.HandleSent(frame) })
	} else {
		c.fail(err)
	}
}

// receiveFrames runs on the committer, and delivers the messages that have arrived.
func (c *linkConnection) receiveFrames() {
	for r := c.replica; c.lifetime.Err() == nil; {
		message, err := c.readMessage()
		if errors.Is(err, transport.ErrWouldBlock) {
			return
		}
		if r.isViewStale = true; err != nil {
			r.core.HandleClosed(clock.Now(), c.link, err)
			return
		}
		r.core.HandleMessage(clock.Now(), c.link, message)
	}
}

// readMessage returns a message that is valid until the next call.
func (c *linkConnection) readMessage() (wire.Message, error) {
	if c.recycleStriped(); !c.isStripedNext {
		message, err := c.arrival.readMessage(c.conn.Frames)
		if message != wire.Signal(wire.TypeStriped) || c.stripedFrames == nil {
			return message, err
		}
	}
	return c.takeStriped()
}

// arrivalReporter belongs to the reader of one stream of frames.
type arrivalReporter struct {
	connection *linkConnection
	// reportedAt is zero between frames.
	reportedAt time.Time
}

// report tells the replica, once a tick, of a frame that takes longer than that to arrive.
func (a *arrivalReporter) report(byteCount int) {
	if c, now := a.connection, time.Now(); a.reportedAt.IsZero() {
		a.reportedAt = now
	} else if now.Sub(a.reportedAt) >= replication.TickInterval {
		a.reportedAt = now
		c.replica.post(func(time.Time) { c.replica.core.HandleArrival(c.link, int64(byteCount)) })
	}
}

func (a *arrivalReporter) readMessage(frames *wire.Reader) (wire.Message, error) {
	frameType, body, err := frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	if a.reportedAt = (time.Time{}); frameType == wire.TypeStriped {
		return wire.Signal(frameType), nil
	}
	return wire.ParseLinkMessage(frameType, body)
}
