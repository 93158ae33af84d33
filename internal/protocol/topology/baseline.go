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

// Baseline says which log the windows are owed: all that they cover, less what did not exist when they
// were set. The witnesses store it, so a loss is noticed whichever disks of data nodes went with it.
type Baseline struct {
	// Windows holds those to which Absent applies. A longer one is added by KindSetBaseline.
	Windows []ScopedWindow `json:"windows,omitempty"`
	// Absent is the log that was rightly released before, or whose loss is no longer listed.
	Absent ids.RangeSet `json:"absent,omitempty"`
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

func (m *Member) getScope() Scope {
	if m.History == nil || m.History.UntilTrim {
		return ScopeTrimmed
	}
	return ScopeOwn
}

// listWindows returns the windows of the policy, the members and the archive, each once.
func (c *Configuration) listWindows() []ScopedWindow {
	windows := []ScopedWindow{{c.Policy.History, ScopeTrimmed}}
	for _, member := range c.Members {
		if member.History != nil && !slices.Contains(windows, ScopedWindow{*member.History, member.getScope()}) {
			windows = append(windows, ScopedWindow{*member.History, member.getScope()})
		}
	}
	if c.Policy.Archive.URL != "" {
		windows = append(windows, ScopedWindow{c.Policy.Archive.GetWindow(), ScopeArchive})
	}
	return windows
}

func includesWindow(windows []ScopedWindow, window ScopedWindow) bool {
	return slices.ContainsFunc(windows, func(other ScopedWindow) bool {
		return other.Includes(window.HistoryWindow) && (other.Scope == window.Scope || other.Scope == ScopeOwn && window.Scope == ScopeTrimmed)
	})
}

// HasCompleteBaseline reports whether the baseline applies to every window.
func (c *Configuration) HasCompleteBaseline() bool {
	return !slices.ContainsFunc(c.listWindows(), func(window ScopedWindow) bool { return !includesWindow(c.Baseline.Windows, window) })
}

// carryBaseline keeps in c, which follows previous by a change of kind, the windows that have covered
// their log both before and after. So a shorter window needs no new baseline, and a longer one keeps the old.
func (c *Configuration) carryBaseline(previous *Configuration, kind Kind) {
	before := slices.DeleteFunc(slices.Clone(c.Baseline.Windows), func(window ScopedWindow) bool {
		// A window in bytes moves back with the end of the log, over log that was rightly released.
		return window.Bytes > 0 && kind == KindAllowDataLoss || window.Scope == ScopeArchive && c.Archive.Generation != previous.Archive.Generation
	})
	after := c.listWindows()
	c.Baseline.Windows = nil
	for _, window := range slices.Concat(after, before) {
		if includesWindow(before, window) && includesWindow(after, window) && !slices.Contains(c.Baseline.Windows, window) {
			c.Baseline.Windows = append(c.Baseline.Windows, window)
		}
	}
}

func setBaseline(c *Configuration, change Change) error {
	c.Baseline = Baseline{Windows: c.listWindows(), Absent: ids.NewRangeSet(change.Absent...)}
	return nil
}
