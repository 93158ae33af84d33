package wal

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestLogOpensWithAnyBlockUnreadable(t *testing.T) {
	t.Parallel()
	original := newTestLog(t, 2, 4, 3000)
	maintainUntilIdle(t, original.Log)
	appendAndFlush(t, original.Log, original.addRecords(3000))
	require.NoError(t, original.RecordSaved(original.getEnd()))
	names, err := original.memory.List(original.directory)
	require.NoError(t, err)
	for _, name := range names {
		path := filepath.Join(original.directory, name)
		content, err := vfs.ReadFile(original.memory, path)
		require.NoError(t, err)
		for offset := int64(0); offset < int64(len(content)); offset += blockSize {
			t := labeledTest{t, fmt.Sprintf("%s at %d", name, offset)}
			log := &testLog{history: original.clone(), memory: original.memory.Clone(0)}
			require.NoError(t, log.memory.MarkUnreadable(path, offset))
			log.crashAndOpen(t)
			require.Equal(t, "saved point", log.GetSaved(), log.getEnd())
			scrubWholeLog(t, log.Log)
			if from, to, _ := log.GetDamage(); to-from > 3*3100 {
				t.Fatalf("positions %d to %d are damaged, expected at most the three batches in one block", from, to)
			}
			log.repairAll(t)
			if _, err := vfs.ReadFile(log.memory, path); name == manifestName {
				require.NoError(t, err)
			}
		}
	}
}

func TestUnreadableBlockAfterTheEndIsOverwritten(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 8, 3000)
	path, size := log.getPath(log.segments[0]), 2*log.writer.file.size.Load()
	require.NoError(t, errors.Join(log.writer.file.Allocate(size), log.writer.file.Sync(), log.memory.MarkUnreadable(path, size-1)))
	log.crashAndOpen(t)
	_, err := vfs.ReadFile(log.memory, path)
	require.NoError(t, err)
}

func TestLogOpensOnAFullCopyOnWriteVolume(t *testing.T) {
	t.Parallel()
	checkEveryCall(t, func(w *workload, callIndex int, t require.Test) {
		image := w.memory.Clone(uint64(callIndex))
		image.Crash()
		stored, _, err := readManifest(image, filepath.Join(testDirectory, logDirectoryName))
		second, _, _ := readManifest(image, filepath.Join(testDirectory, logDirectoryName, formatSubdirectory(secondLogID)))
		if isManifestLost(err) || stored.isTruncating || second.isTruncating {
			return // Creating a log and completing a truncation need space.
		}
		image.SetCopyOnWrite()
		image.SetCapacity(0)
		log, recovered := w.recoverAndCheck(t, image)
		image.SetCapacity(vfs.DefaultMemoryCapacity)
		w.checkContinuation(t, image, log, recovered)
	})
}

func TestFullCopyOnWriteVolumeIsFreedByRelease(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 4, 4, 8000)
	maintainUntilIdle(t, log.Log)
	log.memory.SetCopyOnWrite()
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	log.crashAndOpen(t)
	require.NoError(t, log.Append(log.addRecords(60_000)))
	require.ErrorIs(t, log.Flush(), ErrNoSpace)
	log.Release(noLimit)
	maintainUntilIdle(t, log.Log)
	require.NoError(t, log.Flush())
}

func TestLogMovesToAVolumeWithAnotherBlockSize(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	for _, size := range []int{16 << 10, vfs.MaxBlockSize, vfs.MinBlockSize} {
		log.memory.Kill()
		log.memory.SetBlockSize(size)
		log.Log = openLog(t, log.memory)
		require.Equal(t, "saved point", log.GetSaved(), log.getEnd())
		appendAndFlush(t, log.Log, log.addSegments(1, 3, 7000))
		require.NoError(t, log.Truncate(log.getPoint(len(log.batches)-1)))
		log.batches = log.batches[:len(log.batches)-1]
		maintainUntilIdle(t, log.Log)
		scrubWholeLog(t, log.Log)
		appendAndFlush(t, log.Log, log.addRecords(100))
		require.NoError(t, log.RecordSaved(log.getEnd()))
	}
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestFlushFailsOnceTheStorageIsGone(t *testing.T) {
	t.Parallel()
	replace := func(path string) error {
		return errors.Join(os.Rename(path, path+".old"), os.CopyFS(path, os.DirFS(path+".old")))
	}
	for name, detach := range map[string]func(*Log) error{
		"data directory deleted":  func(log *Log) error { return os.RemoveAll(log.dataDirectory) },
		"data directory replaced": func(log *Log) error { return replace(log.dataDirectory) },
		"log directory replaced":  func(log *Log) error { return replace(log.directory) },
		"segment deleted":         func(log *Log) error { return os.Remove(log.getPath(log.segments[0])) },
	} {
		// The next flush writes to the doublewrite file, or to the segment.
		for flushCount := range 2 {
			t, source := labeledTest{t, fmt.Sprintf("%s after %d flushes", name, flushCount)}, &history{}
			log, err := Open(Options{Directory: filepath.Join(t.TempDir(), "data")})
			require.NoError(t, err)
			appendAndFlush(t, log, source.addCheckpoint())
			for range flushCount {
				appendAndFlush(t, log, source.addRecords(100))
			}
			durable := log.GetState().Durable
			require.NoError(t, errors.Join(detach(log), log.Append(source.addRecords(100))))
			require.ErrorIs(t, log.Flush(), vfs.ErrDetached)
			require.Equal(t, "Durable", log.GetState().Durable, durable)
			require.ErrorIs(t, log.Append(source.addRecords(100)), vfs.ErrDetached)
			require.NoError(t, log.Close())
		}
	}
}

func TestFlushThatStartsASegmentNoticesThatTheLastWasDeleted(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	require.NoError(t, errors.Join(log.memory.Remove(log.getPath(log.segments[0])), log.Append(log.addCheckpoint())))
	require.ErrorIs(t, log.Flush(), vfs.ErrDetached)
}

func TestFlushNoticesThatTheDoublewriteFileWasDeleted(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 100)
	require.NoError(t, errors.Join(log.memory.Remove(log.doublewrite.path), log.Append(log.addRecords(100))))
	require.ErrorIs(t, log.Flush(), vfs.ErrDetached)
}

func TestIdleLogNoticesThatItsStorageIsGone(t *testing.T) {
	t.Parallel()
	log, err := Open(Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer log.Close()
	require.NoError(t, os.RemoveAll(log.directory))
	_, err = log.Maintain()
	require.ErrorIs(t, err, vfs.ErrDetached)
}
