package wire

// ControlPart is a piece of the body of a large Control frame. An empty part ends the body.
// Other frames may come between the parts.
type ControlPart []byte

// AppendFrame implements Message.
func (p ControlPart) AppendFrame(buffer []byte) []byte {
	return append(appendFrameHeader(buffer, TypeControlPart, len(p)), p...)
}
