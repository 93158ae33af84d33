package topology

import (
	"cmp"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// ArchiveHolder is the archive's ID as a holder of log. No member has it.
const ArchiveHolder ids.MemberID = 0

// Copy is the log that one holder has. It is the evidence on which Apply decides
// whether a change gives up a last copy. Its starts are lower bounds.
type Copy struct {
	Member ids.MemberID `json:"member"`
	// Epoch is the configuration whose windows and holds it describes.
	Epoch ids.Epoch `json:"epoch"`
	// Ranges is its intact log, of which it knows the part before Saved to be saved.
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	Saved  ids.Point    `json:"saved,omitzero"`
	// Damaged holds its segments with known damage. They replace no other copy, but may have the last of some records.
	Damaged ids.RangeSet `json:"damaged,omitempty"`
	// IsCurrent is true for a process of the commit set, which has every later saved record too.
	IsCurrent bool `json:"current,omitempty"`
	// IsSilent is true if Ranges is only what the holder may have.
	IsSilent bool `json:"silent,omitempty"`
	// PolicyStart starts the policy's window, and OwnStart the member's own if it has one, or the log that the archive may not expire.
	PolicyStart ids.Point `json:"policy_start,omitzero"`
	OwnStart    ids.Point `json:"own_start,omitzero"`
	// LatestPolicyStart is an upper bound for the start of the log that the policy's window keeps.
	LatestPolicyStart ids.Point `json:"latest_policy_start,omitzero"`
	// Held is the log that it keeps because another holder is missing that.
	Held ids.RangeSet `json:"held,omitempty"`
	// Span holds the size and the age of the stored log, or is zero. A longer window releases none of it.
	Span HistoryWindow `json:"span,omitzero"`
}

// GetSavedRanges returns the log for which the holder counts as a copy.
func (c *Copy) GetSavedRanges() ids.RangeSet {
	switch end := c.Ranges.GetEnd(); {
	case !c.IsCurrent:
		return c.Ranges.Subtract(ids.NewSuffix(c.Saved))
	case c.Saved.Position < end.Position: // It may know of no saved log yet, and lack the history.
		return c.Ranges.Union(ids.NewSuffix(end))
	default:
		return c.Ranges.Union(ids.NewSuffix(c.Saved))
	}
}

// Includes reports whether w covers every record that other covers, at any write rate.
func (w HistoryWindow) Includes(other HistoryWindow) bool {
	return w.UntilTrim || !other.UntilTrim && w.Bytes >= other.Bytes && w.Age >= other.Age
}

// GetTrimOffset returns the offset before which member discards log whatever its
// windows say. A window of its own, in bytes or age, outlasts an ordinary trim.
func (c *Configuration) GetTrimOffset(member *Member) ids.Offset {
	return c.GetStartOffset(member.GetScope())
}

// KeepsWindow reports whether a member whose own window is own covers window.
// Either may be nil, for the policy's window alone.
func (c *Configuration) KeepsWindow(own, window *HistoryWindow) bool {
	if window == nil {
		return true
	}
	// A trim ends the policy's window and until_trim, but no other window of a member.
	isTrimmed := c.TrimOffset > c.ForcedTrimOffset && !window.UntilTrim
	return !isTrimmed && c.Policy.History.Includes(*window) || own != nil && own.Includes(*window) && (!isTrimmed || !own.UntilTrim)
}

// GetWindowsEpoch returns the latest WindowsEpoch of any member.
func (c *Configuration) GetWindowsEpoch() ids.Epoch {
	return slices.MaxFunc(c.Members, func(left, right Member) int { return cmp.Compare(left.WindowsEpoch, right.WindowsEpoch) }).WindowsEpoch
}

// markChangedWindows sets WindowsEpoch and LengthenedEpoch in c, which follows previous.
func (c *Configuration) markChangedWindows(previous *Configuration) {
	for index := range c.Members {
		member := &c.Members[index]
		before := previous.FindMember(member.ID)
		if before == nil || before.History != member.History || previous.Policy.History != c.Policy.History {
			member.WindowsEpoch = c.Epoch
		}
		if before == nil || !includesWindows(previous.listMemberWindows(before), c.listMemberWindows(member)...) {
			member.LengthenedEpoch = c.Epoch
		}
	}
}

// FindHistorySubject returns the holder whose copy of the log change may remove or shorten.
func (c *Configuration) FindHistorySubject(change Change) (holder ids.MemberID, isFound bool) {
	switch member := c.FindMemberByName(change.Name); {
	case change.Kind == KindSetPolicy && change.Key == "archive_url":
		requested := c.Policy.Archive
		isChanged := requested.SetValue(change.Key, change.Value) == nil && requested != c.Policy.Archive
		return ArchiveHolder, isChanged && (c.Archive.ID != "" || len(c.Archive.Ancestors) > 0)
	case member != nil && (change.Kind == KindRemoveStandby || change.Kind == KindFinishRemoval && member.HasUnrecordedLoss()):
		return member.ID, true
	case member != nil && change.Kind == KindSetMember && change.Key == "history":
		window, err := parseMemberHistory(change.Value)
		return member.ID, err == nil && !c.KeepsWindow(window, member.History)
	}
	return 0, false
}

// assessment is what the other holders have of the log of one, the subject.
type assessment struct {
	subject Copy
	// holders can replace its copy. They are reachable, not retiring, and of the current epoch,
	// so two changes cannot each rely on the member that the other removes.
	holders []Copy
	covered ids.RangeSet
	// reachable is the log of any reachable holder, from which the subject may be copying.
	reachable ids.RangeSet
	// policyStart and ownStart are the best bounds that any report gives for the subject's windows.
	policyStart, ownStart ids.Point
	// consumerStart starts the consumers' hold, which with the policy's window is the common log. Only MayLeave sets it.
	consumerStart ids.Point
	// latestPolicyStart is the opposite bound, which only a process of the commit set knows. Any other measures from too early an end.
	latestPolicyStart *ids.Point
	// hasSuccessor is true if another holder claims all of the subject's own window. A shorter
	// window is no substitute, since it is about to release that log.
	hasSuccessor bool
	// archive is set if only the archive has such a window. It claims no log before archiveStart.
	archive      *Copy
	archiveStart ids.Offset
	// hiddenEnd is the trim offset if the subject's own window outlasts it, and otherwise 0.
	hiddenEnd ids.Offset
}

// subtractPolicyLog returns set without kept, the log that the policy's window keeps. That is whole segments, of which a
// node hides the trimmed records. Their positions are unknown, so one byte stands for those before hiddenEnd.
func (a *assessment) subtractPolicyLog(set, kept ids.RangeSet) ids.RangeSet {
	remaining := set.Subtract(kept)
	for _, r := range set {
		if _, isKept := kept.Find(r.First.Position); isKept && r.First.Offset < a.hiddenEnd {
			end := ids.Point{Position: r.First.Position + 1, Offset: min(r.End.Offset, a.hiddenEnd)}
			remaining = remaining.Union(ids.RangeSet{{First: r.First, End: end}})
		}
	}
	return remaining
}

// selectOwnWindows returns the part of set that the own window of a member other than excluded may cover.
func (c *Configuration) selectOwnWindows(set ids.RangeSet, excluded ids.MemberID, copies []Copy) (covered ids.RangeSet) {
	for _, member := range c.Members {
		if member.History == nil || member.ID == excluded || member.Retiring || member.State == StateNeedsResync {
			continue
		}
		start := ids.Point{Offset: c.GetTrimOffset(&member)}
		if own := findElement(copies, func(entry Copy) bool { return entry.Member == member.ID && entry.Epoch == c.Epoch }); own != nil {
			start = own.OwnStart
		}
		covered = covered.Union(set.SelectFrom(start))
	}
	return covered
}

// NewUnknownCopy assumes that a holder without a report has everything.
func NewUnknownCopy(holder ids.MemberID) Copy {
	return Copy{Member: holder, Ranges: ids.NewSuffix(ids.Point{}), IsSilent: true}
}

func (c *Configuration) assessCopies(subject ids.MemberID, copies []Copy) assessment {
	a := assessment{subject: NewUnknownCopy(subject), ownStart: ids.UnboundedPoint}
	if own := findElement(copies, func(entry Copy) bool { return entry.Member == subject }); own != nil {
		a.subject = *own
		a.subject.Ranges = own.Ranges.Union(own.Damaged)
	}
	if a.subject.IsSilent && subject != ArchiveHolder { // It may have flushed more since its last report.
		a.subject.Ranges = a.subject.Ranges.Union(ids.NewSuffix(a.subject.Saved))
	}
	switch {
	case a.subject.Epoch == c.Epoch:
		a.policyStart = a.subject.PolicyStart
	case a.subject.IsSilent:
		a.subject.Held = a.subject.Held.Union(c.selectOwnWindows(a.subject.Ranges, subject, copies))
	default:
		a.subject.Held = a.subject.Ranges
	}
	if subject == ArchiveHolder {
		a.hasSuccessor, a.hiddenEnd = c.isWindowKeptWithout(subject, new(c.GetArchiveWindow())), c.TrimOffset
		if a.ownStart = (ids.Point{Offset: c.ForcedTrimOffset}); a.subject.Epoch == c.Epoch {
			a.ownStart = a.ownStart.RaiseTo(a.subject.OwnStart)
		}
	}
	var window *HistoryWindow
	// A request to retire that passed the guard ended it.
	if member := c.FindMember(subject); member != nil && member.History != nil && (!member.Retiring || member.AwaitsGuard) {
		if window, a.ownStart = member.History, (ids.Point{}); a.subject.Epoch == c.Epoch {
			a.ownStart = a.subject.OwnStart
		}
		a.hasSuccessor = c.HasWindowSuccessor(member)
		if member.GetScope() == ScopeOwn && c.TrimOffset > c.ForcedTrimOffset {
			a.hiddenEnd = c.TrimOffset
		}
	}
	for _, entry := range copies {
		member := c.FindMember(entry.Member)
		if entry.IsCurrent && entry.Epoch == c.Epoch {
			a.latestPolicyStart = cmp.Or(a.latestPolicyStart, new(ids.Point))
			*a.latestPolicyStart = a.latestPolicyStart.RaiseTo(entry.LatestPolicyStart)
		}
		if !entry.IsSilent {
			a.reachable = a.reachable.Union(entry.Ranges)
		}
		isStaying := member != nil && !member.Retiring || entry.Member == ArchiveHolder && c.Archive.RetiringEpoch == 0
		if entry.Member == subject || entry.Epoch != c.Epoch || entry.IsSilent || !isStaying {
			continue
		}
		a.addHolder(c, entry, window)
	}
	return a
}

// HasWindowSuccessor reports whether a member that stays covers all of the own window of member, if that has one.
func (c *Configuration) HasWindowSuccessor(member *Member) bool {
	return c.isWindowKeptWithout(member.ID, member.History)
}

func (c *Configuration) isWindowKeptWithout(subject ids.MemberID, window *HistoryWindow) bool {
	return slices.ContainsFunc(c.Members, func(other Member) bool {
		return other.ID != subject && !other.Retiring && other.State != StateNeedsResync && c.KeepsWindow(other.History, window)
	})
}

// addHolder counts entry as a copy. window is the subject's own, or nil.
func (a *assessment) addHolder(c *Configuration, entry Copy, window *HistoryWindow) {
	a.holders, a.covered = append(a.holders, entry), a.covered.Union(entry.GetSavedRanges())
	a.policyStart = a.policyStart.RaiseTo(entry.PolicyStart)
	switch member := c.FindMember(entry.Member); {
	case window == nil:
	case member == nil:
		if !a.hasSuccessor && c.GetArchiveWindow().Includes(*window) {
			a.hasSuccessor, a.archive, a.archiveStart = true, &entry, c.Archive.StartOffset
		}
	case c.KeepsWindow(nil, window):
		a.ownStart = a.ownStart.RaiseTo(entry.PolicyStart)
	case c.KeepsWindow(member.History, window):
		a.ownStart = a.ownStart.RaiseTo(entry.OwnStart)
	}
}

// findWindowLoss returns what the subject's own window loses if it ends.
func (a *assessment) findWindowLoss() ids.RangeSet {
	if a.hasSuccessor {
		return a.subject.Ranges.Subtract(a.covered).SelectFrom(a.ownStart).Union(a.selectUnclaimedByArchive())
	}
	if a.subject.Member == ArchiveHolder { // The next archive starts with the policy's window, and no older log is held for it.
		return a.subtractPolicyLog(a.subject.Ranges.SelectFrom(a.ownStart), a.covered.SelectFrom(a.policyStart))
	}
	return a.selectOwnWindow()
}

// selectUnclaimedByArchive returns the log of the subject's own window that no node holds for the archive, its successor.
func (a *assessment) selectUnclaimedByArchive() ids.RangeSet {
	if a.archive == nil {
		return nil
	}
	unarchived := a.selectOwnWindow().Subtract(a.archive.GetSavedRanges())
	return slices.DeleteFunc(unarchived, func(r ids.Range) bool { return r.First.Offset >= a.archiveStart })
}

// selectOwnWindow returns the log that the subject's own window covers. It may have copied any since
// its report, and the others release what they keep only for that window once it ends.
func (a *assessment) selectOwnWindow() ids.RangeSet {
	return a.subject.Ranges.Union(a.reachable).SelectFrom(a.ownStart)
}

// isIncludedNow reports whether window, although shorter, still covers all log of the subject's own window.
func (a *assessment) isIncludedNow(window HistoryWindow) bool {
	span, first := a.subject.Span, a.subject.Ranges.GetFirst().Position
	if span == (HistoryWindow{}) || a.selectOwnWindow().SelectRecords().GetFirst().Position < first {
		return false
	}
	end := a.reachable.GetEnd().Position // The subject may measure from an earlier one.
	return window.Bytes > max(span.Bytes, int64(end-min(end, first))) || window.Age > span.Age
}

// findLastCopies returns the log that is lost if the subject goes.
func (a *assessment) findLastCopies() ids.RangeSet {
	only := a.subject.Ranges.Subtract(a.covered)
	return only.SelectFrom(a.policyStart).Union(only.Intersect(a.subject.Held)).Union(a.findWindowLoss()).SelectRecords()
}

// hasCommonLog reports whether count of copies have each record of log that every member must keep.
func (a *assessment) hasCommonLog(log ids.RangeSet, copies []ids.RangeSet, count int) bool {
	lacking := SelectUnderreplicated(log, copies, count)
	return len(lacking.SelectFrom(a.policyStart).SelectRecords()) == 0 && len(lacking.SelectFrom(a.consumerStart).SelectRecords()) == 0
}

// hasCopies reports whether count other members have the common log which the subject has, or may have got since its report.
func (a *assessment) hasCopies(count int) bool {
	var copies []ids.RangeSet
	for _, holder := range a.holders {
		if holder.Member != ArchiveHolder {
			copies = append(copies, holder.GetSavedRanges())
		}
	}
	return a.hasCommonLog(a.subject.Ranges.Union(a.reachable), copies, count)
}

// hasSiteCopies reports whether other members have the reachable common log in sync_sites sites.
// A silent subject is no copy itself, so it waits only for the sites that answer.
func (a *assessment) hasSiteCopies(c *Configuration) bool {
	copies := map[string]ids.RangeSet{}
	for _, holder := range a.holders {
		if member := c.FindMember(holder.Member); member != nil && member.State != StateNeedsResync {
			copies[member.Site] = copies[member.Site].Union(holder.GetSavedRanges())
		}
	}
	siteCount := c.Policy.SyncSites
	if a.subject.IsSilent {
		siteCount = min(siteCount, len(copies))
	}
	return a.hasCommonLog(a.reachable.Intersect(a.subject.Ranges), slices.Collect(maps.Values(copies)), siteCount)
}

// SelectEvidence returns the part of copies on which the outcome of change depends. It is
// stored with the change, so it should not grow with the number of members.
func (c *Configuration) SelectEvidence(change Change, copies []Copy) []Copy {
	subject, isFound := c.FindHistorySubject(change)
	if !isFound {
		return nil
	}
	// The loss of a silent subject has no end, so only the reports of the others say what to record.
	findLoss := func(copies []Copy) []Loss {
		change.Copies = copies
		return []Loss{{Ranges: c.FindHistoryLoss(change)}, c.describeAllowedLoss(change, false), c.describeAllowedLoss(change, true)}
	}
	isEqual := func(left, right Loss) bool {
		return slices.Equal(left.Ranges, right.Ranges) && slices.Equal(left.Hidden, right.Hidden)
	}
	if !slices.ContainsFunc(copies, func(entry Copy) bool { return entry.Member == subject }) {
		copies = append(slices.Clip(copies), NewUnknownCopy(subject))
	}
	evidence := slices.Clone(copies)
	expectedLoss := findLoss(evidence)
	for index, entry := range slices.Backward(copies) {
		shorter := slices.Delete(slices.Clone(evidence), index, index+1)
		if entry.Member != subject && slices.EqualFunc(findLoss(shorter), expectedLoss, isEqual) {
			evidence = shorter
		}
	}
	return evidence
}

// FindHistoryLoss returns the log whose last copy change may remove, according to change.Copies.
func (c *Configuration) FindHistoryLoss(change Change) ids.RangeSet {
	subject, isFound := c.FindHistorySubject(change)
	member := c.FindMember(subject)
	if !isFound || c.defersGuard(change) || len(change.Copies) == 0 && (member == nil || member.History == nil) {
		return nil // Without any report, a change is a plan.
	}
	return c.findAssessedLoss(new(c.assessCopies(subject, change.Copies)), change)
}

func (c *Configuration) findAssessedLoss(a *assessment, change Change) ids.RangeSet {
	if change.Kind != KindSetMember {
		return a.findLastCopies()
	}
	// The member stays, with the policy's window and its new one.
	if window, _ := parseMemberHistory(change.Value); window != nil && a.subject.Epoch == c.Epoch && a.isIncludedNow(*window) {
		return nil
	}
	if a.latestPolicyStart == nil {
		return a.findWindowLoss().SelectRecords()
	}
	*a.latestPolicyStart = a.latestPolicyStart.RaiseTo(a.policyStart)
	return a.subtractPolicyLog(a.findWindowLoss(), ids.NewSuffix(*a.latestPolicyStart)).SelectRecords()
}

// MayLeave reports whether the removal of the retiring member can complete. A reachable one first waits for the policy's window
// and the log from consumerStart on to have their copies, as far as holderCount other members allow, and to be in sync_sites sites.
func (c *Configuration) MayLeave(member *Member, copies []Copy, consumerStart ids.Point, holderCount int) bool {
	a := c.assessCopies(member.ID, copies)
	a.consumerStart = consumerStart
	// The witnesses pass on a node's permission after a short silence, but it applies only where no move can keep the log.
	isMovable := member.AwaitsGuard && !a.subject.IsSilent && c.HasWindowSuccessor(member)
	if (!member.MayLoseHistory || isMovable) && len(a.findLastCopies()) > 0 {
		return false
	}
	if c.Policy.SyncSites > 1 && (!a.subject.IsSilent || !member.MayLoseHistory) && !a.hasSiteCopies(c) {
		return false
	}
	// By a report of an earlier epoch, it may have copied anything since.
	return a.subject.IsSilent || a.subject.Epoch == c.Epoch && a.hasCopies(min(c.Policy.SyncStandbys+1, holderCount))
}

// parseMemberHistory returns nil for "default".
func parseMemberHistory(value string) (*HistoryWindow, error) {
	if value == "default" {
		return nil, nil //nolint:nilnil // A nil window means the policy's.
	}
	window, err := ParseHistoryWindow(value)
	return &window, err
}
