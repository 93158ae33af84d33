package fault

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestRevokedCommitSetGivesUpItsRolesWhenThePartitionEnds(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, stabilizeCommitSet(newTopology(newSite("main", 3, 0), newSite("east", 3, 3))))
	c.MustRun("saved\n", "append")
	c.Must(c.AddPartition(linkemulator.Partition{From: []string{"main"}}))
	c.AwaitStatus("the witnesses ask for an override", func(status *admin.Status) bool {
		return admin.NeedsOverride(status, topology.KindAllowDataLoss)
	})
	c.MustRun("", "failover", "--allow-data-loss", "--yes", "--wait")
	removed := []string{"main-1", "main-2", "main-3"}
	for _, name := range removed {
		c.MustRun("", "standby", "remove", name, "--allow-history-loss", "--yes", "--wait")
		c.MustRun("", "cert", "revoke", name, "--yes", "--wait")
	}
	// The restart discards the announcements that wait in connections to the main site.
	c.Must(c.Terminate("east"))
	c.Must(c.Start("east"))
	c.AwaitHealthy()
	c.Heal()
	for _, name := range removed {
		clustertest.WaitUntil(t, func() error {
			reply, err := fetchReadiness(c, name)
			if err == nil && !strings.Contains(reply, "is revoked") {
				err = fmt.Errorf("%s answers /readyz with %s, expected a refusal that names the revocation", name, reply)
			}
			return err
		})
	}
	c.MustRun("after\n", "append")
	expectResult(t, c.Run("", "read"), 0, "after\n")
}

func fetchReadiness(c *clustertest.Cluster, name string) (string, error) {
	request, err := http.NewRequestWithContext(c.NewContext(), http.MethodGet, "https://"+c.FindProcess(name).Address+"/readyz", nil)
	if err != nil {
		return "", err
	}
	uninformed, err := admin.OpenClient(c.GetContextPath()) // One that has fetched the revocation refuses the node.
	if err != nil {
		return "", err
	}
	defer uninformed.Close()
	response, err := uninformed.GetHTTPClient().Do(request)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}
