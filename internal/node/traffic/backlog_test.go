package traffic

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestCommitConfirmsNoBytesThatEnteredAfterItBegan(t *testing.T) {
	var queue backlog
	startedAt, rate := time.Unix(1, 0), newCapacity(initialBytesPerSecond)
	queue.add(startedAt.Add(-time.Millisecond), 1000, &rate)
	queue.add(startedAt.Add(-chargeResolution/2), 100, &rate)
	queue.add(startedAt, 2<<20, &rate)
	queue.confirm(startedAt, 0, 0, &rate)
	require.Equal(t, "confirmed bytes", queue.confirmed.byteCount, 1000)
}
