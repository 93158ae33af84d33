package datadir

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// The layout of pg_control.
const (
	// pg_control starts with the system ID, and has the latest checkpoint's LSN
	// and a copy of its record's data at these offsets.
	ControlCheckpointLSNOffset = 32
	ControlCheckpointOffset    = 40
	// controlVersionOffset is that of pg_control_version, which no version moves.
	controlVersionOffset = 8
	// MinControlBytes covers the longest such copy.
	MinControlBytes = ControlCheckpointOffset + walformat.MaxShortDataBytes
)

// RecoveryStart is a database, and where its replay starts.
type RecoveryStart struct {
	SystemID walformat.SystemID
	walformat.Position
	// CheckpointTime is when the checkpoint began, rounded down to a second.
	CheckpointTime time.Time
}

// ReadRecoveryStart returns nil if directory holds no database.
func ReadRecoveryStart(directory string) (*RecoveryStart, error) {
	control, err := os.ReadFile(filepath.Join(directory, ControlPath))
	if err != nil {
		return nil, IgnoreNotExist(err)
	}
	return ParseRecoveryStart(control)
}

// findCheckpointTimeOffset returns the offset of the time within a checkpoint record's data, for a pg_control_version.
func findCheckpointTimeOffset(version uint32) (int, error) {
	switch {
	case version == 1300, version == 1700, version == 1800: // PostgreSQL 13 to 16, 17 and 18.
		return 64, nil
	case version >= 1902 && version < 2000: // PostgreSQL 19. The lower numbers are of its development.
		return 72, nil
	}
	return 0, fmt.Errorf("%s has the unknown version %d, expected that of PostgreSQL 15 to 19; upgrade epochlog", ControlPath, version)
}

// ParseRecoveryStart takes the content of pg_control.
func ParseRecoveryStart(control []byte) (*RecoveryStart, error) {
	if len(control) < MinControlBytes {
		return nil, fmt.Errorf("%s has only %d bytes", ControlPath, len(control))
	}
	timeOffset, err := findCheckpointTimeOffset(binary.NativeEndian.Uint32(control[controlVersionOffset:]))
	if err != nil {
		return nil, err
	}
	checkpoint := control[ControlCheckpointOffset:] // It starts with its redo LSN and its timeline.
	return &RecoveryStart{
		SystemID: walformat.SystemID(binary.NativeEndian.Uint64(control)),
		Position: walformat.Position{
			LSN:      walformat.LSN(binary.NativeEndian.Uint64(checkpoint)),
			Timeline: walformat.Timeline(binary.NativeEndian.Uint32(checkpoint[8:])),
		},
		CheckpointTime: time.Unix(int64(binary.NativeEndian.Uint64(checkpoint[timeOffset:])), 0),
	}, nil
}

// ReadMinRecoveryPoint returns the position up to which the data files of a server in recovery may have changes, or zero.
func ReadMinRecoveryPoint(directory string) (walformat.Position, error) {
	// The checkpoint's time and three transaction IDs end its copy. unloggedLSN follows.
	const bytesFromTime = 8 + 16 + 8
	control, err := os.ReadFile(filepath.Join(directory, ControlPath))
	if err != nil || len(control) < MinControlBytes {
		return walformat.Position{}, IgnoreNotExist(err)
	}
	timeOffset, err := findCheckpointTimeOffset(binary.NativeEndian.Uint32(control[controlVersionOffset:]))
	if err != nil {
		return walformat.Position{}, err
	}
	point := control[ControlCheckpointOffset+timeOffset+bytesFromTime:]
	return walformat.Position{
		LSN: walformat.LSN(binary.NativeEndian.Uint64(point)), Timeline: walformat.Timeline(binary.NativeEndian.Uint32(point[8:])),
	}, nil
}
