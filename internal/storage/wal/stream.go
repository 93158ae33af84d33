package wal

import (
	"cmp"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// LargeBatchError reports a batch that ReadBounded did not read. The caller can
// stream it, or find the memory for it first.
type LargeBatchError struct {
	// Header is not verified.
	Header record.Header
}

func (e *LargeBatchError) Error() string {
	return fmt.Sprintf("the batch at position %d has %d bytes, which exceeds maxBatchBytes", e.Header.Start.Position, e.Header.Length)
}

// StreamBatch passes the batch of header to write, in pieces that it reads into
// buffer. It writes the last piece only if the whole batch has the checksum in
// header, so a receiver never gets all of a damaged or replaced batch.
func (l *Log) StreamBatch(header record.Header, buffer []byte, write func([]byte) error) error {
	var digest record.Digest
	for position, end := header.Start.Position, header.End().Position; position < end; {
		piece := buffer[:min(len(buffer), int(end-position))]
		err := l.retryIfStale(func(view *snapshot) error { return l.readPiece(view.selectPosition(position), piece, position) })
		digest.Add(piece)
		position += ids.Position(len(piece))
		if err == nil && position == end && digest.GetChecksum() != header.Checksum {
			err = errStale
		}
		if err != nil {
			_, cause := l.Read(nil, header.Start.Position, end, 0) // It also records damage.
			return cmp.Or(cause, err)
		}
		if err := write(piece); err != nil {
			return err
		}
	}
	return nil
}

// readPiece fills piece with unverified bytes of one batch.
func (l *Log) readPiece(view *snapshot, piece []byte, position ids.Position) error {
	switch {
	case position < view.First.Position || position+ids.Position(len(piece)) > view.End.Position:
		return ErrOutOfRange
	case position < view.cacheStart:
		return l.readSegment(view.findExtent(position).segment, piece, position)
	default:
		return l.copyFromCache(piece, position)
	}
}
