package logview_test

import (
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func TestResumedScannerFindsTheChangesOfAnUninterruptedOne(t *testing.T) {
	const pageBytes, recordBytes = walformat.DefaultPageBytes, 1<<20 + 300<<10
	for name, test := range map[string]struct {
		// header holds the record's xl_info, xl_rmid, padding and checksum, and then the start of its data.
		header   []byte
		expected []walformat.CatalogChange
	}{
		"message":              {header: []byte{0, 21}},
		"commit":               {header: slices.Concat([]byte{0x80, 1, 8: 254}, make([]byte, 16))},
		"commit with a change": {[]byte{0x80, 1, 8: 0}, []walformat.CatalogChange{{LSN: largeRecordLSN}}}, // It cannot be parsed.
	} {
		wal, _ := newLargeRecordLog(recordBytes)
		copy(wal[largeRecordLSN-largeRecordStart+16:], test.header)
		for end := walformat.LSN(pageBytes); end < walformat.LSN(len(wal)); end += pageBytes {
			view, err := logview.OpenViewOf(t.Context(), encodeLargeRecordLog(wal[:end]), logview.Source{})
			require.NoError(t, err)
			scanner := view.ResumeScanner(t.Context(), testFormat, view.History, largeRecordStart+end)
			if actual := scanner.Scan(largeRecordStart+end, wal[end:]); !slices.Equal(actual, test.expected) {
				t.Fatalf("after %d bytes of a %s, the changes are %v, expected %v", end, name, actual, test.expected)
			}
		}
	}
}

func TestResumedScannerTakesARecordForAChangeIfTheLogLacksItsStart(t *testing.T) {
	const end = 2<<20 + 64<<10
	wal, log := newLargeRecordLog(2 << 20)
	log[1] = nil
	view, err := logview.OpenViewOf(t.Context(), log, logview.Source{})
	require.NoError(t, err)
	scanner := view.ResumeScanner(t.Context(), testFormat, view.History, end)
	require.Equal(t, "the number of changes", len(scanner.Scan(end, wal[end-largeRecordStart:])), 1)
}
