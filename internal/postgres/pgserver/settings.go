package pgserver

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// maxProblemBytes keeps a report within wire.MaxReceiverStatusBytes, however JSON escapes it.
	maxProblemBytes = 1 << 10
)

// DescribeProblem returns the text of an error, shortened for a status.
func DescribeProblem(err error) string {
	if err == nil {
		return ""
	}
	return err.Error()[:min(len(err.Error()), maxProblemBytes)]
}

const (
	// MaxSettingsInterval is how often a streaming receiver rereads the server's settings.
	MaxSettingsInterval = 10 * time.Second
	// AsyncSettingsInterval replaces it while commits do not wait, so that a correction soon shows.
	AsyncSettingsInterval = time.Second
	// SettingsTimeout bounds one check.
	SettingsTimeout = 5 * time.Second
	// KeepaliveTransitTime is how long after a server's loss a keepalive message of it may still arrive.
	KeepaliveTransitTime = 500 * time.Millisecond
	// CheckNamePrefix precedes the receiver's application_name in that of a check.
	CheckNamePrefix = "settings check of "
	// DefaultServerTimeout applies if wal_sender_timeout is 0, which disables it.
	DefaultServerTimeout = time.Minute
)

var (
	// standbyTokenPattern matches the names, numbers and "(" of synchronous_standby_names.
	standbyTokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|\(|[^\s,()"]+`)

	// ErrNotSynchronous marks a server whose commits do not wait for the receiver.
	ErrNotSynchronous = errors.New("the receiver is not a synchronous standby")
)

// Settings are the server's parameters that a reload can change.
type Settings struct {
	StandbyNames, SynchronousCommit, WALKeepSize string
	// AwaitedSlots is synchronized_standby_slots, which PostgreSQL has from version 17 on.
	AwaitedSlots string
	// ServerTimeout is wal_sender_timeout, which the receiver applies to the server in turn.
	ServerTimeout time.Duration
}

// ReadSettings reads the settings that decide whether commits wait, and wal_keep_size.
func (s *Server) ReadSettings(ctx context.Context) (current Settings, err error) {
	if current.StandbyNames, err = s.showSetting(ctx, "synchronous_standby_names"); err != nil {
		return current, err
	}
	if current.SynchronousCommit, err = s.showSetting(ctx, "synchronous_commit"); err != nil {
		return current, err
	}
	if current.WALKeepSize, err = s.showSetting(ctx, "wal_keep_size"); err != nil {
		return current, err
	}
	var majorVersion int
	if _, _ = fmt.Sscanf(s.Conn.ParameterStatus("server_version"), "%d", &majorVersion); majorVersion >= 17 {
		if current.AwaitedSlots, err = s.showSetting(ctx, "synchronized_standby_slots"); err != nil {
			return current, err
		}
	}
	timeout, err := s.showSetting(ctx, "wal_sender_timeout")
	if current.ServerTimeout = DefaultServerTimeout; err == nil && timeout != "0" {
		current.ServerTimeout, err = units.ParseDuration(strings.Replace(timeout, "min", "m", 1))
	}
	return current, err
}

// IsSlotAwaited reports whether logical walsenders, and so a shutdown, wait until slot has reached the end of the WAL.
func (s Settings) IsSlotAwaited(slot string) bool {
	return slices.ContainsFunc(standbyTokenPattern.FindAllString(s.AwaitedSlots, -1), func(token string) bool {
		return strings.EqualFold(strings.Trim(token, `"`), slot)
	})
}

// CheckSynchronous returns an error unless a COMMIT waits until the standby
// with the given name has flushed it.
func (s Settings) CheckSynchronous(name string) error {
	if !IsStandbyRequired(s.StandbyNames, name) {
		return fmt.Errorf("%w, so a COMMIT can return before it is saved: synchronous_standby_names is '%s', expected '%s' or a list such as 'FIRST 2 (%[3]s, other)', which needs all of its names",
			ErrNotSynchronous, s.StandbyNames, name)
	} else if err := CheckCommitLevel(s.SynchronousCommit); err != nil {
		return fmt.Errorf("%w: %w", ErrNotSynchronous, err)
	}
	return nil
}

// ListExceptions returns the failure of CheckSynchronous as an exception.
func (s Settings) ListExceptions(name string) (exceptions []wire.AsyncException) {
	if err := s.CheckSynchronous(name); err != nil {
		exceptions = append(exceptions, wire.AsyncException{Name: logview.ServerException, Reason: DescribeProblem(err)})
	}
	return exceptions
}

// CheckCommitLevel takes any spelling of a value of synchronous_commit, since ALTER ROLE stores it as typed.
func CheckCommitLevel(level string) error {
	switch strings.ToLower(level) {
	case "on", "true", "yes", "1", "remote_write":
		return nil
	case "remote_apply":
		return errors.New("synchronous_commit is remote_apply, expected on, and the receiver applies no WAL, so a COMMIT can wait forever")
	default:
		return fmt.Errorf("synchronous_commit is %s, expected on, so a COMMIT can return before it is saved", level)
	}
}

// ParseStandbyNames returns the names, in lower case, of a valid value of
// synchronous_standby_names, and the number of standbys for which a COMMIT waits.
func ParseStandbyNames(standbyNames string) (members []string, requiredCount int) {
	members, requiredCount = standbyTokenPattern.FindAllString(strings.ToLower(standbyNames), -1), 1
	if index := slices.Index(members, "("); index > 0 {
		requiredCount, _ = strconv.Atoi(members[index-1]) // The server has validated it.
		members = members[index+1:]
	}
	for index, member := range members {
		if len(member) > 1 && member[0] == '"' {
			members[index] = strings.ReplaceAll(member[1:len(member)-1], `""`, `"`)
		}
	}
	return members, requiredCount
}

// IsStandbyRequired reports whether other standbys, each with a name of its own, cannot satisfy
// synchronous_standby_names without the one with the given name. Being
// listed is not enough: with "a, b", b takes over as soon as a disconnects.
func IsStandbyRequired(standbyNames, name string) bool {
	members, requiredCount := ParseStandbyNames(standbyNames)
	others := slices.DeleteFunc(slices.Clone(members), func(member string) bool { return strings.EqualFold(member, name) })
	return !slices.Contains(members, "*") && len(others) < len(members) && len(others) < requiredCount
}

// MayBePrimary reports whether the error of a connection attempt is an answer of a server that may still commit.
// Any answer is, such as a TLS alert, unless it says that the server is a standby, or ends an open connection.
func MayBePrimary(err error) bool {
	if HasSQLState(err, ClassShutdown) {
		return HasSQLState(err, StateCannotConnectNow)
	}
	return !errors.Is(err, dsn.ErrStandbyServer) && !dsn.IsUnanswered(err)
}

// IsLoginRefused reports whether the server rejected the role or the database.
func IsLoginRefused(err error) bool {
	return HasSQLState(err, ClassInvalidAuthorization, StateInsufficientPrivilege, stateUnknownDatabase)
}

// FetchSettings uses a physical replication connection, to which no default of a database or role applies.
func FetchSettings(ctx context.Context, host Host) (Settings, error) {
	conn, err := host.ConnectPhysical(ctx)
	if err != nil {
		return Settings{}, err
	}
	defer func() { _ = conn.Close(ctx) }()
	return (&Server{Conn: conn}).ReadSettings(ctx)
}
