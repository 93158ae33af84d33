package replication

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// A draining replica says so in its acknowledgements, and its primary replaces it by the usual swap. A draining
// primary first requests a switchover (switchover.go). The state is volatile, so a restart ends it.

// IsDraining returns the last argument of SetDraining.
func (n *Node) IsDraining() bool { return n.isDraining }

// SetDraining starts or ends the replica's withdrawal from the commit set.
func (n *Node) SetDraining(now time.Time, isDraining bool) {
	n.Wake(now)
	n.isDraining, n.follower.drainBlocker = isDraining, wire.DrainBlocker{}
	n.follower.acknowledge()
}

// GetDrainProgress reports whether no write waits for this replica, and otherwise what keeps that so.
func (n *Node) GetDrainProgress(now time.Time) (isDrained bool, blocker wire.DrainBlocker) {
	f := &n.follower
	switch {
	case n.member == nil:
		return true, blocker
	case n.primary != nil:
		return false, n.primary.findOwnDrainBlocker(now)
	case !n.isInCommitSet():
		return !f.urgent || f.link == nil, blocker
	case f.link == nil && !f.drainBlocker.IsPermanent:
		return false, wire.DrainBlocker{Reason: "no primary is connected"}
	default:
		return false, f.drainBlocker
	}
}

// sendDrainBlockers tells each draining standby whether to wait for its replacement.
func (p *primary) sendDrainBlockers(now time.Time) {
	for _, s := range p.standbys {
		if !s.attached || !s.ack.IsDraining {
			s.sentDrainBlocker = sentState[wire.DrainBlocker]{}
			continue
		}
		var blocker wire.DrainBlocker
		if s.isAwaited {
			blocker = p.findSwapBlocker(now, "no standby can replace "+s.member.Name)
		}
		if s.sentDrainBlocker.update(s.link, blocker) {
			s.link.send(&blocker)
		}
	}
}

func (p *primary) findOwnDrainBlocker(now time.Time) wire.DrainBlocker {
	target := p.findStandby(p.node.GetConfiguration().SwitchoverTarget)
	if target == nil {
		target = p.chooseSuccessor(now)
	}
	switch {
	case target == nil || target.ack.IsDraining:
		blocker := p.findSwapBlocker(now, "no standby can take over from "+p.node.self.Name)
		if obstacle := p.describeHandoverObstacles(now); obstacle != "" && blocker.Reason != "" {
			blocker.Reason += "; " + obstacle
		}
		isUninformed := func(s *standby) bool { // It would wait for the next primary.
			return s.attached && s.isAwaited && s.ack.IsDraining && !s.sentDrainBlocker.message.IsPermanent
		}
		mayRecover := len(p.node.GetConfiguration().CommitSet) > 1 && !p.isCommitSetDraining() // A synchronous standby may become fit.
		blocker.IsPermanent = blocker.IsPermanent && !mayRecover && !slices.ContainsFunc(p.standbys, isUninformed)
		return blocker
	case !p.canWitnessesCommit(now):
		return wire.DrainBlocker{Reason: ReasonNoWitnesses}
	case p.checkReplication(now) != nil && !p.isBlockedWithoutSwap(now):
		return wire.DrainBlocker{Reason: p.checkReplication(now).Message}
	default:
		return wire.DrainBlocker{}
	}
}

// ReasonNoWitnesses is the Reason of a wire.DrainBlocker while no change can be committed.
const ReasonNoWitnesses = "no majority of the witnesses is available"

// findSwapBlocker says why no other standby is on its way into the commit set. consequence starts the reason.
// Whether one may enter is left to package commitset.
func (p *primary) findSwapBlocker(now time.Time, consequence string) wire.DrainBlocker {
	configuration := p.node.GetConfiguration()
	isAdvancing := !p.isCommitSet(p.selected)
	var faults []string
	for _, s := range p.standbys {
		readiness := p.assessReadiness(now, s)
		isLagging := readiness.IsLagging
		readiness.IsLagging = false // That ends by itself.
		switch name, obstacle := s.member.Name, readiness.FindSyncObstacle(); {
		case s.member.MustLeaveCommitSet() || configuration.IsInCommitSet(s.member.ID):
		case obstacle != "":
			faults = append(faults, name+" "+obstacle)
		case s.member.State == topology.StateNeedsResync:
			faults = append(faults, name+" needs a resync")
		case s.member.State == topology.StateJoining || isLagging:
			isAdvancing = true
		default:
			faults = append(faults, name+" would not complete the commit set")
		}
	}
	switch {
	case isAdvancing && p.canWitnessesCommit(now):
		return wire.DrainBlocker{}
	case isAdvancing:
		return wire.DrainBlocker{Reason: ReasonNoWitnesses}
	}
	cause := cmp.Or(strings.Join(faults, ", "), "the log has no spare sync_eligible replica")
	return wire.DrainBlocker{Reason: consequence + ": " + cause, IsPermanent: len(faults) == 0 || p.isCommitSetDraining()}
}

// isCommitSetDraining tells a stop of the whole cluster from a rolling restart, in which a spare is about to return.
func (p *primary) isCommitSetDraining() bool {
	return p.node.isDraining && p.isEverySyncStandby(func(s *standby) bool { return s.ack.IsDraining })
}
