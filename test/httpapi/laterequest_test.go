package httpapi_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// delayingTransport keeps the first change, and fails as if the network had delayed it beyond the timeout.
type delayingTransport struct {
	http.RoundTripper
	delayed *http.Request
}

func (d *delayingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Path != admin.PathChanges || d.delayed != nil {
		return d.RoundTripper.RoundTrip(request)
	}
	d.delayed = request
	httptrace.ContextClientTrace(request.Context()).GotConn(httptrace.GotConnInfo{})
	return nil, errors.Join(io.ErrUnexpectedEOF, request.Body.Close())
}

func TestRequestsHaveNoUnintendedEffect(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	cluster.MustRun("", "consumer", "create", "billing")
	status := cluster.GetStatus()

	t.Log("a deletion with a body")
	deletion := callProcess(t, cluster, status.Primary, http.MethodDelete, "/v1/consumers/billing", `{"dry_run": true}`)
	require.NoError(t, expectStatus("a deletion with dry_run", deletion, http.StatusBadRequest))

	t.Log("a count that ends inside an append")
	for _, records := range []string{"debit\ncredit\nfee\n", "debit\ncredit\nfee\n"} {
		cluster.MustRun(records, "append", "--atomic")
	}
	cluster.MustRun("YQ==\nCg==\n", "append", "--atomic", "--format", "base64") // The second record is a newline.
	require.Equal(t, "the lines of --json --count 4", strings.Count(cluster.MustRun("", "read", "--consumer", "billing", "--json", "--count", "4"), "\n"), 6)
	require.Equal(t, "the output up to the newline", cluster.Run("", "read", "--consumer", "billing").Stdout, "a\n")
	require.Equal(t, "the next output", cluster.MustRun("", "read", "--consumer", "billing", "--format", "base64"), "YQ==\nCg==\n")

	t.Log("a late copy of a change that was already in effect")
	network := &delayingTransport{RoundTripper: cluster.GetAdmin().GetHTTPClient().Transport}
	witness := status.Configuration.Witnesses[0]
	client := admin.NewClientWithHTTP(&http.Client{Transport: network}, status.Configuration.ClusterID, []wire.Endpoint{{Name: witness.Name, Address: witness.Address}})
	outcome, err := client.Submit(cluster.NewContext(), topology.Change{Kind: topology.KindUnfenceWriters})
	require.NoError(t, err)
	require.Equal(t, "AlreadyDone", outcome.AlreadyDone, true)
	cluster.MustRun("", "writer", "fence", "--timeout", "1m")
	body, err := network.delayed.GetBody()
	require.NoError(t, err)
	late, err := sendRequest(cluster.NewContext(), cluster.GetAdmin().GetHTTPClient(), http.MethodPost, network.delayed.URL.String(), "application/json", body)
	require.NoError(t, err)
	require.NoError(t, expectStatus("the late copy of an unfence", late, http.StatusConflict))
}
