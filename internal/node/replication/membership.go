package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// learnConfiguration is adoptConfiguration, but also returns false for a configuration that follows
// another override than this node's. Only the current witnesses can say which of the two was abandoned.
func (n *Node) learnConfiguration(now time.Time, next *topology.View) bool {
	hadConflict := n.peers.GetConflict() != nil
	if !n.peers.DetectOtherOverride(now, next) {
		return n.adoptConfiguration(now, next)
	}
	if !hadConflict && n.peers.GetConflict() != nil {
		n.Wake(now)
		n.logger.Warn("a peer follows a separate override; saving nothing until the witnesses confirm this node's",
			"forced_term", n.GetConfiguration().ForcedTerm, "other_forced_term", next.ForcedTerm)
		if n.follower.forwardConflict(n.follower.link); n.primary != nil {
			n.primary.updateRefusal(now)
		}
		n.ready.HasNewConflict = true
	}
	return false
}

// forwardConflict stops the primary at the other end of link, which may be nil, before the next acknowledgement reaches it.
func (f *follower) forwardConflict(link *Link) {
	if conflict := f.node.peers.GetConflict(); conflict != nil && link != nil {
		link.send(wire.NewAnnounce(conflict))
	}
}

// resolveConflict resumes writes if current, the result of a linearizable read from readTime, has this node's override.
func (n *Node) resolveConflict(now, readTime time.Time, current *topology.View) {
	if n.peers.ResolveConflict(readTime, current) && n.primary != nil {
		n.primary.reviewCommitSet(now)
	}
}

// adoptConfiguration adopts a committed configuration if it is newer than the
// current one. It returns false if it is not a configuration of this cluster, or an override abandoned it.
func (n *Node) adoptConfiguration(now time.Time, offered *topology.View) bool {
	if offered == nil || offered.Configuration.Cluster != n.identity.Cluster || len(offered.CommitSet) == 0 {
		return false
	}
	previous, next := n.GetConfiguration(), &offered.Configuration
	if next.Epoch <= n.getEpoch() {
		return true
	}
	if previous != nil && next.ForcedTerm < previous.ForcedTerm {
		return false
	}
	if err := n.versions.CheckMinimum(offered.GetRequiredVersion()); err != nil {
		n.halt(now, err)
		return false
	}
	n.Wake(now)
	n.adoptRecords(offered)
	if n.isRoleChange(previous, next) {
		n.disk.roleEpoch = next.Epoch
	}
	n.archive = n.archive.Reconfigure(previous, next)
	n.identity.ArchiveSuspects = n.archive.GetReport().Suspects // Another generation has none.
	if previous == nil || previous.ForcedTerm != next.ForcedTerm {
		n.keeper.DropPositions()
		n.follower.primarySaved = ids.Point{} // No window may be measured from an end that was given up.
	}
	if previous == nil || next.AbandonsLogOf(previous) {
		n.requireVerifiedPrefix() // What this node knows as saved may have been given up.
		n.follower.primarySaved = ids.Point{}
		defer func() { n.follower.freshness = readview.Freshness{} }() // After a step-down, which sets it.
	}
	n.reviewAppliedOffsets()
	n.follower.wasSwitchoverTarget = previous != nil && n.member != nil && previous.SwitchoverTarget == n.member.ID
	n.assumeRole(now)
	n.reviewBackfill(now) // The windows may be new.
	n.reviewLinkedNeeds(now)
	// In the same write as the epoch, so no disk has accounts from before an override.
	n.identity.Retention = n.keeper.TakeSnapshot(new(n.describeReplica(now)))
	return true
}

