package sim

import (
	"cmp"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var slowCopySeedCountFlag = flag.Uint64("slow-copy-seeds", 0, "number of seeds of TestRandomFaultsWithSlowCopies, instead of its quick set")

const quickSlowCopySeedCount = 30

func TestRandomFaultsWithSlowCopies(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	seedCount := cmp.Or(*slowCopySeedCountFlag, quickSlowCopySeedCount)
	if newFlagTracer().output != nil {
		seedCount = 1
	}
	result := runSweep(t, *firstSeedFlag, seedCount, (*simulation).runSeedWithSlowCopies)
	if t.Log(result.formatReport()); seedCount >= quickSlowCopySeedCount {
		result.requireStates(t, []string{"sync_sites waited for history", "prediction named missing history", "recovery plan named missing history"})
	}
}

// runSeedWithSlowCopies has few nodes in each site and few other faults, so that one replica often has a site's only copy.
func (s *simulation) runSeedWithSlowCopies() {
	chosen, stream := drawParameters(s.seed), deriveStream(s.seed, "slow copies")
	chosen.siteCount, chosen.ineligibleCount, chosen.witnessSites = 3, 0, []int{0, 1, 2}
	chosen.nodeSites = drawElement(stream.random, []int{0, 0, 1}, []int{0, 0, 1, 2}, []int{0, 1, 2})
	chosen.policy.SyncStandbys, chosen.policy.SyncSites = 1, drawElement(stream.random, 0, 2)
	chosen.policy.SegmentBytes, chosen.policy.MaxHoldBytes = min(chosen.policy.SegmentBytes, 20*int64(chosen.maxRecordBytes+50)), 0
	if chosen.consumerCount = stream.random.IntN(3); chosen.consumerCount == 0 || stream.drawChance(0.3) {
		chosen.policy.History = topology.HistoryWindow{UntilTrim: true}
	}
	if chosen.stopsConsumers = stream.drawChance(0.6); stream.drawChance(0.2) {
		chosen.drawArchive(s.seed)
	}
	chosen.faultGap, chosen.milestoneFaultRate = max(chosen.faultGap, 3*time.Second), 0
	chosen.operatorGap, chosen.faultsEndAt = 2*time.Second, max(chosen.faultsEndAt, 12*time.Second)
	chosen.operatorActions = slices.Concat(slowCopyActions, selectElements(operatorActions, func(a action) bool { return a.name == "trim" }))
	if stream.drawChance(0.3) { // The checks of a removal apply only while no fault hides a member.
		chosen.faults, chosen.operatorActions, chosen.operatorGap = nil, slowCopyActions[:1], 5*time.Second
	}
	s.runPlan(drawPlan(s.seed, chosen))
}

// Otherwise the evidence for a removal, and every prediction, would omit the start of the window.
func TestAppointeeMeasuresNoWindowFromTheEndThatWasGivenUp(t *testing.T) {
	runScenario(t, func(p *parameters) { limitHolds(p); p.policy.MaxHoldBytes = 0 }, func(c *scenario) {
		c.maxRecordBytes, c.n6.bytesPerSecond = 16<<10, 50<<10
		c.waitFor("n6 knows that it lags", func() bool { return c.n6.getNode().getStatus().Lag.Bytes > 64<<10 })
		others := c.listHosts(kindNode)[:5]
		applyToEach(others, (*host).cutPower)
		c.maxRecordBytes, c.n6.bytesPerSecond = 200, 0
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitFor("n6 leads", func() bool { return c.n6.getNode().isPrimary })
		status := c.n6.getNode().getStatus()
		c.require(status.Copy.PolicyStart.Position < status.Report.End.Position, "the window starts at %+v, and the log ends at %+v", status.Copy.PolicyStart, status.Report.End)
	})
}
