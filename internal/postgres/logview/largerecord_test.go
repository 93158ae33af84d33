package logview_test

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
	"github.com/epochlog/epochlog/internal/postgres/lineage"
	"github.com/epochlog/epochlog/internal/postgres/logtest"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/wait"
)

const largeRecordStart, largeRecordLSN = 1 << 20, 1<<20 + 104

var testFormat = walformat.Format{Database: logtest.Database, PageBytes: walformat.DefaultPageBytes}

// newLargeRecordLog returns WAL that has a short record and then one of the given length, and a log of it.
func newLargeRecordLog(length walformat.LSN) (wal []byte, log gappedLog) {
	wal = make([]byte, testFormat.SkipBytes(largeRecordLSN, length)-largeRecordStart)
	putField := func(lsn, value walformat.LSN) {
		binary.NativeEndian.PutUint32(wal[lsn-largeRecordStart:], uint32(value))
	}
	putField(largeRecordStart+walformat.PageAddressIndex, largeRecordStart)
	putField(largeRecordStart+walformat.PageBytesIndex, walformat.DefaultPageBytes)
	putField(largeRecordStart+walformat.LongPageHeaderBytes, 64)
	putField(largeRecordLSN, length)
	remainder := length - (largeRecordStart + walformat.DefaultPageBytes - largeRecordLSN)
	for page := walformat.LSN(largeRecordStart + walformat.DefaultPageBytes); page < largeRecordStart+walformat.LSN(len(wal)); page += walformat.DefaultPageBytes {
		binary.NativeEndian.PutUint16(wal[page-largeRecordStart+walformat.PageFlagsIndex:], walformat.FlagContinuation)
		putField(page+walformat.PageAddressIndex, page)
		putField(page+walformat.PageRemainderIndex, remainder)
		remainder -= walformat.DefaultPageBytes - testFormat.GetPageHeaderBytes(page)
	}
	return wal, encodeLargeRecordLog(wal)
}

// encodeLargeRecordLog returns a log of wal, which starts at largeRecordStart.
func encodeLargeRecordLog(wal []byte) (log gappedLog) {
	for c, rest := (&logview.Cursor{Database: logtest.Database, Next: walformat.Position{Timeline: 1, LSN: largeRecordStart}}), wal; len(rest) > 0; rest = wal[c.Next.LSN-largeRecordStart:] {
		records, _ := c.Advance(new([]byte), rest[:min(len(rest), 128<<10)])
		log = append(log, records...)
	}
	return log
}

func TestSkipBytesAgreesWithTheHeadersOfEachPage(t *testing.T) {
	wal := make([]byte, 5<<20)
	for range 300 {
		lsn := walformat.LSN(rand.IntN(256)*walformat.DefaultPageBytes + rand.IntN(2)*(walformat.LongPageHeaderBytes+rand.IntN(walformat.DefaultPageBytes-walformat.LongPageHeaderBytes)))
		end := testFormat.GetNextPage(lsn+1) + walformat.LSN(rand.IntN(300)*walformat.DefaultPageBytes+rand.IntN(2)*100)
		count := walformat.LSN(len(testFormat.StripPageHeaders(lsn, wal[lsn:end])))
		require.Equal(t, fmt.Sprintf("the end of %d bytes from %s", count, lsn), testFormat.SkipBytes(lsn, count), end)
	}
}

func TestDecoderWithholdsARecordThatExceedsItsBuffer(t *testing.T) {
	wal, log := newLargeRecordLog(logview.MaxWithheldBytes + 3<<20)
	promotion := logview.EncodeTestChunk(logview.KindSection, 2, largeRecordLSN, fmt.Sprintf("1\t%s\n", walformat.LSN(largeRecordLSN)))
	for _, test := range []struct{ lastRecord, expected []byte }{{log[len(log)-1], wal}, {promotion, wal[:largeRecordLSN-largeRecordStart]}} {
		log[len(log)-1] = test.lastRecord
		known, _ := walformat.ParseHistory(1, nil)
		decoder, err := logview.NewDecoder(logtest.Database, known, walformat.Position{Timeline: 1, LSN: largeRecordStart})
		require.NoError(t, err)
		var decoded []byte
		for offset, hasSeenEnd := client.Offset(0), false; int(offset) < len(log); {
			part, err := decoder.Decode(client.Record{Offset: offset, Data: log[offset]})
			require.NoError(t, err)
			decoded, offset = append(decoded, part...), offset+1
			if hasSeenEnd = hasSeenEnd || int(offset) == len(log); !hasSeenEnd && decoder.GetNextLSN() > largeRecordLSN || len(decoder.Withheld) > logview.MaxWithheldBytes+128<<10 {
				t.Fatalf("at offset %d of %d, the WAL up to %s is returned and %d bytes are buffered", offset, len(log), decoder.GetNextLSN(), len(decoder.Withheld))
			}
			if earlier, mustRewind := decoder.TakeRewindOffset(); mustRewind {
				offset = earlier
			}
		}
		if !bytes.Equal(decoded, test.expected) || decoder.GetNextLSN() != largeRecordStart+walformat.LSN(len(decoded)) {
			t.Errorf("%d bytes were decoded, up to %s, expected %d", len(decoded), decoder.GetNextLSN(), len(test.expected))
		}
	}
}

// slowLog delivers one record a second.
type slowLog struct {
	logview.ReceiverLog
	records gappedLog
}

type slowReader struct{ logview.RecordReader }

func (l slowLog) GetBounds(ctx context.Context) (client.Bounds, error) {
	return l.records.GetBounds(ctx)
}

func (l slowLog) NewReader(options client.ReadOptions) logview.RecordReader {
	return slowReader{l.records.NewReader(options)}
}

func (r slowReader) Next(ctx context.Context) (client.Record, error) {
	if err := wait.Sleep(ctx, time.Second); err != nil {
		return client.Record{}, err
	}
	return r.RecordReader.Next(ctx)
}

func TestSetupTimeoutMeasuresTheLackOfProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, records := newLargeRecordLog(8 << 20)
		ctx, log, cancel := logview.WithProgressTimeout(t.Context(), slowLog{records: records[:len(records)-2]}, logview.SetupTimeout)
		defer cancel()
		a, err := logview.OpenViewOf(ctx, log, logview.Source{})
		require.NoError(t, err)
		require.NoError(t, lineage.CheckAbandonedWAL(ctx, a, walformat.Position{Timeline: 1, LSN: largeRecordLSN}, walformat.DefaultPageBytes))
		time.Sleep(logview.SetupTimeout + time.Second)
		require.ErrorIs(t, context.Cause(ctx), context.DeadlineExceeded)
	})
}
