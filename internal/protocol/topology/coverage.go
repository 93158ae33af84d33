package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// UnboundedOffset is the end of a range that extends to the end of the log.
const UnboundedOffset ids.Offset = 1<<53 - 1 // The largest integer that every JSON parser reads exactly.

// OffsetRange is the records from First up to, but not including, End.
type OffsetRange struct {
	First ids.Offset `json:"first_offset"`
	End   ids.Offset `json:"end_offset"`
}

// IsEmpty reports whether the range has no record.
func (r OffsetRange) IsEmpty() bool { return r.First >= r.End }

// FormatRanges returns text such as "offsets 0 to 41, 80 to 99". Both bounds are inclusive.
func FormatRanges(ranges []OffsetRange) string {
	parts := make([]string, len(ranges))
	for index, r := range ranges {
		if parts[index] = fmt.Sprintf("%d to %d", r.First, r.End-1); r.End == UnboundedOffset {
			parts[index] = fmt.Sprintf("%d to the end", r.First)
		}
	}
	return "offsets " + strings.Join(parts, ", ")
}

// Copy is the saved log that one member stores and its history windows cover.
// Log that it stores only for a hold is no copy of a window, since the hold may end at any time.
type Copy struct {
	Member ids.MemberID `json:"member"`
	// Epoch is the configuration whose windows the member applied.
	Epoch ids.Epoch `json:"epoch"`
	OffsetRange
	// Detached holds further ranges, which precede a gap, in order.
	Detached []OffsetRange `json:"detached,omitempty"`
	// IsBackfilling is true if it may lack log of the policy's window or of a hold that another member has.
	IsBackfilling bool `json:"backfilling,omitempty"`
	// StoredFirst and StoredDetached are First and Detached, including the log that no window covers.
	StoredFirst    ids.Offset    `json:"stored_first_offset,omitempty"`
	StoredDetached []OffsetRange `json:"stored_detached,omitempty"`
	// StoredEnd is the end of its log. A node that has restarted may not know how much of that is saved.
	StoredEnd ids.Offset `json:"stored_end_offset,omitempty"`
	// IsComplete is true if the windows cover no record before First.
	IsComplete bool `json:"complete,omitempty"`
	// IsCurrent is true for a process of the commit set, which has every saved record from End on too.
	IsCurrent bool `json:"current,omitempty"`
	// PolicyFirst is the value that First would have without the member's own window.
	PolicyFirst ids.Offset `json:"policy_first_offset,omitempty"`
	// Span holds the size and the age of the stored log. A longer window releases none of it.
	// PolicyFirst and Span.Bytes are UnboundedOffset while the member does not know the end of the log.
	Span HistoryWindow `json:"span,omitzero"`
}

// Includes reports whether w covers every record that other covers, at any write rate.
func (w HistoryWindow) Includes(other HistoryWindow) bool {
	return w.UntilTrim || !other.UntilTrim && w.Bytes >= other.Bytes && w.Age >= other.Age
}

// keepsWindow reports whether a member whose own window is own covers window.
// Either may be nil, for the policy's window alone.
func (c *Configuration) keepsWindow(own, window *HistoryWindow) bool {
	if window == nil {
		return true
	}
	// A trim ends the policy's window and until_trim, but no other window of a member.
	isTrimmed := c.TrimOffset > c.ForcedTrimOffset && !window.UntilTrim
	return !isTrimmed && c.Policy.History.Includes(*window) || own != nil && own.Includes(*window) && (!isTrimmed || !own.UntilTrim)
}

// SelectEvidence returns the part of the reachable members' reports that a change of subject must carry.
//
// A subject without a report may have the only copy of some of the policy's window or of a hold, unless every
// report is of a member that has finished its backfill, and one is current. The evidence then assumes that it has.
func (c *Configuration) SelectEvidence(subject *Member, reports []Copy) []Copy {
	if findCopy(reports, subject.ID) == nil && subject.History == nil {
		assumed, completeCount, backfillingCount := Copy{Member: subject.ID, Epoch: c.Epoch, OffsetRange: OffsetRange{End: UnboundedOffset}}, 0, 0
		hasCurrent := false
		for _, report := range reports {
			if holder := c.FindMember(report.Member); holder != nil && report.IsBackfilling {
				backfillingCount++
			} else if holder != nil && !holder.Retiring {
				hasCurrent = hasCurrent || report.IsCurrent
				if completeCount++; completeCount == 1 || report.First < assumed.First {
					assumed.First = report.First
				}
			}
		}
		if !hasCurrent || backfillingCount > 0 {
			reports = append(slices.Clip(reports), assumed)
		}
	}
	_, evidence := c.AssessCopies(subject, reports)
	_, evidence = c.assessHeldLog(subject, reports, evidence)
	return evidence
}

