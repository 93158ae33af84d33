package wal

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	testDirectory = "/data"
	blockSize     = vfs.MinBlockSize
	// testJournalBytes is so small that the ring often wraps around and fills.
	testJournalBytes = 8 * pageBytes
)

// history is a log as a plain list of batches, which tests compare a Log with.
type history struct {
	batches []record.Batch
	// firstIndex is the index of the first retained batch.
	firstIndex int
	term       ids.Term
	// batchCount includes truncated batches, and makes each batch unique.
	batchCount uint64
}

func (h *history) clone() *history {
	cloned := *h
	cloned.batches = slices.Clone(h.batches)
	return &cloned
}

// getPoint returns the start of the batch at index, or the end of the log.
func (h *history) getPoint(index int) ids.Point {
	if index == 0 {
		return ids.Point{}
	}
	return h.batches[index-1].End()
}

func (h *history) getEnd() ids.Point { return h.getPoint(len(h.batches)) }

// countBatchesBefore returns the number of batches that start before position.
func (h *history) countBatchesBefore(position ids.Position) int {
	index, _ := slices.BinarySearchFunc(h.batches, position, func(batch record.Batch, position ids.Position) int {
		return int(int64(batch.Start.Position) - int64(position))
	})
	return index
}

func (h *history) getTerms() (terms record.TermHistory) {
	for _, batch := range h.batches {
		if batch.Term > terms.LastTerm() {
			terms = append(terms, record.TermStart{Term: batch.Term, Start: batch.Start})
		}
	}
	return terms
}

func (h *history) addBatch(kind record.Kind, recordCount int, body []byte) []byte {
	h.batchCount++
	header := record.Header{Kind: kind, RecordCount: recordCount, Term: max(h.term, 1), Start: h.getEnd(), UnixNano: int64(h.batchCount)}
	if len(h.batches) > 0 {
		header.PreviousChecksum = h.batches[len(h.batches)-1].Checksum
	}
	batch := record.Seal(append(make([]byte, record.HeaderSize), body...), header)
	h.batches = append(h.batches, batch)
	return batch.Bytes
}

func (h *history) addCheckpoint() []byte {
	return h.addBatch(record.KindCheckpoint, 0, (&record.Checkpoint{Terms: h.getTerms()}).AppendTo(nil))
}

func (h *history) addTermStart() []byte {
	h.term = max(h.term, 1) + 1
	return h.addBatch(record.KindTermStart, 0, nil)
}

// addRecords adds a batch of two records, the second of recordBytes.
func (h *history) addRecords(recordBytes int) []byte {
	data := make([]byte, recordBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(h.batchCount), byte(h.batchCount >> 8)}).Read(data)
	entry := record.Entry{RecordCount: 2, Payload: record.Payload(nil).AppendRecord([]byte("record")).AppendRecord(data)}
	return h.addBatch(record.KindRecords, 2, entry.AppendTo(nil))
}

// addSegments adds segments of a checkpoint and batchCount batches of records.
func (h *history) addSegments(segmentCount, batchCount, recordBytes int) (data []byte) {
	for range segmentCount {
		data = append(data, h.addCheckpoint()...)
		for range batchCount {
			data = append(data, h.addRecords(recordBytes)...)
		}
	}
	return data
}

func (h *history) getBytes(fromIndex, toIndex int) (data []byte) {
	for _, batch := range h.batches[fromIndex:toIndex] {
		data = append(data, batch.Bytes...)
	}
	return data
}

// getState returns the state of a durable log with this history.
func (h *history) getState() (state State) {
	for _, batch := range h.batches[h.firstIndex:] {
		state = State{h.getPoint(h.firstIndex), batch.End(), batch.End(), batch.End(), batch.Checksum, nil, state.LastCheckpoint}
		if batch.Kind == record.KindCheckpoint {
			state.LastCheckpoint = batch.Start
		}
	}
	if h.firstIndex < len(h.batches) {
		state.Terms = h.getTerms()
	}
	return state
}

// newTestOptions selects a cache so small that most reads go to disk.
func newTestOptions(fileSystem vfs.FS) Options {
	return Options{FS: fileSystem, Directory: testDirectory, CacheBytes: 1000, ReserveBytes: 1, JournalBytes: testJournalBytes}
}

func openLog(t require.Test, fileSystem vfs.FS) *Log {
	t.Helper()
	log, err := Open(newTestOptions(fileSystem))
	require.NoError(t, err)
	return log
}

func appendAndFlush(t require.Test, log *Log, batches []byte) {
	t.Helper()
	require.NoError(t, log.Append(batches))
	require.NoError(t, log.Flush())
}

// commitLog makes the log durable as a node does: with the journal, unless that refuses.
func commitLog(log *Log) error {
	if write := log.StartJournalWrite(); write != nil {
		return write.Execute()
	}
	return log.Flush()
}

func maintainUntilIdle(t require.Test, log *Log) {
	t.Helper()
	for range 10_000 {
		more, err := log.Maintain()
		require.NoError(t, err)
		if !more {
			return
		}
	}
	t.Fatalf("Maintain still has work after 10000 steps")
}

func scrubWholeLog(t require.Test, log *Log) {
	t.Helper()
	for isComplete := false; !isComplete; {
		var err error
		isComplete, err = log.Scrub(10_000)
		require.NoError(t, err)
	}
}

func readRange(log *Log, from, to ids.Position) (data []byte, err error) {
	for position := from; position < to && err == nil; position = from + ids.Position(len(data)) {
		data, err = log.Read(data, position, to, 3000)
	}
	return data, err
}

// requireContent checks every way of reading the log against expected.
func requireContent(t require.Test, log *Log, expected *history) {
	t.Helper()
	state, expectedState := log.GetState(), expected.getState()
	expectedState.Durable, expectedState.Stored = state.Durable, state.Stored
	require.Equal(t, "state", state, expectedState)
	actual, err := readRange(log, state.First.Position, state.End.Position)
	require.NoError(t, err)
	if !bytes.Equal(actual, expected.getBytes(expected.firstIndex, len(expected.batches))) {
		t.Fatalf("the content of %+v differs from what was appended", state)
	}
	for _, batch := range expected.batches[expected.firstIndex:] {
		if batch.RecordCount > 0 {
			start, err := log.Seek(batch.End().Offset - 1)
			require.NoError(t, err)
			require.Equal(t, "result of Seek", start, batch.Start)
		}
	}
	digest, err := log.Digest(state.First.Position, state.End.Position)
	require.NoError(t, err)
	require.Equal(t, "digest", digest, state.LastChecksum)
	if from, to, found := log.GetDamage(); found {
		t.Fatalf("damage is reported from %d to %d, expected none", from, to)
	}
}

// testLog is a log on a simulated disk, with the history that it should hold.
type testLog struct {
	*Log
	*history
	memory *vfs.Memory
}

// newTestLog returns a durable log of segments of batchCount batches each.
func newTestLog(t testing.TB, segmentCount, batchCount, recordBytes int) *testLog {
	t.Helper()
	memory := vfs.NewMemory(1)
	log := &testLog{openLog(t, memory), &history{}, memory}
	appendAndFlush(t, log.Log, log.addSegments(segmentCount, batchCount, recordBytes))
	return log
}

func (l *testLog) crashAndOpen(t require.Test) {
	t.Helper()
	l.memory.Crash()
	l.Log = openLog(t, l.memory)
}
