package commitset

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// candidateTimeout is how long writes wait for a candidate that makes no progress, beside two round
// trips, and how long one stays warm after the last reason for it.
const candidateTimeout = maxStall / 2

// termStartTimeout is how long the standbys of a new term get to connect, before one without space takes their place.
const termStartTimeout = time.Second

// Status is what the primary knows of a member.
type Status struct {
	Member *topology.Member
	// Process is the one that last connected, and Durable the end of what it has flushed.
	Process topology.Process
	Durable ids.Position
	// HasFailed is true if it is known to have been unreachable in this term.
	IsConnected, HasFailed bool
	// IsServing is true if it has made progress within sync_timeout, and IsResponsive if it could and still answers.
	IsServing, IsResponsive bool
	// IsAwaited is true in the wait set.
	IsAwaited bool
	// IsFull and IsImpaired are about its disk.
	IsFull, IsImpaired bool
	// LacksHistorySpace and LacksLogin are those of wire.Readiness.
	LacksHistorySpace, LacksLogin bool
	// IsDraining is true while its process is about to stop. It then enters only if writes have no other standby.
	IsDraining bool
	// HasUniqueLog is true while others need its log, and LacksHistory while it needs theirs.
	HasUniqueLog, LacksHistory bool
	// LinkDelay is the latest round trip, and RoundTrip its recent minimum.
	LinkDelay, RoundTrip, FlushTime time.Duration
	// Stall is how long it has made no progress.
	Stall time.Duration
	// BacklogBytes is the saved log that it lacks, or 0 if it is caught up.
	BacklogBytes int64
}

// fitness orders standbys by everything but speed, best first.
type fitness int

const (
	// requested is the target of a switchover.
	requested fitness = iota
	// preferred is faster or nearer than a member of the commit set.
	preferred
	ready
	// reserve is still copying history, could not receive the database's WAL, or is on probation.
	reserve
	// full stops writes, but its disk's reserve holds the start marker of a term, without which no node serves reads.
	full
	leaving
	// spaceless is no incumbent, and would stop writes now or once it has filled its disk. So it replaces none that serves.
	spaceless
	// lagging would delay writes, so it is chosen only while they are blocked anyway.
	lagging
	unfit
)

// assessment has a fault that completes a sentence which starts with the member's name.
type assessment struct {
	fitness fitness
	fault   string
}

// Member is a standby. Its zero value is ready for use, and the caller sets Status before each Select.
type Member struct {
	Status
	assessment
	meter
	// isInCommitSet is about the member, and isIncumbent about its Process.
	isLocal, isInCommitSet, isIncumbent bool

	healthySince time.Time
	// probation is the period that it is serving, or 0. failureCount counts up to failedAt.
	probation    time.Duration
	failureCount int
	failedAt     time.Time
	// droppedUntil is set for a candidate that stalled while writes waited for it.
	droppedUntil time.Time

	warmUntil time.Time
	// The assessment from a trial lasts until verdictUntil, since the winner needs time to be proposed.
	verdictUntil time.Time
	// lostAt is when it lost a trial. It is cleared if the fault proves real, so a lasting one marks a needless swap.
	lostAt time.Time
}

// assessStandby judges the Status alone.
func (s *Selector) assessStandby(m *Member) assessment {
	isLeaving := m.Member.MustLeaveCommitSet()
	// An incumbent that exceeds sync_timeout but answers may be no slower than the others, which only a trial shows.
	isOnlySlow := m.isIncumbent && m.IsResponsive && m.LinkDelay+m.FlushTime > s.cluster.Configuration.Policy.SyncTimeout/2
	// Every term starts with writes refused, until its standbys have connected.
	areWritesStopped := !s.cluster.IsWritable && s.cluster.TermAge >= termStartTimeout
	mayEnter := (!isLeaving || m.isInCommitSet) && m.Member.State == topology.StateActive && !m.IsImpaired &&
		(!m.IsFull || areWritesStopped || m.isInCommitSet && !s.cluster.IsWritable) && !s.isAwaitingBetter(m)
	switch {
	case !m.IsConnected:
		return assessment{unfit, "is not connected"}
	case !m.IsServing && !isOnlySlow:
		return assessment{unfit, "has stalled"}
	case !m.isIncumbent && !mayEnter:
		return assessment{fitness: unfit}
	case !m.isIncumbent && (isLeaving || m.IsDraining || !m.IsAwaited && m.BacklogBytes > 0):
		return assessment{fitness: lagging}
	case isLeaving && !m.HasUniqueLog:
		return assessment{leaving, "is retiring or not sync_eligible"}
	case m.IsDraining:
		return assessment{leaving, "is draining"}
	case !m.isIncumbent && (m.IsFull && !s.hasFullIncumbent() || !m.IsFull && m.LacksHistorySpace && !areWritesStopped):
		return assessment{fitness: spaceless}
	case m.IsFull:
		return assessment{full, "has a full disk"}
	case m.Member.ID == s.cluster.Configuration.SwitchoverTarget && !m.LacksLogin:
		return assessment{fitness: requested}
	case !m.isIncumbent && (m.LacksHistory || m.LacksLogin):
		return assessment{fitness: reserve}
	default:
		return assessment{fitness: ready}
	}
}

