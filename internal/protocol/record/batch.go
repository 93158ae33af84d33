// Package record defines the batch, the unit of the log. The primary encodes
// and checksums a batch once; the same bytes go to its disk, to every standby
// and to readers, so replicas are identical byte for byte.
//
// A batch is a header followed by a body. Integers are little-endian.
//
//	 0  checksum           u32  CRC32C of every later byte of the batch
//	 4  length             u32  header and body
//	 8  previous checksum  u32  checksum of the preceding batch
//	12  record count       u32
//	16  term               u64
//	24  position           u64  of this batch's first byte
//	32  offset             u64  of this batch's first record
//	40  time               i64  primary's wall clock, Unix nanoseconds
//	48  version            u8
//	49  kind               u8
//	50  reserved           u16  zero
//
// The position keeps stale bytes in a recycled file from parsing as log. The
// previous checksum chains the batches, so one checksum identifies a prefix.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"iter"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// FormatVersion is the version of the batch format.
	FormatVersion = 1
	// HeaderSize is the encoded size of a batch header.
	HeaderSize = 52
	// MaxRecordBytes is the highest record size limit that a cluster may set.
	MaxRecordBytes = 32 << 20
	// MaxPayloadBytes bounds the encoded records of one atomic append.
	MaxPayloadBytes = MaxRecordBytes + 1<<20
	// MaxBatchBytes bounds a batch, header included.
	MaxBatchBytes = MaxPayloadBytes + 2<<20
)

// Kind says what the body of a batch holds.
type Kind uint8

const (
	// KindRecords holds a sequence of entries. See Entry.
	KindRecords Kind = iota + 1
	// KindTermStart has no body. A new primary appends it before any record.
	KindTermStart
	// KindCheckpoint starts a segment. See Checkpoint.
	KindCheckpoint
)

var (
	// ErrCorrupt reports bytes that are not a valid encoding.
	ErrCorrupt = errors.New("corrupt batch")
	// ErrTruncated reports input that ends inside a batch.
	ErrTruncated = errors.New("truncated batch")
)

// Header is the decoded header of a batch.
type Header struct {
	Checksum         Checksum
	Length           int
	PreviousChecksum Checksum
	RecordCount      int
	Term             ids.Term
	Start            ids.Point
	UnixNano         int64
	Kind             Kind
}

// End returns the point just after the batch.
func (h Header) End() ids.Point {
	return ids.Point{
		Position: h.Start.Position + ids.Position(h.Length),
		Offset:   h.Start.Offset + ids.Offset(h.RecordCount),
	}
}

// Batch is a decoded header and the encoded batch that it came from.
type Batch struct {
	Header
	Bytes []byte
}

// Body returns the bytes after the header.
func (b Batch) Body() []byte { return b.Bytes[HeaderSize:] }

// Verify returns ErrCorrupt unless the bytes match the header's checksum.
func (b Batch) Verify() error {
	if actual := computeChecksum(b.Bytes); actual != b.Checksum {
		return fmt.Errorf("%w: checksum at position %d is %08x, expected %08x",
			ErrCorrupt, b.Start.Position, actual, b.Checksum)
	}
	return nil
}

func computeChecksum(encoded []byte) Checksum {
	return Checksum(crc32.Checksum(encoded[4:], castagnoli))
}

// Digest computes the checksum of a batch from its consecutive pieces.
type Digest struct {
	checksum  uint32
	byteCount int
}

// Add takes the next piece.
func (d *Digest) Add(piece []byte) {
	d.checksum = crc32.Update(d.checksum, castagnoli, piece[min(len(piece), max(0, 4-d.byteCount)):])
	d.byteCount += len(piece)
}

// GetChecksum returns the checksum of the pieces so far.
func (d *Digest) GetChecksum() Checksum { return Checksum(d.checksum) }

