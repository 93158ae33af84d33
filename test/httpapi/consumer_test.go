package httpapi_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/lab/testenv"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// formatRecords returns lines of 1 KiB for the offsets from first up to end.
func formatRecords(first, end int) string {
	var lines strings.Builder
	for offset := first; offset < end; offset++ {
		fmt.Fprintf(&lines, "%01023d\n", offset)
	}
	return lines.String()
}

func requireRecords(t *testing.T, actual string, first, end int) {
	t.Helper()
	if actual != formatRecords(first, end) {
		firstLine, _, _ := strings.Cut(actual, "\n")
		t.Fatalf("the output has %d records from %q on, expected offsets %d to %d", strings.Count(actual, "\n"), strings.TrimLeft(firstLine, "0"), first, end-1)
	}
}

func requireFailure(t *testing.T, result clustertest.Result, status int, text string) {
	t.Helper()
	if result.Status != status || !strings.Contains(result.Stderr, text) || result.Stdout != "" {
		t.Fatalf("the result is %.500s, expected status %d and %q", result, status, text)
	}
}

func TestConsumerResumesThroughTrimFailoverAndOverride(t *testing.T) {
	t.Parallel()
	layout := clustertest.NewStableTopology()
	layout.Policy.SegmentBytes = 128 << 10
	cluster := clustertest.Start(t, layout)
	ownerContext, _ := issueContext(t, cluster, pki.RoleReader)
	otherContext, _ := issueContext(t, cluster, pki.RoleWriter)
	consume := func(arguments ...string) string {
		return cluster.MustRun("", append([]string{"read", "--consumer", "billing", "--context", ownerContext, "--timeout", "0"}, arguments...)...)
	}

	requireFailure(t, cluster.Run("", "read", "--consumer", "billing"), 3, "has no consumer")
	requireFailure(t, cluster.Run("", "consumer", "create", "billing", "--context", ownerContext), 3, "requires role writer")
	requireFailure(t, cluster.Run("", "consumer", "create", "billing", "--from", "1"), 3, "beyond the saved offset")
	cluster.MustRun("", "consumer", "create", "billing", "--owner", "test-reader")
	for first := 0; first < 1000; first += 200 {
		cluster.MustRun(formatRecords(first, first+200), "append")
	}
	requireFailure(t, cluster.Run("", "read", "--consumer", "billing", "--context", otherContext), 3, "belongs to certificate test-reader")
	requireRecords(t, consume("--count", "100"), 0, 100)
	if output := cluster.MustRun("", "consumer", "create", "billing"); !strings.Contains(output, "already exists, at offset 100") {
		t.Errorf("a repeated creation printed %q", output)
	}

	cluster.MustRun("", "trim", "1000", "--yes")
	status := cluster.AwaitStatus("the hold is charged", func(status *admin.Status) bool { return status.Consumers != nil && status.Consumers.HeldBytes > 0 })
	require.Equal(t, "lag", status.Consumers.Slowest[0].LagRecords, 900)
	if metrics := callProcess(t, cluster, status.Primary, http.MethodGet, "/metrics", "").body; !strings.Contains(metrics, `epochlog_consumer_lag_records{consumer="billing",log="default"} 900`) {
		t.Errorf("the metrics lack the consumer's lag:\n%s", metrics)
	}
	requireRecords(t, cluster.MustRun("", "read"), 0, 0)
	requireRecords(t, consume("--count", "100", "--node", "east-1", "--min-offset", "199"), 100, 200)

	cluster.Must(cluster.Kill(status.Primary))
	successor := awaitSuccessor(cluster, status.Primary)
	requireRecords(t, consume("--count", "100"), 200, 300)
	var list wire.ConsumerList
	require.NoError(t, json.Unmarshal([]byte(cluster.MustRun("", "consumer", "list", "--json")), &list))
	cursor := list.Consumers[0].Cursor.String()
	if body := callProcess(t, cluster, successor, http.MethodGet, "/v1/records?count=1&after="+cursor, "").body; !strings.Contains(body, `"offset":300,"cursor":"300:`) {
		t.Errorf("a read over HTTP after the cursor %s gave %.300s", cursor, body)
	}
	clustertest.WaitUntil(t, func() error {
		return expectStatus("a committed and trimmed record", callProcess(t, cluster, successor, http.MethodGet, "/v1/records/299", ""), http.StatusGone)
	})

	cluster.Must(cluster.Kill(cluster.GetStatus().Configuration.ListCommitSetNames()...))
	cluster.Must(cluster.Start(status.Primary))
	cluster.AwaitStatus("the override is accepted", func(status *admin.Status) bool {
		if status.Configuration.ForcedTerm == 0 { // It is refused until the witnesses miss the primary.
			_, _ = cluster.GetAdmin().Submit(cluster.NewContext(), topology.Change{Kind: topology.KindAllowDataLoss, IfEpoch: status.Epoch})
		}
		return status.Configuration.ForcedTerm != 0
	})
	cluster.Must(cluster.Start("main", "east"))
	cluster.AwaitStatus("the status names the divergence", func(status *admin.Status) bool {
		return status.Writable && status.Consumers != nil && status.Consumers.DivergedCount == 1
	})
	requireFailure(t, cluster.Run("", "read", "--consumer", "billing"), 1, "the log has diverged")
	cluster.MustRun("", "consumer", "create", "billing", "--reset", "--after", cursor)
	requireRecords(t, consume(), 300, 1000)
	cluster.MustRun("", "consumer", "delete", "billing")
	require.Equal(t, "the list", callProcess(t, cluster, cluster.GetStatus().Primary, http.MethodGet, "/v1/consumers", "").body, "{\"consumers\":[]}\n")
}

