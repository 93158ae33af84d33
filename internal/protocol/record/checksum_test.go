package record

import (
	"math/rand/v2"
	"testing"
)

func TestCombineEqualsExtend(t *testing.T) {
	data := make([]byte, MaxPayloadBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, head := range []Checksum{0, 1, Checksum(0).Extend([]byte("head"))} {
		for _, byteCount := range []int{0, 1, 2, 7, 255, 1 << 16, 1<<20 - 1, len(data)} {
			tail := Payload(data[:byteCount])
			if actual, expected := head.Combine(tail.ComputeChecksum(), byteCount), head.Extend(tail); actual != expected {
				t.Errorf("combining %08x with %d bytes gives %08x, expected %08x", head, byteCount, actual, expected)
			}
		}
	}
}
