// Package frames turns a replica's frames into bytes. A frame only names its log, so the replica
// does not wait while a sender reads and compresses that.
package frames

import (
	"cmp"
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// maxBufferedBatchBytes is the largest batch that a sender reads whole, and so the memory that a stuck one holds.
const maxBufferedBatchBytes = 3 * replication.MaxShipBytes

// Encoder encodes the frames of one replica. It is safe for concurrent use.
type Encoder struct {
	Log *wal.Log
	// IsDiskShared may be nil. While it returns true, nothing is read ahead for a frame with a
	// grant, which would queue megabytes before a commit's flush.
	IsDiskShared func() bool
	chunks       chunkCache
}

// Encoded is a frame, or the start of one whose batch is too large to be held in memory.
type Encoded struct {
	Bytes []byte
	large *wal.LargeBatchError
}

// IsCheap reports whether Encode would read at most maxBytes of log, and wait for neither a disk nor another sender.
func (e *Encoder) IsCheap(frame *replication.Frame, maxBytes ids.Position) bool {
	if frame.CompressionTerm != 0 {
		maxBytes = min(maxBytes, maxUnsharedBytes)
	}
	return frame.Cursor >= frame.Limit || frame.Limit-frame.Cursor <= maxBytes && e.Log.IsCached(frame.Cursor)
}

// Encode reuses the memory of buffer, and advances frame.Cursor. SendRemainder must follow,
// unless the frame is cheap. After an error the host must call HandleClosed.
func (e *Encoder) Encode(frame *replication.Frame, buffer []byte) (Encoded, error) {
	if frame.Message != nil {
		return Encoded{Bytes: frame.Message.AppendFrame(buffer[:0])}, nil
	}
	if frame.Cursor >= frame.Limit {
		return Encoded{Bytes: frame.Ship.AppendPrefix(buffer[:0], 0)}, nil
	}
	if frame.CompressionTerm != 0 {
		if encoded, isCompressed := e.encodeCompressed(frame, buffer); isCompressed {
			return Encoded{Bytes: encoded}, nil
		}
	}
	prefix := frame.Ship.AppendPrefix(buffer[:0], 0)
	encoded, err := e.readLog(frame, prefix, maxBufferedBatchBytes)
	result, batchBytes := Encoded{Bytes: encoded}, len(encoded)-len(prefix)
	if err != nil {
		if result.large, _ = errors.AsType[*wal.LargeBatchError](err); result.large == nil {
			return Encoded{}, err
		}
		batchBytes = result.large.Header.Length
	}
	frame.Ship.AppendPrefix(encoded[:0], batchBytes) // Now with the final length.
	frame.Cursor += ids.Position(batchBytes)
	return result, nil
}

// readLog appends the frame's batches to buffer.
func (e *Encoder) readLog(frame *replication.Frame, buffer []byte, maxBatchBytes int) ([]byte, error) {
	if frame.GrantedBytes > 0 && e.IsDiskShared != nil && e.IsDiskShared() {
		return e.Log.ReadPaced(buffer, frame.Cursor, frame.Limit, frame.GrantedBytes, maxBatchBytes, nil)
	}
	return e.Log.ReadBounded(buffer, frame.Cursor, frame.Limit, cmp.Or(frame.GrantedBytes, replication.MaxShipBytes), maxBatchBytes)
}

// SendRemainder passes the rest of the frame, if there is any, to send in pieces. It overwrites start.Bytes.
func (e *Encoder) SendRemainder(start Encoded, send func([]byte) error) error {
	if start.large == nil {
		return nil
	}
	return e.Log.StreamBatch(start.large.Header, slices.Grow(start.Bytes[:0], replication.MaxShipBytes)[:replication.MaxShipBytes], send)
}

// Pin is Encode without a copy: the frame is prefix, and then log, which the caller must
// release. Unless the frame has more than minBytes of cached log to send as it is, and
// needs no grant, log is nil and Encode must follow.
func (e *Encoder) Pin(frame *replication.Frame, minBytes ids.Position) (prefix []byte, log *wal.Pinned) {
	if frame.CompressionTerm != 0 || frame.GrantedBytes > 0 || frame.Limit <= frame.Cursor+minBytes {
		return nil, nil
	}
	if log = e.Log.Pin(frame.Cursor, frame.Limit, replication.MaxShipBytes); log == nil {
		return nil, nil
	}
	if log.ByteCount <= int(minBytes) { // A small batch, such as a checkpoint, precedes one that does not fit.
		log.Release()
		return nil, nil
	}
	frame.Cursor += ids.Position(log.ByteCount)
	return frame.Ship.AppendPrefix(nil, log.ByteCount), log
}
