package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *scenario) startStandby(name string, site int) *host {
	added := c.addHost(kindNode, name, site)
	added.startProcess()
	c.addStandby(added)
	return added
}

func (c *scenario) waitForCompletion(h *host) {
	c.waitForCatchUp(h)
	c.waitUntil(checkScenario, 20*time.Second, 10*time.Millisecond, func() string {
		if status := h.getNode().getStatus().Backfill; !status.IsComplete {
			return fmt.Sprintf("%s is not complete: %+v", h, status)
		}
		return ""
	})
}

// writeHistory saves at least byteCount in large records, and returns the size of the log.
func (c *scenario) writeHistory(byteCount int64) int {
	recordBytes := c.maxRecordBytes
	c.maxRecordBytes = 8 << 10
	c.saveBytes(byteCount)
	c.maxRecordBytes = recordBytes
	c.runFor(300 * time.Millisecond)
	return int(c.getNewestTimeline().getTip().End().Position)
}

// tryRemoval asks, as an operator's command does, and reports whether the guard agrees.
func (c *scenario) tryRemoval(h *host) bool {
	submitted := c.submitChange(c.waitForWitnessLeader(c.witnesses...), c.attachCopies(topology.Change{Kind: topology.KindRemoveStandby, Name: h.Name}))
	c.waitFor("the removal is answered", func() bool { return submitted.isAnswered })
	return submitted.isCommitted
}

func (c *scenario) countRemoteBytes(hosts ...*host) (byteCount int) {
	for _, h := range hosts {
		for source, fetchedBytes := range h.fetchedBytes {
			if source.site != h.site {
				byteCount += fetchedBytes
			}
		}
	}
	return byteCount
}

func TestNewStandbyIsCurrentBeforeItCopiesHistoryFromItsSite(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		logBytes := c.writeHistory(2 << 20)
		added, startedAt := c.startStandby("n7", 1), c.now
		added.bytesPerSecond = 100 << 10
		c.waitForCatchUp(added)
		n := added.getNode()
		c.require(c.now-startedAt < 2*time.Second && int(n.first) > logBytes/2, "n7 is current after %v, from position %d of %d", c.now-startedAt, n.first, logBytes)

		c.runFor(300 * time.Millisecond)
		view := n.core.GetReadView(n.readClock())
		forwards := view.ListForwards(0)
		c.require(view.FirstOffset == 0 && len(forwards) > 0 && c.findHost(forwards[0].Holder.Name).site == 1, "n7 offers offset %d, and forwards to %+v", view.FirstOffset, forwards)
		added.bytesPerSecond = 0
		c.waitForCompletion(added)
		c.require(n.first == 0 && added.fetchedBytes[c.n4] > 0 && added.fetchedBytes[c.n5] > 0 && c.countRemoteBytes(added) == 0 && added.shippedBytes < logBytes/8,
			"n7 starts at position %d, fetched %v and was shipped %d bytes", n.first, added.fetchedBytes, added.shippedBytes)
	})
}

func TestHistoryCrossesTheWANOnceForANewSite(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		logBytes := c.writeHistory(2 << 20)
		site := []*host{c.startStandby("n7", 3), c.startStandby("n8", 3), c.startStandby("n9", 3)}
		applyToEach(site, c.waitForCompletion)
		c.require(c.countRemoteBytes(site...) < logBytes*5/4, "%d bytes crossed the WAN for a log of %d", c.countRemoteBytes(site...), logBytes)
		for _, h := range site {
			c.require(h.getNode().first == 0 && h.fetchedBytes[c.n1] == 0, "%s starts at position %d, and fetched %v", h, h.getNode().first, h.fetchedBytes)
		}
	})
}

