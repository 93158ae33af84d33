package history

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// diskPressureLead is how long before a disk would fill that a hold is dropped.
	diskPressureLead = 2 * time.Second
	// deletionDelay is how long the space of released log may take to show in a node's report.
	deletionDelay = time.Second
	// holderTimeout is for how long a member that has lost its link is expected back.
	holderTimeout = 10 * time.Second
)

// FindChange returns the most urgent change by which the primary records or ends a claim: it sets
// the baseline, drops a hold at a stated limit, lets a retiring holder leave, or records a loss or its end.
func (p *Planner) FindChange(c *Cluster) (topology.Change, bool) {
	if p.plan.IsBaselineDue {
		next := &p.plan.Baseline
		return topology.Change{
			Kind: topology.KindSetBaseline, Absent: next.Absent, Windows: next.Windows, SilentCopies: next.SilentCopies,
		}, true
	}
	if change, found := p.findConsumerDrop(c); found {
		return change, true
	}
	if change, found := p.findArchiveGap(c); found {
		return change, true
	}
	retiring, isRetiring := p.handovers[topology.ArchiveHolder]
	isReplaceable := isRetiring && c.IsSavedKnown && len(p.findUnreplacedArchive(c, retiring.verificationEpoch)) == 0
	if retiring.fillingMemberName != "" && !isReplaceable { // Unlike a dropped hold, this gives up no copy.
		return topology.Change{Kind: topology.KindCancelArchiveChange, Reason: "the wait for the members to verify their copies would fill the disk of " + retiring.fillingMemberName}, true
	}
	if s, reason := p.findExcessiveHold(c); s != nil {
		return topology.Change{Kind: topology.KindDropHold, Name: s.Name, Reason: reason}, true
	}
	for _, s := range c.Standbys {
		if c.Configuration.IsRemovalDue(s.Member) && p.MayLeave(c, s.Member, false) {
			return p.newRemoval(c, s.Member), true
		}
	}
	if isReplaceable {
		return topology.Change{Kind: topology.KindReplaceArchive, Reason: "the members have verified their copies of the archived log"}, true
	}
	// What a member with a window of its own loses keeps growing until it joins again.
	isGrowing := slices.ContainsFunc(c.Standbys, func(s Standby) bool { return s.State == topology.StateNeedsResync && s.History != nil })
	if lost := p.plan.Lost.Subtract(p.plan.Unavailable).SelectRecords(); len(lost) > 0 && c.IsSavedKnown && !isGrowing && c.Now.Sub(p.lossProposedAt) >= holderTimeout {
		p.lossProposedAt = c.Now
		return topology.Change{Kind: topology.KindRecordLoss, Lost: lost[:min(len(lost), topology.MaxLosses)], Reason: "a hold was dropped, or a disk or the archive lost it"}, true
	}
	if restored, hidden := p.findRestoredLog(c), p.findRestoredHidden(c); len(restored) > 0 || len(hidden) > 0 {
		return topology.Change{Kind: topology.KindRecordRestoration, Restored: restored, RestoredHidden: hidden}, true
	}
	return topology.Change{}, false
}

// findRestoredLog returns the log that is recorded as lost, and that a holder keeps for its windows again.
func (p *Planner) findRestoredLog(c *Cluster) (restored ids.RangeSet) {
	lost := c.Configuration.GetLostRanges()
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		if member := c.Configuration.FindMember(holder.Member); holder.Contact != retention.Confirmed || member != nil && member.Retiring {
			continue
		}
		windows := holder.Windows
		if holder.Member == topology.ArchiveHolder { // It also keeps the log before Archive.StartOffset.
			windows = retention.Claim{{Position: holder.KeepFrom}}
		}
		if stored := lost.Intersect(holder.Has).SelectRecords(); len(windows.Select(stored)) > 0 {
			restored = restored.Union(stored)
		}
	}
	return restored
}

// findRestoredHidden returns the hidden records of one loss, if a member has them for an own window that has grown since.
func (p *Planner) findRestoredHidden(c *Cluster) []topology.OffsetRange {
	for _, loss := range c.Configuration.Losses {
		if len(loss.Hidden) == 0 || loss.IsHiddenRestored {
			continue
		}
		first, end := loss.Hidden[0].First, loss.Hidden[len(loss.Hidden)-1].End
		hasRecords := func(stored ids.Range) bool { return stored.First.Offset <= first && end <= stored.End.Offset }
		for _, member := range c.Configuration.Members {
			holder := p.plan.Find(member.ID)
			isKeeping := member.GetScope() == topology.ScopeOwn && !member.Retiring && member.LengthenedEpoch > loss.Epoch
			isCovered := isKeeping && holder.Windows[1].Offset <= first
			if isCovered && holder.Contact == retention.Confirmed && slices.ContainsFunc(holder.Has, hasRecords) {
				return loss.Hidden
			}
		}
	}
	return nil
}

