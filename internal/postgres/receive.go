package postgres

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// setupTimeout bounds the steps before streaming, which are then retried.
	setupTimeout  = 30 * time.Second
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = time.Second
	// receiveBufferBytes takes a walsender's largest message, 128 KiB, in one read.
	receiveBufferBytes = 256 << 10
)

// SQLSTATE codes and classes.
const (
	stateUndefinedFile         = "58P01"
	classInvalidAuthorization  = "28"
	stateInsufficientPrivilege = "42501"
	stateFeatureNotSupported   = "0A000"
	stateNotInPrerequisite     = "55000"
	stateSyntaxError           = "42601"
)

var (
	slotPattern     = regexp.MustCompile(`^[a-z0-9_]{1,63}$`)
	errServerBehind = fmt.Errorf("%w: the log is ahead of the server", ErrMismatch)
)

// ReceiveOptions configures Receive.
type ReceiveOptions struct {
	// DSN is a libpq connection string. The PG* environment variables apply.
	DSN string
	// Slot names the physical replication slot, which is created if missing.
	Slot string
	// ApplicationName is the name for synchronous_standby_names.
	ApplicationName string
	// AllowFork follows a timeline that abandons WAL records in the log.
	AllowFork bool
	// AsyncTimeout, if positive, is how long the server may let commits return
	// without waiting for the receiver before Receive fails.
	AsyncTimeout time.Duration
	Logger       *slog.Logger
}

// receiver is the state of one call of Receive.
type receiver struct {
	options ReceiveOptions
	config  *pgconn.Config
	client  *client.Client
	// invalidatedAt is the address of the server that refused the last session its slot, as
	// from PostgreSQL 18 on. That slot retains nothing, but the server may still have the WAL.
	// The next session may reach another server, whose slot of that name must stay.
	invalidatedAt string
	// asyncSince is when commits were first seen not to wait for the log, or zero while they do.
	asyncSince time.Time
	// serverTimeout is the time.Duration of the latest settings.
	serverTimeout atomic.Int64
}

// Receive streams a database's WAL into the log until ctx ends, and reports a
// position to PostgreSQL only once it is saved. It keeps no state of its own,
// and retries whatever may pass: after any failure, and at each timeline
// switch, it starts again from the end of the log.
func Receive(ctx context.Context, logClient *client.Client, options ReceiveOptions) error {
	if !slotPattern.MatchString(options.Slot) {
		return fmt.Errorf("slot name is %q, expected 1 to 63 lowercase letters, digits or underscores", options.Slot)
	}
	config, err := ParseDSN(options.DSN)
	if err != nil {
		return err
	}
	config.RuntimeParams["replication"], config.RuntimeParams["application_name"] = "true", options.ApplicationName
	config.DialFunc = addRawIO(config.DialFunc)
	config.BuildFrontend = func(reader io.Reader, writer io.Writer) *pgproto3.Frontend {
		return pgproto3.NewFrontend(bufio.NewReaderSize(reader, receiveBufferBytes), writer)
	}
	r := &receiver{options: options, config: config, client: logClient}
	for delay, lastMessage := minRetryDelay, ""; ; delay = min(2*delay, maxRetryDelay) {
		start := time.Now()
		err := r.streamFromAnyHost(ctx)
		if time.Since(start) > maxRetryDelay {
			delay, lastMessage = minRetryDelay, ""
		}
		switch {
		case ctx.Err() != nil:
			return nil //nolint:nilerr // The end of ctx is the normal way to stop.
		case isPermanent(err):
			return err
		case err != nil && err.Error() != lastMessage:
			lastMessage = err.Error()
			options.Logger.Warn("not streaming; retrying", "error", err)
		}
		wait.Sleep(ctx, delay)
	}
}

// addRawIO spares each read and write the wake-up of the runtime's monitor thread.
func addRawIO(dial pgconn.DialFunc) pgconn.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return transport.WrapRawIO(conn)
	}
}

func isPermanent(err error) bool {
	return hasSQLState(err, classInvalidAuthorization, stateInsufficientPrivilege, stateSyntaxError, stateFeatureNotSupported) ||
		errors.Is(err, ErrMismatch) || errors.Is(err, errNotSynchronous) || errors.Is(err, client.ErrForbidden) || errors.Is(err, client.ErrWrongKind) || errors.Is(err, client.ErrTooLarge)
}

