package record

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// FindTime returns the first offset of the first of batches whose time is at least unixNano.
func FindTime(batches []byte, unixNano int64) (offset ids.Offset, isFound bool) {
	for batch, err := range Batches(batches) {
		if err == nil && batch.UnixNano >= unixNano {
			return batch.Start.Offset, true
		}
	}
	return 0, false
}

// FormatTime returns a batch's time in RFC 3339, in UTC.
func FormatTime(unixNano int64) string { return time.Unix(0, unixNano).UTC().Format(time.RFC3339Nano) }
