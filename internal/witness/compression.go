package witness

import (
	"bytes"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// The records of thousands of logs compress about thirty times. A small snapshot stays JSON.
const (
	minCompressedBytes = 64 << 10
	// maxSnapshotBytes is far above what the bounds of the state allow.
	maxSnapshotBytes = 1 << 30
)

// The constructors fail only for invalid options.
var (
	getSnapshotEncoder = sync.OnceValue(func() *zstd.Encoder {
		encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1))
		return encoder
	})
	getSnapshotDecoder = sync.OnceValue(func() *zstd.Decoder {
		decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSnapshotBytes))
		return decoder
	})
)

func compressSnapshot(data []byte) []byte {
	if len(data) < minCompressedBytes {
		return data
	}
	return getSnapshotEncoder().EncodeAll(data, nil)
}

func decompressSnapshot(data []byte) ([]byte, error) {
	if bytes.HasPrefix(data, []byte("{")) {
		return data, nil
	}
	return getSnapshotDecoder().DecodeAll(data, nil)
}
