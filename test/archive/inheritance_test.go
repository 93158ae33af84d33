package archive

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
)

func TestRestoredClusterReportsALostFirstObject(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	for range 4 {
		f.appendRecords(windowRecords)
	}
	f.awaitArchived()
	f.awaitReleased(windowRecords, nodeNames...)
	f.Must(os.Remove(f.listSegmentFiles()[0]))

	restored := prepareRestore(t)
	restored.run(0, "WARNING: the objects of offsets 0 to ", "", "init", "topology.toml", "--from-archive", f.url)
	restored.startProcesses()
	clustertest.WaitUntil(t, func() error {
		if result := clustertest.RunBinary(t, restored.directory, "", "check"); !strings.Contains(result.Stdout, "the archive has no object for offsets 0 to ") {
			return fmt.Errorf("check does not name the lost object: %v", result)
		}
		return nil
	})
}

func TestReleaseBeforeARestoredClusterReachesItsStoreGivesUpNoInheritedLog(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	for range 4 {
		f.appendRecords(windowRecords)
	}
	f.awaitArchived()
	f.awaitReleased(2*windowRecords, nodeNames...)
	lostPath := f.listSegmentFiles()[1]
	for _, name := range nodeNames {
		f.Must(f.Kill(name))
	}

	restored := prepareRestore(t)
	restored.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)
	f.Must(os.Rename(f.getDirectory(), f.getDirectory()+".unmounted"))
	restored.startProcesses()
	restored.run(0, "", "record\n", "append")
	restored.run(0, fmt.Sprintf("lacks of offsets %d to %d is given up", f.end, f.end), "", "archive", "release", "--yes")
	f.Must(os.Remove(strings.Replace(lostPath, f.getDirectory(), f.getDirectory()+".unmounted", 1)))
	f.Must(os.Rename(f.getDirectory()+".unmounted", f.getDirectory()))
	clustertest.WaitUntil(t, func() error {
		if result := clustertest.RunBinary(t, restored.directory, "", "check"); !strings.Contains(result.Stdout, "the archive has no object for") {
			return fmt.Errorf("check does not name the lost object: %v", result)
		}
		return nil
	})
}
