// Package postgres stores a PostgreSQL database's WAL in an epochlog log, and
// rebuilds WAL files from it. It reaches the log through the public client, except
// for the receiver that runs in the log's primary; see [RunEmbedded].
//
// The log holds one database's WAL, ordered by timeline and LSN.
// A section is the part of one WAL segment that was written on one
// timeline. It starts with a record that holds the timeline's history file, so
// the log can be trimmed at any section, and continues with records of WAL.
// Each record has this header; integers are little-endian.
//
//	 0  magic           "PGWL"
//	 4  version         u8   1 for kinds 1 and 2, 2 for kinds 3 and 4, 3 for kind 5, 4 for kind 6, 5 for kind 7, or 4 without reloaded_at
//	 5  kind            u8   1 starts a section, 2 is WAL, 3 is a fence without a time, 4 lifts a fence, 5 is a fence,
//	                         6 is up to 1 MiB of WAL as one S2 block, 7 is the state of the source as JSON
//	 6  segment size    u8   base-2 logarithm of wal_segment_size
//	 7  optional        u8   1 for kind 7, which readers before version 4 therefore skip, and otherwise 0
//	 8  system ID       u64
//	16  timeline        u32
//	20  LSN             u64  of the first byte of WAL
//	28  section offset  u64  of the log record that starts this section
//
// A fence and its lifting are only a header, whose LSN and section offset are
// zero; see [Fence]. Kind 5 adds the clock of the replica as a u64 of Unix microseconds, and for kind 3 the log's
// own timestamp applies. Kind 7 has such a header too; see [sourceState].
// Readers skip records of other writers, which a log accepted until it had a kind.
package postgres

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/klauspost/compress/s2"

	"github.com/epochlog/epochlog/client"
)

const (
	magic       = "PGWL"
	headerBytes = 36
	// formatVersion is the newest version. Each kind is written in the version that last changed it.
	formatVersion = 5
	// firstStateVersion is that of a kindSourceState without ReloadedAt and commitLevelMarker, which is still read.
	firstStateVersion = 4
	fenceTimeBytes    = 8
	// maxCompressedWALBytes is a walsender's largest message, with the largest pages.
	maxCompressedWALBytes = 1 << 20
	// PostgreSQL allows segments of 1 MiB to 1 GiB.
	minSegmentShift, maxSegmentShift = 20, 30
)

// ErrMismatch marks a log that does not belong with the database or backup at
// hand. No retry can change that.
var ErrMismatch = errors.New("the log does not match the database")

// errStrayRecord marks a record that no receiver wrote.
var errStrayRecord = errors.New("not PostgreSQL WAL")

// LSN is a byte position in a database's WAL.
type LSN = pglogrepl.LSN

// Timeline numbers a branch of a database's WAL.
type Timeline uint32

// SystemID identifies a database cluster and all of its physical copies.
type SystemID uint64

// Position is a point in the WAL.
type Position struct {
	Timeline Timeline
	LSN      LSN
}

func (p Position) String() string { return fmt.Sprintf("%s on timeline %d", p.LSN, p.Timeline) }

func (p Position) compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Timeline, other.Timeline), cmp.Compare(p.LSN, other.LSN))
}

// database holds what never changes in a database cluster.
type database struct {
	systemID     SystemID
	segmentBytes LSN
}

func (d database) getSegmentStart(lsn LSN) LSN { return lsn - lsn%d.segmentBytes }

func (d database) checkSystemID(other SystemID) error {
	if other != d.systemID {
		return fmt.Errorf("%w: it holds the WAL of another database, with system ID %d instead of %d", ErrMismatch, d.systemID, other)
	}
	return nil
}

type kind uint8

const (
	kindSection kind = iota + 1
	kindWAL
	kindFence
	kindLift
	kindReplicaFence
	// kindCompressedWAL is only stored. parseChunk returns it as a kindWAL.
	kindCompressedWAL
	kindSourceState
)

// isWAL reports whether the kind belongs to a section.
func (k kind) isWAL() bool { return k == kindSection || k == kindWAL }

func (k kind) getVersion() byte {
	return [...]byte{kindSection: 1, kindWAL: 1, kindFence: 2, kindLift: 2, kindReplicaFence: 3, kindCompressedWAL: 4, kindSourceState: 5}[k]
}

func (k kind) getOptionalFlag() byte {
	if k == kindSourceState {
		return 1
	}
	return 0
}

// unixMicroseconds is a time on the clock of a database's host.
type unixMicroseconds uint64

// fence refuses the servers on timeline and before, unless that is 0.
type fence struct {
	timeline Timeline
	// time is when the replica that the fence is for was still a replica, so a server that
	// was promoted earlier is another one. It is 0 in a fence that names no replica.
	time unixMicroseconds
	// logTime replaces it then. It is when the fence was appended, on the clock of the log's primary.
	logTime unixMicroseconds
}

