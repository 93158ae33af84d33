package node

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestOnlyABacklogIsReadWithoutGrantsAndOnlyAtTheRateOfWrites(t *testing.T) {
	for age, expectedGrants := range map[time.Duration]int64{-time.Hour: 8, time.Hour: 4} {
		log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data", CacheBytes: 1 << 20})
		require.NoError(t, err)
		defer log.Close()
		appendBatch := func(kind record.Kind, recordCount int, encoded []byte) {
			state := log.GetState()
			header := record.Header{PreviousChecksum: state.LastChecksum, RecordCount: recordCount, Term: 1, Start: state.End, Kind: kind, UnixNano: time.Now().Add(-age).UnixNano()}
			require.NoError(t, log.Append(record.Seal(encoded, header).Bytes))
			require.NoError(t, log.Flush())
		}
		appendRecords := func(count int) {
			entry := record.Entry{RecordCount: 1, Payload: record.Payload{}.AppendRecord(make([]byte, archive.ReadBytes))}
			for range count {
				appendBatch(record.KindRecords, 1, entry.AppendTo(make([]byte, record.HeaderSize)))
			}
		}
		appendBatch(record.KindCheckpoint, 0, new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)))
		appendRecords(64)
		source := &archiveSource{Log: log, host: &Host{lifetime: t.Context(), bandwidth: traffic.NewLimiters()}}
		countGrants := func(readCount int) int64 {
			disk := source.host.bandwidth.Disk
			before := disk.GetUsage(traffic.ClassArchive).GrantedBytes
			for range readCount {
				disk.ObserveCommit(traffic.Signal{})
				_, err := source.Read(nil, 0, log.GetState().End.Position, archive.ReadBytes)
				require.NoError(t, err)
			}
			return (disk.GetUsage(traffic.ClassArchive).GrantedBytes - before) / archive.ReadBytes
		}
		countGrants(maxBacklogCredit/archive.ReadBytes + 1)
		appendRecords(4)
		require.Equal(t, "grants for 8 reads after 4 appends", countGrants(8), expectedGrants)
	}
}
