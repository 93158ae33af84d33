package sim

import (
	"context"
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func useArchiveForever(p *parameters) {
	useArchiveWithRoom(p)
	p.policy.Archive.Age = 0
}

func (c *scenario) setOwnWindow(h *host, window string) {
	c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: h.Name, Key: "history", Value: window, AllowHistoryLoss: window == "default"})
}

// findObject returns the archived segment that has position.
func (c *scenario) findObject(position ids.Position) (found archive.Segment) {
	for _, segment := range c.objects.segments {
		if segment.GetRange().Contains(position) {
			found = segment
		}
	}
	c.require(found.Key != "", "no object has position %d", position)
	return found
}

// flipObjectBit damages the object at key. A second call restores it.
func (c *scenario) flipObjectBit(key string) {
	ctx, content := context.Background(), make([]byte, 4<<20)
	byteCount, readError := c.store.Read(ctx, key, 0, content)
	content[0] ^= 1
	upload := c.store.Create(ctx, key)
	_, writeError := upload.Write(content[:byteCount])
	err := errors.Join(readError, writeError, c.store.Delete(ctx, key), upload.Commit())
	c.require(err == nil, "cannot replace %s: %v", key, err)
}

// requireFailedRead makes h read the object of segment.
func (c *scenario) requireFailedRead(h *host, segment archive.Segment) {
	c.store.user = h
	reader := h.getNode().core.GetArchiveView().Log.NewReader(context.Background(), segment.Start.Offset, segment.End.Offset, nil)
	_, err := reader.Next()
	reader.Close()
	c.store.user = nil
	c.require(err != nil, "%s has read %s", h, segment.Key)
}

// A full store takes no marker, so only the report of the reading node can tell the primary.
func TestLastCopyIsHeldOnceAReadOfItsObjectHasFailed(t *testing.T) {
	for name, faultDuration := range map[string]time.Duration{"healthy store": 0, "full store": 8 * time.Second} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { useArchiveForever(p); p.policy.Archive.Interval = 3 * time.Second }, func(c *scenario) {
				c.setOwnWindow(c.n6, "until_trim")
				position := ids.Position(c.writeHistory(32<<10)) + 1
				c.writeHistory(256 << 10)
				c.runFor(time.Second)
				segment := c.findObject(position)
				c.flipObjectBit(segment.Key)
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+faultDuration
				c.requireFailedRead(c.sync1, segment)
				c.runFor(300 * time.Millisecond)
				c.setOwnWindow(c.n6, "default")
				c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
				copyCount := 0
				for _, stored := range c.objects.segments {
					if stored.End == segment.End {
						copyCount++
					}
				}
				c.require(copyCount == 2, "the segment has %d objects, expected the damaged one and its replacement", copyCount)
			})
		})
	}
}

// moveHoldToArchive stops n6, and returns a position in its hold that only the archive has.
func (c *scenario) moveHoldToArchive() ids.Position {
	c.n6.killProcess()
	position := ids.Position(c.writeHistory(128 << 10))
	c.writeHistory(256 << 10)
	c.waitFor("the nodes have released the hold of n6", func() bool { return c.findStandbyStatus(c.n6).IsHeldInArchive && c.haveRunningNodesReleased(position) })
	return position
}

func (c *scenario) haveRunningNodesReleased(position ids.Position) bool {
	return !slices.ContainsFunc(c.listHosts(kindNode), func(h *host) bool { return h.getNode() != nil && h.getNode().first <= position })
}

func TestBadObjectInAnArchivedHoldPinsNoOtherLog(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		segment := c.findObject(c.moveHoldToArchive())
		c.flipObjectBit(segment.Key)
		c.requireFailedRead(c.n1, segment)
		c.waitFor("the status names the range", func() bool {
			return slices.Equal(c.getArchiveStatus().Extent.Damaged, ids.RangeSet{segment.GetRange()})
		})
		end := ids.Position(c.writeHistory(256 << 10))
		c.writeHistory(256 << 10)
		c.waitFor("the nodes have released later log", func() bool { return c.haveRunningNodesReleased(end) })
		c.flipObjectBit(segment.Key)
		c.waitFor("the object is intact", func() bool { return len(c.getArchiveStatus().Extent.Damaged) == 0 })
	})
}

func TestArchivedHoldIsLimitedInAnOutageOfTheStore(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.moveHoldToArchive()
		c.setPolicy("max_hold_bytes", "1MiB")
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.writeHistory(256 << 10)
		c.waitFor("n6 is charged", func() bool { return c.findStandbyStatus(c.n6).HeldBytes >= 256<<10 })
		c.require(c.findMember(c.n6).State == topology.StateActive, "the hold of n6 was dropped below max_hold_bytes")
		for range 4 {
			c.writeHistory(256 << 10)
		}
		c.waitFor("the hold of n6 is dropped", func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync })
	})
}

