package postgres

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var (
	pgbenchDuration = flag.Duration("pgbench", 0, "run the pgbench comparison, with this duration for each measurement")
	pgbenchClients  = flag.String("pgbench-clients", "1,16,64", "client counts of the pgbench comparison")
	pgbenchRounds   = flag.Int("pgbench-rounds", 3, "alternating rounds of the comparisons")
)

const pgbenchScale = "30"

// setup is a database with one way to replicate its commits.
type setup struct {
	name    string
	primary *server
}

// TestPgbenchComparison measures pgbench on two databases in turn: one with two
// native synchronous standbys, and one with the receiver and three data nodes.
// It checks that each transaction was counted, and asserts no speed.
func TestPgbenchComparison(t *testing.T) {
	if *pgbenchDuration == 0 {
		t.Skip("a benchmark: pass -pgbench 10s to run it")
	}
	i := newPgbenchInstallation(t)
	bridged, cluster := startWithReceiver(i, devcluster.Site{Name: "main", NodeCount: 3, WitnessCount: 3})
	setups := []setup{startWithStandbys(i, cluster), bridged}

	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "clients\treplication\ttransactions/s\tp50 ms\tp99 ms\tmean COMMIT ms\tflush p50 ms")
	for clientCount := range strings.SplitSeq(*pgbenchClients, ",") {
		for range *pgbenchRounds {
			for _, current := range setups {
				// One side's replay and writeback must not slow the other's turn.
				setups[0].primary.awaitCondition("bool_and(replay_lsn >= pg_current_wal_flush_lsn()) FROM pg_stat_replication")
				syscall.Sync()
				flushLatency := measureFlush(i)
				fmt.Fprintf(table, "%s\t%s\t%s\t%.2f\n", clientCount, current.name, runPgbench(current.primary, clientCount), flushLatency.Seconds()*1000)
			}
		}
	}
	require.NoError(t, table.Flush())
}

// newPgbenchInstallation creates the database "template", on a real disk.
func newPgbenchInstallation(t *testing.T) *installation {
	t.Setenv("TMPDIR", devcluster.GetDiskTemporaryDirectory())
	i := newInstallation(t)
	i.initDatabase("template")
	template := i.startServer("template").awaitWritable()
	i.run("pgbench", "--initialize", "--quiet", "--scale", pgbenchScale, template.dsn)
	template.stop(syscall.SIGINT)
	return i
}

func startTuned(i *installation, name string, settings ...string) *server {
	return i.startServer(name, append(settings, "shared_buffers=1GB", "max_wal_size=8GB", "checkpoint_timeout=1h", "wal_keep_size=1GB", "max_connections=300")...)
}

// startWithStandbys replicates over TLS as the log does, with a certificate of its cluster.
func startWithStandbys(i *installation, cluster *devcluster.Cluster) setup {
	i.copyDirectory("template", "native")
	process, err := config.LoadProcess(cluster.GetConfigPath("main-1"))
	require.NoError(i.t, err)
	for name, source := range map[string]string{"server.crt": process.TLS.Certificate, "server.key": process.TLS.Key} {
		content, err := os.ReadFile(source)
		require.NoError(i.t, err)
		require.NoError(i.t, os.WriteFile(i.getPath("native", name), content, 0o600))
	}
	i.grantAccess(i.getPath("native"))
	primary := startTuned(i, "native", "ssl=on", "synchronous_standby_names=FIRST 2 (standby1, standby2)").awaitWritable()
	for _, name := range []string{"standby1", "standby2"} {
		i.copyDirectory("template", name, "standby.signal")
		startTuned(i, name, "primary_conninfo="+primary.dsn+" sslmode=require application_name="+name)
	}
	primary.awaitSynchronousStandbys(2)
	return setup{name: "two native standbys", primary: primary}
}

func startWithReceiver(i *installation, sites ...devcluster.Site) (setup, *devcluster.Cluster) {
	layout := devcluster.NewTopology(sites)
	layout.Policy.History = topology.HistoryWindow{UntilTrim: true}
	cluster, err := devcluster.Open(devcluster.Options{Directory: i.t.TempDir(), Executable: clustertest.GetBinary(i.t), DirectLocal: true, Topology: layout})
	require.NoError(i.t, err)
	i.t.Cleanup(cluster.Close)
	i.copyDirectory("template", "bridged")
	primary := startTuned(i, "bridged", synchronousSetting).awaitWritable()
	startReceiver(i.t, cluster.GetContextPath(), primary)
	primary.awaitSynchronousStandbys(1)
	return setup{name: "epochlog", primary: primary}, cluster
}

// runPgbench returns the table cells of one measurement.
func runPgbench(target *server, clientCount string) string {
	i := target.installation
	output := i.run("pgbench", "--client", clientCount, "--jobs", "4", "--protocol", "prepared", "--report-per-command",
		"--time", strconv.Itoa(int(pgbenchDuration.Seconds())), "--log", "--log-prefix", "transactions", target.dsn)
	var rate, commitLatency string
	for line := range strings.Lines(output) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[0] == "tps" {
			rate, _, _ = strings.Cut(fields[2], ".")
		} else if len(fields) > 1 && fields[len(fields)-1] == "END;" {
			commitLatency = fields[0]
		}
	}
	latencies := readLatencies(i)
	// pgbench empties the history before each run.
	target.awaitCondition(fmt.Sprintf("count(*) = %d FROM pgbench_history", len(latencies)))
	return fmt.Sprintf("%s\t%.2f\t%.2f\t%s", rate, latencies[len(latencies)/2], latencies[len(latencies)*99/100], commitLatency)
}

// readLatencies consumes pgbench's logs, and returns sorted milliseconds.
func readLatencies(i *installation) []float64 {
	paths, err := filepath.Glob(i.getPath("transactions.*"))
	require.NoError(i.t, err)
	var latencies []float64
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(i.t, err)
		for line := range strings.Lines(string(content)) {
			microseconds, err := strconv.ParseFloat(strings.Fields(line)[2], 64)
			require.NoError(i.t, err)
			latencies = append(latencies, microseconds/1000)
		}
		require.NoError(i.t, os.Remove(path))
	}
	slices.Sort(latencies)
	return latencies
}

// measureFlush returns the median time to overwrite and flush one WAL page.
func measureFlush(i *installation) time.Duration {
	file, err := os.Create(i.getPath("flush"))
	require.NoError(i.t, err)
	defer file.Close()
	page, durations := make([]byte, 8192), make([]time.Duration, 200)
	for index := range durations {
		start := time.Now()
		_, err := file.WriteAt(page, 0)
		require.NoError(i.t, err)
		require.NoError(i.t, syscall.Fdatasync(int(file.Fd())))
		durations[index] = time.Since(start)
	}
	slices.Sort(durations)
	return durations[len(durations)/2]
}
