package authority_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

func TestClientWithAnOldContextRefusesARevokedServer(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, nil)
	c.Must(c.Kill("east-1"))
	c.MustRun("", "cert", "revoke", "--serial", copyCredentials(t, c, "east-1").GetIdentity().Serial, "--yes")
	c.Must(c.Start("east-1"))

	c.AwaitFullStatus("the status refuses the revoked server", func(status *admin.Status) bool {
		return strings.Contains(status.FindMember("east-1").Detail, "is revoked") && !status.FindMember("east-1").Reachable
	})
	clustertest.WaitUntil(t, func() error {
		options := client.ReadOptions{Node: "east-1", AllowUnconfirmed: true, Timeout: time.Second}
		reader := c.NewClient().NewReader(options)
		defer reader.Close()
		_, err := reader.Next(c.NewContext())
		require.Equal(t, "the absence of an error", err == nil, false)
		if !strings.Contains(err.Error(), "the certificate of node east-1") {
			return errors.Join(errors.New("the reader has not refused the revoked server"), err)
		}
		return nil
	})
}
