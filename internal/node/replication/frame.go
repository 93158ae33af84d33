package replication

import (
	"cmp"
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
	// maxBufferedBatchBytes is the largest batch that a sender reads whole, and so
	// the memory that a stuck one holds.
	maxBufferedBatchBytes = 3 * maxShipBytes
)

// Frame is the next frame of a link. It only names its log, so that the replica
// does not wait while a sender reads, compresses and encrypts that.
type Frame struct {
	Link *Link
	// GrantedBytes is 0 unless the frame carries log under a grant. Only a single batch exceeds it.
	GrantedBytes int
	// IsDiskShared may be set by the host. Encode then reads nothing ahead, which would queue
	// megabytes before a commit's flush.
	IsDiskShared bool

	// message is nil for a Ship.
	message wire.Message
	ship    wire.Ship
	// The Ship may carry log from cursor up to limit. Encode advances cursor.
	cursor, limit ids.Position
	// compressionTerm is the primary's term if that log is to be compressed, or 0.
	compressionTerm ids.Term
	// compressFrom is set by Encode if the log was incompressible.
	compressFrom ids.Position
	// large is the batch that Encode left to SendRemainder, or nil.
	large *wal.LargeBatchError
}

func (n *Node) takeFrames(now time.Time) {
	for _, link := range n.wokenLinks {
		link.isWoken = false
		if frame := n.takeFrame(now, link); frame != nil {
			frame.Link, frame.cursor, link.isWritable = link, link.cursor, false
			n.ready.Frames = append(n.ready.Frames, frame)
		}
	}
	n.wokenLinks = resetSlice(n.wokenLinks)
}

// takeFrame returns nil if link has nothing to send.
func (n *Node) takeFrame(now time.Time, link *Link) *Frame {
	switch {
	case link.isClosed:
		return nil
	case len(link.queue) > 0:
		message := link.queue[0]
		link.queue = link.queue[1:]
		return &Frame{message: message}
	case link.standby != nil:
		return n.primary.takeShip(now, link.standby)
	case link.target != nil:
		return link.target.takeShip(now, n.saved)
	case link.due:
		link.due = false
		return &Frame{message: n.follower.makeAck(now)}
	default:
		return nil
	}
}

// HandleSent reports that the connection has taken all of frame.
func (n *Node) HandleSent(frame *Frame) {
	link := frame.Link
	link.cursor, link.compressFrom = max(link.cursor, frame.cursor), max(link.compressFrom, frame.compressFrom)
	n.HandleConnected(link)
}

// Encoder turns the frames of one replica into bytes. It is safe for concurrent use.
type Encoder struct {
	Log    *wal.Log
	chunks chunkCache
}

// IsCheap reports whether Encode would only copy, and at most maxBytes of log.
func (e *Encoder) IsCheap(frame *Frame, maxBytes int64) bool {
	if frame.cursor >= frame.limit {
		_, isRepair := frame.message.(*wire.RepairData)
		return !isRepair
	}
	return frame.compressionTerm == 0 && measureDistance(frame.cursor, frame.limit) <= maxBytes && e.Log.IsCached(frame.cursor)
}

// Encode returns the frame, reusing the memory of buffer, or its start if
// SendRemainder has more. After an error the host must call HandleClosed.
func (e *Encoder) Encode(frame *Frame, buffer []byte) ([]byte, error) {
	if frame.message != nil {
		return frame.message.AppendFrame(buffer[:0]), nil
	}
	if frame.cursor >= frame.limit {
		return frame.ship.AppendPrefix(buffer[:0], 0), nil
	}
	if frame.compressionTerm != 0 {
		if encoded, isCompressed := e.encodeCompressed(frame, buffer); isCompressed {
			return encoded, nil
		}
	}
	prefix := frame.ship.AppendPrefix(buffer[:0], 0)
	encoded, err := frame.readLog(e.Log, prefix, maxBufferedBatchBytes)
	batchBytes := len(encoded) - len(prefix)
	if frame.large, _ = errors.AsType[*wal.LargeBatchError](err); frame.large != nil {
		batchBytes = frame.large.Header.Length
	} else if err != nil {
		return nil, err
	}
	frame.ship.AppendPrefix(encoded[:0], batchBytes) // Now with the final length.
	frame.cursor += ids.Position(batchBytes)
	return encoded, nil
}

// readLog appends the frame's batches to buffer.
func (f *Frame) readLog(log *wal.Log, buffer []byte, maxBatchBytes int) ([]byte, error) {
	read := log.ReadBounded
	if f.IsDiskShared {
		read = log.ReadPaced
	}
	return read(buffer, f.cursor, f.limit, cmp.Or(f.GrantedBytes, maxShipBytes), maxBatchBytes)
}

// SendRemainder passes the rest of the frame, if there is any, to send in pieces.
// It overwrites buffer.
func (e *Encoder) SendRemainder(frame *Frame, buffer []byte, send func([]byte) error) error {
	if frame.large == nil {
		return nil
	}
	return e.Log.StreamBatch(frame.large.Header, slices.Grow(buffer[:0], maxShipBytes)[:maxShipBytes], send)
}
