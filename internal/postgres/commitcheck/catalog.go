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

// catalogQuery reads in one snapshot, which every role may. Its time is after the start of each backend, even if the clock was set back.
const catalogQuery = `BEGIN ISOLATION LEVEL REPEATABLE READ;
SELECT pg_catalog.pg_current_snapshot(),
	(extract(epoch FROM greatest(pg_catalog.clock_timestamp(), max(backend_start))) * 1000000)::bigint,
	(extract(epoch FROM min(query_start) FILTER (WHERE wait_event = 'SyncRep')) * 1000000)::bigint FROM pg_catalog.pg_stat_activity;
SELECT r.rolname, d.datname, s.setrole, s.setdatabase, pg_catalog.split_part(setting, '=', 2)
FROM pg_catalog.pg_db_role_setting s CROSS JOIN pg_catalog.unnest(s.setconfig) setting
LEFT JOIN pg_catalog.pg_roles r ON r.oid = s.setrole LEFT JOIN pg_catalog.pg_database d ON d.oid = s.setdatabase
WHERE pg_catalog.starts_with(pg_catalog.lower(setting), 'synchronous_commit=') ORDER BY 1, 2;
SELECT subname, subsynccommit FROM pg_catalog.pg_subscription WHERE subenabled ORDER BY 1;
COMMIT`

// Catalog holds the defaults and subscriptions whose commits do not wait, as one snapshot shows them.
type Catalog struct {
	Exceptions []wire.AsyncException
	defaults   logview.AsyncDefaults
	// time follows the snapshot, on the server's clock. oldestWaitTime is the start of the oldest COMMIT that was waiting, or 0.
	time, oldestWaitTime walformat.UnixMicroseconds
	// The snapshot shows each transaction before nextTransactionID, except the running ones.
	nextTransactionID     uint32
	runningTransactionIDs []uint32
}

// ReadCatalog needs a connection of pgserver.ConnectSQL.
func ReadCatalog(ctx context.Context, server *pgserver.Server) (Catalog, error) {
	results, err := server.Conn.Exec(ctx, catalogQuery).ReadAll()
	if err != nil {
		return Catalog{}, err
	}
	snapshotRow, defaultRows, subscriptionRows := results[1].Rows[0], results[2].Rows, results[3].Rows
	catalog := Catalog{time: parseTime(snapshotRow[1]), oldestWaitTime: parseTime(snapshotRow[2])}
	// The text of a snapshot is XMIN:XMAX:ID,ID,... WAL has only the lower half of each ID.
	snapshot := strings.FieldsFunc(string(snapshotRow[0]), func(character rune) bool { return character == ':' || character == ',' })
	catalog.nextTransactionID = uint32(walformat.ParseInteger(snapshot[1]))
	for _, id := range snapshot[2:] {
		catalog.runningTransactionIDs = append(catalog.runningTransactionIDs, uint32(walformat.ParseInteger(id)))
	}
	for _, row := range defaultRows {
		if name := formatDefaultName(string(row[0]), string(row[1])); catalog.checkLevel(name, string(row[4])) {
			catalog.defaults = append(catalog.defaults, logview.AsyncDefault{Name: name, RoleOID: parseOID(row[2]), DatabaseOID: parseOID(row[3])})
		}
	}
	for _, row := range subscriptionRows {
		catalog.checkLevel(subscriptionExceptionPrefix+string(row[0]), string(row[1]))
	}
	return catalog, nil
}

// checkLevel adds an exception if that value of synchronous_commit does not wait.
func (c *Catalog) checkLevel(name, level string) (isAsync bool) {
	err := pgserver.CheckCommitLevel(level)
	if err != nil {
		c.Exceptions = append(c.Exceptions, wire.AsyncException{Name: name, Reason: fmt.Sprintf("for %s, %v", name, err)})
	}
	return err != nil
}

// SplitChanges returns the changes that the catalog includes, and the others.
//
// A change without a transaction ID gets the catalog's time. It is included once no COMMIT from before that time still waits.
func (c *Catalog) SplitChanges(changes []walformat.CatalogChange) (included, pending []walformat.CatalogChange) {
	for _, change := range changes {
		var isIncluded bool
		switch {
		case change.TransactionID != 0:
			isIncluded = c.hasTransaction(change.TransactionID)
		case change.Time == 0:
			change.Time = c.time
		default:
			isIncluded = c.oldestWaitTime == 0 || c.oldestWaitTime > change.Time
		}
		if isIncluded {
			included = append(included, change)
		} else {
			pending = append(pending, change)
		}
	}
	return included, pending
}

func (c *Catalog) hasTransaction(id uint32) bool {
	return int32(id-c.nextTransactionID) < 0 && !slices.Contains(c.runningTransactionIDs, id)
}

// HasUnseenState reports whether the catalog had a state between the changes, which a check before and one after them do not show.
func HasUnseenState(changes []walformat.CatalogChange) bool {
	return len(changes) > 1 || len(changes) == 1 && changes[0].IsMerged
}

func parseTime(text []byte) walformat.UnixMicroseconds {
	return walformat.UnixMicroseconds(walformat.ParseInteger(string(text)))
}

func parseOID(text []byte) uint32 { return uint32(walformat.ParseInteger(string(text))) }

// formatDefaultName names a row of pg_db_role_setting, in which either name may be empty.
func formatDefaultName(role, database string) string {
	switch role, database = replaceInvalidUTF8(role), replaceInvalidUTF8(database); {
	case role != "" && database != "":
		return logview.RoleDefaultPrefix + role + "@" + database
	case role != "":
		return logview.RoleDefaultPrefix + role
	case database != "":
		return logview.DatabaseDefaultPrefix + database
	default:
		return logview.GlobalDefaultName
	}
}

// replaceInvalidUTF8 replaces each invalid byte with U+FFFD, as encoding/json does, so that a name in another encoding equals the
// stored one.
func replaceInvalidUTF8(name string) string { return string([]rune(name)) }
