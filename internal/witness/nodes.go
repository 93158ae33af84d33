package witness

import (
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *Core) handleNodeMessage(from wire.Peer, control *wire.Control) {
	switch {
	case control.Poll != nil:
		c.handlePoll(from.Endpoint, *control.Poll)
	case control.Propose != nil:
		c.handleProposals(from, control.Propose)
	case c.getCluster().FindNode(from.Name) == nil:
	case control.ProbeReply != nil:
		switch reported, nonce := control.ProbeReply.FindReport(ids.DefaultLog), control.ProbeReply.Nonce; {
		case reported == nil:
		case nonce.Boot == c.options.Boot:
			c.handleProbeReply(from.Endpoint, nonce, reported)
		default:
			c.relayReport(from.Name, nonce, reported.Report)
		}
	case control.Announce != nil:
		c.recordNodeConfiguration(control.Announce.FindDefaultView())
	}
}

// handlePoll also answers nodes that are not members, so they learn that.
func (c *Core) handlePoll(from wire.Endpoint, poll wire.Poll) {
	isLinearizable := poll.Nonce != (wire.Nonce{})
	epoch, hasDefaultLog := poll.Epochs[ids.DefaultLog]
	c.checkNodeEpoch(halt{Node: from.Name, Epoch: epoch})
	// A removed witness completes no read, but can name its successors.
	if !isLinearizable || c.findLeader() == nil || c.isKnownNonMember() {
		c.announceNewer(from, poll.Epochs)
	}
	c.announceOverride(from, epoch)
	current := c.getConfiguration()
	if hasDefaultLog && c.replica.Halt != nil && current.ForcedTerm != 0 && (epoch > current.Epoch || isLinearizable) {
		c.announceHalt(from)
		return
	}
	if !isLinearizable {
		return
	}
	c.startRead(func(err error) {
		if err != nil || c.replica.Halt != nil {
			return
		}
		if views := c.selectViews(poll.Epochs, func(own, known ids.Epoch) bool { return own >= known }); len(views) > 0 {
			c.sendAnnounce(from, poll.Nonce, views...)
		}
	})
}

// handleProposals checks the certificate and the kind. topology.Apply checks the process and the epoch.
func (c *Core) handleProposals(from wire.Peer, changes []topology.Change) {
	var accepted []topology.Change
	knownEpochs := wire.Epochs{}
	for _, change := range changes {
		knownEpochs[change.Log] = change.IfEpoch
		log := c.replica.Logs[change.Log]
		if log == nil || change.IfEpoch != log.Configuration.Epoch {
			continue
		}
		primary := log.Configuration.FindMember(log.Configuration.Primary().Member)
		if change.Kind.GetOrigin() != topology.OriginPrimary || from.Name != primary.Name {
			c.logger.Warn("ignoring a proposal that its sender may not make", "from", from.Name, "log", change.Log, "kind", change.Kind)
			continue
		}
		change.Actor, change.Certificate, change.Time = from.Name, from.Certificate, c.now.UTC()
		change.Request, change.Evidence = "", nil
		accepted = append(accepted, change)
	}
	c.checkNodeEpoch(halt{Node: from.Name, Epoch: knownEpochs[ids.DefaultLog]})
	c.announceNewer(from.Endpoint, knownEpochs)
	if len(accepted) > 0 {
		c.sendToLeader(message{Forward: accepted})
	}
}

func (c *Core) handleProbeReply(from wire.Endpoint, nonce wire.Nonce, reply *wire.LogReport) {
	c.checkNodeEpoch(newHalt(from.Name, reply.Report))
	c.announceNewer(from, wire.Epochs{reply.Log: reply.Report.Epoch})
	if reply.Report.ForcedTerm != c.getConfiguration().ForcedTerm {
		c.announceOverride(from, reply.Report.Epoch)
	}
	c.storedEpochs[c.getConfiguration().FindMemberByName(from.Name).ID] = reply.StoredEpoch
	c.recordNodeEpoch(from.Name, reply.Report)
	if from.Name == c.getPrimaryMember().Name {
		c.handlePrimaryReply(nonce, reply.Report)
	}
	for _, active := range c.listRounds() {
		if active.nonce == nonce {
			active.reports[from.Name], active.reached[from.Name] = reply.Report, true
		}
	}
}

// selectViews returns, in order of ID, the logs in knownEpochs that exist and whose epochs satisfy isSelected.
func (c *Core) selectViews(knownEpochs wire.Epochs, isSelected func(own, known ids.Epoch) bool) (views []*topology.View) {
	for _, id := range slices.Sorted(maps.Keys(knownEpochs)) {
		if log := c.replica.Logs[id]; log != nil && isSelected(log.Configuration.Epoch, knownEpochs[id]) {
			views = append(views, c.replica.findView(id))
		}
	}
	return views
}

func (c *Core) announceNewer(to wire.Endpoint, knownEpochs wire.Epochs) {
	if views := c.selectViews(knownEpochs, func(own, known ids.Epoch) bool { return own > known }); len(views) > 0 {
		c.sendAnnounce(to, wire.Nonce{}, views...)
	}
}

// announceOverride lets a node with a higher epoch stop its writes, if that lacks this witness's override.
func (c *Core) announceOverride(to wire.Endpoint, knownEpoch ids.Epoch) {
	if current := c.getConfiguration(); current.ForcedTerm != 0 && current.Epoch < knownEpoch {
		c.sendAnnounce(to, wire.Nonce{}, current)
	}
}

// announceConfiguration pushes the configuration to the commit set, whose writes
// may be waiting for it. The leader then tells all others, removed ones included.
func (c *Core) announceConfiguration(previous *topology.View) {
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
		c.sendAnnounce(getMemberEndpoint(member), wire.Nonce{}, current)
	}
}
