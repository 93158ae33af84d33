package replication

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/dedup"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func startTestSequencer(t testing.TB) *sequencer {
	t.Helper()
	log, err := wal.Open(wal.Options{FS: vfs.NewMemory(1), Directory: "/data"})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	s, err := startSequencer(time.Now(), log, 1)
	require.NoError(t, err)
	return s
}

// addProducers seals the first append of each of count producers, and returns
// the longest time that one took to add.
func addProducers(t testing.TB, s *sequencer, count int) (longest time.Duration) {
	t.Helper()
	payload := record.Payload(nil).AppendRecord(nil)
	for number := range count {
		now := time.Now()
		s.add(now, &record.Entry{Producer: ids.ProducerID{1, byte(number), byte(number >> 8), byte(number >> 16)}, Sequence: 1, RecordCount: 1, Payload: payload}, payload.ComputeChecksum())
		longest = max(longest, time.Since(now))
		if s.isBatchFull(1<<30) || number == count-1 {
			require.NoError(t, s.writeBatch(now, record.KindRecords))
		}
	}
	return longest
}

// BenchmarkCheckpointStall reports for how long one event holds the primary's state
// machine, and how long a standby's disk request takes to replay the checkpoint.
func BenchmarkCheckpointStall(b *testing.B) {
	for _, producerCount := range []int{3000, 30_000, 300_000} {
		b.Run(fmt.Sprint(producerCount), func(b *testing.B) {
			s := startTestSequencer(b)
			longestAdd := addProducers(b, s, producerCount)
			var replay dedup.Replay
			var writes, replays []time.Duration
			for b.Loop() {
				startedAt := time.Now()
				require.NoError(b, s.writeCheckpoint(startedAt))
				writes = append(writes, time.Since(startedAt))
				startedAt = time.Now()
				require.NoError(b, replay.Advance(s.log.(*wal.Log)))
				replays = append(replays, time.Since(startedAt))
			}
			slices.Sort(writes)
			slices.Sort(replays)
			b.ReportMetric(longestAdd.Seconds()*1e3, "longest-add-ms")
			b.ReportMetric(writes[len(writes)/2].Seconds()*1e3, "write-ms")
			b.ReportMetric(replays[len(replays)/2].Seconds()*1e3, "replay-ms")
			b.ReportMetric(float64(s.checkpointBytes), "checkpoint-bytes")
		})
	}
}
