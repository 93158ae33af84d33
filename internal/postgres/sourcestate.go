package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// sectionStateIndex is the index, within a section, of its kindSourceState.
const sectionStateIndex = 2

const startTimeQuery = "SELECT extract(epoch FROM pg_catalog.pg_postmaster_start_time())"

// sourceState is what a receiver last knew of the server from which it streamed. The log stores it,
// because the fence and the next receiver need it after the loss of both.
//
// Its record follows the first WAL of each section. While the state differs from that one,
// each append ends with another such record. So a reader needs only the log's end and one more record.
type sourceState struct {
	// Host is the server's address, from identifyHost.
	Host string `json:"host"`
	// User is the receiver's role, with which a fence that has no DSN logs in.
	User string `json:"user,omitempty"`
	// ApplicationName is the receiver's name in synchronous_standby_names.
	ApplicationName string `json:"application_name,omitempty"`
	// StartedAt is when its postmaster started, which tells it from a copy at any address.
	StartedAt string `json:"started_at,omitempty"`
	// ReloadedAt is the reloadTimeExpression that the last check has read.
	ReloadedAt string `json:"reloaded_at,omitempty"`
	// ExceptionNames and IsUnverified are the result of the last check that commits wait for the log.
	ExceptionNames []string `json:"exceptions,omitempty"`
	IsUnverified   bool     `json:"is_unverified,omitempty"`
	AcceptedNames  []string `json:"accepted,omitempty"`
	// AsyncDefaults outlasts the server, since the connections of its standbys survive their promotion.
	AsyncDefaults asyncDefaults `json:"async_defaults,omitempty"`
	// Targets holds NAME=VALUE for each recovery target among the server's settings, which its backups inherit.
	Targets []string `json:"targets,omitempty"`
}

func (s sourceState) encodeJSON() string {
	encoded, _ := json.Marshal(s) //nolint:errchkjson // It has only strings and booleans.
	return string(encoded)
}

// isOfServer reports whether the state describes the server at host, whose StartedAt is startedAt or unknown.
func (s sourceState) isOfServer(host, startedAt string) bool {
	return host == s.Host || startedAt != "" && startedAt == s.StartedAt
}

// mergeInto adds the result of the check to a report. isShutDown is true if the log ends with the server's
// shutdown, which refuses every check but leaves no commit unsaved.
func (s sourceState) mergeInto(report *wire.ReceiverStatus, isShutDown bool) {
	for _, name := range s.ExceptionNames {
		reason := fmt.Sprintf("at the last check of %s, commits did not wait because of %q", s.Host, name)
		if name == unverifiedException {
			reason = s.Host + " was reloaded or restarted after a receiver's last check, and the log lacks WAL whose commits may not have waited " +
				"(a receiver can save it, after `epochlog postgres fence --lift` if the timeline is fenced)"
		}
		addException(report, wire.AsyncException{Name: name, Reason: reason})
	}
	if len(report.ListedHosts) == 0 { // The list of a running receiver is newer.
		report.AcceptedNames = append(report.AcceptedNames, s.AcceptedNames...)
	}
	if isShutDown {
		report.UnverifiedReason = ""
	}
	if !isShutDown && (s.IsUnverified || slices.Contains(report.StoppingHosts, s.Host)) || slices.Contains(report.RefusingHosts, s.Host) {
		report.UnverifiedReason = cmp.Or(report.UnverifiedReason, fmt.Sprintf("%s has answered the receiver, which could not check that its commits wait for the log", s.Host))
	}
}

// newAsyncBackends returns the defaults among the exceptions, whose backends are not yet known.
// The empty name of wire.BoundExceptions may stand for any default, so it counts as that of all roles.
func (s sourceState) newAsyncBackends() asyncBackends {
	backends := make(asyncBackends)
	for _, name := range s.ExceptionNames {
		backends[cmp.Or(name, formatDefaultName("", ""))] = backendSet{}
	}
	return backends
}

// readSourceState returns the state at the log's end, and the encoded state of its last section. Each is zero if it is not stored.
func (a *archive) readSourceState(ctx context.Context) (state sourceState, sectionState string, err error) {
	if sectionState, err = a.readSectionState(ctx, a.last.sectionOffset); err == nil {
		state, err = parseSourceState(cmp.Or(a.tailState, sectionState))
	}
	return state, sectionState, err
}

