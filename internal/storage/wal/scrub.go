package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

const digestReadBytes = 4 << 20

// Scrub verifies about maxBytes of the detached ranges and the durable log on disk, continuing where
// the last call stopped, and reports whether that completed a pass. Damage is no error:
// ListIntactRanges and GetDamage show it. A damaged index is rebuilt, from First on.
func (l *Log) Scrub(maxBytes int) (passComplete bool, err error) {
	l.scrubMutex.Lock()
	defer l.scrubMutex.Unlock()
	err = l.retryIfStale(func(view *snapshot) error {
		var buffer []byte
		l.scrubEnd = cmp.Or(l.scrubEnd, view.Stored.Position)
		for remainingBytes := max(maxBytes, 1); ; remainingBytes -= max(len(buffer), int(l.blockSize)) {
			run := view.selectRange(func(stored ids.Range) bool { return stored.End.Position > l.scrubPosition })
			if l.scrubGeneration != view.generation && l.scrubPosition > run.First.Position && len(run.segments) > 0 {
				// After a truncation, only a segment start is known to be a boundary.
				l.scrubPosition = run.findExtent(l.scrubPosition).start.Position
			}
			l.scrubGeneration, l.scrubPosition = view.generation, max(l.scrubPosition, run.First.Position)
			if passComplete = l.scrubPosition >= run.Stored.Position || l.scrubEnd > 0 && l.scrubPosition >= l.scrubEnd; passComplete || remainingBytes <= 0 {
				break
			}
			var err error
			if buffer, err = l.scrubNext(run, buffer[:0], remainingBytes); err != nil {
				return err
			}
		}
		if passComplete {
			l.scrubPosition, l.scrubEnd = 0, 0
		}
		return nil
	})
	if err == nil && passComplete {
		err = l.applyPendingIfIdle()
	}
	return passComplete, err
}

func (l *Log) scrubNext(view *snapshot, buffer []byte, maxBytes int) ([]byte, error) {
	source := view.findExtent(l.scrubPosition)
	buffer, err := l.readFromDisk(view, buffer, Range{l.scrubPosition, noLimit}, newReadLimit(maxBytes), l.readSegmentDirectly)
	if errors.Is(err, ErrDamaged) {
		if damaged, found := l.findDamage(l.scrubPosition); found {
			l.scrubPosition = damaged.To
			l.recheckDamage(view, source, damaged)
		}
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	l.clearDamage(view, l.scrubPosition, len(buffer))
	if l.scrubPosition += ids.Position(len(buffer)); l.scrubPosition == source.end.Position && !view.isDetached {
		err = l.restoreIndex(view, source)
	}
	return buffer, err
}

// recheckDamage forgets the beginning of a damaged range if that verifies now:
// a flush has stored its block again, or the read error was transient. It returns the end of that part.
func (l *Log) recheckDamage(view *snapshot, source extent, damaged Range) ids.Position {
	span := Range{max(damaged.From, source.start.Position), min(damaged.To, source.end.Position)}
	valid, err := fetchBatches(nil, span, newReadLimit(digestReadBytes), true, func(destination []byte, position ids.Position) error {
		return l.readSegmentDirectly(source.segment, destination, position)
	})
	if err != nil {
		return span.From
	}
	l.clearDamage(view, span.From, len(valid))
	return span.From + ids.Position(len(valid))
}

// recheckLastBlock reads the damaged ranges again that end in the last stored block of view.
// The next flush writes that block from memory, which corrects any bit that has flipped since the previous one.
func (l *Log) recheckLastBlock(view *snapshot) {
	if view.Stored.Position <= view.First.Position {
		return
	}
	source := view.findExtent(view.Stored.Position - 1)
	position := view.Stored.Position - ids.Position(source.getFileOffset(view.Stored.Position)%l.blockSize)
	for position < view.Stored.Position {
		from, to, isFound := l.GetDamageAfter(position)
		if !isFound || from >= view.Stored.Position {
			return
		}
		for previous := noLimit; from != previous && from < min(to, source.end.Position); {
			previous, from = from, l.recheckDamage(view, source, Range{from, to})
		}
		position = to
	}
}

// clearDamage records that byteCount bytes at from have verified on the device.
func (l *Log) clearDamage(view *snapshot, from ids.Position, byteCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.generation != view.generation {
		return
	}
	span := Range{from, from + ids.Position(byteCount)}
	if l.suspected = subtractRange(l.suspected, span); !l.termsInferred { // Otherwise only Repair restores the terms in span.
		l.forgetDamage(span)
	}
}

// restoreIndex stores the index of a segment again if it is unreadable.
func (l *Log) restoreIndex(view *snapshot, owner extent) error {
	if found, err := l.findIndex(owner); found != nil || err != nil {
		return err
	}
	rebuilt, err := l.checkSegment(view, owner)
	if err != nil {
		return err
	}
	if !l.flushMutex.TryLock() {
		return nil // A later pass stores it. Until then, a seek scans the segment.
	}
	defer l.flushMutex.Unlock()
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	current := l.getSnapshot()
	_, _, isDamaged := l.GetDamage()
	if isDamaged || current.failure != nil || current.generation != view.generation ||
		owner.start.Position < current.First.Position || owner.end.Position >= view.Stored.Position {
		return nil
	}
	err = l.overwriteSegment(owner.segment, rebuilt.encode(owner.end), owner.getFileOffset(owner.end.Position))
	return ignoreError(l.recordFailure(ignoreError(err, fs.ErrNotExist)), ErrNoSpace)
}

// Digest verifies [from, to), from disk as far as it is durable, and returns
// the checksum of its last batch. The chain makes that a digest of the whole
// log up to to. The digest of an empty range is zero.
func (l *Log) Digest(from, to ids.Position) (record.Checksum, error) {
	return l.DigestPaced(from, to, func(int) (int, error) { return 0, nil })
}

// DigestPaced is Digest, but before each read it calls pace with the size of the
// previous one. pace may block. If it returns a positive stepBytes, the read has
// about that size and reads nothing ahead.
func (l *Log) DigestPaced(from, to ids.Position, pace func(readBytes int) (stepBytes int, err error)) (record.Checksum, error) {
	if err := l.applyPendingIfIdle(); err != nil {
		return 0, err
	}
	var chain State
	var buffer []byte
	for position := from; position < to; position = chain.End.Position {
		stepBytes, err := pace(len(buffer))
		if err != nil {
			return 0, err
		}
		err = l.retryIfStale(func(view *snapshot) (err error) {
			if view = view.selectPosition(position); to > view.End.Position {
				return fmt.Errorf("%w: position %d is after the end %d", ErrOutOfRange, to, view.End.Position)
			}
			if stepBytes > 0 && position >= view.First.Position && position < view.Stored.Position {
				buffer, err = l.readFromDisk(view, buffer[:0], Range{position, to}, newReadLimit(stepBytes), l.readSegmentDirectly)
				return err
			}
			if position >= view.First.Position {
				if source := view.findExtent(position); position == from || position == source.start.Position {
					l.dropCache(source.segment)
				}
			}
			buffer, err = l.readBatches(view, buffer[:0], Range{position, to}, newReadLimit(digestReadBytes), view.Stored.Position)
			return err
		})
		if err != nil {
			return 0, err
		}
		for batch := range record.CheckedBatches(buffer) {
			if batch.Start.Position != from {
				if err := chain.checkSuccessor(batch.Header); err != nil {
					return 0, fmt.Errorf("%w: %w", ErrDamaged, err)
				}
			}
			chain.advance(batch.Header)
		}
	}
	return chain.LastChecksum, nil
}
