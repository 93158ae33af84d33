package node

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxReplyBytes stops the reading of a client that reads no replies.
	maxReplyBytes = 16 << 10
	// refusalLinger is how long a connection stays open after a protocol error.
	// Closing it with unread input would reset it, and could lose the message.
	refusalLinger = 200 * time.Millisecond
)

// session serves one client connection: appends, commits, Locate and GetBounds. Only the
// goroutine of its loop uses it.
type session struct {
	host   *Host
	conn   *transport.Conn
	socket *poller.Socket
	inbox  inbox

	// links holds the open links. firstLink, whose ID is zero, lasts as long as the session.
	links           map[wire.LinkSelect]*clientLink
	firstLink       *clientLink
	isFirstLinkUsed bool
	// input is the link of the next request, and outputID that of the last reply.
	input    *clientLink
	outputID wire.LinkSelect
	// firstLinkStorage saves an append the cache misses of a separate object.
	firstLinkStorage clientLink
	// referredEpoch is that of `default` in the last referral.
	referredEpoch ids.Epoch

	// requestCount covers the requests of all links that have no reply yet.
	requestCount int
	replies      []byte
	// isPaused is set while reading waits for replies to be written.
	isPaused bool
	// isEnding is set once the client has sent its last request.
	isEnding, isClosed bool
}

func (h *Host) serveSession(ctx context.Context, conn *transport.Conn) {
	c := &session{host: h, conn: conn}
	c.firstLinkStorage.session, c.firstLink = c, &c.firstLinkStorage
	c.input, c.links = c.firstLink, map[wire.LinkSelect]*clientLink{{}: c.firstLink}
	c.inbox.awaitHeader()
	var err error
	if c.socket, err = h.pollers.Adopt(conn, c.handleReady); err != nil {
		h.logger.Debug("cannot poll a client connection", "error", err)
		return
	}
	h.metrics.sessionCount.Inc()
	c.firstLink.subscribe(h.GetDefaultReplica())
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
		for _, l := range c.links {
			l.close()
		}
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
		c.input.addReply(refusal)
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

// isFull reports whether the client must read some replies before the session reads another request.
func (c *session) isFull() bool { return len(c.replies) >= maxReplyBytes || c.socket.HasUnsentOutput() }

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
	l := c.input
	switch frameType { //nolint:exhaustive // finishHeader has refused the others.
	case wire.TypeLinkSelect:
		return c.selectLink(body)
	case wire.TypeLinkClose:
		l.handleClose()
		return nil
	case wire.TypeCloseProducer:
		return c.closeProducer(body)
	case wire.TypeCommit:
		return l.serveCommit(body)
	}
	query, err := wire.ParseJSON[wire.Locate](body) // A GetBounds has only its Log.
	if err != nil {
		return err
	}
	c.isFirstLinkUsed = c.isFirstLinkUsed || l == c.firstLink
	if frameType == wire.TypeLocate {
		l.serveLocate(query)
	} else if r, refusal := c.resolveLog(query.Log, access.AnyRight); refusal != nil {
		l.addReply(refusal)
	} else {
		l.countRequests(1)
		c.getLoop().addEvent(r, event{run: func(now time.Time) { r.core.ConfirmBounds(now, l) }})
	}
	return nil
}

func (c *session) closeProducer(body []byte) error {
	if refusal := c.checkWriter("closing a producer"); refusal != nil {
		return refusal
	}
	message, err := wire.ParseCloseProducer(body)
	if r, refusal := c.resolveLog(message.Log, topology.RightAppend); err == nil && refusal == nil {
		c.getLoop().addEvent(r, event{run: func(time.Time) { r.core.ReleaseProducer(message.Producer) }})
	}
	return err
}

func (c *session) checkWriter(action string) *wire.Error {
	if peer := &c.conn.Peer; !peer.Role.Permits(pki.RoleWriter) {
		refusal := wire.NewError(wire.CodeForbidden, "certificate %s has role %s, and %s needs role %s",
			peer.Name, peer.Role, action, pki.RoleWriter)
		c.host.audit.RecordRefusal(peer, "", refusal)
		return refusal
	}
	return nil
}
