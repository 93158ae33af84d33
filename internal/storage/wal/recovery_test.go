package wal

import (
	"bytes"
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// splitFS has the log directory on a file system of its own.
type splitFS struct{ vfs.FS }

func isInLogDirectory(path string) bool {
	return strings.HasPrefix(path, filepath.Join(testDirectory, logDirectoryName))
}

func (s splitFS) Rename(oldPath, newPath string) error {
	if isInLogDirectory(oldPath) != isInLogDirectory(newPath) {
		return syscall.EXDEV
	}
	return s.FS.Rename(oldPath, newPath)
}

func TestQuarantineOnAnotherFileSystem(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	require.NoError(t, log.Close())
	log.Log = openLog(t, splitFS{log.memory})
	directory, err := log.Quarantine(log.getPoint(2), "diverged")
	require.NoError(t, err)
	expected := log.getBytes(2, len(log.batches))
	log.batches = log.batches[:2]
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
	var actual []byte
	_, err = Inspect(log.memory, directory, func(batch record.Batch) error {
		actual = append(actual, batch.Bytes...)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "quarantined log", actual, expected)
}

// fullQuarantineFS has no space for a file outside the log directory.
type fullQuarantineFS struct{ splitFS }

func (f fullQuarantineFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	if !isInLogDirectory(path) && mode&vfs.Create != 0 {
		return nil, syscall.ENOSPC
	}
	return f.FS.Open(path, mode)
}

func TestFullQuarantineLeavesTheLogUsable(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	require.NoError(t, log.Close())
	log.Log = openLog(t, fullQuarantineFS{splitFS{log.memory}})
	var directories []string
	for _, index := range []int{4, 0} {
		directory, err := log.Quarantine(log.getPoint(index), "diverged")
		require.NoError(t, err)
		directories = append(directories, directory)
	}
	require.NoError(t, errors.Join(log.Flush(), log.Close()))
	report, _ := inspectReadOnly(t, log.memory, testDirectory)
	require.Equal(t, "quarantines", report.Quarantines, directories)
}

// fullDirectoryFS has no space for the directory entry of a rename.
type fullDirectoryFS struct{ vfs.FS }

func (fullDirectoryFS) Rename(_, _ string) error { return syscall.ENOSPC }

func TestTruncationDeletesFilesThatItCannotRename(t *testing.T) {
	t.Parallel()
	for _, batchCount := range []int{2, 0} {
		log := newTestLog(t, 3, 2, 600)
		require.NoError(t, log.Close())
		log.Log = openLog(t, fullDirectoryFS{log.memory})
		require.NoError(t, log.Truncate(log.getPoint(batchCount)))
		log.batches = log.batches[:batchCount]
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestDetachedRangeOutlastsTheManifest(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 2, 600)
	require.NoError(t, log.Detach())
	log.addSegments(1, 2, 600)
	log.firstIndex = len(log.batches)
	appendAndFlush(t, log.Log, log.addSegments(1, 2, 600))
	require.NoError(t, log.Close())
	require.NoError(t, log.memory.Remove(filepath.Join(log.directory, manifestName)))
	log.Log = openLog(t, log.memory)
	for range 2 {
		requireContent(t, log.Log, log.history)
		require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{End: log.getPoint(6)}})
		maintainUntilIdle(t, log.Log)
		log.crashAndOpen(t)
	}
}

// newLogWithEmbeddedBatch returns a log whose third batch has a record that holds a valid batch at its own position.
func newLogWithEmbeddedBatch(t testing.TB, suffix string, laterBatchCount int) *testLog {
	t.Helper()
	log := newTestLog(t, 1, 1, 100)
	encodeEntry := func(data []byte) []byte {
		return (&record.Entry{RecordCount: 1, Payload: record.Payload(nil).AppendRecord(slices.Concat(data, []byte(suffix)))}).AppendTo(nil)
	}
	embedded := slices.Concat(bytes.Repeat([]byte{0xff}, record.HeaderSize), encodeEntry(nil))
	start := log.getEnd()
	start.Position += ids.Position(record.HeaderSize + bytes.Index(encodeEntry(embedded), embedded))
	record.Seal(embedded, record.Header{Kind: record.KindRecords, RecordCount: 1, Term: 1, Start: start})
	appendAndFlush(t, log.Log, log.addBatch(record.KindRecords, 1, encodeEntry(embedded)))
	for range laterBatchCount {
		appendAndFlush(t, log.Log, log.addRecords(100))
	}
	appendAndFlush(t, log.Log, log.addSegments(1, 1, 100))
	return log
}

func TestBatchInsideADamagedRecordIsNoLog(t *testing.T) {
	t.Parallel()
	for byteIndex := range record.HeaderSize + 1 {
		log := newLogWithEmbeddedBatch(t, "suffix", 1)
		log.flipBit(t, 2, byteIndex)
		scrubWholeLog(t, log.Log)
		log.requireDamage(t, 2, 3)
		log.repairAll(t)
	}
}

func TestBatchInsideARecordWithADestroyedHeaderIsNoLog(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"", "suffix"} {
		for laterBatchCount := range 2 {
			log := newLogWithEmbeddedBatch(t, suffix, laterBatchCount)
			log.flipBit(t, 2, 0)
			log.flipBit(t, 2, headerLengthOffset)
			scrubWholeLog(t, log.Log)
			log.requireDamage(t, 2, 3)
			log.repairAll(t)
		}
	}
}
