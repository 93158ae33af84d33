package sim

import (
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The fault model limits only the faults that destroy acknowledged data: an
// empty disk, an old disk and a flipped bit. Every other fault may strike any
// number of hosts at any time.

// recordProposal notes a commit set that may yet be committed.
func (s *simulation) recordProposal(change *topology.Change) {
	isKnown := slices.ContainsFunc(s.proposals, func(known []topology.Process) bool { return slices.Equal(known, change.CommitSet) })
	if change.IfEpoch == s.getNewest().Epoch && !isKnown {
		s.proposals = append(s.proposals, change.CommitSet)
		s.onMilestone()
	}
}

func (s *simulation) recordDataLoss(faultTarget *host) {
	faultTarget.disk.hasRegressed, faultTarget.lostDataIn = true, s.getNewest().Epoch
	if faultTarget.kind == kindNode {
		s.hasLostDisk = true
	}
}

// hasUnrepairedFault reports whether a fault has destroyed data on the disk of h, and its process has not caught up since.
func (h *host) hasUnrepairedFault() bool {
	return h.lostDataIn > 0 && h.disk.hasRegressed || h.hasFlippedBit()
}

// recordDemotion runs when a witness that lost its disk becomes a learner. It may have returned with
// an old disk since that was proposed, and so have counted as intact when another lost its disk.
func (s *simulation) recordDemotion(next *topology.View) {
	regressed := selectElements(next.Witnesses, func(witness topology.Witness) bool {
		return !witness.Learner && s.hostsByAddress[witness.Address].disk.hasRegressed
	})
	s.hasLostVoterMajority = s.hasLostVoterMajority || len(regressed) > next.CountVoters()-next.GetMajority()
}

// mayDestroyData reports whether the fault model lets faultTarget lose data now.
func (s *simulation) mayDestroyData(faultTarget *host) bool {
	if faultTarget.kind == kindWitness {
		return s.mayDestroyWitnessData(faultTarget)
	}
	if s.mayHaveSingleCopy {
		return false // Any node may yet be the whole commit set.
	}
	if len(s.timelines) > 1 && s.getNewestTimeline().getTip() == nil {
		return false // No disk is known to hold the appointee's log.
	}
	for _, commitSet := range append([][]topology.Process{s.getNewest().CommitSet}, s.proposals...) {
		if !slices.ContainsFunc(commitSet, func(entry topology.Process) bool {
			other := s.getMemberHost(entry.Member)
			return other != faultTarget && s.isDiskIntact(other)
		}) {
			return false
		}
	}
	return true
}

func (s *simulation) isDiskIntact(h *host) bool {
	return !h.hasFlippedBit() && !h.disk.hasRegressed && h.disk.durable.hasPrefix(s.getNewestTimeline().getTip())
}

// mayDestroyWitnessData leaves a majority of the voters with intact disks. It does not protect a removed witness.
func (s *simulation) mayDestroyWitnessData(faultTarget *host) bool {
	newest := s.getNewest()
	if !newest.HasProcess(faultTarget.Name, true) {
		return true
	}
	regressedCount := 0
	for _, witness := range newest.Witnesses {
		if h := s.hostsByAddress[witness.Address]; h == faultTarget || h.disk.hasRegressed {
			regressedCount++
		}
	}
	voterCount := newest.CountVoters()
	if s.witnessRemovalEpoch == newest.Epoch { // The voters that remain need an intact majority too.
		voterCount--
	}
	return 2*regressedCount < voterCount
}
