package pgserver

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// subscriptionExceptionPrefix precedes the name of a subscription.
	subscriptionExceptionPrefix = "subscription:"
	// maxListedPIDs bounds the backends that the reason of an exception names.
	maxListedPIDs = 10
	// standbyConfirmationDelay outlasts the connection with which a receiver tries a server.
	standbyConfirmationDelay = 200 * time.Millisecond

	// defaultsQuery lists the results of ALTER DATABASE and ALTER ROLE, which every role may read.
	defaultsQuery = `SELECT r.rolname, d.datname, pg_catalog.split_part(setting, '=', 2)
FROM pg_catalog.pg_db_role_setting s CROSS JOIN pg_catalog.unnest(s.setconfig) setting
LEFT JOIN pg_catalog.pg_roles r ON r.oid = s.setrole LEFT JOIN pg_catalog.pg_database d ON d.oid = s.setdatabase
WHERE pg_catalog.starts_with(pg_catalog.lower(setting), 'synchronous_commit=') ORDER BY 1, 2`
	// subscriptionsQuery lists the setting that each apply worker uses in place of the server's.
	subscriptionsQuery = `SELECT subname, subsynccommit FROM pg_catalog.pg_subscription WHERE subenabled ORDER BY 1`
	// standbysQuery lists the walsenders that may be streaming. Without privileges, those of other roles have no state and no command.
	standbysQuery = `SELECT pid, r.application_name, r.usename, a.query, r.replay_lsn FROM pg_catalog.pg_stat_replication r JOIN pg_catalog.pg_stat_activity a USING (pid)
WHERE a.state IS DISTINCT FROM 'idle' AND pid <> pg_catalog.pg_backend_pid()`
	// backendsQuery lists the processes to which a default of a role or a database applies. Their start times need a privilege, without which the server's is returned.
	// A backend outlasts DROP ROLE, and then has a usesysid but no usename.
	backendsQuery = `SELECT pid, usename, datname, extract(epoch FROM coalesce(backend_start, pg_catalog.pg_postmaster_start_time()))::bigint, usesysid FROM pg_catalog.pg_stat_activity
WHERE usesysid IS NOT NULL AND datname IS NOT NULL AND pid NOT IN (SELECT pid FROM pg_catalog.pg_stat_replication) ORDER BY 1`
)

// ConnectSQL opens a connection that takes both SQL and replication commands. It uses none of max_connections.
func ConnectSQL(ctx context.Context, host Host) (*Server, error) {
	name := host.GetDatabase()
	if name == "" || name == dsn.ReplicationDatabase {
		name = "postgres"
	}
	conn, err := host.ConnectSQL(ctx, name)
	if name == "postgres" && HasSQLState(err, stateUnknownDatabase) {
		conn, err = host.ConnectSQL(ctx, "template1")
	}
	return &Server{Conn: conn, Host: host}, err
}

// QueryRows runs one SQL statement on a connection of ConnectSQL.
func (s *Server) QueryRows(ctx context.Context, statement string) ([][][]byte, error) {
	results, err := s.Conn.Exec(ctx, statement).ReadAll()
	if err != nil {
		return nil, err
	}
	return results[0].Rows, nil
}

// StandbyConnection is a row of standbysQuery.
type StandbyConnection struct{ ProcessID, Name, role, command, replayedLSN string }

// mayBeReceiver reports whether the connection can be that of a receiver with receiverName and receiverRole, which is empty if unknown.
// Neither a walreceiver nor pg_receivewal sends the optional keyword PHYSICAL, and a receiver reports no replay.
func (c StandbyConnection) mayBeReceiver(receiverName, receiverRole string) bool {
	if !strings.EqualFold(c.Name, receiverName) || c.replayedLSN != "" {
		return false
	} else if strings.HasPrefix(c.command, "START_REPLICATION ") {
		return strings.Contains(c.command, " PHYSICAL ")
	}
	return c.role == receiverRole || receiverRole == ""
}

