package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// These are the changes by which the primary ends a claim: it drops a hold at a stated
// limit, records a loss, and lets a retiring member leave.

const (
	// diskPressureLead is how long before a disk would fill that a hold is dropped.
	diskPressureLead = 2 * time.Second
	// holderTimeout is for how long a member that has lost its link is expected back.
	holderTimeout = 10 * time.Second
)

// findRetentionChange returns the most urgent of those changes.
func (p *primary) findRetentionChange(now time.Time) (topology.Change, bool) {
	if change, found := p.findArchiveGap(now); found {
		return change, true
	}
	if s, reason := p.findExcessiveHold(now); s != nil {
		return topology.Change{Kind: topology.KindDropHold, Name: s.member.Name, Reason: reason}, true
	}
	for _, s := range p.standbys {
		if s.member.Retiring && !s.isInCommitSet() && p.mayLeave(now, s) {
			return topology.Change{Kind: topology.KindFinishRemoval, Name: s.member.Name}, true
		}
	}
	// What a member with a window of its own loses keeps growing until it joins again.
	isGrowing := slices.ContainsFunc(p.standbys, func(s *standby) bool { return s.member.State == topology.StateNeedsResync && s.member.History != nil })
	if lost := p.plan.Lost.Subtract(p.plan.Unavailable).SelectRecords(); len(lost) > 0 && p.isSavedKnown() && !isGrowing && now.Sub(p.lossRecordedAt) >= holderTimeout {
		p.lossRecordedAt = now
		return topology.Change{Kind: topology.KindRecordLoss, Lost: lost[:min(len(lost), topology.MaxLosses)], Reason: "a hold was dropped, or a disk or the archive lost it"}, true
	}
	return topology.Change{}, false
}

func (p *primary) getPolicyStart() ids.Position {
	return p.plan.Find(p.node.member.ID).Windows[0].Position
}

// findHoldStart returns the position from which the nodes keep all log for the standby, or an unbounded one.
func (p *primary) findHoldStart(s *standby) ids.Position {
	assignment := p.plan.Find(s.member.ID)
	if assignment.HasNoHold || assignment.IsInArchive {
		return ids.UnboundedPoint.Position
	}
	// The acknowledgement is newer than the plan.
	from := max(assignment.End, s.ack.Durable.Position, min(p.node.log.GetState().First.Position, p.plan.SharedFrom))
	return assignment.Held.SelectFrom(ids.Point{Position: from}).GetFirst().Position
}

// measurePinnedBytes returns the most log that any member keeps outside its windows because s has yet to backfill it.
func (p *primary) measurePinnedBytes(s *standby) (pinnedBytes int64) {
	assignment := p.plan.Find(s.member.ID)
	backfill := assignment.Held
	if !assignment.HasNoHold {
		backfill = backfill.Subtract(ids.NewSuffix(ids.Point{Position: assignment.End}))
	}
	for index := range p.plan.Assignments {
		if keeper := &p.plan.Assignments[index]; len(backfill) > 0 && keeper != assignment && keeper.Member != topology.ArchiveHolder && keeper.Contact >= retention.Reachable {
			pinned := ids.NewRangeSet(ids.Range{First: backfill.Intersect(keeper.Has).GetFirst(), End: keeper.Windows.GetStart()})
			pinnedBytes = max(pinnedBytes, pinned.Intersect(keeper.Has).CountBytes())
		}
	}
	return pinnedBytes
}

// getHeldBytes returns the saved log that is kept for the standby.
func (p *primary) getHeldBytes(s *standby) int64 {
	return max(measureDistance(p.findHoldStart(s), p.node.saved.Position), p.measurePinnedBytes(s))
}

// exceedsMaxHold reports whether the standby, whose hold starts at from, is known to lack more than max_hold_bytes.
func (p *primary) exceedsMaxHold(s *standby, from ids.Position) bool {
	limit := p.node.getPolicy().MaxHoldBytes
	return limit > 0 && measureDistance(max(from, s.missingFrom), p.node.saved.Position) > limit
}

// findExcessiveHold returns the standby whose claim should be dropped, and why. Time alone never
// drops one, and a new primary first gives each member the time to report.
func (p *primary) findExcessiveHold(now time.Time) (*standby, string) {
	candidates := slices.DeleteFunc(slices.Clone(p.standbys), func(s *standby) bool {
		return s.member.State == topology.StateNeedsResync || s.isInCommitSet() || s.holding == nil && now.Sub(p.startedAt) < linkTimeout
	})
	limit := p.node.getPolicy().MaxHoldBytes
	for _, s := range candidates {
		// A backfill is charged only with the log that was written while it lasted.
		isBackfillLate := limit > 0 && min(p.measurePinnedBytes(s), measureDistance(s.unpinnedAt, p.node.saved.Position)) > limit
		if isBackfillLate || !p.isCaughtUp(s) && p.exceedsMaxHold(s, p.findHoldStart(s)) {
			return s, "its hold passed max_hold_bytes"
		}
	}
	for index := range p.plan.Assignments {
		if keeper := &p.plan.Assignments[index]; p.isFilling(keeper.Member) {
			if s := p.findPinningStandby(keeper, candidates); s != nil {
				return s, "its hold would fill the disk of " + p.node.GetConfiguration().FindMember(keeper.Member).Name
			}
		}
	}
	return nil, ""
}