// Seal encodes header into the first HeaderSize bytes of encoded, whose
// remainder is the body. It computes the header's Length and Checksum.
func Seal(encoded []byte, header Header) Batch {
	return Batch{Header: SealSplit(encoded, header, 0, 0), Bytes: encoded}
}

// SealSplit is Seal for a batch that consists of encoded and a tail of tailBytes.
// It derives the batch's checksum from the tail's, and so does not read the tail.
func SealSplit(encoded []byte, header Header, tailBytes int, tailChecksum Checksum) Header {
	header.Length = len(encoded) + tailBytes
	binary.LittleEndian.PutUint32(encoded[4:], uint32(header.Length))
	binary.LittleEndian.PutUint32(encoded[8:], uint32(header.PreviousChecksum))
	binary.LittleEndian.PutUint32(encoded[12:], uint32(header.RecordCount))
	binary.LittleEndian.PutUint64(encoded[16:], uint64(header.Term))
	binary.LittleEndian.PutUint64(encoded[24:], uint64(header.Start.Position))
	binary.LittleEndian.PutUint64(encoded[32:], uint64(header.Start.Offset))
	binary.LittleEndian.PutUint64(encoded[40:], uint64(header.UnixNano))
	copy(encoded[48:], []byte{FormatVersion, byte(header.Kind), 0, 0})
	header.Checksum = computeChecksum(encoded).Combine(tailChecksum, tailBytes)
	binary.LittleEndian.PutUint32(encoded, uint32(header.Checksum))
	return header
}

// ParseHeader decodes the header at the start of data. It does not need the
// body, and so does not verify the checksum.
func ParseHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize {
		return Header{}, ErrTruncated
	}
	header := Header{
		Checksum:         Checksum(binary.LittleEndian.Uint32(data)),
		Length:           int(binary.LittleEndian.Uint32(data[4:])),
		PreviousChecksum: Checksum(binary.LittleEndian.Uint32(data[8:])),
		RecordCount:      int(binary.LittleEndian.Uint32(data[12:])),
		Term:             ids.Term(binary.LittleEndian.Uint64(data[16:])),
		Start: ids.Point{
			Position: ids.Position(binary.LittleEndian.Uint64(data[24:])),
			Offset:   ids.Offset(binary.LittleEndian.Uint64(data[32:])),
		},
		UnixNano: int64(binary.LittleEndian.Uint64(data[40:])),
		Kind:     Kind(data[49]),
	}
	switch {
	case data[48] != FormatVersion:
		return Header{}, fmt.Errorf("%w: format version is %d, expected %d", ErrCorrupt, data[48], FormatVersion)
	case header.Kind < KindRecords || header.Kind > KindCheckpoint:
		return Header{}, fmt.Errorf("%w: unknown kind %d", ErrCorrupt, header.Kind)
	case header.Length < HeaderSize || header.Length > MaxBatchBytes:
		return Header{}, fmt.Errorf("%w: length %d is out of range", ErrCorrupt, header.Length)
	}
	return header, nil
}

// Parse returns the batch at the start of data, aliasing it. It does not
// verify the checksum.
func Parse(data []byte) (Batch, error) {
	header, err := ParseHeader(data)
	if err != nil {
		return Batch{}, err
	}
	if len(data) < header.Length {
		return Batch{}, ErrTruncated
	}
	return Batch{Header: header, Bytes: data[:header.Length]}, nil
}

// Batches iterates over consecutive batches, and stops after the first error.
// It does not verify checksums.
func Batches(data []byte) iter.Seq2[Batch, error] {
	return func(yield func(Batch, error) bool) {
		for rest := data; len(rest) > 0; {
			batch, err := Parse(rest)
			if !yield(batch, err) || err != nil {
				return
			}
			rest = rest[batch.Length:]
		}
	}
}

// CheckedBatches is Batches for data that is known to parse.
func CheckedBatches(data []byte) iter.Seq[Batch] {
	return func(yield func(Batch) bool) {
		for batch, err := range Batches(data) {
			if err != nil || !yield(batch) {
				return
			}
		}
	}
}