func TestBackfillSurvivesItsSourcesAndThePrimary(t *testing.T) {
	faults := map[string]func(*scenario){
		"killed sources": func(c *scenario) { c.n4.killProcess(); c.n5.cutPower() },
		"paused sources": func(c *scenario) {
			c.n4.pauseProcess()
			c.n5.pauseProcess()
			c.schedule(8*time.Second, c.n4.resumeProcess)
			c.schedule(8*time.Second, c.n5.resumeProcess)
		},
		"sources that only the primary reaches": func(c *scenario) {
			c.schedule(25*time.Second, c.partitionHosts([]*host{c.findHost("n7")}, []*host{c.n4, c.n5}))
		},
		"removed sources": func(c *scenario) { c.removeStandby(c.n4); c.removeStandby(c.n5) },
		"damaged sources": func(c *scenario) {
			c.n4.flipBit(c.getDisk(c.n4).listSegmentFiles()[1], 800)
			c.n5.flipBit(c.getDisk(c.n5).listSegmentFiles()[1], 800)
		},
		"forged segments": func(c *scenario) {
			c.forgedSegmentRate = 0.2
			c.waitFor("several segments were forged", func() bool { return c.counts["source sent a forged segment"] >= 3 })
			c.forgedSegmentRate = 0
		},
		"failover": func(c *scenario) { c.n1.killProcess(); c.waitForNewTerm() },
	}
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, keepHistory, func(c *scenario) {
				c.writeHistory(1 << 20)
				added := c.startStandby("n7", 1)
				added.bytesPerSecond = 100 << 10
				c.waitFor("n7 backfills", func() bool { return added.fetchedBytes[c.n4] > 0 })
				injectFault(c)
				added.bytesPerSecond = 0
				c.waitForCompletion(added)
				c.require(added.getNode().first == 0, "n7 starts at position %d", added.getNode().first)
			})
		})
	}
}

func useLargeSegments(p *parameters) {
	p.policy.SegmentBytes, p.policy.WANCompression, p.windowBytes = 256<<10, false, 256<<10
}

// pauseDuringWrites saves byteCount in large records while h is paused.
func (c *scenario) pauseDuringWrites(h *host, byteCount int64) {
	h.pauseProcess()
	c.maxRecordBytes = 64 << 10
	c.saveBytes(byteCount)
	c.maxRecordBytes = 200
	h.resumeProcess()
}

func TestPausedStandbyCatchesUpFromItsSite(t *testing.T) {
	runScenario(t, useLargeSegments, func(c *scenario) {
		c.pauseDuringWrites(c.n5, 12<<20)
		shippedBytes := c.n5.shippedBytes
		c.waitForCatchUp(c.n5)
		c.require(c.n5.shippedBytes-shippedBytes < 3<<20, "the primary shipped %d bytes of 12 MiB", c.n5.shippedBytes-shippedBytes)
	})
}

func TestCatchUpSurvivesItsSourceAndThePrimary(t *testing.T) {
	for name, injectFault := range map[string]func(*scenario){
		"killed source":  func(c *scenario) { c.n4.cutPower() },
		"removed source": func(c *scenario) { c.removeStandby(c.n4) },
		"source that only the primary reaches": func(c *scenario) {
			c.schedule(25*time.Second, c.partitionHosts([]*host{c.n5}, []*host{c.n4}))
		},
		"damaged source": func(c *scenario) {
			files := c.getDisk(c.n4).listSegmentFiles()
			c.n4.flipBit(files[len(files)-3], 800)
		},
		"failover": func(c *scenario) { c.n1.killProcess(); c.waitForNewTerm() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useLargeSegments(p); p.creditBytes = 512 << 10 }, func(c *scenario) {
				c.pauseDuringWrites(c.n5, 3<<20)
				fetchedBytes := c.counts["byte was fetched to catch up"]
				c.waitFor("n5 fetches", func() bool { return c.counts["byte was fetched to catch up"] > fetchedBytes })
				injectFault(c)
				c.waitForCatchUp(c.n5)
				c.requireCount("log was detached", 0)
			})
		})
	}
}

