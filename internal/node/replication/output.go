package replication

import (
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// maxShipBytes bounds the log in one frame, unless a single batch is larger.
	maxShipBytes = 512 << 10
	// minShipBytes is the log that a frame may have, however small its quota.
	minShipBytes = 32 << 10
	// maxBufferedBatchBytes is the largest batch that a sender reads whole, and so
	// the memory that a stuck one holds.
	maxBufferedBatchBytes = 3 * maxShipBytes
)

// ErrLinkClosed is returned by Encode once the Node has closed the link.
var ErrLinkClosed = errors.New("replication link is closed")

// Output is the next frame of a link. Its log is read by Encode, so that a
// sender waits for the disk or the network without holding up the Node.
type Output struct {
	link    *Link
	message wire.Message
	ship    wire.Ship
	// limit is the position up to which ship may carry log.
	limit ids.Position
	// maxBytes is the quota for this frame, or 0 if it has none.
	maxBytes int
	// chunks is set if that log is to be compressed.
	chunks *chunkCache
	// large is the batch that Encode left to SendRemainder, or nil.
	large *wal.LargeBatchError
}

// TakeOutput returns the next frame to send on link, if there is one. The
// caller must Encode it before it calls TakeOutput for that link again.
func (n *Node) TakeOutput(now time.Time, link *Link) (Output, bool) {
	switch {
	case link.closed.Load():
		return Output{}, false
	case len(link.queue) > 0:
		message := link.queue[0]
		link.queue = link.queue[1:]
		return Output{link: link, message: message}, true
	case link.standby != nil:
		return n.primary.takeShip(now, link.standby)
	case link.target != nil:
		return link.target.takeShip(n.saved)
	case link.due:
		link.due = false
		return Output{link: link, message: n.follower.makeAck(now)}, true
	default:
		return Output{}, false
	}
}

// GetLogBytes returns how much log is waiting to be shipped.
func (o *Output) GetLogBytes() int64 { return measureDistance(o.link.cursor, o.limit) }

// Encode returns the frame, reusing the memory of buffer, or its start if
// SendRemainder has more. Both may be called while another goroutine uses the
// Node. After an error the caller must close the connection and call HandleClosed.
func (o *Output) Encode(buffer []byte, log *wal.Log) ([]byte, error) {
	if o.link.closed.Load() {
		return nil, ErrLinkClosed // The log may have been truncated since.
	}
	if o.message != nil {
		return o.message.AppendFrame(buffer[:0]), nil
	}
	if o.MayCompress() {
		if frame, isCompressed := o.encodeCompressed(buffer, log); isCompressed {
			return frame, nil
		}
	}
	frame := o.ship.AppendPrefix(buffer[:0], 0)
	if o.link.cursor >= o.limit {
		return frame, nil
	}
	read, maxBytes := log.ReadBounded, maxShipBytes
	if o.maxBytes > 0 {
		// If the disk is too slow for this, unused quota soon allows full frames.
		read, maxBytes = log.ReadPaced, o.maxBytes
	}
	frame, err := read(frame, o.link.cursor, o.limit, maxBytes, maxBufferedBatchBytes)
	batchBytes := len(frame) - wire.ShipPrefixBytes
	if o.large, _ = errors.AsType[*wal.LargeBatchError](err); o.large != nil {
		batchBytes = o.large.Header.Length
	} else if err != nil {
		return nil, err
	}
	o.ship.AppendPrefix(frame[:0], batchBytes) // Now with the final length.
	o.link.cursor += ids.Position(batchBytes)
	return frame, nil
}

// SendRemainder passes the rest of the frame, if there is any, to send in pieces.
// It overwrites buffer, and stays right if the log is truncated meanwhile.
func (o *Output) SendRemainder(buffer []byte, log *wal.Log, send func([]byte) error) error {
	if o.large == nil {
		return nil
	}
	return log.StreamBatch(o.large.Header, slices.Grow(buffer[:0], maxShipBytes)[:maxShipBytes], send)
}
