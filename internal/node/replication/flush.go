package replication

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Log that a commit waits for goes to the journal, one write at a time, and to the segments
// later and in large pieces. Any other log, and any that the journal refuses, is flushed to the segments at once.
const (
	// flushRetryDelay follows a flush that found the disk full.
	flushRetryDelay = 100 * time.Millisecond
	// maxStoreFlushes bounds, in flush times beyond lazyFlushInterval, how long the journal runs ahead of a DiskStore.
	maxStoreFlushes = 4
	// A flush is bulk if it has over bulkBytes that arrived at over bulkBytesPerSecond. Writing it twice would cost
	// more than the journal saves. One that is large because the disk is slow needs the journal's single sync most.
	bulkBytes          = 512 << 10
	bulkBytesPerSecond = 128 << 20
)

func (n *Node) requestFlush() { n.disk.isFlushRequested = true }

// IsAwaited reports whether commits wait for this node.
func (n *Node) IsAwaited() bool { return n.primary != nil || n.follower.urgent }

// startDiskWork starts the next writes. A flush that had started before a new role may
// still include later log, and safety does not depend on the order.
func (n *Node) startDiskWork(now time.Time) {
	d := &n.disk
	if d.identityStartedAt.IsZero() && n.identity != d.storedIdentity && !now.Before(d.identityRetryAt) {
		d.identityStartedAt = now
		n.startDiskRequest(n.newIdentityRequest())
	}
	switch isJournalIdle := d.journal.Journal == nil; {
	case n.halted || n.isStoringRole():
	case len(d.queue) > 0 && !d.isRecordingSaved: // A discard may remove the point that is being recorded.
		if d.write == nil && isJournalIdle {
			n.startWrite(now, d.queue[0])
			d.queue = d.queue[1:]
		}
	case !now.Before(d.flushRetryAt):
		if d.isFlushRequested && isJournalIdle && !d.isFlushBlocked && (d.write == nil || d.write.Kind == DiskStore) {
			n.startFlush(now)
		}
		n.startStore(now)
	}
}

// isStoringRole is true until the node has stored its member ID and roleEpoch, unless its disk refuses that.
func (n *Node) isStoringRole() bool {
	d := &n.disk
	return d.identityRetryAt.IsZero() && (d.storedIdentity.getEpoch() < d.roleEpoch || d.storedIdentity.Member != n.identity.Member)
}

// isRoleChange reports whether next changes who must flush a write. Witnesses that have lost their disks
// recover such an epoch from the nodes, so it is stored before any further log. Any other delays no write.
// The epoch that ends a proposal counts, or those witnesses could still commit a set that is no longer awaited.
func (n *Node) isRoleChange(previous, next *topology.Configuration) bool {
	return previous == nil || previous.Term != next.Term || !slices.Equal(previous.CommitSet, next.CommitSet) ||
		n.primary != nil && n.primary.proposal != nil
}

func (n *Node) startWrite(now time.Time, request *DiskRequest) {
	n.disk.write, n.disk.writeStartedAt = request, now
	n.startDiskRequest(request)
}

// startSegmentWrite stores all appended log in the segments.
func (n *Node) startSegmentWrite(now time.Time, request *DiskRequest) {
	request.run = func(disk *Disk) error { return disk.Log.FlushThrottled(request.Throttle) }
	n.disk.storedAt = now
	n.startWrite(now, request)
}

