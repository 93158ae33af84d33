package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// Only n6 has the older object's log, and it shortens its window after the release.
func TestObjectThatIsLostAfterAReleaseIsStillHeld(t *testing.T) {
	for name, interrupt := range map[string]func(*scenario){"one term": func(*scenario) {}, "restart": (*scenario).restartEveryNode} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useArchiveForever, func(c *scenario) {
				c.setOwnWindow(c.n6, "until_trim")
				position := ids.Position(c.writeHistory(32<<10)) + 1
				c.writeHistory(128 << 10)
				c.runFor(2 * time.Second)
				segment := c.findObject(position)
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
				c.writeHistory(64 << 10)
				interrupt(c)
				c.waitForWrites()
				c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
				c.deleteSegments(func(stored archive.Segment) bool { return stored.Key == segment.Key })
				c.waitFor("only the deleted object is missing", func() bool {
					extent := c.getArchiveStatus().Extent
					return extent != nil && slices.Equal(extent.Missing, ids.RangeSet{segment.GetRange()})
				})
				c.setOwnWindow(c.n6, "default")
				c.runFor(3 * time.Second)
				first := c.n6.getNode().first
				c.require(first <= segment.Start.Position, "the log of n6 starts at position %d, expected %d", first, segment.Start.Position)
				c.store.faultyUntil = c.now
				c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
				c.findObject(position)
				c.waitFor("the release is settled", func() bool { return len(c.getNewest().Archive.Released) == 0 })
			})
		})
	}
}

// After the restart, only the ledger knows where the archive ends.
func TestReleaseInAnOutageStartsAtTheArchivesEnd(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.setOwnWindow(c.n6, "until_trim")
		archived := ids.Position(c.writeHistory(128 << 10))
		c.runFor(4 * time.Second)
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), c.now+time.Hour
		c.writeHistory(64 << 10)
		c.runFor(2 * time.Second)
		c.restartEveryNode()
		c.waitForWrites()
		c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
		released := c.getNewest().Archive.Released
		c.require(len(released) == 1 && released[0].First.Position >= archived,
			"Released is %+v, expected one range after %d", released, archived)
		c.store.faultyUntil = c.now
		c.waitFor("the release is settled", func() bool { return len(c.getNewest().Archive.Released) == 0 })
	})
}

func TestLogOfABadObjectIsHeldWithoutWitnessesAndCommittedOnTheirReturn(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.archiveOlderLog()
		c.flipObjectBit(segment.Key)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		applyToEach(c.witnesses, (*host).cutPower)
		c.requireFailedRead(c.sync1, segment)
		c.writeHistory(512 << 10)
		c.runFor(2 * time.Second)
		worker := c.sync1.getNode().core.GetArchiver()
		c.require(worker.HasUnheldSuspects(), "sync1 takes its report for committed without a witness")
		applyToEach(c.witnesses, (*host).startProcess)
		c.waitFor("the hold is committed", func() bool { return !worker.HasUnheldSuspects() })
		c.restartEveryNode()
		c.store.faultyUntil = c.now
		c.requireReplacementBeforeRelease(segment)
		c.waitFor("no log is suspected", func() bool { return len(c.getNewest().Archive.Suspected) == 0 })
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
	})
}

func TestUncommittedHoldOfABadObjectSurvivesACrashOfEveryNode(t *testing.T) {
	for name, hasOverride := range map[string]bool{"restart": false, "override": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, giveWindowOf512KiB, func(c *scenario) {
				segment := c.archiveOlderLog()
				c.flipObjectBit(segment.Key)
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
				applyToEach(c.witnesses, (*host).cutPower)
				c.requireFailedRead(c.sync1, segment)
				c.runFor(3 * time.Second)
				applyToEach(c.listHosts(kindNode), (*host).cutPower)
				c.runFor(time.Second)
				c.require(len(c.getNewest().Archive.Suspected) == 0, "the hold is committed without a witness")
				applyToEach(c.witnesses, (*host).startProcess)
				if hasOverride {
					applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).startProcess)
					c.runFor(5 * time.Second)
					c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
					c.runFor(3 * time.Second)
				}
				applyToEach(c.listHosts(kindNode), (*host).startProcess)
				err := c.checkReplacementBeforeRelease(segment)
				c.require(err == nil, "%v", err)
			})
		})
	}
}

