package history

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A copy may have damage that no read has found yet. So it replaces that of a member which retires, or gets a shorter
// window, only once it has been read from the device since. Until then that member can still supply a repair.

// handover is the progress of a member with a shorter window, or of a retiring archive, in leaving its log to the others.
type handover struct {
	shortenedEpoch ids.Epoch
	// verificationEpoch is that of the first wire.Verification that counts, or 0 once the handover is complete.
	verificationEpoch ids.Epoch
	// keepFrom starts the log that the member keeps meanwhile.
	keepFrom ids.Position
	// fillingMemberName names a member whose disk fills with log that only the retiring archive pins, or is empty.
	fillingMemberName string
}

// updateVerification requests a verification of the log that members are about to give up. That of a retiring member
// starts once it has left the commit set, because until then its disk may be the one that is intact.
func (p *Planner) updateVerification(c *Cluster) {
	var ranges, retired ids.RangeSet
	var epoch ids.Epoch
	if p.unverifiedArchive = nil; p.verificationEnd == ids.UnboundedPoint && c.IsSavedKnown {
		p.verificationEnd = c.Saved
	}
	startVerification := func() ids.Epoch {
		p.verificationEnd = ids.UnboundedPoint
		return c.getEpoch()
	}
	for _, s := range c.Standbys {
		if state, assignment := p.members[s.ID], p.plan.Find(s.ID); s.Retiring && !c.Configuration.IsInCommitSet(s.ID) {
			if state.verificationEpoch == 0 {
				state.verificationEpoch = startVerification()
			}
			_, offsets := p.findUnverifiedArchive(c, assignment, state.verificationEpoch)
			p.unverifiedArchive = p.unverifiedArchive.Union(offsets)
			retired, epoch = retired.Union(getPossibleLog(assignment)).Union(assignment.Pending), max(epoch, state.verificationEpoch)
		} else {
			state.verificationEpoch = 0
		}
	}
	handovers := map[ids.MemberID]handover{}
	for _, member := range c.Configuration.Members {
		current := p.handovers[member.ID]
		if current.shortenedEpoch != member.ShortenedEpoch {
			current = handover{shortenedEpoch: member.ShortenedEpoch, verificationEpoch: startVerification()}
		}
		if current.verificationEpoch != 0 {
			assignment := p.plan.Find(member.ID)
			kept := p.findUnverifiedHandover(c, assignment, current.verificationEpoch)
			archived, offsets := p.findUnverifiedArchive(c, assignment, current.verificationEpoch)
			if kept = kept.Union(archived); len(kept) == 0 && assignment.Contact == retention.Confirmed || p.isFilling(c, member.ID) {
				current.verificationEpoch = 0
			} else {
				current.keepFrom, p.unverifiedArchive = kept.GetFirst().Position, p.unverifiedArchive.Union(offsets)
				assignment.KeepFrom = min(assignment.KeepFrom, current.keepFrom)
				ranges, epoch = ranges.Union(kept), max(epoch, current.verificationEpoch)
			}
		}
		handovers[member.ID] = current
	}
	if retiringEpoch := c.Configuration.Archive.RetiringEpoch; retiringEpoch != 0 {
		current := p.handovers[topology.ArchiveHolder]
		if current.shortenedEpoch != retiringEpoch {
			current = handover{shortenedEpoch: retiringEpoch, verificationEpoch: startVerification()}
		}
		current.keepFrom, current.fillingMemberName = p.holdLogForNextArchive(c)
		ranges, epoch = ranges.Union(p.findUnreplacedArchive(c, current.verificationEpoch)), max(epoch, current.verificationEpoch)
		handovers[topology.ArchiveHolder] = current
	}
	if p.handovers = handovers; epoch == 0 {
		p.verification = wire.Verification{}
	} else {
		p.verification = wire.Verification{Epoch: max(epoch, p.verification.Epoch), Ranges: ranges}
	}
	p.assignReaders(c, retired)
}

