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
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// AsyncDefault is a default of synchronous_commit that does not wait, or a period in which there may have been one.
type AsyncDefault struct {
	// Name is that of its exception.
	Name string `json:"name"`
	// RoleOID and DatabaseOID select its connections, whatever their names are by now. 0 stands for all.
	RoleOID     uint32 `json:"role,omitempty"`
	DatabaseOID uint32 `json:"database,omitempty"`
	// A connection may have it if it started from StartTime to EndTime. EndTime is 0 until a check has found it corrected.
	StartTime walformat.UnixMicroseconds `json:"start,omitempty"`
	EndTime   walformat.UnixMicroseconds `json:"end,omitempty"`
}

// AppliesTo reports whether the default is one of that role in that database.
func (d AsyncDefault) AppliesTo(roleOID, databaseOID uint32) bool {
	return cmp.Or(d.RoleOID, roleOID) == roleOID && cmp.Or(d.DatabaseOID, databaseOID) == databaseOID
}

// AsyncDefaults is never changed in place.
type AsyncDefaults []AsyncDefault

// Successor is a replica that may have been promoted. Until a receiver accepts it, only the next fence checks it.
type Successor struct {
	// Hosts holds each address on which it listens, in the form of SourceState.Host. The first is that of the fence's DSN.
	Hosts []string `json:"hosts"`
	// StartedAt and IsPinned are as in SourceState.
	StartedAt string `json:"started_at"`
	IsPinned  bool   `json:"is_pinned,omitempty"`
}

const (
	// sectionStateIndex is the index, within a section, of its KindSourceState.
	sectionStateIndex = 2
	// remoteStateTimeout bounds how long commits wait for a state that only another node or the archive has.
	remoteStateTimeout = 3 * time.Second
)

// SourceState is what a receiver last knew of the server from which it streamed. The log stores it,
// because the fence and the next receiver need it after the loss of both.
//
// Its record follows the first WAL of each section. While the state differs from that one,
// each append ends with another such record. So a reader needs only the log's end and one more record.
type SourceState struct {
	version.RehearsalSourceState
	// Host is the server's address, from identifyHost.
	Host string `json:"host"`
	// Timeline is the server's, which is later than the log's until its first WAL is saved. Before version 6 it is 0.
	Timeline walformat.Timeline `json:"timeline,omitempty"`
	// User is the receiver's role, with which a fence that has no DSN logs in.
	User string `json:"user,omitempty"`
	// ApplicationName is the receiver's name in synchronous_standby_names.
	ApplicationName string `json:"application_name,omitempty"`
	// StartedAt is when its postmaster started, which tells it from a copy at any address.
	StartedAt string `json:"started_at,omitempty"`
	// RunningLSN is a position at which the server was seen running. A shutdown checkpoint before it has not ended the timeline.
	RunningLSN walformat.LSN `json:"running_lsn,omitempty"`
	// ReloadedAt is the time of its last reload or start that a check has read.
	ReloadedAt string `json:"reloaded_at,omitempty"`
	// IsPinned is true if synchronous_standby_names and synchronous_commit are on the postmaster's command line.
	IsPinned bool `json:"is_pinned,omitempty"`
	// IsCommitRetained is true if the slot retains the log's last unique record, which it did not before version 6.
	IsCommitRetained bool `json:"is_commit_retained,omitempty"`
	// Successors holds the replicas for which a fence has passed since a receiver last accepted a server. Only the last may take over.
	Successors []Successor `json:"successors,omitempty"`
	// ExceptionNames and IsUnverified are the result of the last check that commits wait for the log.
	ExceptionNames []string `json:"exceptions,omitempty"`
	IsUnverified   bool     `json:"is_unverified,omitempty"`
	AcceptedNames  []string `json:"accepted,omitempty"`
	// Defaults outlasts the server, since the connections of its standbys survive their promotion.
	Defaults AsyncDefaults `json:"defaults,omitempty"`
	// Changes holds those in the log's WAL that the last check does not include. Each is stored in the append that has its commit.
	Changes []walformat.CatalogChange `json:"changes,omitempty"`
	// Targets holds NAME=VALUE for each recovery target among the server's settings, which its backups inherit.
	Targets []string `json:"targets,omitempty"`
	// WALKeepSize is the server's wal_keep_size, for the restore of a backup that lacks its configuration file.
	WALKeepSize string `json:"wal_keep_size,omitempty"`
}

// EncodeJSON returns the payload of the record that stores s.
func (s SourceState) EncodeJSON() string {
	encoded, _ := json.Marshal(s) //nolint:errchkjson // It has only strings, integers and booleans.
	return string(encoded)
}

// AddExceptionName does nothing if the state has that name.
func (s *SourceState) AddExceptionName(name string) {
	if !slices.Contains(s.ExceptionNames, name) {
		s.ExceptionNames = append(slices.Clip(s.ExceptionNames), name)
	}
}

// MarkUnobserved records that the servers may have been restarted or changed while no receiver could check them.
func (s *SourceState) MarkUnobserved() {
	s.AddExceptionName(UnobservedException)
	s.UnpinSuccessors()
}

