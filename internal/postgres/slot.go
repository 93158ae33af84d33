package postgres

import (
	"context"
	"errors"

	"github.com/jackc/pglogrepl"
)

var errSlotInvalidated = errors.New("the replication slot was invalidated, so it retains no WAL and is replaced")

// readSlot sets hasSlot and slotStart.
func (s *server) readSlot(ctx context.Context, slot string) error {
	row, err := s.queryRow(ctx, "READ_REPLICATION_SLOT "+slot, 2)
	if err != nil {
		return err
	}
	if s.hasSlot, s.slotStart = row[0] != nil, 0; row[1] != nil {
		s.slotStart, err = pglogrepl.ParseLSN(string(row[1]))
	}
	return err
}

// prepareSlot makes the slot retain WAL, and reads from where. It creates one that is missing, as in
// a database that was restored from a base backup, and replaces one that was invalidated.
//
// PostgreSQL 16 and 17 stream from an invalidated slot, and advance it, but never again retain WAL for
// it. Until then it has no restart_lsn, and replacing a slot without one gives up nothing.
func (s *server) prepareSlot(ctx context.Context, slot string) error {
	err := s.readSlot(ctx, slot)
	if err != nil || s.slotStart != 0 {
		return err
	}
	if s.hasSlot {
		if err := pglogrepl.DropReplicationSlot(ctx, s.conn, slot, pglogrepl.DropReplicationSlotOptions{}); err != nil {
			return err
		}
	}
	if _, err := s.queryRow(ctx, "CREATE_REPLICATION_SLOT "+slot+" PHYSICAL (RESERVE_WAL)", 1); err != nil {
		return err
	}
	return s.readSlot(ctx, slot)
}

// isSlotInvalidated finds a slot that was advanced after its invalidation, which only SQL shows.
// While it is in use, its wal_status is "unreserved" instead of "lost". slot must be a valid name.
func (s *server) isSlotInvalidated(ctx context.Context, slot string) (bool, error) {
	rows, err := s.queryRows(ctx, "SELECT 1 FROM pg_catalog.pg_replication_slots WHERE slot_name = '"+slot+"' "+
		"AND wal_status IN ('lost', 'unreserved') AND safe_wal_size IS NULL")
	return len(rows) > 0, err
}
