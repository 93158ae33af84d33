package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// HandleControl handles a message from a witness.
func (n *Node) HandleControl(now time.Time, from wire.Peer, message *wire.Control) {
	switch {
	case !from.IsWitness || n.halted:
	case message.Probe != nil && n.peers.IsMember(from.Name, true):
		if message.Probe.CanCommit {
			n.peers.RecordContact(now, from.Name)
		}
		reply := &wire.ProbeReply{Nonce: message.Probe.Nonce, Report: n.getReport(now), StoredEpoch: n.disk.storedIdentity.getEpoch()}
		n.sendControl(from.Endpoint, &wire.Control{ProbeReply: reply})
	case message.Probe != nil && n.peers.MayIntroduceMembers(from):
		n.sendControl(from.Endpoint, &wire.Control{Poll: &wire.Poll{Epoch: n.getEpoch()}})
	case message.Poll != nil && message.Poll.Epoch < n.getEpoch():
		// Witnesses whose disks were rolled back recover the configuration this way, or learn of their removal.
		n.sendControl(from.Endpoint, &wire.Control{Announce: &wire.Announce{Configuration: n.GetConfiguration(), Nonce: message.Poll.Nonce}})
	case message.Poll != nil && message.Poll.Nonce != (wire.Nonce{}):
		n.sendControl(from.Endpoint, &wire.Control{Announce: &wire.Announce{Nonce: message.Poll.Nonce}})
	case message.Announce != nil && n.peers.IsMember(from.Name, true):
		n.handleAnnounce(now, message.Announce)
	case message.Announce != nil && n.peers.MayIntroduceMembers(from) && n.peers.IsEndorsed(from.Name, message.Announce):
		n.adoptConfiguration(now, message.Announce.Configuration) // The node knows no witness that could confirm it.
	case message.Announce != nil && n.GetConfiguration() == nil && n.peers.IsIsolated() && !n.hasWarnedOfSeeds:
		n.hasWarnedOfSeeds = true
		n.logger.Warn("the disk is empty, and no witness of the configuration file answers; if they were replaced, list the current ones under [[witnesses]] and restart", "unlisted_witness", from.Name)
	}
}

func (n *Node) handleAnnounce(now time.Time, announce *wire.Announce) {
	if announce.IsHalted && n.peers.RecordHalt(announce.Configuration) {
		n.assumeRole(now)
	}
	if announce.IsHalted {
		n.resolveConflict(now, now, announce.Configuration)
	}
	if announce.Nonce.Boot != n.boot {
		n.learnConfiguration(now, announce.Configuration)
		return
	}
	// The read decides between overrides. If its result is not adopted, that may still be a conflict.
	if n.adoptConfiguration(now, announce.Configuration); !n.learnConfiguration(now, announce.Configuration) {
		return
	}
	readTime := n.getStampTime(wire.Stamp(announce.Nonce.Count))
	n.resolveConflict(now, readTime, announce.Configuration)
	if wasAbandoned := n.peers.IsAbandoned(); n.peers.HandleAnswer(announce.Configuration.Epoch) || wasAbandoned {
		n.assumeRole(now)
		if pending := n.follower.pending; pending.link != nil {
			n.follower.pending = pendingAttach{}
			n.HandleMessage(now, pending.link, pending.attach)
		}
	}
	if n.primary != nil && announce.Configuration.Term == n.primary.term {
		n.primary.confirmTerm(readTime)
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
	if replacement := n.identity.DiskReplacement; replacement.New == n.diskID {
		report.ReplacedDisk = replacement.Old
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		report.ForcedTerm, report.IsAdoption = configuration.ForcedTerm, configuration.IsAdoption
	}
	if from := n.follower.discardedFrom; n.follower.isDiscarding && from.Position < state.End.Position {
		report.End, report.LastTerm = from, state.Terms.FindTermBefore(from.Position)
	}
	if last, lastTerm, isFound := n.follower.findReattachable(); isFound && report.End.Position == 0 { // An appointment reattaches it.
		report.First, report.End, report.LastTerm = last.First, last.End, lastTerm
	}
	report.DamageStart, _, _ = n.log.GetDamage()
	for _, to := range n.iterateDamage(0) {
		report.DamageEnd = to
	}
	for _, to := range n.iterateDamage(state.LastCheckpoint.Position) {
		report.TailDamageEnd = to
	}
	if _, isUncertain := n.log.FindUncertainTerms(); isUncertain {
		report.TailDamageEnd = ids.UnboundedPoint.Position
	}
	if end := n.follower.intactEnd; report.TailDamageEnd > 0 && end.Position > 0 && end.Position == n.findTailCut() {
		report.IntactEnd, report.IntactTerm = end, state.Terms.FindTermBefore(end.Position)
	} else if report.Damaged && report.TailDamageEnd > 0 && n.primary == nil {
		report.IsIntactEndPending = n.findTailCut() > 0
	}
	if configuration := n.GetConfiguration(); configuration == nil || configuration.KeepsSavedLogOf(state.Terms.LastTerm()) {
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

func (n *Node) pollWitnesses(now time.Time) {
	needsConfirmation := n.primary != nil && n.primary.barriers.NeedsWitnesses(now, n.primary.refusal != nil)
	targets, needsNonce := n.peers.PlanPoll(now, needsConfirmation, n.follower.link != nil, n.hasAttachedLink())
	for _, target := range targets {
		poll := &wire.Poll{Epoch: n.getEpoch()}
		if needsNonce {
			poll.Nonce = wire.Nonce{Boot: n.boot, Count: uint64(n.getStamp(now))}
		}
		n.sendControl(target, &wire.Control{Poll: poll})
	}
}

func (n *Node) sendToWitnesses(message *wire.Control) {
	for _, endpoint := range n.peers.ListWitnesses() {
		n.sendControl(endpoint, message)
	}
}
