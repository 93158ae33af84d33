package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// laggingSiteActions leave the sites other than the primary's behind, while their standbys still hear of every epoch and limit.
var laggingSiteActions = []action{
	{"lagging sites", func(s *logSimulation) { s.throttleRemoteSites(s.drawDuration(time.Second, 6*time.Second)) }},
	{"override while sites lag", func(s *logSimulation) {
		delay := s.drawDuration(500*time.Millisecond, 4*time.Second)
		s.throttleRemoteSites(delay)
		s.schedule(s.drawDuration(delay/2, delay), s.trimLog)
		s.schedule(delay, func() {
			if !s.isHealed {
				s.loseSite()
			}
		})
	}},
}

// throttleRemoteSites limits the streams toward their nodes to less than the write rate.
func (s *logSimulation) throttleRemoteSites(duration time.Duration) {
	for _, h := range s.listHosts(kindNode) {
		if h.site != s.getPrimaryHost().site {
			h.bytesPerSecond = s.maxRecordBytes * drawElement(s.random, 10, 20, 30)
			s.scheduleUndoAfter(duration, func() { h.bytesPerSecond = 0 })
		}
	}
}

// drawLaggingSites gives the parameters of a seed a commit set in one site, standbys in another, consumers and frequent trims.
func (p *parameters) drawLaggingSites(seed uint64) {
	s := deriveStream(seed, "lagging sites")
	p.siteCount, p.witnessSites, p.policy.SyncStandbys = 3, []int{0, 1, 2}, drawElement(s.random, 1, 1, 2)
	p.nodeSites = slices.Concat(slices.Repeat([]int{0}, p.policy.SyncStandbys+1), slices.Repeat([]int{1}, p.policy.SyncStandbys+1))
	p.ineligibleCount, p.consumerCount = 0, s.random.IntN(3)
	p.appendInterval, p.maxRecordBytes, p.conditionalRate = 20*time.Millisecond, 200, 0
	p.policy.SegmentBytes = drawElement[int64](s.random, 1<<10, 4<<10)
	p.creditBytes = drawElement(s.random, 4<<10, 4<<10, p.creditBytes) // The primary's limits overtake log that waits for credit.
	if s.drawChance(0.6) {
		p.policy.History = topology.HistoryWindow{UntilTrim: true}
	}
	trims := selectElements(operatorActions, func(a action) bool { return a.name == "trim" })
	if s.drawChance(0.5) { // No other fault hides what the lag does.
		p.faults, p.operatorActions, p.milestoneFaultRate = nil, nil, 0
	}
	p.faults = slices.Concat(p.faults, slices.Repeat(laggingSiteActions, 1+len(p.faults)/4))
	p.operatorActions = slices.Concat(p.operatorActions, slices.Repeat(trims, 1+len(p.operatorActions)))
	p.faultGap = max(p.faultGap, time.Second)
}
