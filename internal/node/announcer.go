package node

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// New members are announced to announcedLinkCount links in each announcementInterval,
// because thousands of replies at once would delay the appends.
const (
	announcedLinkCount   = 4
	announcementInterval = time.Millisecond
)

// announcer tells each client link of the changes of its own log. Its two goroutines serve all logs. The zero value is ready.
type announcer struct {
	// changed holds the logs whose location may have changed, and paced those with news that no append waits for.
	changed, paced logQueue

	mutex         sync.Mutex
	subscriptions map[ids.LogID]*subscription
}

// subscription holds the links of one log. It exists while there are any.
type subscription struct {
	links map[*clientLink]struct{}
	// previous is the location that the links know at least. Once it is stored, only runLocationUpdates uses it.
	previous wire.Location
}

// logQueue is a set of logs for one goroutine to work on.
type logQueue struct {
	mutex sync.Mutex
	logs  map[ids.LogID]struct{}
	added wait.Broadcast
}

func (q *logQueue) add(log ids.LogID) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.logs == nil {
		q.logs = map[ids.LogID]struct{}{}
		q.added.WakeAll()
	}
	q.logs[log] = struct{}{}
}

// takeAll blocks until the queue has a log. It returns nil once ctx has ended.
func (q *logQueue) takeAll(ctx context.Context) map[ids.LogID]struct{} {
	for ctx.Err() == nil {
		q.mutex.Lock()
		logs, added := q.logs, q.added.Subscribe()
		q.logs = nil
		if q.mutex.Unlock(); logs != nil {
			return logs
		}
		wait.Receive(ctx, added)
	}
	return nil
}

// announceLocation must follow each change of a replica's location, and its opening and closing. It does not block.
func (h *Host) announceLocation(log ids.LogID) { h.announcer.changed.add(log) }

func (l *clientLink) subscribe(r *Replica) {
	h := l.session.host
	a := &h.announcer
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.subscriptions == nil {
		a.subscriptions = map[ids.LogID]*subscription{}
	}
	if a.subscriptions[l.id.Log] == nil {
		a.subscriptions[l.id.Log] = &subscription{links: map[*clientLink]struct{}{}, previous: r.GetLocation()}
		h.announceLocation(l.id.Log)
	}
	a.subscriptions[l.id.Log].links[l], l.isSubscribed = struct{}{}, true
}

func (l *clientLink) unsubscribe() {
	if !l.isSubscribed {
		return
	}
	h := l.session.host
	a := &h.announcer
	a.mutex.Lock()
	defer a.mutex.Unlock()
	links := a.subscriptions[l.id.Log].links
	l.isSubscribed = false
	if delete(links, l); len(links) == 0 {
		delete(a.subscriptions, l.id.Log)
		h.announceLocation(l.id.Log)
	}
}

func (a *announcer) findSubscription(log ids.LogID) *subscription {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.subscriptions[log]
}

func (a *announcer) listLinks(log ids.LogID) []*clientLink {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if subscribed := a.subscriptions[log]; subscribed != nil {
		return slices.Collect(maps.Keys(subscribed.links))
	}
	return nil
}

// runAnnouncements runs until the host stops.
func (h *Host) runAnnouncements() {
	h.workers.start(h.runPacedAnnouncements)
	h.runLocationUpdates()
}

// runLocationUpdates passes each configuration on to the listener, and a new or coming primary on to the writers.
func (h *Host) runLocationUpdates() {
	// led holds the logs with clients that the host leads, and is not handing over.
	led, wasLeading := map[ids.LogID]bool{}, true
	var applied *topology.View
	for logs := (map[ids.LogID]struct{}{ids.DefaultLog: {}}); logs != nil; logs = h.announcer.changed.takeAll(h.lifetime) {
		if configuration := h.GetDefaultReplica().GetConfiguration(); configuration != nil {
			if _, hasChanged := logs[ids.DefaultLog]; hasChanged {
				h.listener.SetRevocations(configuration.Revocations)
			}
			if configuration != applied {
				applied = configuration
				h.applyGrants()
			}
		}
		for log := range logs {
			if delete(led, log); h.updateSubscription(log) {
				led[log] = true
			}
		}
		// The sessions stay spread over all pollers until a change of primary is over,
		// because it makes all of them ready at once. A standby's are idle, so that costs nothing.
		switch isLeading := len(led) > 0; {
		case isLeading == wasLeading:
		case isLeading:
			h.pollers.Expand(0)
		default:
			h.pollers.Expand(math.MaxInt64)
		}
		wasLeading = len(led) > 0
	}
}

// updateSubscription announces what has changed in the location of log, and reports whether the host is its settled primary.
func (h *Host) updateSubscription(log ids.LogID) (isLed bool) {
	a := &h.announcer
	subscribed, r := a.findSubscription(log), h.FindReplica(log)
	if r == nil {
		for _, l := range a.listLinks(log) {
			l.session.socket.Post(func() { l.refuseLocate(h.newAbsenceError(log, h.getCaller(&l.session.conn.Peer).CanSee)) })
		}
		return false
	}
	location := r.GetLocation()
	isLed = location.IsPrimary && location.SwitchoverTarget == ""
	if subscribed == nil {
		return isLed && log == ids.DefaultLog // Every session subscribes to it.
	}
	previous := subscribed.previous
	subscribed.previous = location
	if location.Term != previous.Term || location.SwitchoverTarget != previous.SwitchoverTarget {
		// A node other than the primary answers only those who wait, since further copies would compete with the first appends of the term.
		frame := wire.Message(encodedFrame(location.AppendFrame(nil)))
		for _, l := range a.listLinks(log) {
			l.session.socket.Post(func() {
				if location.IsPrimary || l.locateTimer != nil {
					l.answerLocate(frame)
				}
			})
		}
	}
	hasNewSuccessor := location.Term == previous.Term && location.HasNewSuccessor(&previous)
	if location.HasNewEndpoint(&previous) || hasNewSuccessor || previous.IsPrimary && !location.IsPrimary {
		a.paced.add(log)
	}
	return isLed
}

// runPacedAnnouncements tells every client of each new node and witness, which it needs once the others are gone, of a new
// successor, and that this node no longer leads. A backlog of appends follows those changes, and must not wait for the announcements.
func (h *Host) runPacedAnnouncements() {
	for linkCount := 0; h.lifetime.Err() == nil; {
		for log := range h.announcer.paced.takeAll(h.lifetime) {
			for _, l := range h.announcer.listLinks(log) {
				l.session.socket.Post(func() {
					if r := h.FindReplica(log); r != nil {
						l.answerLocate(r.role.Load().getAnnouncement())
					}
				})
				if linkCount++; linkCount%announcedLinkCount == 0 && wait.Sleep(h.lifetime, announcementInterval) != nil {
					return
				}
			}
		}
	}
}
