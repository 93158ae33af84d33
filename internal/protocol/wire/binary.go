package wire

import (
	"encoding/binary"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// A binary body is a u8 length, that many bytes of fixed-width fields, and then the data:
//
//	length | log ID | fields ... | fields of a later build ... | data
//
// A reader skips the fields that it does not know. A later build therefore adds fields at the
// end, and takes the zero value for those that an older peer did not send.

// appendBinaryHeader appends a frame up to and including the log ID. fixedBytes is the size of
// the body before its data.
func appendBinaryHeader(buffer []byte, frameType Type, fixedBytes, dataBytes int, log ids.LogID) []byte {
	return appendFields(append(appendFrameHeader(buffer, frameType, fixedBytes+dataBytes), byte(fixedBytes-1)), uint64(log))
}

func appendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}

// splitBinaryBody returns the fields and the data of a body that must have at least fixedBytes
// before its data.
func splitBinaryBody(name string, body []byte, fixedBytes int) (fields record.Decoder, data []byte, err error) {
	input := record.NewDecoder(body)
	encoded := input.ReadBytes(uint64(input.ReadUint8()))
	if len(encoded) < fixedBytes-1 {
		return fields, nil, NewError(CodeMalformed, "%s frame of %d bytes has %d bytes of fields, expected at least %d",
			name, len(body), len(encoded), fixedBytes-1)
	}
	return record.NewDecoder(encoded), input.GetRemainder(), nil
}

func encodeFlag(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}
