package authority_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPartitionedWitnessDoesNotRevokeACertificateInUse(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	serial := copyCredentials(t, c, "east-1").GetIdentity().Serial
	witnesses := c.GetStatus().Configuration.Witnesses
	const expected = "east-1 still uses that certificate"

	c.Must(c.AddPartition(linkemulator.Partition{From: []string{witnesses[0].Name}, To: []string{"east-1"}}))
	body := fmt.Sprintf(`{"kind": %q, "revocation": {"serial": %q}, "dry_run": true}`, topology.KindRevoke, serial)
	request, err := http.NewRequestWithContext(c.NewContext(), http.MethodPost, "https://"+witnesses[0].Address+admin.PathChanges, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.GetAdmin().GetHTTPClient().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	actual, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	if !strings.Contains(string(actual), expected) {
		t.Errorf("the partitioned witness responded %.200s, expected %q", actual, expected)
	}

	for _, witness := range witnesses[1:] {
		c.Must(c.AddPartition(linkemulator.Partition{From: []string{witness.Name}, To: []string{"east-1"}}))
	}
	_, err = c.GetAdmin().Submit(c.NewContext(), topology.Change{Kind: topology.KindRevoke, Revocation: topology.Revocation{Serial: serial}})
	require.ErrorIs(t, err, admin.ErrRefused)
	require.ErrorContains(t, err, expected)
}
