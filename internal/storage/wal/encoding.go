package wal

import (
	"encoding/binary"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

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
