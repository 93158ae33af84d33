package wal

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Pinned is log in the memory of the cache. It stays unchanged until Release, whatever
// happens to the log.
type Pinned struct {
	// Parts must not be modified. They have ByteCount bytes in all.
	Parts     [][]byte
	ByteCount int
	chunks    []*chunk
}

// Pin is Read without a copy. It returns nil unless the batches are cached.
func (l *Log) Pin(from, to ids.Position, maxBytes int) *Pinned {
	view := l.cache.published.Load()
	end := view.findBatchesEnd(Range{from, min(to, view.end)}, maxBytes)
	if end == from {
		return nil
	}
	pinned := &Pinned{ByteCount: int(end - from)}
	for position := from; position < end; {
		source := view.chunks[view.getChunkIndex(position)]
		if !source.retain() {
			pinned.Release()
			return nil
		}
		part := source.data[position%chunkSize:]
		part = part[:min(len(part), int(end-position))]
		pinned.Parts, pinned.chunks = append(pinned.Parts, part), append(pinned.chunks, source)
		position += ids.Position(len(part))
	}
	return pinned
}

// Release must be called at most once. Without it the memory is collected, but not reused.
func (p *Pinned) Release() {
	for _, released := range p.chunks {
		released.release()
	}
}

// findBatchesEnd returns the end of the first batch of span, or of as many as fit in maxBytes.
func (v *cacheView) findBatchesEnd(span Range, maxBytes int) ids.Position {
	var data [record.HeaderSize]byte
	end := span.From
	for end < span.To && v.copyTo(data[:], end) == nil {
		header, err := record.ParseHeader(data[:])
		next := header.End().Position
		if err != nil || header.Start.Position != end || next > span.To || end > span.From && int(next-span.From) > maxBytes {
			break
		}
		end = next
	}
	return end
}
