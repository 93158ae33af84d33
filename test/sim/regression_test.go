package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// Random seeds found these cases. A seed stops replaying when the code changes,
// so they are scripted.

func TestOnlySynchronousStandbyCopiesTheLogAfterLosingItsDisk(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		c.require(c.n1.getNode().first > 0, "no log has been released")
		c.sync1.wipeDisk()
		c.sync1.startProcess()
		c.waitForWrites()
	})
}

func TestRetiringStandbyReentersAfterARestart(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).cutPower)
		c.removeStandby(c.sync1)
		c.sync1.killProcess()
		c.sync1.startProcess()
		c.waitForWrites()
	})
}

func TestStandbyJoinsAPrimaryThatCannotSaveItsStartMarker(t *testing.T) {
	runScenario(t, forbidRemoteSync, func(c *scenario) {
		c.n1.killProcess()
		c.waitForNewTerm()
		added := c.addHost(kindNode, "n7", 0)
		added.startProcess()
		c.addStandby(added)
		c.waitForWrites()
	})
}

// dropRedundantCopies leaves a node's segments with the only copy of its log, so
// that a bit that flips there is damage.
func (c *scenario) dropRedundantCopies(target *host) {
	c.waitFor("the segments have all log, and no flush is in progress", func() bool {
		state := target.getNode().log.GetState()
		return state.Stored == state.End && !target.getNode().isInsideFlush
	})
	_, err := target.getNode().log.Digest(0, 0) // It completes the segments first.
	c.require(err == nil, "digest: %v", err)
	target.flipBit(dataDirectory+"/log/doublewrite", 0)
	for offset := int64(0); offset < c.journalBytes; offset += vfs.MinBlockSize {
		target.flipBit(dataDirectory+"/log/journal", 8*offset)
	}
}

func TestPrimaryWithDamageInItsOnlyCopyIsDeposed(t *testing.T) {
	configure := func(p *parameters) {
		forbidRemoteSync(p)
		p.cacheBytes, p.scrubInterval, p.policy.SegmentBytes = 1, 100*time.Millisecond, 1<<20
	}
	runScenario(t, configure, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		heal := c.partitionHosts([]*host{c.n1}, c.listHosts(kindNode))
		unsaved := c.n1.getNode().tip.End().Position
		c.writers[0].submitCall(false)
		c.runFor(100 * time.Millisecond)
		c.dropRedundantCopies(c.n1)
		c.n1.flipBit(c.getDisk(c.n1).listSegmentFiles()[0], 8*int64(unsaved))
		c.runFor(4 * time.Second) // The links time out; the batch that is in flight is then lost.
		for _, open := range slices.Concat(c.sync1.process.sockets, c.sync2.process.sockets) {
			open.inbox = nil
		}
		heal()
		c.isLoadEnabled = true
		c.waitForWrites()
		c.requireCount("epoch: failover", 1)
	})
}

func TestDamageInReleasedHistoryDisablesNoNode(t *testing.T) {
	runScenario(t, func(p *parameters) { p.cacheBytes, p.scrubInterval = 1, 100*time.Millisecond }, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.sync1.Name, Key: "history", Value: "until_trim"})
		c.runFor(3 * time.Second)
		c.sync1.flipBit(c.getDisk(c.sync1).listSegmentFiles()[0], 8*100)
		c.waitFor("the damage is reported", func() bool { return c.sync1.getNode().getStatus().HasDamagedHistory })
		c.n1.killProcess()
		c.waitForWrites()
		c.require(c.getPrimaryHost() == c.sync1, "%s is the primary, expected the first successor", c.getPrimaryHost())
		added := c.addHost(kindNode, "n7", 0)
		added.startProcess()
		c.addStandby(added)
		c.waitForCatchUp(added)
	})
}

