package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/units"
)

// DefaultMaxBackupAge lets the packaged daily timer, which renews a backup after 7 days, fail once.
const DefaultMaxBackupAge = 10 * units.Day

// BackupStatus sums up the base backups of a database. It is immutable.
type BackupStatus struct {
	// IsKnown is false until a review has succeeded.
	IsKnown bool `json:"known,omitempty"`
	// Count is that of the complete backups, and UnrestorableCount that of the cluster's own which are damaged or lack WAL.
	Count             int `json:"count,omitempty"`
	UnrestorableCount int `json:"unrestorable_count,omitempty"`
	// OldestAt and NewestAt are when the first and the last backup finished that reach the end of the WAL. They are zero if none does.
	OldestAt time.Time `json:"oldest_at,omitzero"`
	NewestAt time.Time `json:"newest_at,omitzero"`
	// IsNewestInherited is true if the last one, or the last before the recovery window, belongs to a cluster from which this one was restored.
	IsNewestInherited bool `json:"newest_inherited,omitempty"`
	// HasBreak is true if a backup before OldestAt is damaged, lacks WAL, or is followed by a gap.
	HasBreak bool `json:"has_break,omitempty"`
	// Failure is the error of the last review or expiry, or empty. The other fields may then be older.
	Failure string `json:"failure,omitempty"`
}

// IsWindowBroken reports whether a fault keeps the database from being restored to some time in the last window.
// A window that starts before the first backup is not broken.
func (s *BackupStatus) IsWindowBroken(window time.Duration, now time.Time) bool {
	return window > 0 && s.HasBreak && now.Sub(s.OldestAt) < window
}