// findPinningStandby returns the candidate that keeps the oldest log on keeper, if keeper could otherwise release a segment.
func (p *primary) findPinningStandby(keeper *retention.Assignment, candidates []*standby) (pinning *standby) {
	limit, oldest := keeper.Windows.GetStart().Position, ids.UnboundedPoint.Position
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		pin, s := holder.Held.Intersect(keeper.Has).GetFirst().Position, p.findStandby(holder.Member)
		if !slices.Contains(candidates, s) || pin >= holder.End && p.isCaughtUp(s) {
			limit = min(limit, pin)
		} else if pin < oldest {
			pinning, oldest = s, pin
		}
	}
	if oldest >= min(limit, p.node.log.FindSegmentStart(limit).Position) {
		return nil
	}
	return pinning
}

// isFilling reports whether a reachable member is about to run out of space.
func (p *primary) isFilling(member ids.MemberID) bool {
	minFreeBytes := p.node.getPolicy().SegmentBytes + p.writeRate.bytesPerSecond*int64(diskPressureLead/time.Second)
	if s := p.findStandby(member); s != nil {
		return s.attached && s.ack.FreeBytes < minFreeBytes
	}
	return member == p.node.member.ID && p.node.log.GetFreeBytes() < minFreeBytes
}

// findFillingDisk returns a member, other than excluded, that is about to run
// out of space while it keeps the log from hold.
func (p *primary) findFillingDisk(excluded *standby, hold ids.Position) (name string, found bool) {
	if p.isFilling(p.node.member.ID) {
		return p.node.self.Name, true
	}
	for _, s := range p.standbys {
		if s != excluded && s.ack.First.Position <= hold && p.isFilling(s.member.ID) {
			return s.member.Name, true
		}
	}
	return "", false
}

// findArchiveHold returns the position from which the nodes keep log for the archive.
func (p *primary) findArchiveHold() ids.Position {
	archive := p.plan.Find(topology.ArchiveHolder)
	if archive == nil {
		return ids.UnboundedPoint.Position
	}
	return archive.Held.Intersect(p.plan.Available).GetFirst().Position
}

// findArchiveGap gives up the archive's claim, under archive_on_full = "gap".
func (p *primary) findArchiveGap(now time.Time) (topology.Change, bool) {
	node, configuration := p.node, p.node.GetConfiguration()
	if configuration.Policy.Archive.URL == "" || !configuration.Policy.Archive.AllowsGap {
		return topology.Change{}, false
	}
	hold, windowStart := p.findArchiveHold(), node.log.FindSegmentStart(node.listWindows(now).GetStart().Position)
	name, isFilling := p.findFillingDisk(nil, hold)
	return topology.Change{Kind: topology.KindDropArchiveHold, Offset: windowStart.Offset, Reason: "the archive's hold would fill the disk of " + name},
		isFilling && hold < windowStart.Position && windowStart.Offset > configuration.Archive.StartOffset
}

// mayLeave reports whether the removal of the retiring s may complete.
func (p *primary) mayLeave(now time.Time, s *standby) bool {
	return p.hasOtherCopies(now, s, func(other *standby) bool {
		return other.attached && other.ack.Durable.Position >= p.node.saved.Position
	})
}

// mayLeaveAfterSwap is mayLeave, given that a swap of the commit set brings a replacement up to date.
func (p *primary) mayLeaveAfterSwap(now time.Time, s *standby) bool {
	return p.hasOtherCopies(now, s, func(other *standby) bool { return other.isShippable() && p.isCaughtUp(other) })
}

// hasOtherCopies expects back whoever has just lost its link, both as a holder and as s.
func (p *primary) hasOtherCopies(now time.Time, s *standby, hasSavedEnd func(*standby) bool) bool {
	var copies []topology.Copy
	holderCount := 0
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		described, other := p.plan.DescribeCopy(holder, p.node.getEpoch()), p.findStandby(holder.Member)
		isExpected := other == nil || other.attached || now.Sub(findLatest(other.ackedAt, p.startedAt)) < holderTimeout
		if member := p.node.GetConfiguration().FindMember(holder.Member); member != nil && !member.Retiring && isExpected {
			holderCount++
		}
		if described.Saved.Position > holder.Has.GetEnd().Position {
			described.Saved.Offset = ids.UnboundedOffset // With a lower one, the log before an empty one would seem to hold no record.
		}
		if described.IsCurrent = other != nil && hasSavedEnd(other); other == s {
			described.IsSilent = !isExpected
		}
		copies = append(copies, described)
	}
	return p.node.GetConfiguration().MayLeave(s.member, copies, holderCount)
}

// listRetained returns the retiring members that a change of the commit set must not remove yet.
func (p *primary) listRetained(now time.Time) (retained []ids.MemberID) {
	for _, s := range p.standbys {
		if s.member.Retiring && !p.mayLeave(now, s) {
			retained = append(retained, s.member.ID)
		}
	}
	return retained
}
