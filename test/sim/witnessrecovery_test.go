package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// rollBackWitnesses restarts every witness from its first image.
func (c *scenario) rollBackWitnesses() {
	applyToEach(c.witnesses, func(h *host) { h.restoreImage(0) })
	applyToEach(c.witnesses, (*host).startProcess)
}

// adoptLostRecords gives the override once the witnesses ask for it, and returns when they have the newest record of the log.
func (c *scenario) adoptLostRecords() {
	core := c.witnesses[0].getWitness().core
	c.waitFor("the witnesses ask for an override", func() bool { return strings.HasSuffix(core.GetStatus().Command, "--trust-disks") })
	cluster := &scenario{logSimulation: c.defaultLog, witnesses: c.witnesses}
	cluster.commitChange(topology.Change{Kind: topology.KindTrustDisks})
	c.waitFor("the log is adopted", func() bool {
		adopted := core.FindLogByID(c.id)
		return adopted != nil && adopted.Epoch == c.getNewest().Epoch && !core.GetStatus().Halted
	})
}

func TestWitnessesThatLostAFailoverOfAnotherLogStartNoSecondTerm(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		lab := c.startNamedLog("lab", "site1=2,site2=1", oneSyncStandby)
		applyToEach(c.witnesses, (*host).saveImage)
		lab.n1.killProcess()
		lab.waitForNewTerm()
		lab.n1.startProcess()
		lab.waitForCatchUp(lab.n1)
		term := lab.getNewest().Term
		c.rollBackWitnesses()
		c.runFor(5 * time.Second)
		lab.adoptLostRecords()
		lab.waitForWrites()
		lab.requireTerm(term)
	})
}
