package witness

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxPlausibleEpoch keeps a corrupt number from exhausting the epochs.
const maxPlausibleEpoch = 1 << 48

// checkNodeEpoch halts the group if a member knows a higher epoch than a later
// linearizable read returns. A majority of the disks has then been rolled back,
// and the next change would give an epoch a second configuration.
func (c *Core) checkNodeEpoch(cause halt) {
	if c.checkingEpoch || cause.Epoch > maxPlausibleEpoch || !c.replica.isHaltNeeded(cause) ||
		c.getConfiguration().FindMemberByName(cause.Node) == nil {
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

// announceHalt lets a node find out whether its configuration lacks the witnesses' override.
func (c *Core) announceHalt(to wire.Endpoint) {
	c.startRead(func(err error) {
		if err == nil && c.replica.Halt != nil {
			announce := wire.NewAnnounce(c.getConfiguration())
			announce.IsHalted = true
			c.options.Send(to, &wire.Control{Announce: announce})
		}
	})
}

func (c *Core) describeHalt(cause halt) string {
	if cause.Epoch == c.getConfiguration().Epoch {
		return fmt.Sprintf("changes and failover are halted: %s knows an epoch %d that the witnesses' disks had lost", cause.Node, cause.Epoch)
	}
	return fmt.Sprintf("changes and failover are halted: %s knows epoch %d, but the witnesses' disks end at epoch %d",
		cause.Node, cause.Epoch, c.getConfiguration().Epoch)
}

func (c *Core) recordNodeConfiguration(received *topology.View) {
	if received == nil || !c.replica.lacksEpoch(halt{Epoch: received.Epoch, LacksAdoption: !received.IsAdoption}) {
		return
	}
	for _, active := range c.listRounds(ids.DefaultLog) {
		if c.replica.Halt != nil && (active.nodeConfiguration == nil || received.Epoch > active.nodeConfiguration.Epoch) {
			active.nodeConfiguration = received
		}
	}
}

// resolveHalt turns an operator's override into the adoption of the newest
// configuration that a data node holds, and refuses every other change. Only
// KindAllowDataLoss goes on without the epoch that caused the halt.
func (c *Core) resolveHalt(change *topology.Change) error {
	cause := *c.replica.Halt
	if !change.Kind.IsOverride() {
		return topology.Refuse("%s; run `%s` to continue from the newest configuration on a data node", c.describeHalt(cause), commandTrustDisks)
	}
	if change.Name != "" {
		return topology.Refuse("%s, so an override now appoints nobody; repeat the command", c.describeHalt(cause))
	}
	newest := *cmp.Or(change.Evidence.Configuration, c.getConfiguration())
	hasHaltEpoch := change.Evidence.Configuration != nil && newest.Epoch >= cause.Epoch
	isAbandoned := mayUndoOverride(c.getConfiguration(), &newest, change.Evidence)
	if isAbandoned {
		newest = *c.getConfiguration()
	}
	if term := findOtherOverride(&newest, change.Evidence); term != 0 && change.Kind != topology.KindAllowDataLoss {
		return topology.Refuse("%s, and separate overrides began terms %d and %d; `%s` continues from the first, and quarantines the records saved after the second",
			c.describeHalt(cause), newest.ForcedTerm, term, commandAllowDataLoss)
	}
	if !hasHaltEpoch || isAbandoned {
		if change.Kind != topology.KindAllowDataLoss && !hasHaltEpoch {
			return topology.Refuse("%s, and no reachable data node has that epoch; start %s, or run `%s` if it is lost",
				c.describeHalt(cause), cause.Node, commandAllowDataLoss)
		}
		newest.SkipEpochs(cause.Epoch - newest.Epoch)
		change.Evidence.Configuration, change.Evidence.SkipsEpochs = &newest, true
	}
	change.Kind = topology.KindAdopt
	return nil
}

// mayUndoOverride reports whether offered may lack the override of current. If that predates the list of
// forced terms, only the primary of current can show that offered follows it, by having left it.
func mayUndoOverride(current, offered *topology.View, evidence *topology.Evidence) bool {
	hasPrimaryLeft := slices.ContainsFunc(evidence.Reports, func(report topology.Report) bool {
		return report.Process.Member == current.Primary().Member && report.ForcedTerm > current.ForcedTerm
	})
	return !offered.ProvesForcedTerm(current.ForcedTerm) && (!offered.IncludesForcedTerm(current.ForcedTerm) || !hasPrimaryLeft)
}

// findOtherOverride returns a data node's forced term that adopted does not include, or 0.
func findOtherOverride(adopted *topology.View, evidence *topology.Evidence) ids.Term {
	if offered := evidence.Configuration; offered != nil && !adopted.IncludesForcedTerm(offered.ForcedTerm) {
		return offered.ForcedTerm
	}
	for _, report := range evidence.Reports {
		if !adopted.IncludesForcedTerm(report.ForcedTerm) {
			return report.ForcedTerm
		}
	}
	return 0
}
