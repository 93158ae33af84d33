package quiescence

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Session is one end of the heartbeats of one connection. Primaries are at the dialing end.
type Session struct {
	monitor  *Monitor
	isDialed bool
	notify   func(now time.Time)
	// isDue is true from notify until TakeHeartbeat, and isListed while it is in Monitor.sessions.
	isDue, isListed bool

	members map[ids.LogID]member
	// minTimeout is at most the Timeout of each member.
	minTimeout time.Duration
	// dependencies counts, for each session of the host, the members whose wait set includes it.
	dependencies map[*Session]int
	// started and ended are for the next heartbeat.
	started []*Period
	ended   []wire.QuiescenceID

	contact      Contact
	confirmation atomic.Pointer[confirmation]
}

type member struct {
	period *Period
	*Peer
}

// Contact is the peer's last heartbeat.
type Contact struct {
	HeardAt     time.Time
	Stamp, Echo wire.Stamp
	EchoDelay   time.Duration
}

// confirmation is the time, on the primaries' clock and on the local one, at which the terms of earlier periods were current.
type confirmation struct {
	stamp wire.Stamp
	time  time.Time
}

// NewSession returns the Session of a new connection. After each call of notify, the
// host sends the result of TakeHeartbeat as soon as it can, in order. It may do so during the call.
func (m *Monitor) NewSession(isDialed bool, notify func(now time.Time)) *Session {
	s := &Session{monitor: m, isDialed: isDialed, notify: notify, members: map[ids.LogID]member{}, dependencies: map[*Session]int{}}
	s.confirmation.Store(&confirmation{})
	return s
}

// GetContact returns the peer's last heartbeat, or the zero value.
func (s *Session) GetContact() Contact { return s.contact }

// IsDialed reports whether this is the end of the primaries.
func (s *Session) IsDialed() bool { return s.isDialed }

func (s *Session) addMember(period *Period, peer *Peer) {
	if len(s.members) == 0 || peer.Timeout < s.minTimeout {
		s.minTimeout = peer.Timeout
	}
	s.members[period.Log] = member{period, peer}
	if !s.isListed {
		s.isListed, s.monitor.sessions = true, append(s.monitor.sessions, s)
	}
}

func (s *Session) requestHeartbeat(now time.Time) {
	if !s.isDue {
		s.isDue = true
		s.notify(now)
	}
}

// TakeHeartbeat returns the next message of the connection.
func (s *Session) TakeHeartbeat(now time.Time) *wire.Heartbeat {
	contact := &s.contact
	heartbeat := &wire.Heartbeat{Stamp: s.monitor.takeStamp(now), Echo: contact.Stamp, EchoDelay: now.Sub(contact.HeardAt), Ended: s.ended}
	for _, period := range s.started {
		if s.members[period.Log].period == period {
			heartbeat.Started = append(heartbeat.Started, period.Quiescence)
		}
	}
	s.isDue, s.started, s.ended = false, nil, nil
	if !s.isDialed || contact.HeardAt.IsZero() {
		return heartbeat
	}
	heartbeat.ConfirmedAt = heartbeat.Stamp
	for awaited := range s.dependencies {
		heartbeat.ConfirmedAt = min(heartbeat.ConfirmedAt, awaited.confirmation.Load().stamp)
	}
	// The peer took its stamp before HeardAt, so this errs on the early side. It is not
	// extrapolated, because the clocks may have drifted during a long pause of the session.
	heartbeat.FreshAt = contact.Stamp + wire.Stamp(min(Interval, s.monitor.getStampTime(heartbeat.ConfirmedAt).Sub(contact.HeardAt)))
	return heartbeat
}

// HandleHeartbeat takes a message of the peer, which arrived no later than now.
func (s *Session) HandleHeartbeat(now time.Time, heartbeat *wire.Heartbeat) {
	m := s.monitor
	for _, id := range heartbeat.Ended {
		if found := s.members[id.Log].period; found != nil && found.QuiescenceID == id {
			m.wakeReplica(now, found)
		}
	}
	s.contact = Contact{HeardAt: now, Stamp: heartbeat.Stamp, Echo: heartbeat.Echo, EchoDelay: heartbeat.EchoDelay}
	if s.isDialed {
		echo := min(heartbeat.Echo, m.latestStamp)
		s.confirmation.Store(&confirmation{echo, m.getStampTime(echo)})
		return
	}
	for _, offered := range heartbeat.Started {
		if replica := m.activateReplica(offered.Log); replica == nil || !replica.HandleQuiescence(now, s, offered) {
			s.ended = append(s.ended, offered.QuiescenceID)
		}
	}
	// It goes back when a log with a slower wait set joins. The earlier time still holds for the others, and does not count for that log.
	if heartbeat.ConfirmedAt > s.confirmation.Load().stamp {
		s.confirmation.Store(&confirmation{heartbeat.ConfirmedAt, m.getStampTime(heartbeat.FreshAt)})
	}
	s.requestHeartbeat(now)
}

// Close wakes the replicas of a connection that has ended.
func (s *Session) Close(now time.Time) {
	s.wakePeriods(now, func(member) bool { return true })
	s.started, s.ended = nil, nil
}

// wakeSilentPeriods visits the members only while the peer is silent.
func (s *Session) wakeSilentPeriods(now time.Time) {
	if silence := min(now.Sub(s.contact.HeardAt), now.Sub(s.monitor.resumedAt)); silence >= s.minTimeout {
		s.wakePeriods(now, func(found member) bool { return min(silence, now.Sub(found.HeardAt)) >= found.Timeout })
	}
}

func (s *Session) wakePeriods(now time.Time, matches func(member) bool) {
	for _, log := range slices.Sorted(maps.Keys(s.members)) {
		if found := s.members[log]; matches(found) {
			s.monitor.wakeReplica(now, found.period)
		}
	}
}
