package httpapi_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// overloadCase is a closed loop of one record on each connection.
type overloadCase struct {
	isHTTP          bool
	size            bench.Size
	connectionCount int
	// isOneCore moves the primary to one core once it runs.
	isOneCore bool
}

// BenchmarkOverload offers a primary up to ten times what its budgets admit, and reads
// every record back. recovery-ms is the latency of a small append that starts as the load ends.
//
//	go test ./test/httpapi -run '^$' -bench Overload -benchtime 1x
func BenchmarkOverload(b *testing.B) {
	for _, load := range []overloadCase{
		// A native append of 128 KiB takes from 128 MiB while it arrives, and from 48 MiB until it is saved.
		{size: 128 << 10, connectionCount: 128},
		{size: 128 << 10, connectionCount: 1408},
		{size: 128 << 10, connectionCount: 14080},
		{size: 1 << 20, connectionCount: 32},
		{size: 1 << 20, connectionCount: 176},
		{size: 1 << 20, connectionCount: 1760},
		// An HTTP body counts twice in its class: 24 MiB up to 128 KiB, and 48 MiB up to 1 MiB.
		{isHTTP: true, size: 127 << 10, connectionCount: 96},
		{isHTTP: true, size: 127 << 10, connectionCount: 960},
		{isHTTP: true, size: 1000 << 10, connectionCount: 24},
		{isHTTP: true, size: 1000 << 10, connectionCount: 240},
		{size: 1 << 10, connectionCount: 8000, isOneCore: true},
	} {
		name := fmt.Sprintf("http=%t/size=%d/connections=%d/one-core=%t", load.isHTTP, load.size, load.connectionCount, load.isOneCore)
		b.Run(name, func(b *testing.B) { measureOverload(b, load) })
	}
}

func measureOverload(b *testing.B, load overloadCase) {
	description := devcluster.NewTopology([]devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 3}})
	description.Policy.History.Bytes = 16 << 30
	cluster, err := devcluster.Open(devcluster.Options{Directory: b.TempDir(), Executable: clustertest.GetBinary(b), Topology: description, DirectLocal: true})
	require.NoError(b, err)
	defer cluster.Close()
	status, err := cluster.WaitUntilHealthy(b.Context())
	require.NoError(b, err)
	clientOptions, err := client.LoadOptions(cluster.GetContextPath())
	require.NoError(b, err)
	native, err := bench.NewLogTarget(clientOptions)
	require.NoError(b, err)
	defer native.Close()
	httpClient, url := cluster.GetAdmin().GetHTTPClient(), "https://"+status.FindMember(status.Primary).Address
	httpClient.Transport.(*http.Transport).MaxIdleConnsPerHost = load.connectionCount
	var target bench.Target = native
	if load.isHTTP {
		target = &httpTarget{native, httpClient, url, "application/vnd.epochlog.records", encodeBinary}
	}
	options := bench.Options{Connections: load.connectionCount, Size: load.size, Warmup: 1500 * time.Millisecond, Duration: 3 * time.Second}
	if load.isOneCore {
		moveToCores(b, cluster.FindProcess(status.Primary).PID, []int{slices.Max(affinity.ListCores())})
		options.Duration = 10 * time.Second
	}
	var probe sync.WaitGroup
	options.OnStart = func() {
		probe.Go(func() {
			time.Sleep(options.Warmup + options.Duration)
			b.ReportMetric(measureSmallAppend(b.Context(), b, httpClient, url).Seconds()*1e3, "recovery-ms")
		})
	}
	report, err := bench.Run(b.Context(), options, target)
	probe.Wait()
	require.NoError(b, err)
	final, err := cluster.WaitUntilHealthy(b.Context())
	require.NoError(b, err)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(report.RecordsPerSecond*float64(load.size)/1e6, "MB/s")
	b.ReportMetric(report.P99Ms, "p99-ms")
	if !report.Verified || report.Refused+report.Unknown+report.Mismatched > 0 || final.Term != status.Term {
		b.Errorf("verified: %t, refused: %d, unknown: %d, mismatched: %d, term %d became %d: %s",
			report.Verified, report.Refused, report.Unknown, report.Mismatched, status.Term, final.Term, report.FirstError)
	}
}

func measureSmallAppend(ctx context.Context, b *testing.B, httpClient *http.Client, url string) time.Duration {
	startedAt := time.Now()
	actual, err := sendRequest(ctx, httpClient, http.MethodPost, url+"/v1/records", "application/octet-stream", bytes.NewReader([]byte("small")))
	if err != nil || expectStatus("append", actual, http.StatusOK) != nil {
		b.Errorf("a small append gave %+v, %v", actual, err)
	}
	return time.Since(startedAt)
}

func moveToCores(b testing.TB, pid int, allowedCores []int) {
	var cores unix.CPUSet
	for _, core := range allowedCores {
		cores.Set(core)
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	require.NoError(b, err)
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		require.NoError(b, unix.SchedSetaffinity(id, &cores))
	}
}
