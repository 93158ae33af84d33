package wal

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Flush stores in the segments everything that was appended before the call. After
// ErrNoSpace it can be repeated. Any other error is final: every later write
// returns it, and the process should exit.
func (l *Log) Flush() error { return l.FlushThrottled(nil) }

// Throttle schedules reads or writes that should yield to other users of the device.
type Throttle interface {
	// AcquireBytes blocks until the next operation may start. It returns maxBytes, or a smaller
	// size of at least vfs.MaxBlockSize.
	AcquireBytes(maxBytes int) int
	ObserveOperation(byteCount int, duration time.Duration)
}

// runThrottled calls operate with each piece of data that throttle grants, and its offset in data. Each
// but the last is a multiple of alignment. throttle may be nil.
func runThrottled(throttle Throttle, data []byte, alignment int, operate func(piece []byte, offset int) error) (err error) {
	if throttle == nil {
		return operate(data, 0)
	}
	for offset := 0; offset < len(data) && err == nil; {
		piece := data[offset:]
		if byteCount := throttle.AcquireBytes(len(piece)); byteCount < len(piece) {
			piece = piece[:byteCount-byteCount%alignment]
		}
		startedAt := time.Now()
		err = operate(piece, offset)
		throttle.ObserveOperation(len(piece), time.Since(startedAt))
		offset += len(piece)
	}
	return err
}

// FlushThrottled is Flush. It takes the device's full bandwidth only if throttle is nil.
func (l *Log) FlushThrottled(throttle Throttle) error { return l.runWriter(throttle, l.flushLocked) }

// WriteBehind writes the whole blocks that the next Flush would, but syncs them only at the end of a
// segment. A device serves small writes as the log arrives with less delay to the journal than one
// large write later. Its errors are those of Flush. See journal/commit-path.md.
func (l *Log) WriteBehind(throttle Throttle) error { return l.runWriter(throttle, l.writeBehindLocked) }

func (l *Log) runWriter(throttle Throttle, write func() error) error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if err := cmp.Or(l.resumeFiles(), l.fenceStalePages()); err != nil {
		return err
	}
	l.throttle = throttle
	defer l.finishWriting()
	err := write()
	if state := l.GetState(); errors.Is(err, ErrNoSpace) && state.Terms.FindTermBefore(state.Durable.Position) != state.Terms.LastTerm() {
		err = l.store.runWithBallast(write) // Reads wait for the start of a term.
	}
	if errors.Is(err, ErrNoSpace) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.space.isWriteRefused = l.state.Stored != l.state.End
	}
	return err
}

func (l *Log) finishWriting() {
	l.throttle = nil
	for index := range l.staging {
		l.staging[index].release()
	}
}

func (l *Log) writeBehindLocked() error {
	view, w := l.getSnapshot(), l.writer
	if view.failure != nil || w == nil || w.start != view.LastCheckpoint {
		return l.flushLocked()
	}
	end := view.End.Position - ids.Position(w.getFileOffset(view.End.Position)%l.blockSize)
	if end <= max(w.end, w.writtenEnd) {
		return nil
	}
	write, err := l.planWrite(w, end, nil)
	if err == nil {
		_, err = l.writeToSegment(write)
	}
	if err != nil {
		return l.recordFailure(fmt.Errorf("write the log at position %d: %w", write.start, err))
	}
	w.writtenEnd = end
	return nil
}