// findLastCheckTime returns the latest timestamp at which the log has stored something for a streaming receiver: its last WAL, or
// two equal states in a row. Only such a receiver appends those, after a successful check that follows a new connection to a standby.
func (a *archive) findLastCheckTime(ctx context.Context) (time.Time, error) {
	checkTime, start := a.lastTime, a.lastOffset+1
	if start >= a.endOffset {
		return checkTime, nil
	}
	reader := a.newProbeReader(start, a.endOffset)
	defer reader.Close()
	var previousState string
	for range a.endOffset - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return time.Time{}, err
		}
		var state string
		if current, err := parseChunk(record); err == nil && current.kind == kindSourceState {
			state = string(current.data)
		}
		if state != "" && state == previousState {
			checkTime = record.Time
		}
		previousState = state
	}
	return checkTime, nil
}

// findSourceState returns the state at the start of the section of position, or zero if the log lacks it.
func (a *archive) findSourceState(ctx context.Context, position Position) (sourceState, error) {
	var encoded string
	offset, isFound, err := a.findSection(ctx, position)
	if isFound {
		encoded, err = a.readSectionState(ctx, offset)
	}
	if err != nil && !errors.Is(err, errReleasedWAL) {
		return sourceState{}, err
	}
	return parseSourceState(encoded)
}

func (a *archive) readSectionState(ctx context.Context, sectionOffset client.Offset) (string, error) {
	offset := sectionOffset + sectionStateIndex
	if offset < a.firstOffset || offset >= a.endOffset {
		return "", nil
	}
	found, err := a.readTail(ctx, offset, offset+1)
	return found.state, err
}

func parseSourceState(encoded string) (state sourceState, err error) {
	if err := json.Unmarshal([]byte(cmp.Or(encoded, "{}")), &state); err != nil {
		return sourceState{}, fmt.Errorf("%w: its record of the source's state is invalid: %w", ErrMismatch, err)
	}
	return state, nil
}

// readStartTime returns the StartedAt of a server, on a connection of connectSQL.
func (s *server) readStartTime(ctx context.Context) (string, error) {
	row, err := s.queryRow(ctx, startTimeQuery, 1)
	if err != nil {
		return "", err
	}
	return string(row[0]), nil
}

// hasStartTime reports whether the server has been running since startedAt, which is a StartedAt or empty.
func (s *server) hasStartTime(ctx context.Context, startedAt string) (bool, error) {
	if startedAt == "" {
		return false, nil
	}
	actual, err := s.queryValue(ctx, startTimeQuery)
	return actual == startedAt, err
}

// queryValue runs SQL on another connection to the server. The value is empty if it is null, or if that connection has reached another server.
func (s *server) queryValue(ctx context.Context, statement string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, settingsTimeout)
	defer cancel()
	queried, err := connectSQL(ctx, s.host)
	if err != nil {
		return "", err
	}
	defer func() { _ = queried.conn.Close(ctx) }()
	row, err := queried.queryRow(ctx, statement, 1)
	if err != nil || getAddress(queried.conn) != getAddress(s.conn) {
		return "", err
	}
	return string(row[0]), nil
}

// endsWithShutdown reports whether the log certainly ends with a shutdown checkpoint.
func (a *archive) endsWithShutdown(ctx context.Context) (isShutDown bool) {
	format, end := walFormat{a.database, defaultPageBytes}, a.last.getEnd().LSN
	from := format.getNextPage(end) - 2*format.pageBytes
	if wal, err := a.readWAL(ctx, a.history, from, end); err == nil {
		for record := range format.listRecords(from, wal) {
			// A recovery starts its timeline with such a checkpoint too.
			isShutDown = record.recordType == typeShutdownCheckpoint && record.previous >= a.history[len(a.history)-1].begin
		}
	}
	return isShutDown
}

// listTargets returns the Targets of a server, on a connection of connectSQL.
func (s *server) listTargets(ctx context.Context) (targets []string, err error) {
	rows, err := s.queryRows(ctx, "SELECT name || '=' || setting FROM pg_catalog.pg_settings WHERE name ~ '^recovery_target(_(lsn|name|time|timeline|xid))?$' AND setting <> boot_val")
	for _, row := range rows {
		targets = append(targets, string(row[0]))
	}
	return targets, err
}

// encodeState returns the record of the cursor's state.
func (c *cursor) encodeState() []byte {
	return append(c.encodeMarker(kindSourceState, c.next.Timeline), c.state...)
}
