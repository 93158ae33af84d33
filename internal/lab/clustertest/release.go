package clustertest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
)

// The last published release, from which this build must upgrade without a stop.
const (
	PreviousRelease       = "0.4.0"
	previousReleaseCommit = "02926ca0"
)

var buildPreviousBinary = sync.OnceValues(func() (string, error) {
	const script = `set -e; mkdir "$2"; git -C "$(git rev-parse --show-toplevel)" archive "$1" | tar -x -C "$2"
go build -C "$2" -buildvcs=false -trimpath -o epochlog ./cmd/epochlog`
	directory := filepath.Join(buildDirectory, "previous")
	//nolint:noctx // It is shared by all tests.
	if output, err := exec.Command("sh", "-c", script, "sh", previousReleaseCommit, directory).CombinedOutput(); err != nil {
		return "", fmt.Errorf("build release %s: %w\n%s", PreviousRelease, err, output)
	}
	return filepath.Join(directory, "epochlog"), nil
})

// GetPreviousBinary returns the path of the binary of PreviousRelease, which it builds once from the repository's history.
func GetPreviousBinary(t testing.TB) string {
	t.Helper()
	if err := exec.CommandContext(t.Context(), "git", "cat-file", "-e", previousReleaseCommit).Run(); err != nil {
		t.Skipf("this checkout lacks commit %s; run this test in a full clone", previousReleaseCommit)
	}
	path, err := buildPreviousBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// StartPreviousRelease is StartWithExecutable for a cluster that `init` of PreviousRelease creates.
// It takes only the processes from topology, and keeps all log until a trim.
func StartPreviousRelease(t testing.TB, topology *config.Topology, executable string) *Cluster {
	t.Helper()
	binary := GetPreviousBinary(t)
	runInit := func(local *config.Topology, directory string) error {
		path := filepath.Join(t.TempDir(), "topology.toml")
		if err := os.WriteFile(path, []byte(formatTopology(local)), 0o600); err != nil {
			return err
		}
		if output, err := exec.CommandContext(t.Context(), binary, "init", path, "--output", directory).CombinedOutput(); err != nil {
			return fmt.Errorf("init of release %s: %w\n%s", PreviousRelease, err, output)
		}
		return nil
	}
	return open(t, devcluster.Options{Directory: t.TempDir(), Executable: executable, Topology: topology, Provision: runInit})
}

func formatTopology(topology *config.Topology) string {
	var text strings.Builder
	fmt.Fprintf(&text, "[policy]\nhistory_until_trim = true\nsegment_bytes = %d\n", SegmentBytes)
	writeEntries := func(table string, nodes []config.Node) {
		for _, node := range nodes {
			fmt.Fprintf(&text, "[[%s]]\nname = %q\nsite = %q\naddress = %q\n", table, node.Name, node.Site, node.Address)
		}
	}
	writeEntries("nodes", topology.Nodes)
	writeEntries("witnesses", topology.Witnesses)
	return text.String()
}
