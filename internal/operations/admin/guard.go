package admin

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// The guards refuse changes that topology.Apply permits but that would stop
// writes, given which data nodes are reachable now. They protect availability
// only: no safety promise depends on them. The witnesses themselves check a trim
// against the saved offset, and a witness's removal against their majority.

// listUsableMembers returns the members of configuration that could be in its
// commit set, now or once they have caught up.
func listUsableMembers(status *Status, configuration *topology.View) []string {
	var names []string
	for _, member := range configuration.Members {
		isEligible := member.SyncEligible || member.ID == configuration.Primary().Member
		if !isEligible || member.Retiring || member.State != topology.StateActive {
			continue
		}
		found := status.FindMember(member.Name)
		if found != nil && isAvailable(status, found) && (configuration.IsInCommitSet(member.ID) || status.getReadiness(found).FindSpaceObstacle() == "") {
			names = append(names, member.Name)
		}
	}
	return names
}

// isAvailable reports whether member answers and, if there is a primary,
// receives its log. A frozen standby can stay connected for a while.
func isAvailable(status *Status, member *MemberStatus) bool {
	return member.Reachable && (member.Connected || status.primary == nil)
}

// countSpareMembers returns the usable members in excess of the commit set's
// size. It is negative if the synchronous set cannot be met.
func countSpareMembers(status *Status, configuration *topology.View) int {
	return len(listUsableMembers(status, configuration)) - configuration.Policy.SyncStandbys - 1
}

// findObstacle returns why change, which turns previous into next, must be
// refused, or "" if it is safe.
func findObstacle(status *Status, change topology.Change, previous, next *topology.View) string {
	if change.Kind.IsOverride() {
		return ""
	}
	if change.Kind == topology.KindFinalizeUpgrade {
		return findFinalizationObstacle(status, change, previous)
	}
	if change.Kind == topology.KindRequestSwitchover {
		return findSwitchoverObstacle(status, next)
	}
	if obstacle := findSitesObstacle(status, previous, next); obstacle != "" {
		return obstacle
	}
	// A change that makes an unmet set no worse is allowed: it may be the repair.
	if spareCount := countSpareMembers(status, next); spareCount >= 0 || spareCount >= countSpareMembers(status, previous) {
		return findRaiseObstacle(status, previous, next)
	}
	remaining := formatNames(listUsableMembers(status, next))
	if obstacles := status.describeObstacles(next, wire.Readiness.FindSpaceObstacle); obstacles != "" {
		remaining += " (" + obstacles + ")"
	}
	return fmt.Sprintf("the synchronous set could not be met: sync_standbys %d needs %d reachable sync-eligible members, and the change leaves %s; "+
		"first add or start a standby, or lower sync_standbys with 'epochlog policy set'",
		next.Policy.SyncStandbys, next.Policy.SyncStandbys+1, remaining)
}

// isDecided reports whether a partial status already shows that the change is
// safe and can be planned, so that a frozen process need not delay it.
func isDecided(status *Status, change topology.Change, previous, next *topology.View) bool {
	if change.Kind == topology.KindFinalizeUpgrade { // A skipped process may yet answer with an earlier build.
		return previous.IsFinalizing()
	}
	return status.primary != nil && !change.Kind.IsOverride() && countSpareMembers(status, next) >= 0 && findObstacle(status, change, previous, next) == "" &&
		hasFullEvidence(status, previous, change)
}

// isRefused reports whether status lacks an answer without which the guards or the witness refuse change.
func isRefused(status *Status, change topology.Change, previous, next *topology.View) bool {
	return findObstacle(status, change, previous, next) != "" || !change.AllowHistoryLoss && len(findHistoryLoss(status, previous, change)) > 0
}

func findSwitchoverObstacle(status *Status, next *topology.View) string {
	if status.primary == nil {
		return fmt.Sprintf("a switchover needs the primary's consent, but %s", status.Reason)
	}
	target := next.FindMember(next.SwitchoverTarget)
	if target == nil {
		return ""
	}
	switch found := status.FindMember(target.Name); {
	case found == nil:
		return ""
	case found.Drain != nil:
		return fmt.Sprintf("the switchover target %s is draining; restart it, or run 'epochlog drain %[1]s --cancel'", target.Name)
	case status.Writable && status.getReadiness(found).FindHandoverObstacle() != "":
		return fmt.Sprintf("the switchover target %s %s; correct that, or name another standby with --to", target.Name, status.getReadiness(found).FindHandoverObstacle())
	case isAvailable(status, found):
		return ""
	case found.node == nil || status.Writable:
		return fmt.Sprintf("the switchover target %s is not available (%s)", target.Name, found.Detail)
	case !next.IsInCommitSet(target.ID):
		return fmt.Sprintf("the switchover target %s is not synchronous, and the primary cannot reach it, so it may lack saved records; "+
			"name a synchronous standby", target.Name)
	case !slices.Contains(next.CommitSet, found.node.Report.Process):
		return fmt.Sprintf("the switchover target %s has restarted, and the primary has not reached it since, "+
			"so it may lack saved records; name another synchronous standby", target.Name)
	default: // The witnesses complete it.
		return ""
	}
}
