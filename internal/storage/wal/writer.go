package wal

import (
	"errors"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// maxWriteBytes bounds one write. See journal/flush-path.md.
	maxWriteBytes = 4 << 20
	// maxUnthrottledBytes is the flush that is too small to consult a Throttle.
	maxUnthrottledBytes = 256 << 10
)

func roundUp(size, unit int64) int64 { return (size + unit - 1) / unit * unit }

// writableFile is a spare or the last segment.
type writableFile struct {
	vfs.File
	// path is where the file was opened, before any rename.
	path string
	// size is the end of what has been written. The file may be allocated up to allocatedBytes.
	size, allocatedBytes atomic.Int64
}

// openWritable adds mode, which is zero or vfs.Create, to the flags for writing.
func (l *Log) openWritable(path string, mode vfs.Mode) (*writableFile, error) {
	file, err := l.fs.Open(path, vfs.ReadWrite|vfs.Direct|mode)
	if err != nil {
		return nil, markNoSpace(err)
	}
	size, err := file.GetSize()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	opened := &writableFile{File: file, path: path}
	opened.size.Store(size)
	return opened, nil
}

func (f *writableFile) write(data []byte, offset int64) error {
	if _, err := f.WriteAt(data, offset); err != nil {
		return markNoSpace(err)
	}
	for size, end := f.size.Load(), offset+int64(len(data)); size < end && !f.size.CompareAndSwap(size, end); {
		size = f.size.Load()
	}
	return nil
}

// allocate is only advice: a write allocates what the file system could not.
func (f *writableFile) allocate(size int64) {
	if size > f.getUsedBytes() {
		f.allocatedBytes.Store(size) // A failed call may have allocated a part.
		_ = f.Allocate(size)
	}
}

// getUsedBytes returns the file's share of the volume.
func (f *writableFile) getUsedBytes() int64 { return max(f.size.Load(), f.allocatedBytes.Load()) }

// segmentWriter appends to the last segment on disk. flushMutex guards it.
type segmentWriter struct {
	segment
	// path is kept because formatting it would cost a flush as much as checking it.
	path string
	file *writableFile
	// end is the durable end of the segment.
	end ids.Position
	// partialBlock holds the bytes from the last block boundary to end.
	partialBlock []byte
	// writtenEnd, if it is after end, is the block boundary up to which WriteBehind has written.
	writtenEnd ids.Position
	// attemptedEnd is beyond every batch that a write may have stored.
	attemptedEnd ids.Position
	// staleEnd, if it is after end, is the end of bytes that eraseStale must erase.
	staleEnd ids.Position
	// hasIndex is set while the segment's index is stored at end.
	hasIndex bool
}

// resumeWriter makes Flush continue a segment that is durable up to end.
func (l *Log) resumeWriter(last segment, end, staleEnd ids.Position) error {
	path := l.getPath(last)
	file, err := l.openWritable(path, vfs.Create)
	if err != nil {
		return err
	}
	next := &segmentWriter{
		segment: last, path: path, file: file, end: end, attemptedEnd: end, staleEnd: staleEnd,
		partialBlock: make([]byte, last.getFileOffset(end)%l.blockSize),
	}
	if err := l.readPatched(last, next.partialBlock, next.getTail().offset, vfs.ReadOnly, l.readForRewrite); err != nil {
		return errors.Join(err, file.Close())
	}
	return l.replaceWriter(next)
}

// readForRewrite is vfs.ReadPadded for bytes that are written back. Zeros may replace them only if the disk can read other blocks.
func (l *Log) readForRewrite(file vfs.File, destination []byte, offset int64) error {
	err := vfs.ReadPadded(file, destination, offset)
	if vfs.IsUnreadable(err) {
		if outage := vfs.CheckReads(l.fs, l.directory); outage != nil {
			return errors.New(outage.Error()) // With its cause, it would count as an unreadable block.
		}
	}
	return err
}

// getTail returns the partial block as a patch.
func (w *segmentWriter) getTail() patch {
	return patch{w.segment, w.getFileOffset(w.end) - int64(len(w.partialBlock)), w.partialBlock}
}

// eraseStale zeroes the batches after the writer's end, in the segment and in
// the doublewrite file. They could otherwise chain to a batch that is appended again.
func (l *Log) eraseStale(w *segmentWriter) error {
	if w.staleEnd <= w.end {
		return nil
	}
	tail := w.getTail()
	if err := l.stageBytes(tail); err != nil {
		return err
	}
	block := vfs.AllocateAligned(roundUp(int64(len(tail.data)), l.blockSize))
	copy(block, tail.data)
	if err := w.file.write(block, tail.offset); err != nil {
		return err
	}
	zerosEnd := roundUp(min(w.file.size.Load(), w.getFileOffset(w.staleEnd)), l.blockSize)
	if err := writeZeros(w.file, tail.offset+int64(len(block)), zerosEnd); err != nil {
		return err
	}
	if err := w.file.Sync(); err != nil {
		return err
	}
	w.staleEnd = 0
	l.setPending(patch{})
	return nil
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
// by trailer. The writer advances only on success. See doublewrite.go.
func (l *Log) writeDurably(w *segmentWriter, end ids.Position, trailer []byte) error {
	write, err := l.planWrite(w, end, trailer)
	if err != nil {
		return err
	}
	if write.mustStagePrefix && trailer == nil && end-w.end <= maxPatchBytes && (l.throttle == nil || end-w.end <= maxUnthrottledBytes) &&
		l.hasSpaceForPatch(int64(end-w.end)) {
		// Without space for the doublewrite file to grow, the segment may have some.
		if err := l.writeToDoublewrite(w, end); !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	partialBlock, err := l.writeToSegment(write)
	if err == nil {
		err = w.file.Sync()
	}
	if err != nil {
		return err
	}
	w.end, w.partialBlock, w.hasIndex = end, append(w.partialBlock[:0], partialBlock...), trailer != nil
	l.setPending(patch{})
	return nil
}

// planWrite finds out where the segment's file must be continued, and with which durable bytes.
func (l *Log) planWrite(w *segmentWriter, end ids.Position, trailer []byte) (segmentWrite, error) {
	write := segmentWrite{writer: w, start: max(w.end, w.writtenEnd), end: end, trailer: trailer}
	if err := l.eraseStale(w); err != nil {
		return write, err
	}
	w.attemptedEnd, w.hasIndex = max(w.attemptedEnd, end), false
	l.recordWrite(int64(end - write.start))
	switch tail := w.getTail(); {
	case write.start > w.end:
	case l.pending.segment == w.segment && l.pending.getEnd() == tail.getEnd() && l.pending.offset%l.blockSize == 0 && l.pending.data != nil:
		write.prefix = l.pending.data
	default:
		// An empty prefix is staged too, for its flush mark.
		write.prefix, write.mustStagePrefix = tail.data, w.end > w.start.Position
		return write, l.applyPending()
	}
	return write, nil
}

func (l *Log) writeToDoublewrite(w *segmentWriter, end ids.Position) error {
	tail := w.getTail()
	err := l.stagePatch(w.segment, tail.offset, len(tail.data)+int(end-w.end), func(data []byte) error {
		return l.copyFromCache(data[copy(data, tail.data):], w.end)
	})
	if err == nil {
		w.end, w.partialBlock = end, append(w.partialBlock[:0], l.getPartialBlock(l.pending.data)...)
	}
	return err
}

// getPartialBlock returns what follows the last whole block of data.
func (l *Log) getPartialBlock(data []byte) []byte { return data[len(data)-len(data)%int(l.blockSize):] }