// The start of a term is in the stored state, in its marker and in each later
// checkpoint. Without all three, the term seems to start at a later batch, and so
// to diverge from the primary's.
func TestStandbyWhoseDamageHidesATermStartQuarantinesItsLog(t *testing.T) {
	configure := func(p *parameters) {
		keepHistory(p)
		p.stateStorageInterval = time.Hour
	}
	runScenario(t, configure, func(c *scenario) {
		c.hideTermStart()
		c.waitForCatchUp(c.n4)
		c.require(c.n4.getNode().countQuarantines() == 1, "n4 has %d quarantines, expected 1", c.n4.getNode().countQuarantines())
	})
}

func TestDelayedQueryOfAnEmptyWitnessTakesNoVoteFromItsSuccessor(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		wiped := c.listOtherWitnesses(c.waitForWitnessLeader(c.witnesses...))[0]
		c.delayControl = func(path route, _ *wire.Control) time.Duration {
			if path.from == wiped {
				return 3 * time.Second
			}
			return 0
		}
		wiped.wipeDisk()
		wiped.startProcess()
		c.runFor(500 * time.Millisecond)
		wiped.killProcess()
		c.delayControl = nil
		wiped.startProcess()
		c.runFor(5 * time.Second)
		c.requireCount("epoch: readmit_witness", 1)
	})
}

func TestStandbyThatIsAppointedDuringADiscardFinishesItFirst(t *testing.T) {
	configure := func(p *parameters) {
		forbidRemoteSync(p) // A replacement for the second successor would be appointed in its place.
		p.failureTimeout = 10 * time.Second
	}
	runScenario(t, configure, func(c *scenario) {
		heal, node := c.cutRoutes([]*host{c.n1}, []*host{c.sync1}), c.sync2.getNode()
		c.runFor(5 * time.Millisecond)
		c.writers[0].submitCall(false)
		c.waitFor("only the second successor has a tail", func() bool { return node.durable.End().Offset > c.sync1.getNode().tip.End().Offset })
		shared := c.sync1.getNode().tip.End()
		c.n1.killProcess()
		c.waitForNewTerm()
		c.waitFor("its discard has started", func() bool { return node.isWriting && node.getStatus().Report.End == shared })
		c.require(node.tip.End() != shared, "it reported the end of the shared log only after the discard")
		c.sync2.disk.hungUntil = c.now + time.Second
		c.sync1.killProcess()
		c.waitForNewTerm()
		c.require(c.getPrimaryHost() == c.sync2 && node.tip.End() != shared, "%s is the primary, or the discard is over", c.getPrimaryHost())
		heal()
	})
}

func TestStandbyThatIsCutOffMeasuresNoWindowInBytes(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: "n6", Key: "history", Value: "until_trim"})
		c.saveBytes(64 << 10)
		heal := c.partitionHosts([]*host{c.n6}, c.listHosts(kindNode))
		storedBytes := c.n6.getNode().tip.End().Position - c.n6.getNode().first
		c.saveBytes(64 << 10)
		c.runFor(time.Second)
		change := topology.Change{Kind: topology.KindSetMember, Name: "n6", Key: "history", Value: fmt.Sprintf("%dB", storedBytes+16<<10)}
		c.require(len(c.getNewest().FindHistoryLoss(c.attachCopies(change))) > 0, "a window of %s seems to release nothing", change.Value)
		heal()
	})
}

// An override reuses positions, so an earlier hold would claim log that its member lacks.
func TestOverrideEndsTheStoredHolds(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		lost := c.listSite(0)
		heal := c.partitionHosts(lost, []*host{c.n4, c.n5, c.n6})
		fork := c.n1.getNode().tip.End().Position
		isAfterFork := func(account wire.Account) bool { return account.End > fork }
		hasStaleHold := func() bool {
			ledger := c.n1.getNode().core.GetIdentity().Retention.Ledger
			return ledger != nil && slices.ContainsFunc(ledger.Accounts, isAfterFork)
		}
		c.waitFor("n1 stores a hold that no remote log reaches", hasStaleHold)
		c.runFor(100 * time.Millisecond)
		applyToEach(lost, (*host).cutPower)
		heal()
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitForWrites()
		c.n1.startProcess()
		c.require(hasStaleHold(), "n1 has not loaded its holds")
		c.waitFor("n1 knows of the override", func() bool { return c.n1.getNode().configuration.ForcedTerm > 0 })
		c.require(!hasStaleHold(), "n1 keeps the holds %+v after a fork at position %d", c.n1.getNode().core.GetIdentity().Retention.Ledger, fork)
	})
}

