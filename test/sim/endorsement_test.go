package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestIsolatedNodeIgnoresAWitnessThatWasNeverAdded(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		var polled wire.Announce // Any witness certificate can poll for one, with the sender's endorsement.
		c.delayControl = func(path route, message *wire.Control) time.Duration {
			if message.Announce != nil && path.from.kind == kindWitness {
				polled = *message.Announce
			}
			return 0
		}
		c.commitOrdinaryEpoch()
		isolated := []*host{c.n6}
		heal := c.partitionHosts(isolated, c.listOthers(isolated...))
		c.n6.killProcess() // An attached link would count as contact.
		c.n6.startProcess()
		c.runFor(3 * topology.IsolationTimeout)

		later := *c.getNewest()
		later.Epoch += 100
		records := wire.NewAnnounce(&later)
		polled.Cluster, polled.Logs = records.Cluster, records.Logs
		sender := c.witnesses[0].getPeer()
		sender.Name = "spare"
		node := c.n6.getNode()
		node.hostCore.HandleControl(node.readClock(), sender, &wire.Control{Announce: &polled})
		c.require(node.core.GetConfiguration().Epoch < later.Epoch, "the node adopted the epoch of a non-member")
		heal()
	})
}
