package replication

import (
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// cachedChunkCount covers senders that are up to 80 ms apart.
	cachedChunkCount = 16
	// A chunk is sent compressed if that saves 1/minSavingDivisor of it. If not,
	// skipFactor times as much log is sent before the next attempt.
	minSavingDivisor = 8
	skipFactor       = 32
)

// chunkCache compresses saved log once for all senders. Those that keep up
// start each frame at the same position, and a primary's log never changes
// within its term, so those two identify a chunk.
type chunkCache struct {
	mutex     sync.Mutex
	chunks    [cachedChunkCount]*chunk
	nextIndex int
}

// chunk is the log of one frame.
type chunk struct {
	term  ids.Term
	start ids.Position
	// once is run by the first sender, and sets the remaining fields.
	once   sync.Once
	length ids.Position
	// compressed is nil if the log is unreadable, too large or incompressible.
	compressed []byte
}

// getChunk returns the chunk at start, which replaces the oldest if it is new.
func (c *chunkCache) getChunk(term ids.Term, start ids.Position) *chunk {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, cached := range c.chunks {
		if cached != nil && cached.term == term && cached.start == start {
			return cached
		}
	}
	added := &chunk{term: term, start: start}
	c.chunks[c.nextIndex], c.nextIndex = added, (c.nextIndex+1)%cachedChunkCount
	return added
}

func (c *chunk) compress(buffer []byte, log *wal.Log, frame *Frame) {
	batches, err := frame.readLog(log, buffer[:0], wire.MaxCompressibleBytes)
	if err != nil {
		return // The uncompressed read that follows reports err.
	}
	c.length = ids.Position(len(batches))
	if compressed := wire.CompressBatches(batches); len(compressed) <= len(batches)-len(batches)/minSavingDivisor {
		c.compressed = compressed
	}
}

// isCompressedFor is false for any log that a write waits for.
func (p *primary) isCompressedFor(s *standby) bool {
	return p.node.getPolicy().WANCompression && !s.isFedAtOnce() && s.member.Site != p.node.member.Site
}

// encodeCompressed returns false if the log must be sent as it is. Another
// sender's chunk may end beyond frame.limit, but holds only saved log as well.
func (e *Encoder) encodeCompressed(frame *Frame, buffer []byte) ([]byte, bool) {
	shared := e.chunks.getChunk(frame.compressionTerm, frame.cursor)
	shared.once.Do(func() { shared.compress(buffer, e.Log, frame) })
	if shared.compressed == nil {
		frame.compressFrom = shared.start + skipFactor*shared.length
		return nil, false
	}
	frame.cursor += shared.length
	return frame.ship.AppendCompressedFrame(buffer[:0], shared.compressed), true
}
