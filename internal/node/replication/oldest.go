package replication

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// HolderStart is where another member's log started at its last report.
type HolderStart struct {
	Forward
	First ids.Offset
}

// GetOldestStored returns the lowest offset that the node serves by itself.
func (v *ReadView) GetOldestStored() ids.Offset {
	return min(v.storedFirst, v.findFirstVisible(v.earlier.detached))
}

// ListHolderStarts returns the reachable members' starts, lowest first, and the nearest first among equal ones.
func (v *ReadView) ListHolderStarts() (starts []HolderStart) {
	for _, other := range v.earlier.holders {
		starts = append(starts, HolderStart{Forward{other.endpoint, v.member, v.storedFirst}, v.findFirstVisible(other.getReadable())})
	}
	slices.SortStableFunc(starts, func(left, right HolderStart) int { return cmp.Compare(left.First, right.First) })
	return starts
}

// GetOldestClaimed returns the lowest offset that a history window may cover, whether or not its holder is reachable.
func (v *ReadView) GetOldestClaimed() ids.Offset { return v.findFirstVisible(v.earlier.claimed) }

// findFirstVisible returns the first offset of ranges that no trim hides, or UnboundedOffset.
func (v *ReadView) findFirstVisible(ranges ids.RangeSet) ids.Offset {
	return ranges.SelectFrom(ids.Point{Offset: v.earlier.trimOffset}).SelectRecords().GetFirst().Offset
}
