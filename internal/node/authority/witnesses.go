package authority

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// pollInterval is the period at which a host asks for newer epochs.
	// Witnesses also push each one, so this only covers a lost message.
	pollInterval = time.Second
	// witnessContactTimeout is the age at which a probe no longer shows that a witness could commit a proposal.
	witnessContactTimeout = 300 * time.Millisecond
)

// DefaultReplica is a host's replica of ids.DefaultLog, which alone learns the cluster's record.
type DefaultReplica interface {
	// GetView returns nil until a record is known.
	GetView() *topology.View
	IsConfirmed() bool
}

// Witnesses is what one host knows of the witnesses.
type Witnesses struct {
	seeds   []wire.Endpoint
	replica DefaultReplica
	// revokedEpoch is the highest epoch of ids.DefaultLog in which a peer said that this node's certificate is revoked.
	revokedEpoch ids.Epoch

	polledAt      time.Time
	selectedCount int
	// isolation is for how long the host has polled without contact with the cluster.
	isolation time.Duration
	// contacts holds, by name, when each witness last said that it could commit a proposal.
	contacts map[string]time.Time
}

// NewWitnesses takes the witnesses of the configuration file.
func NewWitnesses(seeds []wire.Endpoint, replica DefaultReplica) *Witnesses {
	return &Witnesses{seeds: seeds, replica: replica, contacts: map[string]time.Time{}}
}

// RecordRevocation takes a peer's refusal of this node's certificate in epoch.
func (w *Witnesses) RecordRevocation(from wire.Peer, epoch ids.Epoch) {
	if w.HasProcess(from) {
		w.revokedEpoch = max(w.revokedEpoch, epoch)
	}
}

// IsRevoked reports whether a revocation keeps the node from learning later epochs, which may have removed or deposed it.
func (w *Witnesses) IsRevoked() bool {
	view := w.replica.GetView()
	return view != nil && view.Epoch < w.revokedEpoch
}

// HasProcess reports whether peer is a current witness or node. Without the cluster's record, it relies on the seeds.
func (w *Witnesses) HasProcess(peer wire.Peer) bool {
	if view := w.replica.GetView(); view != nil {
		return view.HasProcess(peer.Name, peer.IsWitness)
	}
	return peer.IsWitness && w.isSeed(peer.Name)
}

func (w *Witnesses) isSeed(name string) bool {
	return slices.ContainsFunc(w.seeds, func(seed wire.Endpoint) bool { return seed.Name == name })
}

// MayIntroduceMembers reports whether an unknown witness may announce the cluster's record:
// one that was not removed, and either the operator listed it or the known peers are silent.
func (w *Witnesses) MayIntroduceMembers(from wire.Peer) bool {
	if view := w.replica.GetView(); view != nil && !view.MayBeLaterWitness(from.Name, from.IssuedAt) {
		return false
	}
	return w.IsIsolated() || !w.replica.IsConfirmed() && w.isSeed(from.Name)
}

// IsEndorsed reports whether the operator or the witnesses vouch for name, the sender of announce.
func (w *Witnesses) IsEndorsed(name string, announce *wire.Announce) bool {
	return w.isSeed(name) || w.replica.GetView().AcceptsEndorsement(name, announce.Endorsement)
}

// IsIsolated reports whether every known peer has been silent for topology.IsolationTimeout.
func (w *Witnesses) IsIsolated() bool { return w.isolation >= topology.IsolationTimeout }

// RecordAnswer reports that a linearizable read of the cluster's record has succeeded.
func (w *Witnesses) RecordAnswer() { w.isolation = 0 }

// PlanPoll returns the witnesses to poll now, if any, and whether that must be a linearizable read.
// Its arguments describe the links of the DefaultReplica.
func (w *Witnesses) PlanPoll(now time.Time, isFollowing, hasAttachedLink bool) (targets []wire.Endpoint, needsNonce bool) {
	if now.Sub(w.polledAt) < pollInterval {
		return nil, false
	}
	// This adds intervals and not elapsed time, so a node that was suspended first asks the peers that it knows.
	if hasAttachedLink {
		w.isolation = 0
	} else if !w.polledAt.IsZero() {
		w.isolation += pollInterval
	}
	w.polledAt = now
	if isFollowing { // The primary announces each epoch too, so one witness at a time is enough.
		return w.SelectEndpoint(), false
	}
	return w.ListEndpoints(), w.isolation > 0
}

// ListEndpoints includes the seeds until the node is confirmed, because the stored record may be so old that its witnesses are gone.
func (w *Witnesses) ListEndpoints() (endpoints []wire.Endpoint) {
	if !w.replica.IsConfirmed() {
		endpoints = slices.Clone(w.seeds)
	}
	if view := w.replica.GetView(); view != nil {
		for _, witness := range view.Witnesses {
			if endpoint := (wire.Endpoint{Name: witness.Name, Address: witness.Address}); !slices.Contains(endpoints, endpoint) {
				endpoints = append(endpoints, endpoint)
			}
		}
	}
	return endpoints
}

// SelectEndpoint returns one of ListEndpoints, each in turn, unless there is none.
func (w *Witnesses) SelectEndpoint() []wire.Endpoint {
	endpoints := w.ListEndpoints()
	if len(endpoints) == 0 {
		return nil
	}
	w.selectedCount++
	return endpoints[w.selectedCount%len(endpoints):][:1]
}

// RecordContact reports that a witness says it could commit a proposal.
func (w *Witnesses) RecordContact(now time.Time, witnessName string) { w.contacts[witnessName] = now }

// CountContacts returns the number of voting witnesses that have said so lately.
func (w *Witnesses) CountContacts(now time.Time) (count int) {
	view := w.replica.GetView()
	if view == nil {
		return 0
	}
	for _, witness := range view.Witnesses {
		if !witness.Learner && now.Sub(w.contacts[witness.Name]) < witnessContactTimeout {
			count++
		}
	}
	return count
}
