package witness

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// membershipPollTicks is the period at which a witness without a leader asks its peers
// for a newer configuration.
const membershipPollTicks = 4

// authority decides which witnesses this one listens to. Its own log may be too old to
// name the current ones, so it also accepts those that a known witness announces.
type authority struct {
	// reported is the newest configuration that another witness announced. It only
	// identifies peers: this witness applies nothing that Raft has not delivered.
	reported *topology.View
	// leaderlessTicks counts the ticks since this witness last had a leader.
	leaderlessTicks int
}

// getNewestKnown returns the applied or the reported configuration, or nil.
func (c *Core) getNewestKnown() *topology.View {
	applied, reported := c.GetConfiguration(), c.authority.reported
	if applied == nil || reported != nil && reported.Epoch > applied.Epoch {
		return reported
	}
	return applied
}

func (c *Core) getNewestKnownEpoch() ids.Epoch {
	if newest := c.getNewestKnown(); newest != nil {
		return newest.Epoch
	}
	return 0
}

// isMemberWitness also accepts a witness whose removal is not yet in the log that this one
// runs or would adopt. Until then Raft needs its vote, and the restart rule its report.
func (c *Core) isMemberWitness(name string) bool {
	newest := c.getNewestKnown()
	switch {
	case newest == nil:
		return c.isSeed(name)
	case newest.HasProcess(name, true):
		return true
	case c.restart != nil:
		// The removed witness may have the only log in which its removal is committed.
		return name == c.findNewestReport() ||
			slices.ContainsFunc(c.getNewestReport().Witnesses, func(witness topology.Witness) bool { return witness.Name == name })
	default:
		return c.getCluster().HasProcess(name, true)
	}
}

func (c *Core) isSeed(name string) bool {
	return slices.ContainsFunc(c.options.Seeds, func(seed wire.Endpoint) bool { return seed.Name == name })
}

// mayIntroduceMembers reports whether an unknown witness may announce a configuration:
// one that was not removed, and either the operator listed it or the known ones are silent.
func (c *Core) mayIntroduceMembers(from wire.Peer) bool {
	if newest := c.getNewestKnown(); newest != nil && !newest.MayBeLaterWitness(from.Name, from.IssuedAt) {
		return false
	}
	isIsolated := time.Duration(c.authority.leaderlessTicks)*TickInterval >= topology.IsolationTimeout
	return isIsolated || c.restart != nil && c.isSeed(from.Name)
}

// isEndorsed reports whether the operator or the witnesses vouch for name, the sender of announce.
func (c *Core) isEndorsed(name string, announce *wire.Announce) bool {
	return c.isSeed(name) || c.getNewestKnown().AcceptsEndorsement(name, announce.Endorsement)
}

// handleWitnessControl is the only entry for messages from witnesses.
func (c *Core) handleWitnessControl(received *delivery) {
	from, control := received.from, received.control
	isMember := c.isMemberWitness(from.Name)
	switch {
	case control.Poll != nil:
		// A removed witness learns of its removal in this way.
		if newest := c.getNewestKnown(); newest != nil && newest.Epoch > control.Poll.Epochs[ids.DefaultLog] {
			c.sendAnnounce(from.Endpoint, wire.Nonce{}, newest)
		}
	case control.Announce != nil && (isMember || c.mayIntroduceMembers(from) && c.isEndorsed(from.Name, control.Announce)):
		c.recordReported(control.Announce.FindDefaultView())
	case received.err != nil && isMember:
		c.logger.Warn("ignoring a malformed message", "from", from.Name, "error", received.err)
	case control.Witness != nil && isMember:
		c.dispatchMessage(from.Endpoint, received.content)
	case control.Witness != nil && c.mayIntroduceMembers(from):
		c.pollMembership(from.Endpoint)
	}
}

func (c *Core) recordReported(reported *topology.View) {
	if reported != nil && reported.ClusterID == c.options.Cluster && reported.Epoch > c.getNewestKnownEpoch() && reported.Validate() == nil {
		c.authority.reported = reported
	}
}

func (c *Core) tickAuthority() {
	if leader := c.findLeader(); leader != nil {
		c.group.leaderSeenAt = c.now
		if c.authority.leaderlessTicks = 0; c.getCluster().HasProcess(leader.endpoint.Name, true) {
			c.authority.reported = nil // It may be of an epoch that an override gave up.
		}
		return
	}
	c.countPendingVoters()
	if c.authority.leaderlessTicks++; c.authority.leaderlessTicks%membershipPollTicks == 1 {
		for _, endpoint := range c.listKnownWitnesses() {
			c.pollMembership(endpoint)
		}
	}
}

func (c *Core) pollMembership(to wire.Endpoint) {
	c.options.Send(to, newPoll(c.getNewestKnownEpoch(), wire.Nonce{}))
}

// listKnownWitnesses returns every other witness that this one has heard of, each name
// at its newest address.
func (c *Core) listKnownWitnesses() []wire.Endpoint {
	var witnesses []topology.Witness
	if newest := c.getNewestKnown(); newest != nil {
		witnesses = newest.Witnesses
	}
	if c.restart != nil {
		witnesses = slices.Concat(witnesses, c.getNewestReport().Witnesses)
	}
	var endpoints []wire.Endpoint
	for _, witness := range witnesses {
		endpoints = append(endpoints, getWitnessEndpoint(witness))
	}
	if c.restart != nil {
		endpoints = append(endpoints, c.options.Seeds...)
	}
	listed := map[string]bool{c.options.Self.Name: true}
	return slices.DeleteFunc(endpoints, func(endpoint wire.Endpoint) bool {
		isRepeat := listed[endpoint.Name]
		listed[endpoint.Name] = true
		return isRepeat
	})
}

// isKnownNonMember reports whether the newest known configuration lacks this witness,
// at this address.
func (c *Core) isKnownNonMember() bool {
	newest := c.getNewestKnown()
	if newest == nil {
		return false
	}
	self := newest.FindWitnessByName(c.options.Self.Name)
	return self == nil || getWitnessEndpoint(*self) != c.options.Self
}
