package postgres

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

// binaryUnits rewrites PostgreSQL's units, which are powers of 1024.
var binaryUnits = strings.NewReplacer("kB", "KiB", "MB", "MiB", "GB", "GiB")

// server is a physical replication connection, and what it reported.
type server struct {
	walFormat
	conn *pgconn.PgConn
	// flushed is the end of the server's WAL.
	flushed Position
	history history
	// host is where a receiver has connected, and otherHosts are its other addresses for the database.
	host       databaseHost
	otherHosts []databaseHost
	// listedHosts holds those of all running receivers, and isAccepted is true once the server may continue the log.
	listedHosts []string
	isAccepted  bool
	hasSlot     bool
	// startedAt is the StartedAt of sourceState, if awaitLog has read it.
	startedAt string
	// slotStart is the oldest WAL that the slot retains, or 0 if it retains none.
	slotStart LSN
	// maxClockOffset bounds how far the server's clock is ahead of this host's. readWAL sets it.
	maxClockOffset time.Duration
	// onProgress, if set, is called for each message of WAL that readWAL receives.
	onProgress func()
}

func (s *server) describe(ctx context.Context) error {
	identity, err := pglogrepl.IdentifySystem(ctx, s.conn)
	if err != nil {
		return err
	}
	systemID, err := strconv.ParseUint(identity.SystemID, 10, 64)
	if err != nil {
		return fmt.Errorf("system ID: %w", err)
	}
	s.systemID, s.flushed = SystemID(systemID), Position{Timeline: Timeline(identity.Timeline), LSN: identity.XLogPos}
	if s.segmentBytes, err = s.showBytes(ctx, "wal_segment_size"); err != nil {
		return err
	}
	if s.pageBytes, err = s.showBytes(ctx, "wal_block_size"); err != nil {
		return err
	}
	var file pglogrepl.TimelineHistoryResult
	if identity.Timeline > 1 {
		if file, err = pglogrepl.TimelineHistory(ctx, s.conn, identity.Timeline); err != nil {
			return err
		}
	}
	s.history, err = parseHistory(s.flushed.Timeline, file.Content)
	return err
}

// queryRow runs a replication command that returns one row of columnCount values.
func (s *server) queryRow(ctx context.Context, command string, columnCount int) ([][]byte, error) {
	results, err := s.conn.Exec(ctx, command).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) < columnCount {
		return nil, fmt.Errorf("%s: expected one row of %d columns", command, columnCount)
	}
	return results[0].Rows[0], nil
}

func (s *server) showSetting(ctx context.Context, setting string) (string, error) {
	row, err := s.queryRow(ctx, "SHOW "+setting, 1)
	if err != nil {
		return "", err
	}
	return string(row[0]), nil
}

func (s *server) showBytes(ctx context.Context, setting string) (LSN, error) {
	value, err := s.showSetting(ctx, setting)
	if err != nil {
		return 0, err
	}
	size, err := units.ParseBytes(binaryUnits.Replace(value))
	return LSN(size), err
}

// readWAL returns the server's WAL in [from, to), which lies within one segment and is flushed. It uses
// no slot and confirms nothing. The error has stateUndefinedFile if the server has recycled the segment.
func (s *server) readWAL(ctx context.Context, from, to LSN) (wal []byte, err error) {
	// pglogrepl cannot stream without a slot.
	frontend, requestedAt := s.conn.Frontend(), time.Now()
	frontend.SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", from, s.getFileTimeline(from))})
	stopStatusUpdates := func() {}
	defer func() { stopStatusUpdates() }()
	for isEnding := false; ; {
		if err := frontend.Flush(); err != nil {
			return nil, err
		}
		received, receiveErr := s.conn.ReceiveMessage(ctx)
		if receiveErr != nil {
			return nil, cmp.Or(context.Cause(ctx), receiveErr)
		}
		_, mustEnd := received.(*pgproto3.CopyDone)
		switch message := received.(type) {
		case *pgproto3.CopyBothResponse:
			stopStatusUpdates = s.startStatusUpdates(ctx)
		case *pgproto3.CopyData:
			if !isEnding && len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
				data, parseErr := pglogrepl.ParseXLogData(message.Data[1:])
				wal, err, s.maxClockOffset = append(wal, data.WALData...), parseErr, data.ServerTime.Sub(requestedAt)
				mustEnd = err != nil || LSN(len(wal)) >= to-from
			}
			// The server sends its backlog until it has read CopyDone.
			if s.onProgress != nil && len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
				s.onProgress()
			}
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			if LSN(len(wal)) >= to-from {
				return wal[:to-from], nil // An error was about later WAL.
			}
			return nil, cmp.Or(err, fmt.Errorf("the server sent %d bytes of WAL from %s, expected %d", len(wal), from, to-from))
		}
		if mustEnd && !isEnding {
			stopStatusUpdates()
			frontend.Send(&pgproto3.CopyDone{})
			isEnding = true
		}
	}
}

// startStatusUpdates keeps wal_sender_timeout from ending a slow readWAL. The updates confirm no position.
func (s *server) startStatusUpdates(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	socket := s.conn.Conn()
	sending.Go(func() {
		for wait.Sleep(ctx, minEmbeddedTimeout/4) == nil {
			message, _ := newStatusUpdate(0, time.Now(), false).Encode(nil) // It fails only for a gigabyte.
			_, _ = socket.Write(message)                                    // If it fails, so does the read.
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}

// getFileTimeline returns the timeline that names the server's file for the segment of lsn. That file
// starts with the WAL of the timeline's ancestors, whose own files a restored server may never have had.
func (s *server) getFileTimeline(lsn LSN) Timeline {
	return s.history.findOwner(s.getSegmentStart(lsn) + s.segmentBytes - 1).timeline
}
