package commitcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// UnsavedScan is the progress through one server's WAL that the log lacks, so that repeated probes read each byte once.
// Its zero value has read nothing.
type UnsavedScan struct {
	// startedAt and start identify the postmaster and the log's end.
	startedAt   string
	start, next walformat.LSN
	scanner     walformat.ChangeScanner
	changes     []walformat.CatalogChange
}

// readWAL scans up to the flushed end of checked. After a failure, the next call continues.
func (s *UnsavedScan) readWAL(ctx context.Context, view *logview.View, checked *pgserver.Server, startedAt string) error {
	ctx, cancel := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	defer cancel()
	if start := getUnsavedStart(view, checked); start >= checked.Flushed.LSN {
		*s = UnsavedScan{}
		return nil
	} else if s.start != start || s.startedAt != startedAt {
		*s = UnsavedScan{startedAt: startedAt, start: start, next: start, scanner: view.ResumeScanner(ctx, checked.Format, checked.History, start)}
	}
	for s.next < checked.Flushed.LSN {
		to := min(checked.GetSegmentStart(s.next)+checked.SegmentBytes, checked.Flushed.LSN)
		wal, err := checked.ReadWAL(ctx, s.next, to)
		if err != nil {
			return fmt.Errorf("the log lacks WAL from %s, which could not be read: %w", s.next, err)
		}
		s.changes, s.next = append(s.changes, s.scanner.Scan(s.next, wal)...), to
	}
	return nil
}

// ScanUnsavedWAL follows ProbeServer. It adds an exception if the WAL that the log lacks has a change of the catalog that may have taken
// effect. The COMMIT of that change did not wait, and the catalog need not show its result any more.
func (p *Probe) ScanUnsavedWAL(ctx context.Context, view *logview.View, checked *pgserver.Server, scan *UnsavedScan) {
	if !p.IsSource && !p.IsSuccessor || p.Err != nil || logview.HasException(p.Exceptions, logview.UnverifiedException) {
		return
	}
	// The WAL must reach the catalog's snapshot.
	if p.Err = checked.Describe(ctx); p.Err == nil {
		p.Err = scan.readWAL(ctx, view, checked, p.startedAt)
	}
	if index := slices.IndexFunc(scan.changes, func(change walformat.CatalogChange) bool {
		return change.TransactionID == 0 || p.catalog.hasTransaction(change.TransactionID)
	}); index >= 0 {
		p.Exceptions = append(p.Exceptions, newUnverified("the log lacks WAL from %s, in which a default of a role or database, "+
			"or a subscription, was changed without waiting for the log", scan.changes[index].LSN)...)
	}
	p.isComplete = p.Err == nil
}

// ScanFormerSource follows ProbeServer for the server at stored.Host. If that is the source, which has been restarted as a standby,
// its WAL ends an unobserved period: it must have no commit after a restart, and no change of the catalog, that the log lacks.
// Patroni starts a primary so after a power cut.
func (p *Probe) ScanFormerSource(ctx context.Context, view *logview.View, stored logview.SourceState, checked *pgserver.Server, scan *UnsavedScan) {
	isStandby := checked.Conn.ParameterStatus("in_hot_standby") == "on" && checked.SystemID == view.SystemID
	if p.Err != nil || !isStandby || !stored.TakeUnobserved() ||
		checked.Flushed.Timeline != view.Last.Timeline || checked.Flushed.LSN < view.Last.GetEnd().LSN {
		return
	}
	// A replica that has taken the address has usually been running since before its last transaction.
	startedAt, err := checked.QueryValue(ctx, pgserver.StartTimeQuery+
		" WHERE pg_catalog.pg_postmaster_start_time() > coalesce(pg_catalog.pg_last_xact_replay_timestamp(), '-infinity')")
	if err != nil || startedAt == "" || scan.readWAL(ctx, view, checked, startedAt) != nil {
		return
	}
	restartLSN := scan.scanner.ShutdownLSN
	if view.HasSourceShutDown(ctx, stored) {
		restartLSN = scan.start
	}
	p.isFormerSource = len(scan.changes) == 0 && (restartLSN == 0 || scan.scanner.UniqueEnd <= restartLSN)
}

// getUnsavedStart returns the start of the WAL that the log lacks. checked is on the log's timeline or a descendant.
func getUnsavedStart(view *logview.View, checked *pgserver.Server) walformat.LSN {
	if len(checked.History) > len(view.History) {
		return min(view.Last.GetEnd().LSN, checked.History[len(view.History)].Begin)
	}
	return view.Last.GetEnd().LSN
}
