package traffic

import "github.com/epochlog/epochlog/internal/protocol/ids"

// Credit bounds the log that one peer has been sent and has not acknowledged as flushed, and so
// keeps in memory. The peer thus never stops reading, and one with a full disk still gets the messages
// that let it release log. The links of all logs to it share one. It is not safe for concurrent use.
type Credit struct {
	// LimitBytes must be positive.
	LimitBytes int64
	// usedBytes is the sum over the activeCount windows that have any.
	usedBytes, activeCount int64
}

// Window is one link's part of a Credit.
type Window struct {
	Credit    *Credit
	usedBytes int64
	// flushed is the end of the log that the peer has acknowledged as durable.
	flushed ids.Position
	// isBlocked is true if Allows last returned false.
	isBlocked bool
}

// SetUsed takes the link's unacknowledged bytes, which are 0 once it is closed.
func (w *Window) SetUsed(byteCount int64) {
	c := w.Credit
	if c == nil {
		return
	}
	c.usedBytes += byteCount - w.usedBytes
	c.activeCount += min(byteCount, 1) - min(w.usedBytes, 1)
	w.usedBytes = byteCount
}

// IsOpen reports whether the link may send another frame of log. It may always use an equal share,
// so a log that does not flush stops no other. A closed window therefore has bytes of its own to be
// acknowledged, and needs no other link to wake it.
func (w *Window) IsOpen() bool {
	c := w.Credit
	return c != nil && (c.usedBytes < c.LimitBytes || w.usedBytes*c.activeCount < c.LimitBytes)
}

// Start takes the position from which the link's log counts.
func (w *Window) Start(flushed ids.Position) { w.flushed = flushed }

// Allows reports whether a link that has sent the log before cursor may send another frame of it.
func (w *Window) Allows(cursor ids.Position) bool {
	w.SetUsed(int64(cursor - min(w.flushed, cursor)))
	w.isBlocked = !w.IsOpen()
	return !w.isBlocked
}

// Extend takes an acknowledgement of the log before durable, and reports whether that unblocks the link.
func (w *Window) Extend(durable, cursor ids.Position) bool {
	wasBlocked := w.isBlocked
	w.flushed = max(w.flushed, durable)
	return w.Allows(cursor) && wasBlocked
}
