package archive

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	segmentNameFormat = "%016x-%016x-%016x-%016x-%016x-%08x-%016x"
	// maxCopyNumber bounds how often a segment is stored again beside unreadable objects.
	maxCopyNumber = 0xff
	// indexInterval is the least distance between indexed batches.
	indexInterval     = 256 << 10
	indexEntryBytes   = 24
	plaintextEndBytes = 8
	// maxSegmentBytes is above the highest segment_bytes plus a batch and a checkpoint.
	maxSegmentBytes  = 2 << 30
	cachedIndexCount = 64
)

var (
	segmentNamePattern = regexp.MustCompile(`^(?:[0-9a-f]{16}-){5}[0-9a-f]{8}-[0-9a-f]{16}(?:-([0-9a-f]{2}))?(\.open)?\.v(\d+)\.log$`)
	errForeignKey      = errors.New("not the key of a segment")
)

// Segment is an archived segment, as its listing describes it. The object holds
// the batches from Start to End, and then an index.
type Segment struct {
	Key        string
	Start, End ids.Point
	// Term and Checksum are those of its last batch.
	Term     ids.Term
	Checksum record.Checksum
	// UnixNano is the time of the checkpoint that follows it, or that of its last batch if IsOpen.
	UnixNano int64
	// IsOpen is true if that checkpoint was lost, so End may be inside the segment. A longer object supersedes it.
	IsOpen bool
	// CopyNumber is above that of each unreadable object that this one replaces.
	CopyNumber int
	// KeyID names the key that encrypts it, if any.
	KeyID topology.ArchiveKeyID
	// ReplacedEnd is the end of a shorter and newer object with the same Start, which serves the log before it.
	ReplacedEnd ids.Point
	StoredAt    time.Time
	IsCold      bool
	// HasWrongSize is true if the listing alone shows that the object is damaged.
	HasWrongSize bool
}

// GetBytes returns the length of the segment's batches.
func (s *Segment) GetBytes() int64 { return int64(s.End.Position - s.Start.Position) }

// GetRange returns the log that the segment holds.
func (s *Segment) GetRange() ids.Range { return ids.Range{First: s.Start, End: s.End} }

// GetServedRange returns the part of GetRange that no other object replaces.
func (s *Segment) GetServedRange() ids.Range {
	if s.ReplacedEnd.Position > s.Start.Position {
		return ids.Range{First: s.ReplacedEnd, End: s.End}
	}
	return s.GetRange()
}

// formatSegmentPrefix returns what the keys of the segments that end at endOffset start with.
// Below the first level, a directory has at most 4,096 entries of a branch, so a lookup is
// cheap in a file system too.
func formatSegmentPrefix(logDirectory string, endOffset ids.Offset) string {
	digits := fmt.Sprintf("%016x", endOffset)
	return path.Join(logDirectory, "segments", digits[:7], digits[7:10], digits[10:13], digits)
}

// formatKey sorts the newest copy of a segment first.
func (s *Segment) formatKey(logDirectory string) string {
	name := fmt.Sprintf(segmentNameFormat, s.End.Offset, s.End.Position, s.Start.Offset, s.Start.Position, s.Term, s.Checksum, uint64(s.UnixNano))
	if s.CopyNumber > 0 {
		name += fmt.Sprintf("-%02x", maxCopyNumber-s.CopyNumber)
	}
	if s.IsOpen {
		name += ".open"
	}
	return FormatEncryptedKey(path.Join(path.Dir(formatSegmentPrefix(logDirectory, s.End.Offset)), name+".v1.log"), s.KeyID)
}

// ParseSegment decodes the key of a segment.
func ParseSegment(logDirectory string, entry Entry) (Segment, error) {
	plainKey, keyID := ParseEncryptedKey(entry.Key)
	match := segmentNamePattern.FindStringSubmatch(path.Base(plainKey))
	if match == nil {
		return Segment{}, fmt.Errorf("%s is %w", entry.Key, errForeignKey)
	} else if match[3] != "1" {
		return Segment{}, fmt.Errorf("%s has segment format version %s, and this build reads version %d", entry.Key, match[3], segmentFormatVersion)
	}
	s := Segment{Key: entry.Key, KeyID: keyID, StoredAt: entry.StoredAt, IsCold: entry.IsCold, IsOpen: match[2] != ""}
	if complement, err := strconv.ParseUint(match[1], 16, 8); err == nil {
		s.CopyNumber = maxCopyNumber - int(complement)
	}
	var unixNano uint64
	_, err := fmt.Sscanf(match[0], segmentNameFormat, &s.End.Offset, &s.End.Position, &s.Start.Offset, &s.Start.Position, &s.Term, &s.Checksum, &unixNano)
	s.UnixNano = int64(unixNano)
	if err != nil || s.formatKey(logDirectory) != entry.Key || s.GetBytes() <= 0 || s.GetBytes() > maxSegmentBytes {
		return Segment{}, fmt.Errorf("%s is %w", entry.Key, errForeignKey)
	}
	indexBytes := entry.ByteCount - s.GetBytes()
	s.HasWrongSize = indexBytes < envelope.HeaderSize+indexEntryBytes || indexBytes > s.getMaxIndexBytes()
	return s, nil
}