// hasFullIncumbent reports whether writes wait for space already, so that another full standby makes nothing worse.
func (s *Selector) hasFullIncumbent() bool {
	return slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool { return m.isIncumbent && m.IsFull })
}

// isAwaitingBetter reports whether a better candidate than m may be about to connect to a new primary: a member
// of the commit set, or one in the primary's site. After a restart, those are themselves just starting.
func (s *Selector) isAwaitingBetter(m *Member) bool {
	if s.isAwaitingPlacement() && !m.isInCommitSet {
		return true
	}
	timeout := remoteBias
	if s.cluster.IsRestart {
		timeout = probationBackoff.Min / 2
	}
	return s.cluster.TermAge < timeout && slices.ContainsFunc(s.cluster.Standbys, func(other *Member) bool {
		isBetter := other.isLocal && other.Member.SyncEligible && (!m.isLocal || other.isInCommitSet && !m.isInCommitSet)
		return isBetter && !other.IsConnected && (s.cluster.IsRestart || !other.HasFailed)
	})
}

// isAwaitingPlacement reports whether a standby that a new log's creation names has yet to connect for the first time.
// Hosts that create thousands of replicas reach the same log seconds apart, and a swap would undo the even placement.
func (s *Selector) isAwaitingPlacement() bool {
	const timeout = 5 * time.Second
	configuration := s.cluster.Configuration
	return configuration.Log != ids.DefaultLog && configuration.Epoch == 1 && s.cluster.TermAge < timeout &&
		slices.ContainsFunc(s.cluster.Standbys, func(m *Member) bool { return m.isInCommitSet && m.Process.Boot == "" })
}

// setInCommitSet starts the probation of a standby that was replaced for a fault.
func (m *Member) setInCommitSet(now time.Time, isInCommitSet bool) {
	switch {
	case isInCommitSet == m.isInCommitSet:
		return
	case isInCommitSet:
		m.probation, m.excess = 0, 0
	case m.isUnderReview(now) || m.fitness == unfit:
		if now.Sub(m.failedAt) > swapCooldown {
			m.failureCount = 0
		}
		// Two steps at a time, or a standby that flaps every 20 s would stall writes five times.
		m.probation = probationBackoff.GetDelay(2 * m.failureCount)
		m.healthySince, m.failedAt, m.failureCount = now, now, m.failureCount+1
	}
	m.isInCommitSet, m.verdictUntil = isInCommitSet, time.Time{}
}

// updateFitness combines current with what the standby has done lately. isSwapRequired
// is true if an operator's change needs a candidate, however slow its disk.
func (m *Member) updateFitness(now time.Time, current assessment, isSwapRequired bool) {
	if current.fitness > reserve || !now.Before(m.verdictUntil) {
		m.assessment, m.verdictUntil = current, time.Time{}
	}
	if m.IsConnected && !m.isIncumbent {
		m.fault = "has a new process"
	}
	if m.fitness == unfit || m.fitness == full || m.fitness == spaceless && m.IsFull || m.Stall > maxStall+m.RoundTrip {
		m.healthySince = now
	}
	timeout := candidateTimeout + 2*m.RoundTrip
	if isSwapRequired {
		timeout += 2 * m.FlushTime // A flush may be running when the log arrives.
	}
	if m.IsAwaited && !m.isIncumbent && m.fitness != unfit && m.Stall > timeout {
		m.healthySince, m.droppedUntil = now, now.Add(probationBackoff.Min)
	}
	if m.isIncumbent || !now.Before(m.droppedUntil) {
		m.droppedUntil = time.Time{}
	} else {
		m.fitness = max(m.fitness, lagging)
	}
	if m.GetRemainingProbation(now) == 0 {
		m.probation = 0
	} else if m.fitness == ready {
		m.fitness = reserve
	}
}

// GetRemainingProbation returns how much longer a replaced standby must stay healthy.
func (m *Member) GetRemainingProbation(now time.Time) time.Duration {
	return max(0, m.probation-now.Sub(m.healthySince))
}