// findUnverifiedClaims returns the log that members other than subject keep for their windows, and none of those has
// verified since epoch. It leaves out the part of archived that only members which are not expected back keep.
func (p *Planner) findUnverifiedClaims(c *Cluster, subject ids.MemberID, epoch ids.Epoch, archived ids.RangeSet) ids.RangeSet {
	var claimed, verified ids.RangeSet
	for _, holder := range p.listSuccessors(c, subject) {
		kept := selectKeptLog(holder)
		if !p.isExpected(c, holder.Member) {
			kept = kept.Subtract(archived).Subtract(c.Configuration.GetLostRanges())
		}
		claimed, verified = claimed.Union(kept), verified.Union(kept.Subtract(p.findUnverified(c, holder.Member, epoch)))
	}
	return claimed.Subtract(verified)
}

// getPossibleLog returns the log of holder by its last report. Without one, it may have any.
func getPossibleLog(holder *retention.Assignment) ids.RangeSet {
	if holder.Contact == retention.Unknown && !holder.IsNew {
		return everything
	}
	return holder.Has
}

// selectKeptLog returns the log that holder may have in its windows.
func selectKeptLog(holder *retention.Assignment) ids.RangeSet {
	return holder.Windows.Select(getPossibleLog(holder))
}

// selectHandedOverLog returns the log that subject has for a window which it has shortened, or ends by retiring.
func selectHandedOverLog(c *Cluster, subject *retention.Assignment) (selected ids.RangeSet) {
	member := c.Configuration.FindMember(subject.Member)
	if selected = member.SelectFormerWindow(subject.Has); member.Retiring {
		selected = selected.Union(selectKeptLog(subject))
	}
	return selected
}

// findUnverifiedHandover returns the log outside the windows of subject that other members keep for theirs, and none of those has verified since epoch.
func (p *Planner) findUnverifiedHandover(c *Cluster, subject *retention.Assignment, epoch ids.Epoch) ids.RangeSet {
	var archived ids.RangeSet
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil {
		archived = archive.Has.SelectFrom(ids.Point{Position: archive.KeepFrom})
	}
	unverified := selectHandedOverLog(c, subject).Intersect(p.findUnverifiedClaims(c, subject.Member, epoch, archived))
	if !c.IsSavedKnown { // A window in bytes may start later than it seems to.
		return unverified
	}
	return unverified.Subtract(ids.NewSuffix(subject.Windows.GetStart()))
}

// findUnreplacedArchive returns the log of a retiring archive that a member claims, and that has no other copy which was verified since epoch.
func (p *Planner) findUnreplacedArchive(c *Cluster, epoch ids.Epoch) ids.RangeSet {
	archive := p.plan.Find(topology.ArchiveHolder)
	missing := archive.Has.SelectFrom(p.plan.ConsumerStart)
	for _, member := range c.Configuration.Members {
		claimant := p.plan.Find(member.ID)
		missing = missing.Union(archive.Has.Intersect(claimant.Missing)).Union(claimant.Windows.Select(archive.Has))
	}
	for _, holder := range p.listSuccessors(c, archive.Member) {
		missing = missing.Subtract(holder.Has.Subtract(p.findUnverified(c, holder.Member, epoch)))
	}
	archived := p.plan.DescribeCopy(archive, c.getEpoch()).Ranges
	return archived.Intersect(p.findUnverifiedClaims(c, archive.Member, epoch, nil)).Union(missing).SelectRecords()
}

// holdLogForNextArchive stops the release of log, which would leave it to the retiring archive alone. It returns
// the oldest position that a reachable member has, and handover.fillingMemberName.
func (p *Planner) holdLogForNextArchive(c *Cluster) (oldest ids.Position, fillingMemberName string) {
	oldest = ids.UnboundedPoint.Position
	for _, member := range c.Configuration.Members {
		node := p.plan.Find(member.ID)
		if isFilling := p.isFilling(c, member.ID); !c.Configuration.Policy.Archive.AllowsGap || !isFilling {
			limit := min(node.KeepFrom, node.Windows.GetStart().Position)
			if isFilling && node.Has.GetFirst().Position < min(limit, p.keeper.log.FindSegmentStart(limit).Position) {
				fillingMemberName = member.Name
			}
			node.KeepFrom = 0
		}
		if node.Contact >= retention.Reachable {
			oldest = min(oldest, node.Has.GetFirst().Position)
		}
	}
	return oldest, fillingMemberName
}

