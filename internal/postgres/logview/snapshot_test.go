package logview

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
)

func EncodeTestChunk(chunkKind kind, timeline walformat.Timeline, lsn walformat.LSN, data string) []byte {
	return (&Chunk{Database: testDatabase, Position: walformat.Position{Timeline: timeline, LSN: lsn}, Kind: chunkKind, data: []byte(data)}).appendTo(nil)
}

func TestDecoderReturnsTheWALOfOneTimeline(t *testing.T) {
	// Timeline 1 is left inside a record, timeline 2 is empty, and timeline 3 is skipped.
	const historyFile = "1\t0/14\tpromoted\n2\t0/14\tpromoted\n"
	records := [][]byte{
		EncodeTestChunk(KindSection, 1, 0x10, ""), EncodeTestChunk(kindWAL, 1, 0x10, "ab"), []byte("a stray record"),
		EncodeTestChunk(kindWAL, 1, 0x12, "cdXY"), EncodeMarker(testDatabase, KindFence, 1), EncodeTestChunk(kindWAL, 1, 0x16, "Z"),
		EncodeTestChunk(KindSection, 4, 0x14, historyFile), EncodeTestChunk(kindWAL, 4, 0x14, "efg"),
	}
	for _, test := range []struct {
		newestTimeline walformat.Timeline
		start          walformat.Position
		expected       string
	}{
		{1, walformat.Position{Timeline: 1, LSN: 0x11}, `"bcdXYZ", then 0/14 on timeline 2`},
		{4, walformat.Position{Timeline: 1, LSN: 0x11}, `"bcd", then 0/14 on timeline 2`},
		{4, walformat.Position{Timeline: 1, LSN: 0x14}, `"", then 0/14 on timeline 2`},
		{4, walformat.Position{Timeline: 2, LSN: 0x10}, `"abcd", then 0/14 on timeline 4`},
		{4, walformat.Position{Timeline: 4, LSN: 0x10}, `"abcdefg"`},
		{4, walformat.Position{Timeline: 4, LSN: 0x16}, `"g"`},
		{4, walformat.Position{Timeline: 1, LSN: 0x15}, "requested starting point 0/15 on timeline 1 is not in the log's history, which left that timeline at 0/14"},
		{4, walformat.Position{Timeline: 3, LSN: 0x10}, "requested timeline 3 is not in the history of the log's timeline 4"},
		{4, walformat.Position{Timeline: 4, LSN: 0x0F}, "the log does not match the database: the record at offset 0 holds WAL at 0/10 on timeline 1, expected 0/F on timeline 1"},
	} {
		known, err := walformat.ParseHistory(test.newestTimeline, []byte(map[walformat.Timeline]string{4: historyFile}[test.newestTimeline]))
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
	putField := func(lsn, value walformat.LSN) { binary.NativeEndian.PutUint32(wal[lsn-start:], uint32(value)) }
	putField(start+walformat.PageBytesIndex, pageBytes)
	for index, remainder := range []walformat.LSN{0, pageBytes - walformat.PageHeaderBytes + 1000, 1000} {
		putField(start+walformat.LSN(index)*pageBytes+walformat.PageAddressIndex, start+walformat.LSN(index)*pageBytes)
		putField(start+walformat.LSN(index)*pageBytes+walformat.PageRemainderIndex, remainder)
	}
	putField(start+walformat.LongPageHeaderBytes, 64)
	putField(longLSN, shortLSN-longLSN-2*walformat.PageHeaderBytes)
	putField(shortLSN, pageBytes)
	known, _ := walformat.ParseHistory(1, nil)
	decoder, err := NewDecoder(testDatabase, known, walformat.Position{Timeline: 1, LSN: start})
	require.NoError(t, err)
	var decoded []byte
	for index, step := range []struct {
		record      []byte
		expectedEnd walformat.LSN
	}{
		{EncodeTestChunk(kindWAL, 1, start, string(wal[:pageBytes])), longLSN},
		{EncodeTestChunk(kindWAL, 1, start+pageBytes, string(wal[pageBytes:2*pageBytes])), longLSN},
		{EncodeTestChunk(kindWAL, 1, start+2*pageBytes, string(wal[2*pageBytes:])), shortLSN},
		{EncodeTestChunk(KindSection, 2, shortLSN, fmt.Sprintf("1\t%s\n", walformat.LSN(shortLSN))), shortLSN},
	} {
		part, err := decoder.Decode(client.Record{Data: step.record})
		require.NoError(t, err)
		if decoded = append(decoded, part...); !bytes.Equal(decoded, wal[:step.expectedEnd-start]) || decoder.GetNextLSN() != step.expectedEnd {
			t.Fatalf("step %d: %d bytes were decoded, up to %s, expected the WAL up to %s", index, len(decoded), decoder.GetNextLSN(), step.expectedEnd)
		}
	}
	require.Equal(t, "IsFinished", decoder.IsFinished(), true)
	putField(start+walformat.LongPageHeaderBytes, pageBytes)
	require.Equal(t, "the end before a page's first record", decoder.FindIncompleteRecord(start, wal[:pageBytes]), start)
}

func TestDecoderRefusesWALThatDoesNotContinue(t *testing.T) {
	foreign := Chunk{Database: walformat.Database{SystemID: 7, SegmentBytes: 1 << 20}, Position: walformat.Position{Timeline: 2, LSN: 0x12}, Kind: kindWAL}
	known, err := walformat.ParseHistory(2, []byte("1\t0/8\n"))
	require.NoError(t, err)
	for expected, record := range map[string][]byte{
		"another database": foreign.appendTo(nil),
		"expected 0/12":    EncodeTestChunk(kindWAL, 2, 0x13, "d"),
		"does not descend": EncodeTestChunk(KindSection, 3, 0x12, "1\t0/12\n"),
		"WAL at 0/14 on timeline 3, expected 0/12 on timeline 2": EncodeTestChunk(KindSection, 3, 0x14, "1\t0/8\n2\t0/14\n"),
	} {
		_, err := decodeRecords(known, walformat.Position{Timeline: 2, LSN: 0x10}, [][]byte{EncodeTestChunk(kindWAL, 2, 0x10, "ab"), record})
		require.ErrorIs(t, err, walformat.ErrMismatch)
		require.ErrorContains(t, err, expected)
	}
}

func decodeRecords(known walformat.History, start walformat.Position, records [][]byte) (string, error) {
	decoder, err := NewDecoder(testDatabase, known, start)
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
