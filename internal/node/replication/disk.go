package replication

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// flushRetryDelay follows a flush that found the disk full.
	flushRetryDelay = 100 * time.Millisecond
	// identityRetryDelay follows a failure to store the identity.
	identityRetryDelay = time.Second
)

// Log is the part of a wal.Log that is in memory. It is all that a replica can
// call, so no event waits for a disk.
type Log interface {
	GetState() wal.State
	GetSaved() ids.Point
	GetFreeBytes() int64
	GetDamage() (from, to ids.Position, found bool)
	GetDamageAfter(position ids.Position) (from, to ids.Position, found bool)
	HasUncertainTerms() bool
	Append(batches []byte) error
	AppendSplit(head, tail []byte) error
	Release(before ids.Position)
	FindSegmentAfter(position ids.Position) (start ids.Point, isFound bool)
	FindSegmentStart(position ids.Position) ids.Point
	FindReleaseLimit(offset ids.Offset) ids.Position
	FindAgeLimit(cutoff time.Time) ids.Position
	ListDetached() []ids.Range
	ListIntactRanges(limit ids.Position) []ids.Range
	CheckDetached(terms record.TermHistory, limit ids.Position) (hasDiverged, exceedsLimit bool)
}

// Disk is the storage of one replica. Only its host has it.
type Disk struct {
	Log *wal.Log
	// FS and Directory hold the identity.
	FS        vfs.FS
	Directory string
	Archive   archive.Access
}

// DiskRequestKind says what a DiskRequest does, so that a host can schedule it.
type DiskRequestKind uint8

// At most one of the first three kinds is in progress at a time.
const (
	DiskFlush DiskRequestKind = iota
	DiskDiscard
	DiskRepair
	DiskStoreIdentity
	DiskRecordSaved
	DiskAdopt
	DiskRead
	// DiskArchive uses the archive's store, and may take minutes.
	DiskArchive
)

// DiskRequest is work that waits for a disk. The host calls Execute on any
// goroutine, and then passes the request to HandleDiskCompletion.
type DiskRequest struct {
	Kind DiskRequestKind
	// IsUrgent is set if a write waits for the request.
	IsUrgent bool
	// ByteCount is the size of a flush when it was requested.
	ByteCount int64

	// Throttle may be set by the host for a flush that is not urgent, which then waits for YieldTime in all.
	Throttle  wal.Throttle
	YieldTime time.Duration

	// Err is the result of Execute.
	Err error

	// run must not use the replica. complete is an event of the replica.
	run      func(*Disk) error
	complete func(now time.Time, err error)
}

// Execute blocks until the disk has done the work.
func (r *DiskRequest) Execute(disk *Disk) { r.Err = r.run(disk) }

// HandleDiskCompletion reports that request was executed.
func (n *Node) HandleDiskCompletion(now time.Time, request *DiskRequest) {
	if request == n.disk.write {
		n.disk.write = nil
	}
	request.complete(now, request.Err)
}

// diskState orders the requests that change stored log.
type diskState struct {
	// write is the one in progress since writeStartedAt, or nil.
	write          *DiskRequest
	writeStartedAt time.Time
	// queue holds the discards and repairs that wait for it.
	queue []*DiskRequest

	// flushTimes holds the durations of the last flushes, newest first.
	flushTimes       [2]time.Duration
	isFlushRequested bool
	flushRetryAt     time.Time

	// yieldingUntil is in the future if a recent flush mostly waited for its throttle.
	yieldingUntil time.Time

	storedIdentity Identity
	// identityStartedAt is zero unless the identity is being stored, and identityRetryAt unless that failed.
	identityStartedAt, identityRetryAt time.Time

	isRecordingSaved bool
	savedStorage     timer
}

func (n *Node) requestFlush() { n.disk.isFlushRequested = true }

func (n *Node) startDiskRequest(request *DiskRequest) {
	n.ready.DiskRequests = append(n.ready.DiskRequests, request)
}

