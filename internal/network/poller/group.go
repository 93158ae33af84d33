// Package poller runs many connections on a few goroutines, with epoll. With a goroutine for
// each connection, the Go scheduler wakes an idle thread for nearly every small message,
// which costs several times the message. See journal/pollers.md.
package poller

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"
)

// A Group uses as few of its pollers as the load allows, because a busier one finds more
// work at each wake-up. It adds half as many again when one is busy for saturatedShare of a
// loadInterval, and after each shrinkInterval keeps as many as leave each busy for Options.TargetShare.
const (
	loadInterval   = 8 * time.Millisecond
	shrinkInterval = 500 * time.Millisecond
	saturatedShare = 0.9
	// A reserved poller gives up the other sockets when it is busy for reservedShare, and takes
	// them back when they need less than lightShare of one.
	reservedShare = 0.75
	lightShare    = 0.2
)

// Options configures a Group.
type Options struct {
	PollerCount int
	// TargetShare is the load of each poller to which the Group shrinks. A lower one drains a backlog sooner, and takes more CPU time.
	TargetShare float64
	// FinishRound, if set, runs on the poller with that index after each round.
	FinishRound func(pollerIndex int)
	// GetWaitKind, if set, runs on the poller with that index when it has no work, and lets it busy-poll.
	GetWaitKind func(pollerIndex int) WaitKind
	// IsFirstReserved keeps the first poller for the pinned sockets, unless the load is light.
	IsFirstReserved bool
}

// Group is a set of pollers. Each socket belongs to one at a time, so what only its handler
// and its tasks use needs no lock. A Group is safe for concurrent use.
type Group struct {
	options     Options
	pollers     []*poller
	activeCount atomic.Int64
	socketCount atomic.Uint64
	running     sync.WaitGroup
	stopped     chan struct{}

	// mutex guards the measurement of the load.
	mutex                  sync.Mutex
	busyTime               time.Duration
	measuredSince, grownAt time.Time
	// expandedUntil is the time before which the Group does not shrink.
	expandedUntil time.Time
}

// NewGroup returns a Group without sockets. Its descriptors are released when Run returns.
func NewGroup(options Options) (*Group, error) {
	g := &Group{options: options, measuredSince: time.Now(), stopped: make(chan struct{})}
	g.activeCount.Store(1)
	for index := range options.PollerCount {
		p, err := newPoller(g, index)
		if err != nil {
			for _, opened := range g.pollers {
				opened.close()
			}
			return nil, err
		}
		g.pollers = append(g.pollers, p)
	}
	return g, nil
}

// Run handles rounds until Stop.
func (g *Group) Run() {
	defer close(g.stopped)
	g.running.Add(len(g.pollers))
	for _, p := range g.pollers {
		go p.run()
	}
	g.running.Wait()
	// Only now can no socket be on its way to another poller.
	for _, p := range g.pollers {
		p.runTasks()
	}
	for _, p := range g.pollers {
		p.close()
	}
}

// Stop makes Run return after the tasks that were posted before.
func (g *Group) Stop() {
	for _, p := range g.pollers {
		p.post(func() { p.isStopped = true })
	}
}

// Wake causes a round of a poller that starts after the call. It costs a system call only
// if that poller is blocked.
func (g *Group) Wake(pollerIndex int) { g.pollers[pollerIndex].wake() }

// GetWakeDescriptor returns an eventfd that causes a round of a poller. It is open until Run returns.
func (g *Group) GetWakeDescriptor(pollerIndex int) int { return g.pollers[pollerIndex].wakeDescriptor }

// Expand uses every poller for duration, which replaces that of an earlier call. It prepares for
// a burst on all sockets, which would be over before the Group had grown by itself.
func (g *Group) Expand(duration time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	now, pollerCount := time.Now(), int64(len(g.pollers))
	g.busyTime, g.measuredSince, g.expandedUntil = 0, now, now.Add(duration)
	if g.activeCount.Swap(pollerCount) != pollerCount {
		for _, p := range g.pollers {
			p.post(p.scheduleMisplaced)
		}
	}
}

// recordLoad reports that one poller was busy for busyTime of elapsed.
func (g *Group) recordLoad(p *poller, now time.Time, busyTime, elapsed time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	reservedCount, maxShare := g.countReserved(), saturatedShare
	sharedCount := g.activeCount.Load() - reservedCount
	if int64(p.index) < reservedCount && sharedCount > 0 {
		busyTime = 0
	} else if sharedCount == 0 {
		maxShare = reservedShare
	}
	g.busyTime += busyTime
	switch period := now.Sub(g.measuredSince); {
	case now.Before(g.expandedUntil):
	case busyTime.Seconds() > maxShare*elapsed.Seconds() && now.Sub(g.grownAt) > loadInterval:
		g.activeCount.Store(min(reservedCount+sharedCount+max(1, (sharedCount+1)/2), int64(len(g.pollers))))
		g.grownAt = now
	case period > shrinkInterval:
		load := g.busyTime.Seconds() / period.Seconds()
		if sharedCount = min(sharedCount, 1+int64(load/cmp.Or(g.options.TargetShare, saturatedShare))); load < lightShare {
			sharedCount = 1 - reservedCount
		}
		g.activeCount.Store(reservedCount + sharedCount)
	default:
		return
	}
	g.busyTime, g.measuredSince = 0, now
}

func (g *Group) countReserved() int64 {
	if g.options.IsFirstReserved {
		return 1
	}
	return 0
}

// selectPoller deals the sockets out evenly, and so that one more active poller takes its
// share from the others and moves no other socket.
func (g *Group) selectPoller(socketIndex uint64) *poller {
	activeCount, selected := g.activeCount.Load(), uint64(0)
	pollers := g.pollers[min(g.countReserved(), activeCount-1):activeCount]
	// rank is the socket's index among those of its poller. Poller n takes every (n+1)th of each.
	for next, rank := uint64(1), socketIndex; next < uint64(len(pollers)); next++ {
		if rank%(next+1) == next {
			selected, rank = next, rank/(next+1)*next+selected
		} else {
			rank -= rank / (next + 1)
		}
	}
	return pollers[selected]
}
