package archive

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/portset"
)

// TestRestoreDrillLeavesTheLiveClusterAlone continues an archive while its cluster goes on writing to it.
func TestRestoreDrillLeavesTheLiveClusterAlone(t *testing.T) {
	f := startWithDirectory(t, newTopology())
	f.appendRecords(3 * windowRecords)
	f.awaitArchived()
	restoredEnd, directory, ports := f.end, t.TempDir(), portset.New()
	defer ports.ReleaseAll()
	nodeAddress, err := ports.ReserveFree()
	f.Must(err)
	witnessAddress, err := ports.ReserveFree()
	f.Must(err)
	f.Must(os.WriteFile(filepath.Join(directory, "topology.toml"), fmt.Appendf(nil, `
policy = { history_bytes = "1KiB", sync_standbys = 0, archive_interval = "200ms" }
nodes = [{ name = "node", site = "main", address = %q }]
witnesses = [{ name = "witness", site = "main", address = %q }]`, nodeAddress, witnessAddress), 0o600))
	run := func(status int, text, stdin string, arguments ...string) string {
		t.Helper()
		result := clustertest.RunBinary(t, directory, stdin, arguments...)
		if result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
			t.Fatalf("epochlog %q: expected exit status %d and the text %q, actual %.2000v", arguments, status, text, result)
		}
		return result.Stdout
	}
	run(1, "found no archive", "", "init", "topology.toml", "--from-archive", f.url+"/elsewhere")
	run(0, fmt.Sprint("The next record gets offset ", restoredEnd), "", "init", "topology.toml", "--from-archive", f.url)
	for _, role := range []string{"node", "witness"} {
		process := exec.CommandContext(t.Context(), clustertest.GetBinary(t), role, "--config", ".epochlog/"+role+"/config.toml")
		process.Dir, process.SysProcAttr = directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		f.Must(process.Start())
		t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
	}
	inherited := f.formatRecords(0, restoredEnd)
	f.appendRecords(3 * windowRecords)
	var lost struct{ Cursor string }
	f.runJSON(&lost, "read", "--from", fmt.Sprint(restoredEnd+1), "--count", "1")

	run(0, fmt.Sprint(restoredEnd), "drill\n", "append")
	clustertest.WaitUntil(t, func() error {
		if status := run(0, "", "", "status"); !strings.Contains(status, fmt.Sprint("offsets 0 to ", restoredEnd+1)) {
			return fmt.Errorf("the new cluster has not archived its record:\n%s", status)
		}
		return nil
	})
	require.Equal(t, "whether the new cluster has both parts", run(0, "", "", "read", "--from", "0") == inherited+"drill\n", true)
	run(0, fmt.Sprint("intact from offset 0 to ", restoredEnd+1), "", "verify")
	run(1, "replaced it", "", "read", "--after", lost.Cursor)
	run(1, "choose one with --archive-cluster", "", "archive", "show", f.url)
	f.awaitArchived()
	f.awaitReleased(restoredEnd, nodeNames...)
	f.requireRead(0, "--from", "0")
}
