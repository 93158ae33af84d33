package logview

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Sizes and versions of the record format.
const (
	magic = "PGWL"
	// HeaderBytes is the size of the header of each record.
	HeaderBytes = 36
	// formatVersion is the newest version. Each kind is written in the version that last changed it.
	formatVersion = 6
	// firstStateVersion is the oldest of a KindSourceState. parseSourceState converts each.
	firstStateVersion = 4
	fenceTimeBytes    = 8
	// maxCompressedWALBytes is a walsender's largest message, with the largest pages.
	maxCompressedWALBytes = 1 << 20
	// PostgreSQL allows segments of 1 MiB to 1 GiB.
	minSegmentShift = 20
	MaxSegmentShift = 30
)

// errStrayRecord marks a record that no receiver wrote.
var errStrayRecord = errors.New("not PostgreSQL WAL")

type kind uint8

// The kinds of record; see the package comment.
const (
	KindSection kind = iota + 1
	kindWAL
	KindFence
	KindLift
	kindReplicaFence
	// kindCompressedWAL is only stored. ParseChunk returns it as a kindWAL.
	kindCompressedWAL
	KindSourceState
)

// isWAL reports whether the kind belongs to a section.
func (k kind) isWAL() bool { return k == KindSection || k == kindWAL }

func (k kind) getVersion() byte {
	return [...]byte{KindSection: 1, kindWAL: 1, KindFence: 2, KindLift: 2, kindReplicaFence: 3, kindCompressedWAL: 4, KindSourceState: 6}[k]
}

func (k kind) getOptionalFlag() byte {
	if k == KindSourceState {
		return 1
	}
	return 0
}

// Fence refuses the servers on timeline and before, unless that is 0.
type Fence struct {
	Timeline walformat.Timeline
	// Time is when the replica that the fence is for was still a replica, so a server that
	// was promoted earlier is another one. It is 0 in a fence that names no replica.
	Time walformat.UnixMicroseconds
	// LogTime replaces it then. It is when the fence was appended, on the clock of the log's primary.
	LogTime walformat.UnixMicroseconds
}

// Merge returns the effect of two fences, which admits each server that either is for.
func (f Fence) Merge(other Fence) Fence {
	return Fence{Timeline: max(f.Timeline, other.Timeline), Time: selectEarlier(f.Time, other.Time), LogTime: selectEarlier(f.LogTime, other.LogTime)}
}

// selectEarlier ignores a time that is 0.
func selectEarlier(a, b walformat.UnixMicroseconds) walformat.UnixMicroseconds {
	return min(cmp.Or(a, b), cmp.Or(b, a))
}

// Chunk is one record of the log.
type Chunk struct {
	walformat.Database
	walformat.Position
	Kind          kind
	SectionOffset client.Offset
	// data is the history file of a KindSection, which is empty on timeline 1,
	// or WAL that does not cross the end of a segment.
	data []byte
}

// GetEnd returns the position after the chunk's WAL.
func (c *Chunk) GetEnd() walformat.Position {
	if c.Kind == KindSection {
		return c.Position
	}
	return walformat.Position{Timeline: c.Timeline, LSN: c.LSN + walformat.LSN(len(c.data))}
}

// getSegment returns the start of the chunk's segment, which names its section.
func (c *Chunk) getSegment() walformat.Position {
	return walformat.Position{Timeline: c.Timeline, LSN: c.GetSegmentStart(c.LSN)}
}

// getFence requires a KindFence or a kindReplicaFence, and takes the timestamp of its record.
func (c *Chunk) getFence(appendedAt time.Time) Fence {
	if c.Kind == KindFence {
		return Fence{Timeline: c.Timeline, LogTime: walformat.UnixMicroseconds(appendedAt.UnixMicro())}
	}
	return Fence{Timeline: c.Timeline, Time: walformat.UnixMicroseconds(binary.LittleEndian.Uint64(c.data))}
}

// EncodeFence returns the record that stores a fence.
func EncodeFence(d walformat.Database, encoded Fence) []byte {
	if encoded.Time == 0 {
		return EncodeMarker(d, KindFence, encoded.Timeline)
	}
	return binary.LittleEndian.AppendUint64(EncodeMarker(d, kindReplicaFence, encoded.Timeline), uint64(encoded.Time))
}

func (c *Chunk) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, magic...), c.Kind.getVersion(), byte(c.Kind), byte(bits.TrailingZeros64(uint64(c.SegmentBytes))), c.Kind.getOptionalFlag())
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(c.SystemID))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(c.Timeline))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(c.LSN))
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(c.SectionOffset)), c.data...)
}

