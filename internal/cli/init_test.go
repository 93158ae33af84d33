package cli

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestInitWarnsOfASingleCopyInMemory(t *testing.T) {
	directory, err := os.MkdirTemp("/dev/shm", "epochlog-test") //nolint:usetesting // It must be on tmpfs.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	topologyPath := filepath.Join(directory, "topology.toml")
	require.NoError(t, os.WriteFile(topologyPath, []byte(singleNodeTopology), 0o600))
	var output bytes.Buffer
	command := newInitCommand()
	command.SetOut(&output)
	command.SetErr(&output)
	command.SetArgs([]string{topologyPath, "--output", filepath.Join(directory, "cluster")})
	require.NoError(t, command.Execute())
	for _, expected := range []string{"warning: sync_standbys is 0", "cluster is in memory"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("output is %q, expected it to contain %q", &output, expected)
		}
	}
}

const singleNodeTopology = `
policy = { history_bytes = "1 GiB", sync_standbys = 0 }
nodes = [{ name = "main-1", site = "main", address = "127.0.0.1:7001" }]
witnesses = [{ name = "witness-1", site = "main", address = "127.0.0.1:7002" }]
`
