package receiver

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

func TestStreamEndsWhenAnAppendIsPendingForTheStallTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		defer local.Close()
		go func() { _, _ = io.Copy(io.Discard, remote) }()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		s := &stream{conn: local, reports: newReporter(nil), serverTimeout: new(atomic.Int64), cancelAppends: cancel, shared: new(sharedState)}
		s.serverTimeout.Store(int64(pgserver.DefaultServerTimeout))
		s.pendingCount.Store(1)
		startTime := time.Now()
		s.reportPeriodically(ctx, logStallTimeout)
		require.Equal(t, "the duration of the stream", time.Since(startTime), logStallTimeout)
		require.ErrorContains(t, *s.logFailure.Load(), "the log has saved no WAL for 5s")
	})
}
