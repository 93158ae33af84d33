package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// cutPowerWithoutRetention leaves a disk that has neither a ledger nor the age of the log.
func (c *scenario) cutPowerWithoutRetention(h *host) { c.cutPowerWithRetention(h, nil) }

func (c *scenario) cutPowerWithRetention(h *host, stored *history.Stored) {
	identity, disk := h.getNode().core.GetIdentity(), h.getNode().disk
	identity.Retention = stored
	h.cutPower()
	h.disk.memory.SetFault(nil)
	c.require(disk.Identities.StoreIdentity(disk.Log.GetID(), identity) == nil, "cannot store the identity of %s", h)
}

func (c *scenario) waitForRecordedLoss() {
	c.requireCount("covered log lost its last copy", 1)
	c.waitUntil(checkScenario, 20*time.Second, 100*time.Millisecond, c.findUnrecordedLoss)
}

func TestLossIsRecordedAlthoughNoDiskHasALedger(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(256 << 10)
		applyToEach(c.listHosts(kindNode), c.cutPowerWithoutRetention)
		c.n6.wipeDisk()
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.waitForRecordedLoss()
	})
}

func TestLogThatWasReleasedBeforeALongerWindowIsNoLoss(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.writeHistory(256 << 10)
		c.setPolicy("history_until_trim", "true")
		c.runFor(time.Second)
		c.requireCount("epoch: set_baseline", 1)
		applyToEach(c.listHosts(kindNode), c.cutPowerWithoutRetention)
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.runFor(5 * time.Second)
		c.require(c.n1.getNode().first > 0, "no log was released")
		c.requireCount("epoch: record_loss", 0)
	})
}

func TestLossIsRecordedForAWindowThatItsOnlyHolderNeverKnew(t *testing.T) {
	for name, isPrimaryLost := range map[string]bool{"same primary": false, "primary dies when the holder has returned": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.policy.History.Bytes = 64 << 10 }, func(c *scenario) {
				c.n6.killProcess()
				c.writeHistory(256 << 10)
				c.setPolicy("history_bytes", "16MiB")
				c.runFor(time.Second)
				c.n6.wipeDisk()
				if c.n6.startProcess(); isPrimaryLost {
					c.delayProposals(topology.KindSetBaseline, time.Hour)
					c.waitForCatchUp(c.n6)
					c.n1.killProcess()
					c.waitForNewTerm()
					c.delayControl = nil
					c.n1.startProcess()
				}
				c.waitForRecordedLoss()
			})
		})
	}
}

// The restarted primary first knows of no saved log, and passes on the accounts that it has inherited.
func TestAccountOfASilentMemberSurvivesRestartsOfThePrimary(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.History.Bytes, p.stateStorageInterval = 64<<10, time.Hour }, func(c *scenario) {
		first := c.getDisk(c.n6).stored[0].First
		c.n6.killProcess()
		c.writeHistory(256 << 10)
		c.setPolicy("history_bytes", "16MiB")
		for range 2 {
			c.runFor(time.Second)
			applyToEach(c.listHosts(kindNode)[:5], (*host).cutPower)
			applyToEach(c.listHosts(kindNode)[:5], (*host).startProcess)
			c.waitForWrites()
		}
		c.runFor(time.Second)
		refusal := c.findRefusal(c.n1, first.Offset)
		c.require(refusal != nil && refusal.Code == wire.CodeUnavailable, "n1 answers %v for a record that only n6 has", refusal)
	})
}

func TestLogOfAReturningMemberIsNotReleasedBeforeItReports(t *testing.T) {
	runScenario(t, func(p *parameters) { p.ownWindows = []topology.HistoryWindow{{UntilTrim: true}} }, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.n6.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: c.n6.Name, AllowHistoryLoss: true})
		c.runFor(time.Second)
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.runFor(5 * time.Second)
		for _, h := range []*host{c.n1, c.n4} {
			view := h.getNode().core.GetReadView(h.getNode().readClock())
			c.require(!view.IsReleased(0), "%s calls offset 0 released, which n6 has", h)
		}
		c.n6.startProcess()
		c.waitForCompletion(c.n6)
		c.requireRecord(c.n6, 0)
	})
}

func TestSecondLossOfRestoredLogIsRecorded(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(256 << 10)
		c.n6.saveImage()
		c.n6.wipeDisk()
		c.n6.startProcess()
		c.waitForRecordedLoss()
		c.n6.restoreImage(0)
		c.n6.startProcess()
		c.waitForCompletion(c.n6)
		c.requireRecord(c.n6, 0)
		c.runFor(time.Second)
		lossCount := len(c.getNewest().Losses)
		c.n6.wipeDisk()
		c.n6.startProcess()
		c.waitFor("the second loss is recorded", func() bool { return len(c.getNewest().Losses) > lossCount })
		c.require(c.getNewest().Losses[lossCount].Ranges.GetFirst().Offset == 0, "the second loss omits offset 0: %+v", c.getNewest().Losses)
	})
}

// Every node restarts with the metadata that it had minutes ago, as if no later write of that file had succeeded.
func TestStaleAgesRecordNoLoss(t *testing.T) {
	window := topology.HistoryWindow{Age: 150 * time.Second}
	runScenario(t, func(p *parameters) { p.ownWindows = []topology.HistoryWindow{window} }, func(c *scenario) {
		stale := map[*host]*history.Stored{}
		applyToEach(c.listHosts(kindNode), func(h *host) { stale[h] = h.getNode().core.GetIdentity().Retention })
		c.stopLoad()
		c.runFor(window.Age + 10*time.Second)
		applyToEach(c.listHosts(kindNode), func(h *host) { c.cutPowerWithRetention(h, stale[h]) })
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.runFor(window.Age)
		c.requireCount("epoch: record_loss", 0)
	})
}

func TestRemovalOfAStoppedSoleHolderRecordsItsLoss(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.n6.killProcess()
		c.runFor(4 * time.Second)
		gone := c.getCopy(c.n6)
		c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindRemoveStandby, Name: c.n6.Name, AllowHistoryLoss: true}))
		c.waitForRemoval(c.n6)
		gone = c.selectGone(gone, c.getNewest())
		c.require(c.findRecords(gone) != nil, "n6 had no last copy")
		unrecorded := gone.Subtract(c.getNewest().GetLostRanges())
		c.require(c.findRecords(unrecorded) == nil, "%+v has lost its last copy, and no loss is recorded", unrecorded)
	})
}

// n6 rejoins with log that the others have released, and is removed again within minReachableAge, before n5 can copy that log.
func TestPermittedRemovalOfARejoinedMemberExplainsTheLossOfItsLog(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.writeHistory(128 << 10)
		c.removeStandby(c.n6)
		c.waitForRemoval(c.n6)
		c.setPolicy("history_bytes", "8KiB")
		c.writeHistory(128 << 10)
		first := c.findRecordRange(0)
		c.waitFor("every member has released offset 0", func() bool { return len(first.Subtract(c.selectGone(first, c.getNewest()))) == 0 })
		c.setOwnWindow(c.n5, "until_trim")
		c.runFor(time.Second)
		c.n5.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.waitFor("the baseline includes offset 0", func() bool { return len(first.Intersect(c.getNewest().Baseline.Absent)) == 0 })
		c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: c.n6.Name, AllowHistoryLoss: true})
		c.waitForRemoval(c.n6)
		c.n5.startProcess()
		c.waitFor("the loss of offset 0 is recorded", func() bool { return len(first.Subtract(c.getNewest().GetLostRanges())) == 0 })
	})
}
