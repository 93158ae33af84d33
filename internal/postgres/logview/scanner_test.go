package logview_test

import (
	"encoding/binary"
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

func TestScannerThatResumesWithinAPageKnowsTheSizeOfStatistics(t *testing.T) {
	const hasInvalidations, hasStatistics, transactionID = 1 << 3, 1 << 8, 7
	for magic, statisticsWordCount := range map[uint16]int{0xD110: 3, 0xD118: 4} {
		wal, _ := newLargeRecordLog(walformat.RecordHeaderBytes)
		binary.NativeEndian.PutUint16(wal, magic)
		view, err := logview.OpenViewOf(t.Context(), encodeLargeRecordLog(wal), logview.Source{})
		require.NoError(t, err)
		// The commit drops one object, and invalidates pg_db_role_setting.
		invalidationID := binary.NativeEndian.Uint32([]byte{0xFB, 0, 0, 0})
		words := slices.Concat([]uint32{0, 0, hasInvalidations | hasStatistics, 1}, make([]uint32, statisticsWordCount), []uint32{1, invalidationID, 0, 2964, 0})
		commit, err := binary.Append([]byte{16: 0x80, 17: 1, 24: 255, 25: byte(4 * len(words))}, binary.NativeEndian, words)
		require.NoError(t, err)
		binary.NativeEndian.PutUint32(commit, uint32(len(commit)))
		binary.NativeEndian.PutUint32(commit[4:], transactionID)
		end := view.Last.GetEnd().LSN
		scanner := view.ResumeScanner(t.Context(), testFormat, view.History, end)
		if changes := scanner.Scan(end, commit); len(changes) != 1 || changes[0].TransactionID != transactionID {
			t.Errorf("with the page magic %X, the changes are %v, expected one of transaction %d", magic, changes, transactionID)
		}
		unaware := walformat.ChangeScanner{Format: testFormat}
		require.Equal(t, "the number of changes without a page header", len(unaware.Scan(end, commit)), 1)
	}
}
