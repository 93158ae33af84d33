package frames

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// newLogWithRecord returns a log that ends with one record, and where it starts.
func newLogWithRecord(t *testing.T, data []byte) (*wal.Log, ids.Position) {
	t.Helper()
	log, err := wal.Open(wal.Options{FS: vfs.OS, Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = log.Close() })
	checkpoint := record.Seal(new(record.Checkpoint).AppendTo(make([]byte, record.HeaderSize)), record.Header{Term: 1, Kind: record.KindCheckpoint})
	entry := record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(data)}
	batch := record.Seal(entry.AppendTo(make([]byte, record.HeaderSize)), record.Header{
		Term: 1, Kind: record.KindRecords, RecordCount: 1, Start: checkpoint.End(), PreviousChecksum: checkpoint.Checksum,
	})
	require.NoError(t, log.Append(append(checkpoint.Bytes, batch.Bytes...)))
	return log, batch.Start.Position
}

func encodeShip(t *testing.T, encoder *Encoder, start ids.Position) (*replication.Frame, wire.Type) {
	t.Helper()
	frame := &replication.Frame{Cursor: start, Limit: encoder.Log.GetState().End.Position, CompressionTerm: 1}
	encoded, err := encoder.Encode(frame, nil)
	if err != nil || frame.Cursor != frame.Limit {
		t.Fatalf("Encode moved the cursor to %d, expected %d; error %v", frame.Cursor, frame.Limit, err)
	}
	return frame, wire.Type(encoded.Bytes[wire.FrameHeaderSize-1])
}

func TestSendersShareOneCompression(t *testing.T) {
	log, start := newLogWithRecord(t, bytes.Repeat([]byte("row;"), maxUnsharedBytes))
	encoder := &Encoder{Log: log}
	encodeShip(t, encoder, start)
	if err := log.Close(); err != nil { // A sender that read the log again would now fail.
		t.Fatal(err)
	}
	if _, frameType := encodeShip(t, encoder, start); frameType != wire.TypeCompressedShip {
		t.Fatalf("the frame has type %d, expected a compressed one", frameType)
	}
}

func TestIncompressibleLogSuspendsCompression(t *testing.T) {
	data := make([]byte, 4000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	log, start := newLogWithRecord(t, data)
	frame, frameType := encodeShip(t, &Encoder{Log: log}, start)
	if frameType != wire.TypeShip || frame.CompressFrom < start+skipFactor*4000 {
		t.Fatalf("the frame has type %d, and the next attempt is at position %d", frameType, frame.CompressFrom)
	}
}

func TestOversizedBatchIsSentUncompressed(t *testing.T) {
	log, start := newLogWithRecord(t, make([]byte, wire.MaxCompressibleBytes))
	if _, frameType := encodeShip(t, &Encoder{Log: log}, start); frameType != wire.TypeShip {
		t.Fatalf("the frame has type %d, which the standby would refuse", frameType)
	}
}

// A sender writes pinned log to its stripes, where the receiver does not look for a small frame.
func TestSmallBatchBeforeALargeOneIsNotPinned(t *testing.T) {
	const minBytes = 64 << 10
	log, start := newLogWithRecord(t, make([]byte, 2*replication.MaxShipBytes))
	encoder, frame := &Encoder{Log: log}, &replication.Frame{Limit: log.GetState().End.Position}
	_, pinned := encoder.Pin(frame, minBytes)
	require.Equal(t, "the checkpoint is pinned", pinned != nil, false)
	require.Equal(t, "cursor", frame.Cursor, 0)
	frame.Cursor = start
	_, pinned = encoder.Pin(frame, minBytes)
	require.Equal(t, "the record is pinned", pinned != nil, true)
	pinned.Release()
}
