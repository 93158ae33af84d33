package admin

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// listCopies returns the log that the reachable members keep. subject, which may
// be nil, is listed even if its log is unfit to replace another's.
func (s *Status) listCopies(subject *topology.Member) []topology.Copy {
	var copies []topology.Copy
	for index := range s.Members {
		member := &s.Members[index]
		isSubject := subject != nil && member.ID == subject.ID
		switch node, view := member.node, s.findStandbyView(member.ID); {
		case node != nil && node.Copy.Member == member.ID:
			isSound := !node.HasDamagedHistory && !node.Report.Damaged && node.Report.LastTerm >= s.Configuration.ForcedTerm
			if isSound || isSubject {
				copies = append(copies, node.Copy)
			}
		case isSubject && view != nil && view.Copy.Member == member.ID && (view.Connected || subject.History != nil):
			copies = append(copies, view.Copy) // Its last report to the primary.
		}
	}
	return copies
}

// attachCopies returns change with the evidence on which topology.Apply decides
// whether it removes a last copy.
func attachCopies(status *Status, configuration *topology.Configuration, change topology.Change) topology.Change {
	change.Copies = nil
	if subject := configuration.FindHistorySubject(change); subject != nil {
		change.Copies = configuration.SelectEvidence(subject, status.listCopies(subject))
	}
	return change
}

func findHistoryLoss(status *Status, configuration *topology.Configuration, change topology.Change) []topology.OffsetRange {
	return configuration.FindHistoryLoss(attachCopies(status, configuration, change))
}

// describeMissingHistory returns a clause if the windows of a complete member cover records that no connected member has.
func describeMissingHistory(member *MemberStatus) string {
	switch stored := member.node.Copy; {
	case stored.IsComplete:
		return ""
	case len(stored.Detached) > 0:
		return fmt.Sprintf("; it has %s, then a gap that no connected member can fill, and all from offset %d on", topology.FormatRanges(stored.Detached), stored.First)
	default:
		return fmt.Sprintf("; its history starts at offset %d, and no connected member has earlier records", stored.First)
	}
}

// listMembersKeeping returns the members whose own window outlasts the trim of offset.
func listMembersKeeping(configuration *topology.Configuration, offset ids.Offset) (names []string) {
	for index := range configuration.Members {
		if member := &configuration.Members[index]; configuration.GetTrimOffset(member) < offset {
			names = append(names, member.Name)
		}
	}
	return names
}
