package node

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// enqueueAll returns the sizes in the order in which they are granted.
func enqueueAll(b *budget, byteCounts ...int64) *[]int64 {
	var granted []int64
	for _, byteCount := range byteCounts {
		b.enqueue(byteCount, func(isGranted bool) {
			if isGranted {
				granted = append(granted, byteCount)
			}
		})
	}
	return &granted
}

func TestSmallAppendNeverQueuesBehindLargeOnes(t *testing.T) {
	const largeBytes, writerCount = 16<<20 + appendOverheadBytes, 64
	b := newBudget(maxUnsavedBytes)
	enqueueAll(b, slices.Repeat([]int64{largeBytes}, writerCount)...)
	for range 10 * writerCount {
		require.Equal(t, "the large appends in progress", b.usedBytes.Load()/largeBytes, 1)
		require.Equal(t, "the granted small appends", len(*enqueueAll(b, 100)), 1)
		b.release(100)
		b.release(largeBytes)
		enqueueAll(b, largeBytes)
	}
	for range writerCount {
		b.release(largeBytes)
	}
	require.Equal(t, "the used bytes", b.usedBytes.Load(), 0)
}

func TestLargeAppendIsNotStarvedBySmallerOnes(t *testing.T) {
	const smallBytes, writerCount = 64 << 10, 3000
	b := newBudget(maxUnsavedBytes)
	enqueueAll(b, slices.Repeat([]int64{smallBytes}, writerCount)...)
	large := enqueueAll(b, record.MaxPayloadBytes)
	// Its fair share has arrived once every other writer has had as many bytes.
	for range 3 * writerCount * record.MaxPayloadBytes / smallBytes {
		if b.release(smallBytes); len(*large) > 0 {
			return
		}
		enqueueAll(b, smallBytes)
	}
	t.Fatal("the large append was not granted")
}
