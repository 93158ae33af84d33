package node

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/pki"
	"github.com/epochlog/epochlog/internal/transport"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// A session reads no further ahead than this, so that one busy writer takes
	// only a share of maxAppendBytes, and one that reads no replies is stopped.
	maxSessionRequests = 2 * wire.MaxUnresolvedAppends
	maxSessionBytes    = 8 << 20
	// smallFrameBytes bounds any request but an append. An append of at most this
	// size is read before it is admitted, and needs no bodyTimeout.
	smallFrameBytes = 16 << 10
	// bodyTimeout bounds how long a slow sender can sit on admitted budget.
	bodyTimeout = 30 * time.Second
)

// session serves one client connection: appends, Locate and GetBounds.
type session struct {
	server *Server
	conn   *transport.Conn
	// drained is raised when requests have been answered.
	drained signal

	mutex sync.Mutex
	// requestCount and requestBytes cover requests whose reply is not written.
	requestCount, requestBytes int
	outbox                     outbox
	isWriting                  bool
	// timedSequence is the append whose latency is being measured since timedAt.
	timedSequence ids.Sequence
	timedAt       time.Time
}

func (s *Server) serveSession(ctx context.Context, conn *transport.Conn) {
	c := &session{server: s, conn: conn, drained: newSignal()}
	s.sessions.add(c)
	s.metrics.sessionCount.Inc()
	defer s.metrics.sessionCount.Dec()
	defer s.sessions.remove(c)
	for {
		if err := c.serveRequest(ctx); err != nil {
			if refusal, ok := errors.AsType[*wire.Error](err); ok {
				conn.Refuse(refusal)
			}
			return
		}
	}
}

func (c *session) serveRequest(ctx context.Context) error {
	frameType, bodyLength, err := c.conn.Frames.ReadHeader()
	if err != nil {
		return err
	}
	if frameType == wire.TypeAppend {
		return c.serveAppend(ctx, bodyLength)
	}
	if frameType != wire.TypeLocate && frameType != wire.TypeGetBounds {
		return wire.NewError(wire.CodeMalformed, "frame type %d is not valid on a client connection", frameType)
	}
	body, err := c.conn.Frames.ReadBody(bodyLength, smallFrameBytes)
	if err != nil {
		return err
	}
	if err := c.reserve(ctx, 0, 0); err != nil {
		return err
	}
	if frameType == wire.TypeGetBounds {
		c.server.update(func(now time.Time) { c.server.core.ConfirmBounds(now, c.answerBounds) })
		return nil
	}
	locate, err := wire.ParseJSON[wire.Locate](body)
	if err == nil {
		go func() { c.post(c.server.awaitTerm(ctx, locate.MinTerm), 1) }()
	}
	return err
}

func (c *session) answerBounds(bounds wire.Bounds, refusal *wire.Error) {
	if refusal != nil {
		c.post(refusal, 1)
	} else {
		c.post(&bounds, 1)
	}
}

// awaitTerm returns the location once it has reached minTerm, or after
// wire.MaxLocateWait.
func (s *Server) awaitTerm(ctx context.Context, minTerm ids.Term) *wire.Location {
	ctx, cancel := context.WithTimeout(ctx, wire.MaxLocateWait)
	defer cancel()
	for {
		changed := s.configurationChanged.subscribe()
		if location := s.GetLocation(); location.Term >= minTerm || !waitFor(ctx, changed) {
			return &location
		}
	}
}

func (c *session) serveAppend(ctx context.Context, bodyLength int) error {
	if bodyLength > wire.MaxFrameBytes {
		return wire.NewError(wire.CodeTooLarge, "frame of %d bytes exceeds the limit of %d", bodyLength, wire.MaxFrameBytes)
	}
	head := getBuffer(min(bodyLength, smallFrameBytes))
	defer putBuffer(head)
	if _, err := io.ReadFull(c.conn, *head); err != nil {
		return err
	}
	message, err := wire.ParseAppend(*head)
	if err != nil {
		return err
	}
	payloadBytes := bodyLength - wire.AppendFixedBytes
	if err := c.reserve(ctx, message.Sequence, payloadBytes); err != nil {
		return err
	}
	if refusal := c.admit(ctx, payloadBytes); refusal != nil {
		c.answerAppend(makeRefusal(message, refusal), payloadBytes)
		_, err := io.CopyN(io.Discard, c.conn, int64(bodyLength-len(*head)))
		return err
	}
	if payloadBytes > len(message.Payload) {
		payload := getBuffer(payloadBytes)
		defer putBuffer(payload)
		if err := c.readWithTimeout((*payload)[copy(*payload, message.Payload):]); err != nil {
			c.server.returnBudget(payloadBytes)
			return err
		}
		message.Payload = *payload
	}
	c.server.submit(message, c)
	return nil
}

// admit refuses a wrong role with a result, since a closed connection would
// leave the client with an unknown outcome.
func (c *session) admit(ctx context.Context, payloadBytes int) *wire.Error {
	if !c.conn.Peer.Role.Permits(pki.RoleWriter) {
		return wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and appending needs role %s",
			c.conn.Peer.Name, c.conn.Peer.Role, pki.RoleWriter)
	}
	return c.server.admit(ctx, payloadBytes)
}

func (c *session) readWithTimeout(buffer []byte) error {
	if err := c.conn.SetReadDeadline(time.Now().Add(bodyTimeout)); err != nil {
		return err
	}
	if _, err := io.ReadFull(c.conn, buffer); err != nil {
		return err
	}
	return c.conn.SetReadDeadline(time.Time{})
}

// reserve waits until the session may take one more request.
func (c *session) reserve(ctx context.Context, sequence ids.Sequence, payloadBytes int) error {
	for !c.tryReserve(sequence, payloadBytes) {
		if !waitFor(ctx, c.drained) {
			return ctx.Err()
		}
	}
	return nil
}

func (c *session) tryReserve(sequence ids.Sequence, payloadBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isFull() {
		return false
	}
	c.requestCount++
	c.requestBytes += payloadBytes
	if c.timedSequence == 0 {
		c.timedSequence, c.timedAt = sequence, time.Now()
	}
	return true
}

func (c *session) isFull() bool {
	return c.requestCount >= maxSessionRequests || c.requestBytes >= maxSessionBytes
}
