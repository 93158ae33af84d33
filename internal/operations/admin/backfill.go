package admin

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

// Backfill is the progress of a member that is current but not complete.
type Backfill struct {
	RemainingBytes int64 `json:"remaining_bytes"`
	// MissingBytes also has what has arrived and is not part of its log yet.
	MissingBytes int64 `json:"missing_bytes"`
	// CopiedBytes counts since the member's process started.
	CopiedBytes    int64 `json:"copied_bytes"`
	BytesPerSecond int64 `json:"bytes_per_second"`
	// SecondsLeft is nil while nothing arrives.
	SecondsLeft *float64 `json:"seconds_left"`
	Sources     []string `json:"sources"`
	// Obstacle says why it is not copying.
	Obstacle string `json:"obstacle,omitempty"`
}

// setHistory runs once the primary's view of the member is set.
func (m *MemberStatus) setHistory(node *wire.NodeStatus) {
	m.Current = m.Connected && m.Readable && m.Role != topology.RoleNeedsResync
	m.CatchUpSources = node.Backfill.CatchUpSources
	for _, stored := range node.Detached {
		m.Detached = append(m.Detached, topology.OffsetRange{First: stored.First.Offset, End: stored.End.Offset})
	}
	if own := &node.Backfill; !own.IsComplete && (len(own.Missing) > 0 || own.Obstacle != "") {
		m.Backfill = &Backfill{
			RemainingBytes: own.RemainingBytes, MissingBytes: own.Missing.CountBytes(), CopiedBytes: own.CopiedBytes, BytesPerSecond: own.BytesPerSecond,
			Sources: append([]string{}, own.Sources...), Obstacle: own.Obstacle,
		}
		if own.BytesPerSecond > 0 {
			m.Backfill.SecondsLeft = new(float64(own.RemainingBytes) / float64(own.BytesPerSecond))
		}
	}
}

// String returns text such as "2 GiB to go from east-1, 300 MiB/s, 7s left".
func (b *Backfill) String() string {
	text := units.FormatBytes(b.RemainingBytes) + " to go"
	if len(b.Sources) > 0 {
		text += " from " + formatNames(b.Sources)
	}
	if b.SecondsLeft != nil {
		return fmt.Sprintf("%s, %s, %s left", text, FormatRate(b.BytesPerSecond), FormatSeconds(*b.SecondsLeft))
	} else if b.Obstacle != "" {
		return text + "; " + b.Obstacle
	}
	return text
}

func (l *findingList) diagnoseHistory(status *Status) {
	l.diagnoseLosses(status)
	isCommitSetIncomplete := false
	for _, member := range status.Members {
		switch {
		case !member.Reachable:
			continue
		case member.node.Backfill.IsStuck:
			l.add(SeverityWarning, "backfill_blocked", "", "%s cannot copy its history: %s", member.Name, member.Backfill.Obstacle)
		case member.Backfill != nil && len(member.node.Backfill.Missing) > 0:
			l.add(SeverityOK, "backfilling", "", "%s is copying its history: %s", member.Name, member.Backfill)
		}
		isCommitSetIncomplete = isCommitSetIncomplete || member.Readable && !member.Complete && status.Configuration.IsInCommitSet(member.ID)
	}
	if !isCommitSetIncomplete {
		return
	}
	var scarce []string
	requiredCount := status.Configuration.Policy.SyncStandbys + 1
	for _, part := range status.listCoverage(status.getCoverage().Common.GetStart().Offset, status.MinSavedOffset, topology.ArchiveHolder) {
		if len(part.holders) > 0 && len(part.holders) < requiredCount && part.End < status.MinSavedOffset { // The commit set has the end.
			scarce = append(scarce, part.String())
		}
	}
	if len(scarce) > 0 {
		l.add(SeverityWarning, "few_copies", "", "until the synchronous set has its history, fewer than %d reachable nodes have %s", requiredCount, strings.Join(scarce, "; "))
	}
}

// HistoryStatus lists the records that a history window covers or covered, and that no reachable holder has.
type HistoryStatus struct {
	// Unavailable is what an unreachable holder may have. It is nil unless the primary answered.
	Unavailable []topology.OffsetRange `json:"unavailable"`
	// Losses holds the latest losses, oldest first.
	Losses []Loss `json:"losses"`
}

