package topology

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// Scope says which offset cuts the start of a window.
type Scope string

const (
	// ScopeTrimmed is for the policy's window and for until_trim, which any trim cuts.
	ScopeTrimmed Scope = "trimmed"
	// ScopeOwn is for a member's window in bytes or age, which only a forced trim cuts.
	ScopeOwn Scope = "own"
	// ScopeArchive is for the archive's window, which starts at Archive.StartOffset.
	ScopeArchive Scope = "archive"
)

// ScopedWindow is a window, whoever keeps it.
type ScopedWindow struct {
	HistoryWindow
	Scope Scope `json:"scope"`
}

// Includes reports whether w covers every record that other covers, whatever is trimmed.
func (w ScopedWindow) Includes(other ScopedWindow) bool {
	isScopeIncluded := w.Scope == other.Scope || w.Scope == ScopeOwn && other.Scope == ScopeTrimmed
	return isScopeIncluded && w.HistoryWindow.Includes(other.HistoryWindow)
}

// Baseline says which log the windows are owed: all that they cover, less what did not exist when they
// were set. The witnesses store it, so a loss is noticed whichever disks of data nodes went with it.
type Baseline struct {
	// Windows holds those that are owed log. A longer one is added by KindSetBaseline.
	Windows []BaselineWindow `json:"windows,omitempty"`
	// Absent is the log that no window is owed: it was rightly released before, or its loss is no longer listed.
	Absent ids.RangeSet `json:"absent,omitempty"`
	// SilentCopies has the members that had not reported then, and may have log which a window covers and is not owed.
	SilentCopies []SilentCopy `json:"silent_copies,omitempty"`
}

// BaselineWindow is a window, and the log beyond Baseline.Absent that it is not owed. Only a silent member
// had that log when the window was set, and it may release that until it learns of this window.
type BaselineWindow struct {
	ScopedWindow
	Absent ids.RangeSet `json:"absent,omitempty"`
}

// SilentCopy is a member's last report. Its next one shows whether it has released that log, or lost it with its disk.
type SilentCopy struct {
	Member ids.MemberID `json:"member"`
	Name   string       `json:"name"`
	Ranges ids.RangeSet `json:"ranges,omitempty"`
	// EmptyEpoch is the last epoch in which its log was empty.
	EmptyEpoch ids.Epoch `json:"empty_epoch,omitempty"`
	// HasLaterLog is true if the nodes release the log after Ranges only once this member has flushed it.
	HasLaterLog bool `json:"has_later_log,omitempty"`
}

// FindSilentCopy returns nil if the member name has none. A resync changes the ID, but neither the name nor the disk.
func (b *Baseline) FindSilentCopy(name string) *SilentCopy {
	return findElement(b.SilentCopies, func(silent SilentCopy) bool { return silent.Name == name })
}

// findWindow returns window with the log that no including window is owed. isFound is false if none includes it.
func (b *Baseline) findWindow(window ScopedWindow) (found BaselineWindow, isFound bool) {
	for _, other := range b.Windows {
		switch {
		case !other.Includes(window):
		case isFound:
			found.Absent = found.Absent.Intersect(other.Absent)
		default:
			found, isFound = BaselineWindow{window, other.Absent}, true
		}
	}
	return found, isFound
}

// truncate returns b without the positions that an override reuses.
func (b *Baseline) truncate(reused ids.RangeSet) Baseline {
	truncated := Baseline{Absent: b.Absent.Subtract(reused)}
	for _, window := range b.Windows {
		truncated.Windows = append(truncated.Windows, BaselineWindow{window.ScopedWindow, window.Absent.Subtract(reused)})
	}
	for _, silent := range b.SilentCopies {
		silent.Ranges, silent.HasLaterLog = silent.Ranges.Subtract(reused), false
		truncated.SilentCopies = append(truncated.SilentCopies, silent)
	}
	return truncated
}

