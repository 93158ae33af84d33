package node

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxUnflushedBytes is the log that a standby takes ahead of its disk.
	maxUnflushedBytes = 32 << 20
	// maxRetainedBufferBytes is the largest frame buffer that a sender keeps.
	maxRetainedBufferBytes = 2 << 20
	// maxInlineBytes is the most log that sendInline ships. Encrypting
	// and copying more would take longer than waking the sender's thread.
	maxInlineBytes = 64 << 10
)

// linkConnection carries one replication link, at either end. The link loop reads
// it, and a goroutine sends what sendInline does not.
type linkConnection struct {
	server *Server
	link   *replication.Link
	wakeup signal
	// lifetime ends when the link is closed.
	lifetime context.Context
	cancel   context.CancelFunc
	// isPaused stops reading while too much log is unflushed, which makes TCP stop the sender.
	isPaused atomic.Bool

	// sending is held by whoever sends, and guards the remaining fields.
	sending sync.Mutex
	// conn is nil until the link is connected.
	conn   *transport.Conn
	buffer []byte
	// handedOver is output that sendInline took and left to the sender.
	handedOver *replication.Output
}

func (s *Server) newLinkConnection() *linkConnection {
	c := &linkConnection{server: s, wakeup: newSignal()}
	c.lifetime, c.cancel = context.WithCancel(s.lifetime)
	return c
}

// Wake implements replication.Connection.
func (c *linkConnection) Wake() {
	if !c.server.inline.addLink(c) {
		c.wakeup.raise()
	}
}

// Close implements replication.Connection.
func (c *linkConnection) Close() { c.cancel() }

func (s *Server) dialLink(link *replication.Link) *linkConnection {
	c := s.newLinkConnection()
	c.link = link
	s.workers.Go(func() {
		conn, err := s.dialer.Dial(c.lifetime, link.Peer, wire.ServiceReplication)
		if err != nil {
			c.fail(err)
			return
		}
		c.run(conn)
	})
	return c
}

func (s *Server) serveLink(_ context.Context, conn *transport.Conn) {
	conn.BufferInput()
	c := s.newLinkConnection()
	s.updateCore(func(time.Time) { c.link = s.core.Accept(conn.Peer.Name, c) })
	c.run(conn)
}

func (c *linkConnection) run(conn *transport.Conn) {
	context.AfterFunc(c.lifetime, func() { _ = conn.Close() })
	if err := c.server.linkLoop.poller.Add(conn, func() { c.receiveFrames(conn) }); err != nil {
		c.fail(err)
		return
	}
	c.fail(c.runSender(conn))
}

func (c *linkConnection) fail(cause error) {
	if c.server.lifetime.Err() == nil {
		c.server.updateCore(func(now time.Time) { c.server.core.HandleClosed(now, c.link, cause) })
	}
}

func (c *linkConnection) runSender(conn *transport.Conn) (err error) {
	for err == nil && wait.Receive(c.lifetime, c.wakeup) {
		c.sending.Lock()
		c.conn = conn
		err = c.sendFrames()
		c.sending.Unlock()
	}
	return cmp.Or(err, c.lifetime.Err())
}

func (c *linkConnection) sendFrames() error {
	if err := c.conn.FinishSend(); err != nil {
		return err
	}
	for output, found := c.takeOutput(); found; output, found = c.takeOutput() {
		frame, err := c.encodeFrame(&output)
		if err == nil {
			err = c.conn.Send(frame)
		}
		if err == nil {
			err = output.SendRemainder(c.buffer, c.server.log, c.sendPiece)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *linkConnection) sendPiece(piece []byte) error {
	c.server.metrics.linkBytes.Add(float64(len(piece)))
	return c.conn.Send(piece)
}

// sendInline sends on the calling goroutine whatever is small and fits in the
// socket, which saves a thread wake-up. It leaves the rest to the sender.
func (c *linkConnection) sendInline() {
	if !c.sending.TryLock() {
		c.wakeup.raise()
		return
	}
	defer c.sending.Unlock()
	if c.conn == nil {
		c.wakeup.raise()
		return
	}
	for output, found := c.takeOutput(); found; output, found = c.takeOutput() {
		if output.GetLogBytes() > maxInlineBytes || output.MayCompress() {
			c.handedOver = new(output)
			c.wakeup.raise()
			return
		}
		frame, err := c.encodeFrame(&output)
		isComplete := false
		if err == nil {
			isComplete, err = c.conn.TrySend(frame)
		}
		if err != nil {
			c.fail(err)
		}
		if !isComplete {
			c.wakeup.raise()
			return
		}
	}
}

func (c *linkConnection) takeOutput() (output replication.Output, found bool) {
	if handedOver := c.handedOver; handedOver != nil {
		c.handedOver = nil
		return *handedOver, true
	}
	c.server.updateCore(func(now time.Time) { output, found = c.server.core.TakeOutput(now, c.link) })
	return output, found
}

func (c *linkConnection) encodeFrame(output *replication.Output) ([]byte, error) {
	c.server.truncation.RLock()
	defer c.server.truncation.RUnlock()
	frame, err := output.Encode(c.buffer, c.server.log)
	c.server.metrics.linkBytes.Add(float64(len(frame)))
	if cap(frame) <= maxRetainedBufferBytes {
		c.buffer = frame
	}
	return frame, err
}

// receiveFrames delivers frames until it would have to wait.
func (c *linkConnection) receiveFrames(conn *transport.Conn) {
	for c.lifetime.Err() == nil && !c.isPaused.Load() {
		message, err := readLinkMessage(conn)
		if err != nil {
			if !errors.Is(err, transport.ErrWouldBlock) {
				c.fail(err)
			}
			return
		}
		c.deliverMessage(message)
		if _, isShip := message.(*wire.Ship); isShip && c.server.isDiskBehind() {
			c.isPaused.Store(true)
			go c.resumeAfterFlush(conn)
		}
	}
}

func readLinkMessage(conn *transport.Conn) (wire.Message, error) {
	frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
	if err != nil {
		return nil, err
	}
	return wire.ParseLinkMessage(frameType, body)
}

func (c *linkConnection) deliverMessage(message wire.Message) {
	server := c.server
	handle := func(now time.Time) { server.core.HandleMessage(now, c.link, message) }
	if _, mayTruncate := message.(*wire.Attach); mayTruncate {
		server.truncation.Lock()
		defer server.truncation.Unlock()
		server.updateCore(handle)
	} else {
		server.updateAndSend(server.linkLoop, handle)
	}
}

func (s *Server) isDiskBehind() bool {
	state := s.log.GetState()
	return state.End.Position-state.Durable.Position > maxUnflushedBytes
}

func (c *linkConnection) resumeAfterFlush(conn *transport.Conn) {
	for c.server.isDiskBehind() {
		if flushed := c.server.flushed.subscribe(); c.server.isDiskBehind() && !wait.Receive(c.lifetime, flushed) {
			return
		}
	}
	c.isPaused.Store(false)
	conn.RequestPoll()
}
