package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// replaceCommitSet stops n6, writes log that only its hold keeps, and makes three members that lack that log
// the commit set. It returns them, and the other members that have the log.
func (c *scenario) replaceCommitSet() (incomplete, holders []*host) {
	holders = c.listHosts(kindNode)[:5]
	c.n6.killProcess()
	c.writeHistory(6 << 20) // Each new member takes 30 s for it.
	incomplete = []*host{c.startStandby("n7", 0), c.startStandby("n8", 0), c.startStandby("n9", 0)}
	for _, h := range incomplete {
		h.historyBytesPerSecond = 50 << 10
	}
	for _, h := range incomplete {
		c.waitFor(h.Name+" is active", func() bool { return isActive(c.findMember(h)) })
	}
	for _, h := range holders[1:] {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: h.Name, Key: "sync_eligible", Value: "false"})
	}
	c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: incomplete[0].Name})
	c.waitForNewTerm()
	c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "sync_eligible", Value: "false"})
	c.waitFor("n1 has left the commit set", func() bool { return !c.getNewest().IsInCommitSet(c.findMember(c.n1).ID) })
	c.runFor(300 * time.Millisecond)
	c.require(incomplete[0].getNode().first > c.getDisk(c.n6).durable.End().Position, "the primary has the log that n6 lacks")
	return incomplete, holders
}

func removeBandwidthLimit(h *host) { h.bytesPerSecond, h.historyBytesPerSecond = 0, 0 }

func keepOnlyHeldLog(p *parameters) { p.policy.History = topology.HistoryWindow{Bytes: 1} }

func TestLastCopyOfHeldLogIsNotRemoved(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, holders := c.replaceCommitSet()
		for _, h := range holders[1:] {
			c.require(c.tryRemoval(h), "%s cannot be removed, although n1 has the held log", h)
			c.waitForRemoval(h)
			c.runFor(200 * time.Millisecond)
		}
		c.require(!c.tryRemoval(c.n1), "n1 was removed with the last copy of the log that is held for n6")
		applyToEach(incomplete, removeBandwidthLimit)
		c.waitForCompletion(incomplete[0])
		c.require(c.tryRemoval(c.n1), "n1 cannot be removed, although the primary is complete")
		c.n6.startProcess()
		c.waitForCatchUp(c.n6)
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestHoldOutlastsAnOutageOfItsHolders(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, holders := c.replaceCommitSet()
		applyToEach(holders, (*host).killProcess)
		c.n6.startProcess()
		c.runFor(12 * time.Second)
		applyToEach(incomplete, removeBandwidthLimit)
		c.n4.startProcess()
		c.waitForCatchUp(c.n6)
		c.requireCount("epoch: drop_hold", 0)
	})
}

// Writes wait for n6, which needs log that the primary has yet to copy.
func TestHoldOutlastsAnOutageOfItsHoldersThatBlocksWrites(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, holders := c.replaceCommitSet()
		applyToEach(append(holders, incomplete[2]), (*host).killProcess)
		c.waitFor("writes are refused", func() bool { return !incomplete[0].getNode().getStatus().Primary.Writable })
		c.n6.startProcess()
		c.runFor(6 * time.Second)
		applyToEach(incomplete, removeBandwidthLimit)
		c.n4.startProcess()
		c.waitForCatchUp(c.n6)
		c.waitForWrites()
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestHeldLogIsDeliveredInOrderUnderAnIncompletePrimary(t *testing.T) {
	for name, injectFault := range map[string]func(c *scenario, holders []*host){
		"new term": func(c *scenario, _ []*host) {
			c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover})
			c.n6.bytesPerSecond = 200 << 10
			c.n6.startProcess()
			c.waitForNewTerm()
			c.runFor(time.Second)
		},
		"partition from the holders": func(c *scenario, holders []*host) {
			defer c.partitionHosts([]*host{c.n6}, holders)()
			c.n6.startProcess()
			c.runFor(5 * time.Second)
		},
		"outage of the holders": func(c *scenario, holders []*host) {
			applyToEach(holders, (*host).killProcess)
			c.n6.startProcess()
			c.runFor(12 * time.Second)
			awaited := c.findStandbyStatus(c.n6).AwaitedHolders
			c.require(len(awaited) == len(holders), "n6 waits for %v, expected all %d holders", awaited, len(holders))
			c.n4.startProcess()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, keepOnlyHeldLog, func(c *scenario) {
				incomplete, holders := c.replaceCommitSet()
				injectFault(c, holders)
				applyToEach(append(incomplete, c.n6), removeBandwidthLimit)
				c.waitForCatchUp(c.n6)
				c.requireCount("log was detached", 0)
			})
		})
	}
}

func TestStandbyThatWritesNeedSkipsTheLogOfSilentHolders(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, holders := c.replaceCommitSet()
		applyToEach(append(holders, incomplete[2]), (*host).killProcess)
		c.n6.startProcess()
		c.waitForWrites()
		applyToEach(incomplete, removeBandwidthLimit)
	})
}

