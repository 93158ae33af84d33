package node

import (
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/require"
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

func TestTicksOfARoundStopAtABudgetThatGrowsWithTheirWait(t *testing.T) {
	const dueCount = 10000 // Their ticks take many times minTickBudget.
	host := startCluster(t, 1, func(*config.Node) {}, "main-1", "main-2")[0].Host
	replica, remainingCounts := host.ListReplicas()[0], make(chan int, 2)
	host.post(func(now time.Time) {
		host.dueReplicas = append(slices.Repeat([]*Replica{replica}, dueCount), host.dueReplicas...)
		queuedCount := len(host.dueReplicas)
		host.waitingSince = time.Now().Add(time.Hour) // A pause of this thread cannot raise the budget.
		host.tickReplicas(now)
		remainingCounts <- dueCount - (queuedCount - len(host.dueReplicas))
		host.waitingSince = time.Now().Add(-time.Hour)
		host.tickReplicas(now)
		remainingCounts <- len(host.dueReplicas)
	})
	if remainingCount := <-remainingCounts; remainingCount <= 0 || remainingCount >= dueCount {
		t.Errorf("the least budget left %d of %d ticks, expected some but not all", remainingCount, dueCount)
	}
	require.Equal(t, "the ticks left after a long wait", <-remainingCounts, 0)
}
