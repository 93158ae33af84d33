package reads

import (
	"cmp"
	"errors"
	"io"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Cursor is the progress of one read stream. It works from ReadViews and the
// log alone, so it may be used while another goroutine uses the Node.
type Cursor struct {
	log     *wal.Log
	request wire.ReadRequest
	readview.Range
	// position is the start of the batch that holds next, once isPositioned.
	position     ids.Position
	isPositioned bool
	// large is the batch at position that the last Read left out.
	large record.Header
	// Throttle is set by a caller that shares the disk with commits. Read then reads nothing ahead.
	Throttle wal.Throttle
}

// NewCursor starts a read at a view that CheckRequest accepted.
func NewCursor(log *wal.Log, view *readview.View, request wire.ReadRequest) (*Cursor, *wire.Error) {
	remaining, refusal := view.PlanRead(&request, log.GetState().Terms)
	if refusal != nil {
		return nil, refusal
	}
	return &Cursor{log: log, request: request, Range: *remaining}, nil
}

// IsFinished reports whether the whole request has been delivered.
func (c *Cursor) IsFinished() bool { return c.Next >= c.End }

// HasRecords reports whether Read would deliver records at view.
func (c *Cursor) HasRecords(view *readview.View) bool {
	return c.Next < min(c.End, view.Saved.Offset)
}

// GetPendingBytes returns the saved log that the cursor has not passed, or 0
// before its first Read.
func (c *Cursor) GetPendingBytes(view *readview.View) int64 {
	if !c.isPositioned {
		return 0
	}
	return int64(view.Saved.Position - min(c.position, view.Saved.Position))
}

// MakeHeartbeat returns a message without records, or the reason to end the
// stream.
func (c *Cursor) MakeHeartbeat(view *readview.View) (wire.ReadData, *wire.Error) {
	data := wire.ReadData{Log: c.request.Log, From: c.Next, To: c.Next, SavedOffset: view.Saved.Offset, Lag: view.Lag}
	return data, cmp.Or(c.CheckUnchanged(view), view.CheckRequest(&c.request))
}

// Read returns the next message, with about maxBytes of batches in the memory
// of buffer. It requires HasRecords. The result counts only if CheckUnchanged accepts
// a view that was taken after the call. If the next batch is
// longer than both maxBytes and cap(buffer), it returns that length, and the
// message without batches that TakeLargeBatch would deliver.
func (c *Cursor) Read(buffer []byte, view *readview.View, maxBytes int) (data wire.ReadData, requiredBytes int, refusal *wire.Error) {
	data, refusal = c.MakeHeartbeat(view)
	if refusal != nil {
		return data, 0, refusal
	}
	if refusal := c.Seek(view); refusal != nil {
		return data, 0, refusal
	}
	batches, err := c.readBatches(buffer[:0], view.Saved.Position, maxBytes)
	if large, isLarge := errors.AsType[*wal.LargeBatchError](err); isLarge {
		c.large, data.To = large.Header, c.findNext(large.Header)
		return data, large.Header.Length, nil
	}
	if errors.Is(err, wal.ErrReleased) && c.skipReleasedMarkers() {
		return c.Read(buffer, view, maxBytes)
	}
	if err != nil {
		return data, 0, view.ExplainFailure(c.Next, err)
	}
	refusal = c.advance(&data, view, batches)
	return data, 0, refusal
}

func (c *Cursor) readBatches(buffer []byte, to ids.Position, maxBytes int) ([]byte, error) {
	if c.Throttle != nil {
		return c.log.ReadPaced(buffer, c.position, to, maxBytes, cap(buffer), c.Throttle)
	}
	return c.log.ReadBounded(buffer, c.position, to, maxBytes, cap(buffer))
}

// skipReleasedMarkers moves the cursor to the start of the log, if no record lies between the two.
func (c *Cursor) skipReleasedMarkers() bool {
	first := c.log.GetState().First
	if c.position >= first.Position || c.Next != first.Offset {
		return false
	}
	c.position = first.Position
	return true
}

// Seek does the part of the first Read that finds its batch, so that IsCached can tell.
func (c *Cursor) Seek(view *readview.View) *wire.Error {
	if !c.isPositioned {
		point, err := c.log.Seek(c.Next)
		if err != nil {
			return view.ExplainFailure(c.Next, err)
		}
		c.position, c.isPositioned = point.Position, true
	}
	return nil
}

// IsPositioned reports whether Seek has succeeded.
func (c *Cursor) IsPositioned() bool { return c.isPositioned }

// advance passes the batches at the cursor's position, and adds them to data.
func (c *Cursor) advance(data *wire.ReadData, view *readview.View, batches []byte) *wire.Error {
	deliveredBytes := 0
	for batch, err := range record.Batches(batches) {
		if err != nil {
			return view.ExplainFailure(c.Next, err)
		}
		deliveredBytes += batch.Length
		if c.Next = c.findNext(batch.Header); c.IsFinished() {
			break
		}
	}
	c.position += ids.Position(deliveredBytes)
	data.To, data.Batches = c.Next, batches[:deliveredBytes]
	return nil
}

func (c *Cursor) findNext(passed record.Header) ids.Offset {
	return min(max(c.Next, passed.End().Offset), c.End)
}

// TakeLargeBatch passes the batch that the last Read left out, and returns its reader.
func (c *Cursor) TakeLargeBatch() *wal.BatchReader {
	c.Next, c.position = c.findNext(c.large), c.large.End().Position
	return c.log.NewBatchReader(c.large)
}

// Reread fills batches with those of the last message, which had that length.
// The caller must call CheckUnchanged, as for Read.
func (c *Cursor) Reread(batches []byte) (err error) {
	for filled := batches[:0]; err == nil && len(filled) < len(batches); {
		missingBytes, filledBytes := len(batches)-len(filled), len(filled)
		filled, err = c.log.Read(filled, c.position-ids.Position(missingBytes), c.position, missingBytes)
		if err == nil && len(filled) == filledBytes {
			return io.ErrUnexpectedEOF
		}
	}
	return err
}

// IsCached reports whether the next Read is likely to need no disk.
func (c *Cursor) IsCached() bool { return c.isPositioned && c.log.IsCached(c.position) }

// GetRange returns the offsets that the cursor has yet to deliver.
func (c *Cursor) GetRange() (next, end ids.Offset) { return c.Next, c.End }

// Deliver is Read for verified batches from outside the local log.
func (c *Cursor) Deliver(view *readview.View, batches []byte) (wire.ReadData, *wire.Error) {
	data, refusal := c.MakeHeartbeat(view)
	if refusal == nil {
		refusal = c.advance(&data, view, batches)
	}
	c.isPositioned = false
	return data, refusal
}
