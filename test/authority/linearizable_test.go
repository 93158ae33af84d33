package authority_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestLinearizableConfigurationNeedsAWitnessMajority(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	configuration := c.GetStatus().Configuration
	getHTTPStatus := func(address string) int {
		request, err := http.NewRequestWithContext(c.NewContext(), http.MethodGet, "https://"+address+admin.PathConfiguration+"?linearizable=true", nil)
		require.NoError(t, err)
		response, err := c.GetAdmin().GetHTTPClient().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	survivor := configuration.Witnesses[0].Address
	clustertest.WaitUntil(t, func() error {
		if status := getHTTPStatus(survivor); status != http.StatusOK {
			return fmt.Errorf("the HTTP status with a majority is %d, expected 200", status)
		}
		return nil
	})
	require.Equal(t, "the HTTP status of a data node", getHTTPStatus(configuration.Members[0].Address), http.StatusBadRequest)
	for _, witness := range configuration.Witnesses[1:] {
		c.Must(c.Kill(witness.Name))
	}
	require.Equal(t, "the HTTP status without a majority", getHTTPStatus(survivor), http.StatusServiceUnavailable)
}
