package node

import (
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// New members are announced to announcedSessionCount sessions in each announcementInterval,
// because thousands of replies at once would delay the appends.
const (
	announcedSessionCount = 4
	announcementInterval  = time.Millisecond
)

// serveLocate answers at once if the term has reached minTerm. Otherwise
// announceLocation answers, or else the timer: a held Locate has no goroutine,
// so thousands cost a new primary nothing but their replies.
func (c *session) serveLocate(r *Replica, minTerm ids.Term) {
	if location := r.GetLocation(); location.Term >= minTerm {
		c.answerLocate(&location)
		return
	}
	if c.locateTimer != nil {
		return
	}
	var timer *time.Timer
	timer = c.startTimer(wire.MaxLocateWait, func() {
		if c.locateTimer == timer {
			c.answerLocate(new(r.GetLocation()))
		}
	})
	c.locateTimer = timer
	c.requestCount++
}

// answerLocate also answers any held Locate.
func (c *session) answerLocate(location wire.Message) {
	if c.locateTimer != nil {
		c.locateTimer.Stop()
		c.locateTimer = nil
		c.requestCount--
	}
	c.addReply(location)
}

// runLocationUpdates passes each configuration on to the listener, and a new or
// coming primary on to the writers.
func (r *Replica) runLocationUpdates() {
	for previous := r.GetLocation(); ; {
		changed := r.locationChanged.Subscribe()
		if configuration := r.GetConfiguration(); configuration != nil {
			r.host.listener.SetRevocations(configuration.Revocations)
		}
		location := r.GetLocation()
		r.host.preparePollers(&previous, &location)
		r.host.announceLocation(&previous, &location)
		if previous = location; !wait.Receive(r.host.lifetime, changed) {
			return
		}
	}
}

// runMemberAnnouncements tells every client of each new node and witness, which it needs once the others are
// gone, of a new successor, and that this node no longer leads. A backlog of appends follows those changes, and must not wait for the announcements.
func (r *Replica) runMemberAnnouncements() {
	h := r.host
	for previous := r.GetLocation(); ; {
		changed, location := r.locationChanged.Subscribe(), r.GetLocation()
		if location.HasNewEndpoint(&previous) || location.Term == previous.Term && location.HasNewSuccessor(&previous) || previous.IsPrimary && !location.IsPrimary {
			sessionCount := 0
			for key := range h.sessions.Range {
				c := key.(*session)
				c.socket.Post(func() { c.answerLocate(r.role.Load().getAnnouncement()) })
				if sessionCount++; sessionCount%announcedSessionCount == 0 && wait.Sleep(h.lifetime, announcementInterval) != nil {
					return
				}
			}
		}
		if previous = location; !wait.Receive(h.lifetime, changed) {
			return
		}
	}
}

// preparePollers keeps the sessions spread over all pollers until a change of primary is over,
// because it makes all of them ready at once. A standby's are idle, so that costs nothing.
func (h *Host) preparePollers(previous, location *wire.Location) {
	isSettled := func(l *wire.Location) bool { return l.IsPrimary && l.SwitchoverTarget == "" }
	if !isSettled(location) {
		h.pollers.Expand(math.MaxInt64)
	} else if !isSettled(previous) {
		h.pollers.Expand(0)
	}
}

// announceLocation tells the writers of a new or coming primary. Any other
// node answers only those who wait, since further copies would compete with the first appends of the term.
func (h *Host) announceLocation(previous, location *wire.Location) {
	if location.Term == previous.Term && location.SwitchoverTarget == previous.SwitchoverTarget {
		return
	}
	frame, isUnsolicited := wire.Message(encodedFrame(location.AppendFrame(nil))), location.IsPrimary
	for key := range h.sessions.Range {
		c := key.(*session)
		c.socket.Post(func() {
			if isUnsolicited || c.locateTimer != nil {
				c.answerLocate(frame)
			}
		})
	}
}

// encodedFrame is a message that is encoded once and sent many times.
type encodedFrame []byte

func (f encodedFrame) AppendFrame(buffer []byte) []byte { return append(buffer, f...) }
