package wire

import (
	"sync"

	"github.com/klauspost/compress/zstd"
)

// MaxCompressibleBytes bounds the batches of a compressed Ship, and so the
// memory that decompressing one frame can take.
const MaxCompressibleBytes = 2 << 20

// maxEncoderCount bounds concurrent compressions, each of which has its own tables.
const maxEncoderCount = 4

var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		// Batches have checksums of their own. Constant options cannot fail.
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
			zstd.WithWindowSize(MaxCompressibleBytes), zstd.WithEncoderConcurrency(maxEncoderCount))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(MaxCompressibleBytes), zstd.WithDecoderConcurrency(1))
		return decoder
	})
)

// CompressBatches returns at most MaxCompressibleBytes of batches as one
// Zstandard frame.
func CompressBatches(batches []byte) []byte {
	return getEncoder().EncodeAll(batches, make([]byte, 0, len(batches)/2))
}

// AppendCompressedFrame appends a frame that is parsed as s, with the batches
// from which CompressBatches made compressed.
func (s *Ship) AppendCompressedFrame(buffer, compressed []byte) []byte {
	return append(s.appendFields(appendFrameHeader(buffer, TypeCompressedShip, shipFixedBytes+len(compressed))), compressed...)
}

func decompressBatches(compressed []byte) ([]byte, error) {
	batches, err := getDecoder().DecodeAll(compressed, nil)
	if err != nil {
		return nil, NewError(CodeMalformed, "shipped log does not decompress to at most %d bytes: %v", MaxCompressibleBytes, err)
	}
	return batches, nil
}
