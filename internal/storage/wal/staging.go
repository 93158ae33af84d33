package wal

import (
	"errors"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	maxSmallStagingBytes = 64 << 10
	hugePageSize         = 2 << 20
)

// allocateStaging returns at least size bytes for direct writes. A large buffer asks for huge
// pages: a write then takes a few entries of the device's queue instead of one for each 4 KiB,
// and leaves room for others. See journal/flush-path.md.
func allocateStaging(size int64) []byte {
	if size <= maxSmallStagingBytes {
		return vfs.AllocateAligned(maxSmallStagingBytes)
	}
	size = roundUp(size, hugePageSize)
	buffer := make([]byte, size+hugePageSize)
	buffer = buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%hugePageSize:][:size:size]
	// Only advice. Pages that the heap has used before are dropped, so that they return as huge ones.
	_ = errors.Join(unix.Madvise(buffer, unix.MADV_HUGEPAGE), unix.Madvise(buffer, unix.MADV_DONTNEED))
	return buffer
}

// stagingBuffer borrows its memory for one flush, so that memory grows with the flushes in progress and not with the logs.
type stagingBuffer struct{ data *[]byte }

var smallStagingPool, largeStagingPool sync.Pool

func selectStagingPool(size int64) *sync.Pool {
	if size <= maxSmallStagingBytes {
		return &smallStagingPool
	}
	return &largeStagingPool
}

// resize returns size bytes with any content.
func (b *stagingBuffer) resize(size int64) []byte {
	if b.data == nil || int64(len(*b.data)) < size {
		b.release()
		b.data, _ = selectStagingPool(size).Get().(*[]byte)
	}
	if b.data == nil || int64(len(*b.data)) < size {
		b.data = new(allocateStaging(size))
	}
	return (*b.data)[:size]
}

func (b *stagingBuffer) release() {
	if b.data != nil {
		selectStagingPool(int64(len(*b.data))).Put(b.data)
		b.data = nil
	}
}
