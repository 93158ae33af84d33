package vfs

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

var documentValue = map[string]string{"name": "<east> & \u2028 \"1\""}

func TestDocumentDetectsEveryBitFlip(t *testing.T) {
	memory := NewMemory(0)
	require.ErrorIs(t, ReadDocument(memory, "/document", 1, new(any)), fs.ErrNotExist)
	require.ErrorIs(t, WriteDocument(memory, "/document", 1, documentValue), nil)
	for bitIndex := range 8 * memory.GetUsedBytes() {
		image := memory.Clone(0)
		require.ErrorIs(t, image.FlipBit("/document", bitIndex), nil)
		var actual map[string]string
		// A flip may only change the case of a key in the envelope.
		if err := ReadDocument(image, "/document", 1, &actual); err != nil {
			require.ErrorIs(t, err, envelope.ErrCorrupt)
		} else {
			require.Equal(t, "value", actual, documentValue)
		}
	}
}

func TestDocumentOfAnotherVersionIsNotCorrupt(t *testing.T) {
	memory := NewMemory(0)
	require.ErrorIs(t, WriteDocument(memory, "/document", 2, documentValue), nil)
	var actual map[string]string
	if err := ReadDocument(memory, "/document", 1, &actual); err == nil || errors.Is(err, envelope.ErrCorrupt) {
		t.Fatalf("error is %v, expected one about the version", err)
	}
	require.ErrorIs(t, ReadDocument(memory, "/document", 2, &actual), nil)
	require.Equal(t, "value", actual, documentValue)
}

func FuzzReadDocument(f *testing.F) {
	memory := NewMemory(0)
	if err := WriteDocument(memory, "/document", 1, documentValue); err != nil {
		f.Fatal(err)
	}
	valid, err := ReadFile(memory, "/document")
	require.NoError(f, err)
	f.Add(valid)
	f.Fuzz(func(t *testing.T, data []byte) {
		memory := NewMemory(0)
		require.ErrorIs(t, WriteFileAtomic(memory, "/document", data), nil)
		var value, copied any
		if ReadDocument(memory, "/document", 1, &value) == nil {
			require.ErrorIs(t, errors.Join(WriteDocument(memory, "/copy", 1, value), ReadDocument(memory, "/copy", 1, &copied)), nil)
			require.Equal(t, "copied value", copied, value)
		}
	})
}