// findHoldStart returns the position from which the nodes keep all log for s, or an unbounded one.
func (p *Planner) findHoldStart(s *Standby) ids.Position {
	assignment := p.plan.Find(s.ID)
	if assignment.HasNoHold {
		return ids.UnboundedPoint.Position
	}
	// The acknowledgement is newer than the plan.
	from := max(assignment.End, s.Ack.Durable.Position, min(p.keeper.log.GetState().First.Position, p.plan.SharedFrom))
	held := assignment.Held
	if archive := p.plan.Find(topology.ArchiveHolder); assignment.UsesArchive {
		// Log that a working archive is about to take is charged to that. In an outage, s is charged with it too.
		if held = held.Intersect(p.plan.Available).Subtract(archive.Has); archive.Contact >= retention.Reachable {
			held = held.Subtract(archive.Held)
		}
	}
	return held.SelectFrom(ids.Point{Position: from}).GetFirst().Position
}

// FindDeliverableStart returns the position from which the other standbys have all log up to limit, where the primary's starts.
// A gap that was left to the archive does not count: member would copy log that no window covers, and the archive serves its readers.
func (p *Planner) FindDeliverableStart(now time.Time, member ids.MemberID, limit ids.Position) ids.Position {
	recipient := p.plan.Find(member)
	if recipient == nil {
		return 0 // There is no plan yet.
	} else if recipient.IsInArchive {
		return limit
	}
	var reachable, silent, archived ids.RangeSet
	for _, holder := range p.plan.Assignments[1:] {
		switch {
		case holder.Member == member:
		case holder.Member == topology.ArchiveHolder:
			archived = holder.Has
		case holder.Contact >= retention.Reachable:
			reachable = reachable.Union(holder.Has).Union(holder.Pending)
		case holder.Contact == retention.Silent:
			silent = silent.Union(holder.Has)
		case !holder.IsNew && now.Sub(p.startedAt) < holderTimeout:
			silent = everything
		}
	}
	if deliverable, found := reachable.Union(silent.Subtract(archived)).Find(limit - min(limit, 1)); found {
		return deliverable.First.Position
	}
	return limit
}

// listAwaitedHolders returns the silent members that have the next log of s, if it waits for one of them.
func (p *Planner) listAwaitedHolders(s *Standby) (names []string) {
	end := s.Ack.Received.Position
	if _, isAvailable := p.plan.Available.Find(end); isAvailable || !s.IsAttached || s.IsShippable || s.State != topology.StateActive {
		return nil
	}
	for _, holder := range p.plan.Assignments {
		if _, found := holder.Has.Find(end); found && holder.Member != topology.ArchiveHolder {
			names = append(names, holder.Name)
		}
	}
	return names
}

// measurePinnedBytes returns the most log that any member keeps outside its windows because member has yet to backfill it.
func (p *Planner) measurePinnedBytes(member ids.MemberID) int64 {
	assignment := p.plan.Find(member)
	backfill := assignment.Held
	if !assignment.HasNoHold {
		backfill = backfill.Subtract(ids.NewSuffix(ids.Point{Position: assignment.End}))
	}
	return p.measureKeptBytes(assignment, backfill, false)
}

// measureUnconfirmedBytes returns the most log that any member keeps outside its windows until holder reports.
func (p *Planner) measureUnconfirmedBytes(holder *retention.Assignment) int64 {
	return p.measureKeptBytes(holder, holder.Unconfirmed, true)
}

// measureKeptBytes returns the most log that a reachable member other than holder keeps outside its windows because of kept.
func (p *Planner) measureKeptBytes(holder *retention.Assignment, kept ids.RangeSet, needsSpace bool) (keptBytes int64) {
	for index := range p.plan.Assignments {
		node := &p.plan.Assignments[index]
		isKeeping := node != holder && node.Member != topology.ArchiveHolder && node.Contact >= retention.Reachable
		if len(kept) > 0 && isKeeping && (!needsSpace || !node.IsShortOfSpace) {
			pinned := ids.NewRangeSet(ids.Range{First: kept.Intersect(node.Has).GetFirst(), End: node.Windows.GetStart()})
			keptBytes = max(keptBytes, pinned.Intersect(node.Has).CountBytes())
		}
	}
	return keptBytes
}

