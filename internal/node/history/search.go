package history

import "github.com/epochlog/epochlog/internal/protocol/ids"

// ReadableHolder is a reachable member, and the log that it could serve at its last report.
type ReadableHolder struct {
	Forward
	Ranges ids.RangeSet
}

// ListHolders returns the reachable members, nearest first.
func (c *Catalog) ListHolders() (holders []ReadableHolder) {
	for _, peer := range c.peers {
		holders = append(holders, ReadableHolder{Forward{peer.Endpoint, c.member, c.storedFirst}, peer.Readable})
	}
	return holders
}

// FindLacking returns the first offset of ranges that the node does not store, and that no trim hides.
func (c *Catalog) FindLacking(ranges ids.RangeSet) (offset ids.Offset, isFound bool) {
	offset = c.findFirstVisible(ranges.Subtract(c.detached))
	return offset, offset < c.storedFirst
}

// FindUnsearched returns the first offset that is not released, and that neither the node nor searched has.
func (c *Catalog) FindUnsearched(searched ids.RangeSet) (offset ids.Offset, isFound bool) {
	return c.FindLacking(c.claimed.Subtract(searched))
}
