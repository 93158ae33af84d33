package pgserver

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// reloadTimeExpression is the time of the server's last reload or start. Only those change its own settings.
// So after one, the settings that a check reads say nothing about the WAL that was written before.
const reloadTimeExpression = "extract(epoch FROM pg_catalog.pg_conf_load_time())"

func describeUncheckedWAL(end walformat.LSN) string {
	return fmt.Sprintf("the log still lacks WAL before %s, whose commits may not have waited, since the server was reloaded, restarted or not checked meanwhile", end)
}

// ReadReload returns the reloadTimeExpression and the flushed LSN, on a connection of ConnectSQL.
func (s *Server) ReadReload(ctx context.Context) (reloadedAt string, flushedLSN walformat.LSN, err error) {
	row, err := s.QueryRow(ctx, "SELECT "+reloadTimeExpression+", pg_catalog.pg_current_wal_flush_lsn()", 2)
	if err != nil {
		return "", 0, err
	}
	flushedLSN, err = pglogrepl.ParseLSN(string(row[1]))
	return string(row[0]), flushedLSN, err
}
