package dedup

import (
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// A standby keeps one Replay for each log.
func TestReplayRetainsNoLargeBufferAfterAdvance(t *testing.T) {
	const recordBytes = 8 * replayChunkBytes
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(0), Directory: "/data"})
	require.NoError(t, err)
	t.Cleanup(func() { _ = log.Close() })
	checkpoint := record.Seal(new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)), record.Header{Term: 1, Kind: record.KindCheckpoint})
	entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(make([]byte, recordBytes))}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		Term: 1, Kind: record.KindRecords, RecordCount: 1, Start: checkpoint.End(), PreviousChecksum: checkpoint.Checksum,
	})
	require.NoError(t, log.Append(append(checkpoint.Bytes, batch.Bytes...)))

	var replay Replay
	require.NoError(t, replay.Advance(log))
	require.Equal(t, "the replayed position", replay.GetPosition(), batch.End().Position)
	if retainedBytes := cap(replay.chunk); retainedBytes > replayChunkBytes {
		err = fmt.Errorf("the replay retains %d bytes, expected at most %d", retainedBytes, replayChunkBytes)
	}
	knownbug.ExpectFailure(t, "A node keeps large buffers for each log", "the replay retains", err)
}
