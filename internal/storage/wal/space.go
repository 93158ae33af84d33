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
	// volumeFreeBytes is the volume's free space at the last refresh, less
	// what the unflushed log had yet to allocate.
	volumeFreeBytes int64
	// appendableBytes is the result of GetFreeBytes.
	appendableBytes int64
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
}

func (f unusedFile) isReleased() bool { return f.sparePath == "" }

func (s *space) addUnused(file unusedFile) {
	s.unused = append(s.unused, file)
	s.unusedBytes += file.size
}

func (s *space) recordFlush(byteCount int64) { s.meanFlushBytes += (byteCount - s.meanFlushBytes) / 8 }

// GetFreeBytes estimates, without I/O, how many more bytes can be appended
// before the volume is down to its reserve. Spares and released files count as
// free. Writes should be refused unless the result is positive.
func (l *Log) GetFreeBytes() int64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.space.appendableBytes
}

func (l *Log) getSpace() space {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.space
}

func (l *Log) refreshSpace() error {
	// What Flush consumes during the call is counted twice rather than not at all.
	durable := l.GetState().Stored.Position
	volumeFreeBytes, err := l.fs.GetFreeBytes(l.directory)
	if err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	headroomBytes := -int64(l.state.End.Position - max(durable, l.state.First.Position))
	if l.writer != nil {
		headroomBytes += max(0, l.writer.file.getUsedBytes()-max(0, l.writer.getFileOffset(l.state.Stored.Position)))
	}
	l.space.volumeFreeBytes = volumeFreeBytes + min(0, headroomBytes)
	l.space.appendableBytes = volumeFreeBytes + headroomBytes + l.space.unusedBytes - l.reserveBytes
	for _, spare := range l.space.spares {
		l.space.appendableBytes += spare.getUsedBytes()
	}
	return nil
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
