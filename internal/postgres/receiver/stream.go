package receiver

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxStatusInterval spaces the reports that keep each end from timing out the other.
	maxStatusInterval = time.Second
	// logStallTimeout is how long the log may save none of the pending WAL before
	// the receiver ends the stream. A walsender that stops waits, without a timeout,
	// for the flush of all that it sent, and PostgreSQL's shutdown waits for it.
	logStallTimeout = 5 * time.Second
	// idleCheckInterval is how often a receiver without WAL to append looks for a fence.
	idleCheckInterval = 250 * time.Millisecond
	// endTimeout bounds the wait for the server to confirm the end of a stream.
	endTimeout = 5 * time.Second
)

// errDrained means that the server has left COPY mode after endStream, and takes commands.
var errDrained = errors.New("the stream has ended")

// errFinished means that the server has sent all WAL up to the cursor's limit, or stops.
var errFinished = errors.New("the server has no more WAL")

// stream moves WAL from one connection in COPY mode to one Pipeline. The append
// is written by the goroutine that read the WAL, and the report by the one that
// read the result. In the log's primary both are the committer, so no method may block there.
type stream struct {
	// appendMutex guards the appends to pipeline, cursor's offset and states, and isClosed.
	appendMutex sync.Mutex
	isClosed    bool
	logview.Cursor
	conn     net.Conn
	frontend *pgproto3.Frontend
	pipeline logview.Pipeline
	buffer   []byte
	reports  *reporter
	shared   *sharedState
	markers  *lineage.MarkerWriter
	// Changes of the catalog before minChangeLSN precede the database's first check.
	minChangeLSN walformat.LSN
	// sessionLSN is the end of the server's WAL when the session began.
	sessionLSN walformat.LSN
	// appendedLimit is the flushLimit that applies once the appends so far are saved.
	appendedLimit walformat.LSN
	// isAwaitingMessage is true once the read deadline of the next message is set.
	isAwaitingMessage bool
	// input counts what the server has sent, and deadlineByteCount is that count when the deadline was set.
	input             *pgserver.ByteCounter
	deadlineByteCount int64
	// serverTimeout holds the time.Duration for which the server may be silent.
	serverTimeout *atomic.Int64
	// isSlotAwaited, while it is true, disables flushLimit, with which the server could not shut down.
	isSlotAwaited *atomic.Bool
	// pendingCount is the number of appends without a result.
	pendingCount atomic.Int64
	// nextOffset publishes the cursor's offset, before the append that leads to it.
	nextOffset atomic.Uint64
	// cancelAppends abandons the pending appends, and unblocks the one that waits for buffer space.
	cancelAppends context.CancelFunc
	// logFailure is why the receiver has ended the stream, or nil. It is stored under mutex.
	logFailure atomic.Pointer[logview.LogError]

	mutex sync.Mutex
	// saved is the end of the saved WAL, and confirmed the LSN to report, or 0, which PostgreSQL takes as none.
	saved, confirmed walformat.LSN
	// flushLimit is the result of lineage.GetFlushLimit for the saved WAL.
	flushLimit walformat.LSN
	// awaitedLSN is the end of the WAL of a walsender that has asked for a reply, as one does that stops. It is 0 once that is answered.
	awaitedLSN walformat.LSN
	report     []byte
}

