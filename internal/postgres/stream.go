package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxStatusInterval spaces the reports that keep each end from timing out the other.
	maxStatusInterval = time.Second
	// logStallTimeout is how long the log may save none of the pending WAL before
	// the receiver disconnects. A walsender that stops waits, without a timeout,
	// for the flush of all that it sent, and PostgreSQL's shutdown waits for it.
	logStallTimeout = 5 * time.Second
	// idleCheckInterval is how often a receiver without WAL to append looks for a fence.
	idleCheckInterval = time.Second
	// postgresEpochMicroseconds is 2000-01-01 in Unix time.
	postgresEpochMicroseconds = 946_684_800_000_000
)

// stream moves WAL from one connection in COPY mode to one Pipeline. The append
// is written by the goroutine that read the WAL, and the report by the one that
// read the result, so a commit waits for no hand-off between threads.
type stream struct {
	cursor
	conn     net.Conn
	pipeline *client.Pipeline
	buffer   []byte
	logger   *slog.Logger
	// serverTimeout holds the time.Duration for which the server may be silent.
	serverTimeout *atomic.Int64
	// pendingCount is the number of appends without a result.
	pendingCount atomic.Int64
	// nextOffset publishes the cursor's offset, before the append that leads to it.
	nextOffset atomic.Uint64

	mutex sync.Mutex
	// saved is the LSN to report, or 0, which PostgreSQL takes as none.
	saved  LSN
	report []byte
}

// streamWAL returns nil when the server has sent a whole timeline, or stops.
// It first waits for the results of its appends, so a receiver that left the
// server because the log stalled stays away until the log saves again.
func (r *receiver) streamWAL(ctx context.Context, conn *pgconn.PgConn, start cursor) error {
	// A PgConn cannot read and write concurrently, but its socket can.
	hijacked, err := conn.Hijack()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &stream{cursor: start, conn: hijacked.Conn, pipeline: r.client.NewPipeline(ctx), logger: r.options.Logger, serverTimeout: &r.serverTimeout}
	context.AfterFunc(ctx, func() { s.conn.Close() })
	if s.hasPrefix && len(s.overlap) == 0 {
		s.reportSaved(s.next.LSN, false)
	}
	s.nextOffset.Store(uint64(s.offset))
	go s.reportPeriodically(ctx)
	go s.watchLogEnd(ctx, r.client)
	err = s.receive(hijacked.Frontend)
	return cmp.Or(s.pipeline.Close(), err)
}

func (s *stream) getServerTimeout() time.Duration { return time.Duration(s.serverTimeout.Load()) }

func (s *stream) receive(frontend *pgproto3.Frontend) error {
	for {
		if err := s.conn.SetReadDeadline(time.Now().Add(s.getServerTimeout())); err != nil {
			return err
		}
		received, err := frontend.Receive()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			return fmt.Errorf("PostgreSQL sent nothing for %s, its wal_sender_timeout", s.getServerTimeout())
		} else if err != nil {
			return fmt.Errorf("receive from PostgreSQL: %w", err)
		}
		switch message := received.(type) {
		case *pgproto3.CopyData:
			if err := s.handleCopyData(message.Data); err != nil {
				return err
			}
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(message)
		}
	}
}

func (s *stream) handleCopyData(data []byte) error {
	switch {
	case len(data) > 0 && data[0] == pglogrepl.XLogDataByteID:
		message, err := pglogrepl.ParseXLogData(data[1:])
		if err != nil {
			return err
		}
		return s.appendWAL(message.WALStart, message.WALData)
	case len(data) > 0 && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID:
		// The next report answers it. A stopping walsender repeats its request
		// after each reply, so replying at once would make both ends spin.
		return nil
	default:
		return errors.New("PostgreSQL sent an unknown replication message")
	}
}

func (s *stream) appendWAL(lsn LSN, data []byte) error {
	hadOverlap := len(s.overlap) > 0
	data, err := s.skipOverlap(lsn, data)
	if err != nil {
		return err
	}
	if hadOverlap && len(s.overlap) == 0 {
		s.reportSaved(s.next.LSN, false)
	}
	for len(data) > 0 {
		expectedOffset := s.offset
		var records [][]byte
		records, data = s.advance(&s.buffer, data)
		end := s.next.LSN
		s.nextOffset.Store(uint64(s.offset))
		s.pendingCount.Add(1)
		err := s.pipeline.AppendAt(expectedOffset, func(_ client.Offset, err error) {
			s.pendingCount.Add(-1)
			if err == nil {
				s.reportSaved(end, false)
			} else {
				s.conn.Close() // Ends receive; closing the pipeline then returns err.
			}
		}, records...)
		if err != nil {
			return err
		}
	}
	return nil
}

// reportPeriodically runs until ctx ends, or closes the connection if the log stalls.
func (s *stream) reportPeriodically(ctx context.Context) {
	for lastSaved, lastProgress := LSN(0), time.Now(); ctx.Err() == nil; {
		if saved := s.reportSaved(0, true); saved > lastSaved || s.pendingCount.Load() == 0 {
			lastSaved, lastProgress = saved, time.Now()
		} else if time.Since(lastProgress) >= logStallTimeout {
			s.logger.Warn("the log saves no WAL; disconnecting from PostgreSQL until it does", "timeout", logStallTimeout, "saved_lsn", saved)
			s.conn.Close()
			return
		}
		wait.Sleep(ctx, min(maxStatusInterval, s.getServerTimeout()/4))
	}
}

// watchLogEnd closes the connection if the log grows while the server sends no WAL.
// An idle primary that was fenced would otherwise keep the receiver from the promoted one.
func (s *stream) watchLogEnd(ctx context.Context, logClient *client.Client) {
	for {
		previousOffset := s.nextOffset.Load()
		if wait.Sleep(ctx, idleCheckInterval); ctx.Err() != nil {
			return
		} else if s.nextOffset.Load() != previousOffset {
			continue // An append finds any other record, as a conflict.
		}
		if bounds, err := logClient.GetBounds(ctx); err == nil && uint64(bounds.SavedOffset) > s.nextOffset.Load() {
			s.logger.Info("a fence or another receiver has appended to the log; reconnecting", "saved_offset", bounds.SavedOffset)
			s.conn.Close()
			return
		}
	}
}

// reportSaved raises the saved LSN to at least lsn, and sends it as the written
// and flushed position, so that no synchronous_commit level is told of WAL that
// is not saved. The applied position is none. It returns the saved LSN.
func (s *stream) reportSaved(lsn LSN, requestReply bool) LSN {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.saved = max(s.saved, lsn)
	now := time.Now()
	status := append(make([]byte, 0, 34), pglogrepl.StandbyStatusUpdateByteID)
	for _, field := range [...]uint64{uint64(s.saved), uint64(s.saved), 0, uint64(now.UnixMicro() - postgresEpochMicroseconds)} {
		status = binary.BigEndian.AppendUint64(status, field)
	}
	if status = append(status, 0); requestReply {
		status[len(status)-1] = 1
	}
	s.report, _ = (&pgproto3.CopyData{Data: status}).Encode(s.report[:0]) // It fails only for a gigabyte.
	_ = s.conn.SetWriteDeadline(now.Add(s.getServerTimeout()))            // If it fails, so does the write.
	if _, err := s.conn.Write(s.report); errors.Is(err, os.ErrDeadlineExceeded) {
		s.conn.Close() // After any other failure, receive reads the server's reason.
	}
	return s.saved
}
