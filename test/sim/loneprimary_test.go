package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var noSyncStandby = topology.Setting{Key: "sync_standbys", Value: "0"}

func TestPrimaryWithoutASynchronousStandbyMoves(t *testing.T) {
	for name, requestMove := range map[string]func(c, log *scenario){
		"switchover": func(_, log *scenario) {
			log.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: log.getNewest().ListMembersInOrder()[1].Name})
		},
		"other site": func(_, log *scenario) { log.moveReplicas("site1=1") },
		"removed node": func(c, log *scenario) {
			c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindRemoveStandby, Name: log.n1.Name}))
			c.waitForRemoval(log.n1)
		},
		"ineligible node": func(c, log *scenario) {
			c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: log.n1.Name, Key: "sync_eligible", Value: "false"})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useLightLoad, func(c *scenario) {
				log := c.startNamedLog("lab", "site0=2", noSyncStandby)
				requestMove(c, log)
				log.waitFor("another node leads alone", func() bool { return log.getPrimaryHost() != log.n1 && len(log.getNewest().CommitSet) == 1 })
				log.waitForWrites()
				log.requireCount("epoch: set_policy", 0)
			})
		})
	}
}

func TestLonePrimaryResumesWritesAfterItsSwitchoverTargetDies(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		log := c.startNamedLog("lab", "site0=3", noSyncStandby)
		target := log.getMemberHost(log.getNewest().ListMembersInOrder()[1].ID)
		log.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: target.Name})
		log.waitFor("the target is synchronous", func() bool { return len(log.getNewest().CommitSet) == 2 })
		target.killProcess()
		log.runFor(2 * time.Second)
		log.waitForWrites()
		log.require(log.getPrimaryHost() == log.n1 && len(log.getNewest().CommitSet) == 1, "the commit set is %v", log.getNewest().CommitSet)
	})
}