// streamWAL returns nil when the server has sent all WAL up to the cursor's limit, or stops. After a
// logError, source.conn is open again if the server has confirmed the end of the stream.
func (r *receiver) streamWAL(ctx context.Context, source *pgserver.Server, start logview.Cursor, shared *sharedState) error {
	markers := lineage.NewMarkerWriter(source, start.Next.LSN)
	// A PgConn cannot read and write concurrently, but its socket can.
	hijacked, err := source.Conn.Hijack()
	if err != nil {
		return err
	}
	defer context.AfterFunc(ctx, func() { hijacked.Conn.Close() })()
	ctx, cancel := context.WithCancel(ctx)
	s := &stream{
		Cursor: start, conn: hijacked.Conn, frontend: hijacked.Frontend,
		pipeline: r.log.NewPipeline(ctx, getSocket(hijacked.Conn), start.StartAfter),
		reports:  r.reports, serverTimeout: &r.serverTimeout, cancelAppends: cancel, input: source.Host.Input,
		shared: shared, markers: markers, isSlotAwaited: &r.isSlotAwaited, sessionLSN: source.Flushed.LSN,
	}
	s.Scanner.UniqueStart, s.Scanner.UniqueEnd = source.UniqueLSN, source.UniqueEnd
	s.appendedLimit = lineage.GetFlushLimit(source.Format, source.UniqueLSN, source.UniqueEnd)
	if s.HasPrefix {
		s.reportSaved(s.Next.LSN, s.appendedLimit)
	} else {
		s.minChangeLSN = source.Flushed.LSN
	}
	s.nextOffset.Store(uint64(s.Offset))
	s.reports.latency.reset()
	var watchers sync.WaitGroup
	watchers.Go(func() { markers.Run(ctx, pgserver.CheckNamePrefix+r.options.ApplicationName, r.options.Logger) })
	watchers.Go(func() { s.reportPeriodically(ctx, r.stallTimeout) })
	watchers.Go(func() { s.watchLogEnd(ctx, r.log, r.stallTimeout) })
	watchers.Go(func() { s.storeStates(ctx) })
	if err = s.pipeline.RunSource(s.receiveMessage); errors.Is(err, errFinished) {
		err = nil
	}
	isDrained := errors.Is(err, errDrained)
	if !isDrained {
		s.conn.Close()
	}
	s.appendMutex.Lock()
	s.isClosed = true
	s.appendMutex.Unlock()
	_ = s.pipeline.Close() // Each failure has reached endStream.
	cancel()
	watchers.Wait()
	failure := s.logFailure.Load()
	if failure == nil || errors.Is(err, walformat.ErrMismatch) {
		return err
	}
	if isDrained && s.conn.SetDeadline(time.Time{}) == nil {
		if reopened, err := pgconn.Construct(hijacked); err == nil {
			source.Conn = reopened
		}
	}
	return *failure
}

// getSocket returns the connection from wrapDialer that conn is, or encrypts.
func getSocket(conn net.Conn) *poller.Conn {
	return dsn.GetSocket(conn).(*poller.Conn)
}

// endStream asks the server to leave COPY mode, which frees the slot and lets it shut down.
// receiveMessage then discards the WAL that is still on its way.
func (s *stream) endStream(cause error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.logFailure.CompareAndSwap(nil, &logview.LogError{Err: cause}) {
		s.cancelAppends()
		// The walsender would keep its position, and look like a second standby while it later sends WAL for a comparison.
		s.sendMessage(time.Now(), pgserver.NewStatusUpdate(0, 0, time.Now(), false))
		s.sendMessage(time.Now(), &pgproto3.CopyDone{})
		_ = s.conn.SetReadDeadline(time.Now().Add(endTimeout)) // If it fails, so does the read.
	}
}

func (s *stream) getServerTimeout() time.Duration { return time.Duration(s.serverTimeout.Load()) }

// receiveMessage continues a partial message after transport.ErrWouldBlock.
func (s *stream) receiveMessage() error {
	if !s.isAwaitingMessage {
		s.deadlineByteCount = s.input.Load()
		err := s.conn.SetReadDeadline(time.Now().Add(s.getServerTimeout()))
		if err == nil && s.logFailure.Load() != nil {
			err = s.conn.SetReadDeadline(time.Now().Add(endTimeout))
		}
		if err != nil {
			return err
		}
	}
	received, err := s.frontend.Receive()
	if s.isAwaitingMessage = errors.Is(err, transport.ErrWouldBlock); s.isAwaitingMessage {
		return err
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		if s.input.Load() > s.deadlineByteCount {
			return nil // The message is still arriving.
		}
		return fmt.Errorf("PostgreSQL sent nothing for %s, its wal_sender_timeout", s.getServerTimeout())
	} else if err != nil {
		return fmt.Errorf("receive from PostgreSQL: %w", err)
	}
	isEnding := s.logFailure.Load() != nil
	switch message := received.(type) {
	case *pgproto3.CopyData:
		if isEnding {
			break
		}
		if err = s.handleCopyData(message.Data); err == nil && s.Next.LSN == s.Limit {
			return errFinished
		}
	case *pgproto3.CopyDone, *pgproto3.CommandComplete:
		if !isEnding {
			return errFinished
		}
	case *pgproto3.ReadyForQuery:
		return errDrained
	case *pgproto3.ErrorResponse:
		return pgconn.ErrorResponseToPgError(message)
	}
	return err
}

