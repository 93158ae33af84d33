package retention

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Reports is what an operator can learn of a log's holders, with or without a primary.
type Reports struct {
	Configuration *topology.Configuration
	// Nodes has the status of each member that has answered.
	Nodes map[ids.MemberID]*wire.NodeStatus
	// Primary is that of the process which leads the term, or nil.
	Primary *wire.PrimaryStatus
}

// ListCopies returns the log that the reachable holders have. The primary's view stands in for subject if that does not answer.
// It omits any other member that has damage, since release 0.4.0 reports a damaged last segment as intact.
func (r *Reports) ListCopies(subject ids.MemberID) []topology.Copy {
	return slices.DeleteFunc(r.listAllCopies(subject), func(entry topology.Copy) bool {
		node := r.Nodes[entry.Member]
		return entry.Member != subject && node != nil && node.Report.Damaged
	})
}

func (r *Reports) listAllCopies(subject ids.MemberID) (copies []topology.Copy) {
	for _, member := range r.Configuration.Members {
		switch node, view := r.Nodes[member.ID], r.findView(member.ID); {
		case node != nil && node.Copy.Member == member.ID && (node.Copy.Epoch != 0 || view == nil):
			if node.Report.LastTerm >= r.Configuration.ForcedTerm || member.ID == subject { // An override may have given up the log of any other.
				copies = append(copies, node.Copy)
			}
		case member.ID == subject && view != nil:
			copies = append(copies, view.Copy)
			copies[len(copies)-1].IsSilent = true
		}
	}
	if r.Primary != nil && r.Primary.ArchiveCopy != nil && r.Primary.ArchiveCopy.Epoch >= r.Configuration.Archive.Generation {
		copies = append(copies, *r.Primary.ArchiveCopy)
	}
	return copies
}

// AttachCopies returns change with the evidence on which topology.Apply decides whether it removes a last copy from configuration.
func (r *Reports) AttachCopies(configuration *topology.Configuration, change topology.Change) topology.Change {
	subject, isFound := configuration.FindHistorySubject(change)
	copies := r.ListCopies(subject)
	if isFound && !slices.ContainsFunc(copies, func(entry topology.Copy) bool { return entry.Member == subject }) {
		unknown, holds := topology.NewUnknownCopy(subject), Claim{r.findConsumerStart()}
		if subject != topology.ArchiveHolder {
			holds = append(holds, r.findArchiveHold())
		}
		// A hold's position is unknown here, so each part is selected by its own offsets.
		lacked := r.findExistingLog(r.listAllCopies(subject))
		for _, entry := range copies {
			unknown.Held, lacked = unknown.Held.Union(holds.Select(entry.Ranges)), lacked.Subtract(entry.Ranges)
		}
		unknown.Held = unknown.Held.Union(holds.Select(lacked))
		copies = append(copies, unknown)
	}
	change.Copies = configuration.SelectEvidence(change, copies)
	return change
}

// findView returns the primary's view of a standby, or nil.
func (r *Reports) findView(member ids.MemberID) *wire.StandbyStatus {
	for index := 0; r.Primary != nil && index < len(r.Primary.Standbys); index++ {
		if view := &r.Primary.Standbys[index]; view.Copy.Member == member {
			return view
		}
	}
	return nil
}

// FindArchiveExtent returns the latest that a node has heard of the present archive, or nil.
func (r *Reports) FindArchiveExtent() (latest *wire.ArchiveExtent) {
	for _, member := range r.Configuration.Members {
		if node := r.Nodes[member.ID]; node != nil && node.ArchiveExtent != nil && !r.isOfFormerArchive(node.Archive) {
			if latest == nil || node.ArchiveExtent.Ranges.GetEnd().Offset > latest.Ranges.GetEnd().Offset {
				latest = node.ArchiveExtent
			}
		}
	}
	return latest
}

func (r *Reports) isOfFormerArchive(report *wire.ArchiveReport) bool {
	return report != nil && report.Generation != r.Configuration.Archive.Generation
}

// findArchiveHold returns the start of the log that the nodes keep for the archive, or ids.UnboundedPoint.
func (r *Reports) findArchiveHold() ids.Point {
	if r.Configuration.Archive.ID == "" {
		return ids.UnboundedPoint
	}
	start := ids.Point{Offset: r.Configuration.Archive.StartOffset}
	if extent := r.FindArchiveExtent(); extent != nil {
		return start.RaiseTo(extent.End)
	}
	return start
}

// findLastPlan returns what the most advanced standby remembers of a primary's plan, or nil.
func (r *Reports) findLastPlan() *wire.LastPlan {
	var latest *wire.NodeStatus
	for _, member := range r.Configuration.Members {
		node := r.Nodes[member.ID]
		if node == nil || node.LastPlan == nil || node.LastPlan.Epoch < ids.Epoch(r.Configuration.ForcedTerm) {
			continue
		}
		if latest == nil || node.LastPlan.Epoch > latest.LastPlan.Epoch ||
			node.LastPlan.Epoch == latest.LastPlan.Epoch && node.Report.Saved.Position > latest.Report.Saved.Position {
			latest = node
		}
	}
	if latest == nil {
		return nil
	}
	return latest.LastPlan
}

// findConsumerStart returns a lower bound for the start of the consumers' hold. Its offset is unbounded if there is none.
func (r *Reports) findConsumerStart() ids.Point {
	plan, held := r.findLastPlan(), ids.UnboundedOffset
	switch {
	case !r.Configuration.HasConsumers:
	case plan != nil && plan.HeldOffset != nil: // It covers the commits that are not saved yet.
		held = *plan.HeldOffset
	case r.Primary == nil || !r.Primary.SavedKnown:
		held = 0
	}
	if r.Primary != nil && r.Primary.Consumers != nil && len(r.Primary.Consumers.Slowest) > 0 { // One may be newer than the plan.
		held = min(held, r.Primary.Consumers.Slowest[0].NextOffset)
	}
	return ids.Point{Offset: max(held, r.Configuration.GetConsumerFloor())}
}

// findExistingLog returns the log that any holder may have. Only a primary knows that no silent one has a record.
func (r *Reports) findExistingLog(copies []topology.Copy) (existing ids.RangeSet) {
	if r.Primary != nil && r.Primary.SavedKnown {
		existing = r.Primary.Unavailable
		for _, view := range r.Primary.Standbys {
			if view.Connected {
				existing = existing.Union(view.Copy.Ranges)
			}
		}
	} else if plan := r.findLastPlan(); plan != nil && plan.Epoch >= r.Configuration.GetWindowsEpoch() {
		existing = everything.Subtract(plan.Absent)
	} else {
		existing = everything.Subtract(r.Configuration.GetLostRanges())
	}
	for _, entry := range copies {
		if !entry.IsSilent {
			existing = existing.Union(entry.Ranges)
		}
	}
	return existing
}
