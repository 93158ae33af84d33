package wal

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	maxSpareCount = 2
	// Writers whose mean flush is fastFlushBytes fill several segments between two steps of
	// Maintain, and released files come in bursts too. They get maxFastSpareCount.
	fastFlushBytes    = 2 << 20
	maxFastSpareCount = 6
	// Among many logs, one that fills a segment of at most maxShortSegmentBytes within maxShortSegmentTime recycles every
	// released file, up to maxDeletedFiles. The bandwidth of the disk bounds the number of such logs.
	maxShortSegmentBytes = 2 << 20
	maxShortSegmentTime  = 2 * time.Second
	// MaxDeletedBytes and maxDeletedFiles end the deletions of one step of Maintain.
	// Freeing blocks stalls the flushes of every file on the volume.
	MaxDeletedBytes = 2 << 20
	maxDeletedFiles = 64
)

// reclaimFiles reports whether it found a file to recycle or delete. After an error it goes on with the other files.
func (l *Log) reclaimFiles(view *snapshot) (found bool, failure error) {
	// With First in the manifest, deletions need no order and no directory sync.
	// On a full copy-on-write volume, only the ballast or the deletion of the spares makes space for this.
	if err := ignoreError(l.store.runWithBallast(func() error { return l.storeRetained(view) }), ErrNoSpace); err != nil {
		return false, err
	}
	l.requeueUndeletable()
	// A writer that takes each spare at once would otherwise have every file recycled, and the released ones would never become fewer.
	recycledCount := 0
	for fileCount, byteCount := 0, int64(0); fileCount < maxDeletedFiles && byteCount < MaxDeletedBytes; fileCount++ {
		if !l.selectDeletable() {
			break
		}
		var err error
		space := l.getSpace()
		file, remainingBytes, deletedBytes := space.unused[0], int64(0), int64(0)
		path := file.sparePath
		if file.isReleased() {
			path = l.getPath(file.segment)
		}
		if file.isRecyclable && max(len(space.spares), recycledCount) < l.getMaxSpareCount(view) &&
			space.volumeFreeBytes >= l.reserveBytes && file.size <= 2*max(view.predictFileBytes(), l.blockSize) {
			recycledCount++
			err = l.recycleFile(path)
		} else {
			deletedBytes, remainingBytes, err = l.deleteFileEnd(path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			deletedBytes, remainingBytes, err = file.size, 0, l.fs.Remove(path) // That needs no access to the file, and no space.
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			l.markFirstUndeletable(err)
			continue
		}
		l.updateFirstUnused(remainingBytes)
		found, byteCount = true, byteCount+deletedBytes
	}
	return found, l.findDeletionError()
}

// markFirstUndeletable moves the first unused file to the end of the queue, where it no longer counts as free space.
func (l *Log) markFirstUndeletable(err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := l.space.unused[0]
	l.space.unusedBytes -= file.size
	l.space.unused = append(l.space.unused[1:], unusedFile{segment: file.segment, sparePath: file.sparePath, deletionError: err})
}

// requeueUndeletable makes the first undeletable file due for another attempt.
func (l *Log) requeueUndeletable() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.space.unused, unusedFile.isUndeletable); index >= 0 {
		unused := l.space.unused
		unused[index].deletionError = nil
		unused[0], unused[index] = unused[index], unused[0]
	}
}

func (l *Log) findDeletionError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index := slices.IndexFunc(l.space.unused, unusedFile.isUndeletable); index >= 0 {
		return l.space.unused[index].deletionError
	}
	return nil
}

func (l *Log) getMaxSpareCount(view *snapshot) int {
	switch {
	case len(l.store.logs) > maxSmallStoreLogs && view.hasShortSegments():
		return maxDeletedFiles
	case !l.mayAddSpare():
		return 0
	case l.getSpace().meanFlushBytes >= fastFlushBytes:
		return maxFastSpareCount
	default:
		return maxSpareCount
	}
}

// hasShortSegments judges the last finished segment, by the times of its batches.
func (s *snapshot) hasShortSegments() bool {
	count := len(s.segments)
	return count >= 2 && s.predictFileBytes() <= maxShortSegmentBytes &&
		time.Duration(s.segments[count-1].previousUnixNano-s.segments[count-2].previousUnixNano).Abs() <= maxShortSegmentTime
}

// selectDeletable moves a file that recovery will not look for to the front of
// the queue of unused files, and reports whether there is one.
func (l *Log) selectDeletable() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	unused := l.space.unused
	index := slices.IndexFunc(unused, func(file unusedFile) bool {
		start := file.segment.start.Position
		return !file.isUndeletable() && (!file.isReleased() || start < l.manifest.first.start.Position && !l.manifest.isDetached(start))
	})
	if index > 0 {
		unused[0], unused[index] = unused[index], unused[0]
	}
	return index >= 0
}

// deleteFileEnd removes a small file, or MaxDeletedBytes of a large one.
func (l *Log) deleteFileEnd(path string) (deletedBytes, remainingBytes int64, err error) {
	file, err := l.fs.Open(path, vfs.ReadWrite)
	if err != nil {
		return 0, 0, err
	}
	size, err := file.GetSize()
	if remainingBytes = max(0, size-MaxDeletedBytes); err == nil && remainingBytes > 0 {
		err = file.Truncate(remainingBytes)
	} else if err == nil {
		err = l.fs.Remove(path)
	}
	return size - remainingBytes, remainingBytes, errors.Join(err, file.Close())
}

// updateFirstUnused records what remains of the first unused file. Only the
// holder of maintenanceMutex changes or removes an entry of that queue.
func (l *Log) updateFirstUnused(remainingBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	file := &l.space.unused[0]
	l.space.unusedBytes += remainingBytes - file.size
	file.size, file.isRecyclable = remainingBytes, false
	if remainingBytes == 0 {
		l.space.unused = l.space.unused[1:]
	}
}

func (l *Log) recycleFile(path string) error {
	sparePath := l.reserveSparePath()
	if err := l.fs.Rename(path, sparePath); err != nil {
		return err
	}
	err := l.addSpare(sparePath, 0)
	if err != nil {
		l.addGarbage(sparePath, 0)
	}
	return err
}

// computeMaxFileBytes returns the file size that a complete segment may keep.
func (l *Log) computeMaxFileBytes(segmentBytes int64) int64 {
	return roundUp(segmentBytes+segmentBytes/32+computeMaxIndexBytes(segmentBytes), l.blockSize)
}

// shrinkSegment frees the unused end of a file that was prepared for a longer segment.
func (l *Log) shrinkSegment(*snapshot) (found bool, err error) {
	l.mutex.Lock()
	if len(l.space.oversized) == 0 {
		l.mutex.Unlock()
		return false, nil
	}
	start := l.space.oversized[0]
	l.space.oversized = l.space.oversized[1:]
	isComplete := l.writer != nil && start < l.writer.start.Position
	l.mutex.Unlock()
	view := l.getSnapshot()
	if !isComplete || start < view.First.Position {
		return true, nil
	}
	target := view.findExtent(start)
	return true, updateFile(l.fs, l.getPath(target.segment), func(file vfs.File) error {
		size, err := file.GetSize()
		if err != nil {
			return err
		}
		return file.Truncate(min(size, l.computeMaxFileBytes(target.getFileOffset(target.end.Position))))
	})
}
