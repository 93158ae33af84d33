package wal

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// An envelope frames the index and the hint: a CRC32C of all later bytes, the
// length of the body, a format version, and the body.
const envelopeHeaderSize = 12

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sealEnvelope(body []byte) []byte {
	encoded := make([]byte, envelopeHeaderSize, envelopeHeaderSize+len(body))
	binary.LittleEndian.PutUint32(encoded[4:], uint32(len(body)))
	binary.LittleEndian.PutUint32(encoded[8:], FormatVersion)
	encoded = append(encoded, body...)
	binary.LittleEndian.PutUint32(encoded, crc32.Checksum(encoded[4:], castagnoli))
	return encoded
}

// parseEnvelope decodes the envelope at the start of data.
func parseEnvelope(data []byte) (body []byte, version uint32, ok bool) {
	if len(data) < envelopeHeaderSize {
		return nil, 0, false
	}
	end := envelopeHeaderSize + int(binary.LittleEndian.Uint32(data[4:]))
	if end > len(data) || crc32.Checksum(data[4:end], castagnoli) != binary.LittleEndian.Uint32(data) {
		return nil, 0, false
	}
	return data[envelopeHeaderSize:end], binary.LittleEndian.Uint32(data[8:]), true
}

func appendFields(body []byte, fields ...uint64) []byte {
	for _, field := range fields {
		body = binary.LittleEndian.AppendUint64(body, field)
	}
	return body
}

func appendPoint(body []byte, point ids.Point) []byte {
	return appendFields(body, uint64(point.Position), uint64(point.Offset))
}

// fieldReader reads u64 fields. After a read past the end it sets failed and
// returns zeros, so that callers check once.
type fieldReader struct {
	data   []byte
	failed bool
}

func (r *fieldReader) readField() uint64 {
	if len(r.data) < 8 {
		*r = fieldReader{failed: true}
		return 0
	}
	field := binary.LittleEndian.Uint64(r.data)
	r.data = r.data[8:]
	return field
}

func (r *fieldReader) readPoint() ids.Point {
	return ids.Point{Position: ids.Position(r.readField()), Offset: ids.Offset(r.readField())}
}
