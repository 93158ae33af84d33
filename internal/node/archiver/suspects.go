package archiver

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// suspectCommitInterval bounds the epochs that stalled reads and finished checks cost. A failure is committed at once.
const suspectCommitInterval = 5 * time.Second

// suspectTracker follows the objects that may be unreadable, and derives topology.Archive.Suspected from them.
// Each pointer is part of an order, and stays the same while its value does.
type suspectTracker struct {
	// suspects and stalls are from the members' reports.
	suspects wire.ArchiveSuspects
	stalls   map[ids.MemberID]ids.RangeSet
	// recheck is the log whose reporter is gone, or that the configuration had at the start. It still counts as a copy.
	recheck *wire.ArchiveRecheck
	// merged is the part of recheck that may include objects which no read has failed on. No release names it.
	merged ids.RangeSet
	// ordered is the part of suspects that names one object each, and held the part that needs no further commit.
	ordered, held *wire.ArchiveSuspects
	// archive is that of epoch, whose Suspected was first seen at changedAt.
	archive   topology.Archive
	epoch     ids.Epoch
	changedAt time.Time
	// durable is the part of archive.Suspected that no proposal in epoch may remove.
	durable ids.RangeSet
	// uncommitted is the suspected log that durable lacked at the last update.
	uncommitted ids.RangeSet
}

// addRecheck makes the nodes keep ranges until the uploader has read their objects from now on.
func (t *suspectTracker) addRecheck(now time.Time, ranges ids.RangeSet) {
	if len(ranges) > 0 {
		previous := t.recheck.Get()
		t.recheck = &wire.ArchiveRecheck{Ranges: previous.Ranges.Union(ranges), Round: max(wire.Stamp(now.UnixNano()), previous.Round+1)}
	}
}

// addMergedRecheck is addRecheck for ranges that may include the log between suspected objects.
func (t *suspectTracker) addMergedRecheck(now time.Time, ranges ids.RangeSet) {
	t.merged = t.merged.Union(ranges.Subtract(t.recheck.Get().Ranges))
	t.addRecheck(now, ranges)
}

// InheritSuspects takes the suspected log that no earlier primary has committed from the archive's account, which may be nil.
func (t *suspectTracker) InheritSuspects(now time.Time, account *wire.Account) {
	if account != nil && (account.IsUnknown || account.Archive == t.archive.ID) {
		t.addMergedRecheck(now, account.Damaged)
		t.uncommitted = account.Damaged
	}
}

func (t *suspectTracker) reduceRecheck(remaining ids.RangeSet) {
	if previous := t.recheck.Get(); !slices.Equal(remaining, previous.Ranges) {
		t.recheck = &wire.ArchiveRecheck{Ranges: remaining, Round: previous.Round}
		t.merged = t.merged.Intersect(remaining)
	}
}

func (t *suspectTracker) followConfiguration(now time.Time, configuration *topology.Configuration) {
	if configuration.Epoch == t.epoch {
		return
	}
	next := configuration.Archive
	if next.ReleaseEpoch != t.archive.ReleaseEpoch {
		t.reduceRecheck(t.recheck.Get().Ranges.Subtract(next.Released))
	}
	if !slices.Equal(next.Suspected, t.archive.Suspected) {
		t.changedAt = now
	}
	t.archive, t.epoch, t.durable = next, configuration.Epoch, next.Suspected
}

// updateSuspects takes the members of one generation. extent is empty until an uploader of this term has reported.
func (t *suspectTracker) updateSuspects(now time.Time, members []Member, plan *retention.Plan, extent *wire.ArchiveExtent) {
	if recheck := t.recheck.Get(); extent.Rechecked.Round == recheck.Round && !extent.IsPartial { // A partial extent omits missing objects.
		t.reduceRecheck(recheck.Ranges.Subtract(extent.Rechecked.Ranges))
	}
	previousSuspects, previousStalls := t.suspects, t.stalls
	t.suspects, t.stalls = nil, map[ids.MemberID]ids.RangeSet{}
	for _, member := range members {
		t.suspects = append(t.suspects, member.Report.Suspects.GetList()...)
		if !member.IsDetached {
			t.stalls[member.ID] = member.Report.GetStalled()
		}
	}
	for id, stalled := range previousStalls {
		if _, isReporting := t.stalls[id]; !isReporting {
			t.addRecheck(now, stalled)
		}
	}
	for _, suspect := range previousSuspects {
		if !suspect.IsMerged && !slices.Contains(t.suspects, suspect) && !slices.Contains(extent.Checked, suspect) {
			t.addRecheck(now, ids.NewRangeSet(suspect.Range))
		}
	}
	var ordered, held wire.ArchiveSuspects
	for _, suspect := range t.suspects {
		if !suspect.IsMerged {
			ordered = append(ordered, suspect)
		} else if !slices.Contains(previousSuspects, suspect) {
			t.addMergedRecheck(now, selectMemberLog(plan, ids.NewRangeSet(suspect.Range)))
		}
	}
	t.ordered = replaceSuspects(t.ordered, ordered)
	urgent := t.listUrgentLog(plan, extent).Subtract(t.durable)
	t.uncommitted = urgent.Union(selectMemberLog(plan, t.listDoubtfulLog()).Subtract(t.durable))
	for _, suspect := range t.suspects {
		if len(urgent.Intersect(ids.NewRangeSet(suspect.Range))) == 0 {
			held = append(held, suspect)
		}
	}
	t.held = replaceSuspects(t.held, held)
}

