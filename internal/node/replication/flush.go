package replication

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Log that a commit waits for goes to the journal, one write at a time. Any that the journal refuses
// is flushed to the segments at once. They get all other log behind its arrival.
//
// The more logs a host has, the less often each is stored in its segments, so that the journal is a quiet
// log's only flush. See journal/shared-journal.md.
const (
	// That is written at each writeBehindBytes, and synced at each lazyFlushBytes or lazyFlushInterval.
	writeBehindBytes  = 256 << 10
	lazyFlushBytes    = 8 << 20
	lazyFlushInterval = 200 * time.Millisecond
	// maxStoreInterval bounds getStoreInterval, and so how long an idle log keeps its files and its cache.
	maxStoreInterval = 10 * time.Second
	// flushRetryDelay follows a flush that found the disk full.
	flushRetryDelay = 100 * time.Millisecond
	// maxStoreFlushes bounds, in flush times beyond getStoreInterval, how long the journal runs ahead of a DiskStore.
	maxStoreFlushes = 4
	// A flush is bulk if it has over bulkBytes that arrived at over bulkBytesPerSecond. Writing it twice would cost
	// more than the journal saves. One that is large because the disk is slow needs the journal's single sync most.
	bulkBytes          = 1 << 20
	bulkBytesPerSecond = 128 << 20
)

func (n *Node) requestFlush() { n.disk.isFlushRequested = true }

// IsAwaited reports whether commits wait for this node.
func (n *Node) IsAwaited() bool { return n.primary != nil || n.follower.urgent }

// getStoreInterval returns how long log may be in the journal alone.
func (n *Node) getStoreInterval() time.Duration {
	if interval := lazyFlushInterval * time.Duration(n.log.GetLogCount()); interval < maxStoreInterval {
		return interval
	}
	// Logs that woke together, as after a restart, would otherwise all sync at once.
	return maxStoreInterval - time.Duration(uint64(n.log.GetID())%uint64(maxStoreInterval/2))
}

func (n *Node) isJournalShared() bool { return n.log.GetLogCount() > 1 }

// startDiskWork starts the next writes. A flush that had started before a new role may
// still include later log, and safety does not depend on the order.
func (n *Node) startDiskWork(now time.Time) {
	d := &n.disk
	if count := n.log.GetDiskProgress(); count != d.progressCount {
		d.progressCount, d.progressedAt = count, now
	}
	if d.identityStartedAt.IsZero() && n.identity != d.storedIdentity && !now.Before(d.identityRetryAt) {
		d.identityStartedAt = now
		n.startDiskRequest(n.newIdentityRequest())
	}
	isStoringRole := n.isStoringRole()
	if !isStoringRole || d.identityError == nil {
		d.roleRefusedSince = time.Time{}
	} else if d.roleRefusedSince.IsZero() {
		d.roleRefusedSince = now
	}
	switch isJournalIdle := d.journal.Journal == nil; {
	case n.halted || isStoringRole:
	case len(d.queue) > 0 && !d.isRecordingSaved: // A discard may remove the point that is being recorded.
		if d.write == nil && isJournalIdle {
			n.startWrite(now, d.queue[0])
			d.queue = d.queue[1:]
		}
	case !now.Before(d.flushRetryAt):
		if (d.isFlushRequested || d.isMarkRequested) && isJournalIdle && !d.isFlushBlocked && (d.write == nil || d.write.Kind == DiskStore) {
			n.startFlush(now)
		}
		n.startStore(now)
	}
}

// isStoringRole is true until the node has stored its member ID and roleEpoch. If its disk refuses that, a node that
// no commit waits for goes on. So does one on a full disk up to the term's start marker, which reads need.
func (n *Node) isStoringRole() bool {
	d := &n.disk
	if d.storedIdentity.getEpoch() >= d.roleEpoch && d.storedIdentity.Member == n.identity.Member {
		return false
	}
	if d.identityError == nil {
		return true
	}
	isAwaited := n.IsAwaited() || n.member != nil && n.GetConfiguration().IsInCommitSet(n.member.ID)
	return isAwaited && (!vfs.IsNoSpace(d.identityError) || n.hasUnflushedEntries())
}

// hasUnflushedEntries reports whether a flush would store log that follows the start marker of the last term.
func (n *Node) hasUnflushedEntries() bool {
	state := n.log.GetState()
	from := state.Durable.Position
	if len(state.Terms) > 0 {
		from = max(from, state.Terms[len(state.Terms)-1].Start.Position+record.HeaderSize)
	}
	return state.End.Position > from || n.primary != nil && !n.primary.sequencer.isBatchEmpty()
}

