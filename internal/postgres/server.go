package postgres

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/internal/units"
)

// binaryUnits rewrites PostgreSQL's units, which are powers of 1024.
var binaryUnits = strings.NewReplacer("kB", "KiB", "MB", "MiB", "GB", "GiB")

// server is a physical replication connection, and what it reported.
type server struct {
	database
	conn *pgconn.PgConn
	// flushed is the end of the server's WAL.
	flushed   Position
	history   history
	pageBytes LSN
	// slotStart is the oldest WAL that the slot retains.
	slotStart LSN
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

// prepareSlot reads the slot, which it creates if it is missing, as it is in a
// database that was restored from a base backup.
func (s *server) prepareSlot(ctx context.Context, slot string) error {
	row, err := s.queryRow(ctx, "READ_REPLICATION_SLOT "+slot, 2)
	if err == nil && row[0] == nil {
		if _, err = s.queryRow(ctx, "CREATE_REPLICATION_SLOT "+slot+" PHYSICAL (RESERVE_WAL)", 1); err == nil {
			row, err = s.queryRow(ctx, "READ_REPLICATION_SLOT "+slot, 2)
		}
	}
	if err != nil || row[1] == nil {
		s.slotStart = s.flushed.LSN // The slot retains nothing yet.
		return err
	}
	s.slotStart, err = pglogrepl.ParseLSN(string(row[1]))
	return err
}
