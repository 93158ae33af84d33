package postgres

import (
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
