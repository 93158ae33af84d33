package archive

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/portset"
)

// restoredCluster has one node and one witness.
type restoredCluster struct {
	t         *testing.T
	directory string
}

// prepareRestore writes topology.toml.
func prepareRestore(t *testing.T) *restoredCluster {
	r, ports := &restoredCluster{t, t.TempDir()}, portset.New()
	t.Cleanup(ports.ReleaseAll)
	nodeAddress, err := ports.ReserveFree()
	require.NoError(t, err)
	witnessAddress, err := ports.ReserveFree()
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(r.directory, "topology.toml"), fmt.Appendf(nil, `
policy = { history_bytes = "1MiB", sync_standbys = 0, archive_interval = "200ms" }
nodes = [{ name = "node", site = "main", address = %q }]
witnesses = [{ name = "witness", site = "main", address = %q }]`, nodeAddress, witnessAddress), 0o600))
	return r
}

func (r *restoredCluster) run(status int, text, stdin string, arguments ...string) string {
	r.t.Helper()
	result := clustertest.RunBinary(r.t, r.directory, stdin, arguments...)
	if result.Status != status || !strings.Contains(result.Stdout+result.Stderr, text) {
		r.t.Fatalf("epochlog %q: expected exit status %d and the text %q, actual %.2000v", arguments, status, text, result)
	}
	return result.Stdout
}

func (r *restoredCluster) startProcesses() (stop func()) {
	var processes []*exec.Cmd
	for _, role := range []string{"node", "witness"} {
		process := exec.CommandContext(r.t.Context(), clustertest.GetBinary(r.t), role, "--config", ".epochlog/"+role+"/config.toml")
		process.Dir, process.SysProcAttr = r.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		require.NoError(r.t, process.Start())
		r.t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context kills it.
		processes = append(processes, process)
	}
	return func() {
		for _, process := range processes {
			_, _ = process.Process.Kill(), process.Wait()
		}
	}
}

// awaitComplete requires a finding for as long as the archive depends on an ancestor.
func (r *restoredCluster) awaitComplete(end int) (status admin.Status) {
	r.t.Helper()
	clustertest.WaitUntil(r.t, func() error {
		status = admin.Status{}
		output := r.run(0, "", "", "status", "--json")
		require.NoError(r.t, json.Unmarshal([]byte(output), &status))
		if archived := status.Archive; len(archived.Inherited) > 0 && !strings.Contains(output, "archive_inherited") {
			r.t.Fatalf("no finding says that the archive lacks a copy of %v", archived.Inherited)
		} else if !archived.IsComplete || int(*archived.EndOffset) != end {
			return fmt.Errorf("the new cluster's archive is not complete: %s", output)
		}
		return nil
	})
	return status
}

func (f *fixture) readCursor(offset int) client.Cursor {
	var record struct{ Cursor client.Cursor }
	f.runJSON(&record, "read", "--from", fmt.Sprint(offset), "--count", "1")
	return record.Cursor
}

// TestRestoreDrillLeavesTheLiveClusterAlone continues an archive while its cluster goes on writing to it.
func TestRestoreDrillLeavesTheLiveClusterAlone(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	f.appendRecords(3 * windowRecords)
	f.awaitArchived()
	restoredEnd, inherited := f.end, f.formatRecords(0, f.end)
	r.run(1, "found no archive", "", "init", "topology.toml", "--from-archive", "file://"+t.TempDir())
	r.run(0, fmt.Sprint("The next record gets offset ", restoredEnd), "", "init", "topology.toml", "--from-archive", f.url)
	r.startProcesses()
	require.Equal(t, "whether the first read has the inherited log", r.run(0, "", "", "read", "--include-archive") == inherited, true)
	r.run(0, fmt.Sprint(restoredEnd), "drill\n", "append")
	drill := string(r.awaitComplete(restoredEnd + 1).Cluster)
	require.Equal(t, "whether the new cluster has both parts", r.run(0, "", "", "read", "--from", "0") == inherited+"drill\n", true)
	r.run(0, fmt.Sprint("intact from offset 0 to ", restoredEnd+1), "", "verify")
	r.run(1, "it was restored from "+string(f.GetStatus().Cluster), "", "archive", "show", f.url)

	f.appendRecords(3 * windowRecords)
	r.run(1, "did not inherit it", "", "read", "--after", f.readCursor(restoredEnd+1).String())
	f.awaitArchived()
	r.run(1, "choose one with --archive-cluster", "", "archive", "show", f.url)
	r.run(0, fmt.Sprint("starts at offset 0 and ends at offset ", f.end), "", "archive", "show", f.url,
		"--archive-cluster", string(f.GetStatus().Cluster))
	r.run(0, fmt.Sprint("WARNING: it lacks the ", f.end-restoredEnd, " records"), "", "archive", "show", f.url, "--archive-cluster", drill)
	f.awaitReleased(restoredEnd, nodeNames...)
	f.requireRead(0, "--from", "0")
}

