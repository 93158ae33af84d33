package witness

import (
	"fmt"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/topology"
)

// checkNodeEpoch halts the group if a member knows a higher epoch than a later
// linearizable read returns. A majority of the disks has then been rolled back,
// and the next change would give an epoch a second configuration.
func (c *Core) checkNodeEpoch(name string, epoch ids.Epoch) {
	cause := halt{Node: name, Epoch: epoch}
	if c.checkingEpoch || !c.replica.isHaltNeeded(cause) || c.getConfiguration().FindMemberByName(name) == nil {
		return
	}
	c.checkingEpoch = true
	c.startRead(func(err error) {
		if c.checkingEpoch = false; err == nil && c.replica.isHaltNeeded(cause) {
			c.sendToLeader(message{Halt: &cause})
		}
	})
}

func (c *Core) proposeHalt(cause halt) {
	if c.isLeader() && c.replica.isHaltNeeded(cause) && c.proposeCommand(command{Halt: &cause}) {
		c.logger.Error("halting configuration changes", "reason", c.describeHalt(cause))
		c.leadership.haltInFlight = true
	}
}

func (c *Core) describeHalt(cause halt) string {
	return fmt.Sprintf("changes and failover are halted: %s knows epoch %d, but the witnesses' disks end at epoch %d",
		cause.Node, cause.Epoch, c.getConfiguration().Epoch)
}

func (c *Core) recordNodeConfiguration(received *topology.Configuration) {
	for _, active := range c.listRounds() {
		if c.replica.Halt != nil && (active.nodeConfiguration == nil || received.Epoch > active.nodeConfiguration.Epoch) {
			active.nodeConfiguration = received
		}
	}
}

// resolveHalt turns an operator's override into the adoption of the newest
// configuration that a data node holds, and refuses every other change. Only
// KindAllowDataLoss accepts an epoch below the one that caused the halt.
func (c *Core) resolveHalt(change *topology.Change) error {
	cause := *c.replica.Halt
	if !change.Kind.IsOverride() {
		return topology.Refuse("%s; run `%s` to continue from the newest configuration on a data node", c.describeHalt(cause), commandTrustDisks)
	}
	if newest := change.Evidence.Configuration; change.Kind == topology.KindTrustDisks && (newest == nil || newest.Epoch < cause.Epoch) {
		return topology.Refuse("%s, and no reachable data node returned epoch %d; start %s", c.describeHalt(cause), cause.Epoch, cause.Node)
	}
	change.Kind = topology.KindAdopt
	return nil
}
