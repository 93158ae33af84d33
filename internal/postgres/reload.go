package postgres

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"
)

// reloadTimeExpression is the time of the server's last reload or start. Only those change its own settings.
// So after one, the settings that a check reads say nothing about the WAL that was written before.
const reloadTimeExpression = "extract(epoch FROM pg_catalog.pg_conf_load_time())"

func describeUncheckedWAL(end LSN) string {
	return fmt.Sprintf("the log still lacks WAL before %s, whose commits may not have waited, since the server was reloaded, restarted or not checked meanwhile", end)
}

// checkReload makes the server unverified after a reload, and at a new timeline's first check, until the log has the WAL that it has flushed.
// If isAsync, serverException covers that WAL.
func (w *settingsWatcher) checkReload(ctx context.Context, source *server, isAsync bool) error {
	row, err := source.queryRow(ctx, "SELECT "+reloadTimeExpression+", pg_catalog.pg_current_wal_flush_lsn()", 2)
	if err != nil {
		return err
	}
	end, err := pglogrepl.ParseLSN(string(row[1]))
	if err != nil || string(row[0]) == w.state.ReloadedAt {
		return err
	}
	isFirstAttach := w.wasLogEmpty && w.state.ReloadedAt == "" // Commits wait for the log only from then on.
	w.state.ReloadedAt = string(row[0])
	if previous, isPending := w.unsaved[unverifiedException]; !isAsync && !isFirstAttach && (!isPending || previous != 0) {
		w.unsaved[unverifiedException] = max(previous, end)
		awaitSavedLSN(ctx, end, w.reports.getSavedLSN)
	}
	return nil
}
