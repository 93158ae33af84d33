package commitcheck

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// probeCancelInterval spaces the requests that end the wait of a probe's COMMIT.
	probeCancelInterval = 100 * time.Millisecond
	// savedWALTimeout is how long a check waits for the log before it reports the WAL as missing.
	savedWALTimeout, savedWALPollInterval = 500 * time.Millisecond, 5 * time.Millisecond

	// probeCommit ends the transaction of probeBegin, which writes WAL but leaves no data.
	// It also ends the probes of receivers that were killed.
	probeCommit = "COMMIT -- epochlog checks that commits wait"
	probeBegin  = `BEGIN READ WRITE; SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning;
SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_activity WHERE usename = current_user AND query = '` + probeCommit + `';
SELECT pg_catalog.lo_unlink(pg_catalog.lo_create(0))`
)

// ServerCorrection follows the server's own settings from a wrong value until commits wait, which needs the checkpointer to apply the
// right one.
type ServerCorrection struct {
	mayBeUnapplied bool
	// hasCanceledWait is true once the server has reported that a probe was waiting.
	hasCanceledWait bool
}

// NewServerCorrection resumes from the stored state.
func NewServerCorrection(stored logview.SourceState) ServerCorrection {
	return ServerCorrection{mayBeUnapplied: slices.Contains(stored.ExceptionNames, logview.ServerException)}
}

// NoteSettings reports whether current lets commits bypass the receiver.
func (c *ServerCorrection) NoteSettings(current pgserver.Settings, receiverName string) (isAsync bool) {
	isAsync = current.CheckSynchronous(receiverName) != nil
	c.mayBeUnapplied = c.mayBeUnapplied || isAsync
	return isAsync
}

// HandleNotice is the OnNotice of the connection that ListExceptions gets.
func (c *ServerCorrection) HandleNotice(_ *pgconn.PgConn, notice *pgconn.Notice) {
	c.hasCanceledWait = c.hasCanceledWait || notice.Routine == "SyncRepWaitForLSN"
}

// ListExceptions returns one while the checkpointer of source may keep an earlier setting. The current settings must be right.
func (c *ServerCorrection) ListExceptions(ctx context.Context, source *pgserver.Server) ([]wire.AsyncException, error) {
	if c.mayBeUnapplied {
		// An operator may have revoked the functions for large objects, and then nothing can show the checkpointer's state.
		if isWaiting, err := c.runProbe(ctx, source); err != nil && !pgserver.HasSQLState(err, pgserver.StateInsufficientPrivilege) {
			return nil, err
		} else if c.mayBeUnapplied = err == nil && !isWaiting; c.mayBeUnapplied {
			return []wire.AsyncException{{Name: logview.ServerException,
				Reason: "a test COMMIT did not wait, so the checkpointer has not yet applied synchronous_standby_names"}}, nil
		}
	}
	return nil, nil
}

// runProbe commits with remote_apply, which the receiver never satisfies, and cancels the wait. No view shows whether commits wait.
func (c *ServerCorrection) runProbe(ctx context.Context, source *pgserver.Server) (isWaiting bool, _ error) {
	if _, err := source.QueryRows(ctx, probeBegin); err != nil {
		_, _ = source.QueryRows(ctx, "ROLLBACK") // If it fails, so does the next statement.
		return false, err
	}
	commitCtx, endCommit := context.WithCancel(ctx)
	var canceling sync.WaitGroup
	canceling.Go(func() {
		for wait.Sleep(commitCtx, probeCancelInterval) == nil {
			_ = source.Conn.CancelRequest(ctx) // It is repeated.
		}
	})
	c.hasCanceledWait = false
	_, err := source.QueryRows(ctx, probeCommit)
	endCommit()
	canceling.Wait()
	return c.hasCanceledWait, err
}

// UnsavedCommits maps the name of each exception to the end of the WAL that may hold the commits that it has let pass.
// The LSN is 0 until a check has found the exception corrected.
type UnsavedCommits map[string]walformat.LSN

// NewUnsavedCommits resumes from the stored state.
func NewUnsavedCommits(stored logview.SourceState) UnsavedCommits {
	unsaved := make(UnsavedCommits)
	for _, name := range stored.ExceptionNames {
		unsaved[name] = 0
	}
	if stored.IsUnverified {
		unsaved[logview.UnverifiedException] = 0
	}
	return unsaved
}

// NoteExceptions records the exceptions of one check.
func (u UnsavedCommits) NoteExceptions(exceptions []wire.AsyncException) {
	for _, exception := range exceptions {
		u[exception.Name] = 0
	}
}

// ListExceptions takes the result of a check, and the end of the server's WAL after it.
// It returns an exception for each corrected one whose commits the log may lack.
func (u UnsavedCommits) ListExceptions(
	ctx context.Context, current []wire.AsyncException, serverEnd walformat.LSN, getSavedLSN func() walformat.LSN,
) (remaining []wire.AsyncException) {
	ctx, cancel := context.WithTimeout(ctx, savedWALTimeout)
	defer cancel()
	u.NoteExceptions(current)
	for _, name := range slices.Sorted(maps.Keys(u)) {
		if logview.HasException(current, name) {
			continue
		} else if u[name] == 0 {
			u[name] = serverEnd
			AwaitSavedLSN(ctx, serverEnd, getSavedLSN)
		}
		switch {
		case getSavedLSN() >= u[name]:
			delete(u, name)
		case name == logview.UnverifiedException:
			remaining = append(remaining, wire.AsyncException{Name: name, Reason: describeUncheckedWAL(u[name])})
		default:
			reason := fmt.Sprintf("the exception %q has ended, but the log still lacks WAL before %s, which may hold its commits", name, u[name])
			remaining = append(remaining, wire.AsyncException{Name: name, Reason: reason})
		}
	}
	return remaining
}

// AwaitSavedLSN returns once the log has saved end, or after savedWALTimeout.
func AwaitSavedLSN(ctx context.Context, end walformat.LSN, getSavedLSN func() walformat.LSN) {
	for deadline := time.Now().Add(savedWALTimeout); getSavedLSN() < end && ctx.Err() == nil && time.Now().Before(deadline); {
		wait.Sleep(ctx, savedWALPollInterval)
	}
}

// ReadInsertedEnd returns the end of the last WAL record, which an asynchronous COMMIT need not have flushed.
func ReadInsertedEnd(ctx context.Context, source *pgserver.Server, format walformat.Format) (walformat.LSN, error) {
	row, err := source.QueryRow(ctx, "SELECT pg_catalog.pg_current_wal_insert_lsn()", 1)
	if err != nil {
		return 0, err
	}
	next, err := pglogrepl.ParseLSN(string(row[0]))
	if page := next - next%format.PageBytes; next == page+format.GetPageHeaderBytes(page) {
		next = page // That header is written only with the next record.
	}
	return next, err
}