// startFlush seals the open batch first, so whatever arrived during one flush goes into the next.
func (n *Node) startFlush(now time.Time) {
	d := &n.disk
	if n.primary != nil {
		n.primary.sealBatch(now)
	}
	unflushedBytes := n.getUnflushedBytes()
	if d.isFlushRequested = false; unflushedBytes == 0 {
		return
	}
	arrivalTime := now.Sub(d.flushStartedAt)
	isBulk := float64(unflushedBytes) > max(bulkBytes, bulkBytesPerSecond*arrivalTime.Seconds())
	// A disk that cannot take every byte twice must not build up a backlog.
	if n.IsAwaited() && !isBulk && (d.write == nil || now.Sub(d.writeStartedAt) < lazyFlushInterval+maxStoreFlushes*d.flushTimes[0]) {
		if write := n.log.StartJournalWrite(); write != nil {
			d.journal, d.flushStartedAt = DiskRequest{Kind: DiskJournal, IsUrgent: true, ByteCount: unflushedBytes, Journal: write}, now
			n.startDiskRequest(&d.journal)
			return
		}
	}
	if d.write != nil {
		d.isFlushRequested, d.isFlushBlocked = true, true
		return
	}
	d.flushStartedAt = now
	request := &DiskRequest{Kind: DiskFlush, IsUrgent: n.IsAwaited(), ByteCount: unflushedBytes}
	request.complete = func(now time.Time, err error) {
		duration := now.Sub(d.writeStartedAt)
		if request.YieldTime > duration/2 {
			d.yieldingUntil = now.Add(rateMeterInterval + 2*duration)
		}
		n.finishFlush(now, duration, err)
	}
	n.startSegmentWrite(now, request)
}

// startStore moves the journal's log to the segments, as lazily as a standby that no write waits for flushes.
func (n *Node) startStore(now time.Time) {
	d := &n.disk
	if d.write != nil {
		return
	}
	state := n.log.GetState()
	if byteCount := measureDistance(state.Stored.Position, state.Durable.Position); byteCount == 0 {
		d.storedAt = now
	} else if byteCount >= lazyFlushBytes || now.Sub(d.storedAt) >= lazyFlushInterval || state.Stored.Position <= state.LastCheckpoint.Position {
		n.startSegmentWrite(now, &DiskRequest{Kind: DiskStore, ByteCount: byteCount, complete: n.finishWrite})
	}
}

func (n *Node) finishFlush(now time.Time, duration time.Duration, err error) {
	n.disk.flushTimes = [2]time.Duration{duration, n.disk.flushTimes[0]}
	n.finishWrite(now, err)
}

func (n *Node) finishWrite(now time.Time, err error) {
	if errors.Is(err, wal.ErrNoSpace) {
		n.disk.isFlushRequested, n.disk.flushRetryAt = true, now.Add(flushRetryDelay)
	} else if err != nil {
		// The kernel may have dropped the dirty pages, so a retry could succeed without them.
		n.halt(now, fmt.Errorf("flush the log: %w", err))
		return
	}
	if n.primary != nil {
		n.primary.advanceSaved(now)
		n.primary.scheduleShipping(now)
	} else {
		n.follower.acknowledgeFlush()
	}
}

func (n *Node) getUnflushedBytes() int64 {
	state := n.log.GetState()
	return measureDistance(state.Durable.Position, state.End.Position)
}

// getWriteDuration returns how long log has waited for the disk's current write.
func (n *Node) getWriteDuration(now time.Time) time.Duration {
	switch d := &n.disk; {
	case d.journal.Journal != nil:
		return now.Sub(d.flushStartedAt)
	case d.write != nil && (d.write.Kind != DiskStore || d.isFlushBlocked):
		return now.Sub(d.writeStartedAt)
	case !d.identityStartedAt.IsZero() && n.isStoringRole():
		return now.Sub(d.identityStartedAt)
	default:
		return 0
	}
}

// getOldestWriteDuration is getWriteDuration for any write, since a disk may hang in one that nothing waits for yet.
func (n *Node) getOldestWriteDuration(now time.Time) (duration time.Duration) {
	if d := &n.disk; d.write != nil {
		duration = now.Sub(d.writeStartedAt)
	}
	if startedAt := n.disk.identityStartedAt; !startedAt.IsZero() {
		duration = max(duration, now.Sub(startedAt))
	}
	return max(duration, n.getWriteDuration(now))
}

// IsFlushAwaited reports whether anything waits for the flush in progress, which must then
// stop yielding to other users of the disk.
func (n *Node) IsFlushAwaited() bool {
	d := &n.disk
	return d.write != nil && (len(d.queue) > 0 || d.isFlushBlocked || d.write.Kind == DiskFlush && n.IsAwaited())
}
