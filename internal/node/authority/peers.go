// Package authority decides which peers speak for the cluster, and when a node asks the witnesses.
//
// Only the members of the newest known configuration do. The one exception lets a node rejoin after all of the
// peers that it knows were replaced: once it is isolated, it accepts a configuration from a witness that was added and not removed.
package authority

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// pollInterval is the period at which a node asks for a newer epoch.
	// Witnesses also push each one, so this only covers a lost message.
	pollInterval = time.Second
	// confirmInterval is the period at which a linearizable read is repeated.
	confirmInterval = 100 * time.Millisecond
	// maxConfirmInterval limits the backoff of a node that has had no answer since it started.
	maxConfirmInterval = 400 * time.Millisecond
	// witnessContactTimeout is the age at which a probe no longer shows that a witness could commit a proposal.
	witnessContactTimeout = 300 * time.Millisecond
)

// Peers is the state of one process.
type Peers struct {
	seeds []wire.Endpoint
	// configuration is the newest known one, or nil. startEpoch is the newest that the disk knew at start-up.
	configuration *topology.View
	startEpoch    ids.Epoch
	isConfirmed   bool
	// revokedEpoch is the highest epoch in which a member said that this node's certificate is revoked.
	revokedEpoch ids.Epoch
	overrideState

	polledAt  time.Time
	pollCount int
	// isolation is for how long the node has polled without contact with the cluster.
	isolation time.Duration
	// contacts holds, by name, when each witness last said that it could commit a proposal.
	contacts map[string]time.Time
}

// NewPeers takes the witnesses of the configuration file, and the stored configuration or nil.
func NewPeers(seeds []wire.Endpoint, stored *topology.View) *Peers {
	peers := &Peers{seeds: seeds, configuration: stored, contacts: map[string]time.Time{}}
	if stored != nil {
		peers.startEpoch = stored.Epoch
	}
	return peers
}

// SetConfiguration takes each newer epoch of the log or of the cluster.
func (p *Peers) SetConfiguration(configuration *topology.View) {
	if p.configuration != nil && p.configuration.ForcedTerm != configuration.ForcedTerm {
		p.rejectedTerms = nil
	}
	if p.configuration = configuration; p.conflict != nil && configuration.ProvesForcedTerm(p.conflict.ForcedTerm) {
		p.conflict = nil
	}
}

// IsConfirmed reports whether a linearizable read from the witnesses has succeeded.
func (p *Peers) IsConfirmed() bool { return p.isConfirmed }

// HandleAnswer takes the epoch of a linearizable read, and reports whether it is the first that confirms the node.
func (p *Peers) HandleAnswer(epoch ids.Epoch) (isFirst bool) {
	isFirst = !p.isConfirmed && epoch >= p.startEpoch // A lower one comes from witnesses that lost their disks.
	p.isolation, p.isConfirmed, p.hasSeenOtherOverride = 0, p.isConfirmed || isFirst, false
	p.haltedForcedTerm = 0
	return isFirst
}

// RecordRevocation takes a peer's refusal of this node's certificate in epoch, and reports whether IsRevoked became true.
func (p *Peers) RecordRevocation(from wire.Peer, epoch ids.Epoch) (isNew bool) {
	wasRevoked := p.IsRevoked()
	if p.IsMember(from.Name, from.IsWitness) {
		p.revokedEpoch = max(p.revokedEpoch, epoch)
	}
	return p.IsRevoked() && !wasRevoked
}

// IsRevoked reports whether a revocation keeps the node from learning a later epoch, which may have removed or deposed it.
func (p *Peers) IsRevoked() bool {
	return p.configuration != nil && p.configuration.Epoch < p.revokedEpoch
}

