package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// reportDamagedObject damages the object of a segment that only n6 has, stops the hosts in stopped, and makes sync1 report a failed read. It returns when
// sync1 answers its reader. The store is full, so it accepts neither a suspect marker nor a replacement.
func (c *scenario) reportDamagedObject(stopped ...*host) archive.Segment {
	c.archiveOlderLog()
	position := ids.Position(c.writeHistory(32<<10)) + 1
	c.writeHistory(128 << 10)
	c.runFor(time.Second)
	segment := c.findObject(position)
	c.require(c.n6.getNode().first <= segment.Start.Position, "n6 has released the segment before the fault")
	c.flipObjectBit(segment.Key)
	c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
	applyToEach(stopped, (*host).cutPower)
	c.requireFailedRead(c.sync1, segment)
	failedAt := c.now
	c.waitFor("sync1 answers its reader", func() bool { return !c.sync1.getNode().core.GetArchiver().HasUnheldSuspects() })
	c.require(c.now-failedAt < time.Second, "the hold took %v, expected less than the 1 s for which a reader waits", c.now-failedAt)
	return segment
}

// checkReplacementBeforeRelease ends the store's fault, and moves the window of n6 past segment.
// It returns an error if n6 then releases segment while the store has only the damaged object.
func (c *scenario) checkReplacementBeforeRelease(segment archive.Segment) error {
	c.store.faultyUntil = c.now
	c.waitForWrites()
	c.writeHistory(512 << 10)
	c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
	isReplacement := func(stored archive.Segment) bool { return stored.End == segment.End && stored.CopyNumber > 0 }
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.objects.segments)), isReplacement) {
		return fmt.Errorf("n6 has released the last intact copy of offsets %d to %d, expected a replacement of the damaged object first", segment.Start.Offset, segment.End.Offset)
	}
	return nil
}

func TestHoldOfABadObjectSurvivesACrashOfEveryNodeJustAfterItsReport(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.reportDamagedObject()
		c.restartEveryNode()
		err := c.checkReplacementBeforeRelease(segment)
		c.require(err == nil, "%v", err)
	})
}

// overrideAfterReport appoints an asynchronous standby 2 s after the report of a damaged object, during
// which the hosts in stopped are down. It returns the result of checkReplacementBeforeRelease.
func (c *scenario) overrideAfterReport(stopped ...*host) error {
	segment := c.reportDamagedObject(stopped...)
	c.runFor(2 * time.Second)
	commitSet := []*host{c.n1, c.sync1, c.sync2}
	applyToEach(commitSet, (*host).cutPower)
	applyToEach(stopped, (*host).startProcess)
	c.runFor(5 * time.Second)
	c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
	applyToEach(commitSet, (*host).startProcess)
	return c.checkReplacementBeforeRelease(segment)
}

func TestHoldOfABadObjectSurvivesAnOverrideToAnAsyncStandby(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		err := c.overrideAfterReport()
		c.require(err == nil, "%v", err)
	})
}

func TestHoldOfABadObjectSurvivesAnOverrideToAStandbyThatMissedItsReport(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		err := c.overrideAfterReport(c.n4, c.n5, c.n6)
		c.require(err == nil, "%v", err)
	})
}

// The override drops the accounts of the stopped members, which have the only intact copies.
func TestOverrideKeepsADamagedSegmentThatIsNotArchived(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		c.writeHistory(48 << 10)
		c.runFor(2 * time.Second)
		applyToEach(selectElements(c.listHosts(kindNode), func(h *host) bool { return h != c.n4 }), (*host).cutPower)
		c.n4.flipBit(c.getDisk(c.n4).listSegmentFiles()[0], 8*100)
		n := c.n4.getNode()
		n.runStep(n.scrubLog)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.runFor(2 * time.Second)
		c.store.faultyUntil = c.now
	})
}

func TestRefusalOfAFullDiskNamesTheArchivesHold(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		getReason := func() string { return c.getPrimaryHost().getNode().getStatus().Primary.Reason }
		c.waitFor("a disk is full", func() bool { return strings.Contains(getReason(), "full down to its reserve") })
		c.require(strings.Contains(getReason(), "archive release"), "the refusal is %q, expected it to name `archive release`", getReason())
		c.store.faultyUntil = c.now
	})
}

// damageUnarchivedSegment stops every node but survivor, and damages the oldest segment of survivor while the store is full.
// It returns the position of that segment once survivor is the primary and the archive has later log.
func (c *scenario) damageUnarchivedSegment(survivor *host) (damaged ids.Position, stopped []*host) {
	c.setPolicy("sync_standbys", "0")
	c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
	c.writeHistory(48 << 10)
	c.runFor(2 * time.Second)
	stopped = selectElements(c.listHosts(kindNode), func(h *host) bool { return h != survivor })
	applyToEach(stopped, (*host).cutPower)
	path, n := c.getDisk(survivor).listSegmentFiles()[0], survivor.getNode()
	damaged = c.findSegmentRange(path).GetFirst().Position
	survivor.flipBit(path, 8*100)
	n.runStep(n.scrubLog)
	if c.runFor(5 * time.Second); survivor != c.n1 {
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
	}
	c.store.faultyUntil = c.now
	c.waitForWrites()
	end := ids.Position(c.writeHistory(48 << 10))
	c.waitFor("the archive has later log", func() bool {
		extent := c.getArchiveStatus().Extent
		return extent != nil && extent.End.Position >= end
	})
	return damaged, stopped
}

