package history

import (
	"cmp"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Peer is another member, and the log that it can serve to a reader.
type Peer struct {
	Endpoint wire.Endpoint
	Readable ids.RangeSet
	// Damaged holds its segments that have no intact copy on any reachable holder.
	Damaged ids.RangeSet
}

// Catalog says where readers find the records that precede the node's contiguous log. It is immutable.
type Catalog struct {
	// storedFirst starts the contiguous log, and expectedFirst the log that the node should have without a gap.
	storedFirst, expectedFirst ids.Offset
	// trimOffset hides what precedes it.
	trimOffset ids.Offset
	// heldFrom starts the log that a consumer may hold.
	heldFrom ids.Offset
	detached ids.RangeSet
	// claimed is the log that is not known to be released.
	claimed ids.RangeSet
	// lost is the log that no holder has, and whose loss is recorded.
	lost   ids.RangeSet
	member ids.MemberID
	peers  []Peer
}

// UpdateCatalog takes all that a window may cover for claimed, unless the primary has said that it is absent. The
// result depends on no earlier report of this node's log, so it stays true while that log changes. peers is nearest first.
func (k *Keeper) UpdateCatalog(r *Replica, peers []Peer) {
	c, state := &k.catalog, k.log.GetState()
	if *c = (Catalog{expectedFirst: ids.UnboundedOffset, detached: ids.NewRangeSet(k.log.ListDetached()...), claimed: everything}); r.Member == nil {
		return
	}
	c.member, c.trimOffset, c.peers = r.Member.ID, r.Configuration.GetTrimOffset(r.Member), peers
	if k.directory == nil && !r.Configuration.KeepsSavedLogOf(state.Terms.LastTerm()) {
		return // It would measure the windows from an end that an override may have given up.
	}
	ownWindows := k.listExpectedWindows(r)
	windows, locate, windowsEpoch := slices.Clip(ownWindows), k.newLocator(r, r.Now, r.Saved.Position), r.Configuration.GetWindowsEpoch()
	for index := range r.Configuration.Members {
		if member := &r.Configuration.Members[index]; member.History != nil && member != r.Member {
			windows = append(windows, locate(*member.History, r.Configuration.GetTrimOffset(member)))
		}
	}
	existing := k.findExistingLog(windowsEpoch)
	c.claimed, c.lost = windows.Select(existing), retention.GetRecordedLosses(r.Configuration).Subtract(existing)
	readable := ownWindows.Select(existing)
	if k.directory == nil || len(readable) == 0 {
		return // It serves only reads with allow_unconfirmed, which ask for what it stores.
	}
	start := readable[len(readable)-1].First // An empty log will start in that range.
	if own, found := readable.Find(state.First.Position); found && state.End.Position > 0 {
		start = own.First
	}
	c.expectedFirst = start.Offset
	for _, peer := range peers { // A peer's longer window is not this node's.
		if stored, found := peer.Readable.Find(start.Position); found {
			c.expectedFirst = max(c.expectedFirst, stored.First.Offset)
		}
	}
}

// findExistingLog returns the log that a holder may have for the windows that were set in windowsEpoch.
// Absent log is a gap to a reader only if it is known to have a record. The offset of its end may be just a lower bound.
func (k *Keeper) findExistingLog(windowsEpoch ids.Epoch) ids.RangeSet {
	if k.directory == nil || k.directory.Epoch < windowsEpoch {
		return everything
	}
	mayLackRecords := func(r ids.Range) bool { return r.First.Offset >= r.End.Offset && r.First.Offset > 0 }
	return everything.Subtract(slices.DeleteFunc(slices.Clone(k.directory.Absent), mayLackRecords))
}

// GetCatalog returns the catalog for the present log. It hides trimmed records at once, although their segments are released later.
func (k *Keeper) GetCatalog(r *Replica) Catalog {
	c, first := k.catalog, k.log.GetState().First.Offset
	if c.storedFirst = first; r.Member != nil {
		c.storedFirst = max(first, r.Configuration.GetTrimOffset(r.Member), min(r.Configuration.TrimOffset, k.windowFirst))
	}
	if c.expectedFirst = min(first, max(c.expectedFirst, c.trimOffset)); c.storedFirst > first {
		c.expectedFirst = c.storedFirst // A trim hides all before it.
	}
	k.applyConsumerHold(r, &c, first)
	return c
}

// GetReadableFirst returns the offset at which a read without a start begins.
func (c *Catalog) GetReadableFirst() ids.Offset { return c.expectedFirst }

// GetStoredFirst returns the first offset of the node's contiguous log.
func (c *Catalog) GetStoredFirst() ids.Offset { return c.storedFirst }

// AssumeAllStored makes IsStored true of every offset, for a caller that supplies the log from elsewhere.
func (c *Catalog) AssumeAllStored() { c.storedFirst = 0 }

// IsStored reports whether the node itself can serve offset, which is not beyond the saved one.
func (c *Catalog) IsStored(offset ids.Offset) bool {
	_, isDetached := c.detached.FindOffset(offset)
	return offset >= c.storedFirst || isDetached && offset >= c.trimOffset
}

// IsReleased reports whether nobody claims offset, which the node does not store.
func (c *Catalog) IsReleased(offset ids.Offset) bool {
	_, isClaimed := c.claimed.FindOffset(offset)
	_, isLost := c.lost.FindOffset(offset)
	return offset >= c.storedFirst || isLost || offset < c.heldFrom && (offset < c.trimOffset || !isClaimed && offset < c.expectedFirst)
}

// GetOldestStored returns the lowest offset that the node serves by itself.
func (c *Catalog) GetOldestStored() ids.Offset {
	return min(c.storedFirst, c.GetOldestDetached())
}

// GetOldestDetached returns the lowest offset that the node serves from a detached range, or UnboundedOffset.
func (c *Catalog) GetOldestDetached() ids.Offset { return c.findFirstVisible(c.detached) }

// GetOldestClaimed returns the lowest offset that a history window may cover, whether or not its holder is reachable.
func (c *Catalog) GetOldestClaimed() ids.Offset { return c.findFirstVisible(c.claimed) }

// findFirstVisible returns the first offset of ranges that no trim hides, or UnboundedOffset.
func (c *Catalog) findFirstVisible(ranges ids.RangeSet) ids.Offset {
	return ranges.SelectFrom(ids.Point{Offset: c.trimOffset}).SelectRecords().GetFirst().Offset
}

// Forward is a part of a read that another member serves.
type Forward struct {
	Holder wire.Endpoint
	// Member is this node's ID, and End the offset at which the holder's range or this node's gap ends.
	Member ids.MemberID
	End    ids.Offset
	// IsDamaged is true if the holder is known to lack some of those records.
	IsDamaged bool
}

// ListForwards returns the members, nearest first, to ask for a record that this node does not store.
func (c *Catalog) ListForwards(offset ids.Offset) []Forward { return c.listForwards(offset, false) }

// ListDamagedForwards is ListForwards for the members that have damage in the record's segment.
func (c *Catalog) ListDamagedForwards(offset ids.Offset) []Forward {
	return c.listForwards(offset, true)
}

func (c *Catalog) listForwards(offset ids.Offset, isDamaged bool) (forwards []Forward) {
	if offset < c.trimOffset || c.IsStored(offset) {
		return nil
	}
	for _, peer := range c.peers {
		ranges := peer.Readable
		if isDamaged {
			ranges = peer.Damaged
		}
		if stored, found := ranges.FindOffset(offset); found {
			forwards = append(forwards, Forward{peer.Endpoint, c.member, min(stored.End.Offset, c.storedFirst), isDamaged})
		}
	}
	return forwards
}

// HolderStart is where another member's log started at its last report.
type HolderStart struct {
	Forward
	First ids.Offset
}

// ListHolderStarts returns the reachable members' starts, lowest first, and the nearest first among equal ones.
func (c *Catalog) ListHolderStarts() (starts []HolderStart) {
	for _, peer := range c.peers {
		starts = append(starts, HolderStart{Forward{Holder: peer.Endpoint, Member: c.member, End: c.storedFirst}, c.findFirstVisible(peer.Readable)})
	}
	slices.SortStableFunc(starts, func(left, right HolderStart) int { return cmp.Compare(left.First, right.First) })
	return starts
}
