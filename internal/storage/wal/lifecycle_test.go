package wal

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// newDeletableLog returns a second log with metadata, and with durable log that only the journal has.
func newDeletableLog(t *testing.T) (first, second *testLog) {
	first, second = newLogPair(t)
	appendAndJournal(t, second.Log, second.addRecords(3000))
	require.NoError(t, first.store.GetMetadata().Commit(MetadataValues{FormatLogKey(secondLogID): json.RawMessage("1")}))
	return first, second
}

// requireWholeOrAbsent recovers image, and reports whether it has the second log.
func requireWholeOrAbsent(t require.Test, image *vfs.Memory, first, second *testLog) (isPresent bool) {
	t.Helper()
	recovered := openLog(t, image)
	requireContent(t, recovered, first.history)
	store := recovered.store
	log := store.logsByID[secondLogID]
	require.Equal(t, "whether the metadata has the log", store.GetMetadata().GetValue(FormatLogKey(secondLogID)) != nil, log != nil)
	if log != nil {
		requireContent(t, log, second.history)
		return true
	}
	names, err := image.List(store.getLogDirectory(secondLogID))
	require.NoError(t, ignoreError(err, fs.ErrNotExist))
	require.Equal(t, "count of remaining files", len(names), 0)
	return false
}

// checkCrashAtEveryCall passes check what a crash before each call of run, and after the last, could leave.
func checkCrashAtEveryCall(t *testing.T, memory *vfs.Memory, run func(), check func(t require.Test, image *vfs.Memory)) {
	var seed uint64
	checkCrashes := func(operation vfs.Operation, path string) error {
		for outcome := range *crashSeedCount {
			seed++
			image := memory.Clone(seed)
			if outcome > 0 { // Outcome 0 is the death of the process alone.
				image.Crash()
			}
			check(labeledTest{t, fmt.Sprintf("seed %d, %s %s", seed, operation, path)}, image)
		}
		return nil
	}
	memory.SetFault(checkCrashes)
	run()
	memory.SetFault(nil)
	require.NoError(t, checkCrashes(vfs.OperationSync, "after the last call"))
}

func TestCrashDuringADeletionLeavesTheWholeLogOrNone(t *testing.T) {
	t.Parallel()
	first, second := newDeletableLog(t)
	isDeleted := false
	checkCrashAtEveryCall(t, first.memory, func() {
		require.NoError(t, first.store.DeleteLog(secondLogID))
		isDeleted = true
	}, func(t require.Test, image *vfs.Memory) {
		isPresent := requireWholeOrAbsent(t, image, first, second)
		require.Equal(t, "whether a deleted log has returned", isDeleted && isPresent, false)
		image.Crash()
		require.Equal(t, "whether the log is present after another crash", requireWholeOrAbsent(t, image, first, second), isPresent)
	})
	require.ErrorIs(t, second.Append(second.addRecords(100)), ErrClosed)
}

// While the deletion is not durable, the other log fills the ring. That must not overwrite the pages of a log that a crash brings back.
func TestFailedDeletionKeepsTheJournalPagesAndCanBeRepeated(t *testing.T) {
	t.Parallel()
	for failingIndex, callCount := 0, 1; failingIndex < callCount; failingIndex++ {
		first, second := newDeletableLog(t)
		t := labeledTest{t, fmt.Sprint("call ", failingIndex)}
		callCount = 0
		first.memory.SetFault(func(vfs.Operation, string) error {
			if callCount++; callCount == failingIndex+1 {
				return syscall.EIO
			}
			return nil
		})
		_ = first.store.DeleteLog(secondLogID) // The metadata survives one error.
		first.memory.SetFault(nil)
		callCount = max(callCount, min(failingIndex+2, 20))
		first.countJournalWrites(t)
		for seed := range uint64(*crashSeedCount) {
			image := first.memory.Clone(seed)
			image.Crash()
			requireWholeOrAbsent(t, image, first, second)
		}
		require.NoError(t, first.store.DeleteLog(secondLogID))
		require.Equal(t, "write count", first.countJournalWrites(t), 2*testJournalBytes/pageBytes)
		first.memory.Crash()
		require.Equal(t, "whether the log is present", requireWholeOrAbsent(t, first.memory, first, second), false)
	}
}

// The deleted log's pages have a high generation, and would chain to the first batches of the new one.
func TestLogThatReturnsUnderItsIDHasNoneOfItsOldPages(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		first, old := newDeletableLog(t)
		for range 3 {
			require.NoError(t, old.Truncate(old.getPoint(len(old.batches)-1)))
			appendAndJournal(t, old.Log, old.batches[len(old.batches)-1].Bytes)
		}
		require.NoError(t, first.store.DeleteLog(secondLogID))
		if restarts {
			first.crashAndOpen(t)
		}
		second := &testLog{history: old.fork(), memory: first.memory}
		second.batches = second.batches[:len(old.batches)-1]
		checkCrashAtEveryCall(t, first.memory, func() { second.Log = openSecondLog(t, first.Log) }, func(t require.Test, image *vfs.Memory) {
			recovered := openSecondLog(t, openLog(t, image))
			require.Equal(t, "torn tails", len(recovered.ListTornTails()), 0)
			appendAndFlush(t, recovered, second.getBytes(0, len(second.batches)))
			image.Crash()
			requireContent(t, openSecondLog(t, openLog(t, image)), second.history)
		})
		appendAndFlush(t, second.Log, second.getBytes(0, len(second.batches)))
		appendAndJournal(t, second.Log, second.addRecords(100))
		crashAndRequireBoth(t, first, second)
	}
}

