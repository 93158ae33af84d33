package httpapi_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/wait"
)

const probeURLVariable, probeConfigVariable = "EPOCHLOG_TEST_PROBE_URL", "EPOCHLOG_TEST_PROBE_CONFIG"

var writerCount = flag.Int("http-writers", 0, "the HTTP connections of TestHTTPWritersDelayNoProbeOfAPrimaryWithOneCore, which 0 skips")

// A witness's trivial request stands in for its probe, since neither waits in the clients' run queue.
func TestHTTPWritersDelayNoProbeOfAPrimaryWithOneCore(t *testing.T) {
	if url := os.Getenv(probeURLVariable); url != "" {
		runProber(t, url, os.Getenv(probeConfigVariable))
		return
	} else if *writerCount == 0 || len(affinity.ListCores()) < 3 {
		t.Skip("it needs three idle cores and a descriptor for each writer; pass -http-writers 8000")
	}
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}})
	description.Policy.History.Bytes = 4 << 30
	maxDelay := description.FailureTimeout / 8
	description.FailureTimeout = time.Minute // A failover would end the measurement.
	cluster, err := devcluster.Open(devcluster.Options{Directory: t.TempDir(), Executable: clustertest.GetBinary(t), Topology: description, DirectLocal: true})
	require.NoError(t, err)
	defer cluster.Close()
	status, err := cluster.WaitUntilHealthy(t.Context())
	require.NoError(t, err)
	options, err := client.LoadOptions(cluster.GetContextPath())
	require.NoError(t, err)
	native, err := bench.NewLogTarget(options)
	require.NoError(t, err)
	defer native.Close()
	writers, url := cluster.GetAdmin().GetHTTPClient(), "https://"+status.FindMember(status.Primary).Address
	writers.Transport.(*http.Transport).MaxIdleConnsPerHost = *writerCount

	// The prober is a process of its own, or it would wait behind the writers' goroutines.
	cores := affinity.ListCores()
	prober := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
	prober.Env = append(os.Environ(), probeURLVariable+"="+url, probeConfigVariable+"="+cluster.GetConfigPath(status.Configuration.Witnesses[0].Name))
	input, err := prober.StdinPipe()
	require.NoError(t, err)
	output, err := prober.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, prober.Start())
	var longestDelay time.Duration
	_, err = fmt.Fscan(output, &longestDelay)
	require.NoError(t, err)
	processIDs := []int{os.Getpid(), prober.Process.Pid}
	for _, process := range cluster.ListProcesses() {
		processIDs = append(processIDs, process.PID)
	}
	for _, processID := range processIDs {
		moveToCores(t, processID, cores[:len(cores)-1])
	}
	defer moveToCores(t, os.Getpid(), cores)
	moveToCores(t, cluster.FindProcess(status.Primary).PID, cores[len(cores)-1:])

	_, err = bench.Run(t.Context(), bench.Options{Connections: *writerCount, Size: 1 << 10, Duration: 15 * time.Second},
		&httpTarget{native, writers, url, "application/vnd.epochlog.records", encodeBinary})
	require.NoError(t, errors.Join(err, input.Close()))
	_, err = fmt.Fscan(output, &longestDelay)
	require.NoError(t, errors.Join(err, prober.Wait()))
	if t.Logf("the longest probe took %s", longestDelay); longestDelay > maxDelay {
		err = fmt.Errorf("a probe took %s, expected at most %s", longestDelay, maxDelay)
	}
	knownbug.AllowFailure(t, "Thousands of HTTP writers can delay probes of a primary with one core", "a probe took", err)
}

// runProber prints a delay in nanoseconds once it is connected, and the longest one when stdin ends.
func runProber(t *testing.T, url, configPath string) {
	witness, err := config.LoadProcess(configPath)
	require.NoError(t, err)
	credentials, err := pki.Load(witness.TLS)
	require.NoError(t, err)
	httpClient := (&transport.Dialer{Credentials: credentials, Cluster: witness.Cluster}).NewHTTPClient()
	measureDelay := func() (delay time.Duration) {
		startedAt := time.Now()
		_, err := sendRequest(t.Context(), httpClient, http.MethodGet, url+"/livez", "", nil)
		require.NoError(t, err)
		return time.Since(startedAt)
	}
	fmt.Println(int64(measureDelay()))
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		cancel()
	}()
	var longestDelay time.Duration
	for wait.Sleep(ctx, 50*time.Millisecond) == nil {
		longestDelay = max(longestDelay, measureDelay())
	}
	fmt.Println(int64(longestDelay))
}