// GetStartOffset returns the offset before which the windows of scope cover nothing.
func (c *Configuration) GetStartOffset(scope Scope) ids.Offset {
	switch scope {
	case ScopeOwn:
		return c.ForcedTrimOffset
	case ScopeArchive:
		return c.Archive.StartOffset
	default:
		return c.TrimOffset
	}
}

// GetScope returns the scope of the member's own window, or else of the policy's.
func (m *Member) GetScope() Scope {
	if m.History == nil || m.History.UntilTrim {
		return ScopeTrimmed
	}
	return ScopeOwn
}

// ListWindows returns the windows of the policy, the members and the archive, each once.
func (c *Configuration) ListWindows() []ScopedWindow {
	windows := []ScopedWindow{{c.Policy.History, ScopeTrimmed}}
	for _, member := range c.Members {
		if member.History != nil && !slices.Contains(windows, ScopedWindow{*member.History, member.GetScope()}) {
			windows = append(windows, ScopedWindow{*member.History, member.GetScope()})
		}
	}
	if c.Policy.Archive.URL != "" {
		windows = append(windows, ScopedWindow{c.GetArchiveWindow(), ScopeArchive})
	}
	return windows
}

// listMemberWindows returns the policy's window, and the member's own if it has one.
func (c *Configuration) listMemberWindows(member *Member) []ScopedWindow {
	windows := []ScopedWindow{{c.Policy.History, ScopeTrimmed}}
	if member.History != nil {
		windows = append(windows, ScopedWindow{*member.History, member.GetScope()})
	}
	return windows
}

func includesWindows(windows []ScopedWindow, included ...ScopedWindow) bool {
	for _, window := range included {
		if !slices.ContainsFunc(windows, func(other ScopedWindow) bool { return other.Includes(window) }) {
			return false
		}
	}
	return true
}

// HasCompleteBaseline reports whether the baseline applies to every window.
func (c *Configuration) HasCompleteBaseline() bool {
	return !slices.ContainsFunc(c.ListWindows(), func(window ScopedWindow) bool {
		_, isFound := c.Baseline.findWindow(window)
		return !isFound
	})
}

// ListTrackedWindows returns ListWindows, and then the former windows that the baseline still has.
func (c *Configuration) ListTrackedWindows() []ScopedWindow {
	windows := c.ListWindows()
	for _, window := range c.Baseline.Windows {
		if !slices.Contains(windows, window.ScopedWindow) {
			windows = append(windows, window.ScopedWindow)
		}
	}
	return windows
}

// carryBaseline keeps in c, which follows previous by a change of kind, the windows that have covered
// their log both before and after. So a shorter window needs no new baseline, and a longer one keeps the old.
func (c *Configuration) carryBaseline(previous *Configuration, kind Kind) {
	before := Baseline{Windows: slices.DeleteFunc(slices.Clone(c.Baseline.Windows), func(window BaselineWindow) bool {
		// A window in bytes moves back with the end of the log, over log that was rightly released.
		return window.Bytes > 0 && kind == KindAllowDataLoss ||
			window.Scope == ScopeArchive && c.Archive.Generation != previous.Archive.Generation
	})}
	current, tracked := c.ListWindows(), c.ListTrackedWindows()
	c.Baseline.Windows = nil
	for _, window := range tracked {
		if carried, isFound := before.findWindow(window); isFound && includesWindows(current, window) {
			c.Baseline.Windows = append(c.Baseline.Windows, carried)
		}
	}
}

// setBaseline gives a current window that change.Windows omits no absent log of its own.
func setBaseline(c *Configuration, change Change) error {
	absent := ids.NewRangeSet(change.Absent...)
	c.Baseline = Baseline{Windows: slices.Clone(change.Windows), Absent: absent, SilentCopies: change.SilentCopies}
	for _, window := range c.ListWindows() {
		if !slices.ContainsFunc(change.Windows, func(listed BaselineWindow) bool { return listed.ScopedWindow == window }) {
			c.Baseline.Windows = append(c.Baseline.Windows, BaselineWindow{ScopedWindow: window})
		}
	}
	return nil
}
