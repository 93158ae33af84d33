package placement

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// countAllowedReplicas returns the most sync_eligible replicas that the log can get in each site.
// With sync_sites above 1, selectNodesAcrossSites uses any site once an operator's counts can no longer be met.
func countAllowedReplicas(view *topology.View) map[string]int {
	request, sites := view.GetPlacement(), view.CountNodesBySite()
	for site, count := range request.Replicas {
		if view.Policy.SyncSites > 1 && count > sites[site].NodeCount {
			return topology.Placement{}.CountEligibleBySite(sites)
		}
	}
	return request.CountEligibleBySite(sites)
}

// FindWeakness returns why the log's placement, once it is met, cannot go on after the loss of one node. It returns "" if it can.
func FindWeakness(view *topology.View) string {
	request, syncStandbys, eligibleCount := view.GetPlacement(), view.Policy.SyncStandbys, 0
	for _, count := range countAllowedReplicas(view) {
		eligibleCount += count
	}
	switch {
	case syncStandbys == 0:
		return "sync_standbys is 0, so the loss of the primary stops writes and can lose saved records"
	case eligibleCount <= syncStandbys+1:
		return fmt.Sprintf("the loss of one node stops writes: replicas %s allows %d on sync_eligible nodes, "+
			"and the primary, sync_standbys = %d and a spare need %d", request, eligibleCount, syncStandbys, syncStandbys+2)
	}
	return ""
}

// FindSiteWeakness returns why the placement of a log with sync_sites above 1, once it is met, cannot go on after the loss
// of one site. It returns "" if it can.
func FindSiteWeakness(view *topology.View) string {
	policy, request := &view.Policy, view.GetPlacement()
	if policy.SyncSites <= 1 {
		return ""
	}
	site := policy.FindIndispensableSite(countAllowedReplicas(view))
	if site == "" {
		return ""
	}
	return fmt.Sprintf("the loss of site %s stops writes, although it loses none: outside it, replicas %s allows no "+
		"%d sync_eligible replicas in sync_sites = %d sites", site, request, policy.SyncStandbys+1, policy.SyncSites)
}