// measureRetainedBytes returns the saved log of node from pin on, if pin keeps any outside its windows.
func measureRetainedBytes(node *retention.Assignment, pin ids.Position, saved ids.Point) int64 {
	retained := node.Has.Intersect(ids.NewRangeSet(ids.Range{First: ids.Point{Position: pin}, End: saved}))
	if retained.GetFirst().Position >= node.Windows.GetStart().Position {
		return 0
	}
	return retained.CountBytes()
}

// measureArchivedHold returns the most log that a member keeps because it may not leave the hold of holder to the
// archive now, as in an outage. Its archived part does not grow, so it does not count against max_hold_bytes.
func (p *Planner) measureArchivedHold(holder *retention.Assignment, saved ids.Point) (heldBytes int64) {
	archive := p.plan.Find(topology.ArchiveHolder)
	for index := range p.plan.Assignments {
		if node := &p.plan.Assignments[index]; holder.UsesArchive && node != holder && node != archive && node.Contact >= retention.Reachable {
			pin := p.plan.FindPin(holder, node)
			if _, isArchived := archive.Has.Find(pin); isArchived {
				heldBytes = max(heldBytes, measureRetainedBytes(node, pin, saved))
			}
		}
	}
	return heldBytes
}

// exceedsMaxHold reports whether member, whose hold starts at from, is known to lack more than max_hold_bytes.
func (p *Planner) exceedsMaxHold(c *Cluster, member ids.MemberID, from ids.Position) bool {
	limit := c.Configuration.Policy.MaxHoldBytes
	return limit > 0 && measureDistance(max(from, p.members[member].missingFrom), c.Saved.Position) > limit
}

// findExcessiveHold returns the standby whose claim should be dropped, and why. Time alone never
// drops one, and a new primary first gives each member the time to report.
func (p *Planner) findExcessiveHold(c *Cluster) (*Standby, string) {
	isDroppable := func(s *Standby) bool {
		return s != nil && s.State != topology.StateNeedsResync && !c.Configuration.IsInCommitSet(s.ID) &&
			(s.Holding != nil || !c.Now.Before(p.reportDeadline)) && !p.plan.Find(s.ID).IsReconnecting
	}
	limit := c.Configuration.Policy.MaxHoldBytes
	for index := range c.Standbys {
		s := &c.Standbys[index]
		// A backfill is charged only with the log that was written while it lasted.
		isBackfillLate := limit > 0 && min(p.measurePinnedBytes(s.ID), measureDistance(p.members[s.ID].unpinnedAt, c.Saved.Position)) > limit
		if isDroppable(s) && (isBackfillLate || !s.IsCaughtUp && p.exceedsMaxHold(c, s.ID, p.findHoldStart(s))) {
			return s, "its hold passed max_hold_bytes"
		}
	}
	for index := range p.plan.Assignments {
		filling := &p.plan.Assignments[index]
		if _, isFreeing := p.freeingUntil[filling.Member]; !isFreeing && filling.IsShortOfSpace && p.isFilling(c, filling.Member) {
			if s := p.findPinningStandby(c, filling, isDroppable); s != nil {
				return s, "its hold would fill the disk of " + filling.Name
			}
		}
	}
	return nil, ""
}

// findPinningStandby returns the droppable one that keeps the oldest log on filling, if that could otherwise release a segment.
func (p *Planner) findPinningStandby(c *Cluster, filling *retention.Assignment, isDroppable func(*Standby) bool) (pinning *Standby) {
	limit, oldest := filling.Windows.GetStart().Position, ids.UnboundedPoint.Position
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		pin, s := holder.Held.Intersect(filling.Has).GetFirst().Position, c.findStandby(holder.Member)
		if !isDroppable(s) || pin >= holder.End && s.IsCaughtUp {
			limit = min(limit, pin)
		} else if pin < oldest {
			pinning, oldest = s, pin
		}
	}
	if oldest >= min(limit, p.keeper.log.FindSegmentStart(limit).Position) {
		return nil
	}
	return pinning
}

