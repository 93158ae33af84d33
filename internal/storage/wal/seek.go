package wal

import (
	"errors"
	"fmt"
	"sort"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Seek returns the start of the batch that holds offset, or End if offset is
// End.Offset. It reads the segment's index and at most indexInterval of log.
func (l *Log) Seek(offset ids.Offset) (found ids.Point, err error) {
	err = l.retryIfStale(func(view *snapshot) (err error) {
		view = view.selectRange(func(stored ids.Range) bool { return stored.ContainsOffset(offset) })
		switch {
		case offset < view.First.Offset:
			return fmt.Errorf("%w: offset %d is before the first retained offset %d", ErrReleased, offset, view.First.Offset)
		case offset > view.End.Offset:
			return fmt.Errorf("%w: offset %d is after the end %d", ErrOutOfRange, offset, view.End.Offset)
		case offset == view.End.Offset:
			found = view.End
			return nil
		}
		owner := view.getExtent(findSegmentByOffset(view.segments, offset))
		found, _, err = l.findBatch(view, owner, func(point ids.Point) bool { return point.Offset > offset })
		return err
	})
	return found, err
}

// IsInsideBatch reports whether an intact batch starts before position and ends after it.
func (l *Log) IsInsideBatch(position ids.Position) bool {
	return l.FindBatchBoundary(position) != position
}

// FindBatchBoundary returns the end of the intact batch that holds the byte before position, or else position.
func (l *Log) FindBatchBoundary(position ids.Position) ids.Position {
	whole := l.getSnapshot()
	view := whole.selectPosition(position)
	if position <= view.First.Position || position >= view.End.Position {
		return position
	}
	_, end, err := l.findBatch(view, view.findExtent(position-1), func(point ids.Point) bool { return point.Position >= position })
	if err != nil {
		return position
	}
	return end.Position
}

// findBatch returns the bounds of the first batch of owner whose end satisfies
// isAfter. The end of owner must satisfy it, and its start must not.
func (l *Log) findBatch(view *snapshot, owner extent, isAfter func(ids.Point) bool) (start, end ids.Point, err error) {
	sparse, err := l.loadIndex(view, owner)
	if err != nil {
		return start, end, err
	}
	points := append(sparse.points, owner.end) //nolint:gocritic // The index is a private copy.
	after := sort.Search(len(points), func(index int) bool { return isAfter(points[index]) })
	start, end = points[after-1], points[after]
	var buffer []byte
	for {
		// The last batch of the interval may be huge. Its header is enough, since
		// the index confirms its end.
		if header, err := l.peekHeader(view, owner.segment, start.Position); err == nil && header.Start == start && header.End() == end {
			return start, end, nil
		}
		buffer, err = l.readBatches(view, buffer[:0], Range{start.Position, end.Position}, newReadLimit(indexInterval), view.cacheStart)
		if errors.Is(err, ErrDamaged) {
			if start, err = l.skipDamage(view, start, end, isAfter, err); err == nil {
				continue
			}
		}
		if err != nil {
			return start, end, err
		}
		for batch := range record.CheckedBatches(buffer) {
			if isAfter(batch.End()) {
				return batch.Start, batch.End(), nil
			}
			start = batch.End()
		}
		if start.Position >= end.Position {
			return start, end, fmt.Errorf("%w: the batches before position %d disagree with the index", ErrDamaged, end.Position)
		}
	}
}

// skipDamage returns the first batch after the damage at start, or cause if
// the batch that findBatch looks for is inside the damage.
func (l *Log) skipDamage(view *snapshot, start, end ids.Point, isAfter func(ids.Point) bool, cause error) (ids.Point, error) {
	damaged, found := l.findDamage(start.Position)
	if !found || damaged.To >= end.Position {
		return start, cause
	}
	next, err := l.readBatch(view, damaged.To)
	if err == nil && isAfter(next.Start) {
		err = cause
	}
	return next.Start, err
}

// peekHeader returns the unverified header at position.
func (l *Log) peekHeader(view *snapshot, owner segment, position ids.Position) (record.Header, error) {
	var data [record.HeaderSize]byte
	var err error
	if position >= view.cacheStart {
		err = l.copyFromCache(data[:], position)
	} else {
		err = l.readSegment(owner, data[:], position)
	}
	if err != nil {
		return record.Header{}, err
	}
	return record.ParseHeader(data[:])
}

// readBatch returns the batch at position, which is before End.
func (l *Log) readBatch(view *snapshot, position ids.Position) (record.Batch, error) {
	data, err := l.readBatches(view, nil, Range{position, view.End.Position}, newReadLimit(0), view.cacheStart)
	if err != nil {
		return record.Batch{}, err
	}
	return record.Parse(data)
}

// findChecksum returns the checksum of the batch that ends at point, which is
// in (First, End] of view. The caller holds maintenanceMutex.
func (l *Log) findChecksum(view *snapshot, point ids.Point) (checksum record.Checksum, err error) {
	switch point {
	case view.End:
		return view.LastChecksum, nil
	case l.manifest.saved:
		return l.manifest.savedChecksum, nil
	}
	err = l.retryIfStale(func(view *snapshot) error {
		batch, err := l.readBatch(view, point.Position)
		boundary := batch.Start
		checksum = batch.PreviousChecksum
		if errors.Is(err, ErrDamaged) && point.Position > view.First.Position {
			batch, err = l.readBatchBefore(view, point.Position)
			boundary, checksum = batch.End(), batch.Checksum
		}
		if errors.Is(err, record.ErrTruncated) || err == nil && boundary != point {
			return fmt.Errorf("%w: %+v", ErrOutOfRange, point)
		}
		return err
	})
	return checksum, err
}

// readBatchBefore returns the batch that holds the byte before position, which
// is after First.
func (l *Log) readBatchBefore(view *snapshot, position ids.Position) (record.Batch, error) {
	start, _, err := l.findBatch(view, view.findExtent(position-1), func(point ids.Point) bool { return point.Position >= position })
	if err != nil {
		return record.Batch{}, err
	}
	return l.readBatch(view, start.Position)
}