// selectHolders returns the entries of copies that can replace the one of subject.
func (c *Configuration) selectHolders(subject *Member, copies []Copy) []Copy {
	return slices.DeleteFunc(slices.Clone(copies), func(entry Copy) bool {
		holder := c.FindMember(entry.Member)
		return holder == nil || holder.ID == subject.ID || holder.Retiring || entry.Epoch != c.Epoch
	})
}

// assessHeldLog is AssessCopies for the log that subject may store for the hold of another member or of
// the archive. It needs no hold's position, because a member that has finished its backfill stores all of them.
func (c *Configuration) assessHeldLog(subject *Member, copies, evidence []Copy) (lastCopies []OffsetRange, _ []Copy) {
	var stored []OffsetRange
	if own := findCopy(copies, subject.ID); own != nil {
		stored = append(slices.Clone(own.StoredDetached), OffsetRange{own.StoredFirst, max(own.End, own.StoredEnd)})
	} else if subject.History != nil {
		stored = []OffsetRange{{End: UnboundedOffset}}
	}
	return subtractCopies(stored, c.selectHolders(subject, copies), evidence, func(entry Copy) []OffsetRange {
		covered := OffsetRange{End: entry.End}
		if entry.IsBackfilling {
			covered.First = entry.StoredFirst
		}
		if entry.IsCurrent {
			covered.End = UnboundedOffset
		}
		return append(slices.Clone(entry.StoredDetached), covered)
	})
}

// AssessCopies returns the ranges of which subject has the only copy, and the
// entries of copies that lead to that result. A member without an entry is no
// copy. If subject has none, it is assumed to store all that its own window covers.
func (c *Configuration) AssessCopies(subject *Member, copies []Copy) (lastCopies []OffsetRange, evidence []Copy) {
	holders := c.selectHolders(subject, copies)
	var stored []OffsetRange
	if own := findCopy(copies, subject.ID); own != nil {
		stored, evidence = append(slices.Clone(own.Detached), OffsetRange{own.First, max(own.End, own.StoredEnd)}), []Copy{*own}
		if own.Epoch != c.Epoch && subject.History != nil && (own.IsComplete || len(own.Detached) > 0) {
			stored[0].First = 0 // Its window may have grown since, to cover log that it still stores.
		}
	} else if subject.History != nil {
		stored = []OffsetRange{{End: UnboundedOffset}} // Even if the policy's window is as long: that may be recent.
	}
	lastCopies, evidence = subtractCopies(stored, holders, evidence, func(entry Copy) []OffsetRange { return c.listCoveredRanges(entry, subject, false) })
	if len(lastCopies) > 0 || subject.History == nil {
		return lastCopies, evidence
	}
	// If a member is to take over the subject's window, a shorter one is no substitute: it may expire first.
	isSuccessor := func(member Member) bool {
		return member.ID != subject.ID && !member.Retiring && c.keepsWindow(member.History, subject.History)
	}
	if !slices.ContainsFunc(c.Members, isSuccessor) {
		return nil, evidence
	}
	successors := slices.DeleteFunc(holders, func(entry Copy) bool { return !isSuccessor(*c.FindMember(entry.Member)) || entry.End == 0 })
	return subtractCopies(stored, successors, evidence, func(entry Copy) []OffsetRange { return c.listCoveredRanges(entry, subject, true) })
}

// subtractCopies returns the parts of stored that no holder covers, and adds the holders that it used to evidence.
func subtractCopies(stored []OffsetRange, holders, evidence []Copy, listCovered func(Copy) []OffsetRange) (lastCopies []OffsetRange, _ []Copy) {
	type candidate struct {
		OffsetRange
		source Copy
	}
	var candidates []candidate
	for _, entry := range holders {
		for _, covered := range listCovered(entry) {
			candidates = append(candidates, candidate{covered, entry})
		}
	}
	for _, remaining := range stored {
		for !remaining.IsEmpty() {
			candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other.IsEmpty() || other.End <= remaining.First })
			var best candidate
			if len(candidates) > 0 {
				best = slices.MinFunc(candidates, func(left, right candidate) int {
					return cmp.Or(cmp.Compare(max(left.First, remaining.First), max(right.First, remaining.First)), cmp.Compare(right.End, left.End))
				})
			}
			if best.IsEmpty() || best.First >= remaining.End {
				lastCopies = append(lastCopies, remaining)
				break
			}
			if best.First > remaining.First {
				lastCopies = append(lastCopies, OffsetRange{remaining.First, best.First})
			}
			if remaining.First = best.End; findCopy(evidence, best.source.Member) == nil {
				evidence = append(evidence, best.source)
			}
		}
	}
	return lastCopies, evidence
}

