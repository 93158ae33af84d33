package archive

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// SegmentFinder is the part of a Source that does no I/O. Its methods are those of wal.Log.
type SegmentFinder interface {
	ListIntactRanges(limit ids.Position) []ids.Range
	FindSegment(position ids.Position) (bounds ids.Range, isFound bool)
	FindSegmentStart(position ids.Position) ids.Point
	FindReleaseLimit(offset ids.Offset) ids.Position
	IsCached(position ids.Position) bool
}

// Source is the local log.
type Source interface {
	SegmentFinder
	// Read is wal.Log.Read.
	Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error)
}

// Task is what an Uploader knows of the cluster during one call.
type Task struct {
	Branch Branch
	// Description is that of the log's record at Epoch.
	Description Description
	Epoch       ids.Epoch
	// KeyID, if it is set, encrypts the new segments.
	KeyID topology.ArchiveKeyID
	// Saved is the end of the local log that is saved, and so is on Branch.
	Saved ids.Position
	// Absent is saved log that no holder can supply, so the log before it is as complete as it gets.
	Absent ids.RangeSet
	// Unavailable is saved log that only a silent holder or an unreadable object may have.
	Unavailable ids.RangeSet
	// Unowed is log that was released before the windows that now cover it were set.
	Unowed ids.RangeSet
	// StartOffset, InitialOffset, Released and ReleaseEpoch are those of topology.Archive.
	InitialOffset *ids.Offset
	StartOffset   ids.Offset
	Released      ids.RangeSet
	ReleaseEpoch  ids.Epoch
	// NodeTrimOffset is a trim that the local log, which ends at EndOffset, justifies. Only that of Branch hides archived records.
	NodeTrimOffset, EndOffset ids.Offset
	// KeepsUntilTrim is true if a window is until_trim. A trim then allows an expiry only once the archive has recorded it.
	KeepsUntilTrim bool
	// WriterFence is that of the configuration.
	WriterFence topology.WriterFence
	// ForcedTerm is the last term that an override began, or 0.
	ForcedTerm ids.Term
	// MaxAge, if positive, expires the segments that are older and end by KeepFrom.
	MaxAge   time.Duration
	KeepFrom ids.Position
	// If ExpiresByBackups is true, BackupReview.KeepOffset takes the place of the segments' age.
	ExpiresByBackups bool
	KeepOffset       ids.Offset
	// Suspects and Recheck are those of wire.ArchiveOrder.
	Suspects wire.ArchiveSuspects
	Recheck  wire.ArchiveRecheck
	// AuditInterval is the period at which the store is compared with what it should have.
	AuditInterval time.Duration
	// DefersPeriodicWork postpones what NeedsTurn reports. ForcesAudit makes the audit due, however recent the last one is.
	DefersPeriodicWork, ForcesAudit bool
	Now                             time.Time
	// ReadClock times the reads of the source.
	ReadClock func() time.Time
}

func (t *Task) getRelease() topology.ArchiveRelease {
	return topology.ArchiveRelease{Offset: t.StartOffset, Ranges: t.Released, InitialOffset: t.InitialOffset}
}

// listLocalRanges returns the finished segments that source has intact. Until the checkpoint after
// a segment is saved, a successor may extend that segment.
func (t *Task) listLocalRanges(source SegmentFinder) ids.RangeSet {
	return ids.NewRangeSet(source.ListIntactRanges(max(t.Saved, 1) - 1)...)
}

