package setup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// minMajorVersion is the oldest PostgreSQL that a receiver supports.
const minMajorVersion = 15

// stateQuery returns the exported fields of state. $1 is the receiver's role, $2 its slot and $3 its application name.
const stateQuery = `SELECT json_build_object(
'IsStandby', pg_is_in_recovery(),
'SystemID', (SELECT system_identifier FROM pg_control_system()),
'Settings', (SELECT json_object_agg(name, json_build_object('Value', setting, 'Source', source, 'IsRestartPending', pending_restart))
	FROM pg_settings),
'Role', (SELECT json_build_object('CanLogIn', rolcanlogin, 'CanReplicate', rolreplication OR rolsuper, 'Verifier', rolpassword,
	'CanReadStatistics', pg_has_role(oid, 'pg_read_all_stats', 'USAGE')) FROM pg_authid WHERE rolname = $1),
'Rules', (SELECT json_agg(json_build_object('Line', line_number, 'Type', type, 'Databases', database, 'Users', user_name,
	'Address', address, 'Netmask', netmask, 'Method', auth_method, 'Error', error)) FROM pg_hba_file_rules),
'Slot', (SELECT json_build_object('IsActive', active, 'ProcessID', active_pid) FROM pg_replication_slots WHERE slot_name = $2),
'SynchronousCount', (SELECT count(*) FROM pg_stat_replication WHERE sync_state IN ('sync', 'quorum')),
'SlotCount', (SELECT count(*) FROM pg_replication_slots),
'OtherSenderCount', (SELECT count(*) FROM pg_stat_replication WHERE application_name <> $3 AND state <> 'startup'),
'IsReceiverCurrent', EXISTS (SELECT FROM pg_stat_replication JOIN pg_replication_slots ON active_pid = pid
	WHERE slot_name = $2 AND application_name = $3 AND state = 'streaming' AND write_lsn IS NOT NULL),
'FileStandbyNames', (SELECT setting FROM pg_file_settings WHERE lower(name) = 'synchronous_standby_names' ORDER BY seqno DESC LIMIT 1),
'HasRemoteApply', current_setting('synchronous_commit') = 'remote_apply'
	OR EXISTS (SELECT FROM pg_db_role_setting, unnest(setconfig) AS item WHERE lower(item) = 'synchronous_commit=remote_apply')
	OR EXISTS (SELECT FROM pg_subscription WHERE lower(subsynccommit) = 'remote_apply'),
'CommandLine', pg_read_file('postmaster.opts', 0, 1048576, true),
'ConfigurationHeader', encode(pg_read_binary_file(current_setting('config_file'), 0, 128, true), 'escape'),
'PatroniSettings', pg_read_file('patroni.dynamic.json', 0, 1048576, true))`

// setting is a row of pg_settings.
type setting struct {
	Value, Source    string
	IsRestartPending bool
}

// state is the server and the log at one inspection.
type state struct {
	IsStandby bool
	SystemID  int64
	Settings  map[string]setting
	// Role and Slot are the receiver's, or nil.
	Role *struct {
		CanLogIn, CanReplicate, CanReadStatistics bool
		Verifier                                  string
	}
	Slot *struct {
		IsActive  bool
		ProcessID uint32
	}
	// SynchronousCount is the number of connected standbys that can confirm a COMMIT.
	SynchronousCount            int
	Rules                       []accessRule
	SlotCount, OtherSenderCount int
	// IsReceiverCurrent is true if the walsender of the receiver's slot has sent its backlog, and has had a reply.
	IsReceiverCurrent bool
	// HasRemoteApply is true if any commits wait until the synchronous standbys have applied them, which the receiver never does.
	HasRemoteApply bool
	// FileStandbyNames is the synchronous_standby_names that a reload would apply.
	FileStandbyNames                                  string
	CommandLine, ConfigurationHeader, PatroniSettings string

	options Options
	status  *admin.Status
	// logSystemID is that of the WAL in the log, or 0 if it has none.
	logSystemID walformat.SystemID
	isPinned    bool
	// exceptions are the unaccepted defaults, subscriptions and standbys with which a commit would not wait.
	exceptions []wire.AsyncException
	// patroni is nil unless Patroni manages the server.
	patroni *patroniConfiguration
}

