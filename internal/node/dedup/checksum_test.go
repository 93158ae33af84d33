package dedup

import (
	"encoding/binary"
	"hash/crc32"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRetryIsRecognizedInACheckpointWithoutChecksums(t *testing.T) {
	id := makeProducerID(0)
	// No term, nothing expired, and one producer of time 0 whose sequence 5 is at offset 9.
	body := append(append([]byte{0, 0, 1}, id[:]...), 0, 1, 5, 9)
	var replay Replay
	require.NoError(t, replay.restoreCheckpoint(record.NewCheckpointReader(body)))
	if _, offset, isDuplicate := replay.GetTable().ClassifyAppend(&wire.Append{Producer: id, Sequence: 5, Checksum: 7}); !isDuplicate || offset != 9 {
		t.Errorf("the retry has offset %d, duplicate %t; expected offset 9", offset, isDuplicate)
	}
	require.Equal(t, "the next checkpoint", replay.GetTable().AppendCheckpoint(time.Unix(0, 0), nil, nil), body)
}

func TestReusedSequenceIsRefusedForRecordsThatEndWithTheirCRC(t *testing.T) {
	newRequest := func(data []byte) *wire.Append {
		payload := record.Payload(nil).AppendRecord(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, crc32.MakeTable(crc32.Castagnoli))))
		return &wire.Append{Producer: makeProducerID(0), Sequence: 1, Payload: payload, Checksum: payload.ComputeChecksum()}
	}
	table, stored, other := NewTable(), newRequest([]byte("a")), newRequest([]byte("b"))
	require.Equal(t, "checksum", other.Checksum, stored.Checksum)
	addAppend(table, stored, 0, time.Time{})
	code, _, _ := table.ClassifyAppend(other)
	require.Equal(t, "code", code, wire.CodeChecksumMismatch)
}