func (l *Log) flushLocked() error {
	usedBytes := l.store.journal.usedBytes.Load()
	view := l.getSnapshot()
	if view.failure != nil {
		return view.failure
	}
	if err := l.verifyUnflushed(view.Stored.Position, view.End.Position); err != nil {
		return l.recordFailure(fmt.Errorf("log is damaged in memory: %w", err))
	}
	for durable := view.Stored; durable != view.End; {
		target := view.findExtent(durable.Position)
		if err := l.flushSegment(target, target.end != view.End); err != nil {
			return l.recordFailure(fmt.Errorf("flush the log at position %d: %w", durable.Position, err))
		}
		if err := l.checkWrittenFiles(); err != nil {
			return err
		}
		if durable == view.Stored { // Before the segment counts as finished, from when its damage can be recorded as a loss.
			l.recheckLastBlock(&view)
		}
		if target.end == view.End {
			l.storedMark = view.getEndMark()
		}
		if err := l.advanceStored(target.end); err != nil {
			return err
		}
		durable = target.end
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.journal.unstoredSince = max(l.journal.unstoredSince, usedBytes)
	return nil
}

// verifyUnflushed verifies the batches in [position, end), up to the last one from AppendSplit.
func (l *Log) verifyUnflushed(position, end ids.Position) error {
	l.mutex.Lock()
	cached, end := l.cache.cacheView, min(end, l.unverifiedEnd)
	l.mutex.Unlock()
	for position < end {
		var encoded [record.HeaderSize]byte
		if err := cached.copyTo(encoded[:], position); err != nil {
			return err
		}
		header, err := record.ParseHeader(encoded[:])
		if err != nil {
			return err
		}
		var digest record.Digest
		if err := cached.visit(position, header.Length, digest.Add); err != nil {
			return err
		}
		if actual := digest.GetChecksum(); actual != header.Checksum {
			return fmt.Errorf("%w: checksum at position %d is %08x, expected %08x", record.ErrCorrupt, position, actual, header.Checksum)
		}
		position += ids.Position(header.Length)
	}
	return nil
}

// flushSegment makes target durable, with its index if isComplete.
func (l *Log) flushSegment(target extent, isComplete bool) error {
	var trailer []byte
	if isComplete {
		trailer = l.encodeIndex(target.start, target.end)
	}
	if l.writer != nil && l.writer.segment == target.segment {
		return l.writeDurably(l.writer, target.end.Position, trailer)
	}
	if l.writer != nil && !l.writer.hasIndex {
		if err := l.writeDurably(l.writer, target.start.Position, l.encodeIndex(l.writer.start, target.start)); err != nil {
			return err
		}
	}
	if l.writer != nil {
		if err := l.checkWrittenFiles(); err != nil {
			return err
		}
	}
	return l.createSegment(target, trailer)
}

func (l *Log) encodeIndex(start, end ids.Point) []byte {
	l.mutex.Lock()
	complete := *l.findOpenIndex(start)
	l.mutex.Unlock()
	return complete.encode(end)
}

// createSegment fills a spare with the start of a segment, and only then gives
// it the segment's name.
func (l *Log) createSegment(target extent, trailer []byte) error {
	if err := l.checkDirectory(); err != nil {
		return err
	}
	// A patch or a flush mark of a truncated segment must not apply to a new or adopted one with its name.
	isTruncated := func(s segment) bool { return l.writer == nil || s.start.Position >= target.start.Position }
	if d := &l.doublewrite; len(d.stored.data) > 0 && isTruncated(d.stored.segment) || d.mark.end.Position > 0 && isTruncated(d.mark.segment) {
		if err := l.stageBytes(patch{}); err != nil {
			return err
		}
	}
	file, err := l.takeSpare()
	if err != nil {
		return err
	}
	l.allocateForBulk(file)
	next := &segmentWriter{segment: target.segment, path: l.getPath(target.segment), file: file, end: target.start.Position}
	if err = l.writeDurably(next, target.end.Position, trailer); err == nil {
		err = markNoSpace(l.fs.Rename(file.path, next.path))
	}
	if err != nil {
		// The file holds batches at their own positions, so it is no spare.
		l.addGarbage(file.path, file.getUsedBytes())
		return errors.Join(err, file.Close())
	}
	previous := l.writer
	if err := errors.Join(l.replaceWriter(next), l.fs.SyncDirectory(l.directory)); err != nil {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous != nil && previous.file.getUsedBytes() > l.computeMaxFileBytes(previous.getFileOffset(previous.end)) {
		l.space.oversized = append(l.space.oversized, previous.start.Position)
	}
	for l.indexes[0].points[0] != target.start {
		l.indexes = l.indexes[1:]
	}
	return nil
}

// bulkFlushBytes is the mean size from which flushes count as large.
const bulkFlushBytes = 128 << 10

// allocateForBulk gives a new segment its predicted length if the flushes are
// large. Such writes are almost twice as fast if they need not extend the file.
// See journal/bulk-throughput.md.
func (l *Log) allocateForBulk(file *writableFile) {
	view, space := l.getSnapshot(), l.getSpace()
	size := roundUp(view.predictFileBytes(), l.blockSize)
	if space.meanFlushBytes >= bulkFlushBytes && file.getUsedBytes() < size-size/64 && space.volumeFreeBytes-size >= l.reserveBytes {
		file.allocate(size)
	}
}

func (l *Log) advanceStored(durable ids.Point) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	if l.state.Stored = durable; durable.Position > l.state.Durable.Position {
		l.state.Durable, l.durableMark = durable, l.storedMark
	}
	l.cache.evict(durable.Position)
	l.space.isWriteRefused = false
	return nil
}
