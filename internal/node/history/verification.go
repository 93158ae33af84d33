package history

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A copy may have damage that no read has found yet. So it replaces that of a retiring member only once it has been
// read from the device, after that member left the commit set. Until then the member can still supply a repair.

// updateVerification requests a verification of the log that the retiring members outside the commit set may have.
func (p *Planner) updateVerification(c *Cluster) {
	p.verification = wire.Verification{}
	var ranges ids.RangeSet
	for _, s := range c.Standbys {
		state, assignment := p.members[s.ID], p.plan.Find(s.ID)
		if !s.Retiring || c.Configuration.IsInCommitSet(s.ID) {
			state.verificationEpoch = 0
			continue
		}
		if state.verificationEpoch == 0 {
			state.verificationEpoch = c.getEpoch()
		}
		ranges = ranges.Union(assignment.Has).Union(assignment.Pending)
		p.verification = wire.Verification{Epoch: max(p.verification.Epoch, state.verificationEpoch), From: ranges.GetFirst().Position}
	}
}

// selectClaimed returns the part of set that a remaining member other than subject has, and keeps for its windows.
func (p *Planner) selectClaimed(c *Cluster, set ids.RangeSet, subject ids.MemberID) (claimed ids.RangeSet) {
	for index := range p.plan.Assignments {
		holder := &p.plan.Assignments[index]
		if member := c.Configuration.FindMember(holder.Member); member != nil && member.ID != subject && !member.Retiring && holder.Contact >= retention.Reachable {
			claimed = claimed.Union(holder.Windows.Select(set.Intersect(holder.Has)))
		}
	}
	return claimed
}

// findUnverified returns the log that holder has not verified for the departure of subject.
func (p *Planner) findUnverified(c *Cluster, holder, subject ids.MemberID) ids.RangeSet {
	if holder == subject || holder == topology.ArchiveHolder {
		return nil
	}
	epoch, unverified := p.keeper.verificationEpoch, p.keeper.unverified
	if s := c.findStandby(holder); s != nil && s.Holding == nil {
		return everything
	} else if s != nil {
		epoch, unverified = s.Holding.VerificationEpoch, s.Holding.Unverified
	}
	if required := p.members[subject].verificationEpoch; required == 0 || epoch < required {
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
	remaining := k.unverified.Intersect(k.ListStored(r, state.Stored)).Intersect(ids.NewSuffix(ids.Point{Position: request.From}))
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
