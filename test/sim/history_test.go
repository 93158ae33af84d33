package sim

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// giveLongWindow is a configure function under which n6 alone keeps log for an hour.
func giveLongWindow(p *parameters) { p.ownWindows = []topology.HistoryWindow{{Age: time.Hour}} }

// useArchiveWithRoom is useArchive on disks that do not fill.
func useArchiveWithRoom(p *parameters) {
	useArchive(p)
	p.diskBytes = 64 << 20
}

func (c *scenario) setPolicy(key, value string) {
	c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: key, Value: value})
}

func (c *scenario) startStandbyWithWindow(name string, window topology.HistoryWindow) *host {
	added := c.addHost(kindNode, name, 1)
	member := added.describeMember(true)
	member.History = &window
	added.startProcess()
	c.commitChange(topology.Change{Kind: topology.KindAddStandby, Member: member})
	return added
}

// waitForWholeLog waits until the disk of h has all that is saved now, from position first on.
func (c *scenario) waitForWholeLog(h *host, first ids.Position) {
	expected := ids.RangeSet{{First: ids.Point{Position: first}, End: c.getNewestTimeline().getTip().End()}}
	c.waitUntil(checkScenario, 30*time.Second, 10*time.Millisecond, func() string {
		if lacked := c.findRecords(expected.Subtract(c.getCopy(h))); lacked != nil {
			return h.label + " lacks log that its window covers"
		}
		return ""
	})
}

// findRefusal returns why h refuses a read of offset from its own disk, or nil.
func (c *scenario) findRefusal(h *host, offset ids.Offset) *wire.Error {
	n := h.getNode()
	_, refusal := reads.NewCursor(n.log, new(n.core.GetReadView(n.readClock())), wire.ReadRequest{From: &offset})
	return refusal
}

func TestRetiringMembersLeaveTheWindowItsCopies(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5, c.n6}, c.removeStandby)
		c.writeHistory(1 << 20)
		added, retired := []*host{c.addHost(kindNode, "n7", 0), c.addHost(kindNode, "n8", 0)}, []*host{c.sync1, c.sync2}
		for _, h := range added {
			h.bytesPerSecond = 40 << 10
			h.startProcess()
			c.addStandby(h)
		}
		c.runFor(minReachableAge + time.Second)
		for _, h := range retired {
			c.require(c.tryRemoval(h), "the removal of %s is refused", h)
			c.runFor(200 * time.Millisecond) // Each epoch voids the earlier reports.
		}
		c.require(added[0].getNode().first > 0 && added[1].getNode().first > 0, "the backfill ended before the removals")
		c.waitFor("both have left", func() bool { return c.findMember(retired[0]) == nil && c.findMember(retired[1]) == nil })
		c.require(added[0].getNode().first == 0 && added[1].getNode().first == 0, "both have left, and the first record has fewer than 3 copies")
		applyToEach(added, removeBandwidthLimit)
	})
}

func TestDeadMemberIsRemovedAtOnceWhileOthersBackfill(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5}, c.removeStandby)
		c.writeHistory(256 << 10)
		c.n6.cutPower()
		c.require(c.tryRemoval(c.n6) && c.findMember(c.n6) == nil, "n6 is still a member")
	})
}

func TestResyncKeepsWhatTheMembersOwnWindowCovers(t *testing.T) {
	for name, configure := range map[string]func(*parameters){"on the nodes": func(*parameters) {}, "in the archive": useArchiveWithRoom} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { configure(p); giveLongWindow(p) }, func(c *scenario) {
				c.n6.killProcess()
				c.writeHistory(256 << 10)
				c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
				c.runFor(3 * time.Second)
				c.n6.startProcess()
				c.waitForWholeLog(c.n6, 0)
			})
		})
	}
}

