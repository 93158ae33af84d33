package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxRetainedBufferBytes is the largest frame buffer that a link keeps.
	maxRetainedBufferBytes = 2 << 20
	// A frame of up to maxInlineSendBytes is sent by the goroutine that caused it, and a
	// flush of up to maxInlineFlushBytes is run by the one that received the log. With
	// more, the work takes longer than waking a thread for it.
	maxInlineSendBytes  = 64 << 10
	maxInlineFlushBytes = 128 << 10
	// maxInlineDepth keeps a busy link from capturing a goroutine that has other work.
	maxInlineDepth = 2
)

// linkConnection carries one replication link, at either end. One goroutine reads it. It
// has one writer, because the replica gives it one frame at a time.
type linkConnection struct {
	replica *replica
	link    *replication.Link
	// lifetime ends when the link is closed.
	lifetime context.Context
	close    context.CancelFunc
	// conn is set before the first frame.
	conn   *transport.Conn
	buffer []byte
	// inlineDepth counts the nested calls of send.
	inlineDepth atomic.Int32
	stripeState
	// arrivalReportedAt belongs to the reader. It is zero between frames.
	arrivalReportedAt time.Time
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
		var err error
		if c.conn, err = r.host.dialer.Dial(c.lifetime, link.Peer, wire.ServiceReplication); err == nil {
			r.post(func(time.Time) { r.core.HandleConnected(link) })
			err = c.receiveFrames()
		}
		c.fail(err)
	})
}

func (h *Host) serveLink(_ context.Context, conn *transport.Conn) {
	conn.BufferInput()
	c := h.newLinkConnection()
	c.conn, c.link = conn, h.core.Accept(conn.Peer.Name, c)
	stopped := make(chan struct{})
	// On a worker, because a flush to a hung disk must not keep the listener from stopping.
	h.workers.start(func() {
		defer close(stopped)
		err := c.acceptStripes()
		if err == nil {
			err = c.receiveFrames()
		}
		c.fail(err)
	})
	wait.Receive(h.lifetime, stopped)
}

func (c *linkConnection) fail(cause error) {
	if r := c.replica; c.lifetime.Err() == nil {
		r.post(func(now time.Time) { r.core.HandleClosed(now, c.link, cause) })
	}
}

// send never blocks.
func (c *linkConnection) send(frame *replication.Frame) {
	r := c.replica
	if frame.GrantedBytes > 0 {
		r.host.workers.start(func() { c.finishFrame(frame, c.sendGranted(frame)) })
		return
	}
	if c.inlineDepth.Load() >= maxInlineDepth || !r.encoder.IsCheap(frame, maxInlineSendBytes) {
		r.host.workers.start(func() { c.finishFrame(frame, c.sendFrame(frame)) })
		return
	}
	c.inlineDepth.Add(1)
	defer c.inlineDepth.Add(-1)
	encoded, err := c.encodeFrame(frame)
	isComplete := false
	if err == nil {
		isComplete, err = c.conn.TrySend(encoded)
	}
	if isComplete || err != nil {
		c.finishFrame(frame, err)
	} else {
		r.host.workers.start(func() { c.finishFrame(frame, c.conn.FinishSend()) })
	}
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

// receiveFrames delivers messages until the link fails. It holds a small flush back while
// more input is at hand, and then runs it itself: log that arrives meanwhile could not be
// flushed any sooner, so it waits in the socket.
func (c *linkConnection) receiveFrames() error {
	r := c.replica
	context.AfterFunc(c.lifetime, func() { _ = c.conn.Close() })
	var flush *replication.DiskRequest
	defer func() { r.startFlush(flush) }()
	c.conn.Frames.ReportArrival = c.reportArrival
	spinner, handled := poller.Spinner{}, make(chan struct{}, 1)
	for {
		c.conn.SetReadBlocking(flush == nil && !spinner.Spin(r.host.spinPolicy.getMaxSpin()))
		message, err := readLinkMessage(c.conn.Frames)
		if message == wire.Signal(wire.TypeStriped) && c.stripedFrames != nil {
			r.startFlush(flush)
			flush = nil
			message, err = readLinkMessage(c.stripedFrames)
		}
		if errors.Is(err, transport.ErrWouldBlock) {
			if flush != nil {
				r.startFlush(r.runDiskRequest(flush))
				flush = nil
			}
			continue
		} else if err != nil {
			return err
		}
		spinner.EndWait()
		c.arrivalReportedAt = time.Time{}
		flush = cmp.Or(r.handleEvents(event{run: func(now time.Time) {
			r.core.HandleMessage(now, c.link, message)
			handled <- struct{}{}
		}}), flush)
		<-handled // The message aliases the connection's buffer.
		if _, isShip := message.(*wire.Ship); !isShip || flush != nil && !flush.IsUrgent || r.getUnflushedBytes() > maxInlineFlushBytes {
			r.startFlush(flush)
			flush = nil
		}
	}
}

// reportArrival tells the replica, once a tick, of a frame that takes longer than that to arrive.
func (c *linkConnection) reportArrival(byteCount int) {
	if now := time.Now(); c.arrivalReportedAt.IsZero() {
		c.arrivalReportedAt = now
	} else if now.Sub(c.arrivalReportedAt) >= replication.TickInterval {
		c.arrivalReportedAt = now
		c.replica.post(func(time.Time) { c.replica.core.HandleArrival(c.link, int64(byteCount)) })
	}
}

func readLinkMessage(frames *wire.Reader) (wire.Message, error) {
	frameType, body, err := frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	if frameType == wire.TypeStriped {
		return wire.Signal(frameType), nil
	}
	return wire.ParseLinkMessage(frameType, body)
}

func (r *replica) getUnflushedBytes() int64 {
	state := r.disk.Log.GetState()
	return int64(state.End.Position - state.Durable.Position)
}
