package deployment

import (
	"os/exec"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestHangupEndsACommandCleanly(t *testing.T) {
	t.Parallel()
	w := newWorkspace(t)
	requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "")
	// The test itself may run under nohup.
	command := exec.Command("env", "--default-signal=HUP", clustertest.GetBinary(t), "witness", "--config", ".epochlog/witness-1/config.toml")
	command.Dir, command.SysProcAttr = w.directory, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Process.Kill() })
	waitForResult(t, func() clustertest.Result { return w.runCommand("", "history") }, 0, "")
	require.NoError(t, command.Process.Signal(syscall.SIGHUP))
	require.NoError(t, command.Wait())
}
