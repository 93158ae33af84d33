package admission

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const largeBytes = 256 << 10

var startTime = time.Unix(1_000_000, 0)

func newProducer(number int) ids.ProducerID {
	return ids.ProducerID{byte(number), byte(number >> 8), 1}
}

func TestProducersGetEqualBytes(t *testing.T) {
	var queue Queue[int]
	sizes, servedBytes := []int{largeBytes, largeBytes / 8}, []int{0, 0}
	for index, size := range sizes {
		for range 64 {
			queue.Push(startTime, newProducer(index), index, size, true)
		}
	}
	for range 45 {
		index := queue.Pop(startTime)
		servedBytes[index] += sizes[index]
	}
	require.Equal(t, "bytes of the second producer", servedBytes[1], servedBytes[0])
}

func TestSmallAppendOvertakesRetriesOfLargeOnes(t *testing.T) {
	var queue Queue[int]
	now := startTime
	for range 100 {
		for number := range 300 {
			queue.Push(now, newProducer(number), number, largeBytes, true)
		}
		queue.Push(now, newProducer(300), 300, 100, true)
		require.Equal(t, "the first producer", queue.Pop(now), 300)
		for range 10 {
			queue.Pop(now)
		}
		now = now.Add(MaxWait)
		require.Equal(t, "expired appends", len(queue.TakeExpired(now)), 290)
	}
}

func TestRetriedLargeAppendIsNotStarved(t *testing.T) {
	var queue Queue[bool]
	for now := startTime; now.Before(startTime.Add(time.Minute)); {
		queue.Push(now, newProducer(0), true, 16<<20, true)
		for range 8 {
			queue.Push(now, ids.ProducerID{}, false, largeBytes, true)
			if queue.Pop(now) {
				return
			}
		}
		now = now.Add(MaxWait)
		queue.TakeExpired(now)
	}
	t.Fatal("the large append was refused for a minute")
}

func TestExpiryTakesLaterAppendsOfItsProducerAndSparesUnrefusableOnes(t *testing.T) {
	var queue Queue[string]
	queue.Push(startTime, newProducer(0), "receiver", largeBytes, false)
	queue.Push(startTime, newProducer(1), "first", largeBytes, true)
	later := startTime.Add(MaxWait / 2)
	queue.Push(later, newProducer(2), "other", largeBytes, true)
	queue.Push(later, newProducer(1), "second", largeBytes, true)
	require.Equal(t, "appends that have expired early", len(queue.TakeExpired(later)), 0)
	require.Equal(t, "expired appends", fmt.Sprint(queue.TakeExpired(startTime.Add(MaxWait))), "[first second]")
	require.Equal(t, "queued bytes", queue.GetBytes(), 2*largeBytes)
	require.Equal(t, "remaining appends", fmt.Sprint(queue.TakeAll()), "[receiver other]")
}
