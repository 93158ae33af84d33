package archiver

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// maxStagingCount lets one segment be read while the previous one is on its way.
const maxStagingCount = 2

const (
	// maxSuspectCount bounds a report. Further failed reads are merged into one range.
	maxSuspectCount = 128
	// suspectQueueLength bounds the failed reads between two calls of TakeJobs.
	suspectQueueLength = 1024
)

// Job is work that waits for the store. The host calls Run on any goroutine, and then Complete as an event of the Worker.
type Job struct {
	Run      func(*archive.Access) error
	Complete func(now time.Time, err error)
}

// Local is the state of a Worker's node.
type Local struct {
	Configuration *topology.Configuration
	Log           archive.SegmentFinder
	// Saved, Absent and Unavailable are those of archive.Task.
	Saved               ids.Position
	Absent, Unavailable ids.RangeSet
	// TrimOffset and EndOffset are NodeTrimOffset and EndOffset of archive.Task.
	TrimOffset, EndOffset ids.Offset
	// Fingerprint is the last result of Worker.GetFingerprint that was not empty, perhaps from before a restart.
	Fingerprint string
	// Schedule is that of the host. If it is nil, periodic work waits for no other log.
	Schedule *Schedule
}

// Worker proves that its node reaches the archive, and uploads while it is elected. It serves one generation of the archive.
type Worker struct {
	logger *slog.Logger
	report wire.ArchiveReport
	// order is the primary's latest, and terms its history.
	order wire.ArchiveOrder
	terms record.TermHistory
	// electionEpoch is the primary's at the first order of the assignment. An older record may lack archive_key.
	electionEpoch ids.Epoch
	// handle is nil until the identity has been read, and uploader unless the node is elected.
	handle   *archive.Archive
	uploader *archive.Uploader
	// suspects and stalls are the archive.Archive.Suspects and Stalls of every handle.
	suspects chan ids.Range
	stalls   archive.Stalls
	// segmentBytes is the policy's, as of the uploader's last task.
	segmentBytes int64
	// These count the jobs in progress, also those of a stopped uploader.
	isChecking, isUploading                       bool
	stagingCount                                  int
	checkAt, writeCheckAt, uploadAt, readFailedAt time.Time
	checkTurn, auditTurn                          turn
	// awaitedSlots is set while the job of isUploading waits for those of other logs. Their progress then stands for its own.
	awaitedSlots atomic.Pointer[archive.Slots]
	// lossCount is the uploader's, and progressSampledAt is when report.Progress was.
	lossCount         uint64
	progressSampledAt time.Time
	// backups belongs to the present uploader. isReviewing may be for an earlier one.
	backups     backupState
	isReviewing bool
}

// NewWorker returns a Worker for a node that has no configuration yet.
func NewWorker(logger *slog.Logger) *Worker {
	return &Worker{logger: logger}
}

// getSuspectQueue allocates the queue, which would be the largest part of a replica without an archive.
func (w *Worker) getSuspectQueue() chan<- ids.Range {
	if w.suspects == nil {
		w.suspects = make(chan ids.Range, suspectQueueLength)
	}
	return w.suspects
}

// Reconfigure returns the Worker for next. previous may be nil.
func (w *Worker) Reconfigure(previous, next *topology.Configuration) *Worker {
	if previous != nil && previous.Term != next.Term {
		w.Follow(nil)
		if w.stopUploader(); previous.ForcedTerm != next.ForcedTerm {
			w.order.Extent = nil // Its positions mean nothing after an override.
		}
	}
	if w.report.Generation == next.Archive.Generation {
		return w
	}
	w.stopUploader()
	successor := NewWorker(w.logger)
	successor.terms, successor.report.Generation = w.terms, next.Archive.Generation
	return successor
}

// Follow takes the term history of the primary, and suspends uploads until its next order.
func (w *Worker) Follow(terms record.TermHistory) { w.terms, w.order.Assignment = terms, 0 }

