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

// stagingPool keeps a few buffers outside its sync.Pool, which hides a buffer from the other processors and drops it after two
// garbage collections. Each miss allocates megabytes, and so causes the next collection. See journal/one-log-after-many.md.
type stagingPool struct {
	retained chan *[]byte
	overflow sync.Pool
}

var (
	smallStagingPool = stagingPool{retained: make(chan *[]byte, maxConcurrentWrites)}
	largeStagingPool = stagingPool{retained: make(chan *[]byte, maxConcurrentWrites)}
)

func selectStagingPool(size int64) *stagingPool {
	if size <= maxSmallStagingBytes {
		return &smallStagingPool
	}
	return &largeStagingPool
}

// takeBuffer returns nil if the pool is empty.
func (p *stagingPool) takeBuffer() (buffer *[]byte) {
	select {
	case buffer = <-p.retained:
	default:
		buffer, _ = p.overflow.Get().(*[]byte)
	}
	return buffer
}

func (p *stagingPool) returnBuffer(buffer *[]byte) {
	select {
	case p.retained <- buffer:
	default:
		p.overflow.Put(buffer)
	}
}

// resize returns size bytes with any content.
func (b *stagingBuffer) resize(size int64) []byte {
	if b.data == nil || int64(len(*b.data)) < size {
		b.release()
		b.data = selectStagingPool(size).takeBuffer()
	}
	if b.data == nil || int64(len(*b.data)) < size {
		b.data = new(allocateStaging(size))
	}
	return (*b.data)[:size]
}

func (b *stagingBuffer) release() {
	if b.data != nil {
		selectStagingPool(int64(len(*b.data))).returnBuffer(b.data)
		b.data = nil
	}
}
