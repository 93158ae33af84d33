package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestAppointmentPrefersAnEligibleNode(t *testing.T) {
	for _, test := range []struct {
		restarted            []string
		ineligible, expected string
	}{{mainNodes[:1], "main-2", "main-3"}, {mainNodes, "main-1", "main-2"}} {
		c := newHealthyCluster(t, 1)
		c.hosts["main-1"].frozen = true // It would replace the standby.
		c.commitJSON("w1", `{"kind": "set_member", "key": "sync_eligible", "value": "false", "name": "`+test.ineligible+`"}`)
		applyToNames(test.restarted, c.killHost)
		applyToNames(test.restarted, c.startHost)
		c.runFor(2 * time.Second)
		require.Equal(t, "the primary", c.newest.ListCommitSetNames()[0], test.expected)
	}
}

func TestFirstPrimaryIsEligible(t *testing.T) {
	genesis := newCluster(t, 1, "main").genesis
	genesis.Members[0].SyncEligible = false
	actual, err := topology.NewGenesis(testCluster, genesis.Members, genesis.Witnesses, genesis.Policy)
	require.NoError(t, err)
	require.Equal(t, "the commit set", actual.ListCommitSetNames(), []string{"main-2", "main-3", "east-1"})
}
