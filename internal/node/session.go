package node

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// A session reads no further ahead than this, so that one busy writer takes only a
	// share of maxUnsavedBytes, and one that reads no replies is stopped.
	maxSessionRequests = 8 * wire.MaxUnresolvedAppends
	maxSessionBytes    = 8 << 20
	maxReplyBytes      = 16 << 10
	// refusalLinger is how long a connection stays open after a protocol error.
	// Closing it with unread input would reset it, and could lose the message.
	refusalLinger = 200 * time.Millisecond
)

// session serves one client connection: appends, Locate and GetBounds. Only the
// goroutine of its loop uses it.
type session struct {
	host   *Host
	conn   *transport.Conn
	socket *poller.Socket
	inbox  inbox

	// requestCount and requestBytes cover the requests that have no reply yet.
	requestCount, requestBytes int
	replies                    []byte
	// isPaused is set while reading waits for replies to be written.
	isPaused bool
	// isEnding is set once the client has sent its last request.
	isEnding, isClosed bool
	// timedSequence is the append whose latency is being measured since timedAt.
	timedSequence ids.Sequence
	timedAt       time.Time
	// locateTimer runs while a Locate is held.
	locateTimer *time.Timer
}

func (h *Host) serveSession(ctx context.Context, conn *transport.Conn) {
	c := &session{host: h, conn: conn}
	c.inbox.awaitHeader()
	var err error
	if c.socket, err = h.pollers.Adopt(conn, c.handleReady); err != nil {
		h.logger.Debug("cannot poll a client connection", "error", err)
		return
	}
	if conn.Hello.LogKind == topology.LogKindPostgres {
		r := h.GetDefaultReplica()
		r.post(func(time.Time) { r.core.CountReceivers(1) })
		defer r.post(func(time.Time) { r.core.CountReceivers(-1) })
	}
	h.metrics.sessionCount.Inc()
	h.sessions.Store(c, nil)
	c.socket.Start()
	<-ctx.Done()
	h.metrics.sessionCount.Dec()
	c.socket.Post(c.close)
}

func (c *session) getLoop() *clientLoop { return c.host.clientLoops[c.socket.GetPollerIndex()] }

func (c *session) close() {
	if !c.isClosed {
		c.isClosed = true
		c.abandonRequest()
		c.host.sessions.Delete(c)
		_ = c.conn.Close()
	}
}

// startTimer runs expired on the session's loop.
func (c *session) startTimer(delay time.Duration, expired func()) *time.Timer {
	return time.AfterFunc(delay, func() { c.socket.Post(expired) })
}

// handleReady reads and starts requests until it would have to wait.
func (c *session) handleReady() {
	var err error
	for err == nil && !c.isClosed && !c.isEnding {
		err = c.advanceStage()
	}
	switch refusal, isRefusal := errors.AsType[*wire.Error](err); {
	case err == nil, errors.Is(err, transport.ErrWouldBlock):
	case isRefusal:
		c.abandonRequest()
		c.addReply(refusal)
		c.socket.Schedule()
		c.startTimer(refusalLinger, c.close)
	case errors.Is(err, io.EOF) && c.inbox.stage != stageRest:
		c.abandonRequest()
		c.isEnding = true
	default:
		c.close()
	}
	c.closeIfFinished()
}

func (c *session) closeIfFinished() {
	if c.isEnding && c.requestCount == 0 && len(c.replies) == 0 && !c.socket.HasUnsentOutput() {
		c.close()
	}
}

// isFull reports whether the session must answer some requests before it reads another.
func (c *session) isFull() bool {
	return c.requestCount >= maxSessionRequests || c.requestBytes >= maxSessionBytes || len(c.replies) >= maxReplyBytes || c.socket.HasUnsentOutput()
}

func (c *session) countAppend(sequence ids.Sequence, payloadBytes int) {
	c.requestCount++
	c.requestBytes += payloadBytes
	if c.timedSequence == 0 {
		c.timedSequence, c.timedAt = sequence, time.Now()
	}
}

func (c *session) answerAppend(now time.Time, result *wire.AppendResult, payloadBytes int) {
	var latency time.Duration
	if result.Sequence == c.timedSequence {
		c.timedSequence, latency = 0, now.Sub(c.timedAt)
	}
	c.host.metrics.observeAppend(result.Code, payloadBytes, latency)
	c.requestCount--
	c.requestBytes -= payloadBytes
	c.addReply(result)
}

// addReply sends message at the end of the round, together with the session's other replies.
func (c *session) addReply(message wire.Message) {
	if len(c.replies) == 0 {
		loop := c.getLoop()
		loop.writers = append(loop.writers, c)
	}
	c.replies = message.AppendFrame(c.replies)
}

// writeReplies never blocks: the socket keeps what the kernel does not take.
func (c *session) writeReplies() {
	_, err := c.conn.Write(c.replies)
	if c.replies = c.replies[:0]; err != nil {
		c.close()
	} else if c.isPaused {
		c.socket.Schedule()
	}
	c.closeIfFinished()
}

// serveQuery starts a request other than an append.
func (c *session) serveQuery(frameType wire.Type, body []byte) error {
	if frameType == wire.TypeCloseProducer {
		return c.closeProducer(body)
	}
	query, err := wire.ParseJSON[wire.Locate](body) // A GetBounds has only its Log.
	if err != nil {
		return err
	}
	switch r, refusal := c.host.findReplica(query.Log); {
	case refusal != nil:
		c.addReply(refusal)
	case frameType == wire.TypeGetBounds:
		c.requestCount++
		c.getLoop().addEvent(r, event{run: func(now time.Time) { r.core.ConfirmBounds(now, c) }})
	default:
		c.serveLocate(r, query.MinTerm)
	}
	return nil
}

func (c *session) handleBounds(bounds wire.Bounds, refusal *wire.Error) {
	c.socket.Post(func() {
		if c.requestCount--; refusal != nil {
			c.addReply(refusal)
		} else {
			c.addReply(&bounds)
		}
	})
}

func (c *session) closeProducer(body []byte) error {
	if refusal := c.checkWriter("closing a producer"); refusal != nil {
		return refusal
	}
	message, err := wire.ParseCloseProducer(body)
	if r, refusal := c.host.findReplica(message.Log); err == nil && refusal == nil {
		c.getLoop().addEvent(r, event{run: func(time.Time) { r.core.ReleaseProducer(message.Producer) }})
	}
	return err
}

func (c *session) checkWriter(action string) *wire.Error {
	if peer := &c.conn.Peer; !peer.Role.Permits(pki.RoleWriter) {
		return wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and %s needs role %s", peer.Name, peer.Role, action, pki.RoleWriter)
	}
	return nil
}
