package main

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func newTimedJob(name string, seconds, coreCount int) *job {
	return &job{name: name, expectedDuration: time.Duration(seconds) * time.Second, coreDemand: float64(coreCount)}
}

// simulateQueue returns the second at which each job starts. It fails the test if a core is reserved twice.
func simulateQueue(t *testing.T, coreCount int, hasFreeSpace bool, jobs ...*job) map[string]int {
	startSeconds := map[string]int{}
	synctest.Test(t, func(t *testing.T) {
		var cores []int
		for core := range coreCount {
			cores = append(cores, core)
		}
		var mutex sync.Mutex
		reservedCounts, startedAt := map[int]int{}, time.Now()
		runQueue(t.Context(), jobs, newPool(cores), func() bool { return hasFreeSpace }, func(next *job, group []int) {
			reservedCount := (&coreGroup{cores: group}).countReservedShares(next)
			mutex.Lock()
			defer mutex.Unlock()
			reservedCounts[group[0]] += reservedCount
			_, hasStarted := startSeconds[next.name]
			if hasStarted || reservedCounts[group[0]] > len(group)*sharesPerCore || len(group) < min(coreCount, minGroupSize) {
				t.Errorf("%s starts on %v with %d shares reserved; it has started before: %t", next.name, group, reservedCounts[group[0]], hasStarted)
			}
			startSeconds[next.name] = int(time.Since(startedAt).Seconds())
			mutex.Unlock()
			time.Sleep(next.expectedDuration)
			mutex.Lock()
			reservedCounts[group[0]] -= reservedCount
		})
	})
	return startSeconds
}

func TestQueueRunsEachJobOnceOnAnyNumberOfCores(t *testing.T) {
	for _, coreCount := range []int{1, 2, 5, 8, 15, 32, 33} {
		var jobs []*job
		for index := range 200 {
			jobs = append(jobs, newTimedJob(fmt.Sprint(index), index%37, index%11))
		}
		require.Equal(t, "the number of jobs that started", len(simulateQueue(t, coreCount, true, jobs...)), 200)
	}
}

func TestQueueStartsTheLongestJobFirst(t *testing.T) {
	actual := simulateQueue(t, 2, true, newTimedJob("short", 1, 1), newTimedJob("long", 9, 1), newTimedJob("medium", 5, 1))
	require.Equal(t, "the start times", actual, map[string]int{"long": 0, "medium": 0, "short": 5})
}

func TestSmallJobsPassAWideJobButDoNotStarveIt(t *testing.T) {
	actual := simulateQueue(t, 16, true, newTimedJob("first", 30, 7), newTimedJob("second", 20, 4), newTimedJob("wide", 19, 8),
		newTimedJob("a", 18, 1), newTimedJob("b", 17, 1))
	require.Equal(t, "the start times", actual, map[string]int{"first": 0, "second": 0, "a": 0, "b": 18, "wide": 20})
}

func TestQueueRunsOneJobAtATimeOnAFullDisk(t *testing.T) {
	actual := simulateQueue(t, 32, false, newTimedJob("first", 3, 1), newTimedJob("second", 2, 1))
	require.Equal(t, "the start times", actual, map[string]int{"first": 0, "second": 3})
}
