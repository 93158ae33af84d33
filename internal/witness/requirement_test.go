package witness

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/network/access"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestLaggingWitnessCommitsNoChangeOfAClientThatHasLostItsAccess(t *testing.T) {
	for change, expected := range map[string]string{
		`{"kind": "revoke_access", "grants": [{"name": "lab", "pattern": "*", "rights": "fence"}]}`: "lacks the right fence",
		`{"kind": "revoke", "revocation": {"serial": "a1b"}}`:                                       "is revoked",
	} {
		c := newHealthyCluster(t, 1)
		request := Request{Change: topology.Change{Kind: topology.KindSetPolicy, Key: "sync_timeout", Value: "7s"}, requirement: &access.Requirement{
			Peer: pki.Identity{Role: pki.RoleWriter, Name: "lab", Serial: "a1b"}, Right: topology.RightFence, LogName: topology.DefaultLogName,
		}}
		lagging, leader := "w5", c.findLeader()
		if lagging == leader {
			lagging = "w4"
		}
		c.hosts[lagging].frozen = true
		c.commitJSON(leader, change)
		var failure error
		isDone := false
		c.startRequest(lagging, request, func(_ Result, err error) { failure, isDone = err, true })
		c.resumeHost(lagging)
		c.waitUntil("the request finishes", submitTimeout+time.Second, func() bool { return isDone })
		require.ErrorContains(t, failure, expected)
	}
}
