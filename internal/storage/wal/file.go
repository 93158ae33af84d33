package wal

import (
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// ignoreError returns nil if err matches ignored, and otherwise err.
func ignoreError(err, ignored error) error {
	if errors.Is(err, ignored) {
		return nil
	}
	return err
}

// updateFile opens or creates a file, applies update, and syncs it.
func updateFile(fileSystem vfs.FS, path string, update func(vfs.File) error) error {
	file, err := fileSystem.Open(path, vfs.ReadWrite|vfs.Create)
	if err != nil {
		return markNoSpace(err)
	}
	if err = update(file); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// syncAndDropCache makes later reads of a file, if it exists, return only durable
// bytes. After a failed sync the kernel keeps pages that it will never store.
func (s *settings) syncAndDropCache(path string) error {
	file, err := s.fs.Open(path, vfs.ReadOnly)
	if err != nil {
		return ignoreError(err, fs.ErrNotExist)
	}
	return errors.Join(file.Sync(), file.DropCache(), file.Close())
}

// readSegment fills destination from a position of a segment.
func (l *Log) readSegment(source segment, destination []byte, position ids.Position) error {
	return l.readFileRange(source, destination, source.getFileOffset(position))
}

// readFileRange is readSegment for an offset of the segment's file.
func (l *Log) readFileRange(source segment, destination []byte, offset int64) error {
	return l.readPatched(source, destination, offset, vfs.ReadOnly, vfs.ReadPadded)
}

// readSegmentDirectly is readSegment without the page cache. It reads nothing
// ahead, so a slow sequential reader causes no bursts on the device.
func (l *Log) readSegmentDirectly(source segment, destination []byte, position ids.Position) error {
	return l.readPatched(source, destination, source.getFileOffset(position), vfs.Direct, l.readUnaligned)
}

// readPatched includes the pending patch in what it reads. An unreadable block
// reads as zeros, which the checksums of its batches reveal.
func (l *Log) readPatched(source segment, destination []byte, offset int64, mode vfs.Mode, read func(vfs.File, []byte, int64) error) error {
	pending, path := l.copyPending(source, offset, offset+int64(len(destination))), l.getPath(source)
	file, err := l.fs.Open(path, mode)
	if err != nil {
		return err
	}
	if err = read(file, destination, offset); vfs.IsUnreadable(err) {
		_, err = vfs.SalvageRange(l.fs, path, destination, offset)
	}
	pending.applyTo(destination, offset)
	return errors.Join(err, file.Close())
}

// readUnaligned reads any range of a file that was opened with vfs.Direct.
func (l *Log) readUnaligned(file vfs.File, destination []byte, offset int64) (err error) {
	blocks, _ := directReadPool.Get().(*[]byte)
	defer directReadPool.Put(blocks)
	for err == nil && len(destination) > 0 {
		skippedBytes := offset % l.blockSize
		piece := (*blocks)[:min(roundUp(skippedBytes+int64(len(destination)), l.blockSize), maxDirectReadBytes)]
		err = vfs.ReadPadded(file, piece, offset-skippedBytes)
		byteCount := copy(destination, piece[skippedBytes:])
		destination, offset = destination[byteCount:], offset+int64(byteCount)
	}
	return err
}

// maxDirectReadBytes holds the log of a replication frame at any alignment.
const maxDirectReadBytes = 512<<10 + vfs.MaxBlockSize

var directReadPool = sync.Pool{New: func() any { return new(vfs.AllocateAligned(maxDirectReadBytes)) }}

// dropCache makes the next read of a segment come from the device. A failure
// is left for that read to report.
func (l *Log) dropCache(source segment) {
	if file, err := l.fs.Open(l.getPath(source), vfs.ReadOnly); err == nil {
		_ = errors.Join(file.DropCache(), file.Close())
	}
}

// isMediaError reports whether a read failed because the data is gone, as
// opposed to a cause such as a limit on open files.
func isMediaError(err error) bool {
	return vfs.IsUnreadable(err) || errors.Is(err, fs.ErrNotExist)
}

// copySegment writes span of source to target.
func (l *Log) copySegment(target io.Writer, source segment, span Range) error {
	buffer := make([]byte, min(span.To-span.From, maxWriteBytes))
	for position := span.From; position < span.To; position += ids.Position(len(buffer)) {
		piece := buffer[:min(len(buffer), int(span.To-position))]
		if err := l.readSegment(source, piece, position); err != nil {
			return err
		}
		if _, err := target.Write(piece); err != nil {
			return markNoSpace(err)
		}
	}
	return nil
}

// writeZeros overwrites [from, to) of a file.
func writeZeros(file vfs.File, from, to int64) error {
	for zeros := getZeros(); from < to; from += int64(len(zeros)) {
		if _, err := file.WriteAt(zeros[:min(to-from, int64(len(zeros)))], from); err != nil {
			return markNoSpace(err)
		}
	}
	return nil
}

var getZeros = sync.OnceValue(func() []byte { return allocateStaging(maxWriteBytes)[:maxWriteBytes] })
