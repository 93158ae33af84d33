package reads

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// sendPieceBytes bounds the output, and so the ciphertext, that a reader holds
// while it takes no data.
const sendPieceBytes = 64 << 10

var errLeaseRevoked = errors.New("another reader needs the memory of the message")

// readOutput sends the messages of one read in pieces. It can resume a message
// that is encoded a second time.
type readOutput struct {
	sink wire.ReadSink
	// lease is that of the message during encode, and otherwise has no budget.
	lease readLease
	// piece holds output that has not been sent. It is nil between messages.
	piece *[]byte
	// sentBytes is how much of the message has been passed to Send, and
	// skippedBytes how much of that the current encode has yet to write.
	sentBytes, skippedBytes int
	// sendResult is the result of a Send on another goroutine.
	sendResult chan error
}

// encode sends all of message but its last piece. After errLeaseRevoked, the
// caller must call awaitSend before any other method.
func (o *readOutput) encode(message *wire.ReadData, lease readLease) error {
	if o.piece == nil {
		o.piece = buffers.Get(sendPieceBytes)
	}
	*o.piece, o.skippedBytes = (*o.piece)[:0], o.sentBytes
	o.lease = lease
	defer func() { o.lease = readLease{} }()
	return o.sink.Encode(message, o)
}

// Write implements io.Writer for the sink.
func (o *readOutput) Write(data []byte) (int, error) {
	skippedBytes := min(o.skippedBytes, len(data))
	o.skippedBytes -= skippedBytes
	for rest := data[skippedBytes:]; len(rest) > 0; {
		if len(*o.piece) == sendPieceBytes {
			if err := o.sendPiece(); err != nil {
				return len(data) - len(rest), err
			}
		}
		byteCount := min(len(rest), sendPieceBytes-len(*o.piece))
		*o.piece, rest = append(*o.piece, rest[:byteCount]...), rest[byteCount:]
	}
	return len(data), nil
}

// sendPiece leaves a Send under an expiring lease to another goroutine, so that this one
// can return from Encode, and drop its references to the message.
func (o *readOutput) sendPiece() error {
	piece := *o.piece
	*o.piece, o.sentBytes = piece[:0], o.sentBytes+len(piece)
	if o.lease.budget == nil || o.lease.isPinned {
		return o.sink.Send(piece)
	}
	if o.sendResult == nil {
		o.sendResult = make(chan error, 1)
	}
	go func() { o.sendResult <- o.sink.Send(piece) }()
	for timeout := o.lease.getRemainingTime(); ; timeout = minLeaseDuration {
		select {
		case err := <-o.sendResult:
			return err
		case <-time.After(timeout):
			if o.lease.budget.waiterCount.Load() > 0 {
				return errLeaseRevoked
			}
		}
	}
}

func (o *readOutput) awaitSend() error { return <-o.sendResult }

// finish ends a message whose encoding gave err, and returns its result.
func (o *readOutput) finish(err error) error {
	if o.piece == nil {
		return err
	}
	if err == nil && len(*o.piece) > 0 {
		err = o.sendPiece()
	}
	if err != nil && o.sentBytes > 0 {
		// The cause is not wrapped, or a *wire.Error would pass for a refusal.
		err = fmt.Errorf("%w: %s", wire.ErrIncompleteMessage, err.Error())
	}
	buffers.Put(o.piece)
	o.piece, o.sentBytes = nil, 0
	return err
}
