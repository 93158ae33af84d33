package authority_test

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestClientWithAnOldContextRefusesARevokedServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	address := c.GetStatus().Configuration.FindMemberByName("east-1").Address
	c.Must(c.Kill("east-1"))
	c.MustRun("", "cert", "revoke", "--serial", copyCredentials(t, c, "east-1").GetIdentity().Serial, "--yes")
	c.Must(c.Start("east-1"))

	request, err := http.NewRequestWithContext(c.NewContext(), http.MethodGet, "https://"+address+"/livez", nil)
	require.NoError(t, err)
	var failure error
	clustertest.WaitUntil(t, func() error {
		response, err := c.GetAdmin().GetHTTPClient().Do(request)
		if err == nil {
			failure = errors.New("the client accepted a revoked server")
			return response.Body.Close()
		} else if strings.Contains(err.Error(), "is revoked") {
			return nil
		}
		return err
	})
	knownbug.ExpectFailure(t, "A client or process with stale files believes servers that are not members", "accepted a revoked server", failure)
}
