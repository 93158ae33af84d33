package sim

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// This file checks that nothing is released on the strength of log that a member lacks. Any record that was
// saved before a trim may be the application's snapshot, and an override may end the log where any member's does.

// findJustifiedEpoch returns the newest configuration before whose commit nothing was saved that the log of tip lacks.
// shared is the saved part of that log.
func (s *logSimulation) findJustifiedEpoch(tip *batch) (justified *topology.View, shared *batch) {
	t := s.getNewestTimeline()
	shared, lackedIndex := t.findSavedPrefix(tip, s.getNewest().Term), 0
	if shared != nil {
		lackedIndex = shared.depth + 1
	}
	for _, e := range slices.Backward(s.epochs) {
		if lackedIndex == len(t.batches) || e.committedAt <= t.savedAt[lackedIndex] {
			return e.configuration, shared
		}
	}
	return s.epochs[0].configuration, shared
}

// checkReleaseIsJustified runs when the node has released the log up to the end of last. A small disk may not be able to wait.
func (n *nodeShell) checkReleaseIsJustified(last *batch) {
	s := n.sim
	justified, shared := s.findJustifiedEpoch(n.durable)
	if n.log.GetFreeBytes() < vfs.DefaultMemoryCapacity/2 || shared == nil || shared == s.getNewestTimeline().getTip() {
		return
	}
	s.count("lagging standby released log")
	limited := *n.configuration
	limited.TrimOffset = min(limited.TrimOffset, justified.TrimOffset)
	if s.isCovered(&limited, limited.FindMemberByName(n.host.Name), last, moment{s.now, n.core.GetReadView(n.readClock()).Saved.Position}) {
		s.fail(checkJustification, "%s released log up to offset %d by a trim, and its log ends at %+v, before what was saved at that trim",
			n.boot, last.End().Offset, shared.End())
	}
	for _, c := range selectHoldingConsumers(s.getNewestTimeline().findConsumers(shared), justified, n.getEpoch()) {
		isChanged := c != s.getNewestTimeline().consumers[c.Name] // Otherwise checkConsumerHolds applies.
		if isChanged && c.NextOffset < last.End().Offset && c.Term >= s.getNewest().ForcedTerm {
			s.fail(checkJustification, "%s released log up to offset %d, and in its own log consumer %s has committed only up to %d",
				n.boot, last.End().Offset, c.Name, c.NextOffset)
		}
	}
}

// checkOverriddenTrim requires that an override keeps no trim which its appointee's log does not justify.
// A member takes the trims for justified that precede its first configuration on that disk.
func (s *logSimulation) checkOverriddenTrim(previous, next *topology.View, change topology.Change) {
	n := s.findOpening(next.Primary())
	if !change.Kind.IsOverride() || n == nil || n.tip == nil || !version.GateAppliedOffsets.IsOpen(previous.GetActiveVersion()) {
		return
	}
	if next.TrimOffset < min(previous.TrimOffset, next.ForcedEnd.Offset) {
		s.count("override reverted a trim")
	}
	justified, _ := s.findJustifiedEpoch(n.tip)
	isNewDisk := s.hasLostDisk || justified.FindMember(next.Primary().Member) == nil
	if !isNewDisk && next.TrimOffset > max(justified.TrimOffset, next.ForcedTrimOffset) {
		s.fail(checkJustification, "the override keeps the trim before offset %d, and the log of %s, which ends at %+v, justifies only that before %d",
			next.TrimOffset, n.boot, n.tip.End(), justified.TrimOffset)
	}
}
