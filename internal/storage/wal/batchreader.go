package wal

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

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
		err = l.retryIfStale(func(view *snapshot) error { return l.readPiece(view, piece, r.position) })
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
