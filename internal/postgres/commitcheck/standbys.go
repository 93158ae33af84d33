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
// The last column is true for a receiver's: neither a walreceiver nor pg_receivewal sends the optional keyword PHYSICAL.
const standbysQuery = `SELECT pid, r.application_name, r.replay_lsn IS NULL AND a.query LIKE 'START_REPLICATION SLOT % PHYSICAL %'
FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
WHERE pid <> pg_catalog.pg_backend_pid() AND (r.state IS NULL OR r.state <> 'startup' AND r.flush_lsn IS NOT NULL)`

// ListStandbyExceptions returns the names with which other standbys can acknowledge a COMMIT without the receiver.
// Each walsender counts, unless it is receiverPID or its command shows that it is a receiver's.
func ListStandbyExceptions(
	ctx context.Context, server *pgserver.Server, standbyNames, receiverName string, receiverPID uint32,
) ([]wire.AsyncException, error) {
	rows, err := server.QueryRows(ctx, standbysQuery)
	var connectedNames []string
	for _, row := range rows {
		isReceiver := string(row[2]) == "t" && strings.EqualFold(string(row[1]), receiverName)
		if !isReceiver && walformat.ParseInteger(string(row[0])) != int64(receiverPID) {
			connectedNames = append(connectedNames, string(row[1]))
		}
	}
	var exceptions []wire.AsyncException
	for _, name := range findDuplicateStandbys(standbyNames, receiverName, connectedNames) {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.StandbyExceptionPrefix + name,
			Reason: fmt.Sprintf("several standbys have the application_name %s, so they can acknowledge a COMMIT without the receiver", name)})
	}
	return exceptions, err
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
