package sim

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The fault model limits only the faults that destroy acknowledged data: an
// empty disk, an old disk and a flipped bit. Every other fault may strike any
// number of hosts at any time.

// recordProposal notes a commit set that may yet be committed.
func (s *logSimulation) recordProposal(change *topology.Change) {
	isKnown := slices.ContainsFunc(s.proposals, func(known []topology.Process) bool { return slices.Equal(known, change.CommitSet) })
	if change.IfEpoch == s.getNewest().Epoch && !isKnown {
		s.proposals = append(s.proposals, change.CommitSet)
		s.onMilestone()
	}
}

// recordDemotion runs when a witness that lost its disk becomes a learner. It may have returned with
// an old disk since that was proposed, and so have counted as intact when another lost its disk.
func (s *simulation) recordDemotion(next *topology.View) {
	regressed := selectElements(next.Witnesses, func(witness topology.Witness) bool {
		return !witness.Learner && s.hostsByAddress[witness.Address].disk.hasWitnessRegressed
	})
	s.hasLostVoterMajority = s.hasLostVoterMajority || len(regressed) > next.CountVoters()-next.GetMajority()
}

// mayDestroyData reports whether the fault model lets faultTarget lose data now.
func (s *simulation) mayDestroyData(faultTarget *host) bool {
	if faultTarget.kind == kindWitness {
		return s.mayDestroyWitnessData(faultTarget)
	}
	return !slices.ContainsFunc(faultTarget.listReplicas(), func(r *replica) bool { return !r.sim.mayDestroyReplica(faultTarget) })
}

// mayFlipBit is mayDestroyData for a bit of this log. With sync_standbys 0, any node may become the whole commit set before it finds that damage.
func (s *logSimulation) mayFlipBit(faultTarget *host) bool {
	return s.isDeleted() || !s.mayHaveSingleCopy && s.mayDestroyReplica(faultTarget)
}

// mayDestroyReplica is mayDestroyData for this log alone.
func (s *logSimulation) mayDestroyReplica(faultTarget *host) bool {
	if s.isDeleted() {
		return true
	}
	if len(s.timelines) > 1 && s.getNewestTimeline().getTip() == nil {
		return false // No disk is known to hold the appointee's log.
	}
	for _, commitSet := range append([][]topology.Process{s.getNewest().CommitSet}, s.proposals...) {
		isTarget := func(entry topology.Process) bool { return s.getMemberHost(entry.Member) == faultTarget }
		if s.mayHaveSingleCopy && slices.ContainsFunc(commitSet, isTarget) {
			return false // Any member of it may yet be the whole commit set.
		}
		if !slices.ContainsFunc(commitSet, func(entry topology.Process) bool {
			other := s.getMemberHost(entry.Member)
			return other != faultTarget && s.isDiskIntact(other)
		}) {
			return false
		}
	}
	return true
}

func (s *logSimulation) isDiskIntact(h *host) bool {
	return !h.isDestroyed && !s.getReplica(h).hasFlippedBit() && !s.getDisk(h).hasRegressed && s.getDisk(h).durable.hasPrefix(s.getNewestTimeline().getTip())
}

// mayDestroyWitnessData leaves a majority of the voters with intact disks. It does not protect a removed witness.
func (s *simulation) mayDestroyWitnessData(faultTarget *host) bool {
	newest := s.getCluster()
	if !newest.HasProcess(faultTarget.Name, true) {
		return true
	}
	regressedCount := 0
	for _, witness := range newest.Witnesses {
		if h := s.hostsByAddress[witness.Address]; h == faultTarget || h.disk.hasWitnessRegressed {
			regressedCount++
		}
	}
	voterCount := newest.CountVoters()
	if s.witnessRemovalEpoch == newest.Epoch { // The voters that remain need an intact majority too.
		voterCount--
	}
	return 2*regressedCount < voterCount
}
