package commitcheck

import (
	"context"
	"fmt"

	"github.com/jackc/pglogrepl"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// PinAdvice says how to pin a server.
	PinAdvice = "start every server with `-c synchronous_standby_names=... -c synchronous_commit=on`, as `epochlog postgres wrap` does"

	// unpinnedQuery describes the settings that are not from the postmaster's command line, which overrides every file.
	unpinnedQuery = `SELECT pg_catalog.string_agg(name || ' is from the source "' || source || '"', ' and ' ORDER BY name)
FROM pg_catalog.pg_settings
WHERE name IN ('synchronous_commit', 'synchronous_standby_names') AND source <> 'command line'`
	postmasterQuery = `SELECT (` + unpinnedQuery + `), extract(epoch FROM pg_catalog.pg_conf_load_time()),
pg_catalog.pg_current_wal_flush_lsn(), pg_catalog.pg_has_role('pg_read_all_stats', 'USAGE'), pg_catalog.quote_ident(current_user),
(` + pgserver.StartTimeQuery + `), coalesce(pg_catalog.pg_last_wal_replay_lsn(), '0/0')`
	// statementsQuery lists the backends that are within a statement from before the last reload, which they apply only between statements.
	statementsQuery = `SELECT pid FROM pg_catalog.pg_stat_activity WHERE backend_type = 'client backend' AND state NOT LIKE 'idle%'
AND wait_event IS DISTINCT FROM 'SyncRep' AND coalesce(query_start, backend_start) < pg_catalog.pg_conf_load_time() ORDER BY 1`
)

// Postmaster is what shows whether a primary's own settings can have changed.
type Postmaster struct {
	// UnpinnedReason is empty if the server is pinned: synchronous_standby_names and synchronous_commit are on its command line.
	UnpinnedReason string
	// StartedAt is the time of its start, and ReloadedAt that of its last reload or start.
	StartedAt, ReloadedAt string
	FlushedLSN            walformat.LSN
	// replayedLSN is where its recovery ended, or 0 if it started without one.
	replayedLSN walformat.LSN
	// Exceptions is set if the role lacks pg_read_all_stats, or a statement may have an earlier synchronous_commit.
	Exceptions []wire.AsyncException
	// HasPrivilege is true if the role sees the state of other roles' connections.
	HasPrivilege bool
}

// ReadPostmaster needs a connection of pgserver.ConnectSQL to a primary. stored is the log's state.
func ReadPostmaster(ctx context.Context, server *pgserver.Server, stored logview.SourceState) (Postmaster, error) {
	row, err := server.QueryRow(ctx, postmasterQuery, 7)
	if err != nil {
		return Postmaster{}, err
	}
	read := Postmaster{UnpinnedReason: string(row[0]), ReloadedAt: string(row[1]), HasPrivilege: string(row[3]) == "t"}
	if read.FlushedLSN, err = pglogrepl.ParseLSN(string(row[2])); err != nil {
		return Postmaster{}, err
	}
	if read.replayedLSN, err = pglogrepl.ParseLSN(string(row[6])); err != nil {
		return Postmaster{}, err
	}
	if read.StartedAt = string(row[5]); stored.IsPinned && stored.StartedAt == read.StartedAt {
		read.UnpinnedReason = "" // A default of this connection may hide the command line, which cannot have changed.
	}
	if !read.HasPrivilege {
		read.Exceptions = newUnverified("the role %s cannot see the server's other standbys and connections; "+
			"run GRANT pg_read_all_stats TO %[1]s", row[4])
		return read, nil
	} else if read.IsPinned() {
		return read, nil
	}
	rows, err := server.QueryRows(ctx, statementsQuery)
	var processIDs []string
	for _, row := range rows {
		processIDs = append(processIDs, string(row[0]))
	}
	if len(processIDs) > 0 {
		read.Exceptions = newUnverified("%d statements from before the last reload may keep an earlier synchronous_commit "+
			"until they end (PID %s)", len(processIDs), formatPIDs(processIDs))
	}
	return read, err
}

// IsPinned reports whether only a restart can change the server's own settings.
func (p Postmaster) IsPinned() bool { return p.UnpinnedReason == "" }

// IsUnchangedSince reports whether the server has had its present settings since the check that stored state.
// Otherwise they say nothing about the WAL before FlushedLSN.
func (p Postmaster) IsUnchangedSince(state logview.SourceState) bool {
	return p.IsPinned() && p.StartedAt == state.StartedAt || p.ReloadedAt == state.ReloadedAt
}

// HasRunSince reports whether this postmaster has certainly written all WAL from lsn on.
func (p Postmaster) HasRunSince(lsn walformat.LSN) bool {
	return p.replayedLSN != 0 && p.replayedLSN <= lsn
}

// IsReplicaPinned is Postmaster.IsPinned for a standby.
func IsReplicaPinned(ctx context.Context, replica *pgserver.Server) (bool, error) {
	row, err := replica.QueryRow(ctx, unpinnedQuery, 1)
	return err == nil && row[0] == nil, err
}

func newUnverified(format string, values ...any) []wire.AsyncException {
	return []wire.AsyncException{{Name: logview.UnverifiedException, Reason: fmt.Sprintf(format, values...)}}
}

func describeUncheckedWAL(end walformat.LSN) string {
	return fmt.Sprintf("the log still lacks WAL before %s, whose commits may not have waited, since the server was reloaded, restarted or "+
		"not checked meanwhile", end)
}
