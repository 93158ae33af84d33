package node

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// suspectCheckTimeout bounds the wait of VerifyArchive for the uploader, which may not exist.
	suspectCheckTimeout = 5 * time.Second
	// suspectHoldTimeout bounds the wait of a failed read for the primary and the witnesses, which may be out of reach.
	suspectHoldTimeout  = time.Second
	suspectPollInterval = 20 * time.Millisecond
)

// hostArchive is what the logs of a host share of their archives.
type hostArchive struct {
	stores *archive.StorePool
	// deletionQueued wakes runArchiveDeletions.
	deletionQueued chan struct{}
	reviewBackups  archive.BackupReviewer
}

func (h *Host) newHostArchive() hostArchive {
	options := archive.StoreOptions{
		SettingsPath: h.process.ArchiveSettingsPath,
		LimitFile: func(ctx context.Context, device uint64, output io.Writer) io.Writer {
			var own syscall.Stat_t
			if syscall.Stat(h.process.DataDirectory, &own) == nil && own.Dev != device { // It is a network mount, as a rule.
				return h.bandwidth.Network.NewWriter(ctx, traffic.ClassArchive, output)
			}
			return h.bandwidth.Disk.NewWriter(ctx, traffic.ClassArchive, output)
		},
		LimitNetwork: func(ctx context.Context, input io.Reader) io.Reader {
			return h.bandwidth.Network.NewReader(ctx, traffic.ClassArchive, input)
		},
	}
	return hostArchive{stores: archive.NewStorePool(options), deletionQueued: make(chan struct{}, 1)}
}

// SetBackupReviewer gives the host the code that understands base backups. Call it before Serve.
func (h *Host) SetBackupReviewer(reviewer archive.BackupReviewer) {
	h.archive.reviewBackups = reviewer
	for _, r := range h.ListReplicas() {
		r.disk.Archive.ReviewBackups = reviewer
	}
}

func (h *Host) newArchiveAccess(lifetime context.Context, log *wal.Log) archive.Access {
	return archive.Access{
		Lifetime: lifetime, Source: &archiveSource{Log: log, host: h}, ReadClock: time.Now, GenerateID: rand.Text,
		Budget: h.readLimits.ArchiveBudget, OpenStore: h.archive.stores.Open, GetSlots: h.archive.stores.GetSlots,
		ReviewBackups: h.archive.reviewBackups,
	}
}

// GetArchiveView implements reads.Replica.
func (r *Replica) GetArchiveView() archiver.View {
	if configuration := r.GetConfiguration(); configuration == nil || configuration.Policy.Archive.URL == "" {
		return archiver.View{}
	}
	return queryReplica(r, func(time.Time) archiver.View { return r.core.GetArchiveView() })
}

// ReportArchiveRead implements reads.Replica. The reader learns of a bad object once no crash can end the hold of its log.
func (r *Replica) ReportArchiveRead(err error) (isDurable bool) {
	r.post(func(now time.Time) { r.core.HandleArchiveRead(now, err) })
	if _, isUnreadable := errors.AsType[*archive.UnreadableError](err); !isUnreadable {
		return true
	}
	r.waitForArchiver(r.lifetime, suspectHoldTimeout, (*archiver.Worker).HasUnheldSuspects)
	return queryReplica(r, func(time.Time) bool { return !r.core.HasVolatileArchiveSuspects() })
}

// VerifyArchive rereads the archive from an offset on, for about duration. A refusal is a *wire.Error.
func (r *Replica) VerifyArchive(ctx context.Context, from ids.Offset, duration time.Duration) (wire.ArchiveCheck, error) {
	view := r.GetArchiveView()
	if view.Log == nil {
		return wire.ArchiveCheck{}, wire.NewError(wire.CodeUnavailable, "%s has no access to an archive", r.host.process.Name)
	}
	deadline := time.Now().Add(duration)
	log := view.Log.WithRelease(view.Release)
	check, err := log.Verify(ctx, r.disk.Archive.Source, from, func() bool { return time.Now().After(deadline) })
	r.waitForArchiver(ctx, suspectCheckTimeout, (*archiver.Worker).HasSuspects) // The operator acts on the result.
	if err != nil {
		return check, wire.NewError(wire.CodeUnavailable, "%s cannot read the archive: %v", r.host.process.Name, err)
	}
	check.IsHoldPending = len(check.Problems) > 0 && queryReplica(r, func(time.Time) bool { return r.core.GetArchiver().HasUnheldSuspects() })
	if len(check.Problems) == 0 && from == 0 {
		r.ReportArchiveRead(nil)
	}
	return check, nil
}

// waitForArchiver returns once isPending is false, or after timeout.
func (r *Replica) waitForArchiver(ctx context.Context, timeout time.Duration, isPending func(*archiver.Worker) bool) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for ctx.Err() == nil && queryReplica(r, func(time.Time) bool { return isPending(r.core.GetArchiver()) }) {
		time.Sleep(suspectPollInterval)
	}
}
