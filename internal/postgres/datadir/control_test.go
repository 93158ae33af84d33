package datadir

import (
	"bytes"
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

// Each fixture is the start of a real pg_control. The expected values are those that pg_controldata printed.
func TestControlFilesOfReleasedVersions(t *testing.T) {
	for _, fixture := range []struct {
		version, time string
		systemID      walformat.SystemID
		redoLSN       string
	}{
		{"15", "Sun Jan 10 04:51:05 2027", 7729037024457714662, "0/1500710"},
		{"17", "Sun Jan 10 04:51:06 2027", 7729037027414232183, "0/14F15A0"},
		{"18", "Sun Jan 10 04:51:07 2027", 7729037031398182183, "0/1765D20"},
	} {
		control, err := os.ReadFile("testdata/pg_control-" + fixture.version)
		require.NoError(t, err)
		start, err := ParseRecoveryStart(control)
		require.NoError(t, err)
		require.Equal(t, "time of "+fixture.version, start.CheckpointTime.UTC().Format(time.ANSIC), fixture.time)
		require.Equal(t, "system ID of "+fixture.version, start.SystemID, fixture.systemID)
		require.Equal(t, "redo LSN of "+fixture.version, start.LSN.String(), fixture.redoLSN)
		require.Equal(t, "timeline of "+fixture.version, start.Timeline, 1)
	}
}

// controlOf19 has the first fields of PostgreSQL 19's ControlFileData, with C's padding.
type controlOf19 struct {
	SystemID                           uint64
	Version, CatalogVersion, State, _  uint32
	UpdateTime, CheckpointLSN, RedoLSN uint64
	Timeline, PreviousTimeline         uint32
	HasFullPageWrites, _, _, _         bool
	WALLevel                           uint32
	HasLogicalDecoding                 bool
	_                                  [7]byte
	NextXID                            uint64
	NextOID, NextMulti                 uint32
	NextMultiOffset                    uint64
	OldestXID, OldestXIDDatabase       uint32
	OldestMulti, OldestMultiDatabase   uint32
	CheckpointTime                     int64
	_                                  [MinControlBytes]byte
}

func TestControlFileOfVersion19AndOfUnknownVersions(t *testing.T) {
	parseVersion := func(version uint32) (*RecoveryStart, error) {
		var control bytes.Buffer
		fields := controlOf19{SystemID: 7, Version: version, RedoLSN: 40, Timeline: 2, OldestMulti: 1, OldestMultiDatabase: 1, CheckpointTime: 18e8}
		require.NoError(t, binary.Write(&control, binary.NativeEndian, fields))
		return ParseRecoveryStart(control.Bytes())
	}
	start, err := parseVersion(1903)
	require.NoError(t, err)
	require.Equal(t, "start", *start, RecoveryStart{7, walformat.Position{Timeline: 2, LSN: 40}, time.Unix(18e8, 0)})
	for _, version := range []uint32{0, 1201, 1901, 2000} {
		_, err := parseVersion(version)
		require.ErrorContains(t, err, "unknown version")
	}
}