// updateFreeingNodes follows each plan. No hold is dropped for a node until the space of its unconfirmed log has returned.
func (p *Planner) updateFreeingNodes(now time.Time) {
	maps.DeleteFunc(p.freeingUntil, func(_ ids.MemberID, until time.Time) bool { return now.After(until) })
	for index := range p.plan.Assignments {
		if node := &p.plan.Assignments[index]; node.IsShortOfSpace && p.isReleasingUnconfirmed(node) {
			p.freeingUntil[node.Member] = now.Add(deletionDelay)
		}
	}
}

// isReleasingUnconfirmed reports whether node has yet to release a segment that it kept until a member reports.
func (p *Planner) isReleasingUnconfirmed(node *retention.Assignment) bool {
	limit := min(node.KeepFrom, node.Windows.GetStart().Position)
	end := p.keeper.log.FindSegmentStart(limit).Position
	return end <= limit && slices.ContainsFunc(p.plan.Assignments, func(holder retention.Assignment) bool {
		return holder.Member != node.Member && holder.Unconfirmed.Intersect(node.Has).GetFirst().Position < end
	})
}

// isFilling reports whether a reachable member is about to run out of space.
func (p *Planner) isFilling(c *Cluster, member ids.MemberID) bool {
	return p.hasLessSpace(c, member, c.getMinFreeBytes())
}

// isShortOfSpace is true before isFilling, so that the space of unconfirmed log returns before a hold is dropped.
func (p *Planner) isShortOfSpace(c *Cluster, member ids.MemberID) bool {
	return p.hasLessSpace(c, member, 2*c.getMinFreeBytes())
}

func (c *Cluster) getMinFreeBytes() int64 {
	return getMinFreeBytes(c.Configuration, c.WriteBytesPerSecond)
}

func getMinFreeBytes(configuration *topology.Configuration, writeBytesPerSecond int64) int64 {
	return configuration.Policy.SegmentBytes + writeBytesPerSecond*int64(diskPressureLead/time.Second)
}

func (p *Planner) hasLessSpace(c *Cluster, member ids.MemberID, minFreeBytes int64) bool {
	if s := c.findStandby(member); s != nil {
		return s.IsAttached && s.Ack.FreeBytes < minFreeBytes
	}
	return member == c.Member.ID && p.keeper.log.GetFreeBytes() < minFreeBytes
}

// findFillingMember returns one, other than holder, that is about to run out of space while it keeps the log from hold.
func (p *Planner) findFillingMember(c *Cluster, holder ids.MemberID, hold ids.Position) *topology.Member {
	if p.isFilling(c, c.Member.ID) {
		return c.Member
	}
	for _, s := range c.Standbys {
		if s.ID != holder && s.Ack.First.Position <= hold && p.isFilling(c, s.ID) {
			return s.Member
		}
	}
	return nil
}

// FindArchiveHold returns the position from which the nodes keep log for the archive.
func (p *Planner) FindArchiveHold() ids.Position {
	archive := p.plan.Find(topology.ArchiveHolder)
	if archive == nil {
		return ids.UnboundedPoint.Position
	}
	return archive.Held.Intersect(p.plan.Available).GetFirst().Position
}

// MeasureArchiveHold returns the most saved log that a reachable member may not release because of the archive.
func (p *Planner) MeasureArchiveHold(saved ids.Point) (heldBytes int64) {
	archive := p.plan.Find(topology.ArchiveHolder)
	for index := range p.plan.Assignments {
		if node := &p.plan.Assignments[index]; archive != nil && node != archive && node.Contact >= retention.Reachable {
			pinned := ids.NewRangeSet(ids.Range{First: ids.Point{Position: p.plan.FindPin(archive, node)}, End: saved})
			stalledBytes := measureRetainedBytes(node, archive.Stalled.Intersect(node.Has).GetFirst().Position, saved)
			heldBytes = max(heldBytes, pinned.Intersect(node.Has).CountBytes(), stalledBytes)
		}
	}
	return heldBytes
}