// Uploader keeps one branch of one log in the store: it adds new segments, stores again whatever
// is lost, and expires old ones. Every method but HasWork, NeedsTurn and IsAuditDeferred may overlap a call of Advance.
type Uploader struct {
	inventory
	audit   auditState
	recheck recheckState
	// settled and releaseEpoch are those of wire.ArchiveExtent, as of the last pass without an error.
	settled      ids.RangeSet
	releaseEpoch ids.Epoch
	// known is the extent of an earlier uploader, or nil.
	known *wire.ArchiveExtent
	// start and gaps are the archive's claim. They are valid once isSurveyed, which any error clears.
	start      start
	gaps       []Gap
	isSurveyed bool
	// cancellations holds the Gap.getCancellationName of each gap that any uploader has replaced.
	cancellations []string
	// branch is the last that was stored.
	branch branchName
	// hasStoredFence is the last Task.WriterFence.IsSet that was compared with the store.
	hasStoredFence bool
	fenceEpoch     atomic.Uint64
	// pendingTrim waits for the log that justifies it.
	pendingTrim pendingTrim
	// storedTrim is the offset of the store's last trim. isStoreFull is true once the current pass has met ErrFull.
	storedTrim  ids.Offset
	isStoreFull bool
	// description is the last that was compared with the store, and catalogEntry the entry that has it, if any.
	description  Description
	catalogEntry CatalogEntry
	// blocked is log that cannot be uploaded until the next audit, and unfinished until then or until the log after it is local.
	blocked, unfinished ids.RangeSet
	fork                *wire.ArchiveRange
	duplicateCount      int
	expiredAt           time.Time
	expiryError         error
	// finishedLimits are those of the last expiry that has left nothing to do.
	finishedLimits expiryLimits

	staging  staging
	extent   atomic.Pointer[wire.ArchiveExtent]
	progress atomic.Uint64
	// lossCount counts the audits that have found log lost or unreadable.
	lossCount atomic.Uint64
	isStopped atomic.Bool
}

// NewUploader returns an Uploader that reports the old log of known, which may be nil, until it has listed that itself.
func NewUploader(known *wire.ArchiveExtent) *Uploader {
	u := &Uploader{known: known}
	if known != nil {
		u.listed, u.inherited, u.cold = known.GetListed(), known.Inherited, known.Cold
		u.audit.ordered, u.audit.checked = known.Checked, known.Checked
		u.start.expired, u.recheck.finished = known.Expired, known.Rechecked
		u.audit.isComplete, u.audit.isStartKnown, u.staging.claimedEnd = !known.IsPartial, true, known.End.Position
	}
	return u
}

// GetExtent returns nil until an audit has ended, and the store has then taken a segment, failed, needed none, or lost one. It returns the same pointer while nothing changes.
func (u *Uploader) GetExtent() *wire.ArchiveExtent { return u.extent.Load() }

// Stop makes uploads fail from now on, so that they do not race those of the next uploader.
func (u *Uploader) Stop() {
	u.isStopped.Store(true)
	u.staging.abortSegments(ids.UnboundedPoint.Position)
}

// GetProgress returns a number that grows while the store answers.
func (u *Uploader) GetProgress() uint64 { return u.progress.Load() }

func (u *Uploader) observeProgress(ctx context.Context) context.Context {
	return observeProgress(ctx, func() { u.progress.Add(1) })
}

// HasWork reports whether Advance is due.
func (u *Uploader) HasWork(source SegmentFinder, task *Task) bool {
	return u.isAuditDue(task) || u.isExpiryDue(task) ||
		u.releaseEpoch != task.ReleaseEpoch || len(u.listDueRechecks(task)) > 0 ||
		len(u.listUploads(source, task)) > 0 || len(u.listCopies()) > 0
}

// NeedsTurn reports whether an audit or an expiry is due only because time has passed, in a log that is idle and intact.
func (u *Uploader) NeedsTurn(task *Task) bool {
	granted, deferred := *task, *task
	granted.DefersPeriodicWork, deferred.DefersPeriodicWork = false, true
	return u.isAuditDue(&granted) != u.isAuditDue(&deferred) || u.isExpiryDue(&granted) != u.isExpiryDue(&deferred)
}

// IsAuditDeferred reports whether an audit would be due without task.DefersPeriodicWork, and is not with it.
func (u *Uploader) IsAuditDeferred(task *Task) bool {
	granted := *task
	granted.DefersPeriodicWork = false
	return u.isAuditDue(&granted) && !u.isAuditDue(task)
}

// isDeferred is false for a log that has uploaded since its last audit, since the nodes are about to release those segments.
func (u *Uploader) isDeferred(task *Task) bool {
	return task.DefersPeriodicWork && !u.audit.hasNewSegment && len(u.blocked)+len(u.unfinished) == 0
}

// GetLossCount returns a number that grows when an audit finds that the store has lost log.
func (u *Uploader) GetLossCount() uint64 { return u.lossCount.Load() }

