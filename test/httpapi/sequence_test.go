package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestReusedSequenceIsRefusedOnEveryPrimary(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	startProducer := func() string {
		path := "/v1/records?sequence=1&producer=" + callProcess(t, cluster, "main-1", http.MethodPost, "/v1/producers", "").Producer
		require.NoError(t, expectStatus("first append", callProcess(t, cluster, "main-1", http.MethodPost, path, "original"), http.StatusOK))
		return path
	}
	// A successor finds the first producer in a checkpoint, and the second in the batches after it.
	paths := []string{startProducer()}
	cluster.MustRun(strings.Repeat("x", clustertest.SegmentBytes), "append")
	paths = append(paths, startProducer())
	checkRetries := func(primary string) {
		for index, path := range paths {
			for _, reuse := range []struct{ path, body string }{{path, "different"}, {path + "&expected_offset=3", "original"}} {
				if actual := callProcess(t, cluster, primary, http.MethodPost, reuse.path, reuse.body); actual.Outcome != "refused" || !strings.Contains(actual.body, "checksum_mismatch") {
					t.Errorf("%s answered %v with %s, expected checksum_mismatch", primary, reuse, actual.body)
				}
			}
			if actual := callProcess(t, cluster, primary, http.MethodPost, path, "original"); actual.Outcome != "saved" || actual.Offset != uint64(2*index) {
				t.Errorf("%s answered a retry with %s, expected offset %d", primary, actual.body, 2*index)
			}
		}
	}
	checkRetries("main-1")
	cluster.MustRun("", "switchover", "--yes")
	checkRetries(awaitSuccessor(cluster, "main-1"))
}

func TestRetryGetsItsOffsetAfterTheRecordLimitIsLowered(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	path := "/v1/records?producer=" + callProcess(t, cluster, "main-1", http.MethodPost, "/v1/producers", "").Producer
	sendSequence := func(sequence string, expected int) error {
		return expectStatus("sequence "+sequence, callProcess(t, cluster, "main-1", http.MethodPost, path+"&sequence="+sequence, strings.Repeat("x", 1<<20)), expected)
	}
	require.NoError(t, sendSequence("1", http.StatusOK))
	cluster.MustRun("", "policy", "set", "max_record_bytes", "512KiB", "--yes", "--wait")
	require.NoError(t, sendSequence("2", http.StatusRequestEntityTooLarge))
	require.NoError(t, sendSequence("1", http.StatusOK))
}
