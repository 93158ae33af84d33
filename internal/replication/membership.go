package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// pollInterval is the period at which a node asks for a newer epoch.
	// Witnesses also push each one, so this only covers a lost message.
	pollInterval = time.Second
	// confirmInterval is the period at which a linearizable read is repeated.
	confirmInterval = 100 * time.Millisecond
)

// HandleControl handles a message from a witness.
func (n *Node) HandleControl(now time.Time, from wire.Peer, message *wire.Control) {
	switch {
	case !from.IsWitness || n.halted:
	case message.Probe != nil:
		reply := &wire.ProbeReply{Nonce: message.Probe.Nonce, Report: n.getReport(now)}
		n.effects.SendControl(from.Endpoint, &wire.Control{ProbeReply: reply})
	case message.Poll != nil && message.Poll.Epoch < n.getEpoch():
		// Witnesses whose disks were rolled back recover the configuration this way.
		n.effects.SendControl(from.Endpoint, &wire.Control{Announce: &wire.Announce{Configuration: n.GetConfiguration()}})
	case message.Announce != nil:
		n.handleAnnounce(now, message.Announce)
	}
}

func (n *Node) handleAnnounce(now time.Time, announce *wire.Announce) {
	if !n.learnConfiguration(now, announce.Configuration) || announce.Nonce.Boot != n.boot {
		return
	}
	// An answer below startEpoch comes from witnesses that lost their disks.
	if !n.confirmed && announce.Configuration.Epoch >= n.startEpoch {
		n.confirmed = true
		n.assumeRole(now)
	}
	if n.primary != nil && announce.Configuration.Term == n.primary.term {
		n.primary.confirmTerm(n.getStampTime(wire.Stamp(announce.Nonce.Count)))
	}
}

func (n *Node) pollWitnesses(now time.Time) {
	poll := &wire.Poll{Epoch: n.getEpoch()}
	interval := pollInterval
	if !n.confirmed || (n.primary != nil && n.primary.needsWitnessConfirmation(now)) {
		poll.Nonce = wire.Nonce{Boot: n.boot, Count: uint64(n.getStamp(now))}
		interval = confirmInterval
	}
	if n.poll.fire(now, interval) {
		n.sendToWitnesses(&wire.Control{Poll: poll})
	}
}

func (n *Node) sendToWitnesses(message *wire.Control) {
	var endpoints []wire.Endpoint
	if !n.confirmed {
		// The stored configuration may be so old that its witnesses are gone.
		endpoints = slices.Clone(n.seeds)
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		for _, witness := range configuration.Witnesses {
			if endpoint := (wire.Endpoint{Name: witness.Name, Address: witness.Address}); !slices.Contains(endpoints, endpoint) {
				endpoints = append(endpoints, endpoint)
			}
		}
	}
	for _, endpoint := range endpoints {
		n.effects.SendControl(endpoint, message)
	}
}

func (n *Node) getEpoch() ids.Epoch {
	if configuration := n.GetConfiguration(); configuration != nil {
		return configuration.Epoch
	}
	return 0
}

// learnConfiguration adopts a committed configuration if it is newer than the
// current one. It returns false if it is not a configuration of this cluster.
func (n *Node) learnConfiguration(now time.Time, next *topology.Configuration) bool {
	if next == nil || next.Cluster != n.identity.Cluster || len(next.CommitSet) == 0 {
		return false
	}
	previous := n.GetConfiguration()
	if next.Epoch <= n.getEpoch() {
		return true
	}
	n.identity.Configuration = next
	n.locations = listLocations(next)
	if previous == nil || previous.ForcedTerm != next.ForcedTerm {
		n.requireCatchUp() // What this node knows as saved may have been given up.
		n.floor = 0
		defer func() { n.follower.freshness = freshness{} }() // After a step-down, which sets it.
	}
	n.assumeRole(now)
	return true
}

// assumeRole makes the node's role match its configuration.
func (n *Node) assumeRole(now time.Time) {
	defer n.effects.NotifyConfiguration()
	configuration := n.GetConfiguration()
	n.adoptMembership()
	leads := n.member != nil && configuration.Primary() == n.getProcess()
	if n.primary != nil && (!leads || n.primary.term != configuration.Term) {
		n.primary.stepDown()
		n.primary = nil
	}
	wasAwaited := n.follower.urgent
	n.follower.fence()
	switch {
	case n.primary != nil:
		n.primary.handleConfiguration(now)
	case leads:
		n.startTerm(now, wasAwaited)
	}
}

// adoptMembership finds this node in the configuration. It takes on a new
// member ID only at the address that an operator registered, so that a removed
// node cannot pass for a new one of the same name.
func (n *Node) adoptMembership() {
	wasMember := n.member != nil
	n.member = nil
	if !n.confirmed || n.halted {
		return
	}
	member := n.GetConfiguration().FindMemberByName(n.self.Name)
	if member == nil || (member.ID != n.identity.Member && member.Address != n.self.Address) {
		if wasMember {
			n.logger.Warn("no longer a member", "reason", n.explainNonMembership())
		}
		n.requireCatchUp()
		return
	}
	if !wasMember || member.ID != n.identity.Member {
		n.logger.Info("membership confirmed", "member_id", member.ID, "epoch", n.getEpoch())
	}
	n.member = member
	n.identity.Member = member.ID
}

// mayCopyLog reports whether member, if its log ends before the primary's
// begins, starts over from there. Any other member first needs a resync, but one
// in the commit set cannot change state, and writes may be waiting for it.
func (n *Node) mayCopyLog(member *topology.Member) bool {
	return member.State == topology.StateJoining || n.GetConfiguration().IsInCommitSet(member.ID)
}

// requireCatchUp stops reads until a primary has vouched for the log again.
func (n *Node) requireCatchUp() {
	n.caughtUp = false
	n.follower.catchUpTarget = 0
	n.effects.NotifySaved()
}

func (n *Node) getReport(now time.Time) topology.Report {
	state := n.log.GetState()
	report := topology.Report{
		Process:   n.getProcess(),
		Epoch:     n.getEpoch(),
		Confirmed: n.member != nil,
		Healthy:   n.isHealthy(now),
		Damaged:   n.isDamaged(),
		LastTerm:  state.Terms.LastTerm(),
		First:     state.First,
		End:       state.End,
	}
	if !n.predatesOverride() {
		report.Saved = n.saved
	}
	return report
}

func (n *Node) isHealthy(now time.Time) bool {
	if n.primary != nil && n.primary.isStuckAtDamage() {
		return false
	}
	return n.member == nil || n.getFlushDuration(now) <= n.getPolicy().FailureTimeout
}

// predatesOverride reports whether an operator forced a new term after this
// log was written, so that records that were saved may no longer be in the log.
func (n *Node) predatesOverride() bool {
	configuration := n.GetConfiguration()
	return configuration != nil && n.log.GetState().Terms.LastTerm() < configuration.ForcedTerm
}