func TestGapIsFilledBeforeTheTermHasSavedAnything(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, _ := c.replaceCommitSet()
		incomplete[0].killProcess()
		c.waitForNewTerm()
		c.n6.startProcess()
		c.waitForWrites()
		c.requireCount("log was detached", 0)
		applyToEach(incomplete, removeBandwidthLimit)
	})
}

// A restarted member reports no log after the saved position that it knows, and the new primary knows no later one.
// Here no node has stored that position; in production it is about a second old.
func TestHoldOutlastsARestartOfAllNodesUnderAnIncompletePrimary(t *testing.T) {
	configure := func(p *parameters) { keepOnlyHeldLog(p); p.stateStorageInterval = time.Hour }
	for name, stopsHolders := range map[string]bool{"attached holders": false, "holders that stop after their reports": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configure, func(c *scenario) {
				incomplete, holders := c.replaceCommitSet()
				applyToEach(slices.Concat(holders, incomplete), (*host).cutPower)
				applyToEach(incomplete, (*host).startProcess)
				c.waitForNewTerm()
				applyToEach(selectElements(incomplete, func(h *host) bool { return h != c.getPrimaryHost() }), (*host).killProcess)
				applyToEach(holders, (*host).startProcess)
				c.runFor(2 * time.Second)
				if stopsHolders {
					applyToEach(holders, (*host).killProcess)
				}
				c.n6.startProcess()
				c.runFor(2 * time.Second)
				applyToEach(incomplete, removeBandwidthLimit)
			})
		})
	}
}

// The new baseline calls the log before the windows absent, although n5 has yet to release it.
func TestWindowChangeKeepsNoLogForAMemberThatNeedsAResync(t *testing.T) {
	configure := func(p *parameters) { p.policy.MaxHoldBytes, p.policy.SegmentBytes = 128<<10, 32<<10 }
	runScenario(t, configure, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n5.Name, Key: "history", Value: "256KiB"})
		c.n6.killProcess()
		c.writeHistory(512 << 10)
		c.waitFor("n6 needs a resync", func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync })
		c.runFor(time.Second)
		heal := c.partitionHosts([]*host{c.n5}, append([]*host{c.n1}, c.witnesses...))
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "history_age", Value: "1s"})
		c.runFor(500 * time.Millisecond)
		heal()
		c.waitForCatchUp(c.n5)
		previousEnd := c.getNewestTimeline().getTip().End().Position
		c.writeHistory(512 << 10)
		c.runFor(12 * time.Second) // A handover waits for n6 during the first 10 s.
		first := c.n5.getNode().first
		c.require(first > previousEnd, "n5 has released no log after position %d, expected a start after %d", first, previousEnd)
	})
}

// The stored ledger precedes the damaged segment, so no account says that a member has an intact copy.
func TestHoldIncludesDamagedLogThatASilentMemberMayHave(t *testing.T) {
	configure := func(p *parameters) {
		keepOnlyHeldLog(p)
		p.policy.SegmentBytes, p.stateStorageInterval = 4<<10, 100*time.Millisecond
	}
	runScenario(t, configure, func(c *scenario) {
		waitForSnapshot := func() {
			previous := c.n1.getNode().core.GetIdentity().Retention
			c.waitFor("n1 has stored its ledger", func() bool { return c.n1.getNode().core.GetIdentity().Retention != previous })
		}
		waitForSnapshot()
		c.writeHistory(16 << 10)
		c.isLoadEnabled = false // All accounts of the next snapshot then end at one position.
		waitForSnapshot()
		c.isLoadEnabled = true
		c.n6.killProcess()
		held := c.getDisk(c.n6).durable.End().Position
		nodes := c.listHosts(kindNode)[:5]
		c.writeHistory(64 << 10)
		applyToEach(nodes, (*host).cutPower)
		var heals []func()
		for index := range nodes[1:] {
			heals = append(heals, c.partitionHosts(nodes[index:index+1], nodes[index+1:]))
		}
		applyToEach(nodes, (*host).startProcess)
		c.waitForNewTerm()
		primary := c.getPrimaryHost()
		for _, path := range c.getDisk(primary).listSegmentFiles() {
			if c.findSegmentRange(path).GetFirst().Position <= held+ids.Position(32<<10) {
				primary.flipBit(path, 8*100)
			}
		}
		n := primary.getNode()
		n.runStep(n.scrubLog)
		c.runFor(time.Second)
		c.require(n.first <= held, "the primary's log starts at position %d, expected at most %d", n.first, held)
		for _, heal := range heals {
			heal()
		}
		c.n6.startProcess()
		c.waitForWrites()
		c.waitForCatchUp(c.n6)
		c.requireCount("epoch: drop_hold", 0)
	})
}