func TestLogIsKeptForTheWindowOfAMemberThatBackfills(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.History.Bytes = 512 << 10 }, func(c *scenario) {
		c.writeHistory(768 << 10)
		added := c.startStandbyWithWindow("n7", topology.HistoryWindow{Age: time.Hour})
		added.bytesPerSecond = 100 << 10
		c.runFor(100 * time.Millisecond)
		first := c.n1.getNode().first
		c.writeHistory(512 << 10)
		added.bytesPerSecond = 0
		c.waitForWholeLog(added, first)
	})
}

func TestLongWindowIsBackfilledUnderMaxHoldBytes(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.MaxHoldBytes = 128 << 10 }, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "history", Value: "1h"})
		c.runFor(100 * time.Millisecond)
		first := c.n1.getNode().first
		c.maxRecordBytes = 2000
		c.saveBytes(512 << 10)
		c.maxRecordBytes = 200
		c.waitForWholeLog(c.startStandbyWithWindow("n7", topology.HistoryWindow{Age: time.Hour}), first)
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestLongerWindowIsOwedLogThatItsMemberHasJustReleased(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.maxRecordBytes = 2000
		c.n5.pauseProcess()
		c.saveBytes(64 << 10)
		c.n4.process.sockets[0].peer.stalledUntil = c.now + 2*time.Second // Its reports wait, and its limits arrive.
		c.n5.resumeProcess()
		c.n6.cutPower()
		c.runFor(time.Second)
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n4.Name, Key: "history", Value: "1h"})
		c.runFor(100 * time.Millisecond)
		first := c.n1.getNode().first
		c.n6.startProcess()
		c.waitForWholeLog(c.n4, first)
	})
}

func TestLossOfALongWindowAtMaxHoldBytesIsRecorded(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.MaxHoldBytes = 1 << 20 }, func(c *scenario) {
		c.n6.killProcess()
		c.writeHistory(2 << 20)
		c.require(c.findMember(c.n6).State == topology.StateNeedsResync && len(c.ledger.lost) > 0, "the window of n6 has lost nothing")
		c.n6.startProcess()
		c.waitUntil(checkScenario, 30*time.Second, 100*time.Millisecond, c.findUnrecordedLoss)
	})
}

func TestOnlyMemberWithALongWindowStaysWhileShortWindowsHaveItsLog(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.History.Bytes = 256 << 10 }, func(c *scenario) {
		c.require(c.n1.getNode().first == 0, "n1 has released log")
		c.require(!c.tryRemoval(c.n6), "n6 was removed, and nobody keeps its log for as long")
	})
}

func TestSilentMemberStaysWithTheOnlyCopyOfALongerWindow(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.History.Bytes = 64 << 10 }, func(c *scenario) {
		first := c.getDisk(c.n6).stored[0].First
		c.n6.killProcess()
		c.writeHistory(256 << 10)
		c.setPolicy("history_bytes", "16MiB")
		c.runFor(300 * time.Millisecond)
		c.require(c.n1.getNode().first > first.Position, "n1 has all that n6 has")
		c.require(!c.tryRemoval(c.n6), "n6 was removed with the last copy of the first records")
		refusal := c.findRefusal(c.n1, first.Offset)
		c.require(refusal != nil && refusal.Code == wire.CodeUnavailable, "n1 answers %v for a record that only n6 has", refusal)
		c.require(len(c.n1.getNode().getStatus().Primary.Unavailable) > 0, "the primary reports no log as unavailable")
		c.n6.startProcess()
		c.waitForWholeLog(c.n1, first.Position)
	})
}

func TestArchiveExpiresNothingThatAnIncompletePrimarysWindowCovers(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchiveWithRoom(p); keepHistory(p) }, func(c *scenario) {
		c.writeHistory(1 << 20)
		added := c.addHost(kindNode, "n7", 0)
		added.historyBytesPerSecond, c.store.unreachable[added] = 40<<10, true // It would copy from the archive at once.
		added.startProcess()
		c.addStandby(added)
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: added.Name})
		c.waitForNewTerm()
		c.runFor(2 * time.Second)
		c.require(c.getPrimaryHost() == added && added.getNode().first > 0, "n7 does not lead, or is complete")
		c.requireCount("archived segment expired", 0)
		removeBandwidthLimit(added)
	})
}

