package postgres

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/wait"
)

const largeRecordStart, largeRecordLSN = 1 << 20, 1<<20 + 104

var testFormat = walFormat{testDatabase, defaultPageBytes}

// newLargeRecordLog returns WAL that has a short record and then one of the given length, and a log of it.
func newLargeRecordLog(length LSN) (wal []byte, log gappedLog) {
	wal = make([]byte, testFormat.skipBytes(largeRecordLSN, length)-largeRecordStart)
	putField := func(lsn, value LSN) { binary.NativeEndian.PutUint32(wal[lsn-largeRecordStart:], uint32(value)) }
	putField(largeRecordStart+pageAddressIndex, largeRecordStart)
	putField(largeRecordStart+pageBytesIndex, defaultPageBytes)
	putField(largeRecordStart+longPageHeaderBytes, 64)
	putField(largeRecordLSN, length)
	remainder := length - (largeRecordStart + defaultPageBytes - largeRecordLSN)
	for page := LSN(largeRecordStart + defaultPageBytes); page < largeRecordStart+LSN(len(wal)); page += defaultPageBytes {
		binary.NativeEndian.PutUint16(wal[page-largeRecordStart+pageFlagsIndex:], flagContinuation)
		putField(page+pageAddressIndex, page)
		putField(page+pageRemainderIndex, remainder)
		remainder -= defaultPageBytes - testFormat.getPageHeaderBytes(page)
	}
	for c, rest := (&cursor{database: testDatabase, next: Position{1, largeRecordStart}}), wal; len(rest) > 0; rest = wal[c.next.LSN-largeRecordStart:] {
		records, _ := c.advance(new([]byte), rest[:min(len(rest), 128<<10)])
		log = append(log, records...)
	}
	return wal, log
}

func TestSkipBytesAgreesWithTheHeadersOfEachPage(t *testing.T) {
	wal := make([]byte, 5<<20)
	for range 300 {
		lsn := LSN(rand.IntN(256)*defaultPageBytes + rand.IntN(2)*(longPageHeaderBytes+rand.IntN(defaultPageBytes-longPageHeaderBytes)))
		end := testFormat.getNextPage(lsn+1) + LSN(rand.IntN(300)*defaultPageBytes+rand.IntN(2)*100)
		count := LSN(len(testFormat.stripPageHeaders(lsn, wal[lsn:end])))
		require.Equal(t, fmt.Sprintf("the end of %d bytes from %s", count, lsn), testFormat.skipBytes(lsn, count), end)
	}
}

func TestDecoderWithholdsARecordThatExceedsItsBuffer(t *testing.T) {
	wal, log := newLargeRecordLog(maxWithheldBytes + 3<<20)
	promotion := encodeTestChunk(kindSection, 2, largeRecordLSN, fmt.Sprintf("1\t%s\n", LSN(largeRecordLSN)))
	for _, test := range []struct{ lastRecord, expected []byte }{{log[len(log)-1], wal}, {promotion, wal[:largeRecordLSN-largeRecordStart]}} {
		log[len(log)-1] = test.lastRecord
		known, _ := parseHistory(1, nil)
		decoder, err := newDecoder(testDatabase, known, Position{1, largeRecordStart})
		require.NoError(t, err)
		var decoded []byte
		for offset, hasSeenEnd := client.Offset(0), false; int(offset) < len(log); {
			part, err := decoder.Decode(client.Record{Offset: offset, Data: log[offset]})
			require.NoError(t, err)
			decoded, offset = append(decoded, part...), offset+1
			if hasSeenEnd = hasSeenEnd || int(offset) == len(log); !hasSeenEnd && decoder.GetNextLSN() > largeRecordLSN || len(decoder.withheld) > maxWithheldBytes+128<<10 {
				t.Fatalf("at offset %d of %d, the WAL up to %s is returned and %d bytes are buffered", offset, len(log), decoder.GetNextLSN(), len(decoder.withheld))
			}
			if earlier, mustRewind := decoder.TakeRewindOffset(); mustRewind {
				offset = earlier
			}
		}
		if !bytes.Equal(decoded, test.expected) || decoder.GetNextLSN() != largeRecordStart+LSN(len(decoded)) {
			t.Errorf("%d bytes were decoded, up to %s, expected %d", len(decoded), decoder.GetNextLSN(), len(test.expected))
		}
	}
}

// slowLog delivers one record a second.
type slowLog struct {
	receiverLog
	records gappedLog
}

type slowReader struct{ recordReader }

func (l slowLog) GetBounds(ctx context.Context) (client.Bounds, error) {
	return l.records.GetBounds(ctx)
}

func (l slowLog) NewReader(options client.ReadOptions) recordReader {
	return slowReader{l.records.NewReader(options)}
}

func (r slowReader) Next(ctx context.Context) (client.Record, error) {
	if err := wait.Sleep(ctx, time.Second); err != nil {
		return client.Record{}, err
	}
	return r.recordReader.Next(ctx)
}

func TestSetupTimeoutMeasuresTheLackOfProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, records := newLargeRecordLog(8 << 20)
		ctx, log, cancel := withProgressTimeout(t.Context(), slowLog{records: records[:len(records)-2]}, setupTimeout)
		defer cancel()
		a, err := openArchiveOf(ctx, log, Source{})
		require.NoError(t, err)
		require.NoError(t, a.checkAbandonedWAL(ctx, Position{1, largeRecordLSN}, defaultPageBytes))
		time.Sleep(setupTimeout + time.Second)
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}
