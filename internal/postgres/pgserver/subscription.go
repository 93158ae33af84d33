package pgserver

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// workersQuery lists the subscription workers that may have an outdated synchronous_commit, and needs no privilege. An apply worker rereads
// its subscription when it begins a transaction, so its row has that transaction's ID. A table synchronization worker counts until it exits.
// It selects no subscription by name, since that may have been renamed.
const workersQuery = `SELECT w.pid, w.pid || ' ' || coalesce(l.virtualxid, '') FROM pg_catalog.pg_stat_subscription w
LEFT JOIN pg_catalog.pg_locks l ON w.relid IS NULL AND l.pid = w.pid AND l.virtualxid = l.virtualtransaction
WHERE w.relid IS NOT NULL OR l.pid IS NOT NULL ORDER BY 1`

// updateWorkers returns an exception for the corrected subscription name while a worker may still have its earlier setting.
func (b AsyncBackends) updateWorkers(ctx context.Context, source *Server, name string) ([]wire.AsyncException, error) {
	rows, err := source.QueryRows(ctx, workersQuery)
	if err != nil {
		return nil, err
	}
	var processIDs, transactions []string
	for _, row := range rows {
		if previous := b[name].workerTransactions; previous == nil || slices.Contains(previous, string(row[1])) {
			processIDs, transactions = append(processIDs, string(row[0])), append(transactions, string(row[1]))
		}
	}
	if b[name] = (backendSet{workerTransactions: transactions}); transactions == nil {
		delete(b, name)
		return nil, nil
	}
	return []wire.AsyncException{{Name: name, Reason: fmt.Sprintf("for %s, %d workers may keep the earlier synchronous_commit until their transaction or table synchronization ends (PID %s)",
		name, len(processIDs), formatPIDs(processIDs))}}, nil
}
