package wire

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
)

func TestCompressedShipIsParsedAsTheOriginal(t *testing.T) {
	expected := &Ship{Stamp: 1, Limits: Limits{KeepFrom: 2}, First: 3, FreshAt: 4, Batches: bytes.Repeat(makeBatch(), 100)}
	frame := expected.AppendCompressedFrame(nil, CompressBatches(nil, expected.Batches))
	if len(frame) > len(expected.Batches)/10 {
		t.Errorf("the frame has %d bytes for %d bytes of repeated batches", len(frame), len(expected.Batches))
	}
	if actual, err := parseFrame(frame); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("parsed %+v, %v; expected %+v", actual, err, expected)
	}
	_, err := parseFrame(frame[:len(frame)-1])
	requireMalformed(t, err)
}

func TestChecksumsAreVerifiedAfterDecompression(t *testing.T) {
	damaged := makeBatch()
	damaged[len(damaged)-1] ^= 1
	_, err := parseFrame(new(Ship).AppendCompressedFrame(nil, CompressBatches(nil, damaged)))
	requireMalformed(t, err)
}

func TestDecompressionIsBounded(t *testing.T) {
	batches := bytes.Repeat(makeBatch(), MaxCompressibleBytes/len(makeBatch()))
	if _, err := parseFrame(new(Ship).AppendCompressedFrame(nil, CompressBatches(nil, batches))); err != nil {
		t.Fatalf("%d bytes of batches were refused: %v", len(batches), err)
	}
	_, err := parseFrame(new(Ship).AppendCompressedFrame(nil, CompressBatches(nil, append(batches, makeBatch()...))))
	if requireMalformed(t, err); !strings.Contains(err.Error(), "2097152") {
		t.Errorf("error %q does not name the limit", err)
	}
}
