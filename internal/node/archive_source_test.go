package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Uploads match the write rate whatever the disk grants, so every grant shrinks the backlog.
func TestOnlyTheBacklogNeedsGrantsOfTheDisk(t *testing.T) { synctest.Test(t, checkArchiveGrants) }

func checkArchiveGrants(t *testing.T) {
	const recordBytes = 256 << 10
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data", CacheBytes: 4 << 20})
	require.NoError(t, err)
	defer log.Close()
	log.ExtendCache(8 << 20)
	appendBatch := func(kind record.Kind, recordCount int, encoded []byte) ids.Position {
		state := log.GetState()
		header := record.Header{PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: 1, Start: state.End, Kind: kind}
		require.NoError(t, log.Append(record.Seal(encoded, header).Bytes))
		require.NoError(t, log.Flush())
		return state.End.Position
	}
	appendBatch(record.KindCheckpoint, 0, new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)))
	entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(make([]byte, recordBytes))}
	var positions []ids.Position
	for range 128 {
		positions = append(positions, appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize))))
	}
	source := &archiveSource{Log: log, host: &Host{lifetime: t.Context(), bandwidth: traffic.NewLimiters(time.Now)}}
	countGrantedReads := func(positions []ids.Position) (readCount int) {
		disk := source.host.bandwidth.Disk
		for _, position := range positions {
			grantedBytes := disk.GetUsage(traffic.ClassArchive).GrantedBytes
			disk.ObserveCommit(traffic.Signal{StartedAt: time.Now()})
			_, err := source.Read(nil, position, log.GetState().End.Position, recordBytes)
			if require.NoError(t, err); disk.GetUsage(traffic.ClassArchive).GrantedBytes > grantedBytes {
				readCount++
			}
		}
		return readCount
	}
	require.Equal(t, "granted reads of the backlog", countGrantedReads(positions[:8]), 8)
	require.Equal(t, "granted reads of the newest 8 MiB", countGrantedReads(positions[96:]), 0)
}
