package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// fillToReserve is another program that takes the free space and a little of the reserve.
func (c *scenario) fillToReserve(h *host) {
	h.disk.memory.SetCapacity(h.disk.memory.GetUsedBytes() + c.reserveBytes - 64<<10)
}

func (c *scenario) waitForDiskFullRefusal() {
	c.waitFor("the primary refuses appends for lack of space", func() bool {
		status := c.getPrimaryHost().getNode().getStatus().Primary
		return status != nil && strings.Contains(status.Reason, "is full")
	})
}

func TestClusterThatRestartsWithFullDisksServesReadsAndRecovers(t *testing.T) {
	remedies := map[string]func(*scenario) topology.Change{
		"trim": func(c *scenario) topology.Change {
			return topology.Change{Kind: topology.KindTrim, Offset: c.getPrimaryHost().getNode().getStatus().Report.Saved.Offset}
		},
		"shorter window": func(*scenario) topology.Change {
			return topology.Change{Kind: topology.KindSetPolicy, Key: "history_bytes", Value: "16KiB"}
		},
	}
	for name, makeRemedy := range remedies {
		t.Run(name, func(t *testing.T) {
			runScenario(t, keepHistory, func(c *scenario) {
				c.waitFor("the log is larger than the reserve", func() bool { return int64(c.getDisk(c.n1).durable.End().Position) > 2*c.reserveBytes })
				nodes := c.listHosts(kindNode)
				applyToEach(nodes, (*host).cutPower)
				applyToEach(nodes, c.fillToReserve)
				applyToEach(nodes, (*host).startProcess)
				c.waitForNewTerm()
				applyToEach(nodes, c.waitForCatchUp)
				c.waitForDiskFullRefusal()

				removed := []*host{c.getPrimaryHost(), c.getMemberHost(c.getNewest().CommitSet[2].Member), c.n6}
				for _, h := range removed {
					c.removeStandby(h)
					c.waitFor(h.label+" is removed", func() bool { return c.getNewest().FindMemberByName(h.Name) == nil })
				}
				c.runFor(2 * time.Second)
				c.waitForDiskFullRefusal()

				c.commitChange(makeRemedy(c))
				c.waitForWrites()
				c.require(!slices.ContainsFunc(nodes, func(h *host) bool { return h.startCount != 2 }), "a node has restarted again")
			})
		})
	}
}

func TestFullSynchronousStandbyIsReplacedBeforeItsReserveIsUsed(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		since := c.now
		c.fillToReserve(c.sync1)
		c.waitFor("the full standby is replaced", func() bool { return !c.getNewest().IsInCommitSet(c.findMember(c.sync1).ID) })
		c.requireCount("flush found the disk full", 0)
		c.requireCount("append result: disk_full", 0)
		c.require(c.measureWorstPause(since) <= maxPause, "an append waited for %v", c.measureWorstPause(since))
	})
}

func TestFullSynchronousStandbyWithoutReplacementKeepsItsReserve(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); forbidRemoteSync(p) }, func(c *scenario) {
		c.fillToReserve(c.sync1)
		c.waitForDiskFullRefusal()
		c.runFor(5 * time.Second)
		c.requireCount("flush found the disk full", 0)
		c.sync1.disk.memory.SetCapacity(vfs.DefaultMemoryCapacity)
		c.waitForWrites()
	})
}

func TestFrozenStandbyGetsNoNewHoldUntilItAnswers(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.MaxHoldBytes = 1 << 20 }, func(c *scenario) {
		c.maxRecordBytes = 64 << 10
		c.n6.pauseProcess()
		c.waitFor("the hold of n6 is dropped", func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync })
		c.maxRecordBytes = 200
		c.require(c.findStandbyStatus(c.n6).Connected, "the link to n6 has already timed out")
		dropIndex := len(c.epochs) - 1
		c.runFor(5 * time.Second)
		// The burst can exceed the hold limit of a healthy standby too, which then rejoins.
		for _, epoch := range c.epochs[dropIndex:] {
			state := epoch.configuration.FindMemberByName(c.n6.Name).State
			c.require(state == topology.StateNeedsResync, "the frozen n6 has the state %v in epoch %d", state, epoch.configuration.Epoch)
		}
		c.n6.resumeProcess()
		c.waitForCatchUp(c.n6)
	})
}

// fillDisk is another program that takes all free space, the reserve too.
func (c *scenario) fillDisk(h *host) {
	h.disk.memory.SetCapacity(h.disk.memory.GetUsedBytes())
	h.disk.isOvercommitted = true
}

func TestStandbyWithFullDiskReleasesLogAndCatchesUp(t *testing.T) {
	resync := func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n5.Name})
	}
	cases := map[string]struct {
		isRelayed, isPaused bool
		change              func(*scenario)
	}{
		"direct":                       {},
		"site relay":                   {isRelayed: true},
		"resync with unflushed log":    {change: resync},
		"resync without unflushed log": {isPaused: true, change: resync},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			configure := func(p *parameters) {
				keepHistory(p)
				p.creditBytes, p.policy.SiteRelay = 32<<10, test.isRelayed
			}
			runScenario(t, configure, func(c *scenario) {
				c.maxRecordBytes = 2000
				c.saveBytes(1 << 20)
				if c.fillDisk(c.n5); test.isPaused {
					c.n5.pauseProcess()
					c.waitFor("n5 is disconnected", func() bool { return !c.findStandbyStatus(c.n5).Connected })
				}
				c.saveBytes(256 << 10)
				c.maxRecordBytes = 20
				if test.change != nil {
					test.change(c)
				}
				if test.isPaused {
					c.n5.resumeProcess()
				}
				c.runFor(3 * time.Second)
				lagBytes := int64(c.getDisk(c.n1).durable.End().Position - c.getDisk(c.n5).durable.End().Position)
				c.require(c.n5.getNode().log.GetFreeBytes() <= 0 && lagBytes > c.creditBytes, "n5 is not blocked by its disk")
				c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
				c.waitForCatchUp(c.n5)
				c.waitFor("n5 is active", func() bool { return c.findMember(c.n5).State == topology.StateActive })
			})
		})
	}
}

func TestFailoverPassesOverAStandbyWithAFullDisk(t *testing.T) {
	runKnownBugScenario(t, "A failover can appoint a node that cannot take writes", "whose disk is full", forbidRemoteSync, func(c *scenario) {
		c.fillToReserve(c.sync1)
		c.waitForDiskFullRefusal()
		c.n1.killProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() != c.sync1, "the witnesses appointed %s, whose disk is full", c.sync1)
	})
}
