package wal

import (
	"errors"
	"fmt"
	"slices"
	"sort"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// SeekTime returns the offset of the first record whose time is at least unixNano, or End.Offset.
// It returns ErrReleased if that may be in log that is not stored. It bisects the segments' names and
// then one index, so where a clock was set back it finds one of the places where the times pass unixNano.
func (l *Log) SeekTime(unixNano int64) (found ids.Offset, err error) {
	err = l.retryIfStale(func(view *snapshot) (err error) {
		found = 0
		var later *snapshot
		for _, run := range slices.Backward(view.listViews()) {
			if l.findTimeBefore(run, unixNano) < unixNano {
				if found, err = l.seekTimeInRun(run, unixNano); err != nil || found < run.End.Offset {
					return err
				}
				break
			}
			later = run
		}
		if later != nil && found < later.First.Offset {
			return fmt.Errorf("%w: the records up to %s are before offset %d", ErrReleased, record.FormatTime(later.segments[0].previousUnixNano), later.First.Offset)
		}
		return nil
	})
	return found, err
}

// findTimeBefore returns an upper bound on the times before run. It reads the first checkpoint
// only if the bound in the segment's name is at least unixNano.
func (l *Log) findTimeBefore(run *snapshot, unixNano int64) int64 {
	bound := run.segments[0].previousUnixNano
	if bound >= unixNano {
		if checkpoint, err := l.readBatch(run, run.First.Position); err == nil {
			bound = min(bound, checkpoint.UnixNano)
		}
	}
	return bound
}

// seekTimeInRun goes on after a segment without such a record, because the time in a name is only
// an upper bound: earlier builds included truncated batches in it.
func (l *Log) seekTimeInRun(run *snapshot, unixNano int64) (ids.Offset, error) {
	for index := 0; index < len(run.segments); index++ {
		later := run.segments[index+1:]
		index += sort.Search(len(later), func(index int) bool { return later[index].previousUnixNano >= unixNano })
		owner := run.getExtent(index)
		if found, err := l.seekTimeInSegment(run, owner, unixNano); err != nil || found < owner.end.Offset {
			return found, err
		}
	}
	return run.End.Offset, nil
}

func (l *Log) seekTimeInSegment(view *snapshot, owner extent, unixNano int64) (ids.Offset, error) {
	sparse, err := l.loadIndex(view, owner)
	if err != nil {
		return 0, err
	}
	after := sort.Search(len(sparse.points), func(index int) bool {
		batch, readError := l.readBatch(view, sparse.points[index].Position)
		err = errors.Join(err, readError)
		return readError != nil || batch.UnixNano >= unixNano
	})
	if err != nil || after == 0 {
		return owner.start.Offset, err
	}
	points := append(sparse.points, owner.end) //nolint:gocritic // The index is a private copy.
	var buffer []byte
	for span := (Range{points[after-1].Position, points[after].Position}); span.From < span.To; span.From += ids.Position(len(buffer)) {
		if buffer, err = l.readBatches(view, buffer[:0], span, newReadLimit(indexInterval), view.cacheStart); err != nil {
			return 0, err
		}
		if offset, isFound := record.FindTime(buffer, unixNano); isFound {
			return offset, nil
		}
	}
	return points[after].Offset, nil
}

// FindSegmentAfter returns the lowest segment start that is above position, or the end of the
// detached range whose last segment has position. It does no I/O.
func (l *Log) FindSegmentAfter(position ids.Position) (start ids.Point, isFound bool) {
	view := l.getSnapshot()
	owner := view.selectPosition(position)
	if index := countSegmentsBefore(owner.segments, position+1); index < len(owner.segments) {
		return owner.segments[index].start, true
	} else if owner.isDetached {
		return owner.End, true
	}
	return ids.Point{}, false
}
