package postgres

import (
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
)

var (
	restoreTransactionCount = flag.Int("restore-transactions", 0, "run the restore comparison, on the WAL of this many pgbench transactions")
	restoreRoundTrip        = flag.Duration("restore-round-trip", 40*time.Millisecond, "round trip to the remote standby of the restore comparison")

	redoDurationPattern = regexp.MustCompile(`redo done .* elapsed: ([0-9.]+) s`)
)

const restoreClientCount = 32

// TestRestoreComparison times restore-wal alone, and recoveries through it and
// from local files. It checks each recovery's result, and asserts no speed.
func TestRestoreComparison(t *testing.T) {
	if *restoreTransactionCount == 0 {
		t.Skip("a benchmark: pass -restore-transactions 64000 to run it")
	}
	i := newPgbenchInstallation(t)
	bridged, cluster := startWithLog(i, "attach", devcluster.Site{Name: "main", NodeCount: 3, WitnessCount: 3}, devcluster.Site{Name: "east", NodeCount: 1})
	i.installRestoreCommand(cluster.GetContextPath())
	names := generateWAL(bridged.primary)
	delayNode(t, cluster.Cluster, "east-1", *restoreRoundTrip)

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d segments from\treading alone, s\tredo, s\tstart to writable, s\tflush p50 ms\n", len(names))
	for range *pgbenchRounds {
		// Each reading leaves the files that the last row recovers from.
		for _, source := range []struct{ name, flags string }{{"a local standby", "--node main-2"}, {"a remote standby", "--site east"}} {
			command := i.formatRestoreCommand(source.flags)
			fmt.Fprintf(table, "%s\t%.2f\t%s\n", source.name, timeReading(i, command, names).Seconds(), timeRecovery(i, command))
		}
		fmt.Fprintf(table, "local files, copied\t\t%s\n", timeRecovery(i, "cp ../wal/%f %p"))
		fmt.Fprintf(table, "local files, linked\t\t%s\n", timeRecovery(i, "ln ../wal/%f %p"))
	}
	require.NoError(t, table.Flush())
}

// generateWAL takes a backup, runs pgbench, and returns the names of the
// segments since the backup. The server keeps running, idle.
func generateWAL(source *server) []string {
	i := source.installation
	source.takeBackup("backup")
	i.run("pgbench", "--client", strconv.Itoa(restoreClientCount), "--jobs", "4", "--protocol", "prepared",
		"--transactions", strconv.Itoa(*restoreTransactionCount/restoreClientCount), source.dsn)
	label, err := os.ReadFile(i.getPath("backup", "backup_label"))
	require.NoError(i.t, err)
	names, err := query[string](source, fmt.Sprintf(`SELECT DISTINCT pg_walfile_name('%[1]s'::pg_lsn + distance)
		FROM generate_series(0, pg_switch_wal() - '%[1]s' - 1, 8192) AS distance ORDER BY 1`, strings.Fields(string(label))[3]))
	require.NoError(i.t, err)
	source.execute("CREATE TABLE flushed ()")
	return names
}

// delayNode moves a node behind a link emulator, which clients otherwise bypass.
func delayNode(t *testing.T, cluster *devcluster.Cluster, name string, roundTrip time.Duration) {
	require.NoError(t, cluster.Terminate(name))
	path := cluster.GetConfigPath(name)
	process, err := config.LoadProcess(path)
	require.NoError(t, err)
	_, port, _ := strings.Cut(process.Address, ":")
	process.ListenAddress = "127.0.0.2:" + port
	content, err := process.Encode(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content, 0o600))

	listen := func(address string) net.Listener {
		listener, err := net.Listen("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		return listener
	}
	emulator, entrance, public := linkemulator.New(false), listen("127.0.0.1:0"), listen(process.Address)
	t.Cleanup(emulator.Close)
	emulator.AddHost(linkemulator.Host{Name: "caller"}, entrance)
	emulator.AddHost(linkemulator.Host{Name: name, Address: process.ListenAddress}, listen("127.0.0.1:0"))
	emulator.SetLink(linkemulator.Link{A: "caller", B: name, Shape: linkemulator.Shape{RoundTrip: roundTrip}})
	go func() {
		for caller, err := public.Accept(); err == nil; caller, err = public.Accept() {
			go forwardToEmulator(caller, entrance.Addr().String(), process.ListenAddress)
		}
	}()
	require.NoError(t, cluster.Start(name))
	_, err = cluster.WaitUntilHealthy(t.Context())
	require.NoError(t, err)
}

// forwardToEmulator ends both connections when either fails.
func forwardToEmulator(caller net.Conn, emulatorAddress, targetAddress string) {
	defer caller.Close()
	emulated, err := net.Dial("tcp", emulatorAddress)
	if err != nil {
		return
	}
	defer emulated.Close()
	fmt.Fprintln(emulated, targetAddress)
	_, _ = emulated.Read(make([]byte, 1)) // After a refusal, the emulator closes the connection.
	go func() {
		_, _ = io.Copy(emulated, caller)
		emulated.Close()
	}()
	_, _ = io.Copy(caller, emulated)
}

// timeReading runs a restore_command for each name into the directory "wal",
// as a server would that replays in no time.
func timeReading(i *installation, restoreCommand string, names []string) time.Duration {
	require.NoError(i.t, os.RemoveAll(i.getPath("wal")))
	require.NoError(i.t, os.Mkdir(i.getPath("wal"), 0o700))
	syscall.Sync()
	start := time.Now()
	for _, name := range names {
		command := exec.Command("sh", "-c", strings.NewReplacer("%f", name, "%p", "../wal/"+name).Replace(restoreCommand))
		command.Dir = i.getPath("attach") // Only a running server's directory gets read-ahead.
		if output, err := command.CombinedOutput(); err != nil {
			i.t.Fatalf("restore-wal %s: %v\n%s", name, err, output)
		}
	}
	defer i.grantAccess(i.getPath("wal"))
	return time.Since(start)
}

// timeRecovery returns the table cells of one recovery.
func timeRecovery(i *installation, restoreCommand string) string {
	i.copyDirectory("backup", "recovered", "recovery.signal")
	syscall.Sync()
	flushLatency, start := measureFlush(i), time.Now()
	recovered := startTuned(i, "recovered", "restore_command="+restoreCommand).awaitWritable()
	duration := time.Since(start)
	recovered.awaitCondition(fmt.Sprintf("count(*) = %d FROM pgbench_history", *restoreTransactionCount/restoreClientCount*restoreClientCount))
	recovered.stop(syscall.SIGQUIT)
	require.NoError(i.t, os.RemoveAll(i.getPath("recovered")))
	return fmt.Sprintf("%s\t%.2f\t%.2f", redoDurationPattern.FindStringSubmatch(recovered.readLog())[1], duration.Seconds(), flushLatency.Seconds()*1000)
}
