// Package wire defines epochlog's native protocol: its frames and messages.
//
// A frame is a little-endian u32 body length, a u8 type, and the body.
// Messages on the data path have binary bodies, and the others JSON. A peer skips
// the fields that it does not know, in both, and optional frames, so that all of
// these can be added without a new protocol version.
package wire

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/fastjson"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

const (
	// ProtocolVersion is spoken by nodes and witnesses. It no longer changes: a cluster version gates each later change.
	ProtocolVersion = 6
	// ClientProtocolVersion is spoken by clients, which an upgrade of the cluster need not replace.
	ClientProtocolVersion = 2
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
	TypeGetBounds
	TypeBounds

	TypeReadRequest
	TypeReadData
	TypeReadEnd // No body.

	TypeAttach
	TypeAttached
	TypeShip
	TypeAck
	TypeAnnounce
	_ // Two types are retired.
	_
	TypeCompressedShip // A Ship whose batches are compressed.
	TypeRelayOrder
	TypeRelayAttach

	TypeCloseProducer
	TypeLedger
	TypeControlPart

	TypeStriped // No body. The connection's next frame is on its stripes.
	TypeStripeJoin
	TypeStripePiece // The body is the next bytes of the striped frames.
	TypeHolding
	TypeFetch
	TypeSegmentData

	TypeArchiveOrder
	TypeArchiveReport
	TypeDirectory

	TypeLinkSelect
	TypeLinkClose // No body. It ends the selected link.
	TypeHeartbeat
	TypeLinkPart
	TypeDrainBlocker

	TypeCommit
	TypeCommitResult
)

// FirstOptionalType starts the range of frame types that a peer may ignore. An unknown type
// below it ends the connection.
const FirstOptionalType Type = 128

// IsIgnored reports whether this build skips frames of the type, on any connection.
func (t Type) IsIgnored() bool { return t >= FirstOptionalType }

// Message is a value that can be sent as a frame.
type Message interface {
	// AppendFrame appends the message, as one whole frame, to buffer.
	AppendFrame(buffer []byte) []byte
}

// Signal is a message that has a type and no body. Its receiver ignores a body.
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
	if err := fastjson.Unmarshal(body, message); err != nil {
		return nil, NewError(CodeMalformed, "malformed %T frame: %v", *message, err)
	}
	return message, nil
}

// arrivalPieceBytes takes 50 ms on a link of 10 Mbit/s.
const arrivalPieceBytes = 64 << 10

// Reader reads frames. It adds no buffering, because a TLS connection already
// buffers a whole record.
type Reader struct {
	// ReportArrival, if set, is called after each piece of a body but the last, with the
	// bytes that have arrived of it.
	ReportArrival func(byteCount int)

	source io.Reader
	header [FrameHeaderSize]byte
	body   []byte
	// headerCount and bodyCount are the bytes that have been read of the current frame.
	headerCount, bodyCount int
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader { return &Reader{source: source} }

// SwapBuffer returns the memory of the last frame's body, which then stays valid, and takes next in its place.
func (r *Reader) SwapBuffer(next []byte) (previous []byte) {
	previous, r.body = r.body, next
	return previous
}

// ParseFrameHeader decodes the type and body length of a frame.
func ParseFrameHeader(header [FrameHeaderSize]byte) (frameType Type, bodyLength int) {
	return Type(header[4]), int(binary.LittleEndian.Uint32(header[:]))
}

// HasFrame reports whether ReadFrame could return without reading beyond data.
func HasFrame(data []byte) bool {
	for len(data) >= FrameHeaderSize {
		frameType, bodyLength := ParseFrameHeader([FrameHeaderSize]byte(data))
		if data = data[FrameHeaderSize:]; bodyLength > len(data) {
			return false
		}
		if !frameType.IsIgnored() {
			return true
		}
		data = data[bodyLength:]
	}
	return false
}

// ReadFrame reads a whole frame of at most maxBytes, and skips ignored frames. The
// body is valid until the next read. A TypeError frame is returned as an *Error.
// After a temporary error of the source, the next call continues the frame.
func (r *Reader) ReadFrame(maxBytes int) (Type, []byte, error) {
	frameType, bodyLength, err := r.readHeader()
	if err != nil {
		return 0, nil, err
	}
	if bodyLength > maxBytes {
		return frameType, nil, NewError(CodeMalformed, "frame of %d bytes exceeds the limit of %d", bodyLength, maxBytes)
	}
	body := slices.Grow(r.body[:0], bodyLength)[:bodyLength]
	r.body = body
	for r.bodyCount < bodyLength {
		if err := r.fill(body[:min(r.bodyCount+arrivalPieceBytes, bodyLength)], &r.bodyCount); err != nil {
			return frameType, nil, err
		}
		if r.ReportArrival != nil && r.bodyCount < bodyLength {
			r.ReportArrival(r.bodyCount)
		}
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

// readHeader returns the header of the next frame that is not ignored, or is too long to skip.
func (r *Reader) readHeader() (frameType Type, bodyLength int, err error) {
	for {
		if err := r.fill(r.header[:], &r.headerCount); err != nil {
			return 0, 0, err
		}
		if frameType, bodyLength = ParseFrameHeader(r.header); !frameType.IsIgnored() || bodyLength > MaxFrameBytes {
			return frameType, bodyLength, nil
		}
		skippedBytes, err := io.CopyN(io.Discard, r.source, int64(bodyLength-r.bodyCount))
		if r.bodyCount += int(skippedBytes); err != nil {
			return 0, 0, r.convertEOF(err)
		}
		r.headerCount, r.bodyCount = 0, 0
	}
}

// fill reads the part of destination after *byteCount.
func (r *Reader) fill(destination []byte, byteCount *int) error {
	count, err := io.ReadFull(r.source, destination[*byteCount:])
	*byteCount += count
	return r.convertEOF(err)
}

func (r *Reader) convertEOF(err error) error {
	if errors.Is(err, io.EOF) && r.headerCount > 0 {
		return io.ErrUnexpectedEOF
	}
	return err
}
