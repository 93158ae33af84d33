package wal

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const chunkSize = 64 << 10

// chunk holds the log bytes from a multiple of chunkSize. They never change once
// appended, so a reader with a reference copies them without a lock. Only data is
// recycled: a chunk whose last reference is gone never gets another.
type chunk struct {
	data           *[chunkSize]byte
	referenceCount atomic.Int32
}

var chunkPool = sync.Pool{New: func() any { return new([chunkSize]byte) }}

func acquireChunk() *chunk {
	acquired := new(chunk)
	acquired.data, _ = chunkPool.Get().(*[chunkSize]byte)
	acquired.referenceCount.Store(1)
	return acquired
}

// retain adds a reference, unless the chunk has been recycled.
func (c *chunk) retain() bool {
	for count := c.referenceCount.Load(); count > 0; count = c.referenceCount.Load() {
		if c.referenceCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
	return false
}

func (c *chunk) release() {
	if c.referenceCount.Add(-1) == 0 {
		chunkPool.Put(c.data)
		c.data = nil
	}
}

// cacheView is the content of the cache at one moment, [start, end). No element
// of chunks is ever replaced, so a copy of the struct is a snapshot.
type cacheView struct {
	start, end ids.Position
	chunks     []*chunk
}

func (v *cacheView) getChunkIndex(position ids.Position) int {
	return int(position/chunkSize - v.start/chunkSize)
}

// copyTo fills destination with the log bytes at position. It returns errStale
// if they are not cached, or no longer.
func (v *cacheView) copyTo(destination []byte, position ids.Position) error {
	return v.visit(position, len(destination), func(piece []byte) { destination = destination[copy(destination, piece):] })
}

// visit passes the byteCount bytes at position to consume, in pieces that it must not keep.
func (v *cacheView) visit(position ids.Position, byteCount int, consume func(piece []byte)) error {
	if position < v.start || position+ids.Position(byteCount) > v.end {
		return errStale
	}
	for byteCount > 0 {
		source := v.chunks[v.getChunkIndex(position)]
		if !source.retain() {
			return errStale
		}
		count := min(byteCount, int(chunkSize-position%chunkSize))
		consume(source.data[position%chunkSize:][:count])
		source.release()
		byteCount, position = byteCount-count, position+ids.Position(count)
	}
	return nil
}

// cache is the in-memory tail of the log. Changing it requires the log's mutex.
// Reading it takes no lock, so no number of readers delays an append.
type cache struct {
	cacheView
	capacity  ids.Position
	published atomic.Pointer[cacheView]
	// extraBytes is set by ExtendCache, without the mutex.
	extraBytes atomic.Int64
	// appendRate is a moving average of appendedBytes, which counts from one divideCache to the next.
	appendedBytes int
	appendRate    float64
}

func (c *cache) publish() { c.published.Store(new(c.cacheView)) }

func (c *cache) append(parts ...[]byte) {
	for _, data := range parts {
		c.appendedBytes += len(data)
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
	c.publish()
}

// evict drops what exceeds the capacity, but nothing at or after durable.
func (c *cache) evict(durable ids.Position) {
	if capacity := c.capacity + min(ids.Position(c.extraBytes.Load()), 2*c.capacity); c.end-c.start > capacity {
		c.dropBefore(min(durable, c.end-capacity))
	}
}

func (c *cache) dropBefore(start ids.Position) {
	if start > c.start {
		count := c.getChunkIndex(start)
		c.replace(cacheView{start, c.end, c.chunks[count:]}, c.chunks[:count])
	}
}

func (c *cache) reset(position ids.Position) {
	c.replace(cacheView{start: position, end: position}, c.chunks)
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
	c.replace(cacheView{c.start, end, append(slices.Clip(c.chunks[:index]), replacement)}, c.chunks[index:])
}

// replace publishes next, and then releases the chunks that it lacks.
func (c *cache) replace(next cacheView, dropped []*chunk) {
	c.cacheView = next
	c.publish()
	for _, released := range dropped {
		released.release()
	}
}

// divideCache gives the logs that are not suspended equal capacities. The others keep what those
// leave unused, unless they are many: each would keep a whole chunk. Many logs divide half of the cache
// by their rates, or the busiest would not keep what its standbys are about to read. It requires the store's mutex.
func (s *Store) divideCache() {
	var active, suspended []*Log
	for _, l := range s.logs {
		if l.isSuspended.Load() {
			suspended = append(suspended, l)
		} else {
			active = append(active, l)
		}
	}
	unusedBytes, equalBytes, totalRate := s.cacheBytes, s.cacheBytes, 1.0
	if len(s.logs) > maxSmallStoreLogs {
		equalBytes /= 2
	}
	for _, l := range active {
		totalRate += l.updateAppendRate()
	}
	for _, l := range active {
		weightedBytes := ids.Position(float64(s.cacheBytes-equalBytes) * l.cache.appendRate / totalRate)
		unusedBytes -= l.resizeCache(equalBytes/ids.Position(len(active)) + weightedBytes)
	}
	for _, l := range suspended {
		if len(s.logs) > maxSpareOwnerCount {
			l.clearCache()
		}
		unusedBytes -= l.resizeCache(unusedBytes)
	}
}

// updateAppendRate returns appendRate.
func (l *Log) updateAppendRate() float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c := &l.cache
	c.appendRate, c.appendedBytes = c.appendRate+(float64(c.appendedBytes)-c.appendRate)/16, 0
	return c.appendRate
}

// clearCache does nothing while the segments lack any log.
func (l *Log) clearCache() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.cache.chunks) > 0 && l.cache.end <= l.state.Stored.Position {
		l.cache.reset(l.cache.end)
	}
}

// resizeCache returns how much of capacity is in use.
func (l *Log) resizeCache(capacity ids.Position) ids.Position {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cache.capacity = capacity
	l.cache.evict(l.state.Stored.Position)
	return min(capacity, l.cache.end-l.cache.start)
}

// ExtendCache lets the cache exceed its share of Options.CacheBytes by byteCount, up to three times that share. It replaces the last call.
func (l *Log) ExtendCache(byteCount int64) { l.cache.extraBytes.Store(byteCount) }

// IsCached reports whether a read at position would now need no disk.
func (l *Log) IsCached(position ids.Position) bool { return position >= l.cache.published.Load().start }

// copyFromCache is cacheView.copyTo for the latest view.
func (l *Log) copyFromCache(destination []byte, position ids.Position) error {
	if len(destination) == 0 {
		return nil
	}
	return l.cache.published.Load().copyTo(destination, position)
}