// Advance does a bounded part of each kind of work.
func (u *Uploader) Advance(ctx context.Context, a *Archive, source Source, task *Task) (err error) {
	defer func() { u.isSurveyed = err == nil }()
	ctx, u.isStoreFull = u.observeProgress(ctx), false
	l := a.GetLog(task.Branch.Terms)
	for _, step := range []func(context.Context, *Log, Source, *Task) error{
		u.auditStore, u.recordGaps, u.uploadSegments, u.recordGaps, u.expireSegments, u.copyInherited, u.runRecheck,
	} {
		if err := step(ctx, l, source, task); err != nil {
			if u.isStoreFull = errors.Is(err, ErrFull); u.isStoreFull && u.audit.isStartKnown {
				if u.isExpiryDue(task) || len(u.listDueRechecks(task)) > 0 {
					_, _ = u.runRecheck(ctx, l, source, task), u.expireSegments(ctx, l, source, task) // They never fail.
					u.publishExtent(source, task)
				}
			}
			// Without an extent, the primary counts on the ledger's account, whose objects may be gone.
			if u.GetExtent() == nil && !u.audit.auditedAt.IsZero() {
				u.publishExtent(source, task)
			}
			return err
		}
	}
	u.settled, u.releaseEpoch = u.findSettled(task), task.ReleaseEpoch
	u.publishExtent(source, task)
	return nil
}

func (u *Uploader) getClaimed() ids.RangeSet {
	return (&Claim{u.start.expired, u.gaps}).GetRanges()
}

// listHoles returns the claimed log that is not in present, and is not merely yet to be uploaded.
func (u *Uploader) listHoles(present ids.RangeSet, source SegmentFinder, task *Task) ids.RangeSet {
	if !u.audit.isComplete {
		return nil
	}
	end := u.listed.GetEnd()
	older := u.listOlderLog(source, task)
	local := task.listLocalRanges(source).Subtract(older)
	if len(local) > 0 && local.GetFirst().Position > end.Position {
		end = local.GetFirst()
	} else if older.GetEnd().Position > end.Position {
		end = older.GetEnd()
	}
	if first := source.FindSegmentStart(0); len(local) == 0 && first.Position > end.Position { // An idle log may have no finished segment.
		end = first
	}
	return ids.NewRangeSet(ids.Range{End: end}).Intersect(u.getClaimed()).Subtract(present)
}

// recordGaps stores the gaps of Task.Released, for readers without a cluster.
func (u *Uploader) recordGaps(ctx context.Context, l *Log, source Source, task *Task) error {
	for _, hole := range task.getRelease().SelectGaps(u.listHoles(u.listed.Subtract(u.getUnreadable(ErrDamaged)), source, task)) {
		if err := u.recordGap(ctx, l, hole, task.Now); err != nil {
			return err
		}
	}
	return nil
}

// findSettled returns the part of Task.Released that can no longer become a gap.
func (u *Uploader) findSettled(task *Task) ids.RangeSet {
	if !u.audit.isComplete || u.audit.isUrgent {
		return nil
	}
	present := u.listed.Subtract(u.getUnreadable(ErrDamaged)).Subtract(u.audit.unchecked)
	open := task.Released.Intersect(u.getClaimed()).Subtract(present)
	return task.Released.Subtract(slices.DeleteFunc(open, func(r ids.Range) bool { return r.First.Offset >= task.StartOffset }))
}

func (u *Uploader) recordGap(ctx context.Context, l *Log, hole ids.Range, recordedAt time.Time) error {
	gap := Gap{From: hole.First, To: hole.End, RecordedAt: recordedAt.UTC(), Term: l.terms.FindTermBefore(hole.End.Position + 1)}
	err := l.writeGap(ctx, gap, u.cancellations)
	if err == nil {
		u.gaps = append(u.gaps, gap)
	}
	return err
}

