package quiescence

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Peer is one link of a Period.
type Peer struct {
	Session *Session
	// IsAwaited is true if the term is confirmed only together with this peer.
	IsAwaited bool
	// The replica is woken once the peer has been silent for Timeout. It was last heard on the link at HeardAt.
	HeardAt time.Time
	Timeout time.Duration
}

// Period is the time for which one replica's links are quiescent.
type Period struct {
	wire.Quiescence
	// HasLocalChange reports whether the replica must be woken for a change that causes no event. Set it at once.
	HasLocalChange func() bool

	monitor   *Monitor
	isPrimary bool
	peers     []Peer
	// index is its index in Monitor.periods.
	index int
	// finalTime is the result of GetFreshTime once it has ended, and nil until then.
	finalTime atomic.Pointer[time.Time]
}

// Start begins the Period of a primary. Each of peers is on a dialed Session.
func (m *Monitor) Start(now time.Time, log ids.LogID, term ids.Term, saved ids.Position, peers []Peer) *Period {
	id := wire.QuiescenceID{Log: log, StartedAt: m.takeStamp(now)}
	p := &Period{Quiescence: wire.Quiescence{QuiescenceID: id, Term: term, Saved: saved}, monitor: m, isPrimary: true, peers: peers}
	p.register()
	for _, peer := range peers {
		peer.Session.started, m.hasStarts = append(peer.Session.started, p), true
	}
	return p
}

// Accept begins the Period of a standby, which is woken if the session is silent for timeout.
func (s *Session) Accept(now time.Time, offered wire.Quiescence, timeout time.Duration) *Period {
	p := &Period{Quiescence: offered, monitor: s.monitor, peers: []Peer{{Session: s, IsAwaited: true, HeardAt: now, Timeout: timeout}}}
	p.register()
	return p
}

func (p *Period) register() {
	m := p.monitor
	p.index, m.periods = len(m.periods), append(m.periods, p)
	for index := range p.peers {
		p.peers[index].Session.addMember(p, &p.peers[index])
	}
	p.countDependencies(1)
}

// countDependencies keeps Session.dependencies.
func (p *Period) countDependencies(change int) {
	for _, peer := range p.peers {
		for _, awaited := range p.peers {
			if dependencies := peer.Session.dependencies; p.isPrimary && awaited.IsAwaited {
				dependencies[awaited.Session] += change
				if dependencies[awaited.Session] == 0 {
					delete(dependencies, awaited.Session)
				}
			}
		}
	}
}

// End may be repeated. The period must have lasted until now.
func (p *Period) End(now time.Time) {
	if p.finalTime.Load() != nil {
		return
	}
	p.finalTime.Store(new(p.GetFreshTime(now)))
	m := p.monitor
	last := m.periods[len(m.periods)-1]
	m.periods[p.index], last.index = last, p.index
	m.periods = slices.Delete(m.periods, len(m.periods)-1, len(m.periods))
	p.countDependencies(-1)
	for _, peer := range p.peers {
		delete(peer.Session.members, p.Log)
		peer.Session.ended = append(peer.Session.ended, p.QuiescenceID)
	}
}

// GetFreshTime returns the latest time up to now by which nothing beyond Saved is known to have
// been saved, or the zero time. At a primary, that confirms the term. Any goroutine may call it.
func (p *Period) GetFreshTime(now time.Time) time.Time {
	freshAt := now
	for _, peer := range p.peers {
		switch confirmed := peer.Session.confirmation.Load(); {
		case !peer.IsAwaited:
		case confirmed.stamp <= p.StartedAt:
			freshAt = time.Time{}
		case confirmed.time.Before(freshAt):
			freshAt = confirmed.time
		}
	}
	// This is read last, because a session goes on to times that do not count for an ended period.
	if finalTime := p.finalTime.Load(); finalTime != nil {
		return *finalTime
	}
	return freshAt
}
