package walsender

import (
	"cmp"
	"context"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The patterns match a command in upper case, whose words are separated by one space.
var (
	showPattern    = regexp.MustCompile(`^SHOW "?([A-Z_.0-9]{1,63})"?$`)
	historyPattern = regexp.MustCompile(`^TIMELINE_HISTORY (\d+)$`)
	startPattern   = regexp.MustCompile(`^START_REPLICATION (?:PHYSICAL )?([0-9A-F]{1,8})/([0-9A-F]{1,8})(?: TIMELINE (\d+))?$`)
	slotPattern    = regexp.MustCompile(`^(START_REPLICATION SLOT|(CREATE|READ|DROP|ALTER)_REPLICATION_SLOT)\b`)
)

// executeCommand returns the replies to a command, or the stream that it starts.
func (s *session) executeCommand(ctx context.Context, text string) (replies []pgproto3.BackendMessage, started *stream, err error) {
	command := strings.ToUpper(strings.Join(strings.Fields(strings.TrimRight(text, "; \t\r\n")), " "))
	switch {
	case command == "":
		replies = append(replies, &pgproto3.EmptyQueryResponse{})
	case command == "IDENTIFY_SYSTEM":
		replies, err = s.identifySystem(ctx)
	case showPattern.MatchString(command):
		replies, err = s.showSetting(ctx, strings.ToLower(showPattern.FindStringSubmatch(command)[1]))
	case historyPattern.MatchString(command):
		replies, err = s.readHistory(ctx, historyPattern.FindStringSubmatch(command)[1])
	case startPattern.MatchString(command):
		match := startPattern.FindStringSubmatch(command)
		high, _ := strconv.ParseUint(match[1], 16, 32) // The pattern admits only valid numbers.
		low, _ := strconv.ParseUint(match[2], 16, 32)
		started, err = s.startStream(ctx, walformat.LSN(high<<32|low), match[3])
	case slotPattern.MatchString(command):
		err = newError(stateFeatureNotSupported, "this server has no replication slots, because the log keeps WAL until `epochlog postgres trim`; "+
			"clear primary_slot_name and wal_receiver_create_temp_slot, or omit --slot")
	case strings.HasPrefix(command, "BASE_BACKUP"):
		err = newError(stateFeatureNotSupported, "the log holds only WAL; take the base backup from the database or one of its replicas")
	default:
		err = newError(stateSyntaxError, "the command is %.100q, expected IDENTIFY_SYSTEM, SHOW name, TIMELINE_HISTORY timeline, "+
			"or START_REPLICATION [PHYSICAL] XXX/XXX [TIMELINE timeline]", text)
	}
	return replies, started, err
}

// useSnapshot calls use for one node after another, until it succeeds. Another
// node may be further ahead, or keep a longer history.
func (s *session) useSnapshot(ctx context.Context, use func(*logview.Snapshot) error) error {
	current := s.monitor.getView()
	if current.logKind != topology.LogKindPostgres {
		return newError(stateNotInPrerequisite, "the log holds no PostgreSQL WAL; attach the database to it first")
	}
	var firstErr error
	for _, source := range current.listSources(s.node) {
		snapshot, err := logview.OpenSnapshot(ctx, s.Log, source.name, nodeTimeout)
		if err == nil {
			err = use(snapshot)
		}
		if err == nil {
			s.node = source.name
			return nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return newError(stateNotInPrerequisite, "%v", cmp.Or(firstErr, errNoSource))
}

func (s *session) identifySystem(ctx context.Context) (replies []pgproto3.BackendMessage, err error) {
	err = s.useSnapshot(ctx, func(snapshot *logview.Snapshot) error {
		end := snapshot.GetEnd()
		replies = buildResult("IDENTIFY_SYSTEM", newTextColumn("systemid", snapshot.GetSystemID()), newTimelineColumn("timeline", end.Timeline),
			newTextColumn("xlogpos", end.LSN), column{name: "dbname", typeID: pgtype.TextOID, typeBytes: -1})
		return nil
	})
	return replies, err
}

func (s *session) showSetting(ctx context.Context, name string) (replies []pgproto3.BackendMessage, err error) {
	value, isReported := reportedSettings[name]
	switch {
	case isReported:
	case name == "data_directory_mode":
		value = "0700"
	case name == "wal_segment_size":
		err = s.useSnapshot(ctx, func(snapshot *logview.Snapshot) error {
			value = fmt.Sprintf("%dMB", snapshot.GetSegmentBytes()>>20)
			return nil
		})
	default:
		err = newError(stateUndefinedObject, "unrecognized configuration parameter %q", name)
	}
	return buildResult("SHOW", newTextColumn(name, value)), err
}

func (s *session) readHistory(ctx context.Context, timelineText string) (replies []pgproto3.BackendMessage, err error) {
	timeline, err := parseTimeline(timelineText)
	if err != nil {
		return nil, err
	}
	err = s.useSnapshot(ctx, func(snapshot *logview.Snapshot) error {
		file, err := snapshot.GetHistoryFile(ctx, timeline)
		replies = buildResult("TIMELINE_HISTORY", newTextColumn("filename", fmt.Sprintf("%08X.history", timeline)), newTextColumn("content", string(file)))
		return err
	})
	return replies, err
}

// startStream takes an empty timelineText for the newest timeline.
func (s *session) startStream(ctx context.Context, lsn walformat.LSN, timelineText string) (started *stream, err error) {
	var timeline walformat.Timeline
	if timelineText != "" {
		if timeline, err = parseTimeline(timelineText); err != nil {
			return nil, err
		}
	}
	err = s.useSnapshot(ctx, func(snapshot *logview.Snapshot) error {
		start := walformat.Position{Timeline: cmp.Or(timeline, snapshot.GetEnd().Timeline), LSN: lsn}
		decoder, offset, err := snapshot.Seek(ctx, start)
		if err == nil {
			started = &stream{session: s, start: start, decoder: decoder, offset: offset, walEnd: uint64(snapshot.GetEnd().LSN)}
		}
		return err
	})
	return started, err
}

func parseTimeline(text string) (walformat.Timeline, error) {
	timeline, err := strconv.ParseUint(text, 10, 32)
	if err != nil || timeline == 0 {
		return 0, newError(stateSyntaxError, "the timeline is %.20s, expected 1 to 4294967295", text)
	}
	return walformat.Timeline(timeline), nil
}

// column is one value of a result, in text format. A nil value is NULL.
type column struct {
	name      string
	typeID    uint32
	typeBytes int16
	value     []byte
}

func newTextColumn(name string, value any) column {
	return column{name: name, typeID: pgtype.TextOID, typeBytes: -1, value: fmt.Append([]byte{}, value)}
}

func newTimelineColumn(name string, timeline walformat.Timeline) column {
	return column{name: name, typeID: pgtype.Int8OID, typeBytes: 8, value: fmt.Append(nil, timeline)}
}

// buildResult returns the messages of a result with one row.
func buildResult(tag string, columns ...column) []pgproto3.BackendMessage {
	description, row := &pgproto3.RowDescription{}, &pgproto3.DataRow{}
	for _, current := range columns {
		description.Fields = append(description.Fields, pgproto3.FieldDescription{
			Name: []byte(current.name), DataTypeOID: current.typeID, DataTypeSize: current.typeBytes, TypeModifier: -1,
		})
		row.Values = append(row.Values, current.value)
	}
	return []pgproto3.BackendMessage{description, row, &pgproto3.CommandComplete{CommandTag: []byte(tag)}}
}
