package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestRetryIsStoredOnceAcrossFailover(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	misdirected := callProcess(t, cluster, "east-1", http.MethodPost, "/v1/records", "refused")
	if misdirected.Outcome != "refused" || misdirected.Primary.Address != cluster.FindProcess("main-1").Address {
		t.Fatalf("a standby answered %s, expected a refusal that points to main-1", misdirected.body)
	}
	newProducerPath := func() string {
		return "/v1/records?producer=" + callProcess(t, cluster, "main-1", http.MethodPost, "/v1/producers", "").Producer
	}
	acknowledgedPath, pendingPath := newProducerPath(), newProducerPath()
	require.NoError(t, expectStatus("first append", callProcess(t, cluster, "main-1", http.MethodPost, acknowledgedPath+"&sequence=1", "acknowledged"), http.StatusOK))

	// With every candidate frozen, nothing can be saved. The long sync_timeout
	// keeps the primary from refusing the append before it is sequenced.
	cluster.MustRun("", "policy", "set", "sync_timeout", "1m", "--yes", "--wait")
	cluster.Must(cluster.Pause("main-3", "east-1"))
	pending := callProcess(t, cluster, "main-1", http.MethodPost, pendingPath+"&sequence=1&timeout=300ms", "pending")
	if pending.Outcome != "unknown" {
		t.Fatalf("an append that cannot be saved received %s, expected outcome unknown", pending.body)
	}
	cluster.Must(cluster.Kill("main-1"))
	cluster.Must(cluster.Resume("main-3", "east-1"))
	successor := awaitSuccessor(cluster, "main-1")

	for expectedOffset, retry := range []struct{ path, body string }{{acknowledgedPath, "acknowledged"}, {pendingPath, "pending"}} {
		for range 2 {
			actual := callProcess(t, cluster, successor, http.MethodPost, retry.path+"&sequence=1", retry.body)
			if actual.Outcome != "saved" || actual.Offset != uint64(expectedOffset) {
				t.Errorf("retry of %q received %s, expected offset %d", retry.body, actual.body, expectedOffset)
			}
		}
	}
	if conflict := callProcess(t, cluster, successor, http.MethodPost, "/v1/records?expected_offset=1", "refused"); !strings.Contains(conflict.body, `"saved_offset":2`) {
		t.Errorf("a conditional append received %s, expected a conflict at saved offset 2", conflict.body)
	}
	if actual := cluster.MustRun("", "read"); actual != "acknowledged\npending\n" {
		t.Errorf("log is %q, expected each record once", actual)
	}
}
