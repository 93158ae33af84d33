package history

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
)

// A record describes itself, so that a reader needs no copy of what was sent:
//
//	 0  checksum       u32  CRC32C of every later byte
//	 4  run ID         u64
//	12  append number  u64
//	20  index          u8   in its atomic append
//	21  count          u8   of records in that append
//	22  filler
//
// A shorter record has no identity. Only its digest ties it to its append.
const (
	// MinRecordBytes is the size of the smallest record that has an identity.
	MinRecordBytes = 22
	// MaxRecordCount bounds the records of one atomic append.
	MaxRecordCount = 255
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// recordIdentity says which record of which append a payload is.
type recordIdentity struct {
	runID        uint64
	number       uint64
	index, count uint8
}

// encode leaves a record shorter than MinRecordBytes unchanged.
func (id recordIdentity) encode(data []byte) {
	if len(data) < MinRecordBytes {
		return
	}
	binary.LittleEndian.PutUint64(data[4:], id.runID)
	binary.LittleEndian.PutUint64(data[12:], id.number)
	data[20], data[21] = id.index, id.count
	binary.LittleEndian.PutUint32(data, crc32.Checksum(data[4:], castagnoli))
}

func decodeIdentity(data []byte) (id recordIdentity, intact bool) {
	if len(data) < MinRecordBytes || binary.LittleEndian.Uint32(data) != crc32.Checksum(data[4:], castagnoli) {
		return id, false
	}
	return recordIdentity{
		runID:  binary.LittleEndian.Uint64(data[4:]),
		number: binary.LittleEndian.Uint64(data[12:]),
		index:  data[20],
		count:  data[21],
	}, true
}

// digest is a record's length plus one, and a checksum of its bytes. It is never 0.
type digest uint64

// getDigest uses the checksum inside a record that has one, so data must be intact.
func getDigest(data []byte) digest {
	length := digest(len(data)+1) << 32
	if len(data) < MinRecordBytes {
		return length | digest(crc32.Checksum(data, castagnoli))
	}
	return length | digest(binary.LittleEndian.Uint32(data))
}

func (d digest) getLength() int { return int(d>>32) - 1 }

func (d digest) String() string {
	return fmt.Sprintf("%d bytes with checksum %08x", d.getLength(), uint32(d))
}