func TestLogThatReturnsOutranksOldPagesThatTheStartCouldNotRead(t *testing.T) {
	t.Parallel()
	first, old := newDeletableLog(t)
	for range 3 {
		require.NoError(t, old.Truncate(old.getPoint(len(old.batches)-1)))
		appendAndJournal(t, old.Log, old.batches[len(old.batches)-1].Bytes)
	}
	require.NoError(t, first.store.DeleteLog(secondLogID))
	first.memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRead && filepath.Base(path) == journalName {
			return syscall.EIO
		}
		return nil
	})
	first.crashAndOpen(t)
	first.memory.SetFault(nil)
	second := &testLog{history: old.fork(), memory: first.memory, Log: openSecondLog(t, first.Log)}
	second.batches = second.batches[:len(old.batches)-1]
	appendAndFlush(t, second.Log, second.getBytes(0, len(second.batches)))
	appendAndJournal(t, second.Log, second.addRecords(100))
	first.memory.Crash()
	requireContent(t, openSecondLog(t, openLog(t, first.memory)), second.history)
}

func TestDeletionKeepsQuarantinesAndTheDefaultLog(t *testing.T) {
	t.Parallel()
	first, second := newLogPair(t)
	inner := second.getInnerQuarantinePath("0001-diverged")
	require.NoError(t, errors.Join(first.memory.MkdirAll(inner), first.store.DeleteLog(secondLogID)))
	require.Equal(t, "whether the deletion of `default` is refused", first.store.DeleteLog(ids.DefaultLog) != nil, true)
	first.crashAndOpen(t)
	requireContent(t, first.Log, first.history)
	require.Equal(t, "count of logs", len(first.store.ListLogs()), 1)
	_, err := first.memory.List(inner)
	require.NoError(t, err)
}

func TestDeletionOnAFullVolumeFreesIt(t *testing.T) {
	t.Parallel()
	first, second := newDeletableLog(t)
	first.memory.SetCapacity(first.memory.GetUsedBytes())
	require.NoError(t, first.store.DeleteLog(secondLogID))
	first.memory.Crash()
	require.Equal(t, "whether the log is present", requireWholeOrAbsent(t, first.memory, first, second), false)
}

// A build that reads version 5 would run the new directory under the configuration of `default`.
func TestEarlierBuildRefusesTheDirectoryBeforeASecondLogExists(t *testing.T) {
	t.Parallel()
	const earlierVersion = 5
	memory, manifestPath := vfs.NewMemory(0), filepath.Join(testDirectory, logDirectoryName, manifestName)
	earlier, err := os.ReadFile(fmt.Sprintf("testdata/v%d/%s/%s", earlierVersion, logDirectoryName, manifestName))
	require.NoError(t, err)
	require.Equal(t, "version of the fixture", envelope.GetVersion(earlier), earlierVersion)
	log := openLog(t, memory)
	// This is what a start on a full copy-on-write volume leaves.
	require.NoError(t, updateFile(memory, manifestPath, func(file vfs.File) error {
		_, err := file.WriteAt(earlier, 0)
		return err
	}))
	checkCrashAtEveryCall(t, memory, func() { openSecondLog(t, log) }, func(t require.Test, image *vfs.Memory) {
		if _, err := image.List(log.store.getLogDirectory(secondLogID)); err == nil {
			stored, err := vfs.ReadFile(image, manifestPath)
			require.NoError(t, err)
			require.Equal(t, "whether the version is later", envelope.GetVersion(stored) > earlierVersion, true)
		}
	})
}

func TestInterruptedCreationLeavesNoFiles(t *testing.T) {
	t.Parallel()
	memory, options := vfs.NewMemory(1), Options{Directory: "/data"}
	options.FS = memory
	store, err := OpenStore(options)
	require.NoError(t, err)
	memory.SetFault(func(operation vfs.Operation, path string) error {
		if operation == vfs.OperationRename && filepath.Dir(path) == store.getLogDirectory(secondLogID) {
			memory.Kill()
			return syscall.EIO
		}
		return nil
	})
	_, err = store.CreateLog(secondLogID)
	require.Equal(t, "whether the creation failed", err != nil, true)
	memory.SetFault(nil)
	store, err = OpenStore(options)
	require.NoError(t, err)
	_, err = store.Maintain()
	require.NoError(t, err)
	_, err = memory.List(store.getLogDirectory(secondLogID))
	require.Equal(t, "whether the directory is gone", errors.Is(err, fs.ErrNotExist), true)
}
