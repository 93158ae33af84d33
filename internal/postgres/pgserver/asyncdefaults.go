package pgserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// replayMarginSeconds is how long a standby may take to replay a correction, beyond its recovery_min_apply_delay.
	replayMarginSeconds = 10
	// clockTicksPerSecond is the unit of the times in /proc, on every architecture of Linux that Go supports.
	clockTicksPerSecond = 100
)

// ApplyCheck returns the defaults after a check at unixSeconds that has found current.
func ApplyCheck(d logview.AsyncDefaults, current []wire.AsyncException, unixSeconds int64) logview.AsyncDefaults {
	updated := make(logview.AsyncDefaults)
	for name, correctedAt := range d {
		updated[name] = min(correctedAt, unixSeconds)
	}
	for _, exception := range current {
		if logview.IsDefaultName(exception.Name) {
			updated[exception.Name] = logview.NotCorrected
		}
	}
	if len(updated) > wire.MaxAsyncExceptions {
		return logview.AsyncDefaults{formatDefaultName("", ""): slices.Max(slices.Collect(maps.Values(updated)))}
	}
	return updated
}

// FindBackends returns the backends of a standby, or of a server that was one, that may have started with one of the defaults.
func FindBackends(ctx context.Context, d logview.AsyncDefaults, standby *Server) (AsyncBackends, error) {
	backends := make(AsyncBackends)
	if len(d) == 0 {
		return backends, nil
	}
	rows, err := standby.QueryRows(ctx, backendsQuery)
	if err != nil {
		return nil, err
	}
	own, err := standby.QueryRow(ctx, `SELECT extract(epoch FROM backend_start)::bigint, setting::bigint / 1000 FROM pg_catalog.pg_stat_activity, pg_catalog.pg_settings
WHERE pid = pg_catalog.pg_backend_pid() AND name = 'recovery_min_apply_delay'`, 2)
	if err != nil {
		return nil, err
	}
	ownProcessID, _ := FindLocalBackend(standby.Conn)
	for _, row := range rows {
		startedAt := walformat.ParseInteger(string(row[3]))
		if ticks := readStartTicks(string(row[0])); ownProcessID != "" && ticks != 0 {
			startedAt = max(startedAt, walformat.ParseInteger(string(own[0]))+(ticks-readStartTicks(ownProcessID))/clockTicksPerSecond)
		}
		for name, correctedAt := range d {
			if mayHaveDefault(name, string(row[1]), string(row[2])) && startedAt-walformat.ParseInteger(string(own[1]))-replayMarginSeconds <= correctedAt {
				backends[name] = backendSet{processIDs: append(backends[name].processIDs, string(row[0]))}
			}
		}
	}
	return backends, nil
}

// readStartTicks returns when a process started, in clock ticks since the boot, or 0 if it does not exist.
func readStartTicks(processID string) int64 {
	const startIndex = 19 // It counts from the field after the command's name.
	stat := datadir.ReadProcessFile(processID, "stat")
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > startIndex {
		return walformat.ParseInteger(fields[startIndex])
	}
	return 0
}

// ReadUnixSeconds returns the server's clock, on a connection of ConnectSQL.
func (s *Server) ReadUnixSeconds(ctx context.Context) (int64, error) {
	row, err := s.QueryRow(ctx, "SELECT extract(epoch FROM pg_catalog.now())::bigint", 1)
	if err != nil {
		return 0, fmt.Errorf("read the server's clock: %w", err)
	}
	return walformat.ParseInteger(string(row[0])), nil
}
