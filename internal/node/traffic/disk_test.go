package traffic

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPieceTakesAboutPieceTimeOnAnyDisk(t *testing.T) {
	var meter pieceMeter
	now := time.Unix(1, 0)
	for _, bytesPerSecond := range []float64{3e9, 120e6, 1e9} {
		const latency = 50 * time.Microsecond
		getTransferTime := func(byteCount int) time.Duration {
			return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
		}
		for end := now.Add(time.Second); now.Before(end); {
			byteCount := meter.selectPiece(64 << 20)
			now = now.Add(latency + getTransferTime(byteCount))
			meter.observe(now, byteCount, latency+getTransferTime(byteCount))
		}
		if duration := getTransferTime(meter.selectPiece(64 << 20)); duration < pieceTime || duration > pieceTime+getTransferTime(minPieceBytes) {
			t.Errorf("at %g bytes a second a piece takes %v, expected %v and at most the smallest piece more", bytesPerSecond, duration, pieceTime)
		}
	}
}

func TestExclusiveOperationsRunOneAtATime(t *testing.T) {
	scheduler, now := NewScheduler(Disk), time.Unix(1, 0)
	scheduler.ObservePeerCommit(now)
	for range 3 {
		scheduler.Submit(now, &Request{Class: ClassBackfill, ByteCount: 1 << 20, IsExclusive: true})
	}
	measureWait := func() time.Duration {
		startedAt := now
		for request, retryAt := scheduler.TakeGrant(now); request == nil; request, retryAt = scheduler.TakeGrant(now) {
			now = retryAt
		}
		return now.Sub(startedAt)
	}
	require.Equal(t, "wait of the first", measureWait(), 0)
	require.Equal(t, "wait behind one that hangs", measureWait(), maxStarvation)
	scheduler.FinishOperation(now, ClassBackfill, 1<<20)
	require.Equal(t, "rest beside the commits of a peer", measureWait(), time.Second<<20/maxSharedBytesPerSecond-2*targetDelay)
	scheduler.FinishOperation(now, ClassScrub, 1<<20)
	scheduler.Submit(now, &Request{Class: ClassScrub, ByteCount: 1 << 20, IsExclusive: true})
	require.Equal(t, "rest after a verification", measureWait(), time.Second<<20/maxSharedScrubBytesPerSecond)
}

func TestThrottleSplitsOperationsOnlyBesideCommits(t *testing.T) {
	limiters := NewLimiters(time.Now)
	throttle := limiters.NewReadThrottle(t.Context(), ClassRead)
	require.Equal(t, "read of a quiet disk", throttle.AcquireBytes(1<<20), 1<<20)
	limiters.Disk.ObservePeerCommit()
	require.Equal(t, "first read beside commits", throttle.AcquireBytes(1<<20), minPieceBytes)
	require.Equal(t, "write of a writer that is behind", StoreThrottle{limiters, 1 << 19}.AcquireBytes(1<<20), 1<<19)
}
