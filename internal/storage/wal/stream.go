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

// BatchReader reads one batch in pieces. It returns the last piece only if the whole batch
// has the checksum in its header, so a receiver never gets all of a damaged or replaced batch.
type BatchReader struct {
	log      *Log
	header   record.Header
	position ids.Position
	digest   record.Digest
}

// NewBatchReader returns a reader of the batch of header.
func (l *Log) NewBatchReader(header record.Header) *BatchReader {
	return &BatchReader{log: l, header: header, position: header.Start.Position}
}

// IsCached reports whether the next piece would now need no disk.
func (r *BatchReader) IsCached() bool { return r.log.IsCached(r.position) }

// ReadPiece fills piece, which must not extend past the batch.
func (r *BatchReader) ReadPiece(piece []byte) error {
	l, end := r.log, r.header.End().Position
	err := l.copyFromCache(piece, r.position)
	if err != nil {
		err = l.retryIfStale(func(view *snapshot) error { return l.readPiece(view.selectPosition(r.position), piece, r.position) })
	}
	r.digest.Add(piece)
	if r.position += ids.Position(len(piece)); err == nil && r.position == end && r.digest.GetChecksum() != r.header.Checksum {
		err = errStale
	}
	if err != nil {
		_, cause := l.Read(nil, r.header.Start.Position, end, 0) // It also records damage.
		return cmp.Or(cause, err)
	}
	return nil
}

// StreamBatch passes the batch of header to write, in pieces that a BatchReader reads into buffer.
func (l *Log) StreamBatch(header record.Header, buffer []byte, write func([]byte) error) (err error) {
	batch := l.NewBatchReader(header)
	for remainingBytes := header.Length; remainingBytes > 0 && err == nil; remainingBytes -= len(buffer) {
		piece := buffer[:min(len(buffer), remainingBytes)]
		if err = batch.ReadPiece(piece); err == nil {
			err = write(piece)
		}
	}
	return err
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
