package wal

import (
	"runtime"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestStagingBufferSurvivesGarbageCollections(t *testing.T) {
	pool := stagingPool{retained: make(chan *[]byte, 1)}
	require.Equal(t, "the empty pool has no buffer", pool.takeBuffer() == nil, true)
	first, second := new(allocateStaging(1)), new(allocateStaging(1))
	pool.returnBuffer(first)
	pool.returnBuffer(second)
	runtime.GC()
	runtime.GC()
	require.Equal(t, "the first buffer is retained", pool.takeBuffer() == first, true)
	require.Equal(t, "the buffer is returned twice", pool.takeBuffer() == first, false)
}