func TestRestoredClusterNeedsNothingOfTheLostOne(t *testing.T) {
	f, r := startWithDirectory(t, newTopology()), prepareRestore(t)
	f.appendRecords(3 * windowRecords)
	f.awaitArchived()
	f.MustRun("", "switchover", "--wait") // The next term is then the first after the archive's.
	f.appendRecords(1)
	f.awaitArchived()
	restoredEnd, lost, kept := f.end, string(f.GetStatus().Cluster), f.readCursor(f.end-1)
	// The archive misses the last terms.
	f.Must(os.Rename(f.getDirectory(), f.getDirectory()+".unmounted"))
	var lostCursors []client.Cursor
	for range 3 {
		f.MustRun("", "switchover", "--wait")
		f.appendRecords(1)
		lostCursors = append(lostCursors, f.readCursor(f.end-1))
	}
	for _, name := range nodeNames {
		f.Must(f.Kill(name))
	}
	f.Must(os.Rename(f.getDirectory()+".unmounted", f.getDirectory()))

	r.run(0, "", "", "init", "topology.toml", "--from-archive", f.url)
	r.startProcesses()
	const added = "a\nb\nc\nd\n"
	// A PostgreSQL receiver continues with such a cursor, whose record only the archive stores.
	r.run(0, "", added, "append", "--after", client.Cursor{Offset: kept.Offset, Term: kept.Term}.String())
	require.Equal(t, "records after an inherited cursor", r.run(0, "", "", "read", "--after", kept.String()), added)
	for _, cursor := range lostCursors {
		r.run(1, "did not inherit it", "", "read", "--after", cursor.String())
		cursor.Cluster = ""
		r.run(1, "replaced it", "", "read", "--after", cursor.String())
	}

	clustertest.WaitUntil(t, func() error {
		if node := r.awaitComplete(restoredEnd + 4).Members[0]; !node.Complete {
			return errors.New("the node is not complete")
		}
		return nil
	})
	if stored := r.run(0, "", "", "status"); !regexp.MustCompile(`(?m)^node .* 1(\.\d)? MiB .* complete$`).MatchString(stored) {
		t.Fatalf("the node is complete without its window of 1 MiB:\n%s", stored)
	}
	f.Must(os.RemoveAll(filepath.Join(f.getDirectory(), lost)))
	f.Must(os.Remove(filepath.Join(f.getDirectory(), "clusters", lost+".json")))
	require.Equal(t, "whether the cluster has all records", r.run(0, "", "", "read", "--include-archive") == f.formatRecords(0, restoredEnd)+added, true)
	r.run(0, fmt.Sprint("starts at offset 0 and ends at offset ", restoredEnd+4), "", "archive", "show", f.url)
}

func TestUnrelatedClusterRefusesACursor(t *testing.T) {
	t.Parallel()
	first, second := startFixture(t, newTopology()), startFixture(t, newTopology())
	first.appendRecords(2)
	second.appendRecords(2)
	cursor := first.readCursor(0)
	first.requireRead(1, "--after", cursor.String())
	second.requireResult(1, "did not inherit it", "read", "--after", cursor.String())
	body, err := io.ReadAll(second.get("main-1", fmt.Sprintf("/v1/records?from=1&previous_term=%d&previous_cluster=%s", cursor.Term, cursor.Cluster)))
	second.Must(err)
	require.Equal(t, "whether HTTP refuses it", strings.Contains(string(body), `"diverged"`), true)
}
