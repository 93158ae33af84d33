package archive

import (
	"context"
	"encoding/binary"
	"fmt"
	"path"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	segmentNameFormat = "%016x-%016x-%016x-%016x-%016x-%08x-%016x.v1.log"
	// indexInterval is the least distance between indexed batches.
	indexInterval   = 256 << 10
	indexEntryBytes = 24
	// maxSegmentBytes is above the highest segment_bytes plus a batch and a checkpoint.
	maxSegmentBytes  = 2 << 30
	cachedIndexCount = 64
)

// Segment is an archived segment. All of it but StoredAt is in its key. The object holds
// the batches from Start to End, and then an index.
type Segment struct {
	Key        string
	Start, End ids.Point
	// Term and Checksum are those of its last batch.
	Term     ids.Term
	Checksum record.Checksum
	// UnixNano is the time of the checkpoint that follows it.
	UnixNano int64
	StoredAt time.Time
}

// GetBytes returns the length of the segment's batches.
func (s *Segment) GetBytes() int64 { return int64(s.End.Position - s.Start.Position) }

// formatSegmentPrefix returns what the keys of the segments that end at endOffset start with.
// Below the first level, a directory has at most 4,096 entries of a branch, so a lookup is
// cheap in a file system too.
func formatSegmentPrefix(logDirectory string, endOffset ids.Offset) string {
	digits := fmt.Sprintf("%016x", endOffset)
	return path.Join(logDirectory, "segments", digits[:7], digits[7:10], digits[10:13], digits)
}

func (s *Segment) formatKey(logDirectory string) string {
	name := fmt.Sprintf(segmentNameFormat, s.End.Offset, s.End.Position, s.Start.Offset, s.Start.Position, s.Term, s.Checksum, uint64(s.UnixNano))
	return path.Join(path.Dir(formatSegmentPrefix(logDirectory, s.End.Offset)), name)
}

// ParseSegment decodes the key of a segment.
func ParseSegment(logDirectory string, entry Entry) (Segment, error) {
	s := Segment{Key: entry.Key, StoredAt: entry.StoredAt}
	var unixNano uint64
	_, err := fmt.Sscanf(path.Base(entry.Key), segmentNameFormat, &s.End.Offset, &s.End.Position, &s.Start.Offset, &s.Start.Position, &s.Term, &s.Checksum, &unixNano)
	s.UnixNano = int64(unixNano)
	if err != nil || s.formatKey(logDirectory) != entry.Key || s.GetBytes() <= 0 || s.GetBytes() > maxSegmentBytes {
		return Segment{}, fmt.Errorf("%s is not named as a segment of archive format version %d", entry.Key, FormatVersion)
	}
	return s, nil
}

// indexEntry is the start and the time of a batch.
type indexEntry struct {
	ids.Point
	unixNano int64
}

// segmentIndex lists some batches of a segment, from its first. When it has been loaded,
// a last entry holds the segment's end.
type segmentIndex struct {
	Segment
	entries []indexEntry
}

func (x *segmentIndex) add(header record.Header) {
	if count := len(x.entries); count == 0 || header.Start.Position >= x.entries[count-1].Position+indexInterval {
		x.entries = append(x.entries, indexEntry{header.Start, header.UnixNano})
	}
}

func (x *segmentIndex) encode() []byte {
	var body []byte
	for _, entry := range x.entries {
		for _, field := range []uint64{uint64(entry.Position), uint64(entry.Offset), uint64(entry.unixNano)} {
			body = binary.LittleEndian.AppendUint64(body, field)
		}
	}
	return envelope.Append(nil, FormatVersion, body)
}

// readIndex reads the index of a segment from the store.
func (a *Archive) readIndex(ctx context.Context, segment Segment) (*segmentIndex, error) {
	buffer := make([]byte, envelope.HeaderSize+indexEntryBytes*(segment.GetBytes()/indexInterval+1))
	byteCount, err := a.store.Read(ctx, segment.Key, segment.GetBytes(), buffer)
	if err != nil {
		return nil, err
	}
	body, err := envelope.Parse(buffer[:byteCount], FormatVersion)
	if err != nil {
		return nil, describeEnvelopeError(segment.Key, err)
	}
	x, input := &segmentIndex{Segment: segment}, record.NewDecoder(body)
	for len(input.GetRemainder()) > 0 {
		x.entries = append(x.entries, indexEntry{input.ReadPoint(), int64(input.ReadUint64())})
	}
	x.entries = append(x.entries, indexEntry{segment.End, segment.UnixNano})
	isValid := !input.HasFailed() && x.entries[0].Point == segment.Start
	for index, entry := range x.entries[1:] {
		previous := x.entries[index]
		isValid = isValid && entry.Position > previous.Position && entry.Position-previous.Position <= indexInterval+record.MaxBatchBytes
	}
	if !isValid {
		return nil, fmt.Errorf("%w %s: its index does not match its name", ErrDamaged, segment.Key)
	}
	return x, nil
}

// loadIndex is readIndex with a cache.
func (a *Archive) loadIndex(ctx context.Context, segment Segment) (*segmentIndex, error) {
	if cached := a.findCachedIndex(func(cached *Segment) bool { return cached.Key == segment.Key }); cached != nil {
		return cached, nil
	}
	x, err := a.readIndex(ctx, segment)
	if err != nil {
		return nil, err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.indexes = append(a.indexes[max(0, len(a.indexes)+1-cachedIndexCount):], x)
	return x, nil
}

func (a *Archive) findCachedIndex(matches func(*Segment) bool) *segmentIndex {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index := slices.IndexFunc(a.indexes, func(x *segmentIndex) bool { return matches(&x.Segment) }); index >= 0 {
		return a.indexes[index]
	}
	return nil
}

// chain is a verified run of batches.
type chain struct {
	end ids.Point
	// previous is the checksum that the first batch follows, and last that of the last one.
	previous, last record.Checksum
}

// readBatches fills buffer with the batches of segment that begin at start, and verifies them.
func (a *Archive) readBatches(ctx context.Context, segment *Segment, start ids.Point, buffer []byte) (chain, error) {
	byteCount, err := a.store.Read(ctx, segment.Key, int64(start.Position-segment.Start.Position), buffer)
	if err != nil {
		return chain{}, err
	}
	verified := chain{end: start}
	for batch, err := range record.Batches(buffer[:byteCount]) {
		if verified.end == start {
			verified.previous, verified.last = batch.PreviousChecksum, batch.PreviousChecksum
		}
		if err != nil || batch.Verify() != nil || batch.Start != verified.end || batch.PreviousChecksum != verified.last {
			break
		}
		verified.end, verified.last = batch.End(), batch.Checksum
	}
	isAtEnd := verified.end.Position == segment.End.Position
	if verified.end.Position != start.Position+ids.Position(len(buffer)) || isAtEnd && (verified.end != segment.End || verified.last != segment.Checksum) {
		return chain{}, fmt.Errorf("%w %s: no valid batch at offset %d, position %d", ErrDamaged, segment.Key, verified.end.Offset, verified.end.Position)
	}
	return verified, nil
}
