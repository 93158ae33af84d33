// Package transfer reads and stores the log of package backfill's transfers. Its calls wait for the
// disk, so the host makes them outside the replica.
package transfer

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/node/backfill"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Classes gives each priority its share of the disks and the network.
var Classes = [wire.PriorityCount]traffic.Class{
	wire.PriorityBackfill: traffic.ClassBackfill, wire.PriorityCatchUp: traffic.ClassStandby, wire.PriorityRepair: traffic.ClassWarm,
}

// Sink verifies what one transfer receives.
type Sink struct {
	Log      *wal.Log
	Transfer *backfill.Transfer
	// Deliver must pass each piece to the replica.
	Deliver func(*backfill.Piece)
	// Throttle, if set, schedules the writes of segments. Batches reach the disk in flushes, which are scheduled themselves.
	Throttle wal.Throttle

	segment *wal.Import
	buffer  []byte
}

// Write takes the next frame of the answer. It does not keep data.
func (s *Sink) Write(data *wire.SegmentData) (err error) {
	write := s.writeBatches
	if s.Transfer.Request.Priority == wire.PriorityBackfill {
		write = s.writeSegment
	}
	if err = write(data); err == nil {
		s.Transfer.ReceivedBytes.Add(int64(len(data.Batches)))
	}
	return err
}

// writeBatches leaves the check of their chain to the log.
func (s *Sink) writeBatches(data *wire.SegmentData) error {
	var piece backfill.Piece
	for batch, err := range record.Batches(data.Batches) {
		if err == nil {
			err = batch.Verify()
		}
		if err != nil {
			return err
		}
		if request, start := &s.Transfer.Request, batch.Start.Position; start < request.From || start >= request.To {
			return fmt.Errorf("a batch starts at position %d, expected from %d and before %d", start, request.From, request.To)
		}
		if piece.Range == (ids.Range{}) {
			piece.Range.First = batch.Start
		}
		piece.Range.End = batch.End()
	}
	piece.Batches = slices.Clone(data.Batches)
	s.Deliver(&piece)
	return nil
}

func (s *Sink) writeSegment(data *wire.SegmentData) (err error) {
	if s.segment == nil {
		if s.segment, err = s.Log.StartImport(data.Previous, s.buffer); err != nil {
			return err
		}
		s.segment.Throttle = s.Throttle
	}
	if err := s.segment.Write(data.Batches); err != nil || !data.IsLast {
		return err
	}
	if request, end := &s.Transfer.Request, s.segment.GetRange().End.Position; end <= request.From || end > request.To {
		return fmt.Errorf("a segment ends at position %d, expected after %d and by %d", end, request.From, request.To)
	}
	if s.buffer, err = s.segment.Finish(); err == nil {
		s.Deliver(&backfill.Piece{Range: s.segment.GetRange(), Segment: s.segment})
		s.segment = nil
	}
	return err
}

// Close discards an unfinished segment.
func (s *Sink) Close() {
	if s.segment != nil {
		s.segment.Discard()
		s.segment = nil
	}
}

// Cursor answers one Fetch.
type Cursor struct {
	Log     *wal.Log
	Request wire.Fetch
	// Check returns the saved position, or why the node may no longer answer.
	Check func() (saved ids.Position, err error)
	// Throttle, if set, schedules the reads of the disk.
	Throttle wal.Throttle

	// The log from position to end is being sent. For history that is the rest of a segment, which follows previous.
	position, end, previous ids.Position
}

// Next returns the next frame, with about maxBytes of log in the memory of buffer, or io.EOF.
func (c *Cursor) Next(buffer []byte, maxBytes int) ([]byte, error) {
	saved, err := c.Check()
	if err == nil && c.position >= c.end {
		err = c.seek(saved)
	}
	if err != nil {
		return nil, err
	}
	data := wire.SegmentData{Log: c.Request.Log, Previous: c.previous}
	prefix := data.AppendPrefix(buffer[:0], 0)
	// The last batch may end after the request.
	frame, err := c.Log.ReadPaced(prefix, c.position, ids.UnboundedPoint.Position, min(maxBytes, int(c.end-c.position)), wire.MaxFrameBytes, c.Throttle)
	if err != nil || len(frame) == len(prefix) {
		return nil, explainFailure(c.position, err)
	}
	if _, err := c.Check(); err != nil { // The log may have been truncated during the read.
		return nil, err
	}
	batches := frame[len(prefix):]
	c.position += ids.Position(len(batches))
	data.IsLast = c.position >= c.end
	if c.Request.IsCompressed && len(batches) <= wire.MaxCompressibleBytes {
		if compressed := wire.CompressBatches(batches[len(batches):], batches); len(compressed) < len(batches) {
			frame, data.IsCompressed = append(frame[:len(prefix)], compressed...), true
		}
	}
	data.AppendPrefix(frame[:0], len(frame)-len(prefix))
	return frame, nil
}

// seek moves to the next segment of history, or to the first of the batches, and takes that off the request.
func (c *Cursor) seek(saved ids.Position) error {
	request := &c.Request
	if request.Priority == wire.PriorityBackfill {
		segment, found := c.Log.FindSegmentEndingBy(min(request.To, saved))
		if !found || segment.End.Position <= request.From {
			return io.EOF
		}
		c.position, c.end, c.previous, request.To = segment.First.Position, segment.End.Position, segment.Previous, segment.First.Position
		return nil
	}
	if request.From < request.To {
		c.position, c.end, request.From = c.Log.FindBatchBoundary(request.From), request.To, request.To
	}
	if c.position >= c.end {
		return io.EOF
	}
	return nil
}

func explainFailure(position ids.Position, err error) *wire.Error {
	switch {
	case err == nil:
		return wire.NewError(wire.CodeOutOfRange, "its log ends at position %d", position)
	case errors.Is(err, wal.ErrReleased):
		return wire.NewError(wire.CodeReleased, "it cannot read position %d: %v", position, err)
	case errors.Is(err, wal.ErrDamaged):
		return wire.NewError(wire.CodeDamaged, "it cannot read position %d: %v", position, err)
	default:
		return wire.NewError(wire.CodeInternal, "it cannot read position %d: %v", position, err)
	}
}
