package node

import (
	"context"
	"io"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// archiveSource reads the log with the bandwidth that commits leave.
type archiveSource struct {
	*wal.Log
	host *Host
}

func (s archiveSource) Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error) {
	disk := s.host.bandwidth.Disk
	if s.IsCached(from) || !disk.HasCommits() {
		return s.Log.Read(buffer, from, to, maxBytes)
	}
	if err := disk.Acquire(s.host.lifetime, traffic.ClassArchive, maxBytes); err != nil {
		return nil, err
	}
	return s.ReadPaced(buffer, from, to, maxBytes, record.MaxBatchBytes)
}

// newArchiveAccess reads the settings each time that a store is opened, so new keys need no restart.
func (h *Host) newArchiveAccess(log *wal.Log) archive.Access {
	options := archive.StoreOptions{
		SettingsPath: h.process.ArchiveSettingsPath,
		LimitDisk: func(ctx context.Context, output io.Writer) io.Writer {
			return h.bandwidth.Disk.NewWriter(ctx, traffic.ClassArchive, output)
		},
		LimitNetwork: func(ctx context.Context, input io.Reader) io.Reader {
			return h.bandwidth.Network.NewReader(ctx, traffic.ClassArchive, input)
		},
	}
	return archive.Access{
		Lifetime: h.lifetime, Source: archiveSource{log, h}, Budget: h.readLimits.ArchiveBudget,
		OpenStore: func(url string) (archive.Store, error) { return archive.OpenStore(url, options) },
	}
}

// GetArchiveView implements reads.Replica.
func (r *replica) GetArchiveView() replication.ArchiveView {
	if configuration := r.GetConfiguration(); configuration == nil || configuration.Policy.Archive.URL == "" {
		return replication.ArchiveView{}
	}
	result := make(chan replication.ArchiveView, 1)
	r.post(func(time.Time) { result <- r.core.GetArchiveView() })
	return <-result
}

// ReportArchiveRead implements reads.Replica.
func (r *replica) ReportArchiveRead(err error) {
	r.post(func(now time.Time) { r.core.HandleArchiveRead(now, err) })
}

// VerifyArchive rereads the archive from an offset on, for about duration. A refusal is a *wire.Error.
func (r *replica) VerifyArchive(ctx context.Context, from ids.Offset, duration time.Duration) (wire.ArchiveCheck, error) {
	log := r.GetArchiveView().Log
	if log == nil {
		return wire.ArchiveCheck{}, wire.NewError(wire.CodeUnavailable, "%s has no access to an archive", r.host.process.Name)
	}
	deadline := time.Now().Add(duration)
	check, err := log.Verify(ctx, r.disk.Archive.Source, from, func() bool { return time.Now().After(deadline) })
	if err != nil {
		return check, wire.NewError(wire.CodeUnavailable, "%s cannot read the archive: %v", r.host.process.Name, err)
	}
	if len(check.Problems) == 0 && from == 0 {
		r.ReportArchiveRead(nil)
	}
	return check, nil
}