func TestHeldBytesIncludeArchivedLogThatANodeRetainsInAnOutage(t *testing.T) {
	runScenario(t, useArchiveForever, func(c *scenario) {
		c.setOwnWindow(c.n4, "5s")
		c.n6.killProcess()
		c.writeHistory(512 << 10)
		c.waitFor("the hold of n6 is archived", func() bool {
			status := c.findStandbyStatus(c.n6)
			return status.IsHeldInArchive && status.HeldBytes < 128<<10
		})
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.writeHistory(64 << 10)
		c.waitFor("n6 is charged with the unarchived log", func() bool { return c.findStandbyStatus(c.n6).HeldBytes >= 64<<10 })
		c.runFor(6 * time.Second) // The window of n4 passes the archived log, so n4 retains that only for n6.
		retainedBytes, _ := c.n4.getNode().measureChargedLog()
		heldBytes := c.findStandbyStatus(c.n6).HeldBytes
		c.require(retainedBytes > 512<<10 && heldBytes >= retainedBytes, "HeldBytes of n6 is %d, but n4 retains %d bytes outside its windows", heldBytes, retainedBytes)

		c.store.faultyUntil = c.now
		c.waitFor("n4 has released the archived log", func() bool { return c.n4.getNode().first > 256<<10 })
	})
}

func TestUploaderFillsAHoleFromANodeWithoutAccess(t *testing.T) {
	for name, holeBytes := range map[string]ids.Position{"one object": 1, "many objects": 128 << 10} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useArchiveForever, func(c *scenario) {
				c.setOwnWindow(c.n6, "until_trim")
				c.store.unreachable[c.n6] = true
				position := ids.Position(c.writeHistory(32<<10)) + 1
				c.writeHistory(512 << 10)
				c.runFor(3 * time.Second)
				c.deleteSegments(func(segment archive.Segment) bool {
					return segment.End.Position > position && segment.Start.Position < position+holeBytes
				})
				c.waitFor("the hole is reported", func() bool { return len(c.getArchiveStatus().Extent.Missing) > 0 })
				c.waitFor("the archive is charged with the log of n6", func() bool { return c.getArchiveStatus().HeldBytes >= 512<<10 })
				c.setOwnWindow(c.n6, "default")
				c.waitFor("n6 has released later log", func() bool { return c.n6.getNode().first > position+256<<10 })
				c.findObject(position)
				c.findObject(position + holeBytes - 1)
			})
		})
	}
}

func TestGapIsRecordedUnderAPrimaryWithALongerWindow(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchiveForever(p); p.policy.Archive.AllowsGap = true }, func(c *scenario) {
		c.setOwnWindow(c.n1, "until_trim")
		c.maxRecordBytes = 1000
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.saveBytes(128 << 10)
		c.hasSmallDisk = true
		c.n4.disk.memory.SetCapacity(c.n4.disk.memory.GetUsedBytes() + c.reserveBytes + 8<<10)
		c.waitFor("the archive's hold is dropped", func() bool { return c.getNewest().Archive.StartOffset > 0 })
		c.n4.disk.memory.SetCapacity(c.diskBytes)
	})
}

func TestNewArchiveMakesNoNodeCopyALongerWindow(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.setOwnWindow(c.n1, "until_trim")
		position := ids.Position(c.writeHistory(32<<10)) + 1
		c.writeHistory(512 << 10)
		firstOffset := ids.UnboundedOffset // The nodes release each segment at slightly different times, and the archive takes what any has.
		for _, h := range []*host{c.sync1, c.sync2, c.n4, c.n5, c.n6} {
			c.waitFor(h.Name+" has released the old log", func() bool { return h.getNode().first > position })
			firstOffset = min(firstOffset, h.getNode().log.GetState().First.Offset)
		}
		c.setPolicy("archive_url", archiveURL)
		c.waitFor("the old log is archived", func() bool {
			status := c.getArchiveStatus()
			return status != nil && status.Extent != nil && status.Extent.Ranges.GetFirst().Position <= position
		})
		c.require(c.getNewest().Archive.StartOffset >= firstOffset, "the nodes hold log from offset %d, expected %d or later", c.getNewest().Archive.StartOffset, firstOffset)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
	})
}

func TestLogIsHeldUntilANewArchiveIsFirstReached(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.Archive.Interval = time.Second }, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.setPolicy("archive_url", archiveURL)
		position := ids.Position(c.writeHistory(32 << 10))
		c.writeHistory(256 << 10)
		c.store.faultyUntil = 0
		c.waitFor("the held log is released", func() bool { return c.haveRunningNodesReleased(position) })
		first := c.findObject(position).Start.Offset
		c.require(c.getNewest().Archive.StartOffset <= first, "the archive starts at offset %d, expected at most %d", c.getNewest().Archive.StartOffset, first)
	})
}

