package deployment

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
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

func TestBootstrapIsRefusedOnlyIfItStartsNothing(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	_, port, _ := net.SplitHostPort(w.nodeAddress) // It is free on the workspace's other hosts.
	w.runScript(fmt.Sprintf(`sed -i '/^witnesses/s/}]/}, { name = "witness-2", site = "main", address = "%s:%s" }, `+
		`{ name = "witness-3", site = "main", address = "%s:%[2]s" }]/' topology.toml`,
		strings.Replace(w.host, ".74.", ".75.", 1), port, strings.Replace(w.host, ".74.", ".76.", 1)))
	requireResult(t, w.runCommand("", "init", "topology.toml", "--empty-volumes"), 0, "")
	w.startDisposable("node", "main-1")
	clientContext, err := config.LoadContext(filepath.Join(w.directory, ".epochlog/context.toml"))
	require.NoError(t, err)
	client, err := admin.NewClient(clientContext)
	require.NoError(t, err)
	defer client.Close()
	for _, witness := range clientContext.Witnesses {
		w.startDisposable("witness", witness.Name)
	}
	// The stored ticket of a witness that has restarted since is not its present one.
	interruptBootstrap := func(restartedNames ...string) {
		errInterrupted := errors.New("interrupted")
		require.ErrorIs(t, provision.UseGenesis(t.Context(), clientContext, func(genesis *provision.Genesis) error {
			clustertest.WaitUntil(t, func() (err error) {
				genesis.Tickets, err = client.CollectBootstrapTickets(t.Context(), genesis.Configuration)
				return err
			})
			for _, name := range restartedNames {
				genesis.Tickets[name] = "earlier"
			}
			return cmp.Or(genesis.Store(), errInterrupted)
		}), errInterrupted)
	}
	interruptBootstrap("witness-2", "witness-3")
	requireResult(t, w.runCommand("", "bootstrap"), 3, "has restarted with an empty disk")
	interruptBootstrap("witness-3") // It fails if the refused command has delivered anything.
	waitForResult(t, func() clustertest.Result { return w.runCommand("", "bootstrap") }, 0, "main-1 accepts writes")
}
