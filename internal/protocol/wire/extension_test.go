package wire

import (
	"bytes"
	"errors"
	"reflect"
	"slices"
	"testing"
)

func TestUnknownFieldsAreSkipped(t *testing.T) {
	for _, expected := range listSampleMessages() {
		frame := expected.AppendFrame(nil)
		if frame[FrameHeaderSize] == '{' {
			frame = slices.Insert(frame, FrameHeaderSize+1, []byte(`"added":[1],`)...)
		} else {
			frame = slices.Insert(frame, FrameHeaderSize+1+int(frame[FrameHeaderSize]), 0xff, 0xff, 0xff)
			frame[FrameHeaderSize] += 3
		}
		if actual, err := parseFrame(frame); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("with an added field, parsed %+v, %v; expected %+v", actual, err, expected)
		}
	}
}

func TestOptionalFrameIsSkippedWhateverTheReadersLimit(t *testing.T) {
	const bodyLength = 100_000
	optional := append(appendFrameHeader(nil, 255, bodyLength), make([]byte, bodyLength)...)
	stream := Signal(TypeKeepalive).AppendFrame(optional)
	if frameType, _, err := NewReader(bytes.NewReader(stream)).ReadFrame(0); err != nil || frameType != TypeKeepalive {
		t.Errorf("read type %d, %v; expected the keepalive", frameType, err)
	}
	for length := range len(stream) + 1 {
		if actual := HasFrame(stream[:length]); actual != (length == len(stream)) {
			t.Fatalf("HasFrame of %d of %d bytes is %t", length, len(stream), actual)
		}
	}
}

func TestLinkMessageForAnUnknownLogIsRefused(t *testing.T) {
	for _, message := range []Message{
		&Attach{Log: 7}, &Attached{Ack: Ack{Log: 7}}, &Ship{Log: 7}, &Ack{Log: 7},
		&RelayOrder{Log: 7}, &RelayAttach{RelayOrder: RelayOrder{Log: 7}},
	} {
		frame := message.AppendFrame(nil)
		_, err := new(LinkDecoder).Parse(Type(frame[FrameHeaderSize-1]), frame[FrameHeaderSize:])
		if refusal, found := errors.AsType[*Error](err); !found || refusal.Code != CodeUnknownLog || refusal.Log != 7 {
			t.Errorf("error for %T is %v, expected code %s for log 7", message, err, CodeUnknownLog)
		}
	}
}

func TestAppendAndItsResultAllocateNothing(t *testing.T) {
	request, buffer := Append{Payload: []byte("\x01a")}, make([]byte, 0, 256)
	if allocationCount := testing.AllocsPerRun(10, func() {
		parsed, _ := ParseAppend(request.AppendFrame(buffer)[FrameHeaderSize:])
		result := parsed.NewResult(CodeOK, "")
		_, _ = ParseAppendResult(result.AppendFrame(buffer)[FrameHeaderSize:])
	}); allocationCount != 0 {
		t.Errorf("a round trip makes %v allocations, expected 0", allocationCount)
	}
}
