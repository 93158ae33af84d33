package node

import (
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// newAbsenceError does not say that log is unknown, which only the witnesses can. It explains the failure of a log that canSee accepts.
func (h *Host) newAbsenceError(log ids.LogID, canSee func(logName string) bool) *wire.Error {
	refusal := wire.NewError(wire.CodeNoReplica, "%s has no replica of the log with ID %d", h.process.Name, log)
	for _, failure := range h.ListFailedReplicas() {
		if failure.Log == log && canSee(failure.Name) {
			refusal.Message = fmt.Sprintf("the replica of the log %q on %s has stopped: %s", failure.Name, h.process.Name, failure.Reason)
		}
	}
	refusal.Log = log
	return refusal
}

func (c *session) resolveLog(log ids.LogID, right topology.Rights) (*Replica, *wire.Error) {
	return c.host.resolveLog(&c.conn.Peer, log, right)
}

// serveLocate answers at once if the term has reached MinTerm. Otherwise
// the announcer answers, or else the timer: a held Locate has no goroutine,
// so thousands cost a new primary nothing but their replies.
func (l *clientLink) serveLocate(request *wire.Locate) {
	c := l.session
	if request.Log != l.id.Log { // A released client would adopt the answer for `default`.
		refusal := wire.NewError(wire.CodeMalformed, "the Locate names log ID %d, expected that of its link, %d", request.Log, l.id.Log)
		refusal.Log = request.Log
		l.addReply(refusal)
		return
	}
	r, refusal := c.resolveLog(l.id.Log, access.AnyRight)
	if refusal == nil && !l.isSubscribed {
		l.subscribe(r)
		r, refusal = c.resolveLog(l.id.Log, access.AnyRight) // It may have closed before the subscription.
	}
	if refusal != nil {
		l.refuseLocate(refusal)
		return
	}
	if c.conn.Hello.LogKind == topology.LogKindPostgres && r.checkAccess(&c.conn.Peer, topology.RightAppend) == nil {
		l.countAsReceiver(r)
	}
	if location := r.GetLocation(); location.Term >= request.MinTerm {
		l.answerLocate(&location)
		return
	}
	if l.locateTimer != nil {
		return
	}
	var timer *time.Timer
	timer = c.startTimer(wire.MaxLocateWait, func() {
		if l.locateTimer == timer {
			l.serveLocate(&wire.Locate{Log: l.id.Log})
		}
	})
	l.locateTimer = timer
	l.countRequests(1)
}

// answerLocate also answers any held Locate.
func (l *clientLink) answerLocate(location wire.Message) {
	if l.stopLocateTimer(); l == l.session.firstLink {
		location = l.session.filterAnnouncement(location)
	}
	l.addReply(location)
}

func (l *clientLink) stopLocateTimer() {
	if l.locateTimer != nil {
		l.locateTimer.Stop()
		l.locateTimer = nil
		l.countRequests(-1)
	}
}

// refuseLocate refers the client onward: the members of `default` are all nodes that may have the log.
func (l *clientLink) refuseLocate(refusal *wire.Error) {
	c := l.session
	if l.countAsReceiver(nil); l != c.firstLink {
		l.unsubscribe()
	}
	if l.isClosed {
		return
	}
	if role := c.host.GetDefaultReplica().role.Load(); role.location.Epoch != c.referredEpoch && l != c.firstLink {
		c.referredEpoch = role.location.Epoch
		c.firstLink.answerLocate(role.getAnnouncement())
	}
	l.stopLocateTimer()
	l.addReply(&wire.Location{Log: l.id.Log, Refusal: refusal})
	if len(c.links) == 1 { // A released client, which has no other link, ignores Location.Refusal.
		l.addReply(refusal)
	}
}

// encodedFrame is a message that is encoded once and sent many times.
type encodedFrame []byte

func (f encodedFrame) AppendFrame(buffer []byte) []byte { return append(buffer, f...) }