// startDiskWork starts the next write. It waits for a new epoch to be stored. A flush that
// had already started may still include later log, and safety does not depend on the order.
func (n *Node) startDiskWork(now time.Time) {
	d := &n.disk
	if d.identityStartedAt.IsZero() && n.identity != d.storedIdentity && !now.Before(d.identityRetryAt) {
		d.identityStartedAt = now
		n.startDiskRequest(n.newIdentityRequest())
	}
	switch {
	case d.write != nil || n.halted || n.getStoredEpoch() < n.getEpoch():
		return
	case len(d.queue) > 0 && !d.isRecordingSaved: // A discard may remove the point that is being recorded.
		d.write, d.queue = d.queue[0], d.queue[1:]
	case d.isFlushRequested && !now.Before(d.flushRetryAt):
		d.write = n.newFlushRequest(now)
	}
	if d.write != nil {
		d.writeStartedAt = now
		n.startDiskRequest(d.write)
	}
}

// newFlushRequest seals the open batch first, so whatever arrived during one flush
// goes into the next. It returns nil if all log is durable.
func (n *Node) newFlushRequest(now time.Time) *DiskRequest {
	n.disk.isFlushRequested = false
	if n.primary != nil {
		n.primary.sealBatch(now)
	}
	unflushedBytes := n.getUnflushedBytes()
	if unflushedBytes == 0 {
		return nil
	}
	request := &DiskRequest{Kind: DiskFlush, IsUrgent: n.primary != nil || n.follower.urgent, ByteCount: unflushedBytes}
	request.run = func(disk *Disk) error { return disk.Log.FlushThrottled(request.Throttle) }
	request.complete = func(now time.Time, err error) {
		if duration := now.Sub(n.disk.writeStartedAt); request.YieldTime > duration/2 {
			n.disk.yieldingUntil = now.Add(rateMeterInterval + 2*duration)
		}
		n.finishFlush(now, err)
	}
	return request
}

func (n *Node) finishFlush(now time.Time, err error) {
	n.disk.flushTimes = [2]time.Duration{now.Sub(n.disk.writeStartedAt), n.disk.flushTimes[0]}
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

// newIdentityRequest only retries after a failure. A node with a full disk must
// still follow the epoch that frees its log.
func (n *Node) newIdentityRequest() *DiskRequest {
	identity := n.identity
	return &DiskRequest{
		Kind: DiskStoreIdentity, IsUrgent: n.getStoredEpoch() < n.getEpoch(),
		run: func(disk *Disk) error { return StoreIdentity(disk.FS, disk.Directory, identity) },
		complete: func(now time.Time, err error) {
			if n.disk.identityStartedAt = (time.Time{}); err != nil {
				n.logger.Error("cannot store the configuration", "error", err)
				n.disk.identityRetryAt = now.Add(identityRetryDelay)
				return
			}
			n.disk.storedIdentity, n.disk.identityRetryAt = identity, time.Time{}
		},
	}
}

// getStoredEpoch returns the epoch that the node would know after a restart,
// or the current one while its disk refuses that.
func (n *Node) getStoredEpoch() ids.Epoch {
	if !n.disk.identityRetryAt.IsZero() {
		return n.getEpoch()
	}
	return n.disk.storedIdentity.getEpoch()
}

// recordSavedPoint stores what lets recovery tell damage from a torn tail.
func (n *Node) recordSavedPoint(now time.Time) {
	d, saved := &n.disk, n.saved
	if d.isRecordingSaved || len(d.queue) > 0 || n.follower.isDiscarding || saved == n.log.GetSaved() || !d.savedStorage.fire(now, n.savedPointInterval) {
		return
	}
	d.isRecordingSaved = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskRecordSaved,
		run:  func(disk *Disk) error { return disk.Log.RecordSaved(saved) },
		complete: func(_ time.Time, err error) {
			if d.isRecordingSaved = false; err != nil {
				n.logger.Error("cannot store the saved offset", "offset", saved.Offset, "error", err)
			}
		},
	})
}

func (n *Node) getUnflushedBytes() int64 {
	state := n.log.GetState()
	return measureDistance(state.Durable.Position, state.End.Position)
}

// getWriteDuration returns how long the disk has been busy with its current write.
func (n *Node) getWriteDuration(now time.Time) time.Duration {
	switch d := &n.disk; {
	case d.write != nil:
		return now.Sub(d.writeStartedAt)
	case !d.identityStartedAt.IsZero():
		return now.Sub(d.identityStartedAt)
	default:
		return 0
	}
}
