package commitcheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// standbysQuery lists the walsenders that can acknowledge a COMMIT. Without pg_read_all_stats, none has a state, and all count.
// The last column is the slot of a receiver's, or null: no walreceiver or pg_receivewal sends the optional keyword PHYSICAL.
const standbysQuery = `SELECT pid, r.application_name,
CASE WHEN r.replay_lsn IS NULL THEN pg_catalog.substring(a.query, '^START_REPLICATION SLOT (.+) PHYSICAL ') END
FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
WHERE pid <> pg_catalog.pg_backend_pid() AND (r.state IS NULL OR r.state <> 'startup' AND r.flush_lsn IS NOT NULL)`

// ListStandbyExceptions returns the names with which other standbys can acknowledge a COMMIT without the receiver.
// Each walsender counts, except receiverPID and those of receivers with one slot. A receiver with another may be of another log.
func ListStandbyExceptions(
	ctx context.Context, server *pgserver.Server, standbyNames, receiverName string, receiverPID uint32,
) ([]wire.AsyncException, error) {
	// The two views are read at different moments, so a receiver whose stream starts or ends may show once with another command.
	exceptions, err := readStandbyExceptions(ctx, server, standbyNames, receiverName, receiverPID)
	if len(exceptions) == 0 || err != nil {
		return exceptions, err
	}
	return readStandbyExceptions(ctx, server, standbyNames, receiverName, receiverPID)
}

func readStandbyExceptions(
	ctx context.Context, server *pgserver.Server, standbyNames, receiverName string, receiverPID uint32,
) ([]wire.AsyncException, error) {
	rows, err := server.QueryRows(ctx, standbysQuery)
	var connectedNames, slots []string
	for _, row := range rows {
		switch name, slot := string(row[1]), string(row[2]); {
		case slot == "" || !strings.EqualFold(name, receiverName):
			if walformat.ParseInteger(string(row[0])) != int64(receiverPID) {
				connectedNames = append(connectedNames, name)
			}
		case !slices.Contains(slots, slot):
			if slots = append(slots, slot); len(slots) > 1 {
				connectedNames = append(connectedNames, name)
			}
		}
	}
	var exceptions []wire.AsyncException
	for _, name := range findDuplicateStandbys(standbyNames, receiverName, connectedNames) {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.StandbyExceptionPrefix + name,
			Reason: fmt.Sprintf("several standbys have the application_name %s, so they can acknowledge a COMMIT without the receiver", name)})
	}
	return exceptions, err
}

// listForeignReceiver returns an exception if a standby with receiverName has confirmed WAL that the log lacks, as a receiver
// of another log with the same slot does. server is on the timeline of view.
func listForeignReceiver(
	ctx context.Context, view *logview.View, server *pgserver.Server, receiverName string,
) ([]wire.AsyncException, error) {
	rows, err := server.QueryRows(ctx,
		fmt.Sprintf("SELECT application_name FROM pg_catalog.pg_stat_replication WHERE write_lsn > '%s'", view.Last.GetEnd().LSN))
	if !slices.ContainsFunc(rows, func(row [][]byte) bool { return strings.EqualFold(string(row[0]), receiverName) }) {
		return nil, err
	}
	// The log's own receiver may have saved that WAL since view was opened.
	if bounds, err := view.GetBounds(ctx); err != nil || bounds.SavedOffset != view.EndOffset {
		return nil, err
	}
	return []wire.AsyncException{{
		Name:   logview.StandbyExceptionPrefix + strings.ToLower(receiverName),
		Reason: fmt.Sprintf("the standby %s has confirmed WAL that this log lacks, so it may be of another log", receiverName),
	}}, nil
}

// findDuplicateStandbys returns the names that are in use twice, if the standbys other than the receiver are
// therefore enough for standbyNames. PostgreSQL counts connections with a listed name, not names.
func findDuplicateStandbys(standbyNames, receiverName string, connectedNames []string) (duplicates []string) {
	members, requiredCount := pgserver.ParseStandbyNames(standbyNames)
	counts, candidateCount := map[string]int{strings.ToLower(receiverName): 1}, 0
	for _, name := range connectedNames {
		if name = strings.ToLower(name); slices.Contains(members, name) {
			candidateCount++
			if counts[name]++; counts[name] == 2 {
				duplicates = append(duplicates, name)
			}
		}
	}
	if candidateCount < requiredCount {
		return nil
	}
	slices.Sort(duplicates)
	return duplicates
}
