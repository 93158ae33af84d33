package wal

import (
	"errors"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// pathCheckCounter counts the calls of CheckPath.
type pathCheckCounter struct {
	vfs.FS
	count int
}

type countedFile struct {
	vfs.File
	counter *pathCheckCounter
}

func (c *pathCheckCounter) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := c.FS.Open(path, mode)
	return countedFile{file, c}, err
}

func (f countedFile) CheckPath(path string) error {
	f.counter.count++
	return f.File.CheckPath(path)
}

func TestSubmittedJournalWriteChecksItsFilesBeforeFinish(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 1)
	require.NoError(t, log.Close())
	disk := &pathCheckCounter{FS: log.memory}
	log.Log = openLog(t, disk)
	submitWrite := func() error {
		require.NoError(t, log.Append(log.addRecords(100)))
		write := log.StartJournalWrite()
		write.PrepareSubmission()
		_, err := write.File.WriteAt(write.Data, write.Offset)
		disk.count = 0
		err = write.Finish(errors.Join(err, write.File.Sync()))
		require.Equal(t, "calls of CheckPath in Finish", disk.count, 0)
		return err
	}
	require.NoError(t, submitWrite())
	require.NoError(t, log.memory.Remove(log.writer.path))
	require.ErrorIs(t, submitWrite(), vfs.ErrDetached)
}
