package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

var (
	// errStale reports that the snapshot of a read no longer describes the log.
	errStale = errors.New("the log changed during the read")
	// errInvalid reports bytes that are not the expected batch. The cause may be
	// damage, or a position inside a batch.
	errInvalid = errors.New("no valid batch")
)

// readLimit holds the arguments of ReadBounded.
type readLimit struct {
	maxBytes, maxBatchBytes int
	isPaced                 bool
	throttle                Throttle
}

func newReadLimit(maxBytes int) readLimit {
	return readLimit{maxBytes: maxBytes, maxBatchBytes: record.MaxBatchBytes}
}

// Read appends to buffer the whole batches of [from, min(to, End)), unflushed
// ones included: at least one if the range is not empty, and more while they
// fit in maxBytes. It may stop early at the end of a segment or before damage.
// Batches that come from disk are verified.
func (l *Log) Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error) {
	return l.ReadBounded(buffer, from, to, maxBytes, record.MaxBatchBytes)
}

// ReadBounded is Read, except that it returns a *LargeBatchError if the first
// batch is longer than both maxBytes and maxBatchBytes.
func (l *Log) ReadBounded(buffer []byte, from, to ids.Position, maxBytes, maxBatchBytes int) ([]byte, error) {
	return l.readRange(buffer, Range{from, to}, readLimit{maxBytes: maxBytes, maxBatchBytes: maxBatchBytes})
}

// ReadPaced is ReadBounded for a caller that has time to wait for the disk. It
// reads nothing ahead, which would queue megabytes before a flush. throttle may be nil.
func (l *Log) ReadPaced(buffer []byte, from, to ids.Position, maxBytes, maxBatchBytes int, throttle Throttle) ([]byte, error) {
	return l.readRange(buffer, Range{from, to}, readLimit{maxBytes: maxBytes, maxBatchBytes: maxBatchBytes, isPaced: true, throttle: throttle})
}

func (l *Log) readRange(buffer []byte, span Range, limit readLimit) (result []byte, err error) {
	// One view of the cache is consistent by itself, so this needs no lock.
	if cached := l.cache.published.Load(); span.From >= cached.start && span.From < min(span.To, cached.end) {
		result, err = fetchBatches(buffer, Range{span.From, min(span.To, cached.end)}, limit, false, cached.copyTo)
		if err == nil {
			return result, nil
		}
	}
	err = l.retryIfStale(func(view *snapshot) (err error) {
		view = view.selectPosition(span.From)
		result, err = l.readBatches(view, buffer, span, limit, view.cacheStart)
		return err
	})
	if err != nil {
		return buffer, err
	}
	return result, nil
}

// retryIfStale calls read until no truncation or repair overlapped it.
func (l *Log) retryIfStale(read func(*snapshot) error) error {
	for view := l.getSnapshot(); ; {
		if errors.Is(view.failure, ErrClosed) {
			return ErrClosed
		}
		err := read(&view)
		next := l.getSnapshot()
		if next.generation == view.generation && !errors.Is(err, errStale) {
			return err
		}
		view = next
	}
}

// readBatches reads from disk if the range starts before diskEnd, and
// otherwise from the cache.
func (l *Log) readBatches(view *snapshot, buffer []byte, span Range, limit readLimit, diskEnd ids.Position) ([]byte, error) {
	span.To = min(span.To, view.End.Position)
	switch {
	case span.From < view.First.Position:
		return nil, fmt.Errorf("%w: position %d is before the first retained position %d", ErrReleased, span.From, view.First.Position)
	case span.From > view.End.Position:
		return nil, fmt.Errorf("%w: position %d is after the end %d", ErrOutOfRange, span.From, view.End.Position)
	case span.From >= span.To:
		return buffer, nil
	case span.From < diskEnd && limit.isPaced:
		return l.readFromDisk(view, buffer, span, limit, func(source segment, destination []byte, position ids.Position) error {
			return runThrottled(limit.throttle, destination, 1, func(piece []byte, offset int) error {
				return l.readSegmentDirectly(source, piece, position+ids.Position(offset))
			})
		})
	case span.From < diskEnd:
		return l.readFromDisk(view, buffer, span, limit, l.readSegment)
	}
	result, err := fetchBatches(buffer, span, limit, false, l.copyFromCache)
	if errors.Is(err, errInvalid) {
		err = newBoundaryError(span)
	}
	return result, err
}

func newBoundaryError(span Range) error {
	return fmt.Errorf("%w: no batch starts at position %d and ends by %d", ErrOutOfRange, span.From, span.To)
}

func (l *Log) readFromDisk(view *snapshot, buffer []byte, span Range, limit readLimit,
	read func(segment, []byte, ids.Position) error,
) ([]byte, error) {
	source := view.findExtent(span.From)
	span.To = min(span.To, source.end.Position, view.Stored.Position)
	if err := l.checkKnownDamage(span.From); err != nil {
		return nil, err
	}
	result, err := fetchBatches(buffer, span, limit, true, func(destination []byte, position ids.Position) error {
		return read(source.segment, destination, position)
	})
	if errors.Is(err, errInvalid) || isMediaError(err) {
		var batch record.Batch
		if batch, err = l.diagnoseFailedRead(view, source, span); err != nil {
			return nil, err
		}
		if batch.Length > max(limit.maxBytes, limit.maxBatchBytes) {
			return nil, &LargeBatchError{Header: batch.Header}
		}
		result = append(buffer, batch.Bytes...) //nolint:gocritic // result extends the caller's buffer.
	}
	// A sequential reader that drops each segment at its end reuses the same pages.
	// Filling the page cache can be slower than the disk. See journal/seeding.md.
	if byteCount := len(result) - len(buffer); limit.maxBytes > indexInterval && span.From+ids.Position(byteCount) == source.end.Position {
		l.dropCache(source.segment)
	}
	return result, err
}

// fetchBatches appends to buffer the leading valid batches of span, whose
// bytes it gets from fetch. It returns errInvalid if there is none.
func fetchBatches(buffer []byte, span Range, limit readLimit, verify bool, fetch func([]byte, ids.Position) error) ([]byte, error) {
	start, spanBytes := len(buffer), int(span.To-span.From)
	extend := func(length int) error {
		fetchedBytes := len(buffer) - start
		buffer = slices.Grow(buffer, length-fetchedBytes)[:start+length]
		return fetch(buffer[start+fetchedBytes:], span.From+ids.Position(fetchedBytes))
	}
	if err := extend(min(spanBytes, max(limit.maxBytes, record.HeaderSize))); err != nil {
		return nil, err
	}
	first, err := record.ParseHeader(buffer[start:])
	if err != nil || first.Start.Position != span.From || first.Length > spanBytes {
		return nil, errInvalid
	}
	if first.Length > len(buffer)-start {
		if first.Length > limit.maxBatchBytes {
			return nil, &LargeBatchError{Header: first}
		}
		if err := extend(first.Length); err != nil {
			return nil, err
		}
	}
	valid := State{End: first.Start, LastChecksum: first.PreviousChecksum}
	for batch, err := range record.Batches(buffer[start:]) {
		if err != nil || valid.checkSuccessor(batch.Header) != nil || verify && batch.Verify() != nil {
			break
		}
		valid.End, valid.LastChecksum = batch.End(), batch.Checksum
	}
	if valid.End == first.Start {
		return nil, errInvalid
	}
	return buffer[:start+int(valid.End.Position-span.From)], nil
}
