package logkind

import (
	"bytes"

	"github.com/epochlog/epochlog/internal/protocol/record"
)

// HasOnlyMarkers reports whether payload has nothing but a receiver's records that carry no WAL, such as fences and states.
func HasOnlyMarkers(payload record.Payload) bool {
	for data := range payload.Records() {
		if len(data) < recordHeaderBytes || !bytes.HasPrefix(data, []byte(recordMagic)) {
			return false
		}
		if kind := data[recordKindIndex]; (kind == kindWAL || kind == kindCompressedWAL) && len(data) > recordHeaderBytes {
			return false
		}
	}
	return true
}
