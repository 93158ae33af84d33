package sim

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// What a node says about history must be true by the windows of the epoch that it knows, and of every later one.

// selectKept returns the part of set that a member has which n knows of, and has had all along.
func (n *nodeShell) selectKept(set ids.RangeSet) (kept ids.RangeSet) {
	s := n.sim
	for _, h := range s.listMemberHosts(s.getNewest()) {
		if findMemberAt(n.configuration, h) == nil {
			continue
		}
		exempt := s.getReplica(h).getUnknownTo(n.host).Union(s.ledger.gone)
		if n.configuration.Epoch >= s.getReplica(h).admittedIn { // It must expect that h has brought log along.
			exempt = exempt.Subtract(s.getReplica(h).admitted)
		}
		kept = kept.Union(set.Intersect(s.getCopy(h)).Subtract(exempt))
	}
	return s.selectFollowed(kept)
}

// getUnknownTo returns the log of r of which observer need not have heard yet.
func (r *replica) getUnknownTo(observer *host) ids.RangeSet {
	s := r.sim
	since, primary := s.now-minReachableAge, s.getNode(s.getPrimaryHost())
	isReachable := r.isReachableSince(since) && s.getReplica(observer).isReachableSince(since)
	if isReachable && r.admittedAt < since && primary != nil && primary.isPrimary {
		return nil
	}
	return r.unreported
}

// findRecordRange returns the saved batch that holds offset.
func (s *logSimulation) findRecordRange(offset ids.Offset) ids.RangeSet {
	b := s.findRecords(ids.NewSuffix(ids.Point{Offset: offset}))
	if b == nil {
		return nil
	}
	return ids.RangeSet{{First: b.Start, End: b.End()}}
}

// isCheckable is false for a node whose log an override may have replaced, or that is no member.
func (n *nodeShell) isCheckable() bool {
	return !n.hasEnded && n.configuration != nil && n.configuration.ForcedTerm == n.sim.getNewest().ForcedTerm && n.sim.findMember(n.host) != nil
}

// checkReleased runs when n answers that offset is released: no member's window may cover it.
func (n *nodeShell) checkReleased(offset ids.Offset) {
	s := n.sim
	if !n.isCheckable() || offset < n.configuration.TrimOffset { // A trim hides log on each node that it applies to.
		return
	}
	kept := n.selectKept(s.findRecordRange(offset))
	for _, h := range s.listMemberHosts(s.getNewest()) {
		if s.findRecords(s.selectCoveredSince(kept, h, n.configuration.Epoch)) != nil {
			s.fail(checkAnswers, "%s calls offset %d released, which a member has and a window of %s covers", n.boot, offset, h)
		}
	}
}

// checkFirstOffset runs when a read without a start begins at first. It may skip nothing that the node's windows
// cover. If it was accepted only for allow_unconfirmed, that applies to the node's own contiguous log.
func (n *nodeShell) checkFirstOffset(first ids.Offset) {
	s := n.sim
	if !n.isCheckable() || first == 0 || first <= n.configuration.TrimOffset {
		return
	}
	skipped := s.findRecordRange(first - 1)
	if !n.isReadable {
		contiguous := n.stored[len(n.stored)-1]
		if first <= contiguous.First.Offset { // After an override, its positions need not be those of the saved log.
			return
		}
		skipped = skipped.Intersect(ids.NewRangeSet(contiguous))
	}
	if s.findRecords(s.selectCoveredSince(n.selectKept(skipped), n.host, n.configuration.Epoch)) != nil {
		s.fail(checkAnswers, "%s starts a read at offset %d, but a member has the record before it, and its window covers that", n.boot, first)
	}
}

// checkComplete requires that a node that calls itself complete has all that its windows cover and a holder has.
func (n *nodeShell) checkComplete() {
	s := n.sim
	if !n.isCheckable() || !n.getStatus().Backfill.IsComplete {
		return
	}
	s.count("node called itself complete")
	lacked := ids.RangeSet{{End: n.saved.getEnd()}}.Subtract(ids.NewRangeSet(n.stored...))
	kept := n.selectKept(lacked).Union(s.selectFollowed(lacked).Intersect(s.getArchivedCopy(n.configuration)).Subtract(s.ledger.gone))
	if last := s.findRecords(s.selectCoveredSince(kept, n.host, n.configuration.Epoch)); last != nil {
		s.fail(checkAnswers, "%s calls itself complete without %+v, which a holder has and its window covers", n.boot, last.Start)
	}
}
