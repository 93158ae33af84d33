package wal

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	chunkSize = 64 << 10
	// maxPinnedChunks is how many chunks a reader takes with one acquisition of
	// the log's mutex.
	maxPinnedChunks = 32
)

// chunk holds the log bytes from a multiple of chunkSize. They never change
// once appended, so a reader with a reference copies them without a lock.
type chunk struct {
	data           *[chunkSize]byte
	referenceCount atomic.Int32
}

var chunkPool = sync.Pool{New: func() any { return &chunk{data: new([chunkSize]byte)} }}

func acquireChunk() *chunk {
	acquired, _ := chunkPool.Get().(*chunk)
	acquired.referenceCount.Store(1)
	return acquired
}

func (c *chunk) release() {
	if c.referenceCount.Add(-1) == 0 {
		chunkPool.Put(c)
	}
}

// cache is the in-memory tail of the log, [start, end). The log's mutex guards it.
type cache struct {
	capacity   ids.Position
	start, end ids.Position
	chunks     []*chunk
}

func (c *cache) getChunkIndex(position ids.Position) int {
	return int(position/chunkSize - c.start/chunkSize)
}

func (c *cache) append(data []byte) {
	for len(data) > 0 {
		index := c.getChunkIndex(c.end)
		if index == len(c.chunks) {
			c.chunks = append(c.chunks, acquireChunk())
		}
		count := copy(c.chunks[index].data[c.end%chunkSize:], data)
		data = data[count:]
		c.end += ids.Position(count)
	}
}

// evict drops what exceeds the capacity, but nothing at or after durable.
func (c *cache) evict(durable ids.Position) {
	if c.end-c.start <= c.capacity {
		return
	}
	start := min(durable, c.end-c.capacity)
	count := c.getChunkIndex(start)
	releaseChunks(c.chunks[:count])
	c.start, c.chunks = start, c.chunks[count:]
}

func (c *cache) reset(position ids.Position) {
	releaseChunks(c.chunks)
	c.start, c.end, c.chunks = position, position, nil
}

func (c *cache) truncate(end ids.Position) {
	if end <= c.start {
		c.reset(end)
		return
	}
	// The chunk that holds end is replaced, because a reader may be copying the
	// bytes that the next append would overwrite.
	index := c.getChunkIndex(end)
	replacement := acquireChunk()
	copy(replacement.data[:end%chunkSize], c.chunks[index].data[:])
	releaseChunks(c.chunks[index:])
	c.end, c.chunks = end, append(slices.Clip(c.chunks[:index]), replacement)
}

func releaseChunks(chunks []*chunk) {
	for _, released := range chunks {
		released.release()
	}
	clear(chunks)
}

// pin stores in pinned a reference to the first chunks of [from, to), and
// returns their count: zero unless the whole range is cached.
func (c *cache) pin(pinned []*chunk, from, to ids.Position) int {
	if from < c.start || to > c.end {
		return 0
	}
	count := copy(pinned, c.chunks[c.getChunkIndex(from):c.getChunkIndex(to-1)+1])
	for _, referenced := range pinned[:count] {
		referenced.referenceCount.Add(1)
	}
	return count
}

// copyFromCache fills destination with the log bytes at position. It returns
// errStale if they are no longer cached.
func (l *Log) copyFromCache(destination []byte, position ids.Position) error {
	var pinned [maxPinnedChunks]*chunk
	for len(destination) > 0 {
		l.mutex.Lock()
		pinnedCount := l.cache.pin(pinned[:], position, position+ids.Position(len(destination)))
		l.mutex.Unlock()
		if pinnedCount == 0 {
			return errStale
		}
		for _, source := range pinned[:pinnedCount] {
			count := copy(destination, source.data[position%chunkSize:])
			destination = destination[count:]
			position += ids.Position(count)
			source.release()
		}
	}
	return nil
}