// IsMember reports whether name is a current witness, or a member of the log. Without a configuration, it relies on the seeds.
func (p *Peers) IsMember(name string, isWitness bool) bool {
	switch {
	case p.configuration == nil:
		return isWitness && p.isSeed(name)
	case isWitness:
		return p.configuration.FindWitnessByName(name) != nil
	default: // A node of the cluster that has no replica of this log may be a removed member of it.
		return p.configuration.FindMemberByName(name) != nil
	}
}

func (p *Peers) isSeed(name string) bool {
	return slices.ContainsFunc(p.seeds, func(seed wire.Endpoint) bool { return seed.Name == name })
}

// MayIntroduceMembers reports whether an unknown witness may announce a configuration:
// one that was not removed, and either the operator listed it or the known peers are silent.
func (p *Peers) MayIntroduceMembers(from wire.Peer) bool {
	if p.configuration != nil && !p.configuration.MayBeLaterWitness(from.Name, from.IssuedAt) {
		return false
	}
	return p.IsIsolated() || !p.isConfirmed && p.isSeed(from.Name)
}

// IsEndorsed reports whether the operator or the witnesses vouch for name, the sender of announce.
func (p *Peers) IsEndorsed(name string, announce *wire.Announce) bool {
	return p.isSeed(name) || p.configuration.AcceptsEndorsement(name, announce.Endorsement)
}

// IsIsolated reports whether every known peer has been silent for topology.IsolationTimeout.
func (p *Peers) IsIsolated() bool { return p.isolation >= topology.IsolationTimeout }

// PlanPoll returns the witnesses to poll now, if any, and whether that must be a linearizable read.
func (p *Peers) PlanPoll(now time.Time, needsConfirmation, isFollowing, hasAttachedLink bool) (targets []wire.Endpoint, needsNonce bool) {
	interval := pollInterval
	needsConfirmation = needsConfirmation || p.conflict != nil
	if needsNonce = needsConfirmation || !p.isConfirmed; needsConfirmation {
		interval = confirmInterval
	} else if needsNonce { // After a power cut every node asks, and must not keep slow witnesses overloaded.
		interval = min(max(p.isolation/4, confirmInterval), maxConfirmInterval)
	}
	if now.Sub(p.polledAt) < interval {
		return nil, false
	}
	// This adds intervals and not elapsed time, so a node that was suspended first asks the peers that it knows.
	if p.polledAt, p.isolation = now, p.isolation+interval; hasAttachedLink {
		p.isolation = 0
	}
	if targets = p.ListWitnesses(); isFollowing { // The primary announces each epoch too, so one witness at a time is enough.
		p.pollCount++
		targets = targets[p.pollCount%len(targets):][:1]
	}
	return targets, needsNonce || p.isolation > 0 || p.hasSeenOtherOverride
}

// ListWitnesses includes the seeds until the node is confirmed, because the stored configuration may be so old that its witnesses are gone.
func (p *Peers) ListWitnesses() (endpoints []wire.Endpoint) {
	if !p.isConfirmed {
		endpoints = slices.Clone(p.seeds)
	}
	if p.configuration != nil {
		for _, witness := range p.configuration.Witnesses {
			if endpoint := (wire.Endpoint{Name: witness.Name, Address: witness.Address}); !slices.Contains(endpoints, endpoint) {
				endpoints = append(endpoints, endpoint)
			}
		}
	}
	return endpoints
}

// RecordContact reports that a witness says it could commit a proposal.
func (p *Peers) RecordContact(now time.Time, witnessName string) { p.contacts[witnessName] = now }

// HasWitnessContact reports whether a majority has said so lately.
func (p *Peers) HasWitnessContact(now time.Time) bool {
	return p.CountContacts(now) >= p.configuration.GetMajority()
}

// CountContacts returns the number of voting witnesses that have said so lately.
func (p *Peers) CountContacts(now time.Time) (count int) {
	for _, witness := range p.configuration.Witnesses {
		if !witness.Learner && now.Sub(p.contacts[witness.Name]) < witnessContactTimeout {
			count++
		}
	}
	return count
}
