package httpapi_test

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func postJSON(t *testing.T, cluster *clustertest.Cluster, name, path, body string) reply {
	t.Helper()
	result, err := sendRequest(cluster.NewContext(), cluster.GetAdmin().GetHTTPClient(), http.MethodPost,
		"https://"+cluster.FindProcess(name).Address+path, "application/json", strings.NewReader(body))
	require.NoError(t, err)
	return result
}

// retryUntilSettled repeats a request that is safe to retry while its status is 5xx.
func retryUntilSettled(t *testing.T, send func() reply) (actual reply) {
	t.Helper()
	clustertest.WaitUntil(t, func() error {
		if actual = send(); actual.status/100 == 5 {
			return expectStatus("the last attempt", actual, http.StatusOK)
		}
		return nil
	})
	return actual
}

func TestWriterFenceOverHTTP(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	primary := cluster.GetStatus().Primary
	fenceWriters := func(witness, requestID string) (result admin.WriterFenceResult) {
		actual := retryUntilSettled(t, func() reply {
			return postJSON(t, cluster, witness, "/v1/writer-fence", `{"request_id":"`+requestID+`"}`)
		})
		require.NoError(t, expectStatus("a fence", actual, http.StatusOK))
		require.NoError(t, json.Unmarshal([]byte(actual.body), &result))
		return result
	}
	producer := retryUntilSettled(t, func() reply { return callProcess(t, cluster, primary, http.MethodPost, "/v1/producers", "") }).Producer
	appendRecord := func(query string) reply {
		return retryUntilSettled(t, func() reply {
			return callProcess(t, cluster, primary, http.MethodPost, "/v1/records?producer="+producer+"&sequence="+query, "record")
		})
	}
	former := fenceWriters("witness-1", "first").Token.String()
	require.NoError(t, expectStatus("an append with the token", appendRecord("1&writer_token="+former), http.StatusOK))
	current := fenceWriters("witness-2", "second")
	require.Equal(t, "the cursor", current.Cursor.Term > 0 && current.Cursor.Offset == 0, true)
	require.Equal(t, "the token of a repeated request", fenceWriters("witness-2", "first").Token.String(), former)

	retry := appendRecord("1&writer_token=" + former)
	require.Equal(t, "the retry's status and offset", []any{retry.status, retry.Offset}, []any{http.StatusOK, uint64(0)})
	for _, actual := range []reply{
		appendRecord("2&writer_token=" + former), appendRecord("2"),
		postJSON(t, cluster, "witness-1", "/v1/trim", `{"offset":1,"writer_token":"`+former+`"}`),
	} {
		require.Equal(t, "the refusal", []any{actual.status, actual.Code, actual.Outcome}, []any{http.StatusConflict, "writer_fenced", "refused"})
	}
	require.Equal(t, "the code for an empty token", appendRecord("2&writer_token=").Code, "malformed")
	require.Equal(t, "the next offset", appendRecord("2&writer_token="+current.Token.String()).Offset, 1)
}