// listCoveredRanges returns the ranges for which entry can replace the copy of subject.
// With ignoresLag, it covers the log after its end too, which is held for it.
func (c *Configuration) listCoveredRanges(entry Copy, subject *Member, ignoresLag bool) []OffsetRange {
	covered := entry.OffsetRange
	if entry.IsComplete && c.keepsWindow(c.FindMember(entry.Member).History, subject.History) {
		covered.First = 0 // Any earlier record has expired for subject too, even if its report is older.
	}
	if entry.IsCurrent || ignoresLag {
		covered.End = UnboundedOffset
	}
	return append(slices.Clone(entry.Detached), covered)
}

// FindHistorySubject returns the member whose copy of the log change may remove
// or shorten, or nil.
func (c *Configuration) FindHistorySubject(change Change) *Member {
	member := c.FindMemberByName(change.Name)
	if member == nil {
		return nil
	}
	switch change.Kind {
	case KindRemoveStandby:
		return member
	case KindSetMember:
		if window, err := parseMemberHistory(change.Value); change.Key == "history" && err == nil && !c.keepsWindow(window, member.History) {
			return member
		}
	}
	return nil
}

// FindHistoryLoss returns the ranges whose last copy change may remove, according to change.Copies.
func (c *Configuration) FindHistoryLoss(change Change) []OffsetRange {
	subject := c.FindHistorySubject(change)
	if subject == nil {
		return nil
	}
	lost, _ := c.AssessCopies(subject, change.Copies)
	if change.Kind == KindRemoveStandby && len(lost) == 0 {
		lost, _ = c.assessHeldLog(subject, change.Copies, nil)
	}
	own := findCopy(change.Copies, subject.ID)
	if change.Kind != KindSetMember || own == nil || own.Epoch != c.Epoch || own.Span == (HistoryWindow{}) {
		return lost
	}
	// The member stays, with the policy's window and its new one.
	if window, _ := parseMemberHistory(change.Value); window != nil && (window.Bytes > own.Span.Bytes || window.Age > own.Span.Age) {
		return nil
	}
	if !own.IsCurrent {
		return lost // It may measure the policy's window from too early an end.
	}
	for index := range lost {
		lost[index].End = min(lost[index].End, own.PolicyFirst)
	}
	return slices.DeleteFunc(lost, OffsetRange.IsEmpty)
}

func findCopy(copies []Copy, member ids.MemberID) *Copy {
	return findElement(copies, func(entry Copy) bool { return entry.Member == member })
}

// GetTrimOffset returns the offset before which member discards log whatever its
// windows say. A window of its own, in bytes or age, outlasts an ordinary trim.
func (c *Configuration) GetTrimOffset(member *Member) ids.Offset {
	if member.History == nil || member.History.UntilTrim {
		return c.TrimOffset
	}
	return c.ForcedTrimOffset
}

// checkHistoryLoss counts only copies of the current epoch, so that two changes
// cannot each rely on the member that the other removes.
func (c *Configuration) checkHistoryLoss(change Change) error {
	lost := c.FindHistoryLoss(change)
	if len(lost) == 0 || change.AllowHistoryLoss {
		return nil
	}
	return RefuseHistoryLoss(change.Name, lost)
}

// RefuseHistoryLoss returns the refusal of a change that may remove the last copy of lost from the member name.
func RefuseHistoryLoss(name string, lost []OffsetRange) error {
	return Refuse("the change may remove the last copy of %s, which %s keeps for a history window or a hold, and no other reachable member does; "+
		"start a member that keeps them, wait until they are copied or expire, or pass --allow-history-loss to give them up", FormatRanges(lost), name)
}

// parseMemberHistory returns nil for "default".
func parseMemberHistory(value string) (*HistoryWindow, error) {
	if value == "default" {
		return nil, nil //nolint:nilnil // A nil window means the policy's.
	}
	window, err := ParseHistoryWindow(value)
	return &window, err
}
