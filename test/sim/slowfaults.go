package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// linkFault applies to everything that one host sends or receives.
type linkFault struct {
	extraRoundTrip time.Duration
	// jitter is the most that is added to a round trip at random.
	jitter time.Duration
	// lossRate is the share of packets that TCP has to retransmit.
	lossRate float64
}

func (s *simulation) drawFaultDelay(h *host) time.Duration {
	fault := s.linkFaults[h]
	delay := fault.extraRoundTrip / 2
	if fault.jitter > 0 {
		delay += h.streams.network.drawDuration(0, fault.jitter/2)
	}
	if fault.lossRate > 0 && h.streams.network.drawChance(fault.lossRate) {
		delay += h.drawRetransmissionDelay()
	}
	return delay
}

func (s *logSimulation) injectLinkFault(fault linkFault) {
	faultTarget := s.drawNode()
	s.linkFaults[faultTarget] = fault
	s.scheduleUndo(func() { delete(s.linkFaults, faultTarget) })
}

func (s *simulation) drawSlowness() time.Duration {
	return s.drawScale(20*time.Millisecond, 400*time.Millisecond)
}

func (s *logSimulation) injectFlushDelay() {
	slowed := s.drawNode().disk
	slowed.extraSyncLatency = s.drawSlowness()
	s.scheduleUndo(func() { slowed.extraSyncLatency = 0 })
}

// injectFlapping cuts a node off several times, with gaps in which it could return to the commit set.
func (s *logSimulation) injectFlapping() {
	faultTarget, period := s.drawNode(), s.drawScale(200*time.Millisecond, 5*time.Second)
	for delay := time.Duration(0); delay < 4*period; delay += period {
		s.schedule(delay, func() {
			if !s.isHealed {
				s.scheduleUndoAfter(period/4, s.partitionHosts([]*host{faultTarget}, s.listOthers(faultTarget)))
			}
		})
	}
}

// countTrials records that the seed reached a trial, so that the checks ran on a warm candidate.
func (n *nodeShell) countTrials() {
	if !n.isPrimary || !n.sim.drawChance(0.1) {
		return
	}
	if primary := n.getStatus().Primary; primary != nil && slices.ContainsFunc(primary.Standbys, func(s wire.StandbyStatus) bool { return s.IsWarm }) {
		n.sim.count("candidate was warm")
	}
}

// reportArrival tells a replica of a frame that starts to arrive after delay, and takes transferTime.
func (c *socket) reportArrival(delay, transferTime time.Duration) {
	const interval = 2 * replication.TickInterval
	end, isLink := c.handler.(*linkEnd)
	for elapsed := interval; isLink && elapsed < transferTime; elapsed += interval {
		c.process.schedule(delay+elapsed, func() {
			if !c.isClosed && c.process.sim.isReachable(c.peer.process.host, c.process.host) {
				end.node.core.HandleArrival(end.link, int64(elapsed))
			}
		})
	}
}
