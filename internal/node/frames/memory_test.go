package frames

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A host has one Encoder for each log.
func TestIdleLogsShareOneBoundOnCompressedFrames(t *testing.T) {
	const logCount = cachedChunkCount + 4
	frameCount := 0
	for range logCount {
		log, start := newLogWithRecord(t, bytes.Repeat([]byte("row;"), maxUnsharedBytes))
		encoder := &Encoder{Log: log}
		_, frameType := encodeShip(t, encoder, start)
		require.Equal(t, "the frame's type", frameType, wire.TypeCompressedShip)
		for index := range encoder.chunks.chunks {
			if cap(encoder.chunks.chunks[index].compressed) > 0 {
				frameCount++
			}
		}
	}
	var err error
	if frameCount > cachedChunkCount {
		err = fmt.Errorf("the encoders of %d idle logs retain %d compressed frames, expected at most %d", logCount, frameCount, cachedChunkCount)
	}
	knownbug.ExpectFailure(t, "A node keeps large buffers for each log", "compressed frames", err)
}
