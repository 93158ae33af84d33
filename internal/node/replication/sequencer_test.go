package replication

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/dedup"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func TestPayloadThatChangesAfterItsCheckNeverReachesTheLog(t *testing.T) {
	for _, isCopyDamaged := range []bool{false, true} {
		s, payload := startTestSequencer(t), record.Payload(nil).AppendRecord([]byte("record"))
		end, checksum := s.log.GetState().End, payload.ComputeChecksum()
		if !isCopyDamaged {
			payload[1] ^= 1
		}
		s.add(time.Now(), &record.Entry{RecordCount: 1, Payload: payload}, checksum)
		if isCopyDamaged {
			s.open[len(s.open)-1] ^= 1
		}
		if err := s.seal(time.Now(), 1<<30); !errors.Is(err, record.ErrCorrupt) {
			t.Errorf("with isCopyDamaged %t, the error is %v, expected ErrCorrupt", isCopyDamaged, err)
		}
		require.Equal(t, "end of the log", s.log.GetState().End, end)
	}
}

// appendLog keeps the last batch that was appended in two parts.
type appendLog struct {
	Log
	batch []byte
}

func (l *appendLog) AppendSplit(head, tail []byte) error {
	l.batch = slices.Concat(head, tail)
	return l.Log.AppendSplit(head, tail)
}

func TestWritersChecksumCoversALargePayloadInItsBatch(t *testing.T) {
	for _, isDamaged := range []bool{false, true} {
		s := startTestSequencer(t)
		stored, _ := s.log.(*wal.Log)
		log := &appendLog{Log: s.log}
		s.log = log
		for _, recordBytes := range []int{100, minTailBytes} {
			payload := record.Payload(nil).AppendRecord(make([]byte, recordBytes))
			s.add(time.Now(), &record.Entry{Sequence: ids.Sequence(recordBytes), RecordCount: 1, Payload: payload}, payload.ComputeChecksum())
			require.Equal(t, "isBatchFull", s.isBatchFull(1<<30), recordBytes == minTailBytes)
		}
		if isDamaged {
			s.tail[100] ^= 1
		}
		require.NoError(t, s.seal(time.Now(), 1<<30))
		batch, err := record.Parse(log.batch)
		require.NoError(t, err)
		require.Equal(t, "end of the log", log.GetState().End, batch.End())
		require.Equal(t, "failure of Verify", batch.Verify() != nil, isDamaged)
		require.Equal(t, "ErrCorrupt from Flush", errors.Is(stored.Flush(), record.ErrCorrupt), isDamaged)
		require.Equal(t, "durability of the batch", stored.GetState().Durable == batch.End(), !isDamaged)
	}
}

func TestReplayInStepsRebuildsThePrimarysTable(t *testing.T) {
	s := startTestSequencer(t)
	var replay dedup.Replay
	for _, producerCount := range []int{500, 100, 900} {
		addProducers(t, s, producerCount)
		require.NoError(t, s.writeCheckpoint(appendEachMinute(t, s, time.Now(), 2*time.Hour))) // Expires them all.
		addProducers(t, s, producerCount/2)
		require.NoError(t, s.writeCheckpoint(time.Now()))
		addProducers(t, s, producerCount/4)
		require.NoError(t, replay.Advance(s.log.(*wal.Log)))
		require.Equal(t, "table", replay.GetTable(), s.producers)
	}
}

func TestCheckpointsTakeABoundedShareOfSmallSegments(t *testing.T) {
	s := startTestSequencer(t)
	addProducers(t, s, 1000)
	entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(make([]byte, 1<<10))}
	const appendCount = 1000
	for range appendCount {
		s.add(time.Now(), &entry, entry.Payload.ComputeChecksum())
		require.NoError(t, s.seal(time.Now(), 1<<10))
	}
	checkpointBytes := int64(len(s.log.(*wal.Log).ListSegments())-2) * s.checkpointBytes // The first is empty, and the last not yet followed by its log.
	if checkpointBytes == 0 || checkpointBytes > int64(s.end.Position)/5 {
		t.Errorf("checkpoints take %d of %d bytes, expected at most a fifth", checkpointBytes, s.end.Position)
	}
}

func TestBatchIsFullAtTheSegmentSize(t *testing.T) {
	const segmentBytes = 4 << 10
	s, payload := startTestSequencer(t), record.Payload(nil).AppendRecord(make([]byte, segmentBytes/4))
	for sequence := ids.Sequence(1); sequence <= 4; sequence++ {
		s.add(time.Now(), &record.Entry{Sequence: sequence, RecordCount: 1, Payload: payload}, payload.ComputeChecksum())
		require.Equal(t, "isBatchFull", s.isBatchFull(segmentBytes), sequence == 4)
	}
}
