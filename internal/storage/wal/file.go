package wal

import (
	"errors"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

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

// writeSegment durably stores data at a position of a segment.
func (l *Log) writeSegment(target segment, data []byte, position ids.Position) error {
	return updateFile(l.fs, l.getPath(target), func(file vfs.File) error {
		_, err := file.WriteAt(data, target.getFileOffset(position))
		return markNoSpace(err)
	})
}

// readSegment fills destination from a position of a segment.
func (l *Log) readSegment(source segment, destination []byte, position ids.Position) error {
	file, err := l.fs.Open(l.getPath(source), vfs.ReadOnly)
	if err != nil {
		return err
	}
	return errors.Join(readPadded(file, destination, source.getFileOffset(position)), file.Close())
}

// readSegmentDirectly is readSegment without the page cache. It reads nothing
// ahead, so a slow sequential reader causes no bursts on the device.
func (l *Log) readSegmentDirectly(source segment, destination []byte, position ids.Position) error {
	file, err := l.fs.Open(l.getPath(source), vfs.Direct)
	if err != nil {
		return err
	}
	blocks, _ := directReadPool.Get().(*[]byte)
	defer directReadPool.Put(blocks)
	for offset := source.getFileOffset(position); err == nil && len(destination) > 0; {
		skippedBytes := offset % blockSize
		piece := (*blocks)[:min(roundUpToBlock(skippedBytes+int64(len(destination))), maxDirectReadBytes)]
		err = readPadded(file, piece, offset-skippedBytes)
		byteCount := copy(destination, piece[skippedBytes:])
		destination, offset = destination[byteCount:], offset+int64(byteCount)
	}
	return errors.Join(err, file.Close())
}

// maxDirectReadBytes holds the log of a replication frame at any alignment.
const maxDirectReadBytes = 512<<10 + blockSize

var directReadPool = sync.Pool{New: func() any { return new(allocateAligned(maxDirectReadBytes)) }}

// dropCache makes the next read of a segment come from the device. A failure
// is left for that read to report.
func (l *Log) dropCache(source segment) {
	if file, err := l.fs.Open(l.getPath(source), vfs.ReadOnly); err == nil {
		_ = errors.Join(file.DropCache(), file.Close())
	}
}

// readPadded fills destination, with zeros after the end of the file.
func readPadded(file vfs.File, destination []byte, offset int64) error {
	count, err := file.ReadAt(destination, offset)
	if errors.Is(err, io.EOF) {
		clear(destination[count:])
		return nil
	}
	return err
}

// isMediaError reports whether a read failed because the data is gone, as
// opposed to a cause such as a limit on open files.
func isMediaError(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, fs.ErrNotExist)
}

// copyRange copies byteCount bytes between files, or within one.
func copyRange(target vfs.File, targetOffset int64, source vfs.File, sourceOffset, byteCount int64) error {
	if byteCount <= 0 {
		return nil
	}
	_, err := io.CopyBuffer(io.NewOffsetWriter(target, targetOffset), io.NewSectionReader(source, sourceOffset, byteCount),
		make([]byte, min(byteCount, maxWriteBytes)))
	return markNoSpace(err)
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