// findUnverifiedArchive returns the log that subject leaves to the archive alone, and its offsets
// that no member has read there since minEpoch. Both are nil once all of it has been read.
func (p *Planner) findUnverifiedArchive(c *Cluster, subject *retention.Assignment, minEpoch ids.Epoch) (archived, offsets ids.RangeSet) {
	archive, member := p.plan.Find(topology.ArchiveHolder), c.Configuration.FindMember(subject.Member)
	if archive == nil || member.MayLoseHistory {
		return nil, nil
	} else if minEpoch == 0 {
		return subject.Has.Intersect(archive.Has), nil
	}
	// In a gap of the archive, no hold keeps the log of a bad object until it is stored again.
	kept := archive.Has.Union(archive.Pending).Union(archive.Unreadable).SelectFrom(ids.Point{Position: archive.KeepFrom})
	archived = selectHandedOverLog(c, subject).Intersect(kept).Subtract(ids.NewSuffix(p.verificationEnd))
	if !member.Retiring && c.IsSavedKnown {
		archived = archived.Subtract(subject.Windows.Select(archived))
	}
	archived = archived.Subtract(p.selectSuccessorsLog(c, subject.Member))
	for _, part := range archived.Intersect(archive.Has) {
		offsets = offsets.Union(newOffsetSet(part.First.Offset, part.End.Offset))
	}
	if p.keeper.verificationEpoch >= minEpoch {
		offsets = offsets.Subtract(p.keeper.verifiedArchive)
	}
	for _, s := range c.Standbys {
		if s.IsAttached && s.Holding.VerificationEpoch >= minEpoch {
			offsets = offsets.Subtract(s.Holding.VerifiedArchive)
		}
	}
	if len(offsets) == 0 && len(archived.Subtract(archive.Has).SelectRecords()) == 0 {
		return nil, nil
	}
	return archived, offsets
}

// selectSuccessorsLog returns the log that members verify in the place of subject, so that nobody verifies it in the archive.
func (p *Planner) selectSuccessorsLog(c *Cluster, subject ids.MemberID) (kept ids.RangeSet) {
	for _, successor := range p.listSuccessors(c, subject) {
		if c.IsSavedKnown && p.isExpected(c, successor.Member) {
			kept = kept.Union(successor.Windows.Select(successor.Has))
		}
	}
	return kept
}

// findArchiveReader returns a reachable member that has read the archive, the primary last, or 0. It passes over one that alone has lost its access.
func (p *Planner) findArchiveReader(c *Cluster) ids.MemberID {
	writers := p.plan.Find(topology.ArchiveHolder).Writers
	for _, holder := range slices.Backward(p.plan.Assignments) {
		hasAccess := holder.Archive == c.Configuration.Archive.ID && (len(writers) == 0 || slices.Contains(writers, holder.Member))
		if holder.Member != topology.ArchiveHolder && holder.Contact >= retention.Reachable && hasAccess {
			return holder.Member
		}
	}
	return 0
}

// newOffsetSet returns the records from first up to end, with their offsets as positions.
func newOffsetSet(first, end ids.Offset) ids.RangeSet {
	return ids.NewRangeSet(ids.Range{First: ids.Point{Position: ids.Position(first), Offset: first}, End: ids.Point{Position: ids.Position(end), Offset: end}})
}

// listSuccessors returns the members other than subject that stay. A silent one counts until it has lost its hold.
func (p *Planner) listSuccessors(c *Cluster, subject ids.MemberID) (successors []*retention.Assignment) {
	for _, member := range c.Configuration.Members {
		if member.ID != subject && !member.Retiring && (member.State != topology.StateNeedsResync || p.isExpected(c, member.ID)) {
			successors = append(successors, p.plan.Find(member.ID))
		}
	}
	return successors
}