// HandleOrder takes the primary's order. It holds without a link too, since what is saved stays saved.
func (w *Worker) HandleOrder(order *wire.ArchiveOrder) {
	if order.Generation == w.report.Generation {
		if order.Assignment != w.order.Assignment {
			w.electionEpoch = order.Epoch
		}
		if w.order = *order; order.Assignment != w.report.Assignment {
			w.stopUploader()
		}
	}
}

func (w *Worker) stopUploader() {
	if w.uploader != nil {
		w.uploader.Stop()
		w.uploader, w.segmentBytes = nil, 0
		w.backups, w.report.Backups = backupState{}, nil
	}
}

// HandleRead takes the result of a read of the archive.
func (w *Worker) HandleRead(now time.Time, err error) {
	w.report.Read, w.readFailedAt = describeFailure(err), now
	w.checkTurn.isUrgent = w.checkTurn.isUrgent || err != nil
}

// RestoreSuspects takes the failed reads, which may be nil, that the node had stored before its restart.
func (w *Worker) RestoreSuspects(stored *wire.ArchiveSuspects) { w.report.Suspects = stored }

// HasSuspects reports whether a read has failed whose object the uploader has yet to check, or whose hold is not committed.
func (w *Worker) HasSuspects() bool { return len(w.suspects)+len(w.report.Suspects.GetList()) > 0 }

// HasUnheldSuspects reports whether a read has failed whose log a new primary might let the nodes release.
func (w *Worker) HasUnheldSuspects() bool {
	return len(w.suspects) > 0 || slices.ContainsFunc(w.report.Suspects.GetList(), func(s wire.ArchiveSuspect) bool { return !w.isHeld(s) })
}

// HasVolatileSuspects reports whether a crash would forget a failed read. stored, which may be nil, is what the node has stored.
func (w *Worker) HasVolatileSuspects(stored *wire.ArchiveSuspects) bool {
	isVolatile := func(s wire.ArchiveSuspect) bool { return !w.isHeld(s) && !slices.Contains(stored.GetList(), s) }
	return len(w.suspects) > 0 || slices.ContainsFunc(w.report.Suspects.GetList(), isVolatile)
}

func (w *Worker) isHeld(suspect wire.ArchiveSuspect) bool {
	return slices.Contains(w.order.Held.GetList(), suspect)
}

// updateSuspects omits objects that are known to be unreadable, or each retry of a reader would cost a check.
func (w *Worker) updateSuspects(now time.Time) {
	extent := cmp.Or(w.order.Extent, new(wire.ArchiveExtent))
	suspects := slices.DeleteFunc(slices.Clone(w.report.Suspects.GetList()), func(s wire.ArchiveSuspect) bool {
		return w.isHeld(s) && (s.IsMerged || slices.Contains(extent.Checked, s))
	})
	for range len(w.suspects) {
		failed := wire.ArchiveSuspect{Range: <-w.suspects, FoundAt: wire.Stamp(now.UnixNano())}
		log := ids.NewRangeSet(failed.Range)
		isKnown := len(log.Intersect(extent.Damaged.Union(extent.Cold))) > 0
		if isKnown || slices.ContainsFunc(suspects, func(s wire.ArchiveSuspect) bool { return s.Range == failed.Range }) {
			continue
		}
		if len(suspects) >= maxSuspectCount {
			if len(log) == 0 {
				continue // It reports an absent object, which a listing finds too.
			}
			if index := slices.IndexFunc(suspects, func(s wire.ArchiveSuspect) bool { return s.IsMerged }); index >= 0 {
				log = log.Union(ids.RangeSet{suspects[index].Range})
				suspects = slices.Delete(suspects, index, index+1)
			}
			failed.Range, failed.IsMerged = ids.Range{First: log.GetFirst(), End: log.GetEnd()}, true
		}
		suspects = append(suspects, failed)
	}
	w.report.Suspects = replaceSuspects(w.report.Suspects, suspects)
}

// GetReport returns what the primary should know.
func (w *Worker) GetReport() wire.ArchiveReport { return w.report }

// GetFingerprint returns that of the archive, or an empty string while the node has not reached it.
func (w *Worker) GetFingerprint() string {
	if w.handle == nil {
		return ""
	}
	return w.handle.GetFingerprint()
}

