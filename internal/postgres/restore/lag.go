package restore

import (
	"context"
	"sync"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
)

// recoveryEndName, in pg_wal, holds the offset at which the running server's recovery ends.
const recoveryEndName = "epochlog_recovery_end"

// OpenForRecovery is openArchiveOf for the server in directory. A recovery ends only at a partial segment, and
// each segment may be complete by the time that a lagging source has the previous one. So once it has caught up
// with its source, it keeps the log's end of that moment.
func OpenForRecovery(ctx context.Context, log logview.LogReader, source logview.Source, directory string) (*logview.View, error) {
	if !source.MayLag() || !datadir.IsArchiveRecovery(directory) {
		return logview.OpenViewOf(ctx, log, source)
	}
	var end client.Offset
	if datadir.ReadServerFile(directory, recoveryEndName, &end) {
		return logview.OpenViewOf(ctx, logview.BoundedLog{LogReader: log, End: end}, source)
	}
	a, err := logview.OpenViewOf(ctx, log, source)
	if err == nil {
		a.OnLag = sync.OnceFunc(func() { _ = datadir.WriteServerFile(directory, recoveryEndName, a.EndOffset) }) // Without the file, the recovery only ends later.
	}
	return a, err
}
