package admin

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// getReports returns what the status says of the log's holders.
func (s *Status) getReports() *retention.Reports {
	reports := &retention.Reports{Configuration: &s.Configuration.Configuration, Nodes: map[ids.MemberID]*wire.NodeStatus{}}
	for index := range s.Members {
		if member := &s.Members[index]; member.node != nil {
			reports.Nodes[member.ID] = member.node
		}
	}
	if s.primary != nil {
		reports.Primary = s.primary.Primary
	}
	return reports
}

func (s *Status) getCoverage() *retention.Coverage {
	return s.getReports().NewCoverage(topology.ArchiveHolder)
}

func (s *Status) listCopies(subject ids.MemberID) []topology.Copy {
	return s.getReports().ListCopies(subject)
}

func attachCopies(status *Status, configuration *topology.View, change topology.Change) topology.Change {
	return status.getReports().AttachCopies(&configuration.Configuration, change)
}

func findHistoryLoss(status *Status, configuration *topology.View, change topology.Change) ids.RangeSet {
	return configuration.FindHistoryLoss(attachCopies(status, configuration, change))
}

// hasFullEvidence reports whether no further answer could alter what change does to history. The
// subject of a removal or a shorter window may still answer for as long as the primary is connected to it.
func hasFullEvidence(status *Status, configuration *topology.View, change topology.Change) bool {
	if len(findHistoryLoss(status, configuration, change)) > 0 {
		return false
	}
	member := configuration.FindMemberByName(change.Name)
	if _, isSubject := configuration.FindHistorySubject(change); member == nil || !isSubject {
		return true
	}
	view := status.findStandbyView(member.ID)
	return view != nil && !view.Connected || slices.ContainsFunc(status.listCopies(member.ID), func(entry topology.Copy) bool { return entry.Member == member.ID && !entry.IsSilent })
}

// describeMissingHistory returns a clause if the windows of a complete member reach into log that no longer exists.
func describeMissingHistory(member *MemberStatus) string {
	stored := &member.node.Copy
	switch absent := ids.NewSuffix(ids.Point{}).Subtract(stored.Ranges.Union(ids.NewSuffix(member.node.Report.First))); {
	case len((retention.Claim{stored.PolicyStart, stored.OwnStart}).Select(absent)) == 0:
		return ""
	case len(member.Detached) > 0:
		return fmt.Sprintf("; it has %s, then a gap that no holder can fill, and all from offset %d on", topology.FormatRanges(member.Detached), member.node.Report.First.Offset)
	default:
		return fmt.Sprintf("; its history starts at offset %d, and no holder has earlier records", member.node.Report.First.Offset)
	}
}

// listMembersKeeping returns the members whose own window outlasts the trim of offset.
func listMembersKeeping(configuration *topology.View, offset ids.Offset) (names []string) {
	for index := range configuration.Members {
		if member := &configuration.Members[index]; configuration.GetTrimOffset(member) < offset {
			names = append(names, member.Name)
		}
	}
	return names
}