// GetExtent returns the last that the primary sent, or nil.
func (w *Worker) GetExtent() *wire.ArchiveExtent { return w.order.Extent }

// GetCacheBytes returns how much more log than usual the node should keep in memory, so that it uploads none from disk.
func (w *Worker) GetCacheBytes() int64 { return maxStagingCount * w.segmentBytes }

// getArchive returns nil unless the node has proved that its store is the archive of configuration.
func (w *Worker) getArchive(configuration *topology.Configuration) *archive.Archive {
	if w.handle == nil || w.handle.ID != configuration.Archive.ID {
		return nil
	}
	w.handle.SetPlaintextEnd(configuration.Archive.PlaintextEnd)
	return w.handle
}

// GetLog returns the primary's branch of getArchive, or nil.
func (w *Worker) GetLog(configuration *topology.Configuration) *archive.Log {
	if handle := w.getArchive(configuration); handle != nil && len(w.terms) > 0 {
		return handle.GetLog(w.terms)
	}
	return nil
}

// View is what a node may read of the archive at one moment. Its zero value says that the cluster has none.
type View struct {
	// Log is nil if the cluster has no archive, or if Refusal says why the node cannot read it.
	Log     *archive.Log
	Refusal *wire.Error
	// Extent is the last that the node heard of, or nil.
	Extent *wire.ArchiveExtent
	// TrimOffset hides the archived records before it.
	TrimOffset ids.Offset
	// Release is that of the configuration.
	Release topology.ArchiveRelease
}

// GetView returns the branch that has terms. A node that is no confirmed member reads none.
func (w *Worker) GetView(configuration *topology.Configuration, nodeName string, terms record.TermHistory, isMember bool) View {
	if configuration.Policy.Archive.URL == "" {
		return View{}
	}
	view := View{Extent: w.order.Extent, TrimOffset: configuration.ForcedTrimOffset, Release: configuration.Archive.GetRelease()}
	if handle := w.getArchive(configuration); handle != nil && isMember && len(terms) > 0 {
		view.Log = handle.GetLog(terms)
	} else {
		view.Refusal = wire.NewError(wire.CodeUnavailable, "%s has not reached the archive: %s", nodeName, cmp.Or(w.report.Access.Message, "it is trying"))
	}
	return view
}

