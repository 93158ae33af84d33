package pgserver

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
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// probeCancelInterval spaces the requests that end the wait of a probe's COMMIT.
	probeCancelInterval = 100 * time.Millisecond
	// savedWALTimeout is how long a check waits for the log before it reports the WAL as missing.
	savedWALTimeout, savedWALPollInterval = 500 * time.Millisecond, 5 * time.Millisecond

	// statementsQuery lists the backends that may be within a statement that precedes a reload. Without privileges, those are all of other roles:
	// a procedure holds no lock while its COMMIT removes files.
	statementsQuery = `SELECT pid, extract(epoch FROM query_start) FROM pg_catalog.pg_stat_activity WHERE usesysid IS NOT NULL AND datname IS NOT NULL AND pid <> pg_catalog.pg_backend_pid()
AND (state NOT LIKE 'idle%' OR backend_start IS NULL) AND pg_catalog.pg_conf_load_time() > pg_catalog.pg_postmaster_start_time()
AND pid NOT IN (SELECT pid FROM pg_catalog.pg_stat_replication)`
	// probeCommit ends the transaction of probeBegin, which writes WAL but leaves no data. It also ends the probes of receivers that were killed.
	probeCommit = "COMMIT -- epochlog checks that commits wait"
	probeBegin  = `BEGIN READ WRITE; SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning;
SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_activity WHERE usename = current_user AND query = '` + probeCommit + `';
SELECT pg_catalog.lo_unlink(pg_catalog.lo_create(0))`
)

// ServerCorrection follows the server's own settings from a wrong value until its processes have applied the right one.
// A backend applies a reload only between statements, and commits wait only once the checkpointer has applied it.
type ServerCorrection struct {
	mayBeUnapplied, MayHaveAsyncStatements bool
	// statements maps the PID of each backend that may keep synchronous_commit to its query_start, if that is visible.
	// It is nil until a check has found the settings corrected.
	statements map[string]string
	// hasCanceledWait is true once the server has reported that a probe was waiting.
	hasCanceledWait bool
}

// NewServerCorrection resumes from the stored state.
func NewServerCorrection(stored logview.SourceState) ServerCorrection {
	return ServerCorrection{
		mayBeUnapplied: slices.Contains(stored.ExceptionNames, logview.ServerException), MayHaveAsyncStatements: slices.Contains(stored.ExceptionNames, logview.CommitLevelMarker),
	}
}

// NoteSettings reports whether current lets commits bypass the receiver.
func (c *ServerCorrection) NoteSettings(current Settings, receiverName string) (isAsync bool) {
	if isAsync = current.CheckSynchronous(receiverName) != nil; isAsync {
		c.mayBeUnapplied, c.statements = true, nil
		c.MayHaveAsyncStatements = c.MayHaveAsyncStatements || checkCommitLevel(current.SynchronousCommit) != nil
	}
	return isAsync
}

// HandleNotice is the OnNotice of the connection that ListExceptions gets.
func (c *ServerCorrection) HandleNotice(_ *pgconn.PgConn, notice *pgconn.Notice) {
	c.hasCanceledWait = c.hasCanceledWait || notice.Routine == "SyncRepWaitForLSN"
}

// ListExceptions returns one while a process of source may keep an earlier setting. The current settings must be right.
func (c *ServerCorrection) ListExceptions(ctx context.Context, source *Server) ([]wire.AsyncException, error) {
	if c.MayHaveAsyncStatements {
		if err := c.updateStatements(ctx, source); err != nil {
			return nil, err
		} else if c.MayHaveAsyncStatements = len(c.statements) > 0; c.MayHaveAsyncStatements {
			return []wire.AsyncException{{Name: logview.ServerException, Reason: fmt.Sprintf("%d statements may keep the server's earlier synchronous_commit until they end (PID %s); "+
				"unless the receiver's role has pg_read_all_stats, their connections must end",
				len(c.statements), formatPIDs(slices.Sorted(maps.Keys(c.statements))))}}, nil
		}
	}
	if c.mayBeUnapplied {
		// An operator may have revoked the functions for large objects, and then nothing can show the checkpointer's state.
		if isWaiting, err := c.runProbe(ctx, source); err != nil && !HasSQLState(err, StateInsufficientPrivilege) {
			return nil, err
		} else if c.mayBeUnapplied = err == nil && !isWaiting; c.mayBeUnapplied {
			return []wire.AsyncException{{Name: logview.ServerException, Reason: "a test COMMIT did not wait, so the checkpointer has not yet applied synchronous_standby_names"}}, nil
		}
	}
	return nil, nil
}

func (c *ServerCorrection) updateStatements(ctx context.Context, source *Server) error {
	rows, err := source.QueryRows(ctx, statementsQuery)
	if err != nil {
		return err
	}
	running := make(map[string]string)
	for _, row := range rows {
		if startedAt, isKnown := c.statements[string(row[0])]; c.statements == nil || isKnown && startedAt == string(row[1]) {
			running[string(row[0])] = string(row[1])
		}
	}
	c.statements = running
	return nil
}

// runProbe commits with remote_apply, which the receiver never satisfies, and cancels the wait. No view shows whether commits wait.
func (c *ServerCorrection) runProbe(ctx context.Context, source *Server) (isWaiting bool, _ error) {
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
func (u UnsavedCommits) ListExceptions(ctx context.Context, current []wire.AsyncException, serverEnd walformat.LSN, getSavedLSN func() walformat.LSN) (remaining []wire.AsyncException) {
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
			remaining = append(remaining, wire.AsyncException{Name: name, Reason: fmt.Sprintf("the exception %q has ended, but the log still lacks WAL before %s, which may hold its commits", name, u[name])})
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
func (s *Server) ReadInsertedEnd(ctx context.Context, format walformat.Format) (walformat.LSN, error) {
	row, err := s.QueryRow(ctx, "SELECT pg_catalog.pg_current_wal_insert_lsn()", 1)
	if err != nil {
		return 0, err
	}
	next, err := pglogrepl.ParseLSN(string(row[0]))
	if page := next - next%format.PageBytes; next == page+format.GetPageHeaderBytes(page) {
		next = page // That header is written only with the next record.
	}
	return next, err
}
