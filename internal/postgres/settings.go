package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxSettingsInterval is how often a streaming receiver rereads the server's settings.
	maxSettingsInterval = 10 * time.Second
	// asyncSettingsInterval replaces it while commits do not wait, so that a correction soon shows.
	asyncSettingsInterval = time.Second
	// defaultServerTimeout applies if wal_sender_timeout is 0, which disables it.
	defaultServerTimeout = time.Minute
)

var (
	// standbyTokenPattern matches the names, numbers and "(" of synchronous_standby_names.
	standbyTokenPattern = regexp.MustCompile(`"(?:[^"]|"")*"|\(|[^\s,()"]+`)

	errNotSynchronous = errors.New("the receiver is not a synchronous standby")
)

// settings are the server's parameters that a reload can change.
type settings struct {
	standbyNames, synchronousCommit string
	// serverTimeout is wal_sender_timeout, which the receiver applies to the server in turn.
	serverTimeout time.Duration
}

func (s *server) readSettings(ctx context.Context) (current settings, err error) {
	if current.standbyNames, err = s.showSetting(ctx, "synchronous_standby_names"); err != nil {
		return current, err
	}
	if current.synchronousCommit, err = s.showSetting(ctx, "synchronous_commit"); err != nil {
		return current, err
	}
	timeout, err := s.showSetting(ctx, "wal_sender_timeout")
	if current.serverTimeout = defaultServerTimeout; err == nil && timeout != "0" {
		current.serverTimeout, err = units.ParseDuration(strings.Replace(timeout, "min", "m", 1))
	}
	return current, err
}

// checkSynchronous returns an error unless a COMMIT waits until the standby
// with the given name has flushed it.
func (s settings) checkSynchronous(name string) error {
	switch {
	case !isStandbyRequired(s.standbyNames, name):
		return fmt.Errorf("%w, so a COMMIT can return before it is saved: synchronous_standby_names is '%s', expected '%s' or a list such as 'FIRST 2 (%[3]s, other)', which needs all of its names",
			errNotSynchronous, s.standbyNames, name)
	case s.synchronousCommit == "off" || s.synchronousCommit == "local":
		return fmt.Errorf("%w, so a COMMIT can return before it is saved: synchronous_commit is %s, expected on", errNotSynchronous, s.synchronousCommit)
	case s.synchronousCommit == "remote_apply":
		return fmt.Errorf("%w: it applies no WAL, so a COMMIT can wait forever: synchronous_commit is remote_apply, expected on", errNotSynchronous)
	}
	return nil
}

// isStandbyRequired reports whether other standbys cannot satisfy a valid value
// of synchronous_standby_names without the one with the given name. Being
// listed is not enough: with "a, b", b takes over as soon as a disconnects.
func isStandbyRequired(standbyNames, name string) bool {
	members, requiredCount := standbyTokenPattern.FindAllString(standbyNames, -1), 1
	if index := slices.Index(members, "("); index > 0 {
		requiredCount, _ = strconv.Atoi(members[index-1]) // The server has validated it.
		members = members[index+1:]
	}
	otherCount := 0
	for _, member := range members {
		if strings.HasPrefix(member, `"`) {
			member = strings.ReplaceAll(member[1:len(member)-1], `""`, `"`)
		}
		if member == "*" {
			return false
		} else if !strings.EqualFold(member, name) {
			otherCount++
		}
	}
	return otherCount < len(members) && otherCount < requiredCount
}

// applySettings logs each change in whether commits wait for the log, and
// fails once they have not for AsyncTimeout.
func (r *receiver) applySettings(current settings) error {
	r.serverTimeout.Store(int64(current.serverTimeout))
	problem := current.checkSynchronous(r.options.ApplicationName)
	r.reports.updateStatus(func(status *wire.ReceiverStatus) {
		status.AsyncReason, status.IsAsyncAccepted = describeProblem(problem), r.isAsyncAccepted
	})
	switch isAsync := !r.asyncSince.IsZero(); {
	case problem == nil && isAsync:
		r.asyncSince = time.Time{}
		r.options.Logger.Info("commits now wait for the log")
	case problem != nil && !isAsync:
		r.asyncSince = time.Now()
		r.options.Logger.Error("commits are not protected", "error", problem, "async_timeout", r.options.AsyncTimeout)
	case problem != nil && r.options.AsyncTimeout > 0 && time.Since(r.asyncSince) >= r.options.AsyncTimeout:
		return fmt.Errorf("%w; if that is intended, pass --async-timeout 0", problem)
	}
	return nil
}

// watchSettings applies the settings of the server at address periodically, until that fails or ctx ends.
func (r *receiver) watchSettings(ctx context.Context, host *pgconn.Config, address string) error {
	interval := maxSettingsInterval
	if r.options.AsyncTimeout > 0 {
		interval = min(interval, r.options.AsyncTimeout)
	}
	for hasFailed := false; ; {
		if r.asyncSince.IsZero() {
			wait.Sleep(ctx, interval)
		} else {
			wait.Sleep(ctx, min(interval, asyncSettingsInterval))
		}
		current, err := r.fetchSettings(ctx, host, address)
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The session has ended.
		case err == nil:
			if err := r.applySettings(current); err != nil {
				return err
			}
		case !hasFailed:
			r.options.Logger.Warn("cannot check that commits wait for the log", "error", err)
		}
		hasFailed = err != nil
	}
}

// fetchSettings uses a connection of its own, since one that streams takes no commands.
func (r *receiver) fetchSettings(ctx context.Context, host *pgconn.Config, address string) (settings, error) {
	ctx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	config := host.Copy()
	config.ValidateConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		if getAddress(conn) != address { // One name can have the addresses of several servers.
			return fmt.Errorf("the server is %s, expected %s", getAddress(conn), address)
		}
		return nil
	}
	config.RuntimeParams["application_name"] = "settings check of " + r.options.ApplicationName
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return settings{}, err
	}
	defer func() { _ = conn.Close(ctx) }()
	return (&server{conn: conn}).readSettings(ctx)
}
