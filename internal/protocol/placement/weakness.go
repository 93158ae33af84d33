package placement

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// FindWeakness returns why the log's placement, once it is met, cannot go on after the loss of one node. It returns "" if it can.
func FindWeakness(view *topology.View) string {
	request, syncStandbys, eligibleCount := view.GetPlacement(), view.Policy.SyncStandbys, 0
	for site, capacity := range view.CountNodesBySite() {
		eligibleCount += request.CountEligibleReplicas(site, capacity)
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
