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
	// checkpointTimeOffset is that of the time within a checkpoint record's data.
	checkpointTimeOffset = 64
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
	} else if len(control) < MinControlBytes {
		return nil, fmt.Errorf("%s in %s has only %d bytes", ControlPath, directory, len(control))
	}
	return ParseRecoveryStart(control), nil
}

// ParseRecoveryStart takes at least MinControlBytes of pg_control.
func ParseRecoveryStart(control []byte) *RecoveryStart {
	checkpoint := control[ControlCheckpointOffset:] // It starts with its redo LSN and its timeline.
	return &RecoveryStart{
		SystemID:       walformat.SystemID(binary.NativeEndian.Uint64(control)),
		Position:       walformat.Position{LSN: walformat.LSN(binary.NativeEndian.Uint64(checkpoint)), Timeline: walformat.Timeline(binary.NativeEndian.Uint32(checkpoint[8:]))},
		CheckpointTime: time.Unix(int64(binary.NativeEndian.Uint64(checkpoint[checkpointTimeOffset:])), 0),
	}
}
