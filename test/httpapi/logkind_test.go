package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestLogOfWALRefusesHTTPAppends(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, nil)
	options, err := client.LoadOptions(cluster.GetContextPath())
	require.NoError(t, err)
	options.LogKind = client.LogKindPostgres
	receiver, err := client.New(options)
	require.NoError(t, err)
	defer receiver.Close()
	_, err = receiver.Append(cluster.NewContext(), []byte("WAL"))
	require.NoError(t, err)

	actual := callProcess(t, cluster, cluster.GetStatus().Primary, http.MethodPost, "/v1/records", "hello")
	if actual.status != http.StatusConflict || !strings.Contains(actual.body, `"wrong_kind"`) || !strings.Contains(actual.body, `"refused"`) {
		t.Fatalf("response is %d %s, expected 409 with the code wrong_kind and the outcome refused", actual.status, actual.body)
	}
	_, _, err = receiver.FenceWriters(cluster.NewContext())
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, "epochlog postgres fence")
}
