package history

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ReadableHolder is a reachable member, and the log that it could serve at its last report.
type ReadableHolder struct {
	Forward
	Ranges ids.RangeSet
}

// ListHolders returns the reachable members, nearest first.
func (c *Catalog) ListHolders() (holders []ReadableHolder) {
	for _, peer := range c.peers {
		holders = append(holders, ReadableHolder{Forward{Holder: peer.Endpoint, Member: c.member, End: c.storedFirst}, peer.Readable})
	}
	return holders
}

// FindInGap returns the first offset of ranges that is in gap, and that no trim hides.
func (c *Catalog) FindInGap(ranges ids.RangeSet, gap wire.OffsetRange) (offset ids.Offset, isFound bool) {
	offset = c.findFirstVisible(ranges.SelectFrom(ids.Point{Offset: gap.First}))
	return offset, offset < gap.End
}

// FindUnsearched returns the first offset of gap that is not released, and not in searched.
func (c *Catalog) FindUnsearched(searched ids.RangeSet, gap wire.OffsetRange) (offset ids.Offset, isFound bool) {
	return c.FindInGap(c.claimed.Subtract(searched), gap)
}