// The window is one byte, so a standby that skipped the gap would never have its records.
func TestGapThatAMemberCanFillIsFetchedInOrder(t *testing.T) {
	runScenario(t, keepOnlyHeldLog, func(c *scenario) {
		incomplete, _ := c.replaceCommitSet()
		end := c.getDisk(c.n6).durable.End().Position
		c.n6.startProcess()
		c.waitFor("n6 has fetched log that the primary lacks", func() bool { return c.getDisk(c.n6).durable.End().Position > end })
		c.require(c.n6.getNode().first <= end && incomplete[0].getNode().first > end, "n6 has skipped the gap, or the primary has filled it")
		c.waitForCatchUp(c.n6)
		c.requireCount("log was detached", 0)
		applyToEach(incomplete, removeBandwidthLimit)
	})
}

// In order, it would copy 2 MiB that no window covers, and its link takes 20 s for that.
func TestGapThatWasLeftToTheArchiveIsSkipped(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchiveWithRoom(p); p.policy.Archive.Age = 0 }, func(c *scenario) {
		c.n6.killProcess()
		c.writeHistory(2 << 20)
		c.waitFor("the nodes have left the hold to the archive", func() bool { return c.n1.getNode().first > 2<<20 })
		resumedAt := c.now
		c.n6.bytesPerSecond = 100 << 10
		c.n6.startProcess()
		c.waitForCatchUp(c.n6)
		c.require(c.now-resumedAt < 3*time.Second, "n6 is current after %v", c.now-resumedAt)
		c.n6.bytesPerSecond = 0
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestLastCopySurvivesAResyncAndGoesToAReplacement(t *testing.T) {
	window := topology.HistoryWindow{Age: time.Hour}
	configure := func(p *parameters) { limitHolds(p); p.ownWindows = []topology.HistoryWindow{window} }
	runScenario(t, configure, func(c *scenario) {
		c.overloadLink()
		c.runFor(time.Second)
		c.n6.bytesPerSecond, c.maxRecordBytes = 0, 200
		c.runFor(5 * time.Second)
		c.waitForCatchUp(c.n6)
		c.commitChange(topology.Change{Kind: topology.KindResyncStandby, Name: c.n6.Name})
		c.waitForCompletion(c.n6)
		kept := c.n6.getNode().log.ListDetached()
		c.require(len(kept) == 1 && kept[0].First == ids.Point{} && c.n6.getNode().countQuarantines() == 0, "n6 keeps %+v", kept)
		c.requireRecord(c.n6, 0)
		c.require(!c.tryRemoval(c.n6), "n6 was removed with the last copy of its detached range")

		replacement := c.addHost(kindNode, "n7", 2)
		member := replacement.describeMember(true)
		member.History = &window
		c.commitChange(topology.Change{Kind: topology.KindAddStandby, Member: member})
		c.require(!c.tryRemoval(c.n6), "n6 was removed before its replacement had started")
		replacement.startProcess()
		c.waitFor("n7 has joined", func() bool { return isActive(c.findMember(replacement)) }) // That epoch voids every earlier report.
		c.runFor(300 * time.Millisecond)
		c.waitForCompletion(replacement)
		c.require(c.tryRemoval(c.n6), "n6 cannot be removed: %+v", replacement.getNode().getStatus().Copy)
		c.requireRecord(replacement, 0)
	})
}

// requireRecord reads one record from the node's own disk.
func (c *scenario) requireRecord(h *host, offset ids.Offset) {
	r := &reader{sim: c.logSimulation, node: h.getNode(), next: offset, buffer: make([]byte, 1<<20)}
	view := r.node.core.GetReadView(r.node.readClock())
	var refusal *wire.Error
	r.cursor, refusal = reads.NewCursor(r.node.log, &view, wire.ReadRequest{From: &offset, Count: 1})
	c.require(refusal == nil, "%s refuses offset %d: %v", h, offset, refusal)
	r.readMessage()
	c.require(r.next == offset+1, "%s did not deliver offset %d", h, offset)
}

func TestCompleteStandbyIsPreferredForTheCommitSet(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.writeHistory(2 << 20)
		added := c.startStandby("n7", 0)
		added.bytesPerSecond = 100 << 10
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		c.sync1.killProcess()
		c.waitFor("the commit set is restored", func() bool { return !c.getNewest().IsInCommitSet(c.findMember(c.sync1).ID) })
		c.require(!c.getNewest().IsInCommitSet(c.findMember(added).ID), "n7 entered the commit set without its history")
		added.bytesPerSecond = 0
		c.waitFor("n7 has entered the commit set", func() bool { return c.getNewest().IsInCommitSet(c.findMember(added).ID) })
		c.require(added.getNode().first == 0, "n7 starts at position %d", added.getNode().first)
	})
}

