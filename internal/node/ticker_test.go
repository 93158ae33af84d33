package node

import (
	"reflect"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/poller"
)

func (h *Host) countQueuedTicks() (tickCount int) {
	h.queue.mutex.Lock()
	defer h.queue.mutex.Unlock()
	for _, queued := range h.queue.events {
		name := runtime.FuncForPC(reflect.ValueOf(queued.run).Pointer()).Name()
		if strings.Contains(name, "startTicker") {
			tickCount++
		}
	}
	return tickCount
}

func TestLongRoundQueuesOneTick(t *testing.T) {
	host := startCluster(t, 1, func(*config.Node) {}, "main-1", "main-2")[0].Host
	hasStarted, mayEnd := make(chan struct{}), make(chan struct{})
	defer close(mayEnd)
	host.post(func(time.Time) {
		host.ticker.Reset(0)
		close(hasStarted)
		<-mayEnd
	})
	<-hasStarted
	time.Sleep(20 * poller.MaxBlockedTime) // The length of the round. A busy host can only make the test miss a second tick.
	if tickCount := host.countQueuedTicks(); tickCount > 1 {
		t.Errorf("%d ticks are queued, expected at most 1", tickCount)
	}
}
