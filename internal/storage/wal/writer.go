package wal

import (
	"errors"
	"sync"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	blockSize = vfs.DirectAlignment
	// maxWriteBytes bounds one write, because a small flush on the same device
	// waits behind it. See journal/flush-path.md.
	maxWriteBytes = 256 << 10
	// maxUrgentWriteBytes replaces it for a flush that a commit waits for.
	maxUrgentWriteBytes = 4 << 20

	maxSmallStagingBytes = 64 << 10
	hugePageSize         = 2 << 20
)

func roundUpToBlock(size int64) int64 { return (size + blockSize - 1) / blockSize * blockSize }

// allocateAligned returns size bytes whose address is a multiple of blockSize.
func allocateAligned(size int64) []byte {
	buffer := make([]byte, size+blockSize)
	address := int64(uintptr(unsafe.Pointer(unsafe.SliceData(buffer))) % blockSize)
	return buffer[roundUpToBlock(address)-address:][:size:size]
}

// allocateStaging returns at least size bytes for direct writes. A large buffer asks for huge
// pages: a write then takes a few entries of the device's queue instead of one for each 4 KiB,
// and leaves room for others. See journal/flush-path.md.
func allocateStaging(size int64) []byte {
	if size <= maxSmallStagingBytes {
		return allocateAligned(maxSmallStagingBytes)
	}
	size = (size + hugePageSize - 1) / hugePageSize * hugePageSize
	buffer := make([]byte, size+hugePageSize)
	buffer = buffer[-uintptr(unsafe.Pointer(unsafe.SliceData(buffer)))%hugePageSize:][:size:size]
	// Only advice. Pages that the heap has used before are dropped, so that they return as huge ones.
	_ = errors.Join(unix.Madvise(buffer, unix.MADV_HUGEPAGE), unix.Madvise(buffer, unix.MADV_DONTNEED))
	return buffer
}

// writableFile is a spare or the last segment. Maintain extends it with zeros
// while Flush writes to it.
type writableFile struct {
	vfs.File
	// filler is the same file, opened again for extend. Linux reports a failed
	// writeback once to each open file, so a sync through File could take the
	// report that a concurrent flush needs.
	filler vfs.File
	// path is where the file was opened, before any rename.
	path string
	// growthMutex is held by every write that goes past size, and by Close.
	growthMutex sync.Mutex
	size        atomic.Int64
	closed      bool
}

func (l *Log) openWritable(path string) (*writableFile, error) {
	file, err := l.fs.Open(path, vfs.ReadWrite|vfs.Create|vfs.Direct)
	if err != nil {
		return nil, markNoSpace(err)
	}
	size, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	filler, err := l.fs.Open(path, vfs.ReadWrite|vfs.Direct)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &writableFile{File: file, filler: filler, path: path}
	opened.size.Store(size)
	return opened, nil
}

func (f *writableFile) write(data []byte, offset int64) error {
	if offset+int64(len(data)) <= f.size.Load() {
		_, err := f.WriteAt(data, offset)
		return markNoSpace(err)
	}
	f.growthMutex.Lock()
	defer f.growthMutex.Unlock()
	if _, err := f.WriteAt(data, offset); err != nil {
		return markNoSpace(err)
	}
	f.size.Store(max(f.size.Load(), offset+int64(len(data))))
	return nil
}

// extend appends byteCount zeros, a multiple of blockSize, and syncs them.
func (f *writableFile) extend(byteCount int64) error {
	f.growthMutex.Lock()
	defer f.growthMutex.Unlock()
	if f.closed {
		return nil
	}
	from := roundUpToBlock(f.size.Load())
	if err := writeZeros(f.filler, from, from+byteCount); err != nil {
		return err
	}
	if err := f.filler.Sync(); err != nil {
		return err
	}
	f.size.Store(from + byteCount)
	return nil
}

func (f *writableFile) Close() error {
	f.growthMutex.Lock()
	defer f.growthMutex.Unlock()
	f.closed = true
	return errors.Join(f.File.Close(), f.filler.Close())
}

// segmentWriter appends to the last segment on disk. flushMutex guards it.
type segmentWriter struct {
	segment
	file *writableFile
	// end is the durable end of the segment.
	end ids.Position
	// partialBlock holds the bytes from the last block boundary to end.
	partialBlock []byte
	// attemptedEnd is beyond every batch that a write may have stored.
	attemptedEnd ids.Position
	// hasIndex is set while the segment's index is stored at end.
	hasIndex bool
}

// resumeWriter makes Flush continue a segment that is durable up to end.
func (l *Log) resumeWriter(last segment, end, attemptedEnd ids.Position) error {
	partialBlock := make([]byte, last.getFileOffset(end)%blockSize)
	if err := l.readSegment(last, partialBlock, end-ids.Position(len(partialBlock))); err != nil {
		return err
	}
	file, err := l.openWritable(l.getPath(last))
	if err != nil {
		return err
	}
	return l.replaceWriter(&segmentWriter{last, file, end, partialBlock, attemptedEnd, false})
}

func (l *Log) replaceWriter(next *segmentWriter) error {
	l.mutex.Lock()
	previous := l.writer
	l.writer = next
	l.mutex.Unlock()
	if previous == nil {
		return nil
	}
	return previous.file.Close()
}

// writeDurably stores the cached log from the writer's end up to end, followed
// by trailer. The writer advances only on success.
func (l *Log) writeDurably(w *segmentWriter, end ids.Position, trailer []byte) error {
	w.attemptedEnd = max(w.attemptedEnd, end)
	prefix, maxBytes := w.partialBlock, maxWriteBytes
	if l.isUrgent.Load() {
		maxBytes = maxUrgentWriteBytes
	}
	for position, isLast := w.end, false; !isLast; {
		count := min(int(end-position), maxBytes-len(prefix))
		isLast = position+ids.Position(count) == end
		length := len(prefix) + count
		staging := l.getStaging(roundUpToBlock(int64(length + len(trailer))))
		if err := l.copyFromCache(staging[copy(staging, prefix):length], position); err != nil {
			return err
		}
		if isLast {
			clear(staging[length+copy(staging[length:], trailer):])
		} else {
			staging = staging[:length]
		}
		if err := w.file.write(staging, w.getFileOffset(position)-int64(len(prefix))); err != nil {
			return err
		}
		position, prefix = position+ids.Position(count), staging[length-length%blockSize:length]
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.end, w.partialBlock = end, append(w.partialBlock[:0], prefix...)
	return nil
}

func (l *Log) getStaging(size int64) []byte {
	if size > int64(len(l.staging)) {
		l.staging = allocateStaging(size)
	}
	return l.staging[:size]
}
