package wal

import (
	"errors"
	"path/filepath"
	"strconv"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// space tracks the files that hold no retained log. The log's mutex guards it.
type space struct {
	// spares are open files that will become segments, next one first.
	spares          []*writableFile
	nextSpareNumber int
	// unused is the queue of files to recycle or delete.
	unused      []unusedFile
	unusedBytes int64
	// oversized holds the starts of complete segments with much unused space.
	oversized []ids.Position
	// volumeFreeBytes is the volume's free space and the ballast at the last refresh, less
	// what the unflushed logs had yet to allocate.
	volumeFreeBytes int64
	// maxAppendedBytes is the value of Store.appendedBytes at which GetFreeBytes returns 0.
	maxAppendedBytes int64
	// hasLargerLog is true if another log of the store had more bytes at the last refresh.
	hasLargerLog bool
	share        spaceShare
	// isWriteRefused is set from a flush that got ErrNoSpace until one succeeds. A quota or
	// a lack of inodes does not show in the volume's free bytes.
	isWriteRefused bool
	// meanFlushBytes is an exponential moving average.
	meanFlushBytes int64
}

// unusedFile is a released segment, or a file with a spare's name that must
// not become a segment.
type unusedFile struct {
	segment   segment
	sparePath string
	// size is an estimate.
	size         int64
	isRecyclable bool
	// deletionError is the result of the last attempt to delete it.
	deletionError error
}

func (f unusedFile) isUndeletable() bool { return f.deletionError != nil }

func (f unusedFile) isReleased() bool { return f.sparePath == "" }

func (s *space) addUnused(file unusedFile) {
	s.unused = append(s.unused, file)
	s.unusedBytes += file.size
}

func (l *Log) recordWrite(byteCount int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.meanFlushBytes += (byteCount - l.space.meanFlushBytes) / 8
}

// GetFreeBytes estimates, without I/O, how many more bytes can be appended
// before the volume is down to its reserve, or the log has used its spaceShare. Spares and
// released files count as free. Writes should be refused unless the result is positive.
func (l *Log) GetFreeBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getFreeBytesLocked()
}

func (l *Log) getFreeBytesLocked() int64 {
	return l.space.share.limitFreeBytes(int64(l.state.End.Position-l.state.First.Position), l.getUnsharedFreeBytesLocked())
}

// getUnsharedFreeBytesLocked is what the log could append if it left no space to the others.
func (l *Log) getUnsharedFreeBytesLocked() int64 {
	freeBytes := l.space.maxAppendedBytes - l.store.appendedBytes.Load()
	if l.space.isWriteRefused {
		return min(0, freeBytes)
	}
	return freeBytes
}

// HasLargerLog reports whether the volume is full for all logs, and another takes more of it, so that it is the one to shorten.
func (l *Log) HasLargerLog() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.space.hasLargerLog && l.getUnsharedFreeBytesLocked() <= 0
}

func (l *Log) getSpace() space {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.space
}

// refreshSpace counts only the unflushed log and the spares of logs.
func (s *Store) refreshSpace(logs []*Log) error {
	// What Append and Flush consume during the call is counted twice rather than not at all.
	stored, headroomBytes := make([]ids.Position, len(logs)), make([]int64, len(logs))
	sizes, maxSize := make([]ids.Position, len(logs)), ids.Position(0)
	for index, l := range logs {
		state := l.GetState()
		stored[index], sizes[index] = state.Stored.Position, state.End.Position-state.First.Position
		maxSize = max(maxSize, sizes[index])
	}
	volumeFreeBytes, err := s.fs.GetFreeBytes(s.directory)
	if err != nil {
		return err
	}
	volumeFreeBytes += s.ballast.getAllocatedBytes() + s.metadata.growthBytes.Load()
	appendedBytes, reclaimableBytes := s.appendedBytes.Load(), int64(0)
	for index, l := range logs {
		headroom, reclaimable := l.measureSpace(stored[index])
		headroomBytes[index] = max(0, headroom) // No other log can use it.
		volumeFreeBytes, reclaimableBytes = volumeFreeBytes+min(0, headroom), reclaimableBytes+reclaimable
	}
	freeBytes := volumeFreeBytes + reclaimableBytes - s.reserveBytes
	marginBytes := getMarginBytes(freeBytes, sizes)
	for index, l := range logs {
		l.mutex.Lock()
		l.space.share.refresh(int64(sizes[index]), freeBytes+headroomBytes[index], marginBytes, s.recentAppends.recentBytes)
		l.space.volumeFreeBytes, l.space.hasLargerLog = volumeFreeBytes, sizes[index] < maxSize
		l.space.maxAppendedBytes = appendedBytes + freeBytes + headroomBytes[index]
		l.mutex.Unlock()
	}
	return nil
}

// measureSpace returns what the last segment's file has allocated beyond the log after stored, which
// is negative if that log exceeds it, and the size of the spares and unused files.
func (l *Log) measureSpace(stored ids.Position) (headroomBytes, reclaimableBytes int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	headroomBytes = min(0, int64(max(stored, l.state.First.Position))-int64(l.state.End.Position))
	if l.writer != nil {
		headroomBytes += max(0, l.writer.file.getUsedBytes()-max(0, l.writer.getFileOffset(l.state.Stored.Position)))
	}
	for _, spare := range l.space.spares {
		reclaimableBytes += spare.getUsedBytes()
	}
	return headroomBytes, reclaimableBytes + l.space.unusedBytes
}

func (l *Log) getSparePath(number int) string {
	return filepath.Join(l.directory, sparePrefix+strconv.Itoa(number))
}

func (l *Log) reserveSparePath() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.nextSpareNumber++
	return l.getSparePath(l.space.nextSpareNumber - 1)
}

// addSpare opens or creates the file at path as a spare, with at least minBytes allocated.
func (l *Log) addSpare(path string, minBytes int64) error {
	if err := l.resumeFiles(); err != nil {
		return err
	}
	file, err := l.openWritable(path, vfs.Create)
	if err != nil {
		return err
	}
	file.allocate(minBytes)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.spares = append(l.space.spares, file)
	return nil
}

// takeSpare creates a file if Maintain has not prepared one.
func (l *Log) takeSpare() (*writableFile, error) {
	l.mutex.Lock()
	if len(l.space.spares) == 0 {
		l.mutex.Unlock()
		return l.openWritable(l.reserveSparePath(), vfs.Create)
	}
	defer l.mutex.Unlock()
	spare := l.space.spares[0]
	l.space.spares = l.space.spares[1:]
	return spare, nil
}

func (l *Log) discardSpares() (err error) {
	if err := l.resumeFiles(); err != nil {
		return err
	}
	l.mutex.Lock()
	spares := l.space.spares
	l.space.spares = nil
	l.mutex.Unlock()
	for _, spare := range spares {
		l.addGarbage(spare.path, spare.getUsedBytes())
		err = errors.Join(err, spare.Close())
	}
	return err
}

func (l *Log) addGarbage(path string, size int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.space.addUnused(unusedFile{sparePath: path, size: size})
}

// forgetReleased is for a caller that removes the released files itself.
func (l *Log) forgetReleased() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	files := l.space.unused
	l.space.unused, l.space.unusedBytes = nil, 0
	for _, file := range files {
		if !file.isReleased() {
			l.space.addUnused(file)
		}
	}
}