// findArchiveGap gives up the archive's claim up to the windows of a member that it fills, under archive_on_full = "gap".
func (p *Planner) findArchiveGap(c *Cluster) (topology.Change, bool) {
	if len(c.Configuration.Archive.Released) >= topology.MaxReleasedRanges { // A refused change would block every other one.
		return topology.Change{}, false
	}
	archive := p.plan.Find(topology.ArchiveHolder)
	for index := range p.plan.Assignments {
		node := &p.plan.Assignments[index]
		if archive == nil || !c.Configuration.Policy.Archive.AllowsGap || !p.isFilling(c, node.Member) {
			continue
		}
		pin, limit := max(p.plan.FindPin(archive, node), node.Has.GetFirst().Position), node.Windows.GetStart().Position
		if start := p.keeper.log.FindSegmentStart(limit); pin < min(limit, start.Position) && start.Offset > c.Configuration.Archive.StartOffset {
			return topology.Change{Kind: topology.KindDropArchiveHold, Offset: start.Offset, Reason: "the archive's hold would fill the disk of " + node.Name}, true
		}
	}
	return topology.Change{}, false
}

// isExpected reports whether holder is reachable, or has only just lost its link.
func (p *Planner) isExpected(c *Cluster, holder ids.MemberID) bool {
	s := c.findStandby(holder)
	return s == nil || s.IsAttached || min(c.Now.Sub(s.AckedAt), c.Now.Sub(p.startedAt)) < holderTimeout
}

// newRemoval returns the change that completes the removal of member.
func (p *Planner) newRemoval(c *Cluster, member *topology.Member) topology.Change {
	change := topology.Change{Kind: topology.KindFinishRemoval, Name: member.Name}
	if member.HasUnrecordedLoss() {
		copies, _ := p.describeCopies(c, member, false)
		change.AllowHistoryLoss = true
		change.Copies = c.Configuration.SelectEvidence(change, copies)
	}
	return change
}

// describeCopies returns the evidence for the removal of member, and the count of the members that stay and are expected to answer.
func (p *Planner) describeCopies(c *Cluster, member *topology.Member, assumesSwap bool) (copies []topology.Copy, holderCount int) {
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		described, s := p.plan.DescribeCopy(holder, c.getEpoch()), c.findStandby(holder.Member)
		isExpected := p.isExpected(c, holder.Member)
		if other := c.Configuration.FindMember(holder.Member); other != nil && !other.Retiring && isExpected {
			holderCount++
		}
		if described.Saved.Position > holder.Has.GetEnd().Position {
			described.Saved.Offset = ids.UnboundedOffset // With a lower one, the log before an empty one would seem to hold no record.
		}
		if s != nil && assumesSwap {
			described.IsCurrent = s.IsShippable && s.IsCaughtUp
		} else if s != nil {
			described.IsCurrent = s.IsAttached && s.Ack.Durable.Position >= c.Saved.Position
		}
		if holder.Member == member.ID {
			described.IsSilent = !isExpected
		}
		copies = append(copies, described)
	}
	return copies, holderCount
}

// MayLeave reports whether the removal of the retiring member may complete. With assumesSwap, a standby that is caught
// up counts as having the saved end, since a swap of the commit set sees to that, and the copies need not be verified yet.
func (p *Planner) MayLeave(c *Cluster, member *topology.Member, assumesSwap bool) bool {
	copies, holderCount := p.describeCopies(c, member, assumesSwap)
	if mayLeave := c.Configuration.MayLeave(member, copies, p.plan.ConsumerStart, holderCount); !mayLeave || assumesSwap {
		return mayLeave
	}
	subject := p.plan.Find(member.ID)
	if archived, _ := p.findUnverifiedArchive(c, subject, p.members[member.ID].verificationEpoch); len(archived) > 0 {
		return false
	}
	for index := range copies {
		if described := &copies[index]; described.Member == member.ID {
			for _, successor := range p.listSuccessors(c, member.ID) { // A longer window may turn out to miss its log.
				described.Held = described.Held.Union(getPossibleLog(subject).Intersect(selectKeptLog(successor)))
			}
		} else if described.Member == topology.ArchiveHolder {
			described.Ranges = described.Ranges.Subtract(p.selectSuccessorsLog(c, member.ID))
		} else {
			unverified := p.findUnverified(c, described.Member, p.members[member.ID].verificationEpoch)
			described.Ranges = described.Ranges.Subtract(unverified.Intersect(getPossibleLog(subject).Union(subject.Pending)))
		}
	}
	return c.Configuration.MayLeave(member, copies, p.plan.ConsumerStart, holderCount)
}

// ListRetained returns the retiring members that a change of the commit set must not remove yet.
func (p *Planner) ListRetained(c *Cluster) (retained []ids.MemberID) {
	for _, s := range c.Standbys {
		if s.Retiring && !p.MayLeave(c, s.Member, false) {
			retained = append(retained, s.ID)
		}
	}
	return retained
}
