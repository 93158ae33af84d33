package replication

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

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
	sequencer, err := startSequencer(time.Now(), log, 1)
	if err != nil {
		t.Fatal(err)
	}
	start := sequencer.end.Position
	payload := record.Payload(nil).AppendRecord(data)
	sequencer.add(time.Now(), &record.Entry{RecordCount: 1, Payload: payload}, payload.ComputeChecksum())
	if err := sequencer.seal(time.Now(), 1<<30); err != nil {
		t.Fatal(err)
	}
	return log, start
}

func encodeShip(t *testing.T, encoder *Encoder, start ids.Position) (*Frame, wire.Type) {
	t.Helper()
	frame := &Frame{cursor: start, limit: encoder.Log.GetState().End.Position, compressionTerm: 1}
	encoded, err := encoder.Encode(frame, nil)
	if err != nil || frame.cursor != frame.limit {
		t.Fatalf("Encode moved the cursor to %d, expected %d; error %v", frame.cursor, frame.limit, err)
	}
	return frame, wire.Type(encoded[wire.FrameHeaderSize-1])
}

func TestSendersShareOneCompression(t *testing.T) {
	log, start := newLogWithRecord(t, bytes.Repeat([]byte("row;"), 1000))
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
	if frameType != wire.TypeShip || frame.compressFrom < start+skipFactor*4000 {
		t.Fatalf("the frame has type %d, and the next attempt is at position %d", frameType, frame.compressFrom)
	}
}

func TestOversizedBatchIsSentUncompressed(t *testing.T) {
	log, start := newLogWithRecord(t, make([]byte, wire.MaxCompressibleBytes))
	if _, frameType := encodeShip(t, &Encoder{Log: log}, start); frameType != wire.TypeShip {
		t.Fatalf("the frame has type %d, which the standby would refuse", frameType)
	}
}