func (s *stream) handleCopyData(data []byte) error {
	switch {
	case len(data) > 0 && data[0] == pglogrepl.XLogDataByteID:
		message, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		s.reports.serverLSN.Store(uint64(message.ServerWALEnd))
		err = s.appendWAL(message.WALStart, message.WALData) // Commits wait for it, so it comes first.
		s.markers.NoteWAL(message.WALStart, message.WALData, s.Scanner.UniqueEnd)
		return err
	case len(data) > 0 && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID:
		message, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		s.reports.recordKeepalive()
		if message.ReplyRequested {
			s.noteReplyRequest(message.ServerWALEnd)
		} else {
			s.reports.latency.noteReply(time.Now())
		}
		return err
	default:
		return errors.New("PostgreSQL sent an unknown replication message")
	}
}

func (s *stream) appendWAL(lsn walformat.LSN, data []byte) error {
	if lsn != s.Next.LSN {
		return fmt.Errorf("%w: the server sent WAL at %s, expected %s", walformat.ErrMismatch, lsn, s.Next.LSN)
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	data = data[:min(walformat.LSN(len(data)), s.Limit-lsn)]
	for _, change := range s.Scanner.Scan(lsn, data) {
		if change.LSN >= s.minChangeLSN {
			s.shared.addChange(change)
		}
	}
	if s.Scanner.ShutdownLSN != 0 && s.Scanner.ShutdownLSN < s.sessionLSN {
		s.Scanner.ShutdownLSN = 0
		s.shared.noteRestart(s.sessionLSN)
	}
	s.State = s.shared.getEncoded()
	for len(data) > 0 && s.logFailure.Load() == nil {
		var records [][]byte
		records, data = s.Advance(&s.buffer, data)
		if s.Scanner.UniqueEnd <= s.Next.LSN { // Otherwise a later append completes that record.
			s.appendedLimit = lineage.GetFlushLimit(s.Scanner.Format, s.Scanner.UniqueStart, s.Scanner.UniqueEnd)
		}
		s.appendRecords(records...)
	}
	return nil
}

// appendRecords needs appendMutex, and a cursor that has already advanced past the records.
func (s *stream) appendRecords(records ...[]byte) {
	end, flushLimit, startedAt := s.Next.LSN, s.appendedLimit, time.Now()
	s.nextOffset.Store(uint64(s.Offset))
	s.pendingCount.Add(1)
	err := s.pipeline.AppendAt(s.Offset-client.Offset(len(records)), func(_ client.Offset, err error) {
		s.pendingCount.Add(-1)
		if err == nil {
			s.reportSaved(end, flushLimit)
			s.reports.latency.noteAppend(time.Since(startedAt))
		} else {
			s.endStream(err)
		}
	}, records...)
	if err != nil {
		s.endStream(err)
	}
}

// storeStates appends each state that differs from the log's, until ctx ends.
func (s *stream) storeStates(ctx context.Context) {
	for wait.Receive(ctx, s.shared.updates) {
		s.appendMutex.Lock()
		s.State = s.shared.getEncoded()
		if s.State != s.StoredState && s.HasPrefix && !s.isClosed {
			s.StoredState, s.Offset = s.State, s.Offset+1
			s.appendRecords(s.EncodeState())
		}
		s.appendMutex.Unlock()
	}
}

// reportPeriodically runs until ctx ends, or ends the stream if the log stalls.
func (s *stream) reportPeriodically(ctx context.Context, stallTimeout time.Duration) {
	for lastSaved, lastProgress := walformat.LSN(0), time.Now(); ctx.Err() == nil; {
		if saved := s.requestKeepalive(); saved > lastSaved || s.pendingCount.Load() == 0 {
			lastSaved, lastProgress = saved, time.Now()
		} else if time.Since(lastProgress) >= stallTimeout {
			s.endStream(fmt.Errorf("the log has saved no WAL for %s", stallTimeout))
		}
		wait.Sleep(ctx, min(maxStatusInterval, s.getServerTimeout()/4))
	}
}

// watchLogEnd closes the connection if the log grows while the server sends no WAL.
// An idle primary that was fenced would otherwise keep the receiver from the promoted one.
// It ends the stream if the log's end is not confirmed for stallTimeout, since a receiver that is
// cut off from the log would keep the slot from its successor.
func (s *stream) watchLogEnd(ctx context.Context, log logview.LogReader, stallTimeout time.Duration) {
	for confirmedAt := time.Now(); ; {
		previousOffset := s.nextOffset.Load()
		if wait.Sleep(ctx, idleCheckInterval); ctx.Err() != nil {
			return
		} else if s.nextOffset.Load() != previousOffset {
			confirmedAt = time.Now() // An append finds any other record, as a conflict.
			continue
		}
		callCtx, cancel := context.WithTimeout(ctx, stallTimeout)
		bounds, err := log.GetBounds(callCtx)
		cancel()
		switch {
		case ctx.Err() != nil:
			return
		case err != nil && time.Since(confirmedAt) >= stallTimeout:
			s.endStream(fmt.Errorf("the log has not confirmed its end for %s: %w", stallTimeout, err))
		case err != nil:
		case uint64(bounds.SavedOffset) <= s.nextOffset.Load():
			confirmedAt = time.Now()
		default:
			s.endStream(fmt.Errorf("a fence or another receiver has extended the log to offset %d", bounds.SavedOffset))
			s.conn.Close() // A server that is being replaced may never answer.
			return
		}
	}
}

// reportSaved takes the end of WAL that is saved, and the flushLimit of that WAL.
func (s *stream) reportSaved(lsn, flushLimit walformat.LSN) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lsn > s.saved && s.logFailure.Load() == nil {
		s.saved, s.flushLimit = lsn, flushLimit
		s.reports.savedLSN.Store(uint64(lsn))
	}
	s.sendStatus(false)
}

