package node

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// A session reads no further ahead than this, so that one busy writer takes
	// only a share of maxAppendBytes, and one that reads no replies is stopped.
	maxSessionRequests = 2 * wire.MaxUnresolvedAppends
	maxSessionBytes    = 8 << 20
	// refusalLinger is how long a connection stays open after a protocol error.
	// Closing it with unread input would reset it, and could lose the message.
	refusalLinger = 200 * time.Millisecond
)

// session serves one client connection: appends, Locate and GetBounds. It has no
// goroutine of its own at work: the client loop reads its requests (requests.go), and a
// reply worker writes its replies (replies.go).
type session struct {
	server *Server
	conn   *transport.Conn
	// lifetime ends when the connection is closed.
	lifetime context.Context

	// reading guards inbox.
	reading sync.Mutex
	inbox   inbox

	mutex sync.Mutex
	// requestCount and requestBytes cover requests whose reply is not written.
	requestCount, requestBytes int
	// isPaused is set while reading waits for those counts to fall.
	isPaused bool
	// isEnding is set once the client has sent its last request.
	isEnding  bool
	outbox    outbox
	isWriting bool
	// timedSequence is the append whose latency is being measured since timedAt.
	timedSequence ids.Sequence
	timedAt       time.Time
	// locateTimer runs while a Locate is held.
	locateTimer *time.Timer
}

func (s *Server) serveSession(ctx context.Context, conn *transport.Conn) {
	c := &session{server: s, conn: conn, lifetime: ctx}
	c.inbox.awaitHeader()
	if err := s.clientLoop.poller.Add(conn, c.readRequests); err != nil {
		s.logger.Debug("cannot poll a client connection", "error", err)
		return
	}
	if conn.Hello.LogKind == topology.LogKindPostgres {
		s.updateCore(func(time.Time) { s.core.CountReceivers(1) })
		defer s.updateCore(func(time.Time) { s.core.CountReceivers(-1) })
	}
	s.sessions.add(c)
	s.metrics.sessionCount.Inc()
	<-ctx.Done()
	s.metrics.sessionCount.Dec()
	s.sessions.remove(c)
	c.reading.Lock()
	defer c.reading.Unlock()
	c.abandonRequest()
}

// readRequests reads and starts requests until it would have to wait.
func (c *session) readRequests() {
	c.reading.Lock()
	defer c.reading.Unlock()
	err := c.lifetime.Err()
	for err == nil {
		err = c.advanceStage()
	}
	if errors.Is(err, transport.ErrWouldBlock) {
		return
	}
	isHalfClosed := errors.Is(err, io.EOF) && c.inbox.stage != stageRest
	c.abandonRequest()
	if refusal, ok := errors.AsType[*wire.Error](err); ok {
		c.postMessage(refusal, 0)
		c.conn.RequestPoll()
		time.AfterFunc(refusalLinger, c.close)
	} else if !isHalfClosed || !c.deferClose() {
		c.close()
	}
}

// deferClose reports whether a reply is outstanding. finishWrite then closes
// the connection after the last reply.
func (c *session) deferClose() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isEnding = true
	return c.requestCount > 0 || c.isWriting
}

func (c *session) close() { _ = c.conn.Close() }

// pauseIfFull reports whether the session must answer some requests before it
// reads another. finishWrite resumes it.
func (c *session) pauseIfFull() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isPaused = c.requestCount >= maxSessionRequests || c.requestBytes >= maxSessionBytes
	return c.isPaused
}

// countRequest notes a request that will be answered.
func (c *session) countRequest(sequence ids.Sequence, payloadBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requestCount++
	c.requestBytes += payloadBytes
	if c.timedSequence == 0 {
		c.timedSequence, c.timedAt = sequence, time.Now()
	}
}

// serveQuery starts a request other than an append.
func (c *session) serveQuery(frameType wire.Type, body []byte) error {
	if frameType == wire.TypeCloseProducer {
		return c.releaseProducer(body)
	}
	query, err := wire.ParseJSON[wire.Locate](body) // A GetBounds has only its Log.
	if err != nil {
		return err
	}
	if refusal := wire.CheckLog(query.Log); refusal != nil {
		c.countRequest(0, 0)
		c.postMessage(refusal, 1)
	} else if frameType == wire.TypeGetBounds {
		c.countRequest(0, 0)
		c.server.updateAndSend(nil, func(now time.Time) { c.server.core.ConfirmBounds(now, c.answerBounds) })
	} else {
		c.serveLocate(query.MinTerm)
	}
	return nil
}

func (c *session) releaseProducer(body []byte) error {
	if peer := &c.conn.Peer; !peer.Role.Permits(pki.RoleWriter) {
		return wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and releasing a producer needs role %s", peer.Name, peer.Role, pki.RoleWriter)
	}
	release, err := wire.ParseCloseProducer(body)
	if err == nil && release.Log == ids.DefaultLog {
		c.server.awaitSubmitted() // The producer's earlier appends come first.
		c.server.updateCore(func(time.Time) { c.server.core.ReleaseProducer(release.Producer) })
	}
	return err
}

func (c *session) answerBounds(bounds wire.Bounds, refusal *wire.Error) {
	if refusal != nil {
		c.postMessage(refusal, 1)
	} else {
		c.postMessage(&bounds, 1)
	}
}

// sessionSet holds the open sessions.
type sessionSet struct {
	sessions sync.Map
}

func (s *sessionSet) add(c *session) { s.sessions.Store(c, c) }

func (s *sessionSet) remove(c *session) { s.sessions.Delete(c) }
