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

const (
	// maxListedPIDs bounds the backends that the reason of an exception names.
	maxListedPIDs = 10

	second walformat.UnixMicroseconds = 1e6
	// maxLoginTime is how long after its start a backend may read its defaults. It is the default authentication_timeout.
	maxLoginTime = 60 * second
	// usualReplayDelay is how long the fence assumes that a standby took to replay a correction, beyond its recovery_min_apply_delay.
	// maxReplayDelay is assumed once it is promoted.
	usualReplayDelay, maxReplayDelay = 10 * second, 24 * 3600 * second

	// backendsQuery lists the processes to which a default applies. Without pg_read_all_stats, the start of another role's is null.
	backendsQuery = `SELECT pid, usesysid, datid, (extract(epoch FROM backend_start) * 1000000)::bigint FROM pg_catalog.pg_stat_activity
WHERE usesysid IS NOT NULL AND datid IS NOT NULL AND pid NOT IN (SELECT pid FROM pg_catalog.pg_stat_replication) ORDER BY 1`
)

// UpdateDefaults returns the defaults after a check that has read c. included are the changes since the previous check.
func (c *Catalog) UpdateDefaults(previous logview.AsyncDefaults, included []walformat.CatalogChange) logview.AsyncDefaults {
	updated := slices.Clone(previous)
	for index := range updated {
		if updated[index].EndTime == 0 {
			updated[index].EndTime = c.time
		}
	}
	if HasUnseenState(included) {
		startTime := max(included[0].Time, maxLoginTime) - maxLoginTime
		updated = append(updated, logview.AsyncDefault{Name: logview.UnverifiedException, StartTime: startTime, EndTime: c.time})
	}
	return c.addDefaults(updated)
}

// addDefaults returns previous with the defaults of c, which have not ended.
func (c *Catalog) addDefaults(previous logview.AsyncDefaults) logview.AsyncDefaults {
	updated := slices.DeleteFunc(slices.Clone(previous), func(earlier logview.AsyncDefault) bool {
		return slices.ContainsFunc(c.defaults, func(current logview.AsyncDefault) bool {
			if earlier.RoleOID == 0 && earlier.DatabaseOID == 0 { // An earlier release stored only the name.
				return earlier.Name == current.Name
			}
			return earlier.RoleOID == current.RoleOID && earlier.DatabaseOID == current.DatabaseOID
		})
	})
	updated = append(updated, c.defaults...)
	if len(updated) <= wire.MaxAsyncExceptions {
		return updated
	}
	merged := logview.AsyncDefault{Name: logview.GlobalDefaultName}
	if len(c.defaults) == 0 {
		merged.EndTime = c.time
	}
	return logview.AsyncDefaults{merged}
}

// InheritDefaults returns the defaults for a server that was a standby until c was read, and may have replayed each correction late.
func (c *Catalog) InheritDefaults(previous logview.AsyncDefaults) logview.AsyncDefaults {
	inherited := slices.Clone(previous)
	for index, earlier := range inherited {
		if earlier.EndTime != 0 {
			inherited[index].EndTime = max(earlier.EndTime, min(c.time, earlier.EndTime+maxReplayDelay))
		}
	}
	return inherited
}

// ListStaleBackends returns an exception for each ended default that a backend of server may have.
// A backend keeps its default until it disconnects.
func ListStaleBackends(ctx context.Context, server *pgserver.Server, defaults logview.AsyncDefaults) ([]wire.AsyncException, error) {
	return listStaleBackends(ctx, server, defaults, 0)
}

// listStaleBackends also counts the backends that started up to delay after a default's end.
func listStaleBackends(
	ctx context.Context, server *pgserver.Server, defaults logview.AsyncDefaults, delay walformat.UnixMicroseconds,
) ([]wire.AsyncException, error) {
	if len(defaults) == 0 {
		return nil, nil
	}
	rows, err := server.QueryRows(ctx, backendsQuery)
	var names []string
	processIDsByName := make(map[string][]string)
	for _, row := range rows {
		processID, roleOID, databaseOID, startTime := string(row[0]), parseOID(row[1]), parseOID(row[2]), parseTime(row[3])
		for _, ended := range defaults {
			isInPeriod := ended.EndTime != 0 && (startTime == 0 || ended.StartTime <= startTime && startTime <= ended.EndTime+delay)
			if isInPeriod && ended.AppliesTo(roleOID, databaseOID) && !slices.Contains(processIDsByName[ended.Name], processID) {
				names, processIDsByName[ended.Name] = append(names, ended.Name), append(processIDsByName[ended.Name], processID)
			}
		}
	}
	var exceptions []wire.AsyncException
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		processIDs := processIDsByName[name]
		reason := fmt.Sprintf("for %s, %d connections may keep the earlier default", name, len(processIDs))
		if name == logview.UnverifiedException {
			reason = fmt.Sprintf("the defaults of roles or databases changed several times between two checks, "+
				"so %d connections may keep an unseen default", len(processIDs))
		}
		exceptions = append(exceptions, wire.AsyncException{
			Name: name, Reason: fmt.Sprintf("%s of synchronous_commit until they reconnect (PID %s)", reason, formatPIDs(processIDs)),
		})
	}
	return exceptions, err
}

// ListReplicaExceptions returns what would let a COMMIT return without the receiver once replica is promoted, apart from its own settings.
func ListReplicaExceptions(
	ctx context.Context, replica *pgserver.Server, standbyNames, receiverName string, defaults logview.AsyncDefaults,
) ([]wire.AsyncException, error) {
	catalog, err := ReadCatalog(ctx, replica)
	if err != nil {
		return nil, err
	}
	applyDelay, err := replica.QueryRow(ctx,
		"SELECT setting::bigint * 1000 FROM pg_catalog.pg_settings WHERE name = 'recovery_min_apply_delay'", 1)
	if err != nil {
		return nil, err
	}
	stale, err := listStaleBackends(ctx, replica, catalog.UpdateDefaults(defaults, nil), parseTime(applyDelay[0])+usualReplayDelay)
	if err != nil {
		return nil, err
	}
	standbys, err := ListStandbyExceptions(ctx, replica, standbyNames, receiverName, 0)
	return slices.Concat(catalog.Exceptions, stale, standbys), err
}

func formatPIDs(processIDs []string) string {
	return strings.Join(processIDs[:min(len(processIDs), maxListedPIDs)], ", ")
}
