package postgres

import (
	"cmp"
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

// readReload returns the reloadTimeExpression and the flushed LSN, on a connection of connectSQL.
func (s *server) readReload(ctx context.Context) (reloadedAt string, flushedLSN LSN, err error) {
	row, err := s.queryRow(ctx, "SELECT "+reloadTimeExpression+", pg_catalog.pg_current_wal_flush_lsn()", 2)
	if err != nil {
		return "", 0, err
	}
	flushedLSN, err = pglogrepl.ParseLSN(string(row[1]))
	return string(row[0]), flushedLSN, err
}

// hasSeenReload reports whether a whole check has read reloadedAt. Without StartedAt, only a precheck may have.
func (s sourceState) hasSeenReload(reloadedAt string) bool {
	return s.StartedAt != "" && s.ReloadedAt == reloadedAt
}

// checkReload makes the server unverified after a reload, and at a new timeline's first check, until the log has the WAL that it has flushed.
// If isAsync, serverException covers that WAL.
func (w *settingsWatcher) checkReload(ctx context.Context, source *server, isAsync bool) error {
	reloadedAt, end, err := source.readReload(ctx)
	if err != nil || w.state.hasSeenReload(reloadedAt) {
		return err
	}
	isFirstAttach := w.wasLogEmpty && cmp.Or(w.state.ReloadedAt, reloadedAt) == reloadedAt // Commits wait for the log only from then on.
	w.state.ReloadedAt = reloadedAt
	if previous, isPending := w.unsaved[unverifiedException]; !isAsync && !isFirstAttach && (!isPending || previous != 0) {
		w.unsaved[unverifiedException] = max(previous, end)
		awaitSavedLSN(ctx, end, w.reports.getSavedLSN)
	}
	return nil
}
