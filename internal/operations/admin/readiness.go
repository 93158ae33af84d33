package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// maxReadyLagSeconds is the lag up to which a standby counts as caught up. Under load, the primary's verdict changes with each burst.
	maxReadyLagSeconds = 1
	// maxReadyLagBytes stands for that verdict under a primary of 0.4.0.
	maxReadyLagBytes = 1 << 20
)

// getReadiness returns the primary's judgment of member. For the primary itself, and without that judgment, it uses the member's own report.
func (s *Status) getReadiness(member *MemberStatus) (readiness wire.Readiness) {
	if view := s.findStandbyView(member.ID); view != nil && view.Readiness != nil {
		readiness = *view.Readiness
	} else if node := member.node; node != nil {
		readiness = wire.Readiness{
			IsFull: node.FreeBytes <= 0, IsImpaired: !node.Report.Healthy || node.Report.Damaged,
			IsLagging: view != nil && !view.InWaitSet && view.Lag.Bytes > maxReadyLagBytes,
		}
	}
	readiness.LacksLogin = readiness.LacksLogin || s.hasFailedLogin(member.Name) // At cluster version 1, the primary does not know.
	readiness.IsDisconnected = !isAvailable(s, member)
	readiness.IsLagging = readiness.IsLagging && (member.LagSeconds == nil || *member.LagSeconds > maxReadyLagSeconds)
	return readiness
}

// hasFailedLogin reports whether the member cannot log in to a database from which the primary streams.
func (s *Status) hasFailedLogin(name string) bool {
	return s.Database != nil && s.Database.Server != "" &&
		slices.ContainsFunc(s.Database.failedLogins, func(standby *wire.ReceiverStatus) bool { return standby.Name == name })
}

// listMemberFaults omits what ends by itself, such as a lag.
func (s *Status) listMemberFaults() topology.MemberFaults {
	faults := topology.MemberFaults{}
	for index := range s.Members {
		member := &s.Members[index]
		readiness := s.getReadiness(member)
		fault := topology.MemberFault{SyncObstacle: readiness.FindSpaceObstacle(), LeadObstacle: readiness.FindHandoverObstacle()}
		if node := member.node; node != nil {
			fault.HasRestarted = !slices.ContainsFunc(s.Configuration.CommitSet, node.Report.Process.IsSameOpening)
			if node.Report.Damaged && !s.Configuration.IsInCommitSet(member.ID) {
				fault.SyncObstacle = cmp.Or(fault.SyncObstacle, "has a damaged log")
			}
		}
		faults[member.Name] = fault
	}
	return faults
}

// describeObstacles names each sync_eligible member of configuration for which findObstacle has a result.
func (s *Status) describeObstacles(configuration *topology.View, findObstacle func(wire.Readiness) string) string {
	var obstacles []string
	for _, member := range configuration.Members {
		if found := s.FindMember(member.Name); found != nil && member.CanEnterCommitSet() {
			if obstacle := findObstacle(s.getReadiness(found)); obstacle != "" {
				obstacles = append(obstacles, member.Name+" "+obstacle)
			}
		}
	}
	return strings.Join(obstacles, ", ")
}

// findRaiseObstacle refuses a higher sync_standbys or sync_sites, for which writes wait at once, until enough members are ready.
func findRaiseObstacle(status *Status, previous, next *topology.View) string {
	if !status.Writable || next.Policy.SyncStandbys <= previous.Policy.SyncStandbys && next.Policy.GetSyncSites() <= previous.Policy.GetSyncSites() {
		return ""
	}
	usable := listUsableMembers(status, next)
	if next.CanFillCommitSet(func(member *topology.Member) bool {
		return slices.Contains(usable, member.Name) && (next.IsInCommitSet(member.ID) || status.getReadiness(status.FindMember(member.Name)).FindSyncObstacle() == "")
	}) {
		return ""
	}
	if obstacles := status.describeObstacles(next, wire.Readiness.FindSyncObstacle); obstacles != "" {
		return "writes would wait for the larger synchronous set, because " + obstacles + "; run the command again once that has changed"
	}
	return ""
}

// checkPlacementSpace refuses a placement that gives a replica to a node whose free space is less than the log. It sets status.plannedCopies.
func (c *Client) checkPlacementSpace(ctx context.Context, committer Committer, status *Status, change topology.Change, next *topology.View) error {
	if change.Kind != topology.KindSetPlacement {
		return nil
	}
	planner := committer.NewPlanner()
	if planner == nil {
		return nil
	}
	added := slices.DeleteFunc(planner.PlanLog(&next.Configuration).MissingNodes, func(name string) bool { return next.FindMemberByName(name) != nil })
	copyBytes := status.estimateCopyBytes(nil)
	if len(added) == 0 || copyBytes == 0 {
		return nil
	}
	cluster, err := c.GetClusterClient().collectStatus(ctx, func(partial *Status) bool {
		return !slices.ContainsFunc(added, func(name string) bool { return partial.FindMember(name) == nil || partial.FindMember(name).node == nil })
	})
	if err != nil {
		return ErrStatusTimeout
	}
	for _, name := range added {
		if member := cluster.FindMember(name); member != nil && member.node != nil {
			status.plannedCopies = append(status.plannedCopies, PlannedCopy{name, copyBytes, member.node.FreeBytes})
		}
	}
	return CheckCopySpace(status.plannedCopies)
}

// PlannedCopy is a replica that a placement adds, and the free space of its node.
type PlannedCopy struct {
	Node      string `json:"node"`
	CopyBytes int64  `json:"copy_bytes"`
	FreeBytes int64  `json:"free_bytes"`
}

// CheckCopySpace refuses copies, which may be of several logs, if those of one node exceed its free space together.
func CheckCopySpace(copies []PlannedCopy) error {
	totalBytes := map[string]int64{}
	for _, planned := range copies {
		totalBytes[planned.Node] += planned.CopyBytes
	}
	for _, planned := range copies {
		if planned.FreeBytes < totalBytes[planned.Node] {
			return topology.Refuse("%s would have to copy %s, and has %s free; first free space there, or shorten the log's history",
				planned.Node, units.FormatBytes(totalBytes[planned.Node]), units.FormatBytes(max(0, planned.FreeBytes)))
		}
	}
	return nil
}