// hasSQLState reports whether err is PostgreSQL's, with one of the codes or classes.
func hasSQLState(err error, prefixes ...string) bool {
	failure, ok := errors.AsType[*pgconn.PgError](err)
	return ok && slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(failure.Code, prefix) })
}

// streamFromAnyHost runs a session with the first primary that continues the log.
// After a promotion, an earlier host of the DSN may still be the old primary.
func (r *receiver) streamFromAnyHost(ctx context.Context) error {
	rejections := map[string]error{}
	config := restrictHosts(r.config, func(address string) bool { return rejections[address] == nil })
	for {
		conn, err := pgconn.ConnectConfig(ctx, config)
		if err != nil {
			// A rejection is not permanent while another host may become the primary.
			for _, address := range slices.Sorted(maps.Keys(rejections)) {
				err = fmt.Errorf("%s: %s; %w", address, rejections[address].Error(), err)
			}
			return err
		}
		address := getAddress(conn)
		err = r.runSession(ctx, conn)
		if isRejected := errors.Is(err, ErrMismatch) || errors.Is(err, errFenced); !isRejected || len(rejections)+1 >= countHosts(r.config) {
			return err
		}
		rejections[address] = err
	}
}

// runSession streams on conn, and closes it. It returns nil at a timeline's end.
func (r *receiver) runSession(ctx context.Context, conn *pgconn.PgConn) error {
	defer conn.Conn().Close()
	setupCtx, cancel := context.WithTimeout(ctx, setupTimeout)
	defer cancel()
	source := &server{conn: conn}
	start, err := r.findStart(setupCtx, source)
	if err != nil {
		return err
	}
	current, err := source.readSettings(setupCtx)
	if err != nil {
		return err
	}
	if err := r.applySettings(current); err != nil {
		return err
	}
	err = pglogrepl.StartReplication(setupCtx, conn, quoteSlot(r.options.Slot), start.getStreamStart(),
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.PhysicalReplication, Timeline: int32(start.next.Timeline)})
	if hasSQLState(err, stateNotInPrerequisite) {
		r.invalidatedAt = getAddress(conn)
	} else if err == nil {
		r.options.Logger.Info("streaming WAL", "server", getAddress(conn), "lsn", start.next.LSN, "timeline", start.next.Timeline, "offset", start.offset)
		err = r.streamWhileSynchronous(ctx, conn, start)
	}
	if hasSQLState(err, stateUndefinedFile) && start.hasPrefix {
		return fmt.Errorf("%w: there is a gap, because the server no longer has the WAL after %s: %w", ErrMismatch, start.next, err)
	}
	return err
}

// streamWhileSynchronous streams WAL until the session ends or watchSettings fails.
func (r *receiver) streamWhileSynchronous(ctx context.Context, conn *pgconn.PgConn, start cursor) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	address := getAddress(conn)
	group.Go(func() error { return r.watchSettings(ctx, address) })
	group.Go(func() error {
		defer cancel()
		return r.streamWAL(ctx, conn, start)
	})
	return group.Wait()
}

// quoteSlot allows a name that starts with a digit or is a keyword.
func quoteSlot(slot string) string { return `"` + slot + `"` }

// findStart reads the log's end before the server's, which is then never
// behind it merely because another receiver has appended.
func (r *receiver) findStart(ctx context.Context, source *server) (cursor, error) {
	a, err := openArchive(ctx, r.client, Source{})
	isEmpty := errors.Is(err, errEmptyLog)
	if err != nil && !isEmpty && !errors.Is(err, errNoWholeSection) {
		return cursor{}, err
	}
	if err := source.describe(ctx); err != nil {
		return cursor{}, err
	}
	// A slot would make the wrong database retain WAL forever.
	if !isEmpty {
		if err := a.checkSystemID(source.systemID); err != nil {
			return cursor{}, err
		}
	}
	isSlotInvalidated := r.invalidatedAt == getAddress(source.conn)
	if r.invalidatedAt = ""; isSlotInvalidated {
		if err := pglogrepl.DropReplicationSlot(ctx, source.conn, quoteSlot(r.options.Slot), pglogrepl.DropReplicationSlotOptions{}); err != nil {
			return cursor{}, err
		}
	}
	if err := source.prepareSlot(ctx, quoteSlot(r.options.Slot)); err != nil {
		return cursor{}, err
	}
	if isEmpty {
		return planStart(a.endOffset, source), nil
	}
	return planResume(ctx, a, source, r.options.AllowFork)
}
