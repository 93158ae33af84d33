package replication

import (
	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// releaseLog lets the keeper release what the local log justifies.
func (n *Node) releaseLog(replica *history.Replica) {
	replica.Progress.WriteBytesPerSecond = n.follower.primaryRate.bytesPerSecond
	if n.disk.identityRetryAt.IsZero() {
		replica.Progress.Stored = n.disk.storedIdentity.Applied
	}
	if !n.isInCommitSet() {
		replica.Progress.RequiredEnd = n.follower.limitsEnd
	}
	n.keeper.ReleaseLog(replica)
	n.storeAppliedOffsets()
}

// reviewAppliedOffsets follows each new configuration, whose offsets an override may have lowered.
func (n *Node) reviewAppliedOffsets() {
	offsets := n.GetConfiguration().GetReleaseOffsets()
	if !n.isInCommitSet() {
		offsets = n.keeper.GetAppliedOffsets().Limit(offsets)
	}
	n.keeper.SetAppliedOffsets(offsets)
	n.storeAppliedOffsets()
}

func (n *Node) storeAppliedOffsets() {
	if version.GateAppliedOffsets.IsOpen(n.cluster.GetActiveVersion()) {
		n.identity.Applied = n.keeper.GetAppliedOffsets()
	}
}

// restoreAppliedOffsets takes those of the stored configuration if none were stored, since a build without them applied these at once.
func (n *Node) restoreAppliedOffsets(configuration *topology.Configuration) {
	n.keeper.SetAppliedOffsets(n.identity.Applied.Limit(configuration.GetReleaseOffsets()))
}