// Loss is records that have lost their last copy. Epoch and Time are zero until it is recorded.
type Loss struct {
	Ranges []topology.OffsetRange `json:"ranges"`
	Epoch  ids.Epoch              `json:"epoch,omitempty"`
	Time   time.Time              `json:"time,omitzero"`
	Cause  string                 `json:"cause,omitempty"`
}

func describeHistory(status *Status) HistoryStatus {
	described := HistoryStatus{Losses: []Loss{}}
	for _, loss := range status.Configuration.Losses {
		described.Losses = append(described.Losses, Loss{loss.ListRecords(), loss.Epoch, loss.Time, loss.Cause})
	}
	if status.primary != nil {
		described.Unavailable = append([]topology.OffsetRange{}, topology.ListOffsetRanges(status.primary.Primary.Unavailable)...)
		if lost := status.primary.Primary.Lost; len(lost) > 0 {
			described.Losses = append(described.Losses, Loss{Ranges: topology.ListOffsetRanges(lost)})
		}
	}
	return described
}

// lossFindingAge is for how long a recorded loss is a finding. The history of changes keeps it.
const lossFindingAge = 24 * time.Hour

func (l *findingList) diagnoseLosses(status *Status) {
	advice := "a restore that needs them fails, so take a new base backup"
	var restored ids.RangeSet
	for _, held := range status.listCopies(topology.ArchiveHolder) {
		if !held.IsSilent {
			restored = restored.Union(held.GetSavedRanges())
		}
	}
	for _, loss := range status.Configuration.Losses {
		if lost := loss.ListLostRecords(restored); len(lost) > 0 && status.Time.Sub(loss.Time) < lossFindingAge {
			l.add(SeverityWarning, "history_lost", "epochlog history", "%s lost their last copy by epoch %d (%s); %s", topology.FormatRanges(lost), loss.Epoch, loss.Cause, advice)
		}
	}
	if status.primary != nil && len(status.primary.Primary.Lost) > 0 {
		l.add(SeverityWarning, "history_lost", "", "no holder has %s, which a history window or a consumer's hold covers; %s", topology.FormatRanges(topology.ListOffsetRanges(status.primary.Primary.Lost)), advice)
	}
	if status.primary != nil && status.primary.Primary.HandoverBytes > 0 && status.Configuration.Archive.RetiringEpoch == 0 {
		l.add(SeverityOK, "history_verifying", "", "a member keeps %s of log outside its windows until the others have verified their copies",
			units.FormatBytes(status.primary.Primary.HandoverBytes))
	}
	if unavailable := status.History.Unavailable; len(unavailable) > 0 {
		l.add(SeverityWarning, "history_unavailable", "", "no reachable holder has %s, which a history window or a consumer's hold covers; start the members that are down, and repair the archive",
			topology.FormatRanges(unavailable))
	}
}

func (s *Status) isHistoryBeingCopied() bool {
	return slices.ContainsFunc(s.Members, func(member MemberStatus) bool { return member.Backfill != nil && member.Backfill.RemainingBytes > 0 })
}

// coveredRange is a range and the reachable members that keep all of it.
type coveredRange struct {
	topology.OffsetRange
	holders []string
}

func (r coveredRange) String() string {
	return fmt.Sprintf("%s (%s)", topology.FormatRanges([]topology.OffsetRange{r.OffsetRange}), formatNames(r.holders))
}

// listCoverage cuts the offsets from first to end wherever their holders change. subject is that of listCopies.
func (s *Status) listCoverage(first, end ids.Offset, subject ids.MemberID) (parts []coveredRange) {
	var held []coveredRange
	bounds := []ids.Offset{first, end}
	addHolder := func(name string, stored topology.OffsetRange) {
		held = append(held, coveredRange{stored, []string{name}})
		bounds = append(bounds, min(max(stored.First, first), end), min(max(stored.End, first), end))
	}
	for _, entry := range s.listCopies(subject) {
		name := "the archive"
		if member := s.Configuration.FindMember(entry.Member); member != nil {
			name = member.Name
		} else if entry.IsSilent {
			continue
		}
		for _, stored := range topology.ListOffsetRanges(entry.Ranges.Union(entry.GetSavedRanges())) {
			addHolder(name, stored)
		}
	}
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)
	for index := 1; index < len(bounds) && first < end; index++ {
		part := coveredRange{OffsetRange: topology.OffsetRange{First: bounds[index-1], End: bounds[index]}}
		for _, stored := range held {
			if stored.First <= part.First && part.End <= stored.End {
				part.holders = append(part.holders, stored.holders...)
			}
		}
		if last := len(parts) - 1; last >= 0 && slices.Equal(parts[last].holders, part.holders) {
			parts[last].End = part.End
		} else {
			parts = append(parts, part)
		}
	}
	return parts
}