// requestKeepalive repeats the report, and returns the saved LSN.
func (s *stream) requestKeepalive() walformat.LSN {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reports.latency.noteRequest(time.Now())
	s.sendStatus(true)
	return s.saved
}

// noteReplyRequest answers at once only if that ends the walsender. One that stops repeats its request
// after each other reply, so both ends would spin. The next report answers it then.
func (s *stream) noteReplyRequest(serverEnd walformat.LSN) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.awaitedLSN = serverEnd
	if s.confirmed == serverEnd && s.flushLimit < serverEnd {
		s.sendStatus(false)
	}
}

// sendStatus needs the mutex. It sends the saved LSN as the written position, and up to flushLimit as the flushed one, so that no
// synchronous_commit level is told of WAL that is not saved. The applied position is none. A second change of the catalog may hold both back.
func (s *stream) sendStatus(requestReply bool) {
	if s.logFailure.Load() != nil {
		return // The connection may belong to the next stream.
	}
	s.confirmed = max(s.confirmed, min(s.saved, s.shared.getConfirmationLimit()))
	flushed := lineage.ApplyFlushLimit(s.Scanner.Format, s.confirmed, s.flushLimit)
	if flushed < s.confirmed && s.isSlotAwaited.Load() {
		flushed = s.confirmed
	} else if flushed < s.confirmed && s.confirmed == s.awaitedLSN {
		// A walsender stops once all of its WAL is flushed. Without a flushed position it takes the written one, and leaves the slot.
		flushed, s.awaitedLSN = 0, 0
	}
	now := time.Now()
	s.sendMessage(now, pgserver.NewStatusUpdate(s.confirmed, flushed, now, requestReply))
}

// sendMessage needs the mutex.
func (s *stream) sendMessage(now time.Time, message pgproto3.FrontendMessage) {
	s.report, _ = message.Encode(s.report[:0])                 // It fails only for a gigabyte.
	_ = s.conn.SetWriteDeadline(now.Add(s.getServerTimeout())) // If it fails, so does the write.
	if _, err := s.conn.Write(s.report); errors.Is(err, os.ErrDeadlineExceeded) {
		s.conn.Close() // After any other failure, receiveMessage reads the server's reason.
	}
}
