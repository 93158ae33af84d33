package transport

import (
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/pki/pkitest"
)

func TestBurstOfHTTPResponsesLeavesTheProcessorToOtherGoroutines(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const requestCount, yieldCount = 200, 5
	var arrived, finished sync.WaitGroup
	var answeredCount atomic.Int64
	committed := make(chan struct{})
	server := newTestServer(t, pkitest.NewAuthority(t))
	server.HTTP = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		arrived.Done()
		<-committed
		_ = http.NewResponseController(writer).Flush()
		answeredCount.Add(1)
	})
	client := server.start(t).newDialer(pki.RoleWriter, "app").NewHTTPClient()
	arrived.Add(requestCount)
	for range requestCount {
		finished.Go(func() { server.getHTTP(t, client) })
	}
	arrived.Wait()
	close(committed)
	// Like a probe, this goroutine passes through the run queue a few times.
	for range yieldCount {
		runtime.Gosched()
	}
	if actual := answeredCount.Load(); actual > requestCount/4 {
		t.Errorf("%d of %d responses were written during %d passes through the run queue, expected at most a quarter", actual, requestCount, yieldCount)
	}
	finished.Wait()
}

func TestSlowPassesLeaveOneSlotAndFastOnesRestoreAll(t *testing.T) {
	limiter := newRunQueueLimiter()
	var removedCount int64
	for range 2 * cap(limiter.slots) {
		removedCount += 1 - limiter.recordPass(2*targetQueueDelay)
	}
	require.Equal(t, "removed slots", removedCount, int64(cap(limiter.slots)-1))
	for range fastPassCount * cap(limiter.slots) {
		removedCount += 1 - limiter.recordPass(0)
	}
	require.Equal(t, "removed slots after fast passes", removedCount, 0)
}