// findUnverified returns the log that member has not read for a wire.Verification of minEpoch or later. That is all of it if minEpoch is 0.
func (p *Planner) findUnverified(c *Cluster, member ids.MemberID, minEpoch ids.Epoch) ids.RangeSet {
	epoch, unverified := p.keeper.verificationEpoch, p.keeper.unverified
	if s := c.findStandby(member); s != nil && !s.IsAttached {
		return everything
	} else if s != nil {
		epoch, unverified = s.Holding.VerificationEpoch, s.Holding.Unverified
	}
	if minEpoch == 0 || epoch < minEpoch {
		return everything
	}
	return unverified
}

// FindNextVerification returns the whole segments, of about maxBytes, that the node is to read
// next, and the epoch of that request. The caller reports success with MarkVerified.
func (k *Keeper) FindNextVerification(r *Replica, maxBytes int64) (next ids.Range, epoch ids.Epoch, isFound bool) {
	var request wire.Verification
	if k.directory != nil {
		request = k.directory.Verification
	}
	state := k.log.GetState()
	if request.Epoch == 0 {
		k.verificationEpoch, k.unverified, k.verifiedArchive = 0, nil, nil
	} else if k.verificationEpoch != request.Epoch { // Later log is verified as it arrives.
		k.verifiedArchive = nil
		k.verificationEpoch, k.unverified = request.Epoch, ids.NewRangeSet(append(k.log.ListDetached(), ids.Range{First: state.First, End: state.Stored})...)
	}
	remaining := k.unverified.Intersect(request.Ranges).Union(k.findUnreadExpiring())
	if len(remaining) > 0 {
		remaining = remaining.Intersect(k.ListStored(r, state.Stored))
	}
	if len(remaining) == 0 {
		return ids.Range{}, 0, false
	}
	findSegment := func(position ids.Position) ids.Range {
		if segment, isFinished := k.log.FindSegment(position); isFinished && segment.End.Position <= state.Stored.Position {
			return segment
		}
		return ids.Range{First: k.log.FindSegmentStart(position), End: state.Stored}
	}
	first := remaining[0].First.Position
	last := min(first+ids.Position(maxBytes), remaining[0].End.Position) - 1
	return ids.Range{First: findSegment(first).First, End: findSegment(last).End}, request.Epoch, true
}

// MarkVerified takes the results of FindNextVerification, once verified has been read without an error.
func (k *Keeper) MarkVerified(verified ids.Range, epoch ids.Epoch) {
	if k.verifiedExpiring = append(k.verifiedExpiring, verified); epoch == k.verificationEpoch {
		k.unverified = k.unverified.Subtract(ids.NewRangeSet(verified))
	}
}

// FindNextArchiveVerification returns the offset from which the node is to read the archive next, and the epoch of that request.
func (k *Keeper) FindNextArchiveVerification() (from ids.Offset, epoch ids.Epoch, isFound bool) {
	if k.directory == nil || k.directory.Verification.Epoch != k.verificationEpoch {
		return 0, 0, false
	}
	remaining := k.directory.UnverifiedArchive.Subtract(k.verifiedArchive)
	return remaining.GetFirst().Offset, k.verificationEpoch, len(remaining) > 0
}

// MarkArchiveVerified takes the result of a read that FindNextArchiveVerification asked for, and reports whether that was progress.
func (k *Keeper) MarkArchiveVerified(check *wire.ArchiveCheck, epoch ids.Epoch) bool {
	intact := newOffsetSet(check.First, check.End).Subtract(k.verifiedArchive)
	for _, problem := range slices.Concat(check.Problems, check.Gaps) {
		intact = intact.Subtract(newOffsetSet(problem.First, problem.End))
	}
	if epoch == k.verificationEpoch {
		k.verifiedArchive = k.verifiedArchive.Union(intact)
	}
	return len(intact) > 0
}
