package sim

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// isProtected reports whether the log must be held for member, whatever it
// takes, until a configuration says otherwise.
func (s *logSimulation) isProtected(member *topology.Member) bool {
	return isActive(member) && !s.getDisk(s.hostsByAddress[member.Address]).hasRegressed
}

func isActive(member *topology.Member) bool {
	return member != nil && member.State == topology.StateActive
}

// checkRelease runs when the node has released the log before first.
func (n *nodeShell) checkRelease(first ids.Position) {
	s := n.sim
	s.count("log was released")
	if n.saved.getEnd().Position < first && n.core.GetReadView(n.readClock()).Saved.Position < first {
		s.fail(checkHolds, "%s released log up to position %d, which it does not know to be saved", n.boot, first)
	}
	n.checkHistoryWindow(n.tip.findPrefix(first))
	if n.configuration.ForcedTerm != s.getNewest().ForcedTerm {
		return
	}
	n.checkConsumerHolds(n.tip.findPrefix(first))
	n.checkReleaseIsJustified(n.tip.findPrefix(first))
	n.checkArchiveHold(n.tip.findPrefix(first))
	for _, member := range s.getNewest().Members {
		durable := s.getDisk(s.hostsByAddress[member.Address]).durable.getEnd()
		if s.isProtected(&member) && durable.Position < first && durable.Position > 0 && !s.isHeldInArchive(durable.Position, n.tip.findPrefix(first)) { // An empty log starts anywhere.
			s.fail(checkHolds, "%s released log up to position %d, but %s has flushed only up to %d", n.boot, first, member.Name, durable.Position)
		}
	}
}

// checkHistoryWindow requires that last, the newest released batch, is outside
// the policy's window or trimmed, and outside the member's own window too.
func (n *nodeShell) checkHistoryWindow(last *batch) {
	s, configuration, now := n.sim, n.configuration, moment{n.sim.now, n.core.GetReadView(n.readClock()).Saved.Position}
	member := configuration.FindMemberByName(n.host.Name)
	if s.isInWindow(last, configuration.Policy.History, now, configuration.TrimOffset) ||
		member.History != nil && s.isInWindow(last, *member.History, now, getOwnTrimOffset(configuration, member)) {
		s.fail(checkHistory, "%s released log up to %+v, inside its history window", n.boot, last.End())
	}
}

// checkQuarantine runs when the log has lost its end. Saved records that an
// override gave up must be kept for the operator.
func (n *nodeShell) checkQuarantine() {
	previousCount, t := n.quarantineCount, n.sim.findTimeline(n.configuration.Term)
	n.quarantineCount = n.countQuarantines()
	saved := cmp.Or(n.retractedSaved, n.saved)
	if n.retractedSaved = nil; saved == nil || t.getTip() == nil || t.contains(saved) || n.tip.hasPrefix(saved) {
		return
	}
	n.sim.count("saved log was quarantined after an override")
	if n.quarantineCount == previousCount && !storedLog(n.log.ListDetached()).contains(saved) { // A detach may have begun before the override.
		n.sim.fail(checkSavedLog, "%s deleted diverged log that was saved, up to %+v", n.boot, saved.End())
	}
}

func (n *nodeShell) countQuarantines() int {
	return len(n.getDisk().listQuarantines())
}
