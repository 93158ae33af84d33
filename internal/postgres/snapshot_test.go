package postgres

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func encodeTestChunk(chunkKind kind, timeline Timeline, lsn LSN, data string) []byte {
	return (&chunk{database: testDatabase, Position: Position{timeline, lsn}, kind: chunkKind, data: []byte(data)}).appendTo(nil)
}

func TestDecoderReturnsTheWALOfOneTimeline(t *testing.T) {
	// Timeline 1 is left inside a record, timeline 2 is empty, and timeline 3 is skipped.
	const historyFile = "1\t0/14\tpromoted\n2\t0/14\tpromoted\n"
	records := [][]byte{
		encodeTestChunk(kindSection, 1, 0x10, ""), encodeTestChunk(kindWAL, 1, 0x10, "ab"), []byte("a stray record"),
		encodeTestChunk(kindWAL, 1, 0x12, "cdXY"), testDatabase.encodeMarker(kindFence, 1), encodeTestChunk(kindWAL, 1, 0x16, "Z"),
		encodeTestChunk(kindSection, 4, 0x14, historyFile), encodeTestChunk(kindWAL, 4, 0x14, "efg"),
	}
	for _, test := range []struct {
		newestTimeline Timeline
		start          Position
		expected       string
	}{
		{1, Position{1, 0x11}, `"bcdXYZ", then 0/14 on timeline 2`},
		{4, Position{1, 0x11}, `"bcd", then 0/14 on timeline 2`},
		{4, Position{1, 0x14}, `"", then 0/14 on timeline 2`},
		{4, Position{2, 0x10}, `"abcd", then 0/14 on timeline 4`},
		{4, Position{4, 0x10}, `"abcdefg"`},
		{4, Position{4, 0x16}, `"g"`},
		{4, Position{1, 0x15}, "requested starting point 0/15 on timeline 1 is not in the log's history, which left that timeline at 0/14"},
		{4, Position{3, 0x10}, "requested timeline 3 is not in the history of the log's timeline 4"},
		{4, Position{4, 0x0F}, "the log does not match the database: the record at offset 0 holds WAL at 0/10 on timeline 1, expected 0/F on timeline 1"},
	} {
		known, err := parseHistory(test.newestTimeline, []byte(map[Timeline]string{4: historyFile}[test.newestTimeline]))
		require.NoError(t, err)
		actual, err := decodeRecords(known, test.start, records)
		if err != nil {
			actual = err.Error()
		}
		require.Equal(t, fmt.Sprintf("the WAL from %s, with timeline %d known", test.start, test.newestTimeline), actual, test.expected)
	}
}

func TestDecoderWithholdsAnIncompleteRecord(t *testing.T) {
	const start, pageBytes, longLSN, shortLSN = 1 << 20, 8192, 1<<20 + 104, 1<<20 + 2*8192 + 1024
	wal := make([]byte, 3*pageBytes)
	putField := func(lsn, value LSN) { binary.NativeEndian.PutUint32(wal[lsn-start:], uint32(value)) }
	putField(start+pageBytesIndex, pageBytes)
	for index, remainder := range []LSN{0, pageBytes - pageHeaderBytes + 1000, 1000} {
		putField(start+LSN(index)*pageBytes+pageAddressIndex, start+LSN(index)*pageBytes)
		putField(start+LSN(index)*pageBytes+pageRemainderIndex, remainder)
	}
	putField(start+longPageHeaderBytes, 64)
	putField(longLSN, shortLSN-longLSN-2*pageHeaderBytes)
	putField(shortLSN, pageBytes)
	known, _ := parseHistory(1, nil)
	decoder, err := newDecoder(testDatabase, known, Position{1, start})
	require.NoError(t, err)
	var decoded []byte
	for index, step := range []struct {
		record      []byte
		expectedEnd LSN
	}{
		{encodeTestChunk(kindWAL, 1, start, string(wal[:pageBytes])), longLSN},
		{encodeTestChunk(kindWAL, 1, start+pageBytes, string(wal[pageBytes:2*pageBytes])), longLSN},
		{encodeTestChunk(kindWAL, 1, start+2*pageBytes, string(wal[2*pageBytes:])), shortLSN},
		{encodeTestChunk(kindSection, 2, shortLSN, fmt.Sprintf("1\t%s\n", LSN(shortLSN))), shortLSN},
	} {
		part, err := decoder.Decode(client.Record{Data: step.record})
		require.NoError(t, err)
		if decoded = append(decoded, part...); !bytes.Equal(decoded, wal[:step.expectedEnd-start]) || decoder.GetNextLSN() != step.expectedEnd {
			t.Fatalf("step %d: %d bytes were decoded, up to %s, expected the WAL up to %s", index, len(decoded), decoder.GetNextLSN(), step.expectedEnd)
		}
	}
	require.Equal(t, "IsFinished", decoder.IsFinished(), true)
	putField(start+longPageHeaderBytes, pageBytes)
	require.Equal(t, "the end before a page's first record", decoder.findIncompleteRecord(start, wal[:pageBytes]), start)
}

func TestDecoderRefusesWALThatDoesNotContinue(t *testing.T) {
	foreign := chunk{database: database{systemID: 7, segmentBytes: 1 << 20}, Position: Position{2, 0x12}, kind: kindWAL}
	known, err := parseHistory(2, []byte("1\t0/8\n"))
	require.NoError(t, err)
	for expected, record := range map[string][]byte{
		"another database": foreign.appendTo(nil),
		"expected 0/12":    encodeTestChunk(kindWAL, 2, 0x13, "d"),
		"does not descend": encodeTestChunk(kindSection, 3, 0x12, "1\t0/12\n"),
		"WAL at 0/14 on timeline 3, expected 0/12 on timeline 2": encodeTestChunk(kindSection, 3, 0x14, "1\t0/8\n2\t0/14\n"),
	} {
		_, err := decodeRecords(known, Position{2, 0x10}, [][]byte{encodeTestChunk(kindWAL, 2, 0x10, "ab"), record})
		require.ErrorIs(t, err, ErrMismatch)
		require.ErrorContains(t, err, expected)
	}
}

func decodeRecords(known history, start Position, records [][]byte) (string, error) {
	decoder, err := newDecoder(testDatabase, known, start)
	var wal []byte
	for index := 0; err == nil && index < len(records) && !decoder.IsFinished(); index++ {
		var part []byte
		part, err = decoder.Decode(client.Record{Offset: client.Offset(index), Data: records[index]})
		wal = append(wal, part...)
	}
	if err != nil || !decoder.IsFinished() {
		return fmt.Sprintf("%q", wal), err
	}
	next, _ := decoder.GetNextTimeline()
	return fmt.Sprintf("%q, then %s", wal, next), nil
}