func readState(ctx context.Context, options Options) (*state, error) {
	s := &state{options: options}
	if err := s.readLog(ctx); err != nil {
		return nil, fmt.Errorf("read the log: %w", err)
	}
	if err := s.readServer(ctx); err != nil {
		return nil, fmt.Errorf("read the server's settings: %w", err)
	}
	return s, s.parsePatroni()
}

func (s *state) readLog(ctx context.Context) (err error) {
	if s.status, err = s.options.Admin.GetStatus(ctx); err != nil || !s.status.Configuration.HasDatabase() {
		return err
	}
	view, err := logview.OpenView(ctx, s.options.Log, logview.Source{})
	if errors.Is(err, logview.ErrEmptyLog) {
		return nil
	} else if err != nil && !errors.Is(err, logview.ErrNoWholeSection) {
		return err
	}
	s.logSystemID = view.SystemID
	return nil
}

func (s *state) readServer(ctx context.Context) error {
	conn, database := s.options.Conn, s.options.Database
	var majorVersion int
	if _, _ = fmt.Sscanf(conn.ParameterStatus("server_version"), "%d", &majorVersion); majorVersion < minMajorVersion {
		return fmt.Errorf("server_version is %q, expected %d or later", conn.ParameterStatus("server_version"), minMajorVersion)
	} else if conn.ParameterStatus("is_superuser") != "on" {
		return errors.New("the role of --dsn is not a superuser, which pg_hba_file_rules and pg_authid require")
	}
	// A superuser must not call what another role has created in the schema public.
	if err := conn.Exec(ctx, "SET search_path = pg_catalog, pg_temp").Close(); err != nil {
		return err
	}
	parameters := [][]byte{[]byte(database.User), []byte(database.Slot), []byte(database.ApplicationName)}
	result := conn.ExecParams(ctx, stateQuery, parameters, nil, nil, nil).Read()
	if result.Err != nil {
		return result.Err
	} else if err := json.Unmarshal(result.Rows[0][0], s); err != nil {
		return err
	}
	server := &pgserver.Server{Conn: conn}
	catalog, err := commitcheck.ReadCatalog(ctx, server)
	if err != nil {
		return err
	}
	var receiverID uint32
	if s.Slot != nil && s.isAttached() {
		receiverID = s.Slot.ProcessID
	}
	standbys, err := commitcheck.ListStandbyExceptions(ctx, server, s.getValue(standbyNamesSetting), database.ApplicationName, receiverID)
	if err != nil {
		return err
	}
	found := wire.ReceiverStatus{Exceptions: slices.Concat(catalog.Exceptions, standbys), AcceptedNames: database.AcceptedNames}
	s.exceptions = found.ListUnaccepted()
	s.isPinned, err = commitcheck.IsReplicaPinned(ctx, server)
	return err
}

func (s *state) getValue(name string) string { return s.Settings[name].Value }

func (s *state) getInteger(name string) int {
	value, _ := strconv.Atoi(s.getValue(name)) // The server has validated it.
	return value
}

// isAttached reports whether the log's receiver streams from any server.
func (s *state) isAttached() bool { return s.status.Database != nil && s.status.Database.Attached }

// isStreaming reports whether both the log and this server say that the receiver streams.
func (s *state) isStreaming() bool {
	return s.isAttached() && s.IsReceiverCurrent && s.logSystemID == walformat.SystemID(s.SystemID)
}

// isProtected needs the server's present setting too, since the receiver's last check may precede it.
func (s *state) isProtected() bool {
	return s.isStreaming() && s.isReceiverRequired() && s.status.Database.Synchronous != nil && *s.status.Database.Synchronous
}

func (s *state) isReceiverRequired() bool {
	return pgserver.IsStandbyRequired(s.getValue(standbyNamesSetting), s.options.Database.ApplicationName)
}
