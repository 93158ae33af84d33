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
