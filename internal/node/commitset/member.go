package commitset

import (
	"math"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Fitness orders standbys by everything but speed, best first.
type Fitness int

// The values of Fitness.
const (
	// Requested is the target of a switchover.
	Requested Fitness = iota
	// Preferred is faster or nearer than a member of the commit set. Only Select sets it.
	Preferred
	Ready
	// Reserve is still copying history, or is on probation.
	Reserve
	// Full stops writes, but its disk's reserve holds the start marker of a term, without which no node serves reads.
	Full
	Leaving
	// Lagging would delay writes, so it is chosen only while they are blocked anyway.
	Lagging
	Unfit
)

// Status is what the primary knows of a member.
type Status struct {
	Process topology.Process
	Name    string
	Fitness Fitness
	// Fault completes a sentence that starts with Name, and says why Fitness is not Ready.
	Fault   string
	IsLocal bool
	// IsInCommitSet is about the member, and IsIncumbent about its connected process.
	IsInCommitSet, IsIncumbent bool
	// IsAwaited is true in the wait set.
	IsAwaited bool
	// LinkDelay is the latest round trip, and RoundTrip its recent minimum.
	LinkDelay, RoundTrip time.Duration
	FlushTime            time.Duration
	// Stall is how long it has made no progress.
	Stall time.Duration
	// BacklogBytes is the saved log that it has not received.
	BacklogBytes int64
}

const (
	// A standby that was replaced for a fault must be healthy for a period between these before it
	// returns. Any standby is healthy for minProbation before it displaces a remote one.
	minProbation = 2 * time.Second
	maxProbation = 64 * time.Second
	// candidateTimeout, plus two round trips, is how long writes wait for a candidate that makes no progress.
	candidateTimeout = 100 * time.Millisecond
	// catchUpTimePerByte, about 1 Gbit/s, weighs a candidate's backlog against its delay.
	catchUpTimePerByte = 8 * time.Nanosecond

	backoffFactor   = 4
	backoffHalfLife = 10 * time.Minute
)

// Member is the primary or a standby. Its zero value is ready for Update.
type Member struct {
	Status
	meter
	healthySince time.Time
	// probation is the period that it is serving, or 0. failures remembers the earlier ones.
	probation time.Duration
	failures  backoff
	// droppedUntil is set for a candidate that stalled while writes waited for it.
	droppedUntil time.Time
	warmUntil    time.Time
	// isOutpaced is true from the trial that it lost until reviewSwap has judged that trial.
	isOutpaced bool
	// The fitness that a trial gave it lasts until verdictUntil, since the winner needs time to be proposed.
	verdictUntil time.Time
}

// Update takes a new status before Select, and lowers the fitness of a standby that has failed lately.
func (m *Member) Update(now time.Time, status Status) {
	switch {
	case status.IsInCommitSet == m.IsInCommitSet:
	case status.IsInCommitSet:
		m.probation, m.isOutpaced, m.excess = 0, false, 0
	case m.isOutpaced || m.Fitness == Unfit:
		m.healthySince, m.probation = now, m.failures.raise(now, minProbation, maxProbation)
	}
	if status.IsInCommitSet != m.IsInCommitSet || status.Fitness > Reserve {
		m.verdictUntil = time.Time{}
	} else if now.Before(m.verdictUntil) {
		status.Fitness, status.Fault = m.Fitness, m.Fault
	}
	m.Status = status
	if m.Fitness == Unfit || m.Fitness == Full || m.Stall > maxStall+m.RoundTrip {
		m.healthySince = now
	}
	if m.IsAwaited && !m.IsIncumbent && m.Fitness != Unfit && m.Stall > candidateTimeout+2*m.RoundTrip {
		m.healthySince, m.droppedUntil = now, now.Add(minProbation)
	}
	if m.IsIncumbent || !now.Before(m.droppedUntil) {
		m.droppedUntil = time.Time{}
	} else {
		m.Fitness = max(m.Fitness, Lagging)
	}
	if m.GetRemainingProbation(now) == 0 {
		m.probation = 0
	} else if m.Fitness == Ready {
		m.Fitness = Reserve
	}
}

// IsWarm reports whether the standby should be sent unsaved log and flush it at once, although no write waits for it.
func (m *Member) IsWarm(now time.Time) bool {
	return now.Before(m.warmUntil) && !m.IsIncumbent && m.Fitness != Unfit
}

// GetRemainingProbation returns how much longer a replaced standby must stay healthy.
func (m *Member) GetRemainingProbation(now time.Time) time.Duration {
	return max(0, m.probation-now.Sub(m.healthySince))
}

// estimateDelay returns how long a commit would wait for m: for its link, the flush in progress and its own.
func (m *Member) estimateDelay() time.Duration { return m.LinkDelay + 2*m.FlushTime }

// estimateEntryCost adds the time that m needs to catch up, and any silence beyond that between heartbeats.
// Among standbys that are nearly as fast, it prefers a local one and one that is already timed.
func (m *Member) estimateEntryCost() time.Duration {
	cost := m.estimateDelay() + time.Duration(m.BacklogBytes)*catchUpTimePerByte + max(0, m.Stall-candidateTimeout/2-m.RoundTrip)
	if m.Fitness == Reserve || m.probation > 0 || !m.droppedUntil.IsZero() {
		cost += maxStall
	}
	if !m.IsLocal {
		cost += 2 * minGain
	}
	if !m.isTimed {
		cost += minGain
	}
	return cost
}

// backoff is a duration that grows with each event, and decays without one.
type backoff struct {
	value    time.Duration
	raisedAt time.Time
}

func (b *backoff) getValue(now time.Time) time.Duration {
	return time.Duration(float64(b.value) * math.Exp2(-float64(now.Sub(b.raisedAt))/float64(backoffHalfLife)))
}

// raise multiplies the value, to at least floor and at most limit. It never lowers it.
func (b *backoff) raise(now time.Time, floor, limit time.Duration) time.Duration {
	current := b.getValue(now)
	b.value, b.raisedAt = max(current, floor, min(backoffFactor*current, limit)), now
	return b.value
}
