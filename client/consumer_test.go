package client_test

import (
	"net/http"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

// recordingTransport keeps each request.
type recordingTransport struct {
	http.RoundTripper
	requests []*http.Request
}

func (r *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.requests = append(r.requests, request)
	return r.RoundTripper.RoundTrip(request)
}

func TestLateCopiesOfConsumerRequestsChangeNothing(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, clustertest.NewStableTopology())
	c, ctx, primary := cluster.NewClient(), cluster.NewContext(), cluster.GetStatus().Primary
	httpClient := c.GetFetchClient(client.Endpoint{Name: primary, Address: cluster.FindProcess(primary).Address})
	recorder := &recordingTransport{RoundTripper: httpClient.Transport}
	httpClient.Transport = recorder
	for _, name := range []string{"deleted", "created-again", "reset"} {
		_, _, err := c.CreateConsumer(ctx, name, client.ConsumerSettings{})
		require.NoError(t, err)
		if name != "reset" {
			_, err = c.DeleteConsumer(ctx, name)
			require.NoError(t, err)
		}
		if name != "deleted" {
			_, _, err = c.CreateConsumer(ctx, name, client.ConsumerSettings{AtEnd: true, Reset: name == "reset"})
			require.NoError(t, err)
		}
	}
	_, err := c.Append(ctx, []byte("unread"))
	require.NoError(t, err)
	expected, err := c.ListConsumers(ctx)
	require.NoError(t, err)
	require.Equal(t, "whether the changes were recorded", len(recorder.requests) > 7, true)

	for _, request := range recorder.requests {
		late := request.Clone(ctx)
		late.Body, err = request.GetBody()
		require.NoError(t, err)
		response, err := recorder.RoundTripper.RoundTrip(late)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	actual, err := c.ListConsumers(ctx)
	require.NoError(t, err)
	require.Equal(t, "the consumers after the late copies", actual, expected)
}
