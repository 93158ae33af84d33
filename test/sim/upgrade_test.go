package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var upgradeSeedCountFlag = flag.Uint64("upgrade-seeds", 40, "number of seeds of TestRandomFaultsWithMixedBuilds")

func TestRandomFaultsWithMixedBuilds(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	if newFlagTracer().output != nil {
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeedWithMixedBuilds)
		return
	}
	outcome := runSweep(t, *firstSeedFlag, *upgradeSeedCountFlag, (*simulation).runSeedWithMixedBuilds)
	outcome.requireStates(t, []string{"epoch: activate_version", "old build exited", "fault between the phases of a finalization"})
}

// runSeedWithMixedBuilds gives half of the seeds several logs.
func (s *simulation) runSeedWithMixedBuilds() {
	chosen := drawParameters(s.seed)
	if deriveStream(s.seed, "logs of an upgrade").drawChance(0.5) {
		chosen.drawLogs(s.seed)
	}
	chosen.drawUpgrade()
	s.runPlan(drawPlan(s.seed, chosen))
}

func mixBuilds(p *parameters) { p.mixesBuilds, p.restartsProcesses = true, false }

func (c *scenario) rollBuild(hosts []*host) {
	for _, h := range hosts {
		h.installBuild(newBuild)
		c.runFor(time.Second)
		c.waitForWrites()
	}
}

func (c *scenario) finalizeUpgrade(skipped ...string) {
	c.commitChange(topology.Change{Kind: topology.KindFinalizeUpgrade, Version: nextVersion, Skipped: skipped})
}

func (c *scenario) waitForActivation() {
	c.waitFor("the next version is active", func() bool { return c.getCluster().GetActiveVersion() == nextVersion })
}

func TestActivationWaitsForAStoppedNodeAndWitnessAndOutlastsTheLeader(t *testing.T) {
	runScenario(t, mixBuilds, func(c *scenario) {
		c.rollBuild(c.listServers())
		leader := c.waitForWitnessLeader(c.witnesses...)
		others := selectElements(c.witnesses, func(h *host) bool { return h != leader })
		c.n6.cutPower()
		others[0].cutPower()
		c.finalizeUpgrade()
		c.runFor(3 * time.Second)
		waiting := c.waitForWitnessLeader(c.witnesses...).getWitness().core.GetStatus().UnpreparedProcesses
		c.require(slices.Equal(waiting, []string{others[0].Name, "n6"}), "the activation waits for %v", waiting)

		leader.cutPower()
		c.n6.startProcess()
		c.runFor(5 * time.Second)
		c.require(c.getCluster().IsFinalizing(), "the version was activated without %s", others[0])
		leader.startProcess()
		others[0].startProcess()
		c.waitForActivation()
		c.waitForWrites()
	})
}

func TestSkippedOldBuildsExitWhenTheyReturn(t *testing.T) {
	runScenario(t, mixBuilds, func(c *scenario) {
		skipped := []*host{c.n5, c.n6, c.witnesses[4]}
		c.rollBuild(selectElements(c.listServers(), func(h *host) bool { return !slices.Contains(skipped, h) }))
		for _, h := range skipped {
			h.installBuild(oldBuild)
		}
		c.waitForCatchUp(c.n5)
		// n5 can learn of the version from the primary alone.
		c.delayControl = func(between route, _ *wire.Control) time.Duration {
			if between.to == c.n5 {
				return time.Minute
			}
			return 0
		}
		c.runFor(100 * time.Millisecond)
		applyToEach(skipped, (*host).pauseProcess)
		c.finalizeUpgrade("n5")
		c.runFor(2 * time.Second)
		c.require(c.getCluster().IsFinalizing(), "the version was activated without n6")
		c.finalizeUpgrade("n6", c.witnesses[4].Name)
		c.waitForActivation()

		c.n6.wipeDisk()
		c.n6.startProcess()
		applyToEach(skipped, (*host).resumeProcess)
		c.waitFor("the old builds have exited", func() bool { return !slices.ContainsFunc(skipped, (*host).isRunning) })
		c.waitForWrites()
	})
}
