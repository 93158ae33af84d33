package wire

import (
	"slices"

	"github.com/klauspost/compress/s2"
)

// MaxCompressibleBytes bounds the batches of a compressed Ship, and so the
// memory that decompressing one frame can take.
const MaxCompressibleBytes = 2 << 20

// CompressBatches returns at most MaxCompressibleBytes of batches as one S2 block. It reuses buffer if that is long enough.
func CompressBatches(buffer, batches []byte) []byte {
	return s2.Encode(slices.Grow(buffer[:0], s2.MaxEncodedLen(len(batches))), batches)
}

// AppendCompressedFrame appends a frame that is parsed as s, with the batches
// from which CompressBatches made compressed.
func (s *Ship) AppendCompressedFrame(buffer, compressed []byte) []byte {
	return append(s.appendPrefix(buffer, TypeCompressedShip, len(compressed)), compressed...)
}

func decompressBatches(buffer, compressed []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(compressed); err == nil && length > MaxCompressibleBytes {
		return nil, NewError(CodeMalformed, "shipped log decompresses to %d bytes, and the limit is %d", length, MaxCompressibleBytes)
	}
	batches, err := s2.Decode(buffer, compressed)
	if err != nil {
		return nil, NewError(CodeMalformed, "shipped log does not decompress: %v", err)
	}
	return batches, nil
}