// TakeJobs updates the report, and returns the work that is due. Call it periodically, and after each order and job.
func (w *Worker) TakeJobs(now time.Time, local *Local) (jobs []Job) {
	configuration := local.Configuration
	if now.Sub(w.readFailedAt) > 2*checkInterval { // By then the uploader reports a fault that lasts.
		w.report.Read = wire.ArchiveFailure{}
	}
	if stalled := w.stalls.ListRanges(); !slices.Equal(stalled, w.report.GetStalled()) { // A stall that fails is a suspect before it ends, so this comes first.
		w.report.Stalled = &stalled
	}
	w.updateSuspects(now)
	isStale := w.handle != nil && configuration.Archive.ID != "" && w.handle.ID != configuration.Archive.ID
	queues := local.Schedule.getQueues(configuration.Policy.Archive.URL)
	isUrgent := w.checkAt.IsZero() || configuration.Archive.ID == "" && w.handle != nil
	if !w.isChecking && (isStale || !now.Before(w.checkAt) && (isUrgent || queues.checks.take(now, &w.checkTurn))) {
		w.checkTurn.takenAt = now
		jobs = append(jobs, w.startCheck(local, isStale, &queues.checks))
	}
	handle := w.getArchive(configuration)
	canUpload := w.order.Assignment != 0 && handle != nil && len(w.terms) > 0 && configuration.LogKind != topology.LogKindUnknown &&
		configuration.Epoch >= w.electionEpoch
	if canUpload && w.uploader == nil && !w.isUploading {
		w.uploader, w.uploadAt, w.lossCount = archive.NewUploader(w.order.Extent), time.Time{}, 0
		w.report.Assignment, w.report.Epoch, w.report.Upload = w.order.Assignment, 0, wire.ArchiveFailure{}
		w.report.IsAuditLate = false
	}
	uploader := w.uploader
	if uploader == nil {
		w.report.IsIdle = false
		return jobs
	}
	if w.isUploading && now.Sub(w.progressSampledAt) >= checkInterval {
		w.report.Progress, w.progressSampledAt = uploader.GetProgress(), now
		if slots := w.awaitedSlots.Load(); slots != nil {
			w.report.Progress += slots.GetProgress()
		}
	}
	if lossCount := uploader.GetLossCount(); lossCount != w.lossCount { // Objects are seldom lost in one log alone.
		w.lossCount, queues.audits.changedAt = lossCount, now
	}
	if w.report.FenceEpoch = uploader.GetFenceEpoch(); canUpload && w.isReviewDue(now, configuration) {
		jobs = append(jobs, w.startReview(now, configuration))
	}
	defer func() { w.report.IsIdle = canUpload && !w.isUploading }()
	if w.report.Extent, w.report.IsStaging = uploader.GetExtent(), uploader.CountStaged() > 1; !canUpload || now.Before(w.uploadAt) {
		return jobs
	}
	w.segmentBytes = configuration.Policy.SegmentBytes
	task := w.makeTask(now, local)
	if !w.isUploading {
		w.scheduleAudit(now, task, &queues.audits)
	}
	if !w.isUploading && uploader.HasWork(local.Log, task) {
		w.isUploading = true
		jobs = append(jobs, Job{
			func(access *archive.Access) error {
				task.ReadClock = access.ReadClock
				url := configuration.Policy.Archive.URL
				return access.RunPass(url, &w.awaitedSlots, func() error {
					return uploader.Advance(access.NewUploadContext(url), handle, access.Source, task)
				})
			},
			func(now time.Time, err error) { w.finishUpload(now, uploader, task, err) },
		})
	} else if w.isUploading && w.awaitedSlots.Load() == nil && w.stagingCount < maxStagingCount && uploader.CanStage(local.Log, task) {
		w.stagingCount++
		jobs = append(jobs, Job{
			func(access *archive.Access) error {
				uploader.Stage(access.NewUploadContext(configuration.Policy.Archive.URL), handle, access.Source, task)
				return nil
			},
			func(time.Time, error) { w.stagingCount-- },
		})
	}
	return jobs
}

// scheduleAudit defers an idle log's periodic work until its turn. No audit is deferred while a release
// awaits one, or the report could be late again before the primary has seen that it was not.
func (w *Worker) scheduleAudit(now time.Time, task *archive.Task, audits *queue) {
	if task.ForcesAudit = w.order.NeedsAudit && w.report.IsAuditLate; task.ForcesAudit {
		return
	}
	task.DefersPeriodicWork = !w.uploader.NeedsTurn(task) || !audits.take(now, &w.auditTurn)
	if !w.uploader.IsAuditDeferred(task) {
		return
	}
	if w.order.NeedsAudit {
		task.ForcesAudit = true
	} else {
		w.report.IsAuditLate = true
	}
}

func (w *Worker) makeTask(now time.Time, local *Local) *archive.Task {
	configuration := local.Configuration
	task := &archive.Task{
		Description: archive.Describe(configuration), Epoch: configuration.Epoch,
		Branch: archive.Branch{Terms: w.terms, Kind: configuration.LogKind, TrimOffset: configuration.ForcedTrimOffset},
		Saved:  local.Saved, Absent: local.Absent, Unowed: configuration.Baseline.Absent,
		StartOffset: configuration.Archive.StartOffset, InitialOffset: configuration.Archive.InitialOffset, ForcedTerm: configuration.ForcedTerm,
		Unavailable: local.Unavailable, Released: configuration.Archive.Released, Suspects: w.order.Suspects.GetList(),
		NodeTrimOffset: local.TrimOffset, EndOffset: local.EndOffset,
		KeepFrom: w.order.KeepFrom, Now: now.Round(0), AuditInterval: min(max(configuration.Policy.Archive.GetInterval(), retryDelay), checkInterval),
	}
	task.KeyID, task.WriterFence = configuration.Policy.Archive.KeyID, configuration.WriterFence
	task.KeepsUntilTrim = slices.ContainsFunc(configuration.ListWindows(), func(window topology.ScopedWindow) bool {
		return window.UntilTrim && window.Scope == topology.ScopeTrimmed
	})
	task.ReleaseEpoch, task.Recheck = configuration.Archive.ReleaseEpoch, w.order.Recheck.Get()
	if w.order.Epoch == configuration.Epoch { // A newer epoch may have a further claim.
		task.MaxAge = configuration.GetArchiveWindow().Age
	}
	task.ExpiresByBackups, task.KeepOffset = configuration.GetRecoveryWindow() > 0, w.backups.getKeepOffset(configuration)
	return task
}