// ListExceptions returns what lets a COMMIT return without the receiver although the server's own
// settings require it. isReceiver selects the receiver's own connections.
func (s *Server) ListExceptions(ctx context.Context, current Settings, receiverName string, isReceiver func(StandbyConnection) bool) ([]wire.AsyncException, error) {
	rows, err := s.QueryRows(ctx, defaultsQuery)
	if err != nil {
		return nil, err
	}
	var exceptions []wire.AsyncException
	for _, row := range rows {
		if err := checkCommitLevel(string(row[2])); err != nil {
			name := formatDefaultName(string(row[0]), string(row[1]))
			exceptions = append(exceptions, wire.AsyncException{Name: name, Reason: fmt.Sprintf("for %s, %v", name, err)})
		}
	}
	if rows, err = s.QueryRows(ctx, subscriptionsQuery); err != nil {
		return exceptions, err
	}
	for _, row := range rows {
		if name, err := subscriptionExceptionPrefix+string(row[0]), checkCommitLevel(string(row[1])); err != nil {
			exceptions = append(exceptions, wire.AsyncException{Name: name, Reason: fmt.Sprintf("for %s, %v", name, err)})
		}
	}
	duplicates, err := s.listDuplicateStandbys(ctx, current.StandbyNames, receiverName, isReceiver)
	for _, name := range duplicates {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.StandbyExceptionPrefix + name,
			Reason: fmt.Sprintf("several standbys have the application_name %s, so they can acknowledge a COMMIT without the receiver", name)})
	}
	return exceptions, err
}

// AsyncBackends maps the name of each asynchronous default to the backends that may have started with it.
// A backend keeps its default until it disconnects.
type AsyncBackends map[string]backendSet

type backendSet struct {
	// processIDs is nil until a check has found the default corrected.
	processIDs []string
	// roleOID is that of the default's role, which may have been renamed since. It is empty if no check of this session has read it.
	roleOID string
	// workerTransactions replaces processIDs for a subscription. It holds the second column of workersQuery.
	workerTransactions []string
}

// UpdateBackends takes the current exceptions of source, and returns one for each corrected default that a backend may still have.
func (b AsyncBackends) UpdateBackends(ctx context.Context, source *Server, current []wire.AsyncException) (remaining []wire.AsyncException, err error) {
	correctedNames := slices.Sorted(maps.Keys(b))
	for _, exception := range current {
		b[exception.Name] = backendSet{roleOID: b[exception.Name].roleOID}
		correctedNames = slices.DeleteFunc(correctedNames, func(name string) bool { return name == exception.Name })
	}
	var rows [][][]byte
	if len(correctedNames) > 0 {
		if rows, err = source.QueryRows(ctx, backendsQuery); err != nil {
			return nil, err
		}
	}
	// This follows backendsQuery, so that it sees each rename that those rows show.
	roleOIDs, err := source.readRoleOIDs(ctx, slices.Collect(maps.Keys(b)))
	if err != nil {
		return nil, err
	}
	for _, exception := range current {
		b[exception.Name] = backendSet{roleOID: roleOIDs[exception.Name]}
	}
	for _, name := range correctedNames {
		if strings.HasPrefix(name, subscriptionExceptionPrefix) {
			workers, err := b.updateWorkers(ctx, source, name)
			if err != nil {
				return nil, err
			}
			remaining = append(remaining, workers...)
			continue
		}
		var processIDs []string
		for _, row := range rows {
			if b[name].mayInclude(name, row, roleOIDs[name] != "") {
				processIDs = append(processIDs, string(row[0]))
			}
		}
		if b[name] = (backendSet{processIDs: processIDs}); processIDs == nil {
			delete(b, name)
			continue
		}
		remaining = append(remaining, wire.AsyncException{Name: name, Reason: fmt.Sprintf("for %s, %d connections may keep the earlier default of synchronous_commit until they reconnect (PID %s)",
			name, len(processIDs), formatPIDs(processIDs))})
	}
	return remaining, nil
}

// mayInclude reports whether row, of backendsQuery, may have started with the corrected default name. hasRole is true if a role with the name in it exists.
func (s backendSet) mayInclude(name string, row [][]byte, hasRole bool) bool {
	processID, role, database, roleOID := string(row[0]), string(row[1]), string(row[2]), string(row[4])
	if s.processIDs != nil {
		return slices.Contains(s.processIDs, processID)
	}
	// Without the OID, any role may be the one that was renamed.
	mayBeRenamed := roleOID == s.roleOID || s.roleOID == "" && !hasRole
	return mayHaveDefault(name, role, database) || mayBeRenamed && strings.HasPrefix(name, logview.RoleDefaultPrefix) && !isDefaultOfRole(name, role)
}

