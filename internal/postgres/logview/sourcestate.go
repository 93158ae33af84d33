package logview

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// NotCorrected is the time of a default that no check has found corrected.
	NotCorrected = math.MaxInt64
)

// AsyncDefaults maps the name of each default that a check has found asynchronous to the Unix time,
// on the server's clock, at which a later one found it corrected. It is never changed in place.
type AsyncDefaults map[string]int64

// IsDefaultName reports whether an exception's name is that of a role's or database's default.
func IsDefaultName(name string) bool {
	return strings.HasPrefix(name, RoleDefaultPrefix) || strings.HasPrefix(name, "database:")
}

// ListAsyncDefaults includes those that only a primaryProbe has stored.
func (s SourceState) ListAsyncDefaults() AsyncDefaults {
	defaults := make(AsyncDefaults)
	for _, name := range s.ExceptionNames {
		if IsDefaultName(name) {
			defaults[name] = NotCorrected
		}
	}
	maps.Copy(defaults, s.AsyncDefaults)
	return defaults
}

// HasSeenReload reports whether a whole check has read reloadedAt. Without StartedAt, only a precheck may have.
func (s SourceState) HasSeenReload(reloadedAt string) bool {
	return s.StartedAt != "" && s.ReloadedAt == reloadedAt
}

// sectionStateIndex is the index, within a section, of its KindSourceState.
const sectionStateIndex = 2

// SourceState is what a receiver last knew of the server from which it streamed. The log stores it,
// because the fence and the next receiver need it after the loss of both.
//
// Its record follows the first WAL of each section. While the state differs from that one,
// each append ends with another such record. So a reader needs only the log's end and one more record.
type SourceState struct {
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
	AsyncDefaults AsyncDefaults `json:"async_defaults,omitempty"`
	// Targets holds NAME=VALUE for each recovery target among the server's settings, which its backups inherit.
	Targets []string `json:"targets,omitempty"`
}

// EncodeJSON returns the payload of the record that stores s.
func (s SourceState) EncodeJSON() string {
	encoded, _ := json.Marshal(s) //nolint:errchkjson // It has only strings and booleans.
	return string(encoded)
}

// IsOfServer reports whether the state describes the server at host, whose StartedAt is StartedAt or unknown.
func (s SourceState) IsOfServer(host, startedAt string) bool {
	return host == s.Host || startedAt != "" && startedAt == s.StartedAt
}

// MergeInto adds the result of the check to a report. isShutDown is true if the log ends with the server's
// shutdown, which refuses every check but leaves no commit unsaved.
func (s SourceState) MergeInto(report *wire.ReceiverStatus, isShutDown bool) {
	for _, name := range s.ExceptionNames {
		reason := fmt.Sprintf("at the last check of %s, commits did not wait because of %q", s.Host, name)
		if name == UnverifiedException {
			reason = s.Host + " was reloaded or restarted after a receiver's last check, and the log lacks WAL whose commits may not have waited " +
				"(a receiver can save it, after `epochlog postgres fence --lift` if the timeline is fenced)"
		}
		AddException(report, wire.AsyncException{Name: name, Reason: reason})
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

// ReadSourceState returns the state at the log's end, and the encoded state of its last section. Each is zero if it is not stored.
func (a *View) ReadSourceState(ctx context.Context) (state SourceState, sectionState string, err error) {
	if sectionState, err = a.readSectionState(ctx, a.Last.SectionOffset); err == nil {
		state, err = parseSourceState(cmp.Or(a.TailState, sectionState))
	}
	return state, sectionState, err
}

// FindLastCheckTime returns the latest timestamp at which the log has stored something for a streaming receiver: its last WAL, or
// two equal states in a row. Only such a receiver appends those, after a successful check that follows a new connection to a standby.
func (a *View) FindLastCheckTime(ctx context.Context) (time.Time, error) {
	checkTime, start := a.LastTime, a.lastOffset+1
	if start >= a.EndOffset {
		return checkTime, nil
	}
	reader := a.newProbeReader(start, a.EndOffset)
	defer reader.Close()
	var previousState string
	for range a.EndOffset - start {
		record, err := reader.Next(ctx)
		if err != nil {
			return time.Time{}, err
		}
		var state string
		if current, err := ParseChunk(record); err == nil && current.Kind == KindSourceState {
			state = string(current.data)
		}
		if state != "" && state == previousState {
			checkTime = record.Time
		}
		previousState = state
	}
	return checkTime, nil
}

// FindSourceState returns the state at the start of the section of position, or zero if the log lacks it.
func (a *View) FindSourceState(ctx context.Context, position walformat.Position) (SourceState, error) {
	var encoded string
	offset, isFound, err := a.FindSection(ctx, position)
	if isFound {
		encoded, err = a.readSectionState(ctx, offset)
	}
	if err != nil && !errors.Is(err, ErrReleasedWAL) {
		return SourceState{}, err
	}
	return parseSourceState(encoded)
}

func (a *View) readSectionState(ctx context.Context, sectionOffset client.Offset) (string, error) {
	offset := sectionOffset + sectionStateIndex
	if offset < a.FirstOffset || offset >= a.EndOffset {
		return "", nil
	}
	found, err := a.readTail(ctx, offset, offset+1)
	return found.state, err
}

func parseSourceState(encoded string) (state SourceState, err error) {
	if err := json.Unmarshal([]byte(cmp.Or(encoded, "{}")), &state); err != nil {
		return SourceState{}, fmt.Errorf("%w: its record of the source's state is invalid: %w", walformat.ErrMismatch, err)
	}
	return state, nil
}

// EndsWithShutdown reports whether the log certainly ends with a shutdown checkpoint.
func (a *View) EndsWithShutdown(ctx context.Context) (isShutDown bool) {
	format, end := walformat.Format{Database: a.Database, PageBytes: walformat.DefaultPageBytes}, a.Last.GetEnd().LSN
	from := format.GetNextPage(end) - 2*format.PageBytes
	if wal, err := a.ReadWAL(ctx, a.History, from, end); err == nil {
		for record := range format.ListRecords(from, wal) {
			// A recovery starts its timeline with such a checkpoint too.
			isShutDown = record.RecordType == walformat.TypeShutdownCheckpoint && record.Previous >= a.History[len(a.History)-1].Begin
		}
	}
	return isShutDown
}
