package history

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A copy may have damage that no read has found yet. So it replaces that of a member which retires, or gets a shorter
// window, only once it has been read from the device since. Until then that member can still supply a repair.

// handover is the progress of a member with a shorter window in leaving its older log to the others.
type handover struct {
	shortenedEpoch ids.Epoch
	// verificationEpoch is that of the first wire.Verification that counts, or 0 once the handover is complete.
	verificationEpoch ids.Epoch
	// keepFrom starts the log that the member keeps meanwhile.
	keepFrom ids.Position
}

// updateVerification requests a verification of the log that members are about to give up. That of a retiring member
// starts once it has left the commit set, because until then its disk may be the one that is intact.
func (p *Planner) updateVerification(c *Cluster) {
	var ranges ids.RangeSet
	var epoch ids.Epoch
	for _, s := range c.Standbys {
		if state, assignment := p.members[s.ID], p.plan.Find(s.ID); s.Retiring && !c.Configuration.IsInCommitSet(s.ID) {
			state.verificationEpoch = cmp.Or(state.verificationEpoch, c.getEpoch())
			ranges, epoch = ranges.Union(assignment.Has).Union(assignment.Pending), max(epoch, state.verificationEpoch)
		} else {
			state.verificationEpoch = 0
		}
	}
	handovers := map[ids.MemberID]handover{}
	for _, member := range c.Configuration.Members {
		current := p.handovers[member.ID]
		if current.shortenedEpoch != member.ShortenedEpoch {
			current = handover{shortenedEpoch: member.ShortenedEpoch, verificationEpoch: c.getEpoch()}
		}
		if current.verificationEpoch != 0 {
			assignment := p.plan.Find(member.ID)
			kept := p.findUnverifiedHandover(c, assignment, current.verificationEpoch)
			if len(kept) == 0 && assignment.Contact == retention.Confirmed || p.isFilling(c, member.ID) {
				current.verificationEpoch = 0
			} else {
				current.keepFrom = kept.GetFirst().Position
				assignment.KeepFrom = min(assignment.KeepFrom, current.keepFrom)
				ranges, epoch = ranges.Union(kept), max(epoch, current.verificationEpoch)
			}
		}
		handovers[member.ID] = current
	}
	if p.handovers = handovers; epoch == 0 {
		p.verification = wire.Verification{}
	} else {
		p.verification = wire.Verification{Epoch: max(epoch, p.verification.Epoch), From: ranges.GetFirst().Position, To: ranges.GetEnd().Position}
	}
}

// findUnverifiedHandover returns the log outside the windows of subject that other members keep for theirs, and none of those has verified since epoch.
func (p *Planner) findUnverifiedHandover(c *Cluster, subject *retention.Assignment, epoch ids.Epoch) ids.RangeSet {
	var claimed, verified ids.RangeSet
	for _, holder := range p.listSuccessors(c, subject.Member) {
		kept := holder.Windows.Select(holder.Has)
		claimed, verified = claimed.Union(kept), verified.Union(kept.Subtract(p.findUnverified(c, holder.Member, epoch)))
	}
	unverified := subject.Has.Intersect(claimed).Subtract(verified)
	if !c.IsSavedKnown { // A window in bytes may start later than it seems to.
		return unverified
	}
	return unverified.Subtract(ids.NewSuffix(subject.Windows.GetStart()))
}

// listSuccessors returns the members other than subject that stay, and are reachable or expected back.
func (p *Planner) listSuccessors(c *Cluster, subject ids.MemberID) (successors []*retention.Assignment) {
	for _, member := range c.Configuration.Members {
		if member.ID != subject && !member.Retiring && p.isExpected(c, member.ID) {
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
	if k.directory == nil || k.directory.Verification.Epoch == 0 {
		k.verificationEpoch, k.unverified = 0, nil
		return ids.Range{}, 0, false
	}
	request, state := k.directory.Verification, k.log.GetState()
	if k.verificationEpoch != request.Epoch { // Later log is verified as it arrives.
		k.verificationEpoch, k.unverified = request.Epoch, ids.NewRangeSet(append(k.log.ListDetached(), ids.Range{First: state.First, End: state.Stored})...)
	}
	requested := ids.NewRangeSet(ids.Range{First: ids.Point{Position: request.From}, End: ids.Point{Position: request.To}})
	remaining := k.unverified.Intersect(k.ListStored(r, state.Stored)).Intersect(requested)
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
	if epoch == k.verificationEpoch {
		k.unverified = k.unverified.Subtract(ids.NewRangeSet(verified))
	}
}
