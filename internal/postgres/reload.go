package postgres

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// reloadAgeExpression is the time in microseconds since the server's last reload or start. Between two checks, only those
// change its own settings. So after one, the settings that a check reads say nothing about the WAL that was written before.
const reloadAgeExpression = "(extract(epoch FROM pg_catalog.clock_timestamp() - pg_catalog.pg_conf_load_time()) * 1000000)::bigint"

// parseReloadTime converts a value of reloadAgeExpression to this host's clock. The reply's latency only makes it later.
func parseReloadTime(age string) time.Time {
	return time.Now().Add(-time.Duration(parseInteger(age)) * time.Microsecond)
}

// getLocalLastTime converts lastTime to this host's clock, with the reply of the log's primary to a query of queriedAt. Its latency only makes the result earlier.
func (a *archive) getLocalLastTime(primary *wire.ReceiverStatus, queriedAt time.Time) time.Time {
	return queriedAt.Add(a.lastTime.Sub(cmp.Or(primary.NodeTime, queriedAt)))
}

func describeUncheckedWAL(end LSN) string {
	return fmt.Sprintf("the log still lacks WAL before %s, whose commits may not have waited, since the server was reloaded, restarted or not checked meanwhile", end)
}

// checkReload makes a verified server unverified after a reload, until the log has the WAL that it has flushed.
// If isAsync, serverException covers that WAL.
func (w *settingsWatcher) checkReload(ctx context.Context, source *server, isAsync bool) error {
	queriedAt := time.Now()
	row, err := source.queryRow(ctx, "SELECT "+reloadAgeExpression+", pg_catalog.pg_current_wal_flush_lsn()", 2)
	if err != nil {
		return err
	}
	end, err := pglogrepl.ParseLSN(string(row[1]))
	isReloaded := parseReloadTime(string(row[0])).After(w.checkedAt)
	if w.checkedAt = queriedAt; err != nil || !isReloaded || isAsync || w.state.StartedAt == "" {
		return err
	}
	if previous, isPending := w.unsaved[unverifiedException]; !isPending || previous != 0 {
		w.unsaved[unverifiedException] = max(previous, end)
		awaitSavedLSN(ctx, end, w.reports.getSavedLSN)
	}
	return nil
}
