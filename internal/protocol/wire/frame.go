// Package wire defines epochlog's native protocol: its frames and messages.
//
// A frame is a little-endian u32 body length, a u8 type, and the body.
// Messages on the data path have binary bodies; the others are JSON, so that a
// field can be added without a new protocol version.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/record"
)

const (
	// ProtocolVersion changes when older peers can no longer be understood.
	ProtocolVersion = 1
	// FrameHeaderSize is the encoded size of a frame's length and type.
	FrameHeaderSize = 5
	// MaxFrameBytes bounds the body of any frame.
	MaxFrameBytes = record.MaxBatchBytes + 1<<20
)

// Type identifies the message in a frame.
type Type uint8

// Frame types. Each is named after the message that its body holds.
const (
	TypeHello Type = iota + 1
	TypeError
	TypeKeepalive // No body.
	TypeControl

	TypeAppend
	TypeAppendResult
	TypeLocate
	TypeLocation
	TypeGetBounds // No body.
	TypeBounds

	TypeReadRequest
	TypeReadData
	TypeReadEnd // No body.

	TypeAttach
	TypeAttached
	TypeShip
	TypeAck
	TypeAnnounce
	TypeRepairRequest
	TypeRepairData
	TypeCompressedShip // A Ship whose batches are compressed.
	TypeRelayOrder
	TypeRelayAttach

	TypeRelease
)

// Message is a value that can be sent as a frame.
type Message interface {
	// AppendFrame appends the message, as one whole frame, to buffer.
	AppendFrame(buffer []byte) []byte
}

// Signal is a message that has a type and no body.
type Signal Type

// AppendFrame implements Message.
func (s Signal) AppendFrame(buffer []byte) []byte { return appendFrameHeader(buffer, Type(s), 0) }

// WriteMessage writes one message in a single call to Write.
func WriteMessage(writer io.Writer, message Message) error {
	_, err := writer.Write(message.AppendFrame(nil))
	return err
}

func appendFrameHeader(buffer []byte, frameType Type, bodyLength int) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(bodyLength)), byte(frameType))
}

func appendJSONFrame(buffer []byte, frameType Type, message any) []byte {
	body, err := json.Marshal(message)
	if err != nil {
		panic(err) // Every message type is made of types that always marshal.
	}
	return append(appendFrameHeader(buffer, frameType, len(body)), body...)
}

// ParseJSON decodes the body of a JSON message.
func ParseJSON[T any](body []byte) (*T, error) {
	message := new(T)
	if err := json.Unmarshal(body, message); err != nil {
		return nil, NewError(CodeMalformed, "malformed %T frame: %v", *message, err)
	}
	return message, nil
}

// Reader reads frames. It adds no buffering, because a TLS connection already
// buffers a whole record.
type Reader struct {
	source io.Reader
	header [FrameHeaderSize]byte
	body   []byte
	// headerCount and bodyCount are the bytes that have been read of the current frame.
	headerCount, bodyCount int
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// ParseFrameHeader decodes the type and body length of a frame.
func ParseFrameHeader(header [FrameHeaderSize]byte) (frameType Type, bodyLength int) {
	return Type(header[4]), int(binary.LittleEndian.Uint32(header[:]))
}

// ReadFrame reads a whole frame of at most maxBytes. The body is valid until
// the next read. A TypeError frame is returned as an *Error. After a temporary
// error of the source, the next call continues the frame.
func (r *Reader) ReadFrame(maxBytes int) (Type, []byte, error) {
	if err := r.fill(r.header[:], &r.headerCount); err != nil {
		return 0, nil, err
	}
	frameType, bodyLength := ParseFrameHeader(r.header)
	if bodyLength > maxBytes {
		return frameType, nil, NewError(CodeMalformed, "frame of %d bytes exceeds the limit of %d", bodyLength, maxBytes)
	}
	body := slices.Grow(r.body[:0], bodyLength)[:bodyLength]
	r.body = body
	if err := r.fill(body, &r.bodyCount); err != nil {
		return frameType, nil, err
	}
	r.headerCount, r.bodyCount = 0, 0
	if frameType != TypeError {
		return frameType, body, nil
	}
	failure, err := ParseJSON[Error](body)
	if err != nil {
		return frameType, nil, err
	}
	return frameType, nil, failure
}

// fill reads the part of destination after *byteCount.
func (r *Reader) fill(destination []byte, byteCount *int) error {
	count, err := io.ReadFull(r.source, destination[*byteCount:])
	*byteCount += count
	if errors.Is(err, io.EOF) && r.headerCount > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}

// appendFields appends the fixed-size part of a binary message.
func appendFields(buffer []byte, fields ...uint64) []byte {
	for _, field := range fields {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return buffer
}

// fieldReader consumes the fields of a body whose length was checked.
type fieldReader []byte

func (f *fieldReader) readField() uint64 {
	field := binary.LittleEndian.Uint64(*f)
	*f = (*f)[8:]
	return field
}

func newShortFrameError(name string, body []byte, minBytes int) error {
	return NewError(CodeMalformed, "%s frame has %d bytes, expected at least %d", name, len(body), minBytes)
}