// mayHaveDefault reports whether the default name applies to a backend. role is empty if it was dropped, and may then have had any name.
func mayHaveDefault(name, role, database string) bool {
	return slices.Contains(listDefaultNames(role, database), name) || role == "" && strings.HasPrefix(name, logview.RoleDefaultPrefix)
}

// isDefaultOfRole reports whether name is a default of role, in one database or in all.
func isDefaultOfRole(name, role string) bool {
	return strings.HasPrefix(name+"@", logview.RoleDefaultPrefix+replaceInvalidUTF8(role)+"@")
}

// readRoleOIDs maps each of names that is the default of an existing role to that role's OID.
func (s *Server) readRoleOIDs(ctx context.Context, names []string) (map[string]string, error) {
	roleOIDs := make(map[string]string)
	if !slices.ContainsFunc(names, logview.IsDefaultName) {
		return roleOIDs, nil
	}
	// A role's name can contain "@", so the longest match wins. length() would fail for a name in another database's encoding.
	rows, err := s.QueryRows(ctx, "SELECT rolname, oid FROM pg_catalog.pg_roles ORDER BY pg_catalog.octet_length(rolname::text)")
	if HasSQLState(err, classDataException) { // A name cannot be converted to client_encoding. Without OIDs, all backends count.
		return roleOIDs, nil
	}
	for _, row := range rows {
		for _, name := range names {
			if isDefaultOfRole(name, string(row[0])) {
				roleOIDs[name] = string(row[1])
			}
		}
	}
	return roleOIDs, err
}

func formatPIDs(processIDs []string) string {
	return strings.Join(processIDs[:min(len(processIDs), maxListedPIDs)], ", ")
}

// listDefaultNames names the defaults that apply to a backend.
func listDefaultNames(role, database string) []string {
	return []string{formatDefaultName(role, database), formatDefaultName(role, ""), formatDefaultName("", database), formatDefaultName("", "")}
}

// formatDefaultName names a row of pg_db_role_setting, in which either name may be empty.
func formatDefaultName(role, database string) string {
	switch role, database = replaceInvalidUTF8(role), replaceInvalidUTF8(database); {
	case role != "" && database != "":
		return logview.RoleDefaultPrefix + role + "@" + database
	case role != "":
		return logview.RoleDefaultPrefix + role
	case database != "":
		return "database:" + database
	default:
		return "role:ALL"
	}
}

// replaceInvalidUTF8 replaces each invalid byte with U+FFFD, as encoding/json does, so that a name in another encoding equals the stored one.
func replaceInvalidUTF8(name string) string { return string([]rune(name)) }

// listDuplicateStandbys counts only the connections that two queries both return.
func (s *Server) listDuplicateStandbys(ctx context.Context, standbyNames, receiverName string, isReceiver func(StandbyConnection) bool) ([]string, error) {
	var previous map[string]string
	for {
		rows, err := s.QueryRows(ctx, standbysQuery)
		if err != nil {
			return nil, err
		}
		namesByPID := make(map[string]string)
		for _, row := range rows {
			connection := StandbyConnection{ProcessID: string(row[0]), Name: string(row[1]), role: string(row[2]), command: string(row[3]), replayedLSN: string(row[4])}
			if _, isKnown := previous[connection.ProcessID]; (isKnown || previous == nil) && !isReceiver(connection) {
				namesByPID[connection.ProcessID] = connection.Name
			}
		}
		duplicates := FindDuplicateStandbys(standbyNames, receiverName, slices.Collect(maps.Values(namesByPID)))
		if len(duplicates) == 0 || previous != nil {
			return duplicates, nil
		}
		previous = namesByPID
		wait.Sleep(ctx, standbyConfirmationDelay)
	}
}

// FindDuplicateStandbys returns the names that are in use twice, if the standbys other than the receiver are
// therefore enough for StandbyNames. PostgreSQL counts connections with a listed name, not names.
func FindDuplicateStandbys(standbyNames, receiverName string, connectedNames []string) (duplicates []string) {
	members, requiredCount := parseStandbyNames(standbyNames)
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
