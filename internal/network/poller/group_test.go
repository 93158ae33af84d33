package poller

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// newLoadedGroup returns a function that spreads load over the pollers that have sockets, and returns the active count.
func newLoadedGroup(options Options) (offerLoad func(coreCount float64) int64) {
	now := time.Unix(1, 0)
	group := &Group{options: options, measuredSince: now}
	for index := range 8 {
		group.pollers = append(group.pollers, &poller{index: index})
	}
	group.activeCount.Store(1)
	return func(coreCount float64) int64 {
		for range 200 {
			now = now.Add(loadInterval + 1)
			loaded := map[*poller]bool{}
			for socketIndex := range uint64(64) {
				loaded[group.selectPoller(socketIndex)] = true
			}
			for p := range loaded {
				group.recordLoad(p, now, time.Duration(min(1, coreCount/float64(len(loaded)))*float64(loadInterval)), loadInterval)
			}
		}
		return group.activeCount.Load()
	}
}

func TestGroupGrowsWhenSaturatedAndShrinksToItsLoad(t *testing.T) {
	offerLoad := newLoadedGroup(Options{TargetShare: 0.55})
	require.Equal(t, "the pollers for 20 cores", offerLoad(20), 8)
	require.Equal(t, "the pollers for 1.5 cores", offerLoad(1.5), 3)
	require.Equal(t, "the pollers for 0.1 cores", offerLoad(0.1), 1)
}

func TestReservedPollerServesOtherSocketsOnlyUnderLightLoad(t *testing.T) {
	offerLoad := newLoadedGroup(Options{TargetShare: 0.55, IsFirstReserved: true})
	require.Equal(t, "the pollers for 0.5 cores", offerLoad(0.5), 1)
	require.Equal(t, "the pollers for 0.8 cores", offerLoad(0.8), 2)
	require.Equal(t, "the pollers for 20 cores", offerLoad(20), 8)
	require.Equal(t, "the pollers for 1.5 cores", offerLoad(1.5), 4)
	require.Equal(t, "the pollers for 0.5 cores again", offerLoad(0.5), 2)
	require.Equal(t, "the pollers for 0.1 cores", offerLoad(0.1), 1)
}

func TestPollerContinuesWithoutACallThatBlocks(t *testing.T) {
	var group atomic.Pointer[Group]
	var roundCount atomic.Int64
	var hasResumed atomic.Bool
	unblock := make(chan struct{})
	group.Store(startGroup(t, Options{PollerCount: 1, FinishRound: func(index int) {
		if roundCount.Add(1) == 1 {
			group.Load().CallBlocking(index, func() { <-unblock })
			hasResumed.Store(true)
		}
	}}))
	runRounds := func(count int64) {
		require.WaitUntil(t, testTimeout, "the poller has run more rounds", func() bool {
			group.Load().Wake(0)
			return roundCount.Load() >= count
		})
	}
	runRounds(3)
	close(unblock)
	runRounds(10)
	require.Equal(t, "whether the replaced goroutine has continued its round", hasResumed.Load(), false)
}

// A caller that found the poller blocked may be delayed until its descriptors are being closed.
func TestDelayedWakesMayOverlapTheClose(t *testing.T) {
	for range 2000 {
		p, err := newPoller(&Group{}, 0)
		require.NoError(t, err)
		var wakers sync.WaitGroup
		for range 3 {
			wakers.Go(func() {
				for range 50 {
					p.state.Store(stateBlocked)
					p.wake()
				}
			})
		}
		runtime.Gosched()
		p.close()
		wakers.Wait()
	}
}
