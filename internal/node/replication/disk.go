package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// identityRetryDelay follows a failure to store the identity.
	identityRetryDelay = time.Second
)

// Log is the part of a wal.Log that is in memory. It is all that a replica can
// call, so no event waits for a disk.
type Log interface {
	history.Log
	GetID() ids.LogID
	GetSaved() ids.Point
	GetDamage() (from, to ids.Position, found bool)
	HasUncertainTerms() bool
	FindUncertainTerms() (exactEnd ids.Point, isUncertain bool)
	ListTornTails() []wal.TornTail
	DismissTornTails()
	ListDivergedQuarantines() []string
	GetDiskProgress() uint64
	HasLargerLog() bool
	GetMaintenanceError() error
	IsCached(position ids.Position) bool
	ExtendCache(byteCount int64)
	Append(batches []byte) error
	AppendSplit(head, tail []byte) error
	GetLogCount() int
	SetJournalSaved(saved ids.Point)
	StartJournalWrite() *wal.JournalWrite
	IsJournalSpaceNeeded() bool
	FindSegmentAfter(position ids.Position) (start ids.Point, isFound bool)
	FindLastDetached() (last ids.Range, lastTerm ids.Term, isFound bool)
	CheckDetached(terms record.TermHistory, limit ids.Position) (hasDiverged, exceedsLimit bool)
}

// Disk is the storage of one replica. Only its host has it.
type Disk struct {
	Log        *wal.Log
	Identities *IdentityFile
	Archive    archive.Access
}

// DiskRequestKind says what a DiskRequest does, so that a host can schedule it.
type DiskRequestKind uint8

// At most one of the first four kinds is in progress at a time. DiskJournal runs beside DiskStore only.
const (
	// DiskFlush makes log durable in the segments, and DiskStore writes log there that nothing waits for.
	DiskFlush DiskRequestKind = iota
	DiskStore
	DiskDiscard
	DiskRepair
	DiskJournal
	DiskStoreIdentity
	DiskRecordSaved
	DiskAdopt
	// DiskPrepareRepair writes most of a repair beside the flushes, and takes a Throttle.
	DiskPrepareRepair
	DiskRead
	// DiskReplay reads up to a segment. A host limits how many run at once.
	DiskReplay
	// DiskVerify reads log in the background, to find damage.
	DiskVerify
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

	// Journal is the write of a DiskJournal. A host of several replicas orders and joins those itself, and does not call Execute.
	Journal *wal.JournalWrite
	// MayYield is set for a write of the segments on a node that no commit waits for.
	MayYield bool
	// Throttle may be set by the host for a DiskVerify, and for a write of the segments, which then waits for YieldTime in all.
	Throttle  wal.Throttle
	YieldTime time.Duration

	// Err is the result of Execute.
	Err error

	// ticket is zero unless the request writes log.
	ticket admission.WriteTicket
	// run must not use the replica. complete is an event of the replica.
	run      func(*Disk) error
	complete func(now time.Time, err error)
}

// Execute blocks until the disk has done the work.
func (r *DiskRequest) Execute(disk *Disk) {
	if r.Journal != nil {
		r.Err = r.Journal.Execute()
	} else {
		r.Err = r.run(disk)
	}
}

// HandleDiskCompletion reports that request was executed.
func (n *Node) HandleDiskCompletion(now time.Time, request *DiskRequest) {
	var lateBytes int64
	if request.Kind == DiskFlush && !n.halted {
		lateBytes = measureDistance(n.disk.writtenEnd, n.log.GetState().Durable.Position)
	}
	n.flushMeter.FinishWrite(now, request.ticket, lateBytes)
	if n.disk.requestCount--; n.halted {
		return
	}
	n.startEvent(now)
	if request.Kind == DiskJournal {
		n.disk.journal.Journal = nil
		n.finishFlush(now, now.Sub(n.disk.flushStartedAt), request.Err)
		return
	}
	if request == n.disk.write {
		n.disk.write, n.disk.isFlushBlocked = nil, false
	}
	request.complete(now, request.Err)
}

