package deployment

import (
	"os"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestProcessesWorkWhateverBecomesOfStderr(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(reader, writer *os.File) error{
		"reader has exited": func(reader, _ *os.File) error { return reader.Close() },
		"reader has stalled": func(_, writer *os.File) error {
			capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
			if err == nil {
				_, err = writer.Write(make([]byte, capacity))
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorkspace(t)
			requireResult(t, w.runCommand("", "init", "topology.toml"), 0, "Created cluster")
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
			require.NoError(t, breakPipe(reader, writer))
			for role, name := range map[string]string{"witness": "witness-1", "node": "main-1"} {
				command := clustertest.NewCommand(t.Context(), t, role, "--config", ".epochlog/"+name+"/config.toml")
				command.Dir, command.Stderr = w.directory, writer
				require.NoError(t, command.Start())
				defer func() {
					if !t.Failed() {
						require.NoError(t, command.Process.Signal(syscall.SIGTERM))
						require.NoError(t, command.Wait())
					}
				}()
			}
			requireResult(t, w.runCommand("record\n", "append"), 0, "0\n")
		})
	}
}