func replaceSuspects(previous *wire.ArchiveSuspects, next wire.ArchiveSuspects) *wire.ArchiveSuspects {
	if slices.Equal(previous.GetList(), next) {
		return previous
	}
	return &next
}

// listFailedReads returns the log of the reported failures that extent does not reflect yet.
func (t *suspectTracker) listFailedReads(extent *wire.ArchiveExtent) (failed ids.RangeSet) {
	for _, suspect := range t.ordered.GetList() {
		if !slices.Contains(extent.Checked, suspect) {
			failed = failed.Union(ids.NewRangeSet(suspect.Range))
		}
	}
	return failed
}

// listDoubtfulLog returns the log that the nodes keep although it counts as archived.
func (t *suspectTracker) listDoubtfulLog() ids.RangeSet {
	doubtful := t.recheck.Get().Ranges
	for _, stalled := range t.stalls {
		doubtful = doubtful.Union(stalled)
	}
	return doubtful
}

// listUrgentLog returns the log that Archive.Suspected must have without delay: all but the stalled reads.
func (t *suspectTracker) listUrgentLog(plan *retention.Plan, extent *wire.ArchiveExtent) ids.RangeSet {
	urgent := t.listFailedReads(extent).Union(t.recheck.Get().Ranges)
	if archive := plan.Find(topology.ArchiveHolder); archive != nil {
		urgent = urgent.Union(selectOverlapping(extent.GetUnreadable(), archive.Held))
	}
	return selectMemberLog(plan, urgent)
}

// findSuspectChange returns the change that makes Archive.Suspected current.
func (t *suspectTracker) findSuspectChange(now time.Time, plan *retention.Plan, extent *wire.ArchiveExtent) (topology.Change, bool) {
	urgent := t.listUrgentLog(plan, extent)
	needed := urgent.Union(selectMemberLog(plan, t.listDoubtfulLog()))
	suspected := coalesceRanges(needed, topology.MaxArchiveRanges)
	isCurrent := slices.Equal(suspected, t.archive.Suspected) && slices.Equal(suspected, t.durable)
	if len(urgent.Subtract(t.durable)) == 0 && (isCurrent || now.Sub(t.changedAt) < suspectCommitInterval) {
		return topology.Change{}, false
	}
	t.durable = t.durable.Intersect(suspected)
	isMerged := len(needed) > len(suspected) || len(t.merged) > 0
	return topology.Change{Kind: topology.KindSetArchiveSuspects, Ranges: suspected, IsMerged: isMerged}, true
}

// selectMemberLog returns the part of ranges that a member may have. No other needs a hold.
func selectMemberLog(plan *retention.Plan, ranges ids.RangeSet) (selected ids.RangeSet) {
	if len(ranges) == 0 || len(plan.Assignments) == 0 {
		return ranges
	}
	for index := range plan.Assignments {
		switch member := &plan.Assignments[index]; {
		case member.Member == topology.ArchiveHolder:
		case member.Contact == retention.Unknown && !member.IsNew:
			return ranges
		default:
			selected = selected.Union(ranges.Intersect(member.Has.Union(member.Pending).Union(member.Damaged)))
		}
	}
	return selected
}

// selectOverlapping returns whole ranges, since the bounds of a plan's sets need not be batch boundaries.
func selectOverlapping(ranges, other ids.RangeSet) ids.RangeSet {
	return slices.DeleteFunc(slices.Clone(ranges), func(r ids.Range) bool { return len(other.Intersect(ids.RangeSet{r})) == 0 })
}

// coalesceRanges returns a superset of ranges with at most maxCount of them. It adds the shortest intervals between them.
func coalesceRanges(ranges ids.RangeSet, maxCount int) ids.RangeSet {
	if len(ranges) <= maxCount {
		return ranges
	}
	intervals := ids.RangeSet{{First: ranges.GetFirst(), End: ranges.GetEnd()}}.Subtract(ranges)
	slices.SortStableFunc(intervals, func(left, right ids.Range) int {
		return cmp.Compare(left.End.Position-left.First.Position, right.End.Position-right.First.Position)
	})
	return ranges.Union(ids.NewRangeSet(intervals[:len(ranges)-maxCount]...))
}
