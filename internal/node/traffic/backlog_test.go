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

// After a suspend of the machine, the replicas' clock is ahead of time.Now.
func TestLimiterComparesASignalWithChargesOnTheSameClock(t *testing.T) {
	var link Baseline
	now := time.Now().Add(time.Hour)
	limiter := newLimiter(Network, func() time.Time { return now })
	limiter.ObserveCommit(link.Observe(now, time.Millisecond, 0))
	limiter.Charge(1000)
	now = now.Add(10 * time.Millisecond)
	limiter.Charge(4 << 20)
	now = now.Add(time.Millisecond)
	limiter.ObserveCommit(link.Observe(now, time.Millisecond, 0))
	require.Equal(t, "confirmed bytes", limiter.scheduler.backlog.confirmed.byteCount, 1000)
}
