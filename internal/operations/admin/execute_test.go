package admin

import (
	"testing"
	"testing/synctest"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestSlowStatusReplyDoesNotRefuseAChange(t *testing.T) {
	for _, change := range []topology.Change{{Kind: topology.KindRequestSwitchover, Name: "main-2"}, newRemoval("east-1")} {
		for _, name := range []string{"main-1", "main-2"} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster(t, "main-1", "main-2", "main-3", "east-1")
				cluster.processes[name].replyDelay = 2 * DefaultReplyTimeout
				_, _, err := executeChange(t, cluster, ChangeRequest{Change: change})
				expectEqual(t, "error with a slow "+name, nil, err)

				cluster.processes[name].replyDelay = 60 * DefaultReplyTimeout
				_, committer, _ := executeChange(t, cluster, ChangeRequest{Change: change})
				expectEqual(t, "epoch with a silent "+name, 2, committer.configuration.Epoch)
			})
		}
	}
}

func TestSlowRepliesOfAllProcessesDoNotFailTheSearchForAWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		for _, process := range cluster.processes {
			process.replyDelay = 2 * DefaultReplyTimeout
		}
		_, err := cluster.newClient("main-1", "witness-1").GetConfiguration(t.Context())
		expectEqual(t, "error with slow processes", nil, err)
		synctest.Wait() // Requests that GetConfiguration has abandoned still read isFrozen.

		for _, process := range cluster.processes {
			process.isFrozen = true
		}
		_, err = cluster.newClient("main-1", "witness-1").GetConfiguration(t.Context())
		expectContains(t, err, "no reply within 3s")
	})
}
