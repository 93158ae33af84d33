package postgres

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// notCorrected is the time of a default that no check has found corrected.
	notCorrected = math.MaxInt64
	// replayMarginSeconds is how long a standby may take to replay a correction, beyond its recovery_min_apply_delay.
	replayMarginSeconds = 10
	// clockTicksPerSecond is the unit of the times in /proc, on every architecture of Linux that Go supports.
	clockTicksPerSecond = 100
)

// asyncDefaults maps the name of each default that a check has found asynchronous to the Unix time,
// on the server's clock, at which a later one found it corrected. It is never changed in place.
type asyncDefaults map[string]int64

func isDefaultName(name string) bool {
	return strings.HasPrefix(name, roleDefaultPrefix) || strings.HasPrefix(name, "database:")
}

// listAsyncDefaults includes those that only a primaryProbe has stored.
func (s sourceState) listAsyncDefaults() asyncDefaults {
	defaults := make(asyncDefaults)
	for _, name := range s.ExceptionNames {
		if isDefaultName(name) {
			defaults[name] = notCorrected
		}
	}
	maps.Copy(defaults, s.AsyncDefaults)
	return defaults
}

// applyCheck returns the defaults after a check at unixSeconds that has found current.
func (d asyncDefaults) applyCheck(current []wire.AsyncException, unixSeconds int64) asyncDefaults {
	updated := make(asyncDefaults)
	for name, correctedAt := range d {
		updated[name] = min(correctedAt, unixSeconds)
	}
	for _, exception := range current {
		if isDefaultName(exception.Name) {
			updated[exception.Name] = notCorrected
		}
	}
	if len(updated) > wire.MaxAsyncExceptions {
		return asyncDefaults{formatDefaultName("", ""): slices.Max(slices.Collect(maps.Values(updated)))}
	}
	return updated
}

// findBackends returns the backends of a standby, or of a server that was one, that may have started with one of the defaults.
func (d asyncDefaults) findBackends(ctx context.Context, standby *server) (asyncBackends, error) {
	backends := make(asyncBackends)
	if len(d) == 0 {
		return backends, nil
	}
	rows, err := standby.queryRows(ctx, backendsQuery)
	if err != nil {
		return nil, err
	}
	own, err := standby.queryRow(ctx, `SELECT extract(epoch FROM backend_start)::bigint, setting::bigint / 1000 FROM pg_catalog.pg_stat_activity, pg_catalog.pg_settings
WHERE pid = pg_catalog.pg_backend_pid() AND name = 'recovery_min_apply_delay'`, 2)
	if err != nil {
		return nil, err
	}
	ownProcessID, _ := findLocalBackend(standby.conn)
	for _, row := range rows {
		startedAt := parseInteger(string(row[3]))
		if ticks := readStartTicks(string(row[0])); ownProcessID != "" && ticks != 0 {
			startedAt = max(startedAt, parseInteger(string(own[0]))+(ticks-readStartTicks(ownProcessID))/clockTicksPerSecond)
		}
		for name, correctedAt := range d {
			if mayHaveDefault(name, string(row[1]), string(row[2])) && startedAt-parseInteger(string(own[1]))-replayMarginSeconds <= correctedAt {
				backends[name] = backendSet{processIDs: append(backends[name].processIDs, string(row[0]))}
			}
		}
	}
	return backends, nil
}

// readStartTicks returns when a process started, in clock ticks since the boot, or 0 if it does not exist.
func readStartTicks(processID string) int64 {
	const startIndex = 19 // It counts from the field after the command's name.
	stat := readProcessFile(processID, "stat")
	if fields := strings.Fields(stat[strings.LastIndexByte(stat, ')')+1:]); len(fields) > startIndex {
		return parseInteger(fields[startIndex])
	}
	return 0
}

// parseInteger returns 0 for invalid text.
func parseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// readUnixSeconds returns the server's clock, on a connection of connectSQL.
func (s *server) readUnixSeconds(ctx context.Context) (int64, error) {
	row, err := s.queryRow(ctx, "SELECT extract(epoch FROM pg_catalog.now())::bigint", 1)
	if err != nil {
		return 0, fmt.Errorf("read the server's clock: %w", err)
	}
	return parseInteger(string(row[0])), nil
}
