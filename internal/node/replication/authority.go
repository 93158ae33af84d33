package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (n *Node) hasAttachedLink() bool {
	return n.follower.link != nil || n.primary != nil && slices.ContainsFunc(n.primary.standbys, func(s *standby) bool { return s.attached })
}

// HandleRejection handles the error with which an authenticated peer ended a connection.
func (n *Node) HandleRejection(now time.Time, by wire.Peer, refusal *wire.Error) {
	if !n.halted && n.peers.RecordRevocation(by, refusal.RevokedEpoch) {
		n.assumeRole(now)
	}
}

// handleNonMemberMessage tells a removed primary of its removal. The sender may instead be
// newer than this node's configuration, so an isolated node asks the witnesses that it names.
func (n *Node) handleNonMemberMessage(now time.Time, link *Link, message wire.Message) {
	attach, isAttach := message.(*wire.Attach)
	if isAttach && attach.Configuration != nil && attach.Configuration.Log == n.log.GetID() {
		if attach.Configuration.Epoch < n.getEpoch() {
			link.send(wire.NewAnnounce(n.view))
			return
		}
		if cluster := attach.Cluster; cluster != nil && n.peers.IsIsolated() && len(cluster.Witnesses) <= topology.MaxWitnesses {
			for _, witness := range cluster.Witnesses {
				n.sendControl(wire.Endpoint{Name: witness.Name, Address: witness.Address}, n.newPoll(wire.Nonce{}))
			}
		}
	}
	if isAttach && n.GetConfiguration() == nil {
		n.follower.deferAttach(link, attach)
		return
	}
	n.HandleClosed(now, link, fmt.Errorf("%s is not a member in epoch %d", link.Peer.Name, n.getEpoch()))
}