func TestNodeWithAShortWindowNamesTheHolderOfOlderLog(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(64 << 10)
		refusal := c.findRefusal(c.n4, 0)
		c.require(refusal != nil && refusal.Code == wire.CodeUnavailable && strings.Contains(refusal.Message, "n6"), "n4 answers %v", refusal)
		c.n6.killProcess()
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.schedule(time.Second, c.n6.startProcess)
		for end := c.now + 2*time.Second; c.now < end; c.runFor(time.Millisecond) {
			for _, h := range selectElements([]*host{c.n1, c.n4, c.n6}, (*host).isRunning) {
				refusal := c.findRefusal(h, 0)
				c.require(refusal == nil || refusal.Code != wire.CodeReleased, "%s answers %v while n6 joins again", h, refusal)
			}
		}
	})
}

func TestFollowerOfAnIdleLogOutlastsTheReleaseOfItsMarkers(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveWithRoom(p)
		keepOnlyHeldLog(p)
		p.policy.Archive.Interval = 5 * time.Second // It ends the segment after the marker of the next term.
	}
	runScenario(t, configure, func(c *scenario) {
		c.stopLoad()
		for c.getNewestTimeline().getTip().RecordCount == 0 { // A checkpoint follows a full segment at once.
			c.waitForOutcome(c.writers[0].submitCall(false))
			c.runFor(50 * time.Millisecond)
		}
		c.waitForCatchUp(c.n4)
		n, offset := c.n4.getNode(), c.getNewestTimeline().getSavedOffset()
		r := &reader{sim: c.logSimulation, node: n, next: offset, buffer: make([]byte, 1<<20)}
		view := n.core.GetReadView(n.readClock())
		r.cursor, _ = reads.NewCursor(n.log, &view, wire.ReadRequest{From: &offset, Follow: true})
		c.require(r.cursor != nil && r.cursor.Seek(&view) == nil, "n4 refuses offset %d", offset)
		position := n.tip.End().Position
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover})
		c.waitFor("n4 has released the marker", func() bool { return n.first > position })
		c.submitProbeCall()
		c.waitFor("n4 has the record", func() bool { return n.saved.End().Offset > offset })
		for r.cursor != nil && r.cursor.HasRecords(new(n.core.GetReadView(n.readClock()))) {
			r.readMessage()
		}
		c.require(r.next > offset, "n4 did not deliver offset %d", offset)
		c.isLoadEnabled = true
	})
}