func (s *Segment) getMaxIndexBytes() int64 {
	maxBytes := envelope.HeaderSize + indexEntryBytes*(s.GetBytes()/indexInterval+1)
	if s.KeyID != "" {
		maxBytes += plaintextEndBytes
	}
	return maxBytes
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
	// plaintextEnd is the uploader's Archive.SetPlaintextEnd. Only an encrypted segment stores it.
	plaintextEnd *ids.Offset
}

func (x *segmentIndex) add(header record.Header) {
	if count := len(x.entries); count == 0 || header.Start.Position >= x.entries[count-1].Position+indexInterval {
		x.entries = append(x.entries, indexEntry{header.Start, header.UnixNano})
	}
}

// selectServed returns the index of the log that segment, a listing of the same object, serves.
func (x *segmentIndex) selectServed(segment *Segment) *segmentIndex {
	first := segment.GetServedRange().First
	if first == x.Start {
		return x
	}
	next := slices.IndexFunc(x.entries, func(entry indexEntry) bool { return entry.Position > first.Position })
	return &segmentIndex{Segment: *segment, entries: slices.Concat([]indexEntry{{first, x.entries[next-1].unixNano}}, x.entries[next:])}
}

func (x *segmentIndex) encode() []byte {
	var body []byte
	version := uint32(segmentFormatVersion)
	if x.KeyID != "" && x.plaintextEnd != nil {
		body, version = binary.LittleEndian.AppendUint64(body, uint64(*x.plaintextEnd)), encryptedIndexVersion
	}
	for _, entry := range x.entries {
		for _, field := range []uint64{uint64(entry.Position), uint64(entry.Offset), uint64(entry.unixNano)} {
			body = binary.LittleEndian.AppendUint64(body, field)
		}
	}
	return envelope.Append(nil, version, body)
}

// diagnoseRead is Store.Read, except that an object is damaged if the store twice refuses or ignores a read of it, and then serves the identity.
// One such sequence could be the end of an outage.
func (a *Archive) diagnoseRead(ctx context.Context, key string, offset int64, buffer []byte) (byteCount int, err error) {
	store := a.store
	if a.isOwn {
		store = objectTimeoutStore{store}
	}
	var timeoutError error
	for range 2 {
		switch byteCount, err = store.Read(ctx, key, offset, buffer); {
		case errors.Is(err, silenceError(objectTimeout)) && a.isOwn:
			// The abandoned call may still write to the caller's buffer, so the next one is only a probe.
			timeoutError, buffer = err, make([]byte, len(buffer))
		case err == nil && timeoutError != nil:
			return 0, timeoutError
		case !isReadRefusal(err):
			return byteCount, err
		}
		if _, identityError := Open(ctx, store, a.Cluster, a.Log); identityError != nil && !isUnreadable(identityError) {
			return byteCount, err
		}
	}
	return byteCount, fmt.Errorf("%w %s: %w: %w", ErrDamaged, key, ErrRefused, err)
}

// readIndex reads the index of a segment from the store.
func (a *Archive) readIndex(ctx context.Context, segment Segment) (*segmentIndex, error) {
	buffer := make([]byte, segment.getMaxIndexBytes())
	byteCount, err := a.readObject(ctx, &segment, segment.GetBytes(), buffer)
	if err != nil {
		return nil, err
	}
	body, err := envelope.Parse(buffer[:byteCount], encryptedIndexVersion)
	if err != nil {
		return nil, describeEnvelopeError(segment.Key, err)
	}
	x, input := &segmentIndex{Segment: segment}, record.NewDecoder(body)
	if envelope.GetVersion(buffer) == encryptedIndexVersion {
		x.plaintextEnd = new(ids.Offset(input.ReadUint64()))
	}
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

// forgetIndex makes the next lookup list the store, which may have a newer copy of segment.
func (a *Archive) forgetIndex(segment *Segment) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.indexes = slices.DeleteFunc(a.indexes, func(x *segmentIndex) bool { return x.Key == segment.Key })
}

// chain is a verified run of batches.
type chain struct {
	end ids.Point
	// previous is the checksum that the first batch follows, and last that of the last one.
	previous, last record.Checksum
}

// readBatches fills buffer with the batches of segment that begin at start, and verifies them.
func (a *Archive) readBatches(ctx context.Context, segment *Segment, start ids.Point, buffer []byte) (chain, error) {
	byteCount, err := a.readObject(ctx, segment, int64(start.Position-segment.Start.Position), buffer)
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

// visitBatches passes all verified batches of segment to visit, in pieces. It uses no cache.
// It returns the checksum that the first batch follows.
func (a *Archive) visitBatches(ctx context.Context, segment *Segment, visit func(batches []byte) error) (previous record.Checksum, err error) {
	x, err := a.readIndex(ctx, *segment)
	if err != nil {
		return 0, err
	}
	reader := newSegmentReader(ctx, a, x, nil)
	defer reader.Close()
	for {
		batches, err := reader.Next()
		if errors.Is(err, io.EOF) {
			return previous, nil
		} else if err == nil {
			err = visit(batches)
		}
		if err != nil {
			return 0, err
		}
		if reader.current.start == segment.Start {
			previous = reader.current.chain.previous
		}
	}
}

func (a *Archive) verifySegment(ctx context.Context, segment *Segment) (previous record.Checksum, err error) {
	return a.visitBatches(ctx, segment, func([]byte) error { return nil })
}