func (w *Worker) finishUpload(now time.Time, uploader *archive.Uploader, task *archive.Task, err error) {
	if w.isUploading = false; uploader != w.uploader {
		return
	}
	if task.ForcesAudit && err == nil {
		w.report.IsAuditLate = false
	}
	if w.report.Epoch, w.report.Extent, w.report.Upload = task.Epoch, uploader.GetExtent(), describeFailure(err); err != nil {
		w.logger.Warn("cannot extend the archive", "error", err)
		w.uploadAt, w.writeCheckAt, w.checkTurn.isUrgent = now.Add(retryDelay), time.Time{}, true
	}
}

func (w *Worker) startCheck(local *Local, isStale bool, checks *queue) Job {
	w.isChecking = true
	configuration, fingerprint := local.Configuration, local.Fingerprint
	checksWrite := w.report.Write.Fault != "" || !w.checkAt.Before(w.writeCheckAt)
	var handle *archive.Archive
	var writeError error
	return Job{
		func(access *archive.Access) error {
			return access.RunCheck(configuration.Policy.Archive.URL, func() (err error) {
				if handle, err = access.Open(configuration, fingerprint); err == nil && checksWrite {
					writeError = handle.CheckWritePermission(access.Lifetime, checkInterval)
				}
				return err
			})
		},
		func(now time.Time, err error) {
			failure := describeFailure(err)
			if err != nil && failure.Fault != w.report.Access.Fault {
				w.logger.Warn("cannot use the archive", "url", configuration.Policy.Archive.URL, "error", err)
			}
			if failure.Fault != w.report.Access.Fault {
				checks.changedAt = now
			}
			w.isChecking, w.report.Access, w.checkAt = false, failure, now.Add(retryDelay)
			if err == nil && checksWrite {
				w.report.Write, w.writeCheckAt = describeFailure(writeError), now.Add(writeCheckInterval)
			}
			if err == nil {
				handle.Suspects, handle.Stalls = w.getSuspectQueue(), &w.stalls
				w.handle, w.report.ID, w.checkAt = handle, handle.ID, now.Add(checkInterval)
			} else if failure.Fault == wire.ArchiveNoAccess || isStale {
				w.handle, w.report.ID = nil, ""
			}
		},
	}
}

func describeFailure(err error) wire.ArchiveFailure {
	fault := wire.ArchiveUnreachable
	switch {
	case err == nil:
		return wire.ArchiveFailure{}
	case errors.Is(err, archive.ErrWrongStore), errors.Is(err, archive.ErrNoCredentials), errors.Is(err, archive.ErrNoKey):
		fault = wire.ArchiveNoAccess
	case errors.Is(err, archive.ErrFull):
		fault = wire.ArchiveFull
	case errors.Is(err, archive.ErrDamaged):
		fault = wire.ArchiveDamaged
	case errors.Is(err, archive.ErrCold):
		fault = wire.ArchiveCold
	case errors.Is(err, archive.ErrNotFound):
		fault = wire.ArchiveLogMissing
	}
	return wire.ArchiveFailure{Fault: fault, Message: fmt.Sprintf("%.*s", topology.MaxTextBytes, err)}
}
