package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func (c *scenario) restartWithoutLedger(hosts []*host) {
	applyToEach(hosts, c.cutPowerWithoutRetention)
	applyToEach(hosts, (*host).startProcess)
	c.waitForWrites()
}

// n6 releases log by its own window, which the longer policy covers, before it learns of that policy.
func TestWindowThatGrowsWhileAMemberIsCutOffRecordsNoLoss(t *testing.T) {
	for name, changePrimary := range map[string]func(*scenario){"same primary": func(*scenario) {}, "switchover": (*scenario).switchOver} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.ownWindows = []topology.HistoryWindow{{Age: 3 * time.Second}} }, func(c *scenario) {
				c.writeHistory(128 << 10)
				first, isolated := c.n6.getNode().first, []*host{c.n1, c.n6}
				reconnect := c.partitionHosts(isolated, c.listOthers(isolated...)) // The deposed n1 goes on moving the window of n6.
				c.waitForNewTerm()
				c.waitForWrites()
				c.setPolicy("history_until_trim", "true")
				c.runFor(time.Second)
				changePrimary(c)
				c.runFor(3 * time.Second)
				c.require(c.n6.getNode().first > first, "n6 has released no log under its former windows")
				reconnect()
				c.runFor(15 * time.Second)
				c.requireCount("epoch: record_loss", 0)
			})
		})
	}
}

func TestLossOfACutOffMemberIsRecordedAfterAWindowHasGrown(t *testing.T) {
	ownWindows := map[string][]topology.HistoryWindow{"own window": {{Bytes: 64 << 10}}, "policy's window": nil}
	for name, windows := range ownWindows {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.ownWindows = windows }, func(c *scenario) {
				c.writeHistory(128 << 10)
				c.stopLoad() // Under load, n6 may have flushed no segment that the others can release.
				c.runFor(time.Second)
				c.n6.killProcess()
				c.isLoadEnabled = true
				c.writeHistory(128 << 10)
				c.waitFor("only n6 has its first segment", func() bool { return c.haveRunningNodesReleased(c.getCopy(c.n6).GetFirst().Position) })
				c.setPolicy("history_until_trim", "true")
				c.runFor(time.Second)
				c.requireCount("epoch: set_baseline", 1)
				c.n6.wipeDisk()
				c.restartWithoutLedger(c.listHosts(kindNode)[:5])
				c.n6.startProcess()
				c.waitForRecordedLoss()
				c.waitFor("the baseline has no report of n6", func() bool { return len(c.getNewest().Baseline.SilentCopies) == 0 })
			})
		})
	}
}

// No report of n6 survives, so only the baseline of its own window says that it had this log.
func TestLongerPolicyLeavesASilentMembersWindowItsLog(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.n6.killProcess()
		c.restartWithoutLedger(c.listHosts(kindNode)[:5])
		c.setPolicy("history_until_trim", "true")
		c.runFor(time.Second)
		c.requireCount("epoch: set_baseline", 1)
		c.n6.wipeDisk()
		c.switchOver()
		c.n6.startProcess()
		c.waitForRecordedLoss()
	})
}

// The first record was rightly released, after n4 had lost it with its disk and copied it again.
func TestEarlierDiskFaultExplainsNoLossOfOtherLog(t *testing.T) {
	expectFalseLoss := func(failure *violation) *violation {
		if failure == nil {
			t.Error("the check accepts the loss of released log")
		} else if strings.Contains(failure.Error(), "is recorded as lost, without a disk fault") {
			return nil
		}
		return failure
	}
	runFilteredScenario(t, keepHistory, func(c *scenario) {
		c.n4.wipeDisk()
		c.n4.startProcess()
		c.waitForWholeLog(c.n4, 0)
		c.setPolicy("history_bytes", "8KiB")
		c.writeHistory(128 << 10)
		c.runFor(time.Second)
		lost := c.findRecordRange(0)
		c.require(len(lost.Subtract(c.selectGone(lost, c.getNewest()))) == 0, "a member still has offset 0")
		c.checkRecordedLoss(c.getNewest(), topology.Change{Kind: topology.KindRecordLoss, Lost: lost})
	}, expectFalseLoss)
}