// getRoleRefusalDuration returns how long the disk has refused a role for which commits wait.
func (n *Node) getRoleRefusalDuration(now time.Time) time.Duration {
	if since := n.disk.roleRefusedSince; !since.IsZero() {
		return now.Sub(since)
	}
	return 0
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

// startSegmentWrite passes all appended log to write, which is a method of wal.Log.
func (n *Node) startSegmentWrite(now time.Time, request *DiskRequest, write func(*wal.Log, wal.Throttle) error) {
	d, complete := &n.disk, request.complete
	request.MayYield, d.writtenEnd = !n.IsAwaited(), n.log.GetState().End.Position
	kind := admission.WriteInBackground
	if request.IsUrgent {
		kind = admission.WriteToSegments
	}
	request.ticket = n.flushMeter.StartWrite(now, kind, request.ByteCount)
	request.run = func(disk *Disk) error { return write(disk.Log, request.Throttle) }
	request.complete = func(now time.Time, err error) {
		if duration := now.Sub(d.writeStartedAt); request.YieldTime > duration/2 {
			d.yieldingUntil = now.Add(rateMeterInterval + 2*duration)
		}
		complete(now, err)
	}
	n.startWrite(now, request)
}

// startFlush seals the open batch first, so whatever arrived during one flush goes into the next.
func (n *Node) startFlush(now time.Time) {
	d := &n.disk
	if n.primary != nil {
		n.primary.sealBatch(now)
	}
	unflushedBytes := n.getUnflushedBytes()
	isMarkRequested := d.isMarkRequested
	if d.isFlushRequested, d.isMarkRequested = false, false; unflushedBytes == 0 {
		if isMarkRequested && !n.startJournalWrite(now, 0) {
			d.storedAt = time.Time{} // The manifest can then take the saved point.
		}
		return
	}
	arrivalTime := now.Sub(d.flushStartedAt)
	isBulk := n.isBulk(now) || float64(unflushedBytes) > max(bulkBytes, bulkBytesPerSecond*arrivalTime.Seconds())
	isQuiet := n.isJournalShared() && unflushedBytes < writeBehindBytes
	// A disk that cannot take every byte twice must not build up a backlog.
	isBehind := d.write != nil && now.Sub(d.writeStartedAt) >= n.getStoreInterval()+maxStoreFlushes*d.flushTimes[0]
	if (n.IsAwaited() || isQuiet) && !isBulk && !isBehind && n.startJournalWrite(now, unflushedBytes) {
		return
	}
	if d.write != nil {
		d.isFlushRequested, d.isFlushBlocked = true, true
		return
	}
	d.flushStartedAt, d.storedAt = now, now
	n.startSegmentWrite(now, &DiskRequest{
		Kind: DiskFlush, IsUrgent: n.IsAwaited(), ByteCount: unflushedBytes,
		complete: func(now time.Time, err error) { n.finishFlush(now, now.Sub(d.writeStartedAt), err) },
	}, (*wal.Log).FlushThrottled)
}

// startJournalWrite reports whether the journal takes the log.
func (n *Node) startJournalWrite(now time.Time, byteCount int64) (isStarted bool) {
	d := &n.disk
	var saved ids.Point
	if !n.follower.isDiscarding {
		saved = n.saved
	}
	n.log.SetJournalSaved(saved)
	write := n.log.StartJournalWrite()
	if write == nil {
		return false
	}
	if durable := n.log.GetState().Durable; saved.Position > durable.Position {
		saved = durable
	}
	d.journal = DiskRequest{Kind: DiskJournal, IsUrgent: n.IsAwaited(), ByteCount: byteCount, Journal: write}
	d.journal.ticket = n.flushMeter.StartWrite(now, admission.WriteToJournal, byteCount)
	d.flushStartedAt, d.journaledAt, d.journaledSaved = now, now, saved
	n.startDiskRequest(&d.journal)
	return true
}

// isStoreDue is for a log of which the segments lack journaledBytes.
func (n *Node) isStoreDue(now time.Time, state *wal.State, journaledBytes int64) bool {
	age := now.Sub(n.disk.storedAt)
	// Short segments of a busy log are stored together. Each then takes two syncs instead of four.
	hasFinishedSegment := state.Stored.Position <= state.LastCheckpoint.Position && (age >= lazyFlushInterval || !n.isJournalShared())
	return journaledBytes >= lazyFlushBytes || age >= n.getStoreInterval() || hasFinishedSegment || n.log.IsJournalSpaceNeeded()
}

// startStore does the writes of the segments that nothing has requested.
func (n *Node) startStore(now time.Time) {
	d := &n.disk
	if d.write != nil {
		return
	}
	state := n.log.GetState()
	journaledBytes := measureDistance(state.Stored.Position, state.Durable.Position)
	if journaledBytes == 0 {
		d.storedAt = now
	}
	d.writtenEnd = min(max(d.writtenEnd, state.Stored.Position), state.End.Position) // The log may have been replaced.
	switch unwrittenBytes := measureDistance(d.writtenEnd, state.End.Position); {
	case journaledBytes > 0 && n.isStoreDue(now, &state, journaledBytes):
		d.storedAt = now
		n.startSegmentWrite(now, &DiskRequest{Kind: DiskStore, ByteCount: unwrittenBytes, complete: n.finishWrite}, (*wal.Log).FlushThrottled)
	case n.isWriteBehindDue(state.End.Position):
		stored := state.Stored
		n.startSegmentWrite(now, &DiskRequest{Kind: DiskStore, ByteCount: unwrittenBytes, complete: func(now time.Time, err error) {
			if err != nil || n.log.GetState().Stored != stored { // Otherwise there is nothing to acknowledge.
				n.finishWrite(now, err)
			}
		}}, (*wal.Log).WriteBehind)
	}
}

// isWriteBehindDue staggers the members, which all get the same log at the same time. On a
// shared disk their writes would otherwise queue together before a commit's.
func (n *Node) isWriteBehindDue(end ids.Position) bool {
	if n.isJournalShared() && n.identity.Configuration != nil && n.getPolicy().SegmentBytes <= lazyFlushBytes {
		return false // It would sync at the end of each segment.
	}
	interval := ids.Position(min(writeBehindBytes, n.creditBytes/8))
	phase := interval * ids.Position(bits.Reverse8(uint8(n.identity.Member))) >> 8 // Consecutive IDs end up far apart.
	return (n.disk.writtenEnd+phase)/interval < (end+phase)/interval
}

func (n *Node) finishFlush(now time.Time, duration time.Duration, err error) {
	n.disk.flushTimes = [2]time.Duration{duration, n.disk.flushTimes[0]}
	n.finishWrite(now, err)
}

func (n *Node) finishWrite(now time.Time, err error) {
	if errors.Is(err, wal.ErrNoSpace) {
		if now.Sub(n.disk.flushRetryAt) > time.Second {
			n.logger.Error("cannot flush the log until there is space", "error", err)
		}
		n.disk.isFlushRequested, n.disk.flushRetryAt, n.disk.storedAt = true, now.Add(flushRetryDelay), time.Time{}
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
		n.follower.recordDiskReplacement()
		if n.follower.offer.To > 0 {
			n.reviewCatchUp(now)
		}
	}
}

func (n *Node) getUnflushedBytes() int64 {
	state := n.log.GetState()
	return measureDistance(state.Durable.Position, state.End.Position)
}

// getWriteDuration returns how long log has waited for the disk's current write.
func (n *Node) getWriteDuration(now time.Time) time.Duration {
	switch d := &n.disk; {
	case !d.roleRefusedSince.IsZero():
		return n.getRoleRefusalDuration(now)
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
// A request may take many flushes, and wait for those of others, so only the time without progress counts.
func (n *Node) getOldestWriteDuration(now time.Time) (duration time.Duration) {
	if refused := n.getRoleRefusalDuration(now); refused > 0 || n.log.GetDiskProgress() != n.disk.progressCount {
		return refused
	}
	if d := &n.disk; d.write != nil {
		duration = now.Sub(d.writeStartedAt)
	}
	if startedAt := n.disk.identityStartedAt; !startedAt.IsZero() {
		duration = max(duration, now.Sub(startedAt))
	}
	return min(max(duration, n.getWriteDuration(now)), now.Sub(n.disk.progressedAt))
}

// IsFlushAwaited reports whether anything waits for the flush in progress, which must then
// stop yielding to other users of the disk.
func (n *Node) IsFlushAwaited() bool {
	d := &n.disk
	return d.write != nil && d.write.MayYield && (len(d.queue) > 0 || n.IsAwaited() || n.log.IsJournalSpaceNeeded())
}
