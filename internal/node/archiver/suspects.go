package archiver

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// suspectTracker is the primary's record of the objects that may be unreadable. An entry
// outlasts the node that reported it, and then ends with the uploader's check.
type suspectTracker struct {
	// suspects and stalls are from the members' reports.
	suspects wire.ArchiveSuspects
	stalls   map[ids.MemberID]ids.RangeSet
	// orphans holds the stalls and suspects whose reporter is gone. They may be intact, so they still count as copies.
	orphans wire.ArchiveSuspects
	// startOffset is the Archive.StartOffset of the last releaseOrphans, or nil.
	startOffset *ids.Offset
	// ordered is suspects and orphans, and stalled the log of stalls and orphans. Each keeps its pointer while it is unchanged.
	ordered *wire.ArchiveSuspects
	stalled *ids.RangeSet
}

// InheritSuspects makes the nodes keep ranges, which an earlier primary held, until the uploader has checked their objects.
func (t *suspectTracker) InheritSuspects(now time.Time, ranges ids.RangeSet) {
	for _, orphan := range ranges {
		if !slices.ContainsFunc(t.orphans, func(s wire.ArchiveSuspect) bool { return s.Range == orphan }) {
			t.orphans = append(t.orphans, wire.ArchiveSuspect{Range: orphan, FoundAt: wire.Stamp(now.UnixNano())})
		}
	}
	t.publishSuspects()
}

// releaseOrphans lets `archive release` end their hold. isReleasePending is true if an outage keeps the uploader from recording startOffset.
func (t *suspectTracker) releaseOrphans(startOffset ids.Offset, isReleasePending bool) {
	if isReleasePending || t.startOffset != nil && startOffset > *t.startOffset {
		t.orphans = slices.DeleteFunc(t.orphans, func(s wire.ArchiveSuspect) bool { return s.Range.End.Offset <= startOffset })
	}
	t.startOffset = &startOffset
}

// updateSuspects takes the members of one generation. extent is nil until an uploader of this term has reported.
func (t *suspectTracker) updateSuspects(now time.Time, members []Member, extent *wire.ArchiveExtent) {
	var checked wire.ArchiveSuspects
	if extent != nil {
		checked = extent.Checked
		// A partial extent omits missing objects.
		t.orphans = slices.DeleteFunc(t.orphans, func(s wire.ArchiveSuspect) bool { return !extent.IsPartial && slices.Contains(checked, s) })
	}
	previousSuspects, previousStalls := t.suspects, t.stalls
	t.suspects, t.stalls = nil, map[ids.MemberID]ids.RangeSet{}
	for _, member := range members {
		if t.suspects = append(t.suspects, member.Report.Suspects.GetList()...); !member.IsDetached {
			t.stalls[member.ID] = member.Report.GetStalled()
		}
	}
	var abandoned ids.RangeSet
	for id, stalled := range previousStalls {
		if _, isReporting := t.stalls[id]; !isReporting {
			abandoned = abandoned.Union(stalled)
		}
	}
	for _, suspect := range previousSuspects {
		if !slices.Contains(t.suspects, suspect) && !slices.Contains(checked, suspect) {
			abandoned = abandoned.Union(ids.NewRangeSet(suspect.Range))
		}
	}
	t.InheritSuspects(now, abandoned)
}

func (t *suspectTracker) publishSuspects() {
	if ordered := slices.Concat(t.suspects, t.orphans); !slices.Equal(ordered, t.ordered.GetList()) {
		t.ordered = &ordered
	}
	var stalled ids.RangeSet
	for _, ranges := range t.stalls {
		stalled = stalled.Union(ranges)
	}
	for _, orphan := range t.orphans {
		stalled = stalled.Union(ids.RangeSet{orphan.Range})
	}
	if t.stalled == nil || !slices.Equal(stalled, *t.stalled) {
		t.stalled = &stalled
	}
}
