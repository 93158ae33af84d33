package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestEmptiedStoreIsRefilledAfterARestart(t *testing.T) {
	description := newTopology()
	description.Policy.History.Bytes *= 8
	f := startWithDirectory(t, description)
	for range 2 {
		f.appendRecords(windowRecords)
		f.awaitComplete()
	}
	for _, name := range nodeNames {
		f.Must(f.Kill(name))
	}
	entries, err := os.ReadDir(f.getDirectory())
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(f.getDirectory(), entry.Name())))
	}
	f.Must(err)
	for _, name := range nodeNames {
		f.Must(f.Start(name))
	}
	f.AwaitStatus("writes are accepted", func(status *admin.Status) bool { return status.Writable })
	f.appendRecords(1)
	f.awaitComplete()
}

func TestEachReleaseOfAnIdleLogAcceptsItsLosses(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	for range 5 {
		f.appendRecords(windowRecords)
	}
	f.awaitComplete()
	f.awaitReleased(2*windowRecords, nodeNames...)
	for _, path := range f.listSegmentFiles()[:2] {
		f.Must(os.Remove(path))
		f.awaitFinding("archive_log_missing")
		f.MustRun("", "archive", "release", "--yes")
		f.AwaitFullStatus("the loss is accepted", func(status *admin.Status) bool { return status.Archive.IsComplete })
	}
}
