package archive

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

// awaitFenceRecords is needed because the uploader may learn of a fence's epoch after the records that follow it.
func (f *fixture) awaitFenceRecords(expectedCount int) {
	f.t.Helper()
	clustertest.WaitUntil(f.t, func() error {
		paths, err := filepath.Glob(filepath.Join(f.getDirectory(), "*", "*", "writer-fences", "*.json"))
		if err == nil && len(paths) != expectedCount {
			err = fmt.Errorf("the archive has the fence records %v, expected %d", paths, expectedCount)
		}
		return err
	})
}

func TestRestoredLogKeepsItsWriterFence(t *testing.T) {
	f, fenced, lifted := startWithDirectory(t, newTopology()), prepareRestore(t), prepareRestore(t)
	f.appendRecords(1)
	token := strings.TrimSpace(f.MustRun("", "writer", "fence"))
	f.MustRun(f.formatRecords(1, 2), "append", "--writer-token", token)
	f.end++
	f.awaitArchived()
	f.awaitFenceRecords(1)
	fenced.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)
	f.MustRun("", "writer", "unfence", "--yes")
	f.appendRecords(1)
	f.awaitArchived()
	f.awaitFenceRecords(2)
	lifted.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)

	fenced.startProcesses()
	fenced.run(0, "", "", "read", "--include-archive")
	fenced.run(3, "invalidated every token", "stale\n", "append", "--writer-token", token)
	fenced.run(3, "invalidated every token", "stale\n", "append")
	token = strings.TrimSpace(fenced.run(0, "", "", "writer", "fence"))
	fenced.run(0, "2", "new\n", "append", "--writer-token", token)
	lifted.startProcesses()
	lifted.run(0, "3", "new\n", "append")
}
