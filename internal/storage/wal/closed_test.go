package wal

import (
	"errors"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const fullRingWriteCount = 2 * testJournalBytes / pageBytes

func failSecondLog(_ vfs.Operation, path string) error {
	if strings.Contains(path+"/", formatSubdirectory(secondLogID)+"/") {
		return syscall.EIO
	}
	return nil
}

// requireFreeRing overwrites every page of the ring.
func (l *testLog) requireFreeRing(t require.Test) {
	t.Helper()
	_, err := l.Maintain()
	require.NoError(t, err)
	require.Equal(t, "count of journal writes", l.countJournalWrites(t), fullRingWriteCount)
}

func TestFailedLogKeepsItsJournaledRecordsAndFreesTheRing(t *testing.T) {
	t.Parallel()
	first, second := newDeletableLog(t)
	first.memory.SetFault(failSecondLog)
	require.ErrorIs(t, second.Flush(), syscall.EIO)
	_, err := first.Maintain()
	require.NoError(t, errors.Join(err, first.GetMaintenanceError()))
	require.ErrorIs(t, second.GetMaintenanceError(), ErrFailed)
	first.store.CloseLogs([]ids.LogID{secondLogID})
	require.Equal(t, "whether the ring keeps pages that are not copied", first.countJournalWrites(t) < fullRingWriteCount, true)
	first.requireFreeRing(t)
	_, err = first.store.CreateLog(secondLogID)
	require.ErrorIs(t, err, syscall.EIO)

	checkCrashAtEveryCall(t, first.memory, func() { second.Log = openSecondLog(t, first.Log) }, func(t require.Test, image *vfs.Memory) {
		require.Equal(t, "whether the log is present", requireWholeOrAbsent(t, image, first, second), true)
	})
	requireContent(t, second.Log, second.history)
	appendAndJournal(t, second.Log, second.addRecords(100))
	crashAndRequireBoth(t, first, second)
}

func TestLogThatFailsToOpenStopsNoOther(t *testing.T) {
	t.Parallel()
	first, second := newDeletableLog(t)
	for range 2 { // The second start has only the copied pages.
		first.memory.Crash()
		first.memory.SetFault(failSecondLog)
		first.Log = openLog(t, first.memory)
		require.Equal(t, "count of open logs", len(first.store.ListLogs()), 1)
		require.Equal(t, "logs", first.store.ListLogIDs(), []ids.LogID{ids.DefaultLog, secondLogID})
		require.Equal(t, "journal writes before the pages are copied", first.countJournalWrites(t), 0)
		first.requireFreeRing(t)
	}
	first.memory.SetFault(nil)
	requireContent(t, openSecondLog(t, first.Log), second.history)
	crashAndRequireBoth(t, first, second)
}

func TestDeletionOfAClosedLogLeavesNoFile(t *testing.T) {
	t.Parallel()
	first, _ := newDeletableLog(t)
	first.store.CloseLogs([]ids.LogID{secondLogID})
	first.requireFreeRing(t)
	require.NoError(t, first.store.DeleteLog(secondLogID))
	names, err := first.memory.List(filepath.Join(testDirectory, logDirectoryName))
	require.NoError(t, err)
	require.Equal(t, "whether a file names the log", strings.Contains(strings.Join(names, " "), formatSubdirectory(secondLogID)), false)
}

func TestFewLogsHaveSparesAndManyIdleOnesNoCache(t *testing.T) {
	t.Parallel()
	first := newJournaledLog(t, 0)
	var logIDs []ids.LogID
	for id := range ids.LogID(3 * maxSpareOwnerCount) {
		logIDs = append(logIDs, id+1)
	}
	logs, logErrors := first.store.OpenLogs(logIDs)
	require.NoError(t, errors.Join(logErrors...))
	countSpareOwners := func(logs []*Log) (count int) {
		for range 2 {
			_, err := first.Maintain()
			require.NoError(t, err)
		}
		for _, l := range logs {
			count += min(1, len(l.getSpace().spares))
		}
		return count
	}
	for _, l := range logs {
		appendAndFlush(t, l, first.getBytes(0, len(first.batches)))
	}
	require.Equal(t, "count of logs with a spare", countSpareOwners(first.store.ListLogs()), maxSpareOwnerCount)
	for _, l := range logs[:len(logs)-1] {
		require.NoError(t, l.Suspend())
	}
	require.Equal(t, "count of spares of the last busy log", countSpareOwners(logs[len(logs)-1:]), 1)
	require.Equal(t, "chunks in the cache of an idle log", len(logs[len(logs)-2].cache.chunks), 0)
}
