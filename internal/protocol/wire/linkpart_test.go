package wire

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestPartsGiveTheirFrameOnceItIsComplete(t *testing.T) {
	var decoder LinkDecoder
	var partial []byte
	var stamps []Stamp
	frame := (&Ack{Stamp: 7}).AppendFrame(nil)
	for range 2 {
		for part := range slices.Chunk(frame, FrameHeaderSize) {
			message, err := decoder.AddPart(&partial, part)
			require.NoError(t, err)
			if ack, isAck := message.(*Ack); isAck {
				stamps = append(stamps, ack.Stamp)
			}
		}
	}
	if !slices.Equal(stamps, []Stamp{7, 7}) || partial != nil {
		t.Errorf("the stamps are %v with %d bytes left, expected [7 7] and none", stamps, len(partial))
	}
}

func TestMalformedPartsAreRefused(t *testing.T) {
	frame := new(Ack).AppendFrame(nil)
	for name, part := range map[string]LinkPart{
		"an incomplete header":   frame[:FrameHeaderSize-1],
		"bytes after the frame":  append(slices.Clone(frame), 0),
		"an oversized frame":     appendFrameHeader(nil, TypeShip, MaxFrameBytes+1),
		"a part within the part": LinkPart(frame).AppendFrame(nil),
	} {
		if _, err := new(LinkDecoder).AddPart(new([]byte), part); err == nil {
			t.Errorf("a part with %s was accepted", name)
		}
	}
}
