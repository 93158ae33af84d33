package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// recoveryWindow is how soon after the start of its stall a replaced standby must be
	// fast again for the swap to have been needless. It covers two lazy flushes.
	recoveryWindow = time.Second
	// After a needless swap, no stall below maxPeak decides a trial for cautionPeriod, in
	// which measureJitter learns of the machines. Its own stall counts for needlessMemory.
	cautionPeriod  = time.Minute
	needlessMemory = 10 * time.Minute
)

// decidingStall is a stall for which a standby was replaced. Its zero value is none.
type decidingStall struct {
	startedAt time.Time
	// durable is where the standby stood still, for duration. That is 0 until it has gone on.
	durable  ids.Position
	duration time.Duration
}

// reviewDecidingStall notes a needless swap. A stall that was short, and left
// nothing slow behind, was jitter that the primary did not yet know to expect.
func (s *standby) reviewDecidingStall(now time.Time) {
	stall := &s.decidingStall
	if now.Sub(stall.startedAt) > recoveryWindow {
		return
	}
	if stall.duration == 0 && s.ack.Durable.Position > stall.durable {
		stall.duration = now.Sub(stall.startedAt)
	}
	isFastAgain := s.ack.Durable.Position > stall.durable && s.estimateDelay(now) < s.roundTrip+minGain
	if p := s.node.primary; isFastAgain && stall.duration <= maxPeak {
		p.node.logger.Info("a swap was needless, so longer stalls are tolerated", "standby", s.member.Name, "stall", stall.duration)
		p.needlessStall, *stall = *stall, decidingStall{}
	}
}

// getStallThreshold returns how long a stall must last for next to take over. The
// caution also applies while the last swap may yet prove needless.
func (p *primary) getStallThreshold(now time.Time, next []*standby) time.Duration {
	isUnderReview := func(s *standby) bool { return s.isOnProbation && now.Sub(s.decidingStall.startedAt) <= recoveryWindow }
	threshold := max(minStall, jitterFactor*p.measureJitter(now, next))
	switch age := now.Sub(p.needlessStall.startedAt); {
	case age < cautionPeriod, slices.ContainsFunc(p.standbys, isUnderReview):
		return max(threshold, maxPeak)
	case age < needlessMemory:
		return max(threshold, jitterFactor*p.needlessStall.duration)
	default:
		return threshold
	}
}