// assumeRole makes the node's role match its configuration.
func (n *Node) assumeRole(now time.Time) {
	n.endQuiescence()
	n.hasActivity = true
	n.ready.HasLocationChange = true
	configuration := n.GetConfiguration()
	n.adoptMembership()
	leads := n.member != nil && configuration.Primary() == n.getProcess()
	if n.primary != nil && (!leads || n.primary.term != configuration.Term) {
		n.primary.stepDown()
		n.lastLedTerm, n.primary = n.primary.term, nil
	}
	wasAwaited := n.follower.urgent
	n.follower.fence()
	switch {
	case n.primary != nil:
		n.primary.handleConfiguration(now)
	case !leads || n.follower.isDiscarding || !n.follower.discardRetryTime.IsZero():
	case n.lastLedTerm == configuration.Term:
		n.halt(now, fmt.Errorf("%s gave up term %d while it was excluded or its epoch abandoned, and cannot resume it; restart the process", n.self.Name, configuration.Term))
	case n.mustCutTail():
		n.follower.discardLog(configuration.ForcedEnd, "damaged")
	case n.log.GetState().End.Position == 0 && len(n.log.ListDetached()) > 0:
		n.follower.reattachLog()
	case n.isShorterThanAppointed():
		n.haltShortAppointee(now, configuration.ForcedEnd.Offset) // A scan or a reattachment has ended since its report.
	default:
		n.startTerm(now, wasAwaited)
	}
}

// adoptMembership finds this node in the configuration. It takes on a new
// member ID only at the address that an operator registered, so that a removed
// node cannot pass for a new one of the same name.
func (n *Node) adoptMembership() {
	wasMember := n.member != nil
	n.member = nil
	if !n.peers.IsConfirmed() || n.halted {
		n.stopBackfill()
		return
	}
	member := n.GetConfiguration().FindMemberByName(n.self.Name)
	if member == nil || n.exclusion != "" || n.peers.IsAbandoned() || (member.ID != n.identity.Member && member.Address != n.self.Address) {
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

func (n *Node) isInCommitSet() bool {
	return slices.Contains(n.GetConfiguration().CommitSet, n.getProcess())
}

// requireCatchUp stops reads until the log has reached a primary's saved position again.
func (n *Node) requireCatchUp() {
	n.caughtUp = false
	n.stopBackfill()
	n.follower.catchUpTarget = 0
}

// requireVerifiedPrefix stops reads until a primary has accepted the log and knows its own saved position.
// A node that was serving need not make up its lag, unless that primary has it discard log.
func (n *Node) requireVerifiedPrefix() {
	target := n.follower.catchUpTarget
	wasServing := n.caughtUp || target > 0 && n.saved.Position >= target
	if n.requireCatchUp(); wasServing {
		n.follower.catchUpTarget = n.saved.Position
	}
}

// predatesOverride reports whether an operator forced a new term after this
// log was written, so that records that were saved may no longer be in the log.
func (n *Node) predatesOverride() bool {
	configuration := n.GetConfiguration()
	return configuration != nil && n.log.GetState().Terms.LastTerm() < configuration.ForcedTerm
}

// isRemoved reports whether the newest known configuration excludes this node, or its host is excluded.
func (n *Node) isRemoved() bool {
	configuration := n.GetConfiguration()
	if n.halted || configuration == nil {
		return false
	}
	if n.peers.IsConfirmed() {
		return n.member == nil
	}
	return n.exclusion != "" || n.peers.IsAbandoned() || configuration.FindMember(n.identity.Member) == nil && n.identity.Member != 0
}

func (n *Node) explainNonMembership() string {
	configuration := n.GetConfiguration()
	if n.peers.IsAbandoned() {
		return fmt.Sprintf("epoch %d on %s lacks the override that the witnesses follow; see `epochlog status`", configuration.Epoch, n.self.Name)
	}
	if n.exclusion != "" {
		return n.exclusion
	}
	if member := configuration.FindMemberByName(n.self.Name); member != nil {
		return fmt.Sprintf("this process at %s is not member %d, which epoch %d names %s at %s",
			n.self.Address, member.ID, configuration.Epoch, member.Name, member.Address)
	}
	if configuration.Log != ids.DefaultLog {
		return fmt.Sprintf("%s has no replica of the log %q in its epoch %d", n.self.Name, configuration.GetName(), configuration.Epoch)
	}
	if tombstone := configuration.FindTombstone(n.self.Name); tombstone != nil {
		return fmt.Sprintf("%s was removed in epoch %d; to rejoin, run `epochlog standby resync %s`",
			n.self.Name, tombstone.Removed, n.self.Name)
	}
	return fmt.Sprintf("%s is not a member in epoch %d; to join, run `epochlog standby add %s --site SITE --address %s`",
		n.self.Name, configuration.Epoch, n.self.Name, n.self.Address)
}
