package lineage

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// markerStatement commits an empty transaction. That needs no privilege, waits for no standby, and shows in no logical decoding.
	markerStatement = "SET synchronous_commit = local; SELECT pg_catalog.pg_current_xact_id()"
	// maxUnmarkedSegments is how many segments may follow that of the last unique record, and so bounds the wal_keep_size that a server needs.
	maxUnmarkedSegments = 1
	// markerDelay lets a busy database commit by itself.
	markerDelay = 20 * time.Millisecond
	// markerTransitTime is how long a marker may take to arrive before another is written.
	markerTransitTime = time.Second
	// refusedLoginDelay spaces the logins that would fill the server's log.
	refusedLoginDelay = time.Minute
)

// MarkerWriter keeps a unique record in the WAL that every backup and standby of the database has, so that they can prove
// their lineage. They have the WAL from their last checkpoint on. If no commit follows that, it writes one, the marker.
type MarkerWriter struct {
	format walformat.Format
	host   pgserver.Host
	// uniqueSegment is the start of the last segment with a unique record, and requiredSegment that of the last one which needs one,
	// because a checkpoint is in it or the slot may reach it. Only NoteWAL changes them.
	uniqueSegment, requiredSegment walformat.LSN
	isDue                          atomic.Bool
	// requests is notified when a marker becomes due, and arrivals when it no longer is.
	requests, arrivals chan struct{}
}

// NewMarkerWriter is for a stream that continues the log at start. The WAL since source.UniqueLSN may have a checkpoint,
// or the end of a commit that has moved the slot past that record's start.
func NewMarkerWriter(source *pgserver.Server, start walformat.LSN) *MarkerWriter {
	w := &MarkerWriter{
		format: source.Format, host: source.Host, uniqueSegment: source.GetSegmentStart(source.UniqueLSN),
		requiredSegment: source.GetSegmentStart(start), requests: make(chan struct{}, 1), arrivals: make(chan struct{}, 1),
	}
	w.host.ExpectedAddress = dsn.GetAddress(source.Conn)
	w.NoteWAL(start, nil, 0)
	return w
}

// NoteWAL takes each message of the stream, and never blocks. Once a segment has a unique record, the rest of it is not read.
// uniqueEnd is the end of the last unique record, or 0.
func (w *MarkerWriter) NoteWAL(lsn walformat.LSN, wal []byte, uniqueEnd walformat.LSN) {
	w.requiredSegment = max(w.requiredSegment, w.format.GetSegmentStart(uniqueEnd))
	lastSegment := w.format.GetSegmentStart(lsn + walformat.LSN(len(wal)) - 1)
	if w.uniqueSegment < lastSegment {
		for record := range w.format.ListMessageRecords(lsn, wal) {
			if record.RecordType.IsUnique() {
				w.uniqueSegment = w.format.GetSegmentStart(record.LSN)
			} else if record.RecordType == walformat.TypeOnlineCheckpoint || record.RecordType == walformat.TypeShutdownCheckpoint {
				w.requiredSegment = w.format.GetSegmentStart(record.LSN)
			}
		}
	}
	isDue := w.requiredSegment > w.uniqueSegment || lastSegment > w.uniqueSegment+maxUnmarkedSegments*w.format.SegmentBytes
	switch wasDue := w.isDue.Swap(isDue); {
	case isDue && !wasDue:
		wait.Notify(w.requests)
	case wasDue && !isDue:
		wait.Notify(w.arrivals)
	}
}

// Run writes each marker that is due, on a connection with applicationName, until ctx ends.
func (w *MarkerWriter) Run(ctx context.Context, applicationName string, logger *slog.Logger) {
	w.host.ApplicationName, w.host.BuildFrontend = applicationName, nil
	var lastErr error
	for wait.Receive(ctx, w.requests) {
		for wait.Sleep(ctx, markerDelay) == nil && w.isDue.Load() {
			err := CommitMarker(ctx, w.host)
			if err != nil && lastErr == nil && ctx.Err() == nil {
				logger.Warn("cannot commit an empty transaction, so a restore or a standby may be refused until the database's next commit", "error", err)
			}
			lastErr = err
			delay := markerTransitTime
			if pgserver.IsLoginRefused(err) {
				delay = refusedLoginDelay
			}
			delayCtx, cancel := context.WithTimeout(ctx, delay)
			for w.isDue.Load() && wait.Receive(delayCtx, w.arrivals) { //nolint:revive // A notification may be of an earlier marker.
			}
			cancel()
		}
	}
}

// CommitMarker commits an empty transaction on host.
func CommitMarker(ctx context.Context, host pgserver.Host) error {
	ctx, cancel := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	defer cancel()
	connected, err := pgserver.ConnectSQL(ctx, host)
	if err != nil {
		return err
	}
	defer func() { _ = connected.Conn.Close(ctx) }()
	return connected.Conn.Exec(ctx, markerStatement).Close()
}
