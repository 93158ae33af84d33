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
		_, change.Copies = configuration.AssessCopies(subject, status.listCopies(subject))
	}
	return change
}

func findHistoryLoss(status *Status, configuration *topology.Configuration, change topology.Change) []topology.OffsetRange {
	return configuration.FindHistoryLoss(attachCopies(status, configuration, change))
}

// describeMissingHistory returns a clause about the records that the windows of
// member would cover, and that only other members have, or "".
func describeMissingHistory(status *Status, member *MemberStatus) string {
	if member.node == nil || member.node.Copy.IsComplete || member.node.Copy.Member != member.ID {
		return ""
	}
	missing, holder := topology.OffsetRange{First: member.node.Copy.First, End: member.node.Copy.First}, ""
	for _, other := range status.listCopies(nil) {
		if !other.IsEmpty() && other.First < missing.First {
			missing.First, holder = other.First, status.Configuration.FindMember(other.Member).Name
		}
	}
	if missing.IsEmpty() {
		return fmt.Sprintf("; its history starts at offset %d, later than its window", missing.End)
	}
	return fmt.Sprintf("; it lacks %s, which %s keeps", topology.FormatRanges([]topology.OffsetRange{missing}), holder)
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
