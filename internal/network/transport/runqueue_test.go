package transport

import (
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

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
