package wal

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

// indexInterval is the least distance between indexed batches. Every batch
// starts less than this far after an indexed one.
const indexInterval = 64 << 10

// index is the sparse index of one segment. It is stored after the segment's
// last batch when the next segment starts, and can be rebuilt by a scan.
type index struct {
	// points starts with the start of the segment. It is never modified in place.
	points         []ids.Point
	latestUnixNano int64
	// isMonotonic is true if the times of all batches are known to be in order. It is not stored.
	isMonotonic bool
}

func newIndex(start ids.Point) *index { return &index{points: []ids.Point{start}, isMonotonic: true} }

func (x *index) add(header record.Header) {
	x.isMonotonic = x.isMonotonic && header.UnixNano >= x.latestUnixNano
	x.latestUnixNano = max(x.latestUnixNano, header.UnixNano)
	if header.Start.Position >= x.points[len(x.points)-1].Position+indexInterval {
		x.points = append(x.points, header.Start)
	}
}

func (x *index) addBatch(batch record.Batch) { x.add(batch.Header) }

// truncate drops the points at or after end, which is after the first.
func (x *index) truncate(end ids.Position) {
	for x.points[len(x.points)-1].Position >= end {
		x.points = slices.Clip(x.points[:len(x.points)-1])
	}
}

func (x *index) encode(end ids.Point) []byte {
	body := appendFields(appendPoint(nil, end), uint64(x.latestUnixNano))
	for _, point := range x.points {
		body = appendPoint(body, point)
	}
	return envelope.Append(nil, SegmentFormatVersion, body)
}

// computeMaxIndexBytes bounds the encoded index of a segment of segmentBytes.
func computeMaxIndexBytes(segmentBytes int64) int64 {
	return envelope.HeaderSize + 24 + 16*(segmentBytes/indexInterval+1)
}

// parseIndex returns nil unless data starts with an index of the extent.
func parseIndex(data []byte, owner extent) *index {
	if parsed, end := decodeIndex(data, owner.start); end == owner.end {
		return parsed
	}
	return nil
}

// decodeIndex returns nil unless data starts with an index of the segment at start.
func decodeIndex(data []byte, start ids.Point) (parsed *index, end ids.Point) {
	body, err := envelope.Parse(data, SegmentFormatVersion)
	if err != nil {
		return nil, end
	}
	input := record.NewDecoder(body)
	end = input.ReadPoint()
	parsed = &index{latestUnixNano: int64(input.ReadUint64()), points: []ids.Point{input.ReadPoint()}}
	for len(input.GetRemainder()) > 0 {
		point := input.ReadPoint()
		if point.Position <= parsed.points[len(parsed.points)-1].Position || point.Position >= end.Position {
			return nil, end
		}
		parsed.points = append(parsed.points, point)
	}
	if input.HasFailed() || parsed.points[0] != start {
		return nil, end
	}
	return parsed, end
}

// loadIndex returns a private copy of the index of a segment: from memory,
// from the file, or else from a scan.
func (l *Log) loadIndex(view *snapshot, owner extent) (*index, error) {
	if found, err := l.findIndex(owner); found != nil || err != nil {
		return found, err
	}
	return l.checkSegment(view, owner)
}

// loadIndexBefore is loadIndex for the batches that a truncation at end keeps.
func (l *Log) loadIndexBefore(view *snapshot, owner extent, end ids.Point) (*index, error) {
	kept, err := l.loadIndex(view, owner)
	if err != nil {
		return nil, err
	}
	kept.truncate(end.Position)
	span, latestUnixNano := Range{owner.start.Position, end.Position}, int64(0)
	if kept.isMonotonic {
		span.From = kept.points[len(kept.points)-1].Position
	}
	for buffer := []byte(nil); span.From < span.To; span.From += ids.Position(len(buffer)) {
		if buffer, err = l.Read(buffer[:0], span.From, span.To, scanWindowBytes); err != nil {
			return kept, nil //nolint:nilerr // Its time remains an upper bound.
		}
		for batch := range record.CheckedBatches(buffer) {
			latestUnixNano = max(latestUnixNano, batch.UnixNano)
		}
	}
	kept.latestUnixNano = latestUnixNano
	return kept, nil
}

// findIndex returns nil if the stored index is missing or damaged.
func (l *Log) findIndex(owner extent) (*index, error) {
	l.mutex.Lock()
	if open := l.findOpenIndex(owner.start); open != nil {
		found := &index{slices.Clip(open.points), open.latestUnixNano, open.isMonotonic}
		l.mutex.Unlock()
		found.truncate(owner.end.Position)
		return found, nil
	}
	l.mutex.Unlock()
	data := make([]byte, min(computeMaxIndexBytes(owner.getFileOffset(owner.end.Position)), record.MaxBatchBytes))
	if err := l.readSegment(owner.segment, data, owner.end.Position); err != nil && !isMediaError(err) {
		return nil, err
	}
	return parseIndex(data, owner), nil
}

// findOpenIndex returns the in-memory index of the segment at start, or nil.
// The caller holds the mutex.
func (l *Log) findOpenIndex(start ids.Point) *index {
	for _, candidate := range l.indexes {
		if candidate.points[0] == start {
			return candidate
		}
	}
	return nil
}
