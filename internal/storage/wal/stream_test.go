package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

func streamBatch(log *Log, header record.Header, pieceBytes int) (streamed []byte, err error) {
	err = log.StreamBatch(header, make([]byte, pieceBytes), func(piece []byte) error {
		streamed = append(streamed, piece...)
		return nil
	})
	return streamed, err
}

func TestLargeBatchIsReportedAndStreamed(t *testing.T) {
	log := newSavedLog(t, 2)
	appendAndFlush(t, log.Log, log.addRecords(300)) // The cache holds only this batch.
	for _, batch := range log.batches {
		from, to := batch.Start.Position, log.getEnd().Position
		data, err := log.ReadBounded(nil, from, to, 0, batch.Length)
		require.NoError(t, err)
		require.Equal(t, "the batch at the limit", data, batch.Bytes)

		_, err = log.ReadBounded(nil, from, to, 0, batch.Length-1)
		large, isLarge := errors.AsType[*LargeBatchError](err)
		require.Equal(t, "whether the batch is too large", isLarge, batch.Length > record.HeaderSize)
		if !isLarge {
			continue
		}
		for _, pieceBytes := range []int{3, 100, 1 << 20} {
			streamed, err := streamBatch(log.Log, large.Header, pieceBytes)
			require.NoError(t, err)
			require.Equal(t, "the streamed batch", streamed, batch.Bytes)
		}
	}
}

func TestStreamOfDamagedBatchIsIncompleteAndRecordsTheDamage(t *testing.T) {
	log := newSavedLog(t, 2)
	log.flipBit(t, 3, 200)
	streamed, err := streamBatch(log.Log, log.batches[3].Header, 100)
	require.ErrorIs(t, err, ErrDamaged)
	require.Equal(t, "whether the stream is incomplete", len(streamed) < log.batches[3].Length, true)
	log.requireDamage(t, 3, 4)
}

func TestStreamOfReplacedBatchIsIncomplete(t *testing.T) {
	log := newSavedLog(t, 1)
	appendAndFlush(t, log.Log, log.addRecords(1500))
	original := log.batches[len(log.batches)-1]
	replacement := bytes.Clone(original.Bytes)
	replacement[len(replacement)-1]++
	streamedBytes := 0
	err := log.StreamBatch(original.Header, make([]byte, 100), func(piece []byte) error {
		if streamedBytes += len(piece); streamedBytes == len(piece) {
			require.NoError(t, log.Truncate(original.Start))
			appendAndFlush(t, log.Log, record.Seal(replacement, original.Header).Bytes)
		}
		return nil
	})
	if err == nil || streamedBytes >= original.Length {
		t.Fatalf("streamed %d of %d bytes with error %v, expected fewer and an error", streamedBytes, original.Length, err)
	}
}