// The uploader skips the damaged segment, so the archive's end passes it.
func TestDamagedSegmentIsHeldForTheArchiveWhileItsIntactCopiesAreUnreachable(t *testing.T) {
	for _, remedy := range []string{"restart", "removal", "archive release"} {
		for _, hasOverride := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, override=%t", remedy, hasOverride), func(t *testing.T) {
				runScenario(t, useArchiveForever, func(c *scenario) {
					survivor := c.n1
					if hasOverride {
						survivor = c.n4
					}
					damaged, stopped := c.damageUnarchivedSegment(survivor)
					c.runFor(2 * time.Second)
					n, status := survivor.getNode(), c.getArchiveStatus()
					c.require(n.first <= damaged, "the log of %s starts at position %d, expected its damaged segment at %d", survivor.Name, n.first, damaged)
					c.require(status.HeldBytes >= 48<<10, "HeldBytes is %d, expected at least the 48 KiB written since the damage", status.HeldBytes)

					switch remedy {
					case "restart":
						applyToEach(stopped, (*host).startProcess)
						c.waitFor("the segment is archived", func() bool {
							_, isArchived := c.getArchivedCopy(c.getNewest()).Find(damaged)
							return isArchived
						})
					case "removal":
						for _, h := range stopped {
							c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: h.Name, AllowHistoryLoss: true})
						}
					default:
						c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
					}
					c.waitFor("the archive's hold has ended", func() bool { return c.getArchiveStatus().HeldBytes < 48<<10 })
					if remedy != "archive release" || !hasOverride { // Otherwise the members without an account still hold all log.
						c.waitFor("the damaged segment is released", func() bool { return n.first > damaged })
					}
				})
			})
		}
	}
}

func TestHoldOfADamagedSegmentKeepsNoNewStandbyOutOfTheCommitSet(t *testing.T) {
	for _, hasOverride := range []bool{false, true} {
		t.Run(fmt.Sprint("override=", hasOverride), func(t *testing.T) {
			runScenario(t, useArchiveForever, func(c *scenario) {
				survivor := c.n1
				if hasOverride {
					survivor = c.n4
				}
				c.damageUnarchivedSegment(survivor)
				added := c.addHost(kindNode, "n7", survivor.site)
				added.startProcess()
				c.addStandby(added)
				c.setPolicy("sync_standbys", "1")
				c.waitFor("n7 is in the commit set", func() bool { return c.getNewest().IsInCommitSet(c.getNewest().FindMemberByName("n7").ID) })
				c.waitForWrites()
			})
		})
	}
}

func TestDeletedObjectIsHeldInAFullStoreAfterARestartOfEveryNode(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		c.archiveOlderLog()
		position := ids.Position(c.writeHistory(32<<10)) + 1
		c.writeHistory(128 << 10)
		c.runFor(2 * time.Second)
		segment := c.findObject(position)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		c.restartEveryNode()
		c.waitForWrites()
		c.deleteSegments(func(stored archive.Segment) bool { return stored.Key == segment.Key })
		c.runFor(3 * time.Second)
		c.writeHistory(512 << 10)
		c.runFor(2 * time.Second)
		first := c.n6.getNode().first
		c.require(first <= segment.Start.Position, "the log of n6 starts at position %d, expected the segment of the deleted object at %d", first, segment.Start.Position)
		c.store.faultyUntil = c.now
		c.waitFor("the segment is archived again", func() bool {
			_, isArchived := c.getArchivedCopy(c.getNewest()).Find(position)
			return isArchived
		})
	})
}

// The primary's stored ledger precedes the damaged segment, so no account says that a standby has an intact copy.
func TestDamagedSegmentIsHeldForTheArchiveAfterTheAccountsOfItsHolders(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.setPolicy("sync_standbys", "0")
		c.writeHistory(16 << 10)
		c.runFor(2 * time.Second)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		previous := c.n1.getNode().core.GetIdentity().Retention
		c.waitFor("n1 has stored its ledger", func() bool { return c.n1.getNode().core.GetIdentity().Retention != previous })
		damaged := ids.Position(c.writeHistory(16 << 10))
		end := ids.Position(c.writeHistory(16 << 10))
		c.waitFor("n4 has the segment", func() bool { return c.getDisk(c.n4).durable.End().Position >= end })
		nodes := c.listHosts(kindNode)
		applyToEach(nodes, (*host).cutPower)
		for _, path := range c.getDisk(c.n1).listSegmentFiles() {
			if _, isFound := c.findSegmentRange(path).Find(damaged); isFound {
				c.n1.flipBit(path, 8*100)
			}
		}
		c.n1.startProcess()
		c.waitForWrites()
		n := c.n1.getNode()
		n.runStep(n.scrubLog)
		c.store.faultyUntil = c.now
		end = ids.Position(c.writeHistory(48 << 10))
		c.waitFor("the archive has later log", func() bool {
			extent := c.getArchiveStatus().Extent
			return extent != nil && extent.End.Position >= end
		})
		c.runFor(2 * time.Second)
		c.require(n.first <= damaged, "the log of n1 starts at position %d, expected its damaged segment at %d", n.first, damaged)
		applyToEach(nodes[1:], (*host).startProcess)
		c.waitFor("the segment is archived", func() bool {
			_, isArchived := c.getArchivedCopy(c.getNewest()).Find(damaged)
			return isArchived
		})
	})
}
