package replication

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// earlierLog says where readers find the records before the node's contiguous log. It is immutable.
type earlierLog struct {
	// first is the offset from which this node should have the log without a gap.
	first ids.Offset
	// trimOffset hides what precedes it.
	trimOffset ids.Offset
	detached   ids.RangeSet
	// holders are the members that have claimed log which this node has not, nearest first.
	holders []holder
	// claimed is the log that is not known to be released.
	claimed ids.RangeSet
}

// describeEarlierLog takes all that a window may cover for claimed, unless the primary has said that it is absent.
// The result depends on no earlier report of this node's log, so it stays true while that log changes.
func (n *Node) describeEarlierLog() earlierLog {
	earlier := earlierLog{first: ids.UnboundedOffset, detached: ids.NewRangeSet(n.log.ListDetached()...), claimed: ids.NewSuffix(ids.Point{})}
	if n.member == nil {
		return earlier
	}
	configuration, ownWindows := n.GetConfiguration(), n.listCoveredWindows(n.tickedAt)
	earlier.trimOffset = configuration.GetTrimOffset(n.member)
	earlier.holders = slices.DeleteFunc(n.listHolders(), func(h holder) bool { return h.member == topology.ArchiveHolder })
	slices.SortStableFunc(earlier.holders, func(left, right holder) int { return cmp.Compare(left.distance, right.distance) })
	windows, locate, windowsEpoch := slices.Clip(ownWindows), n.newLocator(n.tickedAt, n.saved.Position), ids.Epoch(0)
	for index := range configuration.Members {
		member := &configuration.Members[index]
		if windowsEpoch = max(windowsEpoch, member.WindowsEpoch); member.History != nil && member != n.member {
			windows = append(windows, locate(*member.History, configuration.GetTrimOffset(member)))
		}
	}
	earlier.claimed = windows.Select(n.findExistingLog(windowsEpoch))
	readable := ownWindows.Select(n.findExistingLog(n.member.WindowsEpoch))
	if n.backfill.directory == nil || len(readable) == 0 {
		return earlier // It serves only reads with allow_unconfirmed, which ask for what it stores.
	}
	start := readable[len(readable)-1].First // An empty log will start in that range.
	if state := n.log.GetState(); state.End.Position > 0 {
		if own, found := readable.Find(state.First.Position); found {
			start = own.First
		}
	}
	for _, other := range earlier.holders { // A holder's longer window is not this node's.
		if stored, found := other.getReadable().Find(start.Position); found {
			start.Offset = max(start.Offset, stored.First.Offset)
		}
	}
	earlier.first = start.Offset
	return earlier
}

// findExistingLog returns the log that a holder may have for the windows that were set in windowsEpoch.
func (n *Node) findExistingLog(windowsEpoch ids.Epoch) ids.RangeSet {
	existing := ids.NewSuffix(ids.Point{})
	if directory := n.backfill.directory; directory != nil && directory.Epoch >= windowsEpoch {
		return existing.Subtract(directory.Absent)
	}
	return existing
}

// getReadableFirst returns the first offset that a read without a start begins at.
func (n *Node) getReadableFirst() ids.Offset {
	first, earlier := n.getFirstOffset(), &n.backfill.earlier
	if first > n.log.GetState().First.Offset {
		return first // A trim hides all before it.
	}
	return min(first, max(earlier.first, earlier.trimOffset))
}

// IsStored reports whether the node itself can serve offset, which is not beyond the saved one.
func (v *ReadView) IsStored(offset ids.Offset) bool {
	_, isDetached := v.earlier.detached.FindOffset(offset)
	return offset >= v.storedFirst || isDetached && offset >= v.earlier.trimOffset
}

// explainAbsence returns why the node does not have offset. It is released only if nobody claims it.
func (v *ReadView) explainAbsence(offset ids.Offset) *wire.Error {
	_, isClaimed := v.earlier.claimed.FindOffset(offset)
	switch forwards := v.ListForwards(offset); {
	case len(forwards) > 0:
		return wire.NewError(wire.CodeUnavailable, "%s does not store offset %d; %s does", v.name, offset, forwards[0].Holder.Name)
	case offset < v.storedFirst && offset >= v.earlier.trimOffset && (isClaimed || offset >= v.FirstOffset):
		return wire.NewError(wire.CodeUnavailable, "the log of %s starts at offset %d, and it reaches no holder of offset %d, which a history window may still cover",
			v.name, v.storedFirst, offset)
	default:
		return newReleasedError(v, offset)
	}
}

// Forward is a part of a read that another member serves.
type Forward struct {
	Holder wire.Endpoint
	// Member is this node's ID, and End the offset at which the holder's range or this node's gap ends.
	Member ids.MemberID
	End    ids.Offset
}

// ListForwards returns the members, nearest first, to ask for a record that this node does not store.
func (v *ReadView) ListForwards(offset ids.Offset) (forwards []Forward) {
	if offset < v.earlier.trimOffset || v.IsStored(offset) {
		return nil
	}
	for _, other := range v.earlier.holders {
		if stored, found := other.getReadable().FindOffset(offset); found {
			forwards = append(forwards, Forward{other.endpoint, v.member, min(stored.End.Offset, v.storedFirst)})
		}
	}
	return forwards
}
