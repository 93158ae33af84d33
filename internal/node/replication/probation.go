package replication

import "time"

const (
	// The probation of a standby that fails again is probationFactor times its last one, up
	// to maxProbation. It halves with each probationHalfLife that the standby served since.
	probationFactor   = 4
	maxProbation      = 64 * time.Second
	probationHalfLife = time.Minute
	// probationStall, plus a round trip, is the silence that restarts a probation. It is
	// the shortest retransmission timeout of TCP, so it shows a lossy link.
	probationStall = 200 * time.Millisecond
)

// probationState keeps a standby that flaps from stalling writes at each flap. One that
// was replaced for a fault must be healthy for a period before it returns, unless no
// other standby is fit.
type probationState struct {
	healthySince time.Time
	// probation is the latest period, and isOnProbation is true until it has been served.
	probation     time.Duration
	isOnProbation bool
	// enteredAt is when the member entered the commit set, or zero if it is outside.
	enteredAt time.Time
}

// isInCommitSet is about the member, whichever of its processes the commit set names.
func (s *standby) isInCommitSet() bool { return !s.enteredAt.IsZero() }

// observeCommitSet runs at each epoch, before the standby is ranked again.
func (s *standby) observeCommitSet(now time.Time) {
	switch isInside := s.node.GetConfiguration().IsInCommitSet(s.member.ID); {
	case isInside && s.enteredAt.IsZero():
		s.enteredAt, s.isOnProbation = now, false
	case !isInside && !s.enteredAt.IsZero():
		if s.isOutpaced || s.rank >= rankSlowIncumbent {
			remembered := s.probation >> (now.Sub(s.enteredAt) / probationHalfLife)
			s.probation = min(max(probationFactor*remembered, stabilizationPeriod), maxProbation)
			s.healthySince, s.isOnProbation = now, true
			s.node.logger.Warn("replaced a synchronous standby", "standby", s.member.Name, "was_slow", s.isOutpaced,
				"flush_time", s.ack.FlushTime, "round_trip", s.linkDelay, "probation", s.probation)
		}
		s.enteredAt = time.Time{}
	}
}

// reviewProbation runs while the standby is serving outside the commit set.
func (s *standby) reviewProbation(now time.Time) {
	if s.isOnProbation && (s.ack.Impaired || s.measureStall(now) > probationStall+s.roundTrip) {
		s.healthySince = now
	}
	s.isOnProbation = s.getRemainingProbation(now) > 0
}

func (s *standby) getRemainingProbation(now time.Time) time.Duration {
	if !s.isOnProbation {
		return 0
	}
	return max(0, s.probation-now.Sub(s.healthySince))
}
