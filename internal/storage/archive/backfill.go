package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// SendSegments answers request as a member would: it passes the segments to write, newest first.
func (l *Log) SendSegments(ctx context.Context, request *wire.Fetch, budget *semaphore.Weighted, write func(*wire.SegmentData) error) error {
	previous, first, err := l.searchSegments(ctx, func(s *Segment) bool { return s.End.Position > request.From })
	if err != nil {
		return err
	}
	if first == nil {
		return fmt.Errorf("position %d is %w", request.From, ErrNotFound)
	}
	// A segment's file names its predecessor, or itself if that is unknown.
	segments := []Segment{{}}
	if previous != nil {
		segments[0] = *previous
	}
	end := request.To
	for segment, err := range l.ListSegments(ctx, first.Start.Offset) {
		if err != nil {
			return err
		}
		if segment.End.Position > request.To {
			end = min(end, segment.Start.Position) // A stripe may end inside a segment.
			break
		}
		segments = append(segments, segment)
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

func (l *Log) sendSegment(ctx context.Context, segment *Segment, data wire.SegmentData, budget *semaphore.Weighted, write func(*wire.SegmentData) error) (err error) {
	reader := l.NewReader(ctx, segment.Start.Offset, segment.End.Offset, budget)
	defer reader.Close()
	reader.windowBytes = maxWindowBytes / 4 // A node fetches four stripes at once.
	for err == nil && !data.IsLast {
		if data.Batches, err = reader.Next(); err == nil {
			data.IsLast = reader.last.end == segment.End
			err = write(&data)
		}
	}
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}