func TestSwitchoverLeavesNoHoldOfALateStandbyToTheArchive(t *testing.T) {
	runScenario(t, useArchiveWithRoom, func(c *scenario) {
		c.maxRecordBytes = 2000
		c.saveBytes(64 << 10)
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover})
		c.waitForNewTerm()
		c.pauseFor(c.n6, 2*time.Second)
		c.runFor(2 * time.Second)
		c.waitForCatchUp(c.n6)
		c.requireCount("log was detached", 0)
	})
}

// archiveOlderLog sets archive_url while only n6 has the oldest log, and returns an object before the archive's StartOffset.
func (c *scenario) archiveOlderLog() archive.Segment {
	c.writeHistory(64 << 10)
	c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 64<<10 })
	c.setPolicy("archive_url", archiveURL)
	c.waitFor("the archive claims the old log", func() bool {
		status := c.getArchiveStatus()
		return status != nil && status.Extent != nil && status.Extent.Ranges.GetFirst().Position == 0 && len(c.getNewest().Archive.Released) == 0
	})
	c.runFor(3 * time.Second)
	segment := c.findObject(16 << 10)
	c.require(segment.End.Offset < c.getNewest().Archive.StartOffset, "%s does not precede the archive's start", segment.Key)
	return segment
}

func TestLossOfAnObjectBeforeTheStartOffsetIsRecorded(t *testing.T) {
	runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.Archive.Interval = time.Second }, func(c *scenario) {
		segment := c.archiveOlderLog()
		c.setOwnWindow(c.n6, "default")
		c.waitFor("the nodes have released the segment", func() bool { return c.haveRunningNodesReleased(segment.End.Position) })
		c.objects.destroyed = ids.RangeSet{segment.GetRange()}
		c.flipObjectBit(segment.Key)
		c.requireFailedRead(c.n1, segment)
		c.ledger.gone = c.ledger.gone.Union(c.objects.destroyed) // The ledger does not see a flipped bit in an object.
		c.waitFor("the loss is recorded", func() bool { return len(c.getNewest().Losses) > 0 })
		lost := c.getNewest().GetLostRanges()
		c.require(slices.Equal(lost, ids.RangeSet{segment.GetRange()}), "%+v is recorded as lost, expected %+v", lost, segment.GetRange())
		c.flipObjectBit(segment.Key)
		c.waitFor("the restoration is recorded", func() bool { return len(c.getNewest().GetLostRanges()) == 0 })
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
	})
}

func TestLastCopyOfABadObjectBeforeTheStartOffsetIsHeld(t *testing.T) {
	configure := func(p *parameters) {
		p.ownWindows, p.policy.Archive.Interval = []topology.HistoryWindow{{Age: 12 * time.Second}}, time.Second
	}
	runScenario(t, configure, func(c *scenario) {
		segment := c.archiveOlderLog()
		c.require(c.n6.getNode().first <= segment.Start.Position, "n6 has released the segment before the fault")
		c.flipObjectBit(segment.Key)
		c.store.fault, c.store.faultyUntil = archive.ErrFull, 16*time.Second // The window of n6 passes the segment before that.
		c.requireFailedRead(c.sync1, segment)
		c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
		isReplacement := func(stored archive.Segment) bool { return stored.End == segment.End && stored.CopyNumber > 0 }
		c.require(slices.ContainsFunc(slices.Collect(maps.Values(c.objects.segments)), isReplacement), "the damaged object has not been replaced")
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
	})
}

func TestSecondLossOfAReleasedObjectIsRecorded(t *testing.T) {
	for name, raisesStartOffset := range map[string]bool{"first release": true, "repeated release": false} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { giveLongWindow(p); p.policy.Archive.Interval = time.Second }, func(c *scenario) {
				segment := c.archiveOlderLog()
				c.setOwnWindow(c.n6, "default")
				c.waitFor("the nodes have released the segment", func() bool { return c.haveRunningNodesReleased(segment.End.Position) })
				damaged := ids.RangeSet{segment.GetRange()}
				loseObject := func() {
					c.objects.destroyed = damaged
					c.flipObjectBit(segment.Key)
					c.requireFailedRead(c.n1, segment)
					c.ledger.gone = c.ledger.gone.Union(damaged) // The ledger does not see a flipped bit in an object.
					c.waitFor("the loss is recorded", func() bool { return slices.Equal(c.getNewest().GetLostRanges(), damaged) })
				}
				loseObject()
				release := topology.Change{Kind: topology.KindSkipArchive, Offset: c.getNewest().Archive.StartOffset, Lost: damaged}
				if raisesStartOffset {
					release.Offset = c.findObject(c.getArchiveStatus().Extent.End.Position - 1).End.Offset
				}
				c.commitChange(release)
				c.waitFor("the gap is recorded", func() bool {
					return c.getArchiveStatus().Extent.Gap != nil && len(c.getNewest().Archive.Released) == 0
				})
				c.flipObjectBit(segment.Key)
				c.waitFor("the restoration is recorded", func() bool { return len(c.getNewest().GetLostRanges()) == 0 })
				loseObject()
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
			})
		})
	}
}
