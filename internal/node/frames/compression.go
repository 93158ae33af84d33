package frames

import (
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// cachedChunkCount covers senders that are up to 80 ms apart.
	cachedChunkCount = 16
	// A chunk is sent compressed if that saves 1/minSavingDivisor of it. If not,
	// skipFactor times as much log is sent before the next attempt.
	minSavingDivisor = 8
	skipFactor       = 32
	// Each sender compresses up to maxUnsharedBytes by itself, which takes no lock and leaves no memory with the replica.
	maxUnsharedBytes = 16 << 10
)

var unsharedChunks = sync.Pool{New: func() any { return new(chunk) }}

// chunkCache compresses saved log once for all senders. Those that keep up
// start each frame at the same position, and a primary's log never changes
// within its term, so those two identify a chunk.
type chunkCache struct {
	mutex     sync.Mutex
	keys      [cachedChunkCount]chunkKey
	chunks    [cachedChunkCount]chunk
	nextIndex int
}

type chunkKey struct {
	term  ids.Term
	start ids.Position
}

// chunk is the log of one frame. Its memory is reused for later ones.
type chunk struct {
	mutex  sync.Mutex
	key    chunkKey
	length ids.Position
	// compressed is empty if the log is unreadable, too large or incompressible.
	compressed []byte
}

// getChunk returns the chunk for key, which is the oldest if key is new. Its content may be that of another key.
func (c *chunkCache) getChunk(key chunkKey) *chunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.Index(c.keys[:], key)
	if index < 0 {
		index, c.nextIndex = c.nextIndex, (c.nextIndex+1)%cachedChunkCount
		c.keys[index] = key
	}
	return &c.chunks[index]
}

func (c *chunk) compress(buffer []byte, e *Encoder, frame *replication.Frame) {
	c.length, c.compressed = 0, c.compressed[:0]
	batches, err := e.readLog(frame, buffer[:0], wire.MaxCompressibleBytes)
	if err != nil {
		return // The uncompressed read that follows reports err.
	}
	c.length = ids.Position(len(batches))
	if c.compressed = wire.CompressBatches(c.compressed, batches); len(c.compressed) > len(batches)-len(batches)/minSavingDivisor {
		c.compressed = c.compressed[:0]
	}
}

// encodeCompressed returns false if the log must be sent as it is. Another
// sender's chunk may end beyond frame.Limit, but holds only saved log as well.
func (e *Encoder) encodeCompressed(frame *replication.Frame, buffer []byte) ([]byte, bool) {
	if frame.Limit-frame.Cursor <= maxUnsharedBytes {
		own, _ := unsharedChunks.Get().(*chunk)
		defer unsharedChunks.Put(own)
		own.compress(buffer, e, frame)
		return own.encode(frame, buffer)
	}
	key := chunkKey{frame.CompressionTerm, frame.Cursor}
	shared := e.chunks.getChunk(key)
	shared.mutex.Lock()
	defer shared.mutex.Unlock()
	if shared.key != key {
		shared.key = key
		shared.compress(buffer, e, frame)
	}
	return shared.encode(frame, buffer)
}

func (c *chunk) encode(frame *replication.Frame, buffer []byte) ([]byte, bool) {
	if len(c.compressed) == 0 {
		frame.CompressFrom = frame.Cursor + skipFactor*c.length
		return nil, false
	}
	frame.Cursor += c.length
	return frame.Ship.AppendCompressedFrame(buffer[:0], c.compressed), true
}
