package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// IsFollowing reports whether a primary has attached.
func (n *Node) IsFollowing() bool { return n.follower.link != nil }

// HasAttachedLink reports whether a primary or a standby has attached.
func (n *Node) HasAttachedLink() bool {
	return n.IsFollowing() || n.primary != nil && slices.ContainsFunc(n.primary.standbys, func(s *standby) bool { return s.attached })
}

// IsConfirmed reports whether a linearizable read has given the node its record.
func (n *Node) IsConfirmed() bool { return n.peers.IsConfirmed() }

// IsMember reports whether the node is confirmed, and acts as a member of its log.
func (n *Node) IsMember() bool { return n.member != nil }

// RequireConfirmation makes the node give up its role until a later linearizable read.
func (n *Node) RequireConfirmation(now time.Time) {
	if n.peers.RequireConfirmation(now); n.member != nil {
		n.assumeRole(now)
	}
}

// SetExclusion says why the host may be a member of no log, or is empty.
func (n *Node) SetExclusion(now time.Time, reason string) {
	if n.exclusion != reason { // Otherwise a primary would end its proposal.
		n.exclusion = reason
		n.assumeRole(now)
	}
}

// GetRemovalReason is empty unless the newest known configuration excludes this node, and no override has abandoned that.
func (n *Node) GetRemovalReason() string {
	if !n.isRemoved() || n.peers.IsAbandoned() {
		return ""
	}
	return n.explainNonMembership()
}

// handleNonMemberMessage tells a removed primary of its removal. The sender may instead be
// newer than this node's configuration, so an isolated host asks the witnesses that it names.
func (n *Node) handleNonMemberMessage(now time.Time, link *Link, message wire.Message) {
	attach, isAttach := message.(*wire.Attach)
	if isAttach && attach.Configuration != nil && attach.Configuration.Log == n.log.GetID() {
		if attach.Configuration.Epoch < n.getEpoch() {
			link.send(wire.NewAnnounce(n.view))
			return
		}
		if n.log.GetID() == ids.DefaultLog {
			n.ready.UnverifiedCluster = attach.Cluster
		}
	}
	if isAttach && n.GetConfiguration() == nil {
		n.follower.deferAttach(link, attach)
		return
	}
	n.HandleClosed(now, link, fmt.Errorf("%s is not a member in epoch %d", link.Peer.Name, n.getEpoch()))
}
