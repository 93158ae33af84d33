package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Only the members of the newest known configuration speak for the cluster. The one
// exception lets a node rejoin after all of the peers that it knows were replaced: once
// it is isolated, it accepts a configuration from a witness that was not removed.

// isMemberPeer reports whether name is a current witness or data node. A node that knows
// no configuration yet relies on the witnesses in its configuration file.
func (n *Node) isMemberPeer(name string, isWitness bool) bool {
	if configuration := n.GetConfiguration(); configuration != nil {
		return configuration.HasProcess(name, isWitness)
	}
	return isWitness && n.isSeed(name)
}

func (n *Node) isSeed(name string) bool {
	return slices.ContainsFunc(n.seeds, func(seed wire.Endpoint) bool { return seed.Name == name })
}

// mayIntroduceMembers reports whether an unknown witness may announce a configuration:
// one that was not removed, and either the operator listed it or the known peers are silent.
func (n *Node) mayIntroduceMembers(from wire.Peer) bool {
	if configuration := n.GetConfiguration(); configuration != nil && !configuration.MayBeLaterWitness(from.Name, from.IssuedAt) {
		return false
	}
	return n.isIsolated() || !n.confirmed && n.isSeed(from.Name)
}

func (n *Node) isIsolated() bool { return n.isolation >= topology.IsolationTimeout }

// observeIsolation runs at each poll. It adds intervals and not elapsed time, so a node
// that was suspended first asks the peers that it knows.
func (n *Node) observeIsolation(interval time.Duration) {
	if n.isolation += interval; n.hasAttachedLink() {
		n.isolation = 0
	}
}

func (n *Node) hasAttachedLink() bool {
	return n.follower.link != nil || n.primary != nil && slices.ContainsFunc(n.primary.standbys, func(s *standby) bool { return s.attached })
}

// handleNonMemberMessage tells a removed primary of its removal. The sender may instead be
// newer than this node's configuration, so an isolated node asks the witnesses that it names.
func (n *Node) handleNonMemberMessage(now time.Time, link *Link, message wire.Message) {
	attach, isAttach := message.(*wire.Attach)
	if isAttach && attach.Configuration != nil {
		if attach.Configuration.Epoch < n.getEpoch() {
			link.send(&wire.Announce{Configuration: n.GetConfiguration()})
			return
		}
		if witnesses := attach.Configuration.Witnesses; n.isIsolated() && len(witnesses) <= topology.MaxWitnesses {
			for _, witness := range witnesses {
				n.sendControl(wire.Endpoint{Name: witness.Name, Address: witness.Address}, &wire.Control{Poll: &wire.Poll{Epoch: n.getEpoch()}})
			}
		}
	}
	n.HandleClosed(now, link, fmt.Errorf("%s is not a member in epoch %d", link.Peer.Name, n.getEpoch()))
}
