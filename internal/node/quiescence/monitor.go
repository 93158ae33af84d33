// Package quiescence replaces the heartbeats of idle logs by one for each connection. It does no I/O and reads no clock.
//
// A primary whose standbys have everything starts a Period, which names its log, term and saved position. Each
// connection's Session announces that in its next heartbeat, and the standby accepts it with a Period of its own. The rules:
//
//  1. A standby ends its Period before it gives up the link, and a primary before it saves log or changes its wait set.
//  2. A heartbeat itself lists the starts and ends since the previous one, and they apply before its times. So it
//     cannot overtake one, however the connection orders it among the frames of links.
//  3. A time counts for a Period only if it is later than the start, and only while the Period lasts.
//  4. A Period ends on all its sessions at once.
//
// So the echo of a heartbeat confirms the term of each Period that is left, as an Ack would. The next heartbeat
// tells the standbys the earliest such time among all wait sets of that connection's logs, which bounds their lag.
//
// See journal/quiescence.md.
package quiescence

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// Interval is the period of heartbeats, and of Monitor.Tick.
	Interval = 50 * time.Millisecond
	// pauseThreshold is the gap between ticks from which the host attributes a silent peer to its own delay.
	pauseThreshold = 2 * Interval
	// pollCount is the number of periods that one tick polls.
	pollCount = 32
)

// Replica is the state machine of one log.
type Replica interface {
	// HandleQuiescence reports whether the replica has called Session.Accept.
	HandleQuiescence(now time.Time, session *Session, offered wire.Quiescence) (isAccepted bool)
	// Wake must end its Period.
	Wake(now time.Time)
}

// Monitor holds the periods of one host. It is not safe for concurrent use.
type Monitor struct {
	startedAt       time.Time
	activateReplica func(ids.LogID) Replica
	// sessions holds those that have a period, or an end to announce.
	sessions []*Session
	// periods[nextPollIndex] is polled next.
	periods       []*Period
	nextPollIndex int
	// latestStamp is the highest of all heartbeats and starts. The times of a host's events need not ascend.
	latestStamp wire.Stamp
	hasStarts   bool

	tickedAt, resumedAt, heartbeatAt time.Time
}

// NewMonitor takes the time from which the host's stamps count. activateReplica returns nil unless the
// log has a running replica. That then gets an event, whose output the host must take.
func NewMonitor(startedAt time.Time, activateReplica func(ids.LogID) Replica) *Monitor {
	return &Monitor{startedAt: startedAt, activateReplica: activateReplica, tickedAt: startedAt}
}

// Tick wakes the replicas whose peers are silent or whose storage has changed, and requests the heartbeats that are due.
func (m *Monitor) Tick(now time.Time) {
	m.resumedAt, m.tickedAt = m.GetResumeTime(now), now
	if now.Sub(m.heartbeatAt) < Interval*9/10 { // A timer may fire early on this clock.
		return
	}
	m.heartbeatAt = now
	for range min(pollCount, len(m.periods)) {
		m.nextPollIndex = (m.nextPollIndex + 1) % len(m.periods)
		if period := m.periods[m.nextPollIndex]; period.HasLocalChange() {
			m.wakeReplica(now, period)
		}
	}
	for _, s := range m.sessions {
		s.wakeSilentPeriods(now)
	}
	m.sessions = slices.DeleteFunc(m.sessions, func(s *Session) bool {
		s.isListed = len(s.members) > 0 || s.isDialed && len(s.ended) > 0
		return !s.isListed
	})
	for _, s := range m.sessions {
		if s.isDialed {
			s.requestHeartbeat(now)
		}
	}
}

// AnnounceStarts requests the heartbeats of the periods that have started since the last call. Their links are silent until then.
func (m *Monitor) AnnounceStarts(now time.Time) {
	if !m.hasStarts {
		return
	}
	m.hasStarts = false
	for _, s := range m.sessions {
		if len(s.started) > 0 {
			s.requestHeartbeat(now)
		}
	}
}

// GetResumeTime returns when the host was last itself paused, or the zero time.
func (m *Monitor) GetResumeTime(now time.Time) time.Time {
	if now.Sub(m.tickedAt) > pauseThreshold {
		return now
	}
	return m.resumedAt
}

// GetTickTime returns the time of the last Tick.
func (m *Monitor) GetTickTime() time.Time { return m.tickedAt }

// CountPeriods returns the number of quiescent replicas.
func (m *Monitor) CountPeriods() int { return len(m.periods) }

func (m *Monitor) wakeReplica(now time.Time, period *Period) {
	if replica := m.activateReplica(period.Log); replica != nil {
		replica.Wake(now)
	}
	period.End(now)
}

// takeStamp returns a stamp that is higher than all earlier ones.
func (m *Monitor) takeStamp(now time.Time) wire.Stamp {
	m.latestStamp = max(m.latestStamp+1, wire.Stamp(now.Sub(m.startedAt)))
	return m.latestStamp
}

func (m *Monitor) getStampTime(stamp wire.Stamp) time.Time {
	return m.startedAt.Add(time.Duration(stamp))
}
