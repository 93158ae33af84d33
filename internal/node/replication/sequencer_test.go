package replication

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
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
