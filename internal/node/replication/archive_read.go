package replication

import (
	"math"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetRange returns the offsets that the cursor has yet to deliver.
func (c *Cursor) GetRange() (next, end ids.Offset) { return c.next, c.end }

// Deliver is Read for verified batches from outside the local log.
func (c *Cursor) Deliver(view *ReadView, batches []byte) (wire.ReadData, *wire.Error) {
	data, refusal := c.MakeHeartbeat(view)
	if refusal == nil {
		refusal = c.advance(&data, view, batches)
	}
	c.isPositioned = false
	return data, refusal
}

// IncludeArchive returns a view at which a cursor may start at any earlier offset.
func (v *ReadView) IncludeArchive() *ReadView {
	widened := *v
	widened.FirstOffset, widened.storedFirst = 0, 0
	return &widened
}

// findArchivedRanges returns the parts of the holders' ranges that the archive can supply in their place.
// It offers nothing else: a window does not oblige a member to copy what only the archive has.
func (n *Node) findArchivedRanges(holders []holder) (ranges []ids.Range) {
	extent := n.archive.order.Extent
	if extent == nil || n.getArchive() == nil || len(n.archive.terms) == 0 {
		return nil
	}
	for _, other := range holders {
		ranges = append(ranges, other.ranges...)
	}
	ranges = subtractRange(mergeRanges(ranges), ids.Range{End: extent.GetContiguousStart()})
	return subtractRange(ranges, ids.Range{First: extent.End, End: ids.Point{Position: math.MaxUint64}})
}
