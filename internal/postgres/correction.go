package postgres

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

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

// serverCorrection follows the server's own settings from a wrong value until its processes have applied the right one.
// A backend applies a reload only between statements, and commits wait only once the checkpointer has applied it.
type serverCorrection struct {
	mayBeUnapplied, mayHaveAsyncStatements bool
	// statements maps the PID of each backend that may keep synchronous_commit to its query_start, if that is visible.
	// It is nil until a check has found the settings corrected.
	statements map[string]string
	// hasCanceledWait is true once the server has reported that a probe was waiting.
	hasCanceledWait bool
}

func newServerCorrection(stored sourceState) serverCorrection {
	return serverCorrection{
		mayBeUnapplied: slices.Contains(stored.ExceptionNames, serverException), mayHaveAsyncStatements: slices.Contains(stored.ExceptionNames, commitLevelMarker),
	}
}

// noteSettings reports whether current lets commits bypass the receiver.
func (c *serverCorrection) noteSettings(current settings, receiverName string) (isAsync bool) {
	if isAsync = current.checkSynchronous(receiverName) != nil; isAsync {
		c.mayBeUnapplied, c.statements = true, nil
		c.mayHaveAsyncStatements = c.mayHaveAsyncStatements || checkCommitLevel(current.synchronousCommit) != nil
	}
	return isAsync
}

// handleNotice is the OnNotice of the connection that listExceptions gets.
func (c *serverCorrection) handleNotice(_ *pgconn.PgConn, notice *pgconn.Notice) {
	c.hasCanceledWait = c.hasCanceledWait || notice.Routine == "SyncRepWaitForLSN"
}

// listExceptions returns one while a process of source may keep an earlier setting. The current settings must be right.
func (c *serverCorrection) listExceptions(ctx context.Context, source *server) ([]wire.AsyncException, error) {
	if c.mayHaveAsyncStatements {
		if err := c.updateStatements(ctx, source); err != nil {
			return nil, err
		} else if c.mayHaveAsyncStatements = len(c.statements) > 0; c.mayHaveAsyncStatements {
			return []wire.AsyncException{{Name: serverException, Reason: fmt.Sprintf("%d statements may keep the server's earlier synchronous_commit until they end (PID %s); "+
				"unless the receiver's role has pg_read_all_stats, their connections must end",
				len(c.statements), formatPIDs(slices.Sorted(maps.Keys(c.statements))))}}, nil
		}
	}
	if c.mayBeUnapplied {
		// An operator may have revoked the functions for large objects, and then nothing can show the checkpointer's state.
		if isWaiting, err := c.runProbe(ctx, source); err != nil && !hasSQLState(err, stateInsufficientPrivilege) {
			return nil, err
		} else if c.mayBeUnapplied = err == nil && !isWaiting; c.mayBeUnapplied {
			return []wire.AsyncException{{Name: serverException, Reason: "a test COMMIT did not wait, so the checkpointer has not yet applied synchronous_standby_names"}}, nil
		}
	}
	return nil, nil
}

func (c *serverCorrection) updateStatements(ctx context.Context, source *server) error {
	rows, err := source.queryRows(ctx, statementsQuery)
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
func (c *serverCorrection) runProbe(ctx context.Context, source *server) (isWaiting bool, _ error) {
	if _, err := source.queryRows(ctx, probeBegin); err != nil {
		_, _ = source.queryRows(ctx, "ROLLBACK") // If it fails, so does the next statement.
		return false, err
	}
	commitCtx, endCommit := context.WithCancel(ctx)
	var canceling sync.WaitGroup
	canceling.Go(func() {
		for wait.Sleep(commitCtx, probeCancelInterval) == nil {
			_ = source.conn.CancelRequest(ctx) // It is repeated.
		}
	})
	c.hasCanceledWait = false
	_, err := source.queryRows(ctx, probeCommit)
	endCommit()
	canceling.Wait()
	return c.hasCanceledWait, err
}

// unsavedCommits maps the name of each exception to the end of the WAL that may hold the commits that it has let pass.
// The LSN is 0 until a check has found the exception corrected.
type unsavedCommits map[string]LSN

func newUnsavedCommits(stored sourceState) unsavedCommits {
	unsaved := make(unsavedCommits)
	for _, name := range stored.ExceptionNames {
		unsaved[name] = 0
	}
	if stored.IsUnverified {
		unsaved[unverifiedException] = 0
	}
	return unsaved
}

func (u unsavedCommits) noteExceptions(exceptions []wire.AsyncException) {
	for _, exception := range exceptions {
		u[exception.Name] = 0
	}
}

// listExceptions takes the result of a check, and the end of the server's WAL after it.
// It returns an exception for each corrected one whose commits the log may lack.
func (u unsavedCommits) listExceptions(ctx context.Context, current []wire.AsyncException, serverEnd LSN, getSavedLSN func() LSN) (remaining []wire.AsyncException) {
	ctx, cancel := context.WithTimeout(ctx, savedWALTimeout)
	defer cancel()
	u.noteExceptions(current)
	for _, name := range slices.Sorted(maps.Keys(u)) {
		if hasException(current, name) {
			continue
		} else if u[name] == 0 {
			u[name] = serverEnd
			awaitSavedLSN(ctx, serverEnd, getSavedLSN)
		}
		switch {
		case getSavedLSN() >= u[name]:
			delete(u, name)
		case name == unverifiedException:
			remaining = append(remaining, wire.AsyncException{Name: name, Reason: describeUncheckedWAL(u[name])})
		default:
			remaining = append(remaining, wire.AsyncException{Name: name, Reason: fmt.Sprintf("the exception %q has ended, but the log still lacks WAL before %s, which may hold its commits", name, u[name])})
		}
	}
	return remaining
}

// awaitSavedLSN returns once the log has saved end, or after savedWALTimeout.
func awaitSavedLSN(ctx context.Context, end LSN, getSavedLSN func() LSN) {
	for deadline := time.Now().Add(savedWALTimeout); getSavedLSN() < end && ctx.Err() == nil && time.Now().Before(deadline); {
		wait.Sleep(ctx, savedWALPollInterval)
	}
}

// readInsertedEnd returns the end of the last WAL record, which an asynchronous COMMIT need not have flushed.
func (s *server) readInsertedEnd(ctx context.Context, format walFormat) (LSN, error) {
	row, err := s.queryRow(ctx, "SELECT pg_catalog.pg_current_wal_insert_lsn()", 1)
	if err != nil {
		return 0, err
	}
	next, err := pglogrepl.ParseLSN(string(row[0]))
	if page := next - next%format.pageBytes; next == page+format.getPageHeaderBytes(page) {
		next = page // That header is written only with the next record.
	}
	return next, err
}
