package wire

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/s2"
)

// MaxCompressibleBytes bounds the batches of a compressed Ship, and so the
// memory that decompressing one frame can take.
const MaxCompressibleBytes = 2 << 20

// outputBuffers holds buffers for the worst case, so that results need not be that large.
var outputBuffers = sync.Pool{New: func() any { return new(make([]byte, s2.MaxEncodedLen(MaxCompressibleBytes))) }}

// CompressBatches returns at most MaxCompressibleBytes of batches as one S2
// block.
func CompressBatches(batches []byte) []byte {
	buffer, _ := outputBuffers.Get().(*[]byte)
	defer outputBuffers.Put(buffer)
	return bytes.Clone(s2.Encode(*buffer, batches))
}

// AppendCompressedFrame appends a frame that is parsed as s, with the batches
// from which CompressBatches made compressed.
func (s *Ship) AppendCompressedFrame(buffer, compressed []byte) []byte {
	return append(s.appendPrefix(buffer, TypeCompressedShip, len(compressed)), compressed...)
}

func decompressBatches(compressed []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(compressed); err == nil && length > MaxCompressibleBytes {
		return nil, NewError(CodeMalformed, "shipped log decompresses to %d bytes, and the limit is %d", length, MaxCompressibleBytes)
	}
	batches, err := s2.Decode(nil, compressed)
	if err != nil {
		return nil, NewError(CodeMalformed, "shipped log does not decompress: %v", err)
	}
	return batches, nil
}
