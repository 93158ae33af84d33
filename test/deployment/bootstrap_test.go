package deployment

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// startDisposable runs a bundle, and returns a function that kills it, and one that also empties its volume.
func (w *workspace) startDisposable(role, name string) (kill, destroy func()) {
	w.t.Helper()
	command := exec.Command(clustertest.GetBinary(w.t), role, "--config", ".epochlog/"+name+"/config.toml")
	command.Dir, command.SysProcAttr = w.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(w.t, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() }
	w.t.Cleanup(kill)
	return kill, func() {
		kill()
		w.runScript("rm -rf .epochlog/" + name + "/data/*")
	}
}

func TestBootstrapStartsAClusterOnlyOnce(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	run := func(arguments ...string) func() clustertest.Result {
		return func() clustertest.Result { return w.runCommand("", arguments...) }
	}
	requireResult(t, run("init", "topology.toml", "--empty-volumes")(), 0, "epochlog bootstrap --context")
	require.Equal(t, "files on the volumes", w.runScript("find .epochlog/*/data -type f"), "")
	genesisPath := filepath.Join(w.directory, ".epochlog/authority/genesis.json")
	unusedGenesis, err := os.ReadFile(genesisPath)
	require.NoError(t, err)

	_, destroyWitness := w.startDisposable("witness", "witness-1")
	waitForResult(t, run("bootstrap"), 3, "main-1 does not answer")
	waitForResult(t, run("status"), 1, "needs `epochlog bootstrap`")
	killNode, destroyNode := w.startDisposable("node", "main-1")
	waitForResult(t, run("bootstrap", "--timeout", "1ns"), 1, "repeat this command")
	interruptedGenesis, err := os.ReadFile(genesisPath)
	require.NoError(t, err)
	waitForResult(t, run("bootstrap"), 0, "main-1 accepts writes")
	requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
	requireResult(t, run("bootstrap")(), 3, "was started already")

	// An old copy of the file is refused while any process has data.
	destroyWitness()
	_, destroyWitness = w.startDisposable("witness", "witness-1")
	require.NoError(t, os.WriteFile(genesisPath, unusedGenesis, 0o600))
	waitForResult(t, run("bootstrap"), 3, "main-1 has data of this cluster")
	// A node that has lost only its metadata knows no configuration, but still has saved records.
	killNode()
	w.runScript("rm .epochlog/main-1/data/metadata")
	killNode, _ = w.startDisposable("node", "main-1")
	waitForResult(t, run("bootstrap"), 3, "main-1 has data of this cluster")
	require.NoError(t, os.Remove(genesisPath))

	killNode()
	destroyNode()
	destroyWitness()
	w.startDisposable("witness", "witness-1")
	w.startDisposable("node", "main-1")
	requireResult(t, run("bootstrap")(), 3, "init --from-archive")
	require.NoError(t, os.WriteFile(genesisPath, interruptedGenesis, 0o600))
	waitForResult(t, run("bootstrap"), 3, "has restarted with an empty disk")
}
