package replication

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Pin is Encode without a copy: the frame is prefix, and then log, which the caller must
// release. Unless the frame has more than minBytes of cached log to send as it is, and
// needs no grant, log is nil and Encode must follow.
func (e *Encoder) Pin(frame *Frame, minBytes int64) (prefix []byte, log *wal.Pinned) {
	if frame.message != nil || frame.compressionTerm != 0 || frame.GrantedBytes > 0 || measureDistance(frame.cursor, frame.limit) <= minBytes {
		return nil, nil
	}
	if log = e.Log.Pin(frame.cursor, frame.limit, maxShipBytes); log == nil {
		return nil, nil
	}
	frame.cursor += ids.Position(log.ByteCount)
	return frame.ship.AppendPrefix(nil, log.ByteCount), log
}
