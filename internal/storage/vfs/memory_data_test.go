package vfs

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestFileDataMatchesAByteSlice(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var actual, snapshot fileData
	var expected, expectedSnapshot []byte
	requireEqual := func(step int, actual *fileData, expected []byte) {
		offset, buffer := random.IntN(300), bytes.Repeat([]byte{0xff}, random.IntN(300))
		count := actual.readAt(buffer, offset)
		part := expected[min(offset, len(expected)):min(offset+len(buffer), len(expected))]
		if actual.size != len(expected) || !bytes.Equal(buffer[:count], part) {
			t.Fatalf("step %d: size %d and %x at offset %d, expected %d and %x", step, actual.size, buffer[:count], offset, len(expected), part)
		}
	}
	extendExpected := func(size int) { expected = append(expected, make([]byte, max(0, size-len(expected)))...) }
	for step := range 20_000 {
		switch offset := random.IntN(256); random.IntN(10) {
		case 0:
			actual.applyMutation(mutation{offset: offset})
			extendExpected(offset)
			expected = expected[:offset]
		case 1:
			actual.flipBit(8*offset + step%8)
			if offset < len(expected) {
				expected[offset] ^= 1 << (step % 8)
			}
		case 2:
			snapshot, expectedSnapshot = actual.clone(), bytes.Clone(expected)
		default:
			data := make([]byte, 1+random.IntN(40))
			for index := range random.IntN(2) * len(data) {
				data[index] = byte(step + index)
			}
			actual.applyMutation(newWrite(offset, data))
			extendExpected(offset + len(data))
			copy(expected[offset:], data)
			data[0]++ // The caller may reuse its buffer.
		}
		requireEqual(step, &actual, expected)
		requireEqual(step, &snapshot, expectedSnapshot)
	}
}
