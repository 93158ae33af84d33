package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
)

// writePaced returns the number of pieces, and their total time, of 32 pieces' worth of log that is spread over 64 ms.
func writePaced(ctx context.Context, writeTime time.Duration) (pieceCount int, duration time.Duration) {
	pacer := &writePacer{ctx: ctx, disk: traffic.NewLimiters().Disk, request: &replication.DiskRequest{ByteCount: 32 * pieceBytes, Spread: 64 * time.Millisecond}, startedAt: time.Now()}
	for ; pacer.writtenBytes < pacer.request.ByteCount; pieceCount++ {
		byteCount := pacer.AcquireWrite(int(pacer.request.ByteCount - pacer.writtenBytes))
		time.Sleep(writeTime)
		pacer.ObserveWrite(byteCount, writeTime)
	}
	return pieceCount, time.Since(pacer.startedAt)
}

func TestPacingSpreadsAFlushButNeverLimitsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pieceCount, duration := writePaced(t.Context(), time.Millisecond)
		require.Equal(t, "the pieces on a fast disk", pieceCount, 32)
		require.Equal(t, "their time", duration, 63*time.Millisecond)

		pieceCount, duration = writePaced(t.Context(), 16*time.Millisecond)
		require.Equal(t, "the pieces on a slow disk", pieceCount, 5)
		require.Equal(t, "their time", duration, 80*time.Millisecond)

		awaited, stopYielding := context.WithCancel(t.Context())
		stopYielding()
		pieceCount, _ = writePaced(awaited, time.Millisecond)
		require.Equal(t, "the pieces of a flush that something waits for", pieceCount, 1)
	})
}
