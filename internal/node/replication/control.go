package replication

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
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
	case message.Probe != nil && n.isMemberPeer(from.Name, true):
		if message.Probe.CanCommit {
			n.witnessContacts[from.Name] = now
		}
		reply := &wire.ProbeReply{Nonce: message.Probe.Nonce, Report: n.getReport(now), StoredEpoch: n.disk.storedIdentity.getEpoch()}
		n.sendControl(from.Endpoint, &wire.Control{ProbeReply: reply})
	case message.Probe != nil && n.mayIntroduceMembers(from):
		n.sendControl(from.Endpoint, &wire.Control{Poll: &wire.Poll{Epoch: n.getEpoch()}})
	case message.Poll != nil && message.Poll.Epoch < n.getEpoch():
		// Witnesses whose disks were rolled back recover the configuration this way, or learn of their removal.
		n.sendControl(from.Endpoint, &wire.Control{Announce: &wire.Announce{Configuration: n.GetConfiguration(), Nonce: message.Poll.Nonce}})
	case message.Poll != nil && message.Poll.Nonce != (wire.Nonce{}):
		n.sendControl(from.Endpoint, &wire.Control{Announce: &wire.Announce{Nonce: message.Poll.Nonce}})
	case message.Announce != nil && n.isMemberPeer(from.Name, true):
		n.handleAnnounce(now, message.Announce)
	case message.Announce != nil && n.mayIntroduceMembers(from):
		n.learnConfiguration(now, message.Announce.Configuration)
	}
}

func (n *Node) handleAnnounce(now time.Time, announce *wire.Announce) {
	if !n.learnConfiguration(now, announce.Configuration) || announce.Nonce.Boot != n.boot {
		return
	}
	n.isolation = 0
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
		interval = confirmInterval
	}
	if !n.poll.fire(now, interval) {
		return
	}
	if n.observeIsolation(interval); interval == confirmInterval || n.isolation > 0 {
		poll.Nonce = wire.Nonce{Boot: n.boot, Count: uint64(n.getStamp(now))}
	}
	if n.follower.link == nil {
		n.sendToWitnesses(&wire.Control{Poll: poll})
		return
	}
	// The primary announces each epoch too, so one witness at a time is enough.
	witnesses := n.GetConfiguration().Witnesses
	n.pollCount++
	witness := witnesses[n.pollCount%len(witnesses)]
	n.sendControl(wire.Endpoint{Name: witness.Name, Address: witness.Address}, &wire.Control{Poll: poll})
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
		n.sendControl(endpoint, message)
	}
}

func (n *Node) getReport(now time.Time) topology.Report {
	state := n.log.GetState()
	report := topology.Report{
		Process:     n.getProcess(),
		Epoch:       n.getEpoch(),
		Confirmed:   n.member != nil,
		Healthy:     n.isHealthy(now),
		Damaged:     n.isDamaged(),
		HasReceiver: n.receiverCount > 0,
		LastTerm:    state.Terms.LastTerm(),
		First:       state.First,
		End:         state.End,
	}
	if from := n.follower.discardedFrom; n.follower.isDiscarding && from.Position < state.End.Position {
		report.End, report.LastTerm = from, state.Terms.FindTermBefore(from.Position)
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
	return n.member == nil || n.getOldestWriteDuration(now) <= n.getPolicy().FailureTimeout
}

// proposeChange sends a change that is valid only at the current epoch. It returns
// nil, and sends nothing, if the witnesses would refuse it.
func (p *primary) proposeChange(change topology.Change) *topology.Change {
	configuration := p.node.GetConfiguration()
	change.IfEpoch, change.Proposer = configuration.Epoch, p.node.getProcess()
	if _, err := topology.Apply(configuration, change); err != nil {
		p.node.logger.Error("cannot propose a change", "kind", change.Kind, "error", err)
		return nil
	}
	p.node.sendToWitnesses(&wire.Control{Propose: &change})
	return &change
}
