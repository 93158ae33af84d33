package history

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
)

// Log that leaves one member's windows may stay in the own window of another, which then has the only copy.
// So that member reads it from its device first, while a repair is still possible. See journal/bugs/bug-release-before-verification.md.

// holdExpiringLog keeps the log that a node could release until each member whose own window covers it has read it.
// It waits neither for a member that is not expected back, nor on a node that is short of space.
func (p *Planner) holdExpiringLog(c *Cluster) {
	p.expiring, p.unverifiedExpiring = nil, nil
	_, claimants := p.listClaimants(c)
	if len(claimants) == 0 {
		return
	}
	var nodes []*retention.Assignment
	var releasable, unverified ids.RangeSet
	for _, member := range c.Configuration.Members {
		if node := p.plan.Find(member.ID); node.Contact >= retention.Reachable && !node.IsShortOfSpace {
			limit := min(node.KeepFrom, node.Windows.GetStart().Position)
			limit = min(limit, p.keeper.log.FindSegmentStart(limit).Position)
			nodes, releasable = append(nodes, node), releasable.Union(node.Has.Intersect(newPrefix(limit)))
		}
	}
	p.expiring, p.unverifiedExpiring = map[ids.MemberID]ids.RangeSet{}, map[ids.MemberID]ids.RangeSet{}
	for _, claimant := range claimants {
		verified, isVerifying := p.findVerifiedExpiring(c, claimant.Member)
		if expiring := p.selectUnarchivedWindow(claimant).Intersect(releasable); isVerifying && len(expiring) > 0 {
			p.expiring[claimant.Member], p.unverifiedExpiring[claimant.Member] = expiring, expiring.Subtract(verified)
			unverified = unverified.Union(expiring.Subtract(verified))
		}
	}
	for _, node := range nodes {
		node.KeepFrom = min(node.KeepFrom, unverified.Intersect(node.Has).GetFirst().Position)
	}
}

// findVerifiedExpiring returns wire.Holding.VerifiedExpiring of member. isVerifying is false if no such report is to be expected.
func (p *Planner) findVerifiedExpiring(c *Cluster, member ids.MemberID) (verified ids.RangeSet, isVerifying bool) {
	switch s := c.findStandby(member); {
	case s == nil:
		return ids.NewRangeSet(p.keeper.verifiedExpiring...), true
	case s.Holding == nil:
		return nil, p.isExpected(c, member)
	default:
		return s.Holding.VerifiedExpiring, s.Holding.VerifiesExpiring && p.isExpected(c, member)
	}
}

// measureExpiringBytes returns the most log that a member keeps outside its windows until claimant has read its own copy.
func (p *Planner) measureExpiringBytes(claimant *retention.Assignment) int64 {
	return p.measureKeptBytes(claimant, p.unverifiedExpiring[claimant.Member], true)
}

// findUnreadExpiring returns the part of the directory's Expiring that the node has yet to read.
// It forgets a read once that log has left the request, since a later release needs a later read.
func (k *Keeper) findUnreadExpiring() ids.RangeSet {
	if k.directory == nil || len(k.directory.Expiring) == 0 {
		k.verifiedExpiring = nil
		return nil
	}
	k.verifiedExpiring = slices.DeleteFunc(k.verifiedExpiring, func(read ids.Range) bool {
		return len(k.directory.Expiring.Intersect(ids.RangeSet{read})) == 0
	})
	return k.directory.Expiring.Subtract(ids.NewRangeSet(k.verifiedExpiring...))
}
