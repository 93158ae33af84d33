package node

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestWaiterBehindSlowUploadsBlocksNoSmallerOneAndIsNotStarved(t *testing.T) {
	const largeBytes, smallBytes = 16_500_000, 256 << 10
	b := newUploadBudget(maxUploadBytes)
	large := enqueueAll(b, slices.Repeat([]int64{largeBytes}, 8)...)
	require.Equal(t, "the granted large uploads", len(*large), 7)
	for range 10 * largeBytes / smallBytes {
		require.Equal(t, "the granted small uploads", len(*enqueueAll(b, smallBytes)), 1)
		b.release(smallBytes)
	}
	heldCount := len(*enqueueAll(b, slices.Repeat([]int64{smallBytes}, 1000)...))
	b.release(largeBytes)
	for range heldCount {
		b.release(smallBytes)
	}
	require.Equal(t, "the granted large uploads after one has ended", len(*large), 8)
}
