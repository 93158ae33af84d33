package admin

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// listCopies returns the log that the reachable holders have. The primary's view stands in for
// subject if that does not answer.
func (s *Status) listCopies(subject ids.MemberID) []topology.Copy {
	var copies []topology.Copy
	for index := range s.Members {
		member := &s.Members[index]
		switch node, view := member.node, s.findStandbyView(member.ID); {
		case node != nil && node.Copy.Member == member.ID && (node.Copy.Epoch != 0 || view == nil):
			// What it has may have been given up by an override, or have damage after its last finished segment.
			if !node.Report.Damaged && node.Report.LastTerm >= s.Configuration.ForcedTerm || member.ID == subject {
				copies = append(copies, node.Copy)
			}
		case member.ID == subject && view != nil && view.Copy.Member == member.ID:
			copies = append(copies, view.Copy)
			copies[len(copies)-1].IsSilent = true
		}
	}
	if s.primary != nil && s.primary.Primary.ArchiveCopy != nil {
		copies = append(copies, *s.primary.Primary.ArchiveCopy)
	}
	return copies
}

// attachCopies returns change with the evidence on which topology.Apply decides
// whether it removes a last copy.
func attachCopies(status *Status, configuration *topology.View, change topology.Change) topology.Change {
	subject, _ := configuration.FindHistorySubject(change)
	change.Copies = configuration.SelectEvidence(change, status.listCopies(subject))
	return change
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
