package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// savedTailBytes is the most log that a SavedTail takes in one step. It holds up
// to twice as much.
const savedTailBytes = 1 << 20

// SavedTail is a copy of the end of the saved log. Readers that follow share it,
// because the log's own cache is behind a mutex that appends need.
type SavedTail struct {
	generation uint64
	// batches is the log from start, which may be inside a batch.
	start   ids.Position
	batches []byte
}

func (t *SavedTail) getEnd() ids.Position { return t.start + ids.Position(len(t.batches)) }

// Extend makes the tail end at view.Saved, and leaves it empty if it cannot. The
// caller must keep Attach messages from being handled, as for Cursor.Read.
func (t *SavedTail) Extend(log *wal.Log, view *ReadView) {
	saved := view.Saved.Position
	if t.generation != view.generation || saved < t.getEnd() || saved-t.getEnd() > savedTailBytes {
		t.reset(view)
	}
	if int(saved-t.start) > 2*savedTailBytes {
		droppedBytes := len(t.batches) - savedTailBytes/2
		t.start += ids.Position(droppedBytes)
		t.batches = t.batches[:copy(t.batches, t.batches[droppedBytes:])]
	}
	for end := t.getEnd(); end < saved; end = t.getEnd() {
		var err error
		if t.batches, err = log.Read(t.batches, end, saved, savedTailBytes); err != nil || t.getEnd() == end {
			t.reset(view) // Each reader then meets the failure in the log.
		}
	}
}

func (t *SavedTail) reset(view *ReadView) {
	*t = SavedTail{generation: view.generation, start: view.Saved.Position, batches: t.batches[:0]}
}

// Covers reports whether the tail has the next batch of cursor.
func (t *SavedTail) Covers(cursor *Cursor) bool {
	return cursor.isPositioned && t.start <= cursor.position && cursor.position < t.getEnd()
}

// ReadTail is Read from a tail that covers the cursor and was last extended to view.
func (c *Cursor) ReadTail(buffer []byte, view *ReadView, tail *SavedTail, maxBytes int) (data wire.ReadData, requiredBytes int, refusal *wire.Error) {
	if data, refusal = c.MakeHeartbeat(view); refusal != nil {
		return data, 0, refusal
	}
	pending, length := tail.batches[c.position-tail.start:], 0
	for batch, err := range record.Batches(pending) {
		if err != nil {
			return data, 0, c.explainFailure(view, err)
		}
		if length > 0 && length+batch.Length > maxBytes {
			break
		}
		length += batch.Length
	}
	if length > max(maxBytes, cap(buffer)) {
		return data, length, nil
	}
	refusal = c.advance(&data, view, append(buffer[:0], pending[:length]...))
	return data, 0, refusal
}