// UnpinSuccessors ends the proof that each of Successors has after its loss.
func (s *SourceState) UnpinSuccessors() {
	s.Successors = slices.Clone(s.Successors)
	for index := range s.Successors {
		s.Successors[index].IsPinned = false
	}
}

// TakeUnobserved removes the mark of MarkUnobserved, and reports whether the state had it.
func (s *SourceState) TakeUnobserved() bool {
	index := slices.Index(s.ExceptionNames, UnobservedException)
	if index >= 0 {
		s.ExceptionNames = slices.Delete(slices.Clone(s.ExceptionNames), index, index+1)
	}
	return index >= 0
}

// AppendSourceState saves state while no receiver streams. It fails with client.ErrConflict if the log has grown since
// a was opened, and with client.ErrDiverged if its last record was replaced.
func (a *View) AppendSourceState(ctx context.Context, log ReceiverLog, state SourceState) error {
	appends := log.NewPipeline(ctx, nil, a.EndCursor)
	record := append(EncodeMarker(a.Database, KindSourceState, a.Last.Timeline), state.EncodeJSON()...)
	err := appends.AppendAt(a.EndOffset, func(client.Offset, error) {}, record)
	return cmp.Or(appends.Close(), err)
}

// AppendUnobserved is AppendSourceState for state with the mark of MarkUnobserved, unless it has that already.
func (a *View) AppendUnobserved(ctx context.Context, log ReceiverLog, state SourceState) error {
	previous := state.EncodeJSON()
	if state.MarkUnobserved(); state.EncodeJSON() == previous {
		return nil
	}
	return a.AppendSourceState(ctx, log, state)
}

// ReadSourceState returns the state at the log's end, and the encoded state of its last section. Each is zero if it was never stored.
// If that record is out of reach, the state is unverified, and so is each open connection.
func (a *View) ReadSourceState(ctx context.Context) (state SourceState, sectionState string, err error) {
	offset := a.Last.SectionOffset + sectionStateIndex
	if offset >= a.FirstOffset || a.TailState != "" {
		sectionState, err = a.readSectionState(ctx, a.Last.SectionOffset)
	} else {
		remoteCtx, cancel := context.WithTimeout(ctx, remoteStateTimeout)
		defer cancel()
		found, err := a.readTail(remoteCtx, offset, offset+1)
		if err != nil {
			return a.newUnknownState(), "", ctx.Err()
		}
		sectionState = found.state
	}
	if err == nil {
		state, err = parseSourceState(cmp.Or(a.TailState, sectionState))
	}
	return state, sectionState, err
}

// newUnknownState returns a state that covers any default and any unchecked change.
func (a *View) newUnknownState() SourceState {
	return SourceState{
		IsUnverified: true, IsCommitRetained: true, Defaults: AsyncDefaults{{Name: UnverifiedException}},
		Changes: []walformat.CatalogChange{{LSN: a.Last.GetEnd().LSN - 1, IsMerged: true}},
	}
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

// parseSourceState converts the defaults of versions 4 and 5. Those have no OIDs, so each then applies to every connection before its end.
func parseSourceState(encoded string) (SourceState, error) {
	var stored struct {
		SourceState
		// EndSeconds has math.MaxInt64 for a default that has not ended.
		EndSeconds map[string]int64 `json:"async_defaults"`
	}
	if err := json.Unmarshal([]byte(cmp.Or(encoded, "{}")), &stored); err != nil {
		return SourceState{}, fmt.Errorf("%w: its record of the source's state is invalid: %w", walformat.ErrMismatch, err)
	}
	state := stored.SourceState
	if len(state.Defaults) > 0 {
		return state, nil
	}
	// In version 5, this name accompanied ServerException.
	state.ExceptionNames = slices.DeleteFunc(state.ExceptionNames, func(name string) bool { return name == "server:synchronous_commit" })
	names := slices.AppendSeq(slices.Clone(state.ExceptionNames), maps.Keys(stored.EndSeconds))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		converted := AsyncDefault{Name: name}
		if seconds := stored.EndSeconds[name]; seconds != 0 && seconds != math.MaxInt64 {
			converted.EndTime = walformat.UnixMicroseconds(seconds+1) * 1e6 // It was rounded.
		}
		if strings.HasPrefix(name, RoleDefaultPrefix) || strings.HasPrefix(name, DatabaseDefaultPrefix) {
			state.Defaults = append(state.Defaults, converted)
		}
	}
	return state, nil
}

// HasSourceShutDown reports whether the log ends with a shutdown checkpoint, and state, which is the log's, has no later start.
func (a *View) HasSourceShutDown(ctx context.Context, state SourceState) bool {
	return state.RunningLSN < a.Last.GetEnd().LSN && a.endsWithShutdown(ctx)
}

// endsWithShutdown reports whether the log certainly ends with a shutdown checkpoint.
func (a *View) endsWithShutdown(ctx context.Context) (isShutDown bool) {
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
