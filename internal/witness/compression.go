package witness

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The records of many logs compress about thirty times. A small snapshot or Raft entry stays JSON.
const (
	minCompressedBytes = 8 << 10
	// maxSnapshotBytes is far above what the bounds of the state allow.
	maxSnapshotBytes = 1 << 30
	// encoderCount keeps an entry from waiting for a snapshot that is encoded in the background.
	encoderCount = 2
)

// The constructors fail only for invalid options.
var (
	getEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(encoderCount))
		return encoder
	})
	getDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshotBytes))
		return decoder
	})
)

func compressJSON(data []byte) []byte {
	if len(data) < minCompressedBytes {
		return data
	}
	return getEncoder().EncodeAll(data, nil)
}

func decompressJSON(data []byte) ([]byte, error) {
	if bytes.HasPrefix(data, []byte("{")) {
		return data, nil
	}
	return getDecoder().DecodeAll(data, nil)
}
