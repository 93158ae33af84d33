package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/replication"
	"github.com/epochlog/epochlog/internal/transport"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// maxUnflushedBytes is the log that a standby takes ahead of its disk.
	maxUnflushedBytes = 32 << 20
	// maxRetainedBufferBytes is the largest frame buffer that a sender keeps.
	maxRetainedBufferBytes = 2 << 20
)

// linkConnection carries one replication link, at either end, with a goroutine
// for each direction.
type linkConnection struct {
	server *Server
	link   *replication.Link
	wakeup signal
	// lifetime ends when the link is closed.
	lifetime context.Context
	cancel   context.CancelFunc
}

func (s *Server) newLinkConnection() *linkConnection {
	c := &linkConnection{server: s, wakeup: newSignal()}
	c.lifetime, c.cancel = context.WithCancel(s.lifetime)
	return c
}

// Wake implements replication.Connection.
func (c *linkConnection) Wake() { c.wakeup.raise() }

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
	s.update(func(time.Time) { c.link = s.core.Accept(conn.Peer.Name, c) })
	c.run(conn)
}

func (c *linkConnection) run(conn *transport.Conn) {
	context.AfterFunc(c.lifetime, func() { _ = conn.Close() })
	senderDone := make(chan struct{})
	go func() {
		defer close(senderDone)
		c.fail(c.sendFrames(conn))
	}()
	c.fail(c.receiveFrames(conn))
	<-senderDone
}

func (c *linkConnection) fail(cause error) {
	if c.server.lifetime.Err() == nil {
		c.server.update(func(now time.Time) { c.server.core.HandleClosed(now, c.link, cause) })
	}
}

func (c *linkConnection) sendFrames(conn *transport.Conn) error {
	var buffer []byte
	for waitFor(c.lifetime, c.wakeup) {
		for {
			frame, err := c.encodeFrame(buffer)
			if err != nil {
				return err
			}
			if frame == nil {
				break
			}
			if err := conn.Send(frame); err != nil {
				return err
			}
			if cap(frame) <= maxRetainedBufferBytes {
				buffer = frame
			}
		}
	}
	return c.lifetime.Err()
}

// encodeFrame returns the link's next frame, or nil.
func (c *linkConnection) encodeFrame(buffer []byte) ([]byte, error) {
	server := c.server
	var output replication.Output
	var found bool
	server.update(func(now time.Time) { output, found = server.core.TakeOutput(now, c.link) })
	if !found {
		return nil, nil
	}
	server.truncation.RLock()
	defer server.truncation.RUnlock()
	return output.Encode(buffer, server.log)
}

func (c *linkConnection) receiveFrames(conn *transport.Conn) error {
	for {
		frameType, body, err := conn.Frames.ReadFrame(wire.MaxFrameBytes)
		if err != nil {
			return err
		}
		message, err := wire.ParseLinkMessage(frameType, body)
		if err != nil {
			return err
		}
		c.deliver(message)
		if frameType == wire.TypeShip && !c.waitForDisk() {
			return c.lifetime.Err()
		}
	}
}

func (c *linkConnection) deliver(message wire.Message) {
	server := c.server
	if _, mayTruncate := message.(*wire.Attach); mayTruncate {
		server.truncation.Lock()
		defer server.truncation.Unlock()
	}
	server.update(func(now time.Time) { server.core.HandleMessage(now, c.link, message) })
}

// waitForDisk stops reading while too much log is unflushed, which makes TCP
// stop the sender.
func (c *linkConnection) waitForDisk() bool {
	isBehind := func() bool {
		state := c.server.log.GetState()
		return state.End.Position-state.Durable.Position > maxUnflushedBytes
	}
	for isBehind() {
		if flushed := c.server.flushed.subscribe(); isBehind() && !waitFor(c.lifetime, flushed) {
			return false
		}
	}
	return true
}
