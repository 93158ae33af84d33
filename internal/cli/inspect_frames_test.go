package cli

import (
	"bytes"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// The frames of commit c337096ee795.
const (
	getBoundsFrame = "\x00\x00\x00\x00\x09"
	locateFrame    = "\x0e\x00\x00\x00\x07" + `{"min_term":3}`
	releaseFrame   = "\x10\x00\x00\x00\x18" + "0123456789abcdef"
)

// receiveWrite returns the entries that a primary stored from one write of appends with records
// of the given sizes, if frame arrived after writeIndex bytes of it.
func receiveWrite(recordSizes []int, frame string, writeIndex int) (entries []record.Entry) {
	for index, size := range recordSizes {
		payload := record.Payload(nil).AppendRecord(bytes.Repeat([]byte("a"), size))
		if writeIndex -= 53; writeIndex >= 0 && writeIndex < len(payload) {
			payload = slices.Insert(payload, writeIndex, []byte(frame)...)[:len(payload)]
		}
		writeIndex -= len(payload)
		entries = append(entries, record.Entry{Producer: ids.ProducerID{1}, UnresolvedCount: index, RecordCount: 1, Payload: payload})
	}
	return entries
}

func TestEmbeddedFrameIsFoundOnlyWhereAPieceEnded(t *testing.T) {
	for name, test := range map[string]struct {
		entries   []record.Entry
		isSuspect bool
	}{
		"bounds request":            {receiveWrite([]int{2 << 20}, getBoundsFrame, 1<<20), true},
		"locate in a later piece":   {receiveWrite([]int{15 << 20}, locateFrame, 7<<20), true},
		"release":                   {receiveWrite([]int{2 << 20}, releaseFrame, 2<<20), true},
		"cut by the payload's end":  {receiveWrite([]int{1<<20 - 54}, getBoundsFrame, 1<<20), true},
		"behind other appends":      {receiveWrite([]int{10, 200_000, 900_000}, getBoundsFrame, 1<<20), true},
		"behind released appends":   {receiveWrite([]int{10, 200_000, 900_000}, getBoundsFrame, 1<<20)[1:], true},
		"intact":                    {receiveWrite([]int{10, 15 << 20}, "", 1<<20), false},
		"the same bytes, elsewhere": {receiveWrite([]int{10, 2 << 20}, getBoundsFrame, 1<<20-1), false},
	} {
		var scanner frameScanner
		for index, entry := range test.entries {
			header := record.Header{Kind: record.KindRecords, RecordCount: 1, Start: ids.Point{Offset: ids.Offset(index)}}
			require.NoError(t, scanner.scanBatch(record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), header)))
		}
		var expected []suspectAppend
		if test.isSuspect {
			expected = []suspectAppend{{Offset: ids.Offset(len(test.entries) - 1), RecordCount: 1}}
		}
		if !slices.Equal(scanner.suspects, expected) {
			t.Errorf("%s: suspects are %v, expected %v", name, scanner.suspects, expected)
		}
	}
}