// After the restart, only Archive.Suspected holds the object's log.
func TestReleaseNamesTheSuspectedLogWhoseHoldItEnds(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.archiveOlderLog()
		c.flipObjectBit(segment.Key)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		c.requireFailedRead(c.sync1, segment)
		c.writeHistory(512 << 10)
		c.runFor(2 * time.Second)
		c.store.fault = errors.New("connection refused")
		c.restartEveryNode()
		c.waitForWrites()
		release := makeArchiveRelease(c.getArchiveStatus())
		unnamed := ids.NewRangeSet(segment.GetRange()).Subtract(release.Lost)
		c.require(len(unnamed) == 0, "the release names %+v, expected %+v too", release.Lost, unnamed)
		c.objects.destroyed = ids.RangeSet{segment.GetRange()}
		c.ledger.gone = c.ledger.gone.Union(c.objects.destroyed) // The ledger does not see a flipped bit in an object.
		c.commitChange(release)
		c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
	})
}

func TestArchiveOnFullAcceptsNoLossOfAnOlderObject(t *testing.T) {
	configure := func(p *parameters) { useArchive(p); p.policy.Archive.AllowsGap, p.policy.Archive.Age = true, 0 }
	runScenario(t, configure, func(c *scenario) {
		c.maxRecordBytes = 1000
		c.saveBytes(128 << 10)
		segment := c.findObject(16 << 10)
		c.waitFor("the nodes have released the segment", func() bool { return c.haveRunningNodesReleased(segment.End.Position) })
		c.deleteSegments(func(stored archive.Segment) bool { return stored.Key == segment.Key })
		c.objects.destroyed = ids.RangeSet{segment.GetRange()}
		isReported := func() bool {
			return slices.Equal(c.getArchiveStatus().Extent.Missing, ids.RangeSet{segment.GetRange()})
		}
		c.waitFor("the loss is reported", isReported)
		c.waitFor("the loss is recorded", func() bool { return len(c.getNewest().Losses) > 0 })
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.saveBytes(128 << 10)
		c.saveBytes(128 << 10)
		c.store.faultyUntil = 0
		c.waitFor("the gap is recorded", func() bool {
			return c.getArchiveStatus().Extent.Gap != nil && len(c.getNewest().Archive.Released) == 0
		})
		c.require(isReported(), "%+v is missing, expected %+v", c.getArchiveStatus().Extent.Missing, segment.GetRange())
		c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
	})
}

// An override drops the ledger, so in an outage nobody knows where the archive ends.
func TestReleaseAfterAnOverrideInAnOutageGivesUpNoArchivedObject(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.setOwnWindow(c.n6, "until_trim")
		position := ids.Position(c.writeHistory(32<<10)) + 1
		c.writeHistory(128 << 10)
		c.runFor(2 * time.Second)
		segment := c.findObject(position)
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), c.now+time.Hour
		unarchived := ids.Position(c.writeHistory(32 << 10))
		c.writeHistory(64 << 10)
		staleRelease := makeArchiveRelease(c.getArchiveStatus())
		applyToEach(c.listHosts(kindNode), (*host).killProcess)
		applyToEach([]*host{c.n1, c.n4, c.n5, c.n6}, (*host).startProcess)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindTrustDisks})
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.waitForWrites()
		c.runFor(2 * time.Second)
		c.require(c.getArchiveStatus().IsEndUnknown, "the archive's end is known after the override")
		_, err := topology.Apply(c.getNewest(), staleRelease)
		c.require(err != nil && strings.Contains(err.Error(), "before the override"), "the earlier plan returns %v, expected a refusal", err)
		c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
		c.waitFor("the hold has ended", func() bool { return c.n4.getNode().first > unarchived })
		c.deleteSegments(func(stored archive.Segment) bool { return stored.Key == segment.Key })
		c.store.fault = archive.ErrFull
		c.waitFor("the deleted object is missing", func() bool {
			extent := c.getArchiveStatus().Extent
			return extent != nil && slices.Contains(extent.Missing, segment.GetRange())
		})
		c.store.faultyUntil = c.now
		c.waitFor("n6 has filled each hole", func() bool { return len(c.getArchiveStatus().Extent.Ranges) == 1 })
	})
}