// appendCompressedTo is appendTo for a kindWAL, which it compresses if that saves an eighth.
func (c *Chunk) appendCompressedTo(buffer []byte) []byte {
	if len(c.data) > maxCompressedWALBytes {
		return c.appendTo(buffer)
	}
	header := Chunk{Database: c.Database, Position: c.Position, Kind: kindCompressedWAL, SectionOffset: c.SectionOffset}
	encoded := slices.Grow(header.appendTo(buffer), s2.MaxEncodedLen(len(c.data)))
	block := s2.Encode(encoded[len(encoded):cap(encoded)], c.data)
	if len(block) > len(c.data)-len(c.data)/8 {
		return c.appendTo(encoded[:len(buffer)])
	}
	return encoded[:len(encoded)+len(block)]
}

func decompressWAL(block []byte) ([]byte, error) {
	if length, err := s2.DecodedLen(block); err == nil && length > maxCompressedWALBytes {
		return nil, fmt.Errorf("its length is %d bytes, expected at most %d", length, maxCompressedWALBytes)
	}
	return s2.Decode([]byte{}, block)
}

// ParseChunk decodes a chunk that may alias the record's data.
func ParseChunk(record client.Record) (Chunk, error) {
	data := record.Data
	// Text can start with the magic, but has no byte of 0 or 1.
	if len(data) < HeaderBytes || string(data[:len(magic)]) != magic || data[7] != kind(data[5]).getOptionalFlag() {
		return Chunk{}, fmt.Errorf("%w: the record at offset %d is %w", walformat.ErrMismatch, record.Offset, errStrayRecord)
	}
	if data[4] > formatVersion {
		return Chunk{}, fmt.Errorf("%w: the record at offset %d has format version %d, expected at most %d", walformat.ErrMismatch, record.Offset, data[4], formatVersion)
	}
	parsed := Chunk{
		Database:      walformat.Database{SystemID: walformat.SystemID(binary.LittleEndian.Uint64(data[8:])), SegmentBytes: 1 << data[6]},
		Position:      walformat.Position{Timeline: walformat.Timeline(binary.LittleEndian.Uint32(data[16:])), LSN: walformat.LSN(binary.LittleEndian.Uint64(data[20:]))},
		Kind:          kind(data[5]),
		SectionOffset: client.Offset(binary.LittleEndian.Uint64(data[28:])),
		data:          data[HeaderBytes:],
	}
	isKindValid := parsed.Kind >= KindSection && parsed.Kind <= KindSourceState &&
		(data[4] == parsed.Kind.getVersion() || parsed.Kind == KindSourceState && data[4] >= firstStateVersion)
	if isKindValid && parsed.Kind == kindCompressedWAL {
		wal, err := decompressWAL(parsed.data)
		if err != nil {
			return Chunk{}, fmt.Errorf("%w: the WAL at offset %d does not decompress: %w", walformat.ErrMismatch, record.Offset, err)
		}
		parsed.Kind, parsed.data = kindWAL, wal
	}
	if !isKindValid ||
		parsed.Kind == kindReplicaFence && len(parsed.data) != fenceTimeBytes ||
		data[6] < minSegmentShift || data[6] > MaxSegmentShift ||
		parsed.SectionOffset > record.Offset || parsed.GetEnd().LSN-parsed.getSegment().LSN > parsed.SegmentBytes {
		return Chunk{}, fmt.Errorf("%w: the record at offset %d has an invalid header", walformat.ErrMismatch, record.Offset)
	}
	return parsed, nil
}

// EncodeMarker returns the header of a record that holds no WAL.
func EncodeMarker(d walformat.Database, markerKind kind, timeline walformat.Timeline) []byte {
	return (&Chunk{Database: d, Position: walformat.Position{Timeline: timeline}, Kind: markerKind}).appendTo(nil)
}

// ConvertLogTime returns the fence for a server whose clock is at most clockOffset ahead of the log's.
// A fence of an earlier term has the timestamp of another clock, and counts from when the primary had received it, or else from the current term. It is before EndOffset.
func (f Fence) ConvertLogTime(primary *wire.ReceiverStatus, endOffset client.Offset, clockOffset time.Duration) Fence {
	logTime := primary.TermStartTime.UnixMicro()
	if endOffset <= primary.InheritedEndOffset {
		logTime = primary.InheritedEndTime.UnixMicro()
	} else if endOffset > primary.TermStartOffset {
		logTime = max(logTime, int64(f.LogTime))
	}
	return Fence{Timeline: f.Timeline, Time: selectEarlier(f.Time, walformat.UnixMicroseconds(logTime+clockOffset.Microseconds()))}
}
