package logcommands

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func awaitProblemMetric(t *testing.T, cluster *clustertest.Cluster, log, problem string) {
	t.Helper()
	series := fmt.Sprintf(`epochlog_log_problem{log=%q,member="",problem=%q`, log, problem)
	require.WaitUntil(t, clustertest.Timeout, "a process exports "+series, func() bool {
		return strings.Contains(fetchFromProcesses(t, cluster, "/metrics"), series)
	})
}

// createLogsOnOnePrimary creates the logs names, and `quiet`, and returns the node that leads them all.
func createLogsOnOnePrimary(t *testing.T, cluster *clustertest.Cluster, names []string, setFlags ...string) string {
	t.Helper()
	cluster.CreateLogs("quiet", "--replicas", "main=2")
	cluster.CreateLogs(append(append(names, "--replicas", "main=3", "--set", "sync_standbys=2"), setFlags...)...)
	primary := listLogs(t, cluster, "quiet")[0].Primary
	cluster.MustRun("", "switchover", "--log", "lab*", "--to", primary, "--yes", "--wait")
	return primary
}

// The floods offer more than the primary's append buffers, through the connection of the quiet log.
func TestLogsAboveMaxWriteRateAreSlowedAndStopNoOther(t *testing.T) {
	const bytesPerSecond, recordBytes = 256 << 10, 64 << 10
	cluster, names := startCluster(t), []string{"lab-1", "lab-2", "lab-3", "lab-4", "lab-5", "lab-6", "lab-7", "lab-8"}
	primary := createLogsOnOnePrimary(t, cluster, names, "--set", "max_write_rate=256KiB/s")
	shared, startedAt := cluster.NewClient(), time.Now()
	ctx, cancel := context.WithCancel(cluster.NewContext())
	var floods sync.WaitGroup
	defer floods.Wait()
	defer cancel()
	var savedCount atomic.Int64
	for _, name := range names {
		floods.Go(func() {
			pipeline := shared.Log(name).NewPipeline(ctx)
			countSaved := func(_ client.Offset, err error) {
				if err == nil {
					savedCount.Add(1)
				}
			}
			for range 512 {
				if pipeline.Append(countSaved, make([]byte, recordBytes)) != nil {
					break
				}
			}
			if err := pipeline.Close(); err != nil && ctx.Err() == nil {
				t.Errorf("the flood of %s failed: %v", name, err)
			}
		})
	}

	quiet, appendCount, worstLatency := shared.Log("quiet"), 0, time.Duration(0)
	for ; savedCount.Load() < int64(len(names))*3*bytesPerSecond/recordBytes || appendCount < 200; appendCount++ {
		sentAt := time.Now()
		_, err := quiet.Append(ctx, []byte("record"))
		require.NoError(t, err)
		worstLatency = max(worstLatency, time.Since(sentAt))
	}
	// One request of each log may overdraw the allowance.
	savedBytes := savedCount.Load() * recordBytes / int64(len(names))
	if allowed := int64(time.Since(startedAt).Seconds()*bytesPerSecond) + 2*bytesPerSecond; savedBytes > allowed {
		t.Fatalf("each log has saved %d bytes, expected at most %d", savedBytes, allowed)
	}
	t.Logf("in %s, each flood saved %d bytes, and the quiet log %d appends within %s each",
		time.Since(startedAt), savedBytes, appendCount, worstLatency)
	expectRun(t, cluster, 1, "check", "lab-1", "max_write_rate of 256 KiB/s")
	expectRun(t, cluster, 0, "status --log lab-2", "epochlog policy set --log lab-2 max_write_rate")
	awaitProblemMetric(t, cluster, "lab-1", "max_write_rate")

	// A record of a minute's allowance passes, and the next is refused.
	cluster.MustRun("", "policy", "set", "--log", "quiet", "max_write_rate", "1KiB", "--wait")
	body := fmt.Sprintf(`{"records": [{"text": %q}]}`, strings.Repeat("x", 60<<10))
	callProcess(t, cluster, primary, "POST", "/v1/logs/quiet/records", body).expect(t, 200, "")
	refusal := callProcess(t, cluster, primary, "POST", "/v1/logs/quiet/records", body).expect(t, 429, "overloaded")
	if refusal.Outcome != "refused" || !strings.Contains(refusal.body, "policy set --log quiet max_write_rate") {
		t.Fatalf("the refusal is %s, expected the outcome and the key", refusal.body)
	}
	cluster.MustRun("", "policy", "set", "--log", "quiet", "max_write_rate", "0", "--wait")
	offset, err := quiet.Append(ctx, []byte("record"))
	require.NoError(t, err)
	require.Equal(t, "offset after the refused append", offset, client.Offset(appendCount+1))
}

func TestLogAtMaxBytesRefusesAppendsUntilItIsTrimmed(t *testing.T) {
	cluster := startCluster(t)
	expectRun(t, cluster, exitRefused, "log create lab --set max_bytes=1MiB --set segment_bytes=1MiB", "at least twice segment_bytes")
	primary := createLogsOnOnePrimary(t, cluster, []string{"lab"},
		"--set", "max_bytes=1MiB", "--set", "segment_bytes=64KiB", "--set", "history_until_trim=true")
	expectRun(t, cluster, exitRefused, "policy set --log lab history_bytes 1MiB --yes", "max_bytes is 1MiB")
	shared, ctx := cluster.NewClient(), cluster.NewContext()
	refusals := make(chan error, 1)
	lab := shared.LogWithHooks("lab", client.Hooks{OnRetry: func(cause error, _ time.Duration) {
		if errors.Is(cause, &wire.Error{Code: wire.CodeDiskFull}) && len(refusals) == 0 {
			refusals <- cause
		}
	}})
	const recordCount = 16
	for range recordCount {
		_, err := lab.Append(ctx, make([]byte, 64<<10))
		require.NoError(t, err)
	}
	refusal := callProcess(t, cluster, primary, "POST", "/v1/logs/lab/records", `{"records": [{"text": "a"}]}`).expect(t, 507, "disk_full")
	if refusal.Outcome != "refused" || !strings.Contains(refusal.body, "epochlog trim --log lab") {
		t.Fatalf("the refusal is %s, expected the outcome and the command", refusal.body)
	}
	var waiting sync.WaitGroup
	defer waiting.Wait()
	waiting.Go(func() {
		if offset, err := lab.Append(ctx, []byte("record")); err != nil || offset != recordCount {
			t.Errorf("the waiting append got offset %d and error %v, expected offset %d", offset, err, recordCount)
		}
	})
	require.WaitUntil(t, clustertest.Timeout, "the client's append is refused", func() bool { return len(refusals) > 0 })

	_, err := shared.Log("quiet").Append(ctx, []byte("record"))
	require.NoError(t, err)
	expectRun(t, cluster, 2, "check", "lab", "exceeds its max_bytes")
	expectRun(t, cluster, 0, "log list", "exceeds its max_bytes")
	awaitProblemMetric(t, cluster, "lab", "max_bytes")
	expectRun(t, cluster, 0, "switchover --log lab --yes --wait")
	require.Equal(t, "saved offset at the limit", *cluster.ForLog("lab").GetStatus().SavedOffset, recordCount)
	expectRun(t, cluster, 0, "trim 8 --log lab --yes")
}
