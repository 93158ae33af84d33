package wal

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// inspectReadOnly returns the report and the batches, and fails on any write.
func inspectReadOnly(t require.Test, memory *vfs.Memory, directory string) (report *Report, batches []byte) {
	t.Helper()
	calls := countCalls(memory, func() {
		var err error
		report, err = Inspect(memory, directory, func(batch record.Batch) error {
			batches = append(batches, batch.Bytes...)
			return nil
		})
		require.NoError(t, err)
	})
	for _, operation := range []vfs.Operation{vfs.OperationWrite, vfs.OperationTruncate, vfs.OperationRename, vfs.OperationRemove, vfs.OperationMkdir} {
		require.Equal(t, "count of "+string(operation), calls[operation], 0)
	}
	return report, batches
}

func TestInspectAgreesWithRecovery(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	log.Release(log.getPoint(4).Position)
	require.NoError(t, log.RecordSaved(log.getEnd()))
	maintainUntilIdle(t, log.Log)
	appendAndFlush(t, log.Log, log.addRecords(100))
	for _, index := range []int{5, 11, 12} {
		log.flipBit(t, index, 60)
	}
	_, err := Inspect(log.memory, testDirectory, nil)
	require.ErrorIs(t, err, vfs.ErrLocked)
	log.memory.Kill()

	report, batches := inspectReadOnly(t, log.memory, testDirectory)
	require.Equal(t, "batches", batches, append(log.getBytes(4, 5), log.getBytes(6, 11)...))
	require.Equal(t, "torn tail", report.HasTornTail, true)
	log.crashAndOpen(t)
	scrubWholeLog(t, log.Log)
	state := log.GetState()
	require.Equal(t, "damage", report.Damage, log.damage)
	require.Equal(t, "state", State{report.First, report.End, report.Saved, report.Saved, report.LastChecksum, report.Terms, report.Segments[1].Start}, state)
}

func TestQuarantineHoldsExactlyTheRemovedLog(t *testing.T) {
	t.Parallel()
	for index := range 13 {
		log := newSavedLog(t, 3)
		require.NoError(t, log.Append(log.addRecords(10)))
		directory, err := log.Quarantine(log.getPoint(index), "../a label")
		require.NoError(t, err)
		require.Equal(t, "directory", directory, testDirectory+"/quarantine/0001-..-a-label")
		log.memory.Crash()
		report, batches := inspectReadOnly(t, log.memory, directory)
		require.Equal(t, "batches", batches, log.getBytes(index, 13))
		require.Equal(t, "damage", report.Damage, []Range{})
		report, batches = inspectReadOnly(t, log.memory, testDirectory)
		require.Equal(t, "batches", batches, log.getBytes(0, index))
		require.Equal(t, "quarantines", report.Quarantines, []string{directory})
	}
}

func TestInspectStopsAtTheVisitorsError(t *testing.T) {
	t.Parallel()
	log, expected, visitCount := newSavedLog(t, 3), errors.New("stop"), 0
	require.NoError(t, log.Close())
	_, err := Inspect(log.memory, testDirectory, func(record.Batch) error {
		visitCount++
		return expected
	})
	require.ErrorIs(t, err, expected)
	require.Equal(t, "visit count", visitCount, 1)
}

func TestInspectFindsTheJournaledLogOfAnotherLog(t *testing.T) {
	t.Parallel()
	first, second := newDeletableLog(t)
	first.memory.Crash()
	report, batches := inspectReadOnly(t, first.memory, first.store.getLogDirectory(secondLogID))
	require.Equal(t, "whether some log is in the journal alone", report.JournalBytes > 0, true)
	require.Equal(t, "batches", batches, second.getBytes(0, len(second.batches)))
}
