package walformat

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/jackc/pglogrepl"
)

// ParseInteger returns 0 for invalid text.
func ParseInteger(text string) int64 {
	value, _ := strconv.ParseInt(text, 10, 64)
	return value
}

// ErrMismatch marks a log that does not belong with the database or backup at
// hand. No retry can change that.
var ErrMismatch = errors.New("the log does not match the database")

// LSN is a byte position in a database's WAL.
type LSN = pglogrepl.LSN

// Timeline numbers a branch of a database's WAL.
type Timeline uint32

// SystemID identifies a database cluster and all of its physical copies.
type SystemID uint64

// Position is a point in the WAL.
type Position struct {
	Timeline Timeline
	LSN      LSN
}

func (p Position) String() string { return fmt.Sprintf("%s on timeline %d", p.LSN, p.Timeline) }

// Compare orders positions by timeline, and then by LSN.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timeline, other.Timeline), cmp.Compare(p.LSN, other.LSN))
}

// Database holds what never changes in a database cluster.
type Database struct {
	SystemID     SystemID
	SegmentBytes LSN
}

// GetSegmentStart rounds an LSN down to the start of its segment.
func (d Database) GetSegmentStart(lsn LSN) LSN { return lsn - lsn%d.SegmentBytes }

// CheckSystemID returns ErrMismatch for another database's ID.
func (d Database) CheckSystemID(other SystemID) error {
	if other != d.SystemID {
		return fmt.Errorf("%w: it holds the WAL of another database, with system ID %d instead of %d; check --log and --context",
			ErrMismatch, d.SystemID, other)
	}
	return nil
}
