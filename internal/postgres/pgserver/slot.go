package pgserver

import (
	"context"
	"errors"

	"github.com/jackc/pglogrepl"
)

// ErrSlotInvalidated marks a slot whose WAL the server has removed.
var ErrSlotInvalidated = errors.New("the replication slot was invalidated, so it retains no WAL and is replaced")

// ReadSlot sets HasSlot and SlotStart.
func (s *Server) ReadSlot(ctx context.Context, slot string) error {
	row, err := s.QueryRow(ctx, "READ_REPLICATION_SLOT "+slot, 2)
	if err != nil {
		return err
	}
	if s.HasSlot, s.SlotStart = row[0] != nil, 0; row[1] != nil {
		s.SlotStart, err = pglogrepl.ParseLSN(string(row[1]))
	}
	return err
}

// PrepareSlot makes the slot retain WAL, and reads from where. It creates one that is missing, as in
// a database that was restored from a base backup, and replaces one that was invalidated.
//
// PostgreSQL 16 and 17 stream from an invalidated slot, and advance it, but never again retain WAL for
// it. Until then it has no restart_lsn, and replacing a slot without one gives up nothing.
func (s *Server) PrepareSlot(ctx context.Context, slot string) error {
	err := s.ReadSlot(ctx, slot)
	if err != nil || s.SlotStart != 0 {
		return err
	}
	if s.HasSlot {
		if err := pglogrepl.DropReplicationSlot(ctx, s.Conn, slot, pglogrepl.DropReplicationSlotOptions{}); err != nil {
			return err
		}
	}
	if _, err := s.QueryRow(ctx, "CREATE_REPLICATION_SLOT "+slot+" PHYSICAL (RESERVE_WAL)", 1); err != nil {
		return err
	}
	return s.ReadSlot(ctx, slot)
}

// IsSlotInvalidated finds a slot that was advanced after its invalidation, which only SQL shows.
// While it is in use, its wal_status is "unreserved" instead of "lost". slot must be a valid name.
func (s *Server) IsSlotInvalidated(ctx context.Context, slot string) (bool, error) {
	rows, err := s.QueryRows(ctx, "SELECT 1 FROM pg_catalog.pg_replication_slots WHERE slot_name = '"+slot+"' "+
		"AND wal_status IN ('lost', 'unreserved') AND safe_wal_size IS NULL")
	return len(rows) > 0, err
}
