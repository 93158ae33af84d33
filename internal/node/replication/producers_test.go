package replication

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/dedup"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

func appendFirstSequence(t *testing.T, s *sequencer, now time.Time, producer ids.ProducerID) *wire.Append {
	payload := record.Payload(nil).AppendRecord(nil)
	s.add(now, &record.Entry{Producer: producer, Sequence: 1, RecordCount: 1, Payload: payload}, payload.ComputeChecksum())
	require.NoError(t, s.seal(now, 1<<30))
	return &wire.Append{Producer: producer, Sequence: 1, Checksum: payload.ComputeChecksum(), Payload: payload}
}

// appendEachMinute lets duration pass in the log, and returns its end.
func appendEachMinute(t *testing.T, s *sequencer, start time.Time, duration time.Duration) time.Time {
	for elapsed := time.Duration(0); elapsed <= duration; elapsed += time.Minute {
		appendFirstSequence(t, s, start.Add(elapsed), ids.ProducerID{})
	}
	return start.Add(duration)
}

func isKnownToSuccessor(t *testing.T, s *sequencer, retry *wire.Append) bool {
	var replay dedup.Replay
	require.NoError(t, replay.Advance(s.log.(*wal.Log)))
	_, _, isDuplicate := replay.GetTable().ClassifyAppend(retry)
	return isDuplicate
}

func TestClosedProducerLeavesTheTableOfASuccessor(t *testing.T) {
	s := startTestSequencer(t)
	closed := appendFirstSequence(t, s, time.Now(), ids.ProducerID{1})
	(&Node{primary: &primary{sequencer: s}}).ReleaseProducer(closed.Producer)
	live := appendFirstSequence(t, s, time.Now(), ids.ProducerID{2})
	require.Equal(t, "knowledge of the closed producer", isKnownToSuccessor(t, s, closed), false)
	require.Equal(t, "knowledge of the live producer", isKnownToSuccessor(t, s, live), true)
}

func TestProducerExpiresByIdleTimeAndNotByAStepOfTheClock(t *testing.T) {
	s, stepped := startTestSequencer(t), time.Now().Add(24*time.Hour)
	retry := appendFirstSequence(t, s, time.Now(), ids.ProducerID{1})
	require.NoError(t, s.writeCheckpoint(stepped))
	require.Equal(t, "knowledge of the producer after the step", isKnownToSuccessor(t, s, retry), true)
	require.NoError(t, s.writeCheckpoint(appendEachMinute(t, s, stepped, 61*time.Minute)))
	require.Equal(t, "knowledge of the producer after an idle hour", isKnownToSuccessor(t, s, retry), false)
}