func TestPythonConsumerSurvivesFailoverAndRetirement(t *testing.T) {
	t.Parallel()
	python := testenv.FindProgram(t, "python3")
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	contextPath, context := issueContext(t, cluster, pki.RoleReader)
	cluster.MustRun("", "consumer", "create", "report", "--owner", "test-reader")
	consume := func(count int) *exec.Cmd {
		return newProgram(cluster.NewContext(), t, python, repositoryRoot+"/examples/http/client.py", "consume", contextPath, "report", strconv.Itoa(count))
	}
	records := startProgram(t, consume(40))
	expectRecords := func(first, end int) {
		cluster.MustRun(formatRecords(first, end), "append")
		var output strings.Builder
		for offset := first; offset < end && records.Scan(); offset++ {
			output.WriteString(records.Text() + "\n")
		}
		requireRecords(t, output.String(), first, end)
	}
	expectRecords(0, 10)
	first := context.Nodes[0].Name // The example reads from this node.
	cluster.Must(cluster.Kill(first))
	awaitSuccessor(cluster, first)
	expectRecords(10, 20)
	cluster.Must(cluster.Start(first))
	cluster.AwaitHealthy()
	retired := context.Nodes[1]
	cluster.MustRunWhenReachable("standby", "remove", retired.Name, "--wait", "--yes")
	expectRecords(20, 40)
	if records.Scan() { // It commits before it exits.
		t.Fatalf("the example printed a further record: %.20q", records.Text())
	}

	// The next run knows only the retired node.
	text, err := os.ReadFile(contextPath)
	require.NoError(t, err)
	for _, node := range context.Nodes {
		text = bytes.ReplaceAll(text, []byte(node.Address), []byte(retired.Address))
	}
	require.NoError(t, os.WriteFile(contextPath, text, 0o600))
	cluster.MustRun(formatRecords(40, 50), "append")
	cluster.MustRun("", "trim", "50", "--yes")
	output, err := consume(10).Output()
	require.NoError(t, err)
	requireRecords(t, string(output), 40, 50)
}
