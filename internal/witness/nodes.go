package witness

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *Core) handleNodeMessage(from wire.Peer, control *wire.Control) {
	switch {
	case control.Poll != nil:
		c.handlePoll(from.Endpoint, *control.Poll)
	case c.getConfiguration().FindMemberByName(from.Name) == nil:
		if control.Propose != nil {
			c.announceIfNewer(from.Endpoint, control.Propose.IfEpoch)
		}
	case control.Propose != nil:
		c.handleProposal(from, *control.Propose)
	case control.ProbeReply != nil && control.ProbeReply.Nonce.Boot == c.options.Boot:
		c.handleProbeReply(from.Endpoint, control.ProbeReply)
	case control.ProbeReply != nil:
		c.relayReport(from.Name, control.ProbeReply)
	case control.Announce != nil && control.Announce.Configuration != nil:
		c.recordNodeConfiguration(control.Announce.Configuration)
	}
}

// handlePoll also answers nodes that are not members, so they learn that.
func (c *Core) handlePoll(from wire.Endpoint, poll wire.Poll) {
	c.checkNodeEpoch(halt{Node: from.Name, Epoch: poll.Epoch})
	// A removed witness completes no read, but can name its successors.
	if poll.Nonce == (wire.Nonce{}) || c.findLeader() == nil || c.isKnownNonMember() {
		c.announceIfNewer(from, poll.Epoch)
	}
	c.announceOverride(from, poll.Epoch)
	if c.replica.Halt != nil && c.getConfiguration().ForcedTerm != 0 && (poll.Epoch > c.getConfiguration().Epoch || poll.Nonce != (wire.Nonce{})) {
		c.announceHalt(from)
		return
	}
	if poll.Nonce == (wire.Nonce{}) {
		return
	}
	c.startRead(func(err error) {
		if err == nil && c.replica.Halt == nil && c.getConfiguration().Epoch >= poll.Epoch {
			c.sendAnnounce(from, c.getConfiguration(), poll.Nonce)
		}
	})
}

// handleProposal checks the certificate and the kind. topology.Apply checks the
// boot ID and the epoch.
func (c *Core) handleProposal(from wire.Peer, change topology.Change) {
	c.checkNodeEpoch(halt{Node: from.Name, Epoch: change.IfEpoch})
	c.announceIfNewer(from.Endpoint, change.IfEpoch)
	if change.IfEpoch != c.getConfiguration().Epoch {
		return
	}
	if change.Kind.GetOrigin() != topology.OriginPrimary || from.Name != c.getPrimaryMember().Name {
		c.logger.Warn("ignoring a proposal that its sender may not make", "from", from.Name, "kind", change.Kind)
		return
	}
	change.Actor, change.Certificate, change.Time = from.Name, from.Certificate, c.now.UTC()
	change.Request, change.Evidence = "", nil
	c.sendToLeader(message{Forward: &change})
}

func (c *Core) handleProbeReply(from wire.Endpoint, reply *wire.ProbeReply) {
	c.checkNodeEpoch(newHalt(from.Name, reply.Report))
	c.announceIfNewer(from, reply.Report.Epoch)
	if reply.Report.ForcedTerm != c.getConfiguration().ForcedTerm {
		c.announceOverride(from, reply.Report.Epoch)
	}
	c.storedEpochs[c.getConfiguration().FindMemberByName(from.Name).ID] = reply.StoredEpoch
	c.recordNodeEpoch(from.Name, reply.Report)
	if from.Name == c.getPrimaryMember().Name {
		c.handlePrimaryReply(reply)
	}
	for _, active := range c.listRounds() {
		if active.nonce == reply.Nonce {
			active.reports[from.Name], active.reached[from.Name] = reply.Report, true
		}
	}
}

func (c *Core) announceIfNewer(to wire.Endpoint, knownEpoch ids.Epoch) {
	if c.getConfiguration().Epoch > knownEpoch {
		c.sendAnnounce(to, c.getConfiguration(), wire.Nonce{})
	}
}

// announceOverride lets a node with a higher epoch stop its writes, if that lacks this witness's override.
func (c *Core) announceOverride(to wire.Endpoint, knownEpoch ids.Epoch) {
	if current := c.getConfiguration(); current.ForcedTerm != 0 && current.Epoch < knownEpoch {
		c.sendAnnounce(to, current, wire.Nonce{})
	}
}

// announceConfiguration pushes the configuration to the commit set, whose writes
// may be waiting for it. The leader then tells all others, removed ones included.
func (c *Core) announceConfiguration(previous *topology.Configuration) {
	current := c.getConfiguration()
	recipients := current.ListMembersInOrder()
	if !c.isLeader() {
		recipients = recipients[:len(current.CommitSet)]
	} else if previous != nil {
		for _, member := range previous.ListMembersInOrder() {
			if current.FindMemberByName(member.Name) == nil {
				recipients = append(recipients, member)
			}
		}
	}
	for _, member := range recipients {
		c.announceIfNewer(getMemberEndpoint(member), 0)
	}
}
