package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// A primary's disk is slow if its flushes take minSlowFlush, and slowFlushRatio times as long as those of its standbys.
	// One slow flush stays in getFlushTime for fewer than minSlowFlushCount flushes, itself included.
	minSlowFlush      = 100 * time.Millisecond
	slowFlushRatio    = 4
	minSlowFlushCount = 3
	// minLinkDelay is by how much a round trip must exceed the usual one to suggest a lost packet.
	minLinkDelay = 50 * time.Millisecond
)

// automaticBackoff is the time after an automatic switchover, or the start of a term that follows one,
// before the next. The count is in the configuration, since each is another node's decision.
var automaticBackoff = backoff.Policy{Min: 10 * time.Second, Max: 30 * time.Minute}

// faultState is the primary's evidence that it is itself what keeps writes waiting.
type faultState struct {
	// Each time is zero while its condition does not hold.
	cutOffSince, slowDiskSince time.Time
	// slowFlushCount counts the ticks since slowDiskSince at which flushedEnd had moved.
	slowFlushCount int
	flushedEnd     ids.Position
	// automaticCount is that of the configuration, and backoffSince is when this primary first saw it.
	automaticCount int
	backoffSince   time.Time
}

// observeFaults runs with each maintenance.
func (p *primary) observeFaults(now time.Time) {
	if count := p.node.GetConfiguration().AutomaticSwitchoverCount; count != p.automaticCount {
		p.automaticCount, p.backoffSince = count, now
	}
	isCutOff := p.isBlockedWithoutSwap(now) && p.isEverySyncStandby(func(s *standby) bool { return !s.isResponsive(now) })
	p.cutOffSince = extendCondition(now, p.cutOffSince, isCutOff)
	p.slowDiskSince = extendCondition(now, p.slowDiskSince, p.isDiskSlow(now))
	flushedEnd := p.node.log.GetState().Durable.Position
	if p.slowDiskSince.IsZero() {
		p.slowFlushCount = 0
	} else if flushedEnd != p.flushedEnd {
		p.slowFlushCount++
	}
	p.flushedEnd = flushedEnd
}

func extendCondition(now, since time.Time, isTrue bool) time.Time {
	switch {
	case !isTrue:
		return time.Time{}
	case since.IsZero():
		return now
	default:
		return since
	}
}

func (p *primary) hasLasted(now, since time.Time) bool {
	return !since.IsZero() && now.Sub(since) >= p.node.getFailureTimeout()
}

// isBlockedWithoutSwap reports whether writes wait for a standby, and the primary has none to replace it with.
func (p *primary) isBlockedWithoutSwap(now time.Time) bool {
	return p.refusal != nil && p.proposal == nil && p.isCommitSet(p.selected) && p.checkWaitSet(now) != nil
}

// isEverySyncStandby is false if there is none.
func (p *primary) isEverySyncStandby(matches func(*standby) bool) bool {
	standbys := p.node.GetConfiguration().CommitSet[1:]
	return len(standbys) > 0 &&
		!slices.ContainsFunc(standbys, func(process topology.Process) bool { return !matches(p.findStandby(process.Member)) })
}

func (p *primary) isDiskSlow(now time.Time) bool {
	flushTime := p.node.getFlushTime(now)
	if flushTime < minSlowFlush {
		return false
	}
	isFast := func(s *standby) bool {
		return s != nil && s.isResponsive(now) && s.ack.FlushTime > 0 && slowFlushRatio*s.ack.FlushTime <= flushTime
	}
	return p.isEverySyncStandby(isFast) || len(p.node.GetConfiguration().CommitSet) == 1 && isFast(p.chooseSuccessor(now))
}

// findFault returns the Value and the Reason of a topology.KindOfferSwitchover, or two empty strings.
func (p *primary) findFault(now time.Time) (fault, reason string) {
	switch name := p.node.self.Name; {
	case p.hasLasted(now, p.cutOffSince):
		return topology.FaultIsolation, name + " reaches none of its synchronous standbys"
	case p.hasLasted(now, p.slowDiskSince) && p.slowFlushCount >= minSlowFlushCount:
		return topology.FaultDisk, fmt.Sprintf("a flush on %s takes %v", name, p.node.getFlushTime(now).Round(time.Millisecond))
	case p.isEverySyncStandby(func(s *standby) bool { return now.Sub(s.delayedAt) < p.node.getFailureTimeout() }):
		return topology.FaultLink, "the link of " + name + " loses packets" // The witnesses time this one.
	default:
		return "", ""
	}
}

// findAutomaticOffer implements the policy key automatic_switchover.
func (p *primary) findAutomaticOffer(now time.Time) (topology.Change, bool) {
	count, waited := p.automaticCount, now.Sub(p.backoffSince)
	isBackingOff := count > 0 && waited < automaticBackoff.GetDelay(count-1)
	if !p.node.getPolicy().AutomaticSwitchover || p.node.view.IsFailoverPaused(now) || isBackingOff {
		return topology.Change{}, false
	}
	if waited >= 2*automaticBackoff.Max {
		count = 0
	}
	fault, reason := p.findFault(now)
	if fault == "" {
		return topology.Change{}, false
	}
	successor := p.chooseSuccessor(now)
	if successor == nil {
		return topology.Change{}, false
	}
	return topology.Change{
		Kind: topology.KindOfferSwitchover, Name: successor.member.Name, Value: fault, Reason: reason, AutomaticCount: count + 1, Time: now,
	}, true
}
