package history

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A trim, or a shorter window in the policy, leaves log to the members with windows of their own. Their reports do not
// show damage that no read has found, so the nodes keep that log, like other unconfirmed log, until those members have read it.

// updateDeletion follows updateVerification, and sets ledger.VerifiedDeletion once the nodes keep no more log for a verification.
func (p *Planner) updateDeletion(c *Cluster, ledger *wire.Ledger) {
	latest, claimants := p.listClaimants(c)
	if len(claimants) == 0 || latest == ledger.VerifiedDeletion {
		ledger.VerifiedDeletion, p.claimantVerification, p.deletionEpoch = latest, p.verification, 0
		return
	}
	// A new epoch restarts a member's verification, so frequent trims would starve this one and that of a removal.
	p.deletionEpoch = cmp.Or(p.deletionEpoch, p.verification.Epoch, c.getEpoch())
	deleted, isKnown := p.listDeletedLog(c)
	var kept, requested ids.RangeSet
	for _, claimant := range claimants {
		unverified := p.findUnverifiedWindow(c, claimant)
		kept, requested = kept.Union(unverified), requested.Union(unverified.Intersect(deleted))
		claimant.Unconfirmed = claimant.Unconfirmed.Union(unverified.Intersect(deleted))
	}
	if len(requested) == 0 && isKnown {
		ledger.VerifiedDeletion, p.claimantVerification, p.deletionEpoch = latest, p.verification, 0
		return
	}
	for _, member := range c.Configuration.Members {
		if node := p.plan.Find(member.ID); !node.IsShortOfSpace {
			node.KeepFrom = min(node.KeepFrom, kept.Intersect(node.Has).GetFirst().Position)
		}
	}
	p.claimantVerification = wire.Verification{
		Epoch: max(p.deletionEpoch, p.verification.Epoch, p.claimantVerification.Epoch), Ranges: requested.Union(p.verification.Ranges),
	}
}

// listClaimants returns the members for whose own windows the nodes keep log, and the latest deletion that concerns them.
func (p *Planner) listClaimants(c *Cluster) (latest wire.Deletion, claimants []*retention.Assignment) {
	for _, member := range c.Configuration.Members {
		if member.History == nil {
			continue
		}
		latest.WindowsEpoch = max(latest.WindowsEpoch, member.WindowsEpoch)
		if member.GetScope() == topology.ScopeOwn {
			latest.TrimOffset = c.Configuration.TrimOffset
		}
		if !member.Retiring && member.State != topology.StateNeedsResync {
			claimants = append(claimants, p.plan.Find(member.ID))
		}
	}
	return latest, claimants
}

// listDeletedLog returns the segments that a reachable member has outside its windows. isKnown is false while there may be more.
func (p *Planner) listDeletedLog(c *Cluster) (deleted ids.RangeSet, isKnown bool) {
	isKnown = c.IsSavedKnown
	for _, member := range c.Configuration.Members {
		node := p.plan.Find(member.ID)
		if node.Contact < retention.Reachable {
			continue
		}
		start := node.Windows.GetStart().Position
		end := min(start, p.keeper.log.FindSegmentStart(start).Position)
		if s := c.findStandby(member.ID); s != nil { // The trim may precede the primary's log.
			end = max(end, s.Holding.TrimPosition)
		}
		deleted, isKnown = deleted.Union(node.Has.Intersect(newPrefix(end))), isKnown && node.Contact == retention.Confirmed
	}
	return deleted, isKnown
}

// findUnverifiedWindow returns the log of the own window of claimant that it has yet to read, and that is not archived.
func (p *Planner) findUnverifiedWindow(c *Cluster, claimant *retention.Assignment) ids.RangeSet {
	return p.selectUnarchivedWindow(claimant).Intersect(p.findUnverified(c, claimant.Member, p.deletionEpoch))
}

// selectUnarchivedWindow returns the log that claimant has in its own window, and could not copy from the archive.
func (p *Planner) selectUnarchivedWindow(claimant *retention.Assignment) ids.RangeSet {
	window := claimant.Has.SelectFrom(claimant.Windows[1])
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil && claimant.Archive != "" && claimant.Archive == archive.Archive {
		return window.Subtract(archive.Has)
	}
	return window
}
