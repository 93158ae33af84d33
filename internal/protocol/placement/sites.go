package placement

import (
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// countReplicasPerSite returns the fewest sync_eligible replicas in each site with which the loss of any site leaves a commit set.
// If there is no such count, it returns a whole commit set, with which a site can go on alone once an operator lowers sync_sites.
func (p *Planner) countReplicasPerSite(policy topology.Policy) int {
	capacities := topology.Placement{}.CountEligibleBySite(p.sites)
	for limit := 1; limit <= policy.SyncStandbys; limit++ {
		counts := maps.Clone(capacities)
		for site, count := range counts {
			counts[site] = min(count, limit)
		}
		if policy.FindIndispensableSite(counts) == "" {
			return limit
		}
	}
	return policy.SyncStandbys + 1
}

// selectNodesAcrossSites is selectNodes for a sync_sites above 1. Without an operator's counts, three sites get
// (1, 1, 1) replicas for sync_standbys = 1, and (2, 2, 1) for 2.
func (p *Planner) selectNodesAcrossSites(request topology.Placement, policy topology.Policy, candidates []candidate) []candidate {
	isSelected, selected := make([]bool, len(candidates)), []candidate(nil)
	counts, eligibleCounts, eligibleCount := map[string]int{}, map[string]int{}, 0
	selectWhere := func(isEligibleOnly bool, isNeeded func(site string) bool) {
		for index, node := range candidates {
			if isSelected[index] || isEligibleOnly && !node.SyncEligible || !isNeeded(node.Site) {
				continue
			}
			isSelected[index], selected = true, append(selected, node)
			counts[node.Site]++
			if node.SyncEligible {
				eligibleCounts[node.Site]++
				eligibleCount++
			}
		}
	}
	isRequested := func(site string) bool { return counts[site] < request.Replicas[site] }
	limit := p.countReplicasPerSite(policy)
	if len(request.Replicas) == 0 {
		isRequested = func(site string) bool { return counts[site] == 0 || site == request.HomeSite && counts[site] < limit }
	}
	selectWhere(true, isRequested)
	selectWhere(false, func(site string) bool { return isRequested(site) && (len(request.Replicas) > 0 || counts[site] == 0) })
	// An operator's counts are exceeded only if they can no longer be met.
	isShort := len(request.Replicas) == 0 || slices.ContainsFunc(slices.Collect(maps.Keys(request.Replicas)), isRequested)
	selectWhere(true, func(site string) bool {
		return eligibleCounts[site] == 0 && (isShort || len(eligibleCounts) < policy.SyncSites)
	})
	selectWhere(true, func(site string) bool {
		return isShort && eligibleCounts[site] < limit && policy.FindIndispensableSite(eligibleCounts) != ""
	})
	selectWhere(true, func(string) bool { return eligibleCount <= policy.SyncStandbys+countFalse(!isShort) })
	return selected
}

// spanSites moves the standbys forward that the first commit set needs for sync_sites. replicas starts with the primary.
func spanSites(policy topology.Policy, replicas []candidate) {
	eligible := slices.DeleteFunc(slices.Clone(replicas[1:]), func(node candidate) bool { return !node.SyncEligible })
	getSite := func(node candidate) string { return node.Site }
	covered := topology.SiteSet{replicas[0].Site}
	standbys, _ := topology.SelectAcrossSites(eligible, getSite, policy.SyncStandbys, covered, policy.GetSyncSites())
	slices.SortStableFunc(replicas[1:], func(left, right candidate) int {
		return countFalse(slices.Contains(standbys, left)) - countFalse(slices.Contains(standbys, right))
	})
}