func TestStandbyWhoseHoldIsInAFailedArchiveReturnsAndSavesWrites(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveWithRoom(p)
		p.policy.MaxHoldBytes, p.policy.Archive.Age = 512<<10, 0
	}
	runScenario(t, configure, func(c *scenario) {
		c.maxRecordBytes = 2000
		c.n6.pauseProcess()
		end := c.getDisk(c.n6).durable.End().Position
		c.saveBytes(640 << 10)
		c.runFor(4 * time.Second)
		c.require(c.n1.getNode().first > end, "the nodes still keep the hold of n6")
		c.maxRecordBytes, c.store.fault, c.store.faultyUntil = 200, errors.New("connection refused"), time.Hour
		applyToEach([]*host{c.sync2, c.n4, c.n5}, (*host).killProcess)
		c.n6.resumeProcess()
		c.waitForCatchUp(c.n6)
		c.waitForWrites()
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestStandbyThatDiesRightAfterItReconnectsIsLeftToTheArchive(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.n6.killProcess()
		c.waitFor("n6 is disconnected", func() bool { return !c.findStandbyStatus(c.n6).Connected })
		c.store.unreachable[c.n6] = true
		c.n6.startProcess()
		c.waitFor("n6 is connected", func() bool { return c.findStandbyStatus(c.n6).Connected })
		c.runFor(200 * time.Millisecond)
		c.n6.cutPower()
		c.maxRecordBytes = 2000
		c.saveBytes(512 << 10)
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestConnectedStandbyWithAHungDiskIsLeftToTheArchive(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveWithRoom(p)
		p.policy.MaxHoldBytes, p.policy.SegmentBytes, p.creditBytes = 2<<20, 128<<10, 256<<10
	}
	runScenario(t, configure, func(c *scenario) {
		c.n6.disk.hungUntil = time.Hour
		c.writeHistory(4 << 20)
		c.require(c.findStandbyStatus(c.n6).Connected && c.n1.getNode().first > 2<<20, "n6 is not connected, or n1 keeps the log from position %d", c.n1.getNode().first)
		c.n6.disk.hungUntil = 0
		c.waitForCatchUp(c.n6)
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestNodesKeepTheHoldOfAStandbyThatCannotReadTheArchive(t *testing.T) {
	runScenario(t, useArchiveWithRoom, func(c *scenario) {
		added := c.addHost(kindNode, "n7", 1)
		c.store.unreachable[added] = true
		added.startProcess()
		c.addStandby(added)
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		end := added.getNode().tip.End().Position
		added.killProcess()
		c.writeHistory(128 << 10)
		c.runFor(time.Second)
		c.require(c.n1.getNode().first <= end, "n1 has left the log from position %d to the archive", end)
	})
}

func TestRetiringMemberThatDiesStaysWhileNoReachableMemberHasItsLog(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		incomplete, holders := c.replaceCommitSet()
		for _, h := range holders[:3] {
			if c.require(c.tryRemoval(h), "the removal of %s is refused", h); h != holders[2] {
				c.waitForRemoval(h)
			}
			c.runFor(200 * time.Millisecond)
		}
		retiring := holders[2]
		c.runFor(time.Second) // A verification alone would have ended.
		c.require(c.findMember(retiring) != nil, "%s has left the window with two copies", retiring)
		applyToEach(holders[2:], (*host).killProcess)
		c.runFor(11 * time.Second)
		c.require(c.findMember(retiring) != nil, "%s has left, and no reachable member has the first records", retiring)
		applyToEach(incomplete, removeBandwidthLimit)
	})
}

// The only other member has just entered the commit set, lacks the history, and restarts when the primary's disk is destroyed.
func TestLossIsRecordedByAMemberThatHadJustEnteredTheCommitSet(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.setPolicy("sync_standbys", "1")
		applyToEach([]*host{c.n4, c.n5, c.n6}, c.removeStandby)
		c.waitFor("the commit set has two members", func() bool { return len(c.getNewest().CommitSet) == 2 })
		replaced := c.getMemberHost(c.getNewest().CommitSet[1].Member)
		c.removeStandby(c.getMemberHost(c.findMember(c.sync1).ID + c.findMember(c.sync2).ID - c.findMember(replaced).ID))
		c.writeHistory(2 << 20)
		added := c.addHost(kindNode, "n7", 0)
		added.bytesPerSecond = 200 << 10
		added.startProcess()
		c.addStandby(added)
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		c.runFor(500 * time.Millisecond)
		added.getNode().requestDelays = map[replication.DiskRequestKind]time.Duration{replication.DiskStoreIdentity: 50 * time.Millisecond}
		replaced.wipeDisk()
		c.waitFor("n7 is in the commit set", func() bool { return c.isInCommitSet(added) })
		added.cutPower()
		c.n1.wipeDisk()
		c.requireCount("covered log lost its last copy", 1)
		applyToEach([]*host{added, replaced, c.n1}, (*host).startProcess)
		c.waitFor("the loss is recorded", func() bool { return len(c.getNewest().Losses) > 0 })
	})
}

// Only one random run in a hundred gives up a last copy on request.
func TestLastCopyIsGivenUpOnRequest(t *testing.T) {
	runScenario(t, giveLongWindow, func(c *scenario) {
		c.writeHistory(256 << 10)
		c.runFor(2 * time.Second)
		c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindSetMember, Name: c.n6.Name, Key: "history", Value: "default", AllowHistoryLoss: true}))
		c.requireCount("last copy was given up on request", 1)
		c.require(len(c.getNewest().Losses) > 0, "the loss is not recorded")
	})
}
