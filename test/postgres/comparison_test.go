package postgres

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"text/tabwriter"
	"time"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
)

var (
	pgbenchDuration = flag.Duration("pgbench", 0, "run the pgbench comparison, with this duration for each measurement")
	pgbenchClients  = flag.String("pgbench-clients", "1,16,64", "client counts of the pgbench comparison")
	pgbenchReplicas = flag.Int("pgbench-replicas", 0, "asynchronous replicas of each database in the pgbench comparison")
	pgbenchSetups   = flag.String("pgbench-setups", "native,attach,receive", "databases of the pgbench comparison; attach-sleeping has busy_poll = false")
	pgbenchRounds   = flag.Int("pgbench-rounds", 3, "alternating rounds of the comparisons")
)

const pgbenchScale = "30"

// setup is a database with one way to replicate its commits.
type setup struct {
	name     string
	primary  *server
	standbys []*server
	// logProcessID is the log's primary if it counts as part of the database's host, or 0.
	logProcessID int
}

// TestPgbenchComparison measures pgbench on several databases in turn: one with two native
// synchronous standbys, and one for each kind of receiver, with three data nodes in its site.
// It checks that each transaction was counted and reached every replica, and asserts no speed.
//
// The last column is what the database's host sends to replicate, for each byte of WAL. With
// "attach" that host also runs the log's primary, and with "receive" only the receiver.
func TestPgbenchComparison(t *testing.T) {
	if *pgbenchDuration == 0 {
		t.Skip("a benchmark: pass -pgbench 10s to run it")
	}
	i := newPgbenchInstallation(t)
	var setups []setup
	for name := range strings.SplitSeq(*pgbenchSetups, ",") {
		if name == "native" {
			setups = append(setups, startWithStandbys(i))
		} else {
			setups = append(setups, startWithReplicas(i, name))
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 1, ' ', 0)
	fmt.Fprintln(table, "clients\tsetup\ttransactions/s\tp99 ms\tCOMMIT ms\tflush ms\tsent/WAL")
	for clientCount := range strings.SplitSeq(*pgbenchClients, ",") {
		results := make([][5][]float64, len(setups))
		for round := range *pgbenchRounds {
			for turn := range setups {
				index := (round + turn) % len(setups) // Rates drift, so no setup always runs first.
				current := setups[index]
				syscall.Sync() // One side's writeback must not slow the other's turn.
				flushLatency, sentBytes, walBytes := measureFlush(i), current.countSentBytes(), current.countWALBytes()
				rate, tailLatency, commitLatency := runPgbench(current, clientCount)
				sentShare := (current.countSentBytes() - sentBytes) / (current.countWALBytes() - walBytes)
				for column, value := range []float64{rate, tailLatency, commitLatency, flushLatency.Seconds() * 1000, sentShare} {
					results[index][column] = append(results[index][column], value)
				}
			}
		}
		for index, columns := range results {
			fmt.Fprintf(table, "%s\t%s\t%.0f", clientCount, setups[index].name, columns[0])
			for _, values := range columns[1:] {
				fmt.Fprintf(table, "\t%.2f", slices.Sorted(slices.Values(values))[len(values)/2])
			}
			fmt.Fprintln(table)
		}
	}
	require.NoError(t, table.Flush())
}

func (s setup) countWALBytes() float64 {
	counts, err := query[float64](s.primary, "SELECT (pg_current_wal_flush_lsn() - '0/0')::float8")
	require.NoError(s.primary.t, err)
	return counts[0]
}

// countSentBytes adds up the TCP payload of the log's primary, or else of the walsenders.
func (s setup) countSentBytes() (total float64) {
	t, processIDs := s.primary.t, []int{s.logProcessID}
	if s.logProcessID == 0 {
		var err error
		processIDs, err = query[int](s.primary, "SELECT pid FROM pg_stat_replication")
		require.NoError(t, err)
	}
	output, err := exec.Command(testenv.FindProgram(t, "ss"), "--tcp", "--info", "--processes", "--numeric", "--oneline").Output()
	require.NoError(t, err)
	for _, match := range regexp.MustCompile(`pid=(\d+),.* bytes_sent:(\d+)`).FindAllSubmatch(output, -1) {
		if processID, _ := strconv.Atoi(string(match[1])); slices.Contains(processIDs, processID) {
			byteCount, _ := strconv.ParseFloat(string(match[2]), 64) // The pattern has only digits.
			total += byteCount
		}
	}
	return total
}

// newPgbenchInstallation creates the database "template", on a real disk.
func newPgbenchInstallation(t *testing.T) *installation {
	t.Setenv("TMPDIR", devcluster.GetDiskTemporaryDirectory())
	i := newInstallation(t)
	i.isDurable = true
	i.initDatabase("template")
	template := i.startServer("template").awaitWritable()
	i.run("pgbench", "--initialize", "--quiet", "--scale", pgbenchScale, template.dsn)
	template.stop(syscall.SIGINT)
	return i
}

func startTuned(i *installation, name string, settings ...string) *server {
	return i.startServer(name, append(settings, "shared_buffers=1GB", "max_wal_size=8GB", "checkpoint_timeout=1h", "wal_keep_size=1GB", "max_connections=300")...)
}

// startWithStandbys replicates over TLS, as the log does.
func startWithStandbys(i *installation) setup {
	i.copyDirectory("template", "native")
	i.installCertificate("native")
	result := setup{name: "native", primary: startTuned(i, "native", "ssl=on", "synchronous_standby_names=FIRST 2 (standby1, standby2)").awaitWritable()}
	for index := range 2 + *pgbenchReplicas {
		name := fmt.Sprint("standby", index+1)
		i.copyDirectory("template", name, "standby.signal")
		result.standbys = append(result.standbys, startTuned(i, name, "primary_conninfo="+result.primary.dsn+" sslmode=require application_name="+name))
	}
	result.primary.awaitSynchronousStandbys(2)
	return result
}

// startWithReplicas feeds the replicas from a node in each of two remote sites.
func startWithReplicas(i *installation, mode string) setup {
	sites := []devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}, {Name: "east", NodeCount: 1}, {Name: "west", NodeCount: 1}}
	sites = sites[:1+min(*pgbenchReplicas, 2)]
	result, cluster := startWithLog(i, mode, sites...)
	bundle := mode + "-reader"
	f := &fixture{installation: i, cluster: cluster}
	f.issueBundle("reader", bundle)
	var feeds []*feed
	for _, site := range sites[1:] {
		feeds = append(feeds, f.startFeed(cluster.GetContextPath(), "127.0.0.1:0", "--site", site.Name))
	}
	for index := range *pgbenchReplicas {
		name := fmt.Sprint(mode, index+1)
		i.copyDirectory("template", name, "standby.signal")
		result.standbys = append(result.standbys, startTuned(i, name, "primary_conninfo="+feeds[index%len(feeds)].formatConninfo(bundle)))
	}
	return result
}