func TestPrimaryWithDamageAcrossItsSavedPositionIsDeposed(t *testing.T) {
	configure := func(p *parameters) {
		forbidRemoteSync(p)
		p.cacheBytes, p.scrubInterval, p.policy.SegmentBytes = 1, 100*time.Millisecond, 1<<20
		p.restartsProcesses, p.maxFaultDuration = true, time.Second // The deposed primary exits, since damage hides where to truncate.
	}
	runScenario(t, configure, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		heal := c.partitionHosts([]*host{c.n1}, c.listHosts(kindNode))
		saved := c.n1.getNode().tip
		c.writers[0].submitCall(false)
		c.runFor(100 * time.Millisecond)
		c.dropRedundantCopies(c.n1)
		for _, position := range []ids.Position{saved.Start.Position, saved.End().Position} {
			c.n1.flipBit(c.getDisk(c.n1).listSegmentFiles()[0], 8*int64(position))
		}
		c.runFor(5 * time.Second)
		c.requireCount("epoch: failover", 1)
		heal()
		c.isLoadEnabled = true
	})
}

func TestNoMemberWaitsForHistoryThatIsDamagedOnItsOnlyHolder(t *testing.T) {
	runScenario(t, func(p *parameters) { p.cacheBytes, p.scrubInterval = 1, 100*time.Millisecond }, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n4.Name, Key: "history", Value: "until_trim"})
		c.runFor(3 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "segment_bytes", Value: "1MiB"})
		c.runFor(2 * time.Second) // The others then have only the last segment.
		paths := c.getDisk(c.n4).listSegmentFiles()
		c.n4.flipBit(paths[len(paths)-2], 8*100)
		c.waitFor("the damage is reported", func() bool { return c.n4.getNode().getStatus().HasDamagedHistory })
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n5.Name, Key: "history", Value: "until_trim"})
		c.runFor(time.Second)
		c.waitForCompletion(c.n5)
	})
}

func TestStandbyMeasuresAWindowFromLogThatMayBeSavedAlready(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); forbidRemoteSync(p) }, func(c *scenario) {
		c.sync2.pauseProcess()
		c.runFor(300 * time.Millisecond)
		c.isLoadEnabled = false
		c.runFor(100 * time.Millisecond)
		node := c.sync1.getNode()
		storedBytes, span := int64(node.tip.End().Position), node.getStatus().Copy.Span
		c.require(node.tip != node.saved && span.Bytes >= storedBytes, "the span is %d bytes, expected the %d that it stores", span.Bytes, storedBytes)
		c.sync2.resumeProcess()
	})
}

func TestRetiringMemberStaysUntilThePrimaryHasItsHistory(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.writeHistory(1 << 20)
		added := c.addHost(kindNode, "n7", 0)
		added.historyBytesPerSecond = 50 << 10
		added.startProcess()
		c.addStandby(added)
		c.waitFor("n7 has joined", func() bool { return c.findMember(added).State == topology.StateActive })
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: added.Name})
		c.waitFor("n7 is the primary", func() bool { return c.getPrimaryHost() == added })
		c.runFor(500 * time.Millisecond) // Each epoch voids the earlier reports.
		retired := c.getMemberHost(c.getNewest().CommitSet[1].Member)
		c.require(added.getNode().first > 0 && c.tryRemoval(retired), "n7 is complete, or %s cannot be retired", retired)
		c.waitFor("it is removed", func() bool { return c.findMember(retired) == nil })
		c.require(added.getNode().first == 0, "%s left while the log of n7 starts at position %d", retired, added.getNode().first)
	})
}
