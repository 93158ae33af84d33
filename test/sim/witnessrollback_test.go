package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var rollbackPlacements = []string{"site0=2", "site0=3", "site1=2", "site0=1,site1=1,site2=1"}

// changeRandomLog creates a log, or gives one of logs another epoch. It returns the logs that exist then.
func (c *scenario) changeRandomLog(logs []*scenario) []*scenario {
	placement := drawElement(c.random, rollbackPlacements...)
	if len(logs) == 0 || len(logs) < 3 && c.drawChance(0.4) {
		return append(logs, c.startNamedLog(fmt.Sprint("log-", len(logs)), placement, oneSyncStandby))
	}
	switch log := drawElement(c.random, logs...); c.random.IntN(3) {
	case 0:
		if log.getNewest().GetPlacement().String() != placement {
			log.moveReplicas(placement)
		}
	case 1:
		log.setPolicy("sync_timeout", fmt.Sprintf("%dms", 501+len(c.operations)))
	default:
		primary := log.getPrimaryHost()
		primary.killProcess()
		primary.startProcess()
		log.waitForNewTerm()
	}
	c.runFor(3 * time.Second)
	return logs
}

// Twice in a row, every witness returns to its first image, and a node that has the lost epochs may restart meanwhile.
func TestRandomRollbacksOfEveryWitnessWithSeveralLogs(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		logs := c.changeRandomLog(nil)
		for range 2 { // A rollback consumes its image.
			applyToEach(c.witnesses, (*host).saveImage)
		}
		for range 2 {
			for range 1 + c.random.IntN(3) {
				logs = c.changeRandomLog(logs)
			}
			logs[0].setPolicy("max_hold_bytes", fmt.Sprintf("%dMiB", 100+len(c.operations)))
			c.runFor(2 * time.Second)
			c.rollBackWitnesses()
			if restarted := c.drawNode(); c.drawChance(0.5) {
				restarted.killProcess()
				restarted.startProcess()
			}
			c.runFor(3 * time.Second)
			leader := c.waitForWitnessLeader(c.witnesses...).getWitness().core
			c.require(strings.HasSuffix(leader.GetStatus().Command, "--trust-disks"), "the witnesses have not noticed the rollback")
			c.commitChange(topology.Change{Kind: topology.KindTrustDisks})
			for _, log := range logs {
				c.waitFor(fmt.Sprint(log, " is adopted"), func() bool {
					adopted := leader.FindLogByID(log.id)
					return adopted != nil && adopted.Epoch == log.getNewest().Epoch
				})
				log.waitForWrites()
				c.require(log.getNewest().ForcedTerm == 0, "%v has a forced term", log)
			}
			c.runFor(3 * time.Second)
		}
	})
}
