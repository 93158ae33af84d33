package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxSessionLinks leaves room for several handles of every log.
const maxSessionLinks = 1 << 16

// clientLink is one client handle's share of a session. It has limits of its own, so that a log
// which answers slowly does not stop the reading of the others. Only the session's loop uses it.
type clientLink struct {
	session *session
	id      wire.LinkSelect
	// isClosed discards the replies that are still owed.
	isClosed bool
	// requestCount and requestBytes cover the requests that have no reply yet.
	requestCount, requestBytes int
	// timedSequence is the append whose latency is being measured since timedAt.
	timedSequence ids.Sequence
	timedAt       time.Time
	// locateTimer runs while a Locate is held.
	locateTimer *time.Timer
	// isSubscribed is true while the link is told of its log's changes.
	isSubscribed bool
	// isWaiting is true while an append waits for Host.unsaved outside the inbox.
	isWaiting bool
	// countedBy is the replica that counts the client as a receiver, or nil.
	countedBy *Replica
	permit    appendPermit
}

// selectLink directs the next requests to the link that body names, and opens it if it is new.
func (c *session) selectLink(body []byte) error {
	id, err := wire.ParseLinkSelect(body)
	if err != nil {
		return err
	}
	if c.input = c.links[*id]; c.input != nil {
		return nil
	}
	if c.input = c.firstLink; len(c.links) >= maxSessionLinks {
		return wire.NewError(wire.CodeOverloaded, "the connection has %d links, which is the limit: close the handles that are unused", len(c.links))
	}
	c.input = &clientLink{session: c, id: *id}
	c.links[*id] = c.input
	return nil
}

// isShared reports whether the client uses several links, so that none of them may stop the reading.
func (c *session) isShared() bool {
	return len(c.links) > 2 || len(c.links) == 2 && c.isFirstLinkUsed
}

// handleClose applies a LinkClose. The first link stays, to announce the cluster's nodes.
func (l *clientLink) handleClose() {
	c := l.session
	if c.input = c.firstLink; l == c.firstLink {
		c.isFirstLinkUsed = false
		l.countAsReceiver(nil)
		return
	}
	l.close()
}

func (l *clientLink) close() {
	l.isClosed = true
	l.stopLocateTimer()
	l.unsubscribe()
	l.countAsReceiver(nil)
	delete(l.session.links, l.id)
}

// countAsReceiver makes r, which may be nil, the only replica that counts the link.
func (l *clientLink) countAsReceiver(r *Replica) {
	if previous := l.countedBy; previous != r && previous != nil {
		previous.post(func(time.Time) { previous.core.CountReceivers(-1) })
	}
	if l.countedBy != r && r != nil {
		r.post(func(time.Time) { r.core.CountReceivers(1) })
	}
	l.countedBy = r
}

// isFull reports whether the link must have an answer before it may send a frame of that type.
func (l *clientLink) isFull(frameType wire.Type) bool {
	isRequest := frameType == wire.TypeAppend || frameType == wire.TypeLocate || frameType == wire.TypeGetBounds
	return isRequest && l.requestCount >= wire.MaxLinkRequests || frameType == wire.TypeAppend && l.requestBytes >= wire.MaxLinkBytes ||
		frameType == wire.TypeCommit && l.requestCount >= wire.MaxLinkCommits
}

func (l *clientLink) countRequests(count int) {
	l.requestCount += count
	l.session.requestCount += count
}

func (l *clientLink) countAppend(sequence ids.Sequence, payloadBytes int) {
	l.countRequests(1)
	l.requestBytes += payloadBytes
	if l.timedSequence == 0 {
		l.timedSequence, l.timedAt = sequence, time.Now()
	}
}

func (l *clientLink) answerAppend(now time.Time, result *wire.AppendResult, payloadBytes int) {
	var latency time.Duration
	if result.Sequence == l.timedSequence {
		l.timedSequence, latency = 0, now.Sub(l.timedAt)
	}
	l.session.host.metrics.observeAppend(result.Code, payloadBytes, latency)
	l.countRequests(-1)
	l.requestBytes -= payloadBytes
	l.addReply(result)
}

func (l *clientLink) handleBounds(bounds wire.Bounds, refusal *wire.Error) {
	l.session.socket.Post(func() {
		if l.countRequests(-1); refusal != nil {
			l.addReply(refusal)
		} else {
			l.addReply(&bounds)
		}
	})
}

// addReply sends message at the end of the round, together with the session's other replies.
func (l *clientLink) addReply(message wire.Message) {
	c := l.session
	if l.isClosed {
		c.closeIfFinished()
		return
	}
	if len(c.replies) == 0 {
		loop := c.getLoop()
		loop.writers = append(loop.writers, c)
	}
	if c.outputID != l.id {
		c.outputID, c.replies = l.id, l.id.AppendFrame(c.replies)
	}
	c.replies = message.AppendFrame(c.replies)
}
