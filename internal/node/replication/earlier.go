package replication

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// earlierLog says where readers find the records before the node's contiguous log. It is immutable.
type earlierLog struct {
	// first is the offset from which the cluster should have the log without a gap.
	first ids.Offset
	// trimOffset hides what precedes it.
	trimOffset ids.Offset
	detached   []ids.Range
	// holders are the members that have missing log, nearest first.
	holders []holder
}

// describeEarlierLog returns nil if the log that starts at first is all there is to read.
func (n *Node) describeEarlierLog(first ids.Point) *earlierLog {
	b := &n.backfill
	earlier := &earlierLog{trimOffset: n.GetConfiguration().GetTrimOffset(n.member), detached: n.log.ListDetached()}
	if len(b.missing) == 0 && len(earlier.detached) == 0 && n.sharedFirst == nil {
		return nil
	}
	earlier.holders = slices.DeleteFunc(n.listHolders(), func(h holder) bool { return h.member == archiveMember })
	slices.SortStableFunc(earlier.holders, func(left, right holder) int { return cmp.Compare(left.distance, right.distance) })
	readable := append(slices.Clone(earlier.detached), ids.Range{First: first, End: first})
	for _, lacked := range b.missing {
		// A holder's longer window is not this node's.
		for _, other := range earlier.holders {
			if stored, found := other.findRangeEndingAfter(lacked.floor + 1); found && stored.First.Position > lacked.First.Position {
				lacked.First = stored.First
			}
		}
		readable = append(readable, lacked.Range)
	}
	readable = mergeRanges(readable)
	if earlier.first = readable[len(readable)-1].First.Offset; n.sharedFirst != nil && len(b.missing) == 0 {
		earlier.first = min(earlier.first, n.sharedFirst.Offset) // Only members that are out of reach have it.
	}
	return earlier
}

// getReadableFirst returns the first offset that a reader can get through this node.
func (n *Node) getReadableFirst() ids.Offset {
	first := n.getFirstOffset()
	if earlier := n.backfill.earlier; earlier != nil {
		return min(first, max(earlier.first, earlier.trimOffset))
	} else if n.sharedFirst != nil && n.member != nil {
		return min(first, max(n.sharedFirst.Offset, n.GetConfiguration().GetTrimOffset(n.member)))
	}
	return first
}

// isStored reports whether the node itself can serve offset, which is not beyond the saved one.
func (v *ReadView) isStored(offset ids.Offset) bool {
	return offset >= v.storedFirst || v.earlier != nil && offset >= v.earlier.trimOffset &&
		slices.ContainsFunc(v.earlier.detached, func(stored ids.Range) bool { return stored.ContainsOffset(offset) })
}

// explainAbsence returns why the node does not have offset.
func (v *ReadView) explainAbsence(offset ids.Offset) *wire.Error {
	if offset < v.FirstOffset || offset >= v.storedFirst {
		return newReleasedError(v, offset)
	}
	return wire.NewError(wire.CodeUnavailable, "%s is still copying its history: its log starts at offset %d, and it reaches no member that has offset %d",
		v.name, v.storedFirst, offset)
}

// ContinuesLogOf reports whether the node has withdrawn no saved log since the earlier view.
func (v *ReadView) ContinuesLogOf(earlier *ReadView) bool { return v.generation == earlier.generation }

// Forward is a part of a read that another member serves.
type Forward struct {
	Holder wire.Endpoint
	// Member is this node's ID, and End the offset at which the holder's range ends.
	Member ids.MemberID
	End    ids.Offset
}

// ListForwards returns the members, nearest first, to ask for a record that this node has yet to copy.
func (v *ReadView) ListForwards(offset ids.Offset) (forwards []Forward) {
	if v.earlier == nil || offset < v.FirstOffset || v.isStored(offset) {
		return nil
	}
	for _, other := range v.earlier.holders {
		for _, stored := range other.ranges {
			if stored.ContainsOffset(offset) {
				forwards = append(forwards, Forward{other.endpoint, v.member, stored.End.Offset})
			}
		}
	}
	return forwards
}
