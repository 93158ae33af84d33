package topology

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// UnboundedOffset is the end of a range that extends to the end of the log.
const UnboundedOffset = ids.UnboundedOffset

// MaxLosses bounds Configuration.Losses. An older loss becomes part of Baseline.Absent.
const MaxLosses = 32

// OffsetRange is the records from First up to, but not including, End.
type OffsetRange struct {
	First ids.Offset `json:"first_offset"`
	End   ids.Offset `json:"end_offset"`
}

// ListOffsetRanges returns the records of set, as operators see them.
func ListOffsetRanges(set ids.RangeSet) (ranges []OffsetRange) {
	for _, r := range set.SelectRecords() {
		ranges = append(ranges, OffsetRange{r.First.Offset, r.End.Offset})
	}
	return ranges
}

func selectOffsetsBefore(ranges []OffsetRange, end ids.Offset) (selected []OffsetRange) {
	for _, r := range ranges {
		if r.First < end {
			selected = append(selected, OffsetRange{r.First, min(r.End, end)})
		}
	}
	return selected
}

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

// Loss records that log which a window or a hold covered has lost its last copy.
type Loss struct {
	Ranges ids.RangeSet `json:"ranges"`
	Epoch  ids.Epoch    `json:"epoch"`
	Time   time.Time    `json:"time,omitzero"`
	Cause  string       `json:"cause"`
	// Restored is the part of Ranges that a holder has had again since. Its loss would be a new one.
	Restored ids.RangeSet `json:"restored,omitempty"`
	// Hidden holds the trimmed records that a change gave up, and whose segment the nodes keep. Their positions are unknown.
	Hidden []OffsetRange `json:"hidden,omitempty"`
	// IsHiddenRestored is true once a member's own window has had all of Hidden again.
	IsHiddenRestored bool `json:"hidden_restored,omitempty"`
}

// ListRecords returns the records of Ranges, and then the hidden ones.
func (l *Loss) ListRecords() []OffsetRange {
	return append(ListOffsetRanges(l.Ranges), l.Hidden...)
}

// ListLostRecords returns those that are not restored, and not in stored either.
func (l *Loss) ListLostRecords(stored ids.RangeSet) []OffsetRange {
	lost := ListOffsetRanges(l.GetLostRanges().Subtract(stored))
	if l.IsHiddenRestored {
		return lost
	}
	return append(lost, l.Hidden...)
}

// GetLostRanges returns the log that has not been restored.
func (l *Loss) GetLostRanges() ids.RangeSet { return l.Ranges.Subtract(l.Restored) }

// GetLostRanges returns the union of the recorded losses.
func (c *Configuration) GetLostRanges() (lost ids.RangeSet) {
	for _, loss := range c.Losses {
		lost = lost.Union(loss.GetLostRanges())
	}
	return lost
}

// GetAbandonedRanges returns the log that no window is owed any more, although it may cover it.
func (c *Configuration) GetAbandonedRanges() ids.RangeSet {
	return c.GetLostRanges().Union(c.Baseline.Absent)
}

func (c *Configuration) addLoss(loss Loss, change Change, cause string) {
	loss.Epoch, loss.Time, loss.Cause = c.Epoch+1, change.Time, cause
	c.Losses = append(slices.Clip(c.Losses), loss)
	if len(c.Losses) > MaxLosses {
		c.Baseline.Absent, c.Losses = c.Baseline.Absent.Union(c.Losses[0].GetLostRanges()), c.Losses[1:]
	}
}

// truncateLosses is for an override, after which the positions from end on hold other records.
func (c *Configuration) truncateLosses(end ids.Point) {
	reused, previous := ids.NewSuffix(end), c.Losses
	c.Losses, c.Baseline = nil, c.Baseline.truncate(reused)
	for _, loss := range previous {
		loss.Ranges, loss.Restored = loss.Ranges.Subtract(reused).SelectRecords(), loss.Restored.Subtract(reused)
		loss.Hidden = selectOffsetsBefore(loss.Hidden, end.Offset)
		if len(loss.ListRecords()) > 0 {
			c.Losses = append(c.Losses, loss)
		}
	}
}

func recordLoss(c *Configuration, change Change) error {
	if len(change.Lost) == 0 || len(change.Lost) > MaxLosses {
		return Refuse("a loss has %d ranges, expected 1 to %d", len(change.Lost), MaxLosses)
	}
	c.addLoss(Loss{Ranges: change.Lost}, change, change.Reason)
	return nil
}

func recordRestoration(c *Configuration, change Change) error {
	c.Losses = slices.Clone(c.Losses)
	for index := range c.Losses {
		loss := &c.Losses[index]
		loss.Restored = loss.Restored.Union(loss.Ranges.Intersect(ids.NewRangeSet(change.Restored...)))
		if len(loss.Hidden) > 0 && slices.Equal(loss.Hidden, change.RestoredHidden) {
			loss.IsHiddenRestored = true
		}
	}
	return nil
}

// guardHistory refuses a change that may remove a last copy, or records in next what it was allowed to.
func (c *View) guardHistory(next *View, change Change) error {
	lost := c.FindHistoryLoss(change)
	if len(lost) > 0 && !change.AllowHistoryLoss {
		return RefuseHistoryLoss(change.Name, ListOffsetRanges(lost))
	}
	if len(lost) == 0 || len(change.Copies) == 0 {
		return nil
	}
	subject, _ := c.FindHistorySubject(change)
	if loss := c.describeAllowedLoss(change, next.FindMember(subject) != nil); len(loss.ListRecords()) > 0 {
		next.addLoss(loss, change, "an operator allowed it: "+summarizeChange(c, next, change))
	}
	return nil
}

// describeAllowedLoss returns the part of FindHistoryLoss that is recorded if change is allowed.
// isMemberNext is true if the subject is still a member in the next epoch.
func (c *Configuration) describeAllowedLoss(change Change, isMemberNext bool) (loss Loss) {
	subject, _ := c.FindHistorySubject(change)
	a := c.assessCopies(subject, change.Copies)
	window, hiddenEnd := a.findWindowLoss(), a.hiddenEnd
	a.hiddenEnd = 0 // A stored range needs true positions.
	lost := c.findAssessedLoss(&a, change)
	// What a reachable member has of the policy's window is still copied, before it leaves or while it stays.
	if isMemberNext && !a.subject.IsSilent {
		lost = lost.Intersect(a.findWindowLoss()).Subtract(ids.NewSuffix(a.policyStart))
	} else {
		lost = lost.Subtract(a.covered.SelectFrom(a.policyStart))
	}
	loss.Ranges = slices.DeleteFunc(lost.SelectRecords(), func(r ids.Range) bool { return r.End == ids.UnboundedPoint })
	if !a.hasSuccessor {
		loss.Hidden = selectOffsetsBefore(ListOffsetRanges(window.Subtract(loss.Ranges)), hiddenEnd)
	}
	return loss
}

// RefuseHistoryLoss returns the refusal of a change that may remove the last copy of lost
// from the member name, or from the archive if name is empty.
func RefuseHistoryLoss(name string, lost []OffsetRange) error {
	return Refuse("the change may remove the last copy of %s, which %s keeps for a history window or a hold, and no other reachable member keeps for as long; "+
		"start a member that keeps them, wait until they are copied or expire, or pass --allow-history-loss to give them up", FormatRanges(lost), cmp.Or(name, "the archive"))
}
