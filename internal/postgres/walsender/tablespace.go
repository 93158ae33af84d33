package walsender

import (
	"context"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

// TablespaceCheckOption is in the connection parameter options of a replica whose restore_command is restore-wal.
// Only that sees whether another database has files in the directory of a new tablespace, so the stream leaves such a record to it.
const TablespaceCheckOption = "-c epochlog.checks_tablespaces=on"

// checkTablespaces ends the stream of such a replica if wal, the last result of the decoder, creates a tablespace that it lacks.
func (s *stream) checkTablespaces(ctx context.Context, wal []byte) error {
	if !s.checksTablespaces || s.decoder.PageBytes == 0 {
		return nil
	}
	for record := range s.decoder.ListMessageRecords(s.decoder.GetNextLSN()-walformat.LSN(len(wal)), wal) {
		if record.RecordType != walformat.TypeCreateTablespace {
			continue
		}
		// A stream begins at the start of a segment, so it may repeat the record. The replica answers the first keepalive.
		for s.replayedLSN.Load() == 0 {
			if wait.Notify(s.pings); wait.Sleep(ctx, outageRetryDelay) != nil {
				return ctx.Err()
			}
		}
		if walformat.LSN(s.replayedLSN.Load()) <= record.LSN {
			return newError(stateNotInPrerequisite, "the WAL at %s creates a tablespace, whose directory restore_command checks first", record.LSN)
		}
	}
	return nil
}
