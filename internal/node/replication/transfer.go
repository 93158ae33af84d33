package replication

import (
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Transfer is one stripe of backfill. The host sends Request to Source and passes the answer to a
// SegmentSink, so no history goes through the replica. It ends with HandleTransferEnd.
type Transfer struct {
	Source wire.Endpoint
	// Source is a member, unless Archive is set.
	Archive *archive.Log
	Request wire.Fetch
	// Canceled is closed once the replica has no use for the transfer.
	Canceled chan struct{}

	receivedBytes atomic.Int64

	// Only the replica uses these fields.
	source            ids.MemberID
	isLocal, hasEnded bool
	countedBytes      int64
	progressedAt      time.Time
}

// SegmentSink verifies and stores what one transfer receives. Its calls wait for the disk.
type SegmentSink struct {
	Log      *wal.Log
	Transfer *Transfer
	// Deliver must pass each finished segment to HandleSegment.
	Deliver func(*wal.Import)

	current *wal.Import
	buffer  []byte
}

// Write takes the next whole batches of a segment.
func (s *SegmentSink) Write(data *wire.SegmentData) (err error) {
	if s.current == nil {
		if s.current, err = s.Log.StartImport(data.Previous, s.buffer); err != nil {
			return err
		}
	}
	if err := s.current.Write(data.Batches); err != nil {
		return err
	}
	s.Transfer.receivedBytes.Add(int64(len(data.Batches)))
	if !data.IsLast {
		return nil
	}
	if request, end := &s.Transfer.Request, s.current.GetRange().End.Position; end <= request.From || end > request.To {
		return fmt.Errorf("a segment ends at position %d, expected after %d and by %d", end, request.From, request.To)
	}
	if s.buffer, err = s.current.Finish(); err == nil {
		s.Deliver(s.current)
		s.current = nil
	}
	return err
}

// Close discards an unfinished segment.
func (s *SegmentSink) Close() {
	if s.current != nil {
		s.current.Discard()
		s.current = nil
	}
}

// SegmentCursor answers one Fetch. Like a Cursor, it works from ReadViews and the log alone.
type SegmentCursor struct {
	log        *wal.Log
	request    wire.Fetch
	peerName   string
	generation uint64
	// segment is being sent, from position on.
	segment  wal.ExportedSegment
	position ids.Position
}

// NewSegmentCursor starts the answer to the request of the node peerName.
func NewSegmentCursor(log *wal.Log, view *ReadView, peerName string, request wire.Fetch) *SegmentCursor {
	return &SegmentCursor{log: log, request: request, peerName: peerName, generation: view.generation}
}

// CheckPeer returns why the node peerName, which claims to be member, may not have history, or nil.
// A source need not have caught up: it may be needed for that, and its peer verifies the log.
func (v *ReadView) CheckPeer(peerName string, member ids.MemberID) *wire.Error {
	if !v.isMember {
		return v.refusal
	}
	if found := v.configuration.FindMember(member); found == nil || found.Name != peerName {
		return wire.NewError(wire.CodeForbidden, "%s is not member %d in epoch %d", peerName, member, v.configuration.Epoch)
	}
	return nil
}

// Next returns the next frame, with about maxBytes of log in the memory of buffer, or io.EOF. The
// frame counts only if CheckUnchanged accepts a view that was taken after the call.
func (c *SegmentCursor) Next(buffer []byte, view *ReadView, maxBytes int) ([]byte, error) {
	if refusal := view.CheckPeer(c.peerName, c.request.Member); refusal != nil {
		return nil, refusal
	}
	if c.position == c.segment.End.Position {
		var found bool
		if c.segment, found = c.log.FindSegmentEndingBy(min(c.request.To, view.Saved.Position)); !found || c.segment.End.Position <= c.request.From {
			return nil, io.EOF
		}
		c.position, c.request.To = c.segment.First.Position, c.segment.First.Position
	}
	data := wire.SegmentData{Log: c.request.Log, Previous: c.segment.Previous}
	prefix := data.AppendPrefix(buffer[:0], 0)
	frame, err := c.log.ReadPaced(prefix, c.position, c.segment.End.Position, maxBytes, wire.MaxFrameBytes)
	if err != nil || len(frame) == len(prefix) {
		return nil, explainSegmentFailure(view, c.position, err)
	}
	batches := frame[len(prefix):]
	c.position += ids.Position(len(batches))
	data.IsLast = c.position == c.segment.End.Position
	if c.request.IsCompressed && len(batches) <= wire.MaxCompressibleBytes {
		if compressed := wire.CompressBatches(batches); len(compressed) <= len(batches)-len(batches)/minSavingDivisor {
			frame, data.IsCompressed = append(frame[:len(prefix)], compressed...), true
		}
	}
	data.AppendPrefix(frame[:0], len(frame)-len(prefix))
	return frame, nil
}

// CheckUnchanged refuses a view of a log that has lost saved records since the answer began.
func (c *SegmentCursor) CheckUnchanged(view *ReadView) error {
	if view.generation != c.generation {
		return newReplacedError(view)
	}
	return nil
}

func explainSegmentFailure(view *ReadView, position ids.Position, err error) *wire.Error {
	code := wire.CodeInternal
	if errors.Is(err, wal.ErrReleased) {
		code = wire.CodeReleased
	} else if errors.Is(err, wal.ErrDamaged) {
		code = wire.CodeDamaged
	}
	return wire.NewError(code, "%s cannot read position %d: %v", view.name, position, err)
}
