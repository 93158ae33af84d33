package replication

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const (
	// accessCheckInterval is the period at which every node reads the archive's identity.
	accessCheckInterval = 5 * time.Second
	// readFailureDuration is for how long a node reports a failed read. The uploader reports what lasts.
	readFailureDuration = 2 * accessCheckInterval
	// archiveRetryDelay follows a failure of the store.
	archiveRetryDelay = time.Second
)

// archiveState is a node's use of the archive: every node proves its access, and one uploads.
type archiveState struct {
	// handle is nil until the identity object has been read.
	handle       *archive.Archive
	report       wire.ArchiveReport
	isChecking   bool
	checkAt      time.Time
	readFailedAt time.Time

	// order is the primary's latest, and terms its history. reportedOn was last sent sentReport.
	order      wire.ArchiveOrder
	terms      record.TermHistory
	reportedOn *Link
	sentReport wire.ArchiveReport

	// A disk request uses uploader, or one that it replaced, while isUploading.
	uploader    *archive.Uploader
	isUploading bool
	uploadAt    time.Time
}

// getArchive returns nil unless the node has proved that its store is the cluster's archive.
func (n *Node) getArchive() *archive.Archive {
	if a := n.archive; a.handle != nil && n.member != nil && a.handle.ID == n.GetConfiguration().Archive.ID {
		return a.handle
	}
	return nil
}

// resetArchive follows a new configuration. The positions in an order mean nothing after an override.
func (n *Node) resetArchive(previous, next *topology.Configuration) {
	if previous == nil || previous.Archive.Generation != next.Archive.Generation {
		n.archive = &archiveState{report: wire.ArchiveReport{Generation: next.Archive.Generation}, terms: n.archive.terms}
	}
	if previous != nil && previous.Term != next.Term {
		n.archive.order.Assignment, n.archive.terms = 0, nil
		if previous.ForcedTerm != next.ForcedTerm {
			n.archive.order.Extent = nil
		}
	}
}

func (n *Node) handleArchiveOrder(now time.Time, order *wire.ArchiveOrder) {
	if a := n.archive; order.Generation == a.report.Generation {
		if a.order = *order; a.uploader != nil && order.Assignment != a.report.Assignment {
			a.uploader.Stop()
			a.uploader = nil
		}
		n.startUpload(now)
	}
}

// tendArchive starts whatever work is due, and reports its results.
func (n *Node) tendArchive(now time.Time) {
	if n.getPolicy().Archive.URL == "" {
		return
	}
	a := n.archive
	if now.Sub(a.readFailedAt) > readFailureDuration {
		a.report.Read = wire.ArchiveFailure{}
	}
	if a.uploader != nil {
		a.report.Extent = a.uploader.GetExtent()
	}
	n.checkArchiveAccess(now)
	n.startUpload(now)
	if link := n.follower.link; link != nil && (link != a.reportedOn || a.report != a.sentReport) {
		a.reportedOn, a.sentReport = link, a.report
		link.send(new(a.report))
	}
}

// checkArchiveAccess creates a new identity only until the cluster has agreed on one. After that, a store
// with no trace of it is the wrong one: another machine's directory, or an unmounted volume.
func (n *Node) checkArchiveAccess(now time.Time) {
	a, configuration := n.archive, n.GetConfiguration()
	isStale := a.handle != nil && configuration.Archive.ID != "" && a.handle.ID != configuration.Archive.ID
	if a.isChecking || now.Before(a.checkAt) && !isStale {
		return
	}
	a.isChecking = true
	handle, isCurrentPrimary := a.handle, n.primary != nil && measureStaleness(n.primary.getFreshTime(), now) <= maxCopyStaleness
	n.startDiskRequest(&DiskRequest{
		Kind: DiskArchive,
		run: func(disk *Disk) (err error) {
			handle, err = openArchive(&disk.Archive, configuration, handle, isCurrentPrimary)
			return err
		},
		complete: func(now time.Time, err error) {
			failure := describeArchiveFailure(err)
			if failure.Fault != a.report.Access.Fault && err != nil {
				n.logger.Warn("cannot use the archive", "url", configuration.Policy.Archive.URL, "error", err)
			}
			a.isChecking, a.report.Access, a.checkAt = false, failure, now.Add(archiveRetryDelay)
			if a.uploader != nil {
				a.report.Progress = a.uploader.GetProgress()
			}
			if err == nil {
				a.handle, a.report.ID, a.checkAt = handle, handle.ID, now.Add(accessCheckInterval)
			} else if failure.Fault == wire.ArchiveNoAccess || isStale {
				a.handle, a.report.ID = nil, ""
			}
		},
	})
}

