package wire

import "slices"

// LinkPart holds the next bytes of a frame of the selected link. Frames of other links may come between its parts.
// The first part has the frame's whole header, and the last ends with the frame.
type LinkPart []byte

// AppendFrame implements Message.
func (p LinkPart) AppendFrame(buffer []byte) []byte {
	return append(AppendLinkPartPrefix(buffer, len(p)), p...)
}

// AppendLinkPartPrefix appends what precedes a LinkPart of byteCount.
func AppendLinkPartPrefix(buffer []byte, byteCount int) []byte {
	return appendFrameHeader(buffer, TypeLinkPart, byteCount)
}

// AddPart appends part to the earlier parts of its frame in *partial. Once the frame is complete, it returns
// the result of Parse and sets *partial to nil. Until then the message is nil.
func (d *LinkDecoder) AddPart(partial *[]byte, part LinkPart) (Message, error) {
	frame := append(*partial, part...)
	if len(frame) < FrameHeaderSize {
		return nil, NewError(CodeMalformed, "the first part of a frame has %d bytes, and its header needs %d", len(frame), FrameHeaderSize)
	}
	frameType, bodyLength := ParseFrameHeader([FrameHeaderSize]byte(frame))
	switch length := FrameHeaderSize + bodyLength; {
	case bodyLength > MaxFrameBytes:
		return nil, NewError(CodeMalformed, "frame of %d bytes exceeds the limit of %d", bodyLength, MaxFrameBytes)
	case len(frame) > length:
		return nil, NewError(CodeMalformed, "the parts of a frame of %d bytes have %d", length, len(frame))
	case len(frame) < length:
		*partial = slices.Grow(frame, length-len(frame))
		return nil, nil
	default:
		*partial = nil
		return d.Parse(frameType, frame[FrameHeaderSize:])
	}
}