// diskState orders the requests that change stored log.
type diskState struct {
	// requestCount is the number of requests of any kind that have not completed.
	requestCount int
	// write is the one in progress since writeStartedAt, or nil.
	write          *DiskRequest
	writeStartedAt time.Time
	// journal is in progress while it has a write. It, or the last DiskFlush, started at flushStartedAt.
	journal        DiskRequest
	flushStartedAt time.Time
	// isFlushBlocked is true if the journal has refused the log, which therefore waits for write to end.
	isFlushBlocked bool
	// storedAt is when the segments last had all durable log, or began to get it.
	storedAt time.Time
	// writtenEnd is the end of the log when the last write of the segments began.
	writtenEnd ids.Position
	// queue holds the discards and repairs that wait for it.
	queue []*DiskRequest

	// flushTimes holds the durations of the last flushes, newest first.
	flushTimes       [2]time.Duration
	isFlushRequested bool
	flushRetryAt     time.Time

	// progressCount is the result of GetDiskProgress since progressedAt.
	progressCount uint64
	progressedAt  time.Time

	// yieldingUntil is in the future if a recent flush mostly waited for its throttle.
	yieldingUntil time.Time

	storedIdentity Identity
	// roleEpoch is the last epoch for which isRoleChange was true.
	roleEpoch ids.Epoch
	// identityStartedAt is zero unless the identity is being stored, and identityRetryAt unless that failed.
	identityStartedAt, identityRetryAt time.Time
	// identityError is the result of the last attempt.
	identityError error
	// roleRefusedSince is zero unless commits wait for a role whose storage has failed.
	roleRefusedSince time.Time

	isRecordingSaved bool
	savedStorage     timer
	// journaledSaved is the saved point in the last journal write, which started at journaledAt.
	journaledSaved ids.Point
	journaledAt    time.Time
	// isMarkRequested is true while the saved point waits for a journal write.
	isMarkRequested bool
	// idleMarkPoint is the saved point for which requestIdleMark last did so.
	idleMarkPoint ids.Point
}

// HasDiskRequests reports whether a request has not completed. A stopped node starts no other.
func (n *Node) HasDiskRequests() bool { return n.disk.requestCount > 0 }

func (n *Node) startDiskRequest(request *DiskRequest) {
	if !n.halted || request.Journal != nil { // The ring has space reserved for that.
		n.disk.requestCount++
		n.ready.DiskRequests = append(n.ready.DiskRequests, request)
	}
}

// newIdentityRequest only retries after a failure. A node with a full disk must
// still follow the epoch that frees its log.
func (n *Node) newIdentityRequest() *DiskRequest {
	identity, stored := n.identity, &n.disk.storedIdentity
	// The ledger changes so often that it would use up the ballast.
	isEssential := identity.getEpoch() != stored.getEpoch() || identity.Member != stored.Member
	return &DiskRequest{
		Kind: DiskStoreIdentity, IsUrgent: n.isStoringRole(),
		run: func(disk *Disk) error {
			store := func() error { return disk.Identities.StoreIdentity(disk.Log.GetID(), identity) }
			if isEssential {
				return disk.Log.RunEssentialWrite(store)
			}
			return store()
		},
		complete: func(now time.Time, err error) {
			if n.disk.identityStartedAt, n.disk.identityError = (time.Time{}), err; err != nil {
				n.logger.Error("cannot store the configuration", "error", err)
				n.disk.identityRetryAt = now.Add(identityRetryDelay)
				return
			}
			fenceEpoch := n.getStoredFenceEpoch()
			if n.disk.storedIdentity, n.disk.identityRetryAt = identity, (time.Time{}); n.getStoredFenceEpoch() != fenceEpoch {
				n.reportHolding() // A takeover waits for it.
			}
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
