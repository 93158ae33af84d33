package wal

import (
	"cmp"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// A flush without a Throttle has up to maxConcurrentWrites of maxConcurrentWriteBytes in
// progress, so that the device works while others are copied. See journal/bulk-throughput.md.
const (
	maxConcurrentWrites     = 4
	maxConcurrentWriteBytes = 2 << 20
)

// RunConcurrently is the Options.RunTasks of a log that need not be deterministic.
func RunConcurrently(tasks []func()) {
	var running sync.WaitGroup
	for _, task := range tasks[1:] {
		running.Go(task)
	}
	tasks[0]()
	running.Wait()
}

func runInTurn(tasks []func()) {
	for _, task := range tasks {
		task()
	}
}

// segmentWrite is what one flush stores in a segment: prefix, the cached log
// from start up to end, and trailer.
type segmentWrite struct {
	writer *segmentWriter
	// prefix holds the bytes from a block boundary to start.
	prefix     []byte
	start, end ids.Position
	trailer    []byte
	// mustStagePrefix is set if the doublewrite file lacks prefix, which is durable.
	mustStagePrefix bool
}

// writeToSegment does not sync. It returns what writePiece does for the last piece.
func (l *Log) writeToSegment(write segmentWrite) (partialBlock []byte, err error) {
	if l.throttle == nil && write.end-write.start > maxConcurrentWriteBytes {
		return l.writeConcurrently(write)
	}
	for piece, isLast := (Range{To: write.start}), false; !isLast && err == nil; isLast = piece.To == write.end {
		piece = l.selectPiece(&write, piece.To, maxWriteBytes)
		partialBlock, err = l.writePiece(&write, piece, &l.staging[0])
	}
	return partialBlock, err
}

// selectPiece returns the log from start that one write takes, once the throttle allows
// it. Only the last piece ends inside a block, so no two share one.
func (l *Log) selectPiece(write *segmentWrite, start ids.Position, maxBytes int) Range {
	partialBytes := int(write.writer.getFileOffset(start) % l.blockSize)
	byteCount := min(partialBytes+int(write.end-start), maxBytes)
	if l.throttle != nil {
		if grantedBytes := l.throttle.AcquireBytes(byteCount); grantedBytes < byteCount {
			byteCount = grantedBytes - grantedBytes%int(l.blockSize)
		}
	}
	return Range{start, start + ids.Position(byteCount-partialBytes)}
}

func (l *Log) writeConcurrently(write segmentWrite) (partialBlock []byte, err error) {
	var pieces []Range
	for start := write.start; start < write.end; start = pieces[len(pieces)-1].To {
		pieces = append(pieces, l.selectPiece(&write, start, maxConcurrentWriteBytes))
	}
	tasks := make([]func(), min(len(pieces), maxConcurrentWrites))
	failures := make([]error, len(tasks))
	var takenCount atomic.Int64
	takenCount.Store(int64(len(tasks)))
	for task := range tasks {
		tasks[task] = func() {
			for index := task; index < len(pieces) && failures[task] == nil; index = int(takenCount.Add(1) - 1) {
				var block []byte
				if block, failures[task] = l.writePiece(&write, pieces[index], &l.staging[task]); index == len(pieces)-1 {
					partialBlock = block
				}
			}
		}
	}
	l.runTasks(tasks)
	for _, failure := range failures {
		if failure != nil && !errors.Is(failure, ErrNoSpace) {
			return nil, failure // It is final, and must not pass for a full volume.
		}
	}
	return partialBlock, cmp.Or(failures...)
}

// writePiece returns the log that follows the piece's last whole block, in the memory of buffer.
func (l *Log) writePiece(write *segmentWrite, piece Range, buffer *stagingBuffer) (partialBlock []byte, err error) {
	w := write.writer
	var prefix, trailer []byte
	if piece.From == write.start {
		// Only this piece overwrites durable bytes, so the others need not wait for their copy.
		if prefix = write.prefix; write.mustStagePrefix {
			if err := l.stageBytes(w.getTail()); err != nil {
				return nil, err
			}
		}
	}
	if piece.To == write.end {
		trailer = write.trailer
	}
	length := len(prefix) + int(piece.To-piece.From)
	staging := buffer.resize(roundUp(int64(length+len(trailer)), l.blockSize))
	if err := l.copyFromCache(staging[copy(staging, prefix):length], piece.From); err != nil {
		return nil, err
	}
	clear(staging[length+copy(staging[length:], trailer):])
	if l.throttle != nil {
		defer func(startedAt time.Time) { l.throttle.ObserveOperation(len(staging), time.Since(startedAt)) }(time.Now())
	}
	return l.getPartialBlock(staging[:length]), w.file.write(staging, w.getFileOffset(piece.From)-int64(len(prefix)))
}
