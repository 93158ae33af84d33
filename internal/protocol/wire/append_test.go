package wire

import (
	"slices"
	"testing"
)

// removeFields returns the body of frame as a peer sends it whose fields end at fixedBytes.
func removeFields(frame []byte, fixedBytes int) []byte {
	body := frame[FrameHeaderSize:]
	return slices.Concat([]byte{byte(fixedBytes - 1)}, body[1:fixedBytes], body[1+body[0]:])
}

func TestAppendAndResultWithoutCursorFieldsAreParsed(t *testing.T) {
	sent := Append{ExpectedOffset: 7, PreviousTerm: 3, PreviousCluster: 5, Payload: []byte("\x01a")}
	request, err := ParseAppend(removeFields(sent.AppendFrame(nil), 54))
	if err != nil || request.ExpectedOffset != 7 || request.PreviousTerm != 0 || request.PreviousCluster != 0 ||
		string(request.Payload) != "\x01a" {
		t.Errorf("parsed %+v, %v; expected the bare offset 7 and the payload", request, err)
	}
	result, err := ParseAppendResult(removeFields((&AppendResult{Offset: 7, Term: 3, Message: "text"}).AppendFrame(nil), 42))
	if expected := (AppendResult{Offset: 7, Message: "text"}); err != nil || result != expected {
		t.Errorf("parsed %+v, %v; expected %+v", result, err, expected)
	}
}
