package pgserver

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// MinEmbeddedTimeout keeps a very short failure_timeout from disconnecting a busy database.
	MinEmbeddedTimeout = time.Second
)

// binaryUnits rewrites PostgreSQL's units, which are powers of 1024.
var binaryUnits = strings.NewReplacer("kB", "KiB", "MB", "MiB", "GB", "GiB")

// Server is a physical replication connection, and what it reported.
type Server struct {
	walformat.Format
	Conn *pgconn.PgConn
	// Flushed is the end of the server's WAL.
	Flushed walformat.Position
	History walformat.History
	// Host is where a receiver has connected, and OtherHosts are its other addresses for the database.
	Host       Host
	OtherHosts []Host
	// ListedHosts holds those of all running receivers, and IsAccepted is true once the server may continue the log.
	ListedHosts []string
	IsAccepted  bool
	HasSlot     bool
	// SlotStart is the oldest WAL that the slot retains, or 0 if it retains none.
	SlotStart walformat.LSN
	// UniqueLSN is a record near the log's end that only this server or its ancestor can have written, or 0 if none is known.
	UniqueLSN walformat.LSN
	// UniqueEnd is the end of that record, which may follow the log's.
	UniqueEnd walformat.LSN
	// maxClockOffset bounds how far the server's clock is ahead of this host's. ReadWAL sets it.
	maxClockOffset time.Duration
	// OnProgress, if set, is called for each message of WAL that ReadWAL receives.
	OnProgress func()
}

// Describe reads the server's identity, WAL format and timeline history.
func (s *Server) Describe(ctx context.Context) error {
	identity, err := pglogrepl.IdentifySystem(ctx, s.Conn)
	if err != nil {
		return err
	}
	systemID, err := strconv.ParseUint(identity.SystemID, 10, 64)
	if err != nil {
		return fmt.Errorf("system ID: %w", err)
	}
	s.SystemID, s.Flushed = walformat.SystemID(systemID), walformat.Position{Timeline: walformat.Timeline(identity.Timeline), LSN: identity.XLogPos}
	if s.SegmentBytes, err = s.showBytes(ctx, "wal_segment_size"); err != nil {
		return err
	}
	if s.PageBytes, err = s.showBytes(ctx, "wal_block_size"); err != nil {
		return err
	}
	var file pglogrepl.TimelineHistoryResult
	if identity.Timeline > 1 {
		if file, err = pglogrepl.TimelineHistory(ctx, s.Conn, identity.Timeline); err != nil {
			return err
		}
	}
	s.History, err = walformat.ParseHistory(s.Flushed.Timeline, file.Content)
	return err
}

// QueryRow runs a replication command that returns one row of columnCount values.
func (s *Server) QueryRow(ctx context.Context, command string, columnCount int) ([][]byte, error) {
	results, err := s.Conn.Exec(ctx, command).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", command, err)
	}
	if len(results) != 1 || len(results[0].Rows) != 1 || len(results[0].Rows[0]) < columnCount {
		return nil, fmt.Errorf("%s: expected one row of %d columns", command, columnCount)
	}
	return results[0].Rows[0], nil
}

func (s *Server) showSetting(ctx context.Context, setting string) (string, error) {
	row, err := s.QueryRow(ctx, "SHOW "+setting, 1)
	if err != nil {
		return "", err
	}
	return string(row[0]), nil
}

func (s *Server) showBytes(ctx context.Context, setting string) (walformat.LSN, error) {
	value, err := s.showSetting(ctx, setting)
	if err != nil {
		return 0, err
	}
	size, err := units.ParseBytes(binaryUnits.Replace(value))
	return walformat.LSN(size), err
}

// ReadWAL returns the server's WAL in [from, to), which lies within one segment and is flushed. It uses
// no slot and confirms nothing. The error has StateUndefinedFile if the server has recycled the segment.
func (s *Server) ReadWAL(ctx context.Context, from, to walformat.LSN) (wal []byte, err error) {
	// pglogrepl cannot stream without a slot.
	frontend, requestedAt := s.Conn.Frontend(), time.Now()
	frontend.SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION PHYSICAL %s TIMELINE %d", from, s.GetFileTimeline(from))})
	stopStatusUpdates := func() {}
	defer func() { stopStatusUpdates() }()
	for isEnding := false; ; {
		if err := frontend.Flush(); err != nil {
			return nil, err
		}
		received, receiveErr := s.Conn.ReceiveMessage(ctx)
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
				mustEnd = err != nil || walformat.LSN(len(wal)) >= to-from
			}
			// The server sends its backlog until it has read CopyDone.
			if s.OnProgress != nil && len(message.Data) > 0 && message.Data[0] == pglogrepl.XLogDataByteID {
				s.OnProgress()
			}
		case *pgproto3.ErrorResponse:
			err = pgconn.ErrorResponseToPgError(message)
		case *pgproto3.ReadyForQuery:
			if walformat.LSN(len(wal)) >= to-from {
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

// startStatusUpdates keeps wal_sender_timeout from ending a slow ReadWAL. The updates confirm no position.
func (s *Server) startStatusUpdates(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	socket := s.Conn.Conn()
	sending.Go(func() {
		for wait.Sleep(ctx, MinEmbeddedTimeout/4) == nil {
			message, _ := NewStatusUpdate(0, 0, time.Now(), false).Encode(nil) // It fails only for a gigabyte.
			_, _ = socket.Write(message)                                       // If it fails, so does the read.
		}
	})
	return func() {
		cancel()
		sending.Wait()
	}
}

// GetFileTimeline returns the timeline that names the server's file for the segment of lsn. That file
// starts with the WAL of the timeline's ancestors, whose own files a restored server may never have had.
func (s *Server) GetFileTimeline(lsn walformat.LSN) walformat.Timeline {
	return s.History.FindOwner(s.GetSegmentStart(lsn) + s.SegmentBytes - 1).Timeline
}

// NewStatusUpdate returns a standby status update.
func NewStatusUpdate(written, flushed walformat.LSN, now time.Time, requestReply bool) *pgproto3.CopyData {
	status := append(make([]byte, 0, 34), pglogrepl.StandbyStatusUpdateByteID)
	for _, field := range [...]uint64{uint64(written), uint64(flushed), 0, uint64(now.UnixMicro() - walformat.PostgresEpochMicroseconds)} {
		status = binary.BigEndian.AppendUint64(status, field)
	}
	if status = append(status, 0); requestReply {
		status[len(status)-1] = 1
	}
	return &pgproto3.CopyData{Data: status}
}