func TestIncompletePrimaryBackfillsForAPausedStandby(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.n6.killProcess()
		c.writeHistory(2 << 20)
		added := c.startStandby("n7", 0)
		added.bytesPerSecond = 100 << 10
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: added.Name})
		c.waitForNewTerm()
		end := c.getDisk(c.n6).durable.End().Position
		c.n6.startProcess()
		c.runFor(500 * time.Millisecond)
		c.require(c.getPrimaryHost() == added && added.getNode().first > end, "n7 does not lead, or has the log that n6 lacks")
		added.bytesPerSecond = 0
		c.waitForCatchUp(c.n6)
		c.requireCount("log was detached", 0)
		c.requireCount("epoch: drop_hold", 0)
	})
}

func TestUnreachableMemberWithTheOnlyHistoryIsNotRemoved(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.writeHistory(2 << 20)
		added := []*host{c.startStandby("n7", 0), c.startStandby("n8", 0), c.startStandby("n9", 0)}
		for _, h := range added {
			h.bytesPerSecond = 50 << 10
		}
		applyToEach(added, c.waitForCatchUp)
		applyToEach(c.listHosts(kindNode)[:6], (*host).killProcess)
		c.require(!c.tryRemoval(c.n6), "n6 was removed on the word of incomplete members")
		for _, h := range added {
			h.bytesPerSecond = 0
		}
	})
}

func TestEveryNodeIsReplacedAsFastAsTheGuardAllows(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.writeHistory(512 << 10)
		for index, old := range c.listHosts(kindNode) {
			added := c.startStandby(fmt.Sprintf("r%d", index), old.site)
			added.bytesPerSecond = 30 << 10
			c.waitFor(added.Name+" is active", func() bool { return isActive(c.findMember(added)) })
			killed := c.getMemberHost(drawElement(c.random, c.getNewest().Members...).ID)
			killed.killProcess()
			c.schedule(300*time.Millisecond, killed.startProcess)
			for !c.tryRemoval(old) {
				c.runFor(100 * time.Millisecond)
				c.require(c.now < 2*time.Minute, "%s cannot be removed", old)
			}
			c.waitFor(old.Name+" has left", func() bool { return c.findMember(old) == nil })
			old.cutPower()
			old.isDestroyed = true
		}
		for _, member := range c.getNewest().Members {
			h := c.getMemberHost(member.ID)
			h.bytesPerSecond = 0
			c.waitForCompletion(h)
			c.requireRecord(h, 0)
		}
	})
}

func TestStartingNodeAnswersTheAttachThatPrecededItsConfirmation(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		added := c.addHost(kindNode, "n7", 1)
		c.addStandby(added)
		heal := c.partitionHosts([]*host{added}, c.witnesses)
		added.startProcess()
		c.runFor(time.Second)
		index := slices.IndexFunc(added.process.sockets, func(s *socket) bool { return s.peer.process.host == c.n1 })
		c.require(index >= 0 && !c.findStandbyStatus(added).Connected, "before its confirmation n7 has no link from the primary, or is attached")
		link := added.process.sockets[index]
		heal()
		c.waitFor("n7 is attached", func() bool { return c.findStandbyStatus(added).Connected })
		c.require(!link.isClosed, "the primary had to dial again")
	})
}