// merge returns the effect of two fences, which admits each server that either is for.
func (f fence) merge(other fence) fence {
	return fence{timeline: max(f.timeline, other.timeline), time: selectEarlier(f.time, other.time), logTime: selectEarlier(f.logTime, other.logTime)}
}

// selectEarlier ignores a time that is 0.
func selectEarlier(a, b unixMicroseconds) unixMicroseconds { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// chunk is one record of the log.
type chunk struct {
	database
	Position
	kind          kind
	sectionOffset client.Offset
	// data is the history file of a kindSection, which is empty on timeline 1,
	// or WAL that does not cross the end of a segment.
	data []byte
}

// getEnd returns the position after the chunk's WAL.
func (c *chunk) getEnd() Position {
	if c.kind == kindSection {
		return c.Position
	}
	return Position{Timeline: c.Timeline, LSN: c.LSN + LSN(len(c.data))}
}

// getSegment returns the start of the chunk's segment, which names its section.
func (c *chunk) getSegment() Position {
	return Position{Timeline: c.Timeline, LSN: c.getSegmentStart(c.LSN)}
}

// getFence requires a kindFence or a kindReplicaFence, and takes the timestamp of its record.
func (c *chunk) getFence(appendedAt time.Time) fence {
	if c.kind == kindFence {
		return fence{timeline: c.Timeline, logTime: unixMicroseconds(appendedAt.UnixMicro())}
	}
	return fence{timeline: c.Timeline, time: unixMicroseconds(binary.LittleEndian.Uint64(c.data))}
}

func (d database) encodeFence(encoded fence) []byte {
	if encoded.time == 0 {
		return d.encodeMarker(kindFence, encoded.timeline)
	}
	return binary.LittleEndian.AppendUint64(d.encodeMarker(kindReplicaFence, encoded.timeline), uint64(encoded.time))
}

func (c *chunk) appendTo(buffer []byte) []byte {
	buffer = append(append(buffer, magic...), c.kind.getVersion(), byte(c.kind), byte(bits.TrailingZeros64(uint64(c.segmentBytes))), c.kind.getOptionalFlag())
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(c.systemID))
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(c.Timeline))
	buffer = binary.LittleEndian.AppendUint64(buffer, uint64(c.LSN))
	return append(binary.LittleEndian.AppendUint64(buffer, uint64(c.sectionOffset)), c.data...)
}

// appendCompressedTo is appendTo for a kindWAL, which it compresses if that saves an eighth.
func (c *chunk) appendCompressedTo(buffer []byte) []byte {
	if len(c.data) > maxCompressedWALBytes {
		return c.appendTo(buffer)
	}
	header := chunk{database: c.database, Position: c.Position, kind: kindCompressedWAL, sectionOffset: c.sectionOffset}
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

// parseChunk decodes a chunk that may alias the record's data.
func parseChunk(record client.Record) (chunk, error) {
	data := record.Data
	// Text can start with the magic, but has no byte of 0 or 1.
	if len(data) < headerBytes || string(data[:len(magic)]) != magic || data[7] != kind(data[5]).getOptionalFlag() {
		return chunk{}, fmt.Errorf("%w: the record at offset %d is %w", ErrMismatch, record.Offset, errStrayRecord)
	}
	if data[4] > formatVersion {
		return chunk{}, fmt.Errorf("%w: the record at offset %d has format version %d, expected at most %d", ErrMismatch, record.Offset, data[4], formatVersion)
	}
	parsed := chunk{
		database:      database{systemID: SystemID(binary.LittleEndian.Uint64(data[8:])), segmentBytes: 1 << data[6]},
		Position:      Position{Timeline: Timeline(binary.LittleEndian.Uint32(data[16:])), LSN: LSN(binary.LittleEndian.Uint64(data[20:]))},
		kind:          kind(data[5]),
		sectionOffset: client.Offset(binary.LittleEndian.Uint64(data[28:])),
		data:          data[headerBytes:],
	}
	isKindValid := parsed.kind >= kindSection && parsed.kind <= kindSourceState &&
		(data[4] == parsed.kind.getVersion() || parsed.kind == kindSourceState && data[4] == firstStateVersion)
	if isKindValid && parsed.kind == kindCompressedWAL {
		wal, err := decompressWAL(parsed.data)
		if err != nil {
			return chunk{}, fmt.Errorf("%w: the WAL at offset %d does not decompress: %w", ErrMismatch, record.Offset, err)
		}
		parsed.kind, parsed.data = kindWAL, wal
	}
	if !isKindValid ||
		parsed.kind == kindReplicaFence && len(parsed.data) != fenceTimeBytes ||
		data[6] < minSegmentShift || data[6] > maxSegmentShift ||
		parsed.sectionOffset > record.Offset || parsed.getEnd().LSN-parsed.getSegment().LSN > parsed.segmentBytes {
		return chunk{}, fmt.Errorf("%w: the record at offset %d has an invalid header", ErrMismatch, record.Offset)
	}
	return parsed, nil
}