// shrinkGaps claims the log of a gap that the store has after all, so that its loss is reported.
func (u *Uploader) shrinkGaps(ctx context.Context, l *Log, source Source, task *Task) error {
	if u.audit.isUrgent { // Until the listing ends, the inventory may have objects that are gone.
		return nil
	}
	canceledCount := len(u.cancellations)
	for _, gap := range slices.Clone(u.gaps) {
		filled := u.findFilled(gap, task.getRelease())
		if len(filled) == 0 {
			continue
		}
		if uploads := slices.Concat(u.listUploads(source, task), u.listOlderUploads(source, task)); len(gap.getRanges().Intersect(ids.NewRangeSet(uploads...))) > 0 {
			continue // Each of them would cost another record.
		}
		for _, rest := range gap.getRanges().Subtract(filled) {
			if slices.ContainsFunc(u.gaps, func(other Gap) bool { return other.From == rest.First && other.To == rest.End }) {
				continue
			}
			if err := u.recordGap(ctx, l, rest, gap.RecordedAt); err != nil {
				return err
			}
		}
		_ = l.archive.store.Delete(ctx, gap.getKey(l)) // storeGaps cancels a record that stays.
		u.cancellations = append(u.cancellations, gap.getCancellationName())
	}
	if len(u.cancellations) == canceledCount {
		return nil
	}
	return u.storeGaps(ctx, l, false)
}

// findFilled returns the readable log in gap. Each range has a record, so that what remains of gap gets other keys.
// An inherited object counts only once it is copied, since the markers of its ancestor are not inherited.
func (u *Uploader) findFilled(gap Gap, release topology.ArchiveRelease) ids.RangeSet {
	filled := gap.getRanges().Intersect(u.getReadable()).Subtract(u.audit.unchecked).Subtract(u.inherited).SelectRecords()
	if gap.From.Position == 0 { // The log before the archive's start stays one gap, since any other counts as given up.
		return slices.DeleteFunc(filled, func(r ids.Range) bool {
			return r.End.Position < gap.To.Position && !release.IsGivenUp(ids.Range{End: r.End})
		})
	}
	return filled
}

func (u *Uploader) replaceStart(ctx context.Context, l *Log, next start) error {
	if err := ignoreExisting(writeDocument(ctx, l.archive.store, next.getKey(l), struct{}{})); err != nil {
		return err
	}
	if previous := u.start; previous != next {
		u.start = next
		_ = l.archive.store.Delete(ctx, previous.getKey(l)) // One that stays sorts later, and is never read.
	}
	return nil
}

func (u *Uploader) publishExtent(source SegmentFinder, task *Task) {
	claimed, damaged, unchecked := u.getClaimed(), u.getUnreadable(ErrDamaged), u.audit.unchecked.Intersect(u.listed)
	inherited := u.inherited.Intersect(u.listed).Intersect(claimed).Union(u.listUncopiedLog()) // An inherited gap may have readable objects.
	extent := wire.ArchiveExtent{
		Ranges: u.getReadable().Subtract(damaged).Subtract(unchecked), Expired: u.start.expired, IsPartial: !u.audit.isComplete,
		Missing: u.listHoles(u.listed, source, task), Damaged: damaged.Intersect(claimed), Cold: u.getUnreadable(ErrCold).Intersect(claimed),
		Unchecked: unchecked.Intersect(claimed), Inherited: inherited, Fork: u.fork, DuplicateCount: u.duplicateCount,
		Settled: u.settled, ReleaseEpoch: u.releaseEpoch, Rechecked: u.recheck.finished,
	}
	if extent.Refused, extent.Checked = u.getRefused().Intersect(extent.Damaged), u.audit.checked; u.last != nil {
		extent.First, extent.End, extent.EndTime = u.listed.GetFirst(), u.last.End, time.Unix(0, u.last.UnixNano).UTC()
	}
	var givenUp ids.RangeSet
	for _, gap := range u.gaps {
		if task.getRelease().IsGivenUp(ids.Range{First: gap.From, End: gap.To}) {
			givenUp = givenUp.Union(gap.getRanges().Subtract(extent.Ranges))
		}
	}
	for _, gap := range u.gaps {
		if open := gap.getRanges().Subtract(extent.Ranges); len(open) > 0 && (extent.Gap == nil || !gap.RecordedAt.Before(extent.Gap.Time)) {
			if joined, isFound := givenUp.Find(open.GetFirst().Position); isFound {
				open = open.Union(ids.RangeSet{joined})
			}
			extent.Gap = &wire.ArchiveRange{First: open.GetFirst(), End: open.GetEnd(), Time: gap.RecordedAt}
		}
	}
	if u.expiryError != nil && task.MaxAge > 0 {
		extent.ExpiryFailure = u.expiryError.Error()
	}
	if released := extent.ApplyRelease(task.Now, task.getRelease()); !reflect.DeepEqual(released, u.GetExtent()) {
		u.extent.Store(released)
	}
}
