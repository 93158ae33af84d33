package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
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

// The images are of whole machines, so they have the old build too. It would adopt the record without the fields of the next version.
func TestOldBuildsOfTheWitnessesAdoptNoRecordOfTheNextVersion(t *testing.T) {
	runScenario(t, func(p *parameters) { mixBuilds(p); useLightLoad(p) }, func(c *scenario) {
		c.rollBuild(c.listServers())
		applyToEach(c.witnesses, (*host).saveImage)
		c.finalizeUpgrade()
		c.waitForActivation()
		lab := c.startNamedLog("lab", "site1=2,site2=1", oneSyncStandby)
		for _, h := range c.witnesses {
			h.build = oldBuild
		}
		c.rollBackWitnesses()
		c.runFor(5 * time.Second)
		// checkAnswer would fail any refusal by witnesses that have lost epochs.
		leader, override := c.waitForWitnessLeader(c.witnesses...).getWitness(), operation{}
		request := witness.Request{Change: topology.Change{Kind: topology.KindTrustDisks, Request: "override", Actor: "operator"}}
		leader.runStep(func() {
			_, err := leader.core.Submit(leader.readClock(), request, func(_ witness.Result, err error) {
				override.isAnswered, override.err = true, err
			})
			leader.exitOnError(err)
		})
		c.waitFor("the override is answered", func() bool { return override.isAnswered })
		c.require(strings.Contains(fmt.Sprint(override.err), "supports up to cluster version"),
			"the override ended with the error %v, expected a refusal that names the version", override.err)

		c.rollBuild(c.witnesses)
		c.runFor(5 * time.Second)
		lab.adoptLostRecords()
		c.waitForActivation()
		lab.waitForWrites()
	})
}