func openArchive(access *archive.Access, configuration *topology.Configuration, known *archive.Archive, isCurrentPrimary bool) (*archive.Archive, error) {
	store, err := access.OpenStore(configuration.Policy.Archive.URL)
	if err != nil {
		return nil, err
	}
	agreed := &configuration.Archive
	if agreed.ID == "" && !isCurrentPrimary { // Its configuration may be old.
		if err := archive.CheckUnused(access.Lifetime, store, configuration.Cluster); err != nil {
			return nil, err
		}
	}
	if agreed.ID == "" {
		return archive.Create(access.Lifetime, store, configuration.Cluster, agreed.Ancestors)
	}
	return archive.Reopen(access.Lifetime, store, archive.Identity{ID: agreed.ID, Cluster: configuration.Cluster, Ancestors: agreed.Ancestors}, known)
}

func describeArchiveFailure(err error) wire.ArchiveFailure {
	fault := wire.ArchiveUnreachable
	switch {
	case err == nil:
		return wire.ArchiveFailure{}
	case errors.Is(err, archive.ErrWrongStore), errors.Is(err, archive.ErrNoCredentials):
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

// startUpload goes on without a link to the primary: what is saved stays saved, and a second uploader does no harm.
func (n *Node) startUpload(now time.Time) {
	a, handle := n.archive, n.getArchive()
	if a.isUploading || a.order.Assignment == 0 || handle == nil || len(a.terms) == 0 || n.follower.isDiscarding || n.halted {
		return
	}
	if a.report.Assignment != a.order.Assignment || a.uploader == nil {
		a.uploader, a.uploadAt = archive.NewUploader(a.order.Extent), time.Time{}
		a.report.Assignment, a.report.Epoch, a.report.Extent, a.report.Upload = a.order.Assignment, 0, nil, wire.ArchiveFailure{}
	}
	configuration, uploader := n.GetConfiguration(), a.uploader
	task := &archive.Task{
		Log:    ids.DefaultLog,
		Branch: archive.Branch{Terms: a.terms, Kind: configuration.LogKind, TrimOffset: configuration.ForcedTrimOffset},
		Saved:  n.saved.Position, StartOffset: configuration.Archive.StartOffset, ForcedTerm: configuration.ForcedTerm,
		MaxAge: configuration.Policy.Archive.Age, KeepFrom: a.order.KeepFrom, Now: now.Round(0),
		AuditInterval: min(max(configuration.Policy.Archive.GetInterval(), archiveRetryDelay), accessCheckInterval),
	}
	if directory := n.backfill.directory; directory != nil {
		task.Absent = directory.Absent
	}
	if a.order.Epoch != configuration.Epoch {
		task.MaxAge = 0 // A newer epoch may have a further claim.
	}
	if now.Before(a.uploadAt) || task.Branch.Kind == topology.LogKindUnknown || !uploader.HasWork(n.log, task) {
		return
	}
	a.isUploading = true
	n.startDiskRequest(&DiskRequest{
		Kind: DiskArchive,
		run: func(disk *Disk) error {
			return uploader.Advance(disk.Archive.Lifetime, handle, disk.Archive.Source, task)
		},
		complete: func(now time.Time, err error) {
			if a.isUploading = false; a != n.archive || configuration.Term != n.GetConfiguration().Term {
				a.uploader = nil
				return
			}
			if a.uploader == uploader {
				a.report.Epoch = configuration.Epoch
				if a.report.Upload = describeArchiveFailure(err); err != nil {
					n.logger.Warn("cannot extend the archive", "error", err)
					a.uploadAt = now.Add(archiveRetryDelay)
				}
			}
			if n.member != nil {
				n.tendArchive(now)
			}
		},
	})
}

// HandleArchiveRead takes the result of a read of the archive.
func (n *Node) HandleArchiveRead(now time.Time, err error) {
	n.archive.report.Read, n.archive.readFailedAt = describeArchiveFailure(err), now
}

// ArchiveView is what a node may read of the archive at one moment. Its zero value says that the cluster has none.
type ArchiveView struct {
	// Log is nil if the cluster has no archive, or if Refusal says why the node cannot read it.
	Log     *archive.Log
	Refusal *wire.Error
	// Extent is the last that the node heard of, or nil.
	Extent *wire.ArchiveExtent
	// TrimOffset hides the archived records before it.
	TrimOffset ids.Offset
}

// GetArchiveView gives the node's own terms, which reach back to offset 0.
func (n *Node) GetArchiveView() ArchiveView {
	configuration := n.GetConfiguration()
	if configuration.Policy.Archive.URL == "" {
		return ArchiveView{}
	}
	view := ArchiveView{Extent: n.archive.order.Extent, TrimOffset: configuration.ForcedTrimOffset}
	if handle, terms := n.getArchive(), n.log.GetState().Terms; handle != nil && len(terms) > 0 {
		view.Log = handle.GetLog(ids.DefaultLog, terms)
	} else {
		view.Refusal = wire.NewError(wire.CodeUnavailable, "%s has not reached the archive: %s", n.self.Name, cmp.Or(n.archive.report.Access.Message, "it is trying"))
	}
	return view
}
