package retention

import (
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Coverage compares the log that must be kept with the log that the reachable holders have.
// Every wait, prediction, plan and finding about copies reads it.
type Coverage struct {
	configuration *topology.Configuration
	// Common is what every member must keep: the policy's window and the consumers' hold.
	// Required adds the members' own windows, the standbys' holds and the archive's.
	Common, Required Claim
	// existing is the log that any holder may have.
	existing ids.RangeSet
	// saved holds the saved log of each reachable member. That of a process in the commit set has no end.
	saved    map[ids.MemberID]ids.RangeSet
	archived ids.RangeSet
}

// NewCoverage takes the member that an override appoints, whose whole log then counts as saved, or else topology.ArchiveHolder.
func (r *Reports) NewCoverage(appointee ids.MemberID) *Coverage {
	configuration, copies := r.Configuration, r.listAllCopies(appointee)
	c := &Coverage{configuration: configuration, existing: r.findExistingLog(copies), saved: map[ids.MemberID]ids.RangeSet{}}
	extent := r.FindArchiveExtent()
	if extent != nil {
		c.archived = extent.Ranges
	}
	policyStart := ids.Point{Offset: configuration.TrimOffset}
	for _, entry := range copies {
		member := configuration.FindMember(entry.Member)
		switch {
		case entry.IsSilent:
			continue
		case member == nil:
			c.archived = entry.Ranges
			continue
		case member.ID == appointee:
			c.saved[member.ID] = entry.Ranges
		default:
			entry.IsCurrent = entry.IsCurrent && slices.Contains(configuration.CommitSet, r.Nodes[member.ID].Report.Process)
			c.saved[member.ID] = entry.GetSavedRanges()
		}
		if entry.Epoch >= max(member.LengthenedEpoch, ids.Epoch(configuration.ForcedTerm)) {
			policyStart = policyStart.RaiseTo(entry.PolicyStart)
		}
	}
	c.Common = Claim{policyStart, r.findConsumerStart()}
	for _, member := range configuration.Members {
		// A busy node may miss one status request. It may have released any other log since the primary's view.
		if view := r.findView(member.ID); view != nil && view.Connected && r.Nodes[member.ID] == nil && !view.Copy.IsSilent {
			entry := view.Copy
			entry.IsCurrent = view.InWaitSet && configuration.IsInCommitSet(member.ID)
			c.saved[member.ID] = c.Common.Select(entry.GetSavedRanges())
		}
	}
	c.Required = append(r.listMemberClaims(), c.Common...)
	if extent != nil { // Without one, all archived log would seem to be missing.
		c.Required = append(c.Required, r.findArchiveHold())
	}
	return c
}

// listMemberClaims returns the own windows of all members, and the holds of the standbys that answer.
func (r *Reports) listMemberClaims() (claims Claim) {
	var end ids.Position
	for _, node := range r.Nodes {
		end = max(end, node.Report.Saved.Position)
	}
	for index := range r.Configuration.Members {
		member := &r.Configuration.Members[index]
		node := r.Nodes[member.ID]
		if node != nil && member.State == topology.StateActive && node.Report.End.Position > 0 && node.Report.LastTerm >= r.Configuration.ForcedTerm {
			claims = append(claims, node.Report.End)
		}
		if member.History == nil || r.Configuration.KeepsWindow(nil, member.History) {
			continue
		}
		start := ids.Point{Offset: r.Configuration.GetTrimOffset(member)}
		if window := member.History; window.Bytes > 0 {
			start.Position = end - min(end, ids.Position(window.Bytes))
		}
		if node != nil && node.Copy.Epoch >= member.LengthenedEpoch {
			start = start.RaiseTo(node.Copy.OwnStart)
		} else if view := r.findView(member.ID); view != nil && view.Copy.Epoch >= member.LengthenedEpoch {
			start = start.RaiseTo(view.Copy.OwnStart)
		}
		claims = append(claims, start)
	}
	return claims
}

// FindUnprotected returns the part of Common that members have in fewer than sync_sites sites.
func (c *Coverage) FindUnprotected() ids.RangeSet {
	siteCopies := map[string]ids.RangeSet{}
	for _, member := range c.configuration.Members {
		if member.State != topology.StateNeedsResync {
			siteCopies[member.Site] = siteCopies[member.Site].Union(c.saved[member.ID])
		}
	}
	lacking := topology.SelectUnderreplicated(c.existing, slices.Collect(maps.Values(siteCopies)), c.configuration.Policy.GetSyncSites())
	return c.Common.Select(lacking).SelectRecords()
}

// FindMissing returns the part of Required that neither the archive nor a surviving member has, up to where their logs end.
func (c *Coverage) FindMissing(survives func(*topology.Member) bool) ids.RangeSet {
	var surviving ids.RangeSet
	for index := range c.configuration.Members {
		if member := &c.configuration.Members[index]; survives(member) {
			surviving = surviving.Union(c.saved[member.ID])
		}
	}
	missing := c.existing.Subtract(surviving).Subtract(c.archived)
	if len(surviving) > 0 {
		missing = missing.Subtract(ids.NewSuffix(surviving.GetEnd()))
	}
	return c.Required.Select(missing).SelectRecords()
}
