package vfs

import (
	"errors"
	"io/fs"
	"testing"
)

var documentValue = map[string]string{"name": "<east> & \u2028 \"1\""}

func TestDocumentDetectsEveryBitFlip(t *testing.T) {
	memory := NewMemory(0)
	requireError(t, ReadDocument(memory, "/document", 1, new(any)), fs.ErrNotExist)
	requireError(t, WriteDocument(memory, "/document", 1, documentValue), nil)
	for bitIndex := range 8 * memory.GetUsedBytes() {
		image := memory.Clone(0)
		requireError(t, image.FlipBit("/document", bitIndex), nil)
		var actual map[string]string
		// A flip may only change the case of a key in the envelope.
		if err := ReadDocument(image, "/document", 1, &actual); err != nil {
			requireError(t, err, ErrCorrupt)
		} else {
			requireEqual(t, "value", actual, documentValue)
		}
	}
}

func TestDocumentOfAnotherVersionIsNotCorrupt(t *testing.T) {
	memory := NewMemory(0)
	requireError(t, WriteDocument(memory, "/document", 2, documentValue), nil)
	var actual map[string]string
	if err := ReadDocument(memory, "/document", 1, &actual); err == nil || errors.Is(err, ErrCorrupt) {
		t.Fatalf("error is %v, expected one about the version", err)
	}
	requireError(t, ReadDocument(memory, "/document", 2, &actual), nil)
	requireEqual(t, "value", actual, documentValue)
}

func FuzzReadDocument(f *testing.F) {
	memory := NewMemory(0)
	if err := WriteDocument(memory, "/document", 1, documentValue); err != nil {
		f.Fatal(err)
	}
	f.Add(memory.files["/document"].data)
	f.Fuzz(func(t *testing.T, data []byte) {
		memory := NewMemory(0)
		requireError(t, WriteFileAtomic(memory, "/document", data), nil)
		var value, copied any
		if ReadDocument(memory, "/document", 1, &value) == nil {
			requireError(t, errors.Join(WriteDocument(memory, "/copy", 1, value), ReadDocument(memory, "/copy", 1, &copied)), nil)
			requireEqual(t, "copied value", copied, value)
		}
	})
}
