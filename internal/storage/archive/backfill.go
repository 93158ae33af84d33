package archive

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// SendSegments answers request as a member would: it passes the segments to write, newest first.
func (l *Log) SendSegments(ctx context.Context, request *wire.Fetch, budget *semaphore.Weighted, write func(*wire.SegmentData) error) error {
	previous, _, err := l.searchSegments(ctx, func(s *Segment) bool { return s.End.Position > request.From })
	if err != nil {
		return err
	}
	// A segment's file names its predecessor, or itself if that is unknown.
	segments := []Segment{{}}
	if previous != nil {
		segments[0] = *previous
	}
	end := request.To
	for segment, err := range l.listAfter(ctx, segments[0].End) {
		if err != nil {
			return err
		}
		if segment.End.Position > request.To {
			end = min(end, segment.GetServedRange().First.Position) // A stripe may end inside a segment.
			break
		}
		if last := len(segments) - 1; last > 0 && segments[last].Start == segment.Start {
			segments = segments[:last] // A member takes a segment in one piece.
		}
		if segments = append(segments, segment); segment.End.Position <= request.From {
			segments = segments[1:]
		}
	}
	for index, segment := range slices.Backward(segments[1:]) {
		if segment.End.Position != end {
			break
		}
		data := wire.SegmentData{Previous: segment.Start.Position}
		if segments[index].End == segment.Start {
			data.Previous = segments[index].Start.Position
		}
		if err := l.sendSegment(ctx, &segment, data, budget, write); err != nil {
			return err
		}
		end = segment.Start.Position
	}
	if end > request.From {
		return fmt.Errorf("the log before position %d is %w", end, ErrNotFound)
	}
	return nil
}

func (l *Log) sendSegment(ctx context.Context, segment *Segment, data wire.SegmentData, budget *semaphore.Weighted, write func(*wire.SegmentData) error) error {
	x, err := l.archive.loadIndex(ctx, *segment)
	if err != nil {
		return l.handleReadFailure(ctx, segment, err)
	}
	reader := newSegmentReader(ctx, l.archive, x, budget)
	defer reader.Close()
	reader.windowBytes = maxWindowBytes / 8 // A node fetches four stripes at once.
	for !data.IsLast {
		if data.Batches, err = reader.Next(); err != nil {
			return l.handleReadFailure(ctx, segment, err)
		}
		data.IsLast = reader.last.end == segment.End
		if err := write(&data); err != nil {
			return err
		}
	}
	return nil
}
