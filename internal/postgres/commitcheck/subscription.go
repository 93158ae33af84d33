package commitcheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	subscriptionExceptionPrefix = "subscription:"

	// workersQuery lists the subscription workers that may have an outdated synchronous_commit, and needs no privilege.
	// An apply worker rereads its subscription when it begins a transaction, so its row has that transaction's ID.
	// A table synchronization worker counts until it exits.
	// It selects no subscription by name, since that may have been renamed.
	workersQuery = `SELECT w.pid, w.pid || ' ' || coalesce(l.virtualxid, '') FROM pg_catalog.pg_stat_subscription w
LEFT JOIN pg_catalog.pg_locks l ON w.relid IS NULL AND l.pid = w.pid AND l.virtualxid = l.virtualtransaction
WHERE w.relid IS NOT NULL OR l.pid IS NOT NULL ORDER BY 1`
)

// SubscriptionWorkers maps the exception of each asynchronous subscription to the second column of workersQuery,
// for the workers that may still have that setting. It is nil until a check has found the subscription corrected.
type SubscriptionWorkers map[string][]string

// NewSubscriptionWorkers resumes from the stored state.
func NewSubscriptionWorkers(stored logview.SourceState) SubscriptionWorkers {
	workers := make(SubscriptionWorkers)
	for _, name := range stored.ExceptionNames {
		workers.noteException(name)
	}
	return workers
}

func (w SubscriptionWorkers) noteException(name string) {
	if strings.HasPrefix(name, subscriptionExceptionPrefix) {
		w[name] = nil
	}
}

// ListExceptions takes the current exceptions, and returns one for each corrected subscription whose earlier setting a worker may
// still have.
func (w SubscriptionWorkers) ListExceptions(
	ctx context.Context, source *pgserver.Server, current []wire.AsyncException,
) ([]wire.AsyncException, error) {
	for _, exception := range current {
		w.noteException(exception.Name)
	}
	var remaining []wire.AsyncException
	for _, name := range slices.Sorted(maps.Keys(w)) {
		if logview.HasException(current, name) {
			continue
		}
		rows, err := source.QueryRows(ctx, workersQuery)
		if err != nil {
			return nil, err
		}
		var processIDs, transactions []string
		for _, row := range rows {
			if w[name] == nil || slices.Contains(w[name], string(row[1])) {
				processIDs, transactions = append(processIDs, string(row[0])), append(transactions, string(row[1]))
			}
		}
		if transactions == nil {
			delete(w, name)
			continue
		}
		w[name] = transactions
		remaining = append(remaining, wire.AsyncException{Name: name, Reason: fmt.Sprintf(
			"for %s, %d workers may keep the earlier synchronous_commit until their transaction or table synchronization ends (PID %s)",
			name, len(processIDs), formatPIDs(processIDs))})
	}
	return remaining, nil
}