// describeSurvivingHistory says which records before end the reachable members have after an override.
func (p planner) describeSurvivingHistory(end ids.Offset) {
	archived := p.status.findArchivedRanges()
	if archivedEnd := archived.GetEnd().Offset; archivedEnd > end {
		p.addRisk("the archive has the log up to offset %d, which this gives up from offset %d on; 'epochlog init --from-archive' keeps it", archivedEnd, end)
	}
	appointee := p.next.Primary().Member // Its log becomes the saved one, whatever its last term.
	missing := p.status.findMissingAfterOverride(appointee)
	for index, part := range p.status.listCoverage(0, end, appointee) {
		switch run, isArchived := archived.FindOffset(part.First); {
		case len(part.holders) > 0:
			p.addNote("kept: %s", part)
		case isArchived && part.End <= run.End.Offset:
			p.addNote("kept: %s", coveredRange{part.OffsetRange, []string{"the archive"}})
		case p.isInDamagedSegments(appointee, part.OffsetRange):
			p.addRisk("only the damaged segments of the new primary have %s; their intact records are kept", topology.FormatRanges([]topology.OffsetRange{part.OffsetRange}))
		case index > 0 || len(missing) > 0 && part.End > missing[0].First:
			p.addRisk("no reachable node has %s; they are read and copied again only if a node that has them returns",
				topology.FormatRanges([]topology.OffsetRange{part.OffsetRange}))
		}
	}
}

// findMissingAfterOverride returns the records before the end of appointee's log that must be kept, and that no reachable holder has.
func (s *Status) findMissingAfterOverride(appointee ids.MemberID) []topology.OffsetRange {
	missing := topology.ListOffsetRanges(s.getReports().NewCoverage(appointee).FindMissing(func(*topology.Member) bool { return true }))
	if released, isFound := s.findReleasedByRevertedTrim(appointee); isFound && !includesRanges(missing, []topology.OffsetRange{released}) {
		missing = slices.Insert(missing, 0, released)
	}
	return missing
}

// findReleasedByRevertedTrim returns the records that the override untrims, and that no reachable holder has.
// Before the finalization it untrims none, so a trim beyond the appointee's end takes its whole log.
func (s *Status) findReleasedByRevertedTrim(appointee ids.MemberID) (released topology.OffsetRange, isFound bool) {
	configuration, node := s.Configuration, s.getReports().Nodes[appointee]
	if node == nil || !configuration.Policy.History.UntilTrim {
		return released, false
	}
	if !node.Report.Applied.IsKnown {
		released = topology.OffsetRange{First: max(node.Report.First.Offset, configuration.ForcedTrimOffset), End: node.Report.End.Offset}
		return released, released.First < released.End && released.End <= configuration.TrimOffset
	}
	first := max(node.Report.Applied.Trim, configuration.ForcedTrimOffset)
	if unowed, isUnowed := configuration.GetAbandonedRanges().FindOffset(first); isUnowed {
		first = unowed.End.Offset
	}
	parts := s.listCoverage(first, min(configuration.TrimOffset, node.Report.End.Offset), appointee)
	if len(parts) == 0 || len(parts[0].holders) > 0 {
		return released, false
	}
	_, isArchived := s.findArchivedRanges().FindOffset(first)
	return parts[0].OffsetRange, !isArchived
}

func (p planner) isInDamagedSegments(member ids.MemberID, offsets topology.OffsetRange) bool {
	return slices.ContainsFunc(p.status.listCopies(member), func(entry topology.Copy) bool {
		run, isFound := entry.Damaged.FindOffset(offsets.First)
		return entry.Member == member && isFound && offsets.End <= run.End.Offset
	})
}

// estimateCopyBytes returns the log that a member with window copies, at most.
func (s *Status) estimateCopyBytes(window *topology.HistoryWindow) (copyBytes int64) {
	for _, member := range s.Members {
		if own := s.Configuration.FindMember(member.ID).History; own == nil || window != nil && window.Includes(*own) {
			copyBytes = max(copyBytes, getRetainedBytes(member.node))
		}
	}
	return copyBytes
}