// Without a primary and with a full store, only the node that has read the object knows of its damage.
func TestFailedReadWithoutAPrimarySurvivesACrashOfItsNode(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.archiveOlderLog()
		c.flipObjectBit(segment.Key)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		applyToEach(append([]*host{c.n1}, c.witnesses...), (*host).cutPower)
		c.requireFailedRead(c.sync1, segment)
		c.runFor(time.Second) // The reader's answer waits this long.
		applyToEach(c.listHosts(kindNode), (*host).cutPower)
		applyToEach(slices.Concat(c.witnesses, c.listHosts(kindNode)), (*host).startProcess)
		err := c.checkReplacementBeforeRelease(segment)
		c.require(err == nil, "%v", err)
	})
}

// Only n6 has the log of the deleted objects, and the store refuses their uploads.
func TestReleaseOfManyHeldRangesIsRepeatedAndNamesNoIntactObject(t *testing.T) {
	for name, isAutomatic := range map[string]bool{"archive release": false, "archive_on_full": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useArchiveForever(p); p.policy.Archive.AllowsGap = isAutomatic }, func(c *scenario) {
				const lostCount = topology.MaxArchiveRanges + 4
				c.setOwnWindow(c.n6, "until_trim")
				for len(c.objects.segments) <= 2*lostCount {
					c.writeHistory(64 << 10)
				}
				c.writeHistory(256 << 10)
				c.runFor(3 * time.Second)
				var lost, intact ids.RangeSet
				for position := ids.Position(0); len(lost) < lostCount; position = lost.GetEnd().Position {
					kept := c.findObject(position)
					intact = intact.Union(ids.RangeSet{kept.GetRange()})
					deleted := c.findObject(kept.End.Position)
					lost = lost.Union(ids.RangeSet{deleted.GetRange()})
				}
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
				c.deleteSegments(func(stored archive.Segment) bool { return slices.Contains(lost, stored.GetRange()) })
				c.objects.destroyed = lost
				c.waitFor("the deleted objects are missing", func() bool { return slices.Equal(c.getArchiveStatus().Extent.Missing, lost) })
				c.setOwnWindow(c.n6, "default")
				c.runFor(time.Second)
				if isAutomatic {
					c.hasSmallDisk = true
					c.n6.disk.memory.SetCapacity(c.n6.disk.memory.GetUsedBytes() + c.reserveBytes + 8<<10)
					c.waitFor("the archive's hold is dropped", func() bool { return len(c.getNewest().Archive.Released) > 0 })
				} else {
					c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
				}
				released := c.getNewest().Archive.Released
				c.require(len(released.Intersect(intact)) == 0, "the intact objects %+v are released", released.Intersect(intact))
				c.runFor(2 * time.Second)
				if unnamed := lost.Subtract(c.getNewest().Archive.Released); len(unnamed) > 0 {
					c.require(c.n6.getNode().first <= unnamed.GetFirst().Position, "n6 has released %+v, which no release names", unnamed[0])
				}
				if isAutomatic {
					c.n6.disk.memory.SetCapacity(c.n6.disk.memory.GetUsedBytes() + c.reserveBytes + 8<<10)
				} else {
					c.commitChange(makeArchiveRelease(c.getArchiveStatus()))
				}
				c.waitFor("n6 has released all lost log", func() bool { return c.n6.getNode().first >= lost.GetEnd().Position })
				released = c.getNewest().Archive.Released
				c.require(slices.Equal(released.Intersect(lost.Union(intact)), lost), "Released is %+v, expected %+v", released, lost)
				c.n6.disk.memory.SetCapacity(c.diskBytes)
				c.store.faultyUntil = c.now
			})
		})
	}
}
