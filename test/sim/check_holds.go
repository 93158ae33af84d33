package sim

import (
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// holdSampleTicks is enough ticks for a primary to publish its holds once.
const holdSampleTicks = 12

// minWriteOutage is the 10 s of refused writes after which a standby may skip held log, less a margin for clock drift and appends in flight.
const minWriteOutage = 9 * time.Second

// holdSample is where a primary held the log for each protected member.
type holdSample struct {
	positions map[ids.MemberID]ids.Position
	// epoch is the primary's, and end the end of its log.
	epoch ids.Epoch
	end   ids.Position
}

// holdObservation follows a sample until the commit set must know it: the primary
// has had time to publish it, and then saved log that it wrote after that.
type holdObservation struct {
	tickCount           int
	taken, afterPublish *holdSample
}

// checkHolds requires that no hold moves back, across any number of primaries. With
// checkRelease, which bounds it from the other side, that makes each hold exact.
func (n *nodeShell) checkHolds() {
	s, observed := n.sim, &n.holdObservation
	if !n.isPrimary || n.hasEnded {
		*observed = holdObservation{}
		return
	}
	if observed.tickCount == 0 {
		n.limitKnownHolds()
	}
	if observed.tickCount++; observed.tickCount%holdSampleTicks != 0 || n.configuration.Term != s.getNewest().Term {
		return
	}
	status, saved := n.getStatus(), n.saved.getEnd().Position
	if !status.Primary.SavedKnown {
		return
	}
	current := &holdSample{positions: map[ids.MemberID]ids.Position{}, epoch: n.configuration.Epoch, end: n.tip.getEnd().Position}
	for _, standby := range status.Primary.Standbys {
		if !s.isProtectedSince(standby.Member, current.epoch) {
			continue
		}
		position := standby.Copy.Saved.Position
		current.positions[standby.Member] = position
		if known := n.knownHolds; known != nil && s.isProtectedSince(standby.Member, known.epoch) {
			if position < known.positions[standby.Member] {
				s.fail(checkHolds, "%s holds log for %s from position %d, which had up to %d in epoch %d",
					n.boot, standby.Name, position, known.positions[standby.Member], known.epoch)
			}
			n.checkHeldBytes(&standby, known.positions[standby.Member])
			if s.getConfiguration(known.epoch).Term != n.configuration.Term && !standby.Connected {
				s.count("hold was inherited")
			}
		}
	}
	if pending := observed.afterPublish; pending == nil && observed.taken != nil {
		observed.afterPublish, observed.taken.end = observed.taken, current.end
	} else if pending != nil && saved > pending.end {
		for _, entry := range n.configuration.CommitSet {
			if slices.Contains(s.getConfiguration(pending.epoch).CommitSet, entry) && entry.Boot != "" {
				s.findOpening(entry).knownHolds = pending
			}
		}
		observed.afterPublish = nil
	}
	observed.taken = current
}

// checkHeldBytes requires that nothing before known is kept for a standby that has no log to backfill.
func (n *nodeShell) checkHeldBytes(standby *wire.StandbyStatus, known ids.Position) {
	member, copied, saved := n.configuration.FindMember(standby.Member), &standby.Copy, n.saved.getEnd().Position
	isComplete := member.History == nil && len(copied.Ranges) == 1 && copied.Ranges[0].First.Position <= copied.PolicyStart.Position &&
		member.WindowsEpoch <= n.sim.getDisk(n.sim.getMemberHost(member.ID)).reportedEpoch
	if isComplete && standby.HeldBytes > int64(saved-min(saved, known)) {
		n.sim.fail(checkHolds, "%s keeps %d bytes before position %d for %s, which had up to %d", n.boot, standby.HeldBytes, saved, standby.Name, known)
	}
}

// limitKnownHolds runs in a new primary, whose holds replace those of every other
// node. They are older if it has restarted, or has just entered the commit set.
func (n *nodeShell) limitKnownHolds() {
	for _, h := range n.sim.listHosts(kindNode) {
		if other := n.sim.getNode(h); other != nil && other.knownHolds != n.knownHolds {
			other.knownHolds = nil
		}
	}
}

// isProtectedSince reports whether a member has been active, with an intact disk, since an epoch.
func (s *logSimulation) isProtectedSince(id ids.MemberID, since ids.Epoch) bool {
	if slices.ContainsFunc(s.listEpochsFrom(since), func(e *epoch) bool {
		// An override of the witnesses forces the next epoch of each log, and that drops the ledger like any override.
		isForced := e.configuration.ForcedTerm == ids.Term(e.configuration.Epoch) && s.wereWitnessesOverridden()
		return !isActive(e.configuration.FindMember(id)) || e.change.Kind.IsOverride() || isForced
	}) {
		return false
	}
	return s.getReplica(s.getMemberHost(id)).lostDataIn < since && s.isProtected(s.getNewest().FindMember(id))
}

// checkDroppedHold accepts the reasons that promise 9 states to give up on a member whose disk is intact.
func (s *logSimulation) checkDroppedHold(previous *topology.View, change topology.Change) {
	member := previous.FindMemberByName(change.Name)
	isLimited := previous.Policy.MaxHoldBytes > 0 && strings.Contains(change.Reason, "max_hold_bytes")
	isFilling := s.wasAnyNodeShortOfSpace() && strings.Contains(change.Reason, "fill")
	if s.isProtected(member) && !isLimited && !isFilling {
		s.fail(checkHolds, "%s needs a resync with an intact disk: %s", member.Name, change.Reason)
	}
	if isLimited || isFilling {
		s.count("hold was dropped for lack of space")
	}
}

// checkSkippedLog runs when the node has detached its log, which ended with previous. That ends its hold, so an active
// member with an intact disk may do it only if the members lack later log, the archive has the next, or writes have stopped.
func (n *nodeShell) checkSkippedLog(previous *batch) {
	s, t, member := n.sim, n.sim.getNewestTimeline(), n.sim.findMember(n.host)
	if member == nil || !s.isProtectedSince(member.ID, n.configuration.Epoch) || n.wasJoiningBeforeDiscard || !t.contains(previous) || !s.isFollowed(previous.End().Position) {
		return
	}
	held := ids.NewRangeSet(ids.Range{First: previous.End(), End: t.getTip().End()})
	_, isArchived := s.getArchivedCopy(s.getNewest()).Union(s.objects.destroyed).Find(previous.End().Position)
	if isBlocked := s.now-t.savedAt[len(t.savedAt)-1] >= minWriteOutage; !isArchived && !isBlocked && len(held.Subtract(n.selectKept(held))) == 0 {
		s.fail(checkHolds, "%s skips the log from %+v on, which the members hold for it", n.boot, previous.End())
	}
}