// startWithLog starts the receiver with the command that mode starts with, "attach" or "receive".
func startWithLog(i *installation, mode string, sites ...devcluster.Site) (setup, *clustertest.Cluster) {
	layout := devcluster.NewTopology(sites)
	for index := range layout.Nodes {
		layout.Nodes[index].NeverPolls = strings.HasSuffix(mode, "-sleeping")
	}
	cluster := clustertest.StartDirect(i.t, layout)
	i.copyDirectory("template", mode)
	result := setup{name: mode, primary: startTuned(i, mode, synchronousSetting).awaitWritable()}
	if strings.HasPrefix(mode, "attach") {
		cluster.MustRun("", "postgres", "attach", "--host", result.primary.getAddress(), "--user", "postgres")
		result.logProcessID = cluster.FindProcess(cluster.GetStatus().Primary).PID
	} else {
		startReceiver(i.t, cluster.GetContextPath(), result.primary)
	}
	result.primary.awaitSynchronousStandbys(1)
	return result, cluster
}

// runPgbench returns transactions a second, and the p99 latency and the mean COMMIT in ms, once every standby has replayed the run.
func runPgbench(current setup, clientCount string) (rate, tailLatency, commitLatency float64) {
	target, i := current.primary, current.primary.installation
	output := i.run("pgbench", "--client", clientCount, "--jobs", "4", "--protocol", "prepared", "--report-per-command",
		"--time", strconv.Itoa(int(pgbenchDuration.Seconds())), "--log", "--log-prefix", "transactions", target.dsn)
	for line := range strings.Lines(output) {
		var err error
		if fields := strings.Fields(line); len(fields) > 2 && fields[0] == "tps" {
			rate, err = strconv.ParseFloat(fields[2], 64)
		} else if len(fields) > 1 && fields[len(fields)-1] == "END;" {
			commitLatency, err = strconv.ParseFloat(fields[0], 64)
		}
		require.NoError(i.t, err)
	}
	latencies := readLatencies(i)
	for _, counted := range append(current.standbys, target) {
		// pgbench empties the history before each run.
		counted.awaitCondition(fmt.Sprintf("count(*) = %d FROM pgbench_history", len(latencies)))
	}
	return rate, latencies[len(latencies)*99/100], commitLatency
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
