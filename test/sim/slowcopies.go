package sim

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var errBackfillBlocked = errors.New("the simulator blocks the copy of history")

// slowCopyActions leave a replica current without its history for some seconds.
var slowCopyActions = []action{
	{"replace a disk and delay its history", func(s *logSimulation) { s.replaceDisk(s.drawNode()) }},
	{"cut off a standby and replace another's disk", func(s *logSimulation) {
		nodes := s.listMemberHosts(s.getNewest())
		remote := selectElements(nodes, func(h *host) bool { return h.site != s.getPrimaryHost().site })
		if s.random.Shuffle(len(remote), func(left, right int) { remote[left], remote[right] = remote[right], remote[left] }); len(remote) > 1 {
			others := selectElements(nodes, func(h *host) bool { return h != remote[0] })
			s.scheduleUndoAfter(s.drawDuration(4*time.Second, 8*time.Second), s.partitionHosts(remote[:1], others))
			s.schedule(s.drawDuration(time.Second, 2*time.Second), func() { s.replaceDisk(remote[1]) })
		}
	}},
	{"add a standby and delay its history", runOnDefaultLog(func(s *logSimulation) {
		s.addStandby()
		s.delayHistory()
	})},
}

func (s *logSimulation) replaceDisk(h *host) {
	if !s.isHealed && s.mayDestroyData(h) {
		h.cutPower()
		h.wipeDisk()
		h.startProcess()
		s.delayHistory()
	}
}

// delayHistory makes every backfill from a member fail for a while, and takes a step meanwhile that depends on the copies.
func (s *logSimulation) delayHistory() {
	s.backfillBlockedUntil = max(s.backfillBlockedUntil, s.now+s.drawDuration(2*time.Second, 8*time.Second))
	s.schedule(s.drawDuration(300*time.Millisecond, 2*time.Second), func() {
		switch {
		case s.isHealed || s.isDeleted():
		case s.drawChance(0.3):
			s.submitAnywhere(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_sites", Value: "2"})
		case s.drawChance(0.6):
			s.changeMember(topology.KindRemoveStandby, s.drawNode())
		default:
			s.wipeSite()
		}
	})
}
