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

func TestSignalThatArrivesLateConfirmsNoBytesOfItsOwnCommit(t *testing.T) {
	var link Baseline
	scheduler, startedAt := NewScheduler(Network), time.Unix(1, 0)
	scheduler.ObserveCommit(startedAt, link.Observe(startedAt, time.Millisecond, 0))
	scheduler.Charge(startedAt, 4<<20)
	ackedAt := startedAt.Add(time.Millisecond)
	scheduler.ObserveCommit(ackedAt.Add(30*time.Microsecond), link.Observe(ackedAt, time.Millisecond, 0))
	require.Equal(t, "confirmed bytes", scheduler.backlog.confirmed.byteCount, 0)
}
