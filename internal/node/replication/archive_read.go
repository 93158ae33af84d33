package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetRange returns the offsets that the cursor has yet to deliver.
func (c *Cursor) GetRange() (next, end ids.Offset) { return c.next, c.end }

// Deliver is Read for verified batches from outside the local log.
func (c *Cursor) Deliver(view *ReadView, batches []byte) (wire.ReadData, *wire.Error) {
	data, refusal := c.MakeHeartbeat(view)
	if refusal == nil {
		refusal = c.advance(&data, view, batches)
	}
	c.isPositioned = false
	return data, refusal
}

// ExplainAbsence returns the refusal of an offset that is not stored, if no other holder supplies it.
func (v *ReadView) ExplainAbsence(offset ids.Offset) *wire.Error { return v.explainAbsence(offset) }

// IncludeAllHolders returns a view at which a cursor may start at any earlier offset.
func (v *ReadView) IncludeAllHolders() *ReadView {
	widened := *v
	widened.storedFirst = 0
	return &widened
}
