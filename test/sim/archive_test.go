package sim

import (
	"errors"
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

var archiveSeedCountFlag = flag.Uint64("archive-seeds", 60, "number of seeds of TestRandomFaultsWithAnArchive")

func TestRandomFaultsWithAnArchive(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	seedCount := *archiveSeedCountFlag
	if newFlagTracer().output != nil {
		seedCount = 1
	}
	t.Log(runSweep(t, *firstSeedFlag, seedCount, (*simulation).runSeedWithArchive).formatReport())
}

func (s *simulation) runSeedWithArchive() {
	chosen := drawParameters(s.seed)
	chosen.drawArchive(s.seed)
	s.runPlan(drawPlan(s.seed, chosen))
}

// useArchive gives each node a disk of 128 KiB above its reserve.
func useArchive(p *parameters) {
	p.policy.Archive = topology.ArchivePolicy{URL: archiveURL, Interval: time.Second, Age: time.Second}
	p.diskBytes, p.maxStoreDelay = p.reserveBytes+128<<10, 20*time.Millisecond
}

func (c *scenario) getArchiveStatus() *wire.ArchiveStatus {
	return c.getPrimaryHost().getNode().getStatus().Primary.Archive
}

func (c *scenario) getUploader() *host {
	return c.getMemberHost(c.getNewest().FindMemberByName(c.getArchiveStatus().Uploader).ID)
}

func TestAbsentStandbyPinsNothingAndReturnsFromTheArchive(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.maxRecordBytes = 2000
		c.n6.cutPower()
		for round := range 20 {
			c.saveBytes(64 << 10)
			if round == 10 {
				c.switchOver()
			}
		}
		c.require(c.findStandbyStatus(c.n6).HeldBytes == 0, "the primary holds log for n6")
		refused := c.submitChange(c.waitForWitnessLeader(c.witnesses...), c.attachCopies(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none"}))
		c.waitFor("the change of archive_url is refused", refused.isDenied)
		c.n6.startProcess()
		c.waitForCatchUp(c.n6)
		c.waitFor("expiry resumes", func() bool { return c.counts["archived segment expired"] > 100 })
		c.requireCount("epoch: drop_hold", 0)
		c.requireCount("log was detached", 1)
	})
}

func TestStoreOutageStopsWritesInsteadOfLeavingAGap(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.maxRecordBytes = 2000
		c.store.fault, c.store.faultyUntil = archive.ErrFull, time.Hour
		c.waitFor("the disk is full", func() bool { return c.n1.getNode().log.GetFreeBytes() <= 0 })
		c.runFor(2 * time.Second)
		c.require(c.getArchiveStatus().Failure.Fault == wire.ArchiveFull, "the archive's status is %+v", c.getArchiveStatus())
		c.store.faultyUntil = 0
		c.waitForWrites()
		c.saveBytes(256 << 10)
		c.requireCount("archive has a gap", 0)
	})
}

func TestArchiveOnFullRecordsAGap(t *testing.T) {
	configure := func(p *parameters) { useArchive(p); p.policy.Archive.AllowsGap, p.policy.Archive.Age = true, 0 }
	runScenario(t, configure, func(c *scenario) {
		c.maxRecordBytes = 1000
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.saveBytes(128 << 10)
		c.saveBytes(128 << 10)
		c.store.faultyUntil = 0
		c.waitFor("the gap is recorded", func() bool {
			extent := c.getArchiveStatus().Extent
			return extent.Gap != nil && extent.End.Offset > extent.Gap.End.Offset
		})
	})
}

func TestUploaderThatIsCutOffIsReplaced(t *testing.T) {
	for name, cutOff := range map[string]func(*scenario, *host){
		"paused":            func(_ *scenario, h *host) { h.pauseProcess() },
		"without the store": func(c *scenario, h *host) { c.store.unreachable[h] = true },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, useArchive, func(c *scenario) {
				first := c.getUploader()
				c.require(!c.getNewest().IsInCommitSet(c.findMember(first).ID), "%s of the commit set uploads", first)
				cutOff(c, first)
				saved := c.getNewestTimeline().getSavedOffset()
				c.waitFor("another node has uploaded", func() bool { return c.getArchiveStatus().Extent.End.Offset > saved+20 })
				c.require(c.getUploader() != first, "%s still uploads", first)
				first.resumeProcess()
				c.runFor(2 * time.Second)
			})
		})
	}
}

func TestIdleLogIsArchivedWithinTheInterval(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.stopLoad()
		c.runFor(3 * time.Second)
		segmentCount := c.counts["segment was archived"]
		c.runFor(3 * time.Second)
		c.requireCount("segment was archived", segmentCount)
		saved := c.getNewestTimeline().getSavedOffset()
		c.submitProbeCall()
		c.runFor(c.policy.Archive.Interval + 200*time.Millisecond) // A tick of the uploader, and one upload.
		c.require(c.getNewestTimeline().getSavedOffset() > saved && c.findUnfinishedArchiveWork() == "", "%s", c.findUnfinishedArchiveWork())
		c.isLoadEnabled = true
	})
}

func TestArchiveIsSetAndReplacedWhileRunning(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		for _, url := range []string{archiveURL, "none", archiveURL} {
			c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: url})
			saved := c.getNewestTimeline().getSavedOffset()
			c.saveBytes(32 << 10)
			c.waitFor("the log is archived", func() bool {
				status := c.getArchiveStatus()
				return url == "none" || status.Extent != nil && status.Extent.End.Offset > saved
			})
		}
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none"})
	})
}

func TestNewSiteBackfillsFromTheArchive(t *testing.T) {
	configure := func(p *parameters) {
		useArchive(p)
		p.policy.Archive.Age, p.policy.History.Bytes, p.diskBytes = 0, 64<<10, 16<<20
	}
	runScenario(t, configure, func(c *scenario) {
		c.saveBytes(96 << 10)
		c.removeStandby(c.n6)
		added := c.addHost(kindNode, "n7", 2)
		added.startProcess()
		c.addStandby(added)
		c.waitFor("n7 is complete", func() bool { return added.getNode().getStatus().Backfill.IsComplete })
		c.require(c.counts["history was backfilled from the archive"] > 0 && added.getNode().first > 0, "n7 starts at %d, and copied %v from members", added.getNode().first, added.fetchedBytes)
	})
}

func TestTwoUploadersAtOnceAreHarmlessAndReported(t *testing.T) {
	configure := func(p *parameters) { useArchive(p); p.diskBytes, p.policy.Archive.Age = 16<<20, 0 }
	runScenario(t, configure, func(c *scenario) {
		first := c.getUploader()
		c.maxRecordBytes, c.store.stalled = 2000, first
		c.saveBytes(256 << 10)
		c.stopLoad()
		c.store.maxSegmentCount = len(c.objects.segments) + 1 // The successor stalls after its first request.
		heal := c.partitionHosts([]*host{first}, c.listOthers(first))
		c.waitFor("another node uploads", func() bool { return len(c.objects.segments) >= c.store.maxSegmentCount })
		c.store.stalled, c.store.maxSegmentCount = c.getUploader(), 0
		c.runFor(time.Second)
		c.store.stalled = nil
		c.waitFor("the second uploader is reported", func() bool { return c.getArchiveStatus().HasSecondUploader })
		heal()
		c.isLoadEnabled = true
	})
}

func TestUploadsReturnToAnAsynchronousStandbyAfterAnOutage(t *testing.T) {
	configure := func(p *parameters) { useArchive(p); p.diskBytes = 16 << 20 }
	runScenario(t, configure, func(c *scenario) {
		for _, duration := range []time.Duration{2 * time.Second, 3 * time.Second, 12 * time.Second} {
			c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+duration
			c.runFor(duration + 6*time.Second)
			uploader := c.getUploader()
			c.require(!c.getNewest().IsInCommitSet(c.findMember(uploader).ID), "%s of the commit set uploads after an outage of %v", uploader, duration)
			c.require(!c.getArchiveStatus().HasSecondUploader, "a handover was taken for a second uploader")
		}
	})
}

func TestOutageIsNoticedWhileTheLogIsIdle(t *testing.T) {
	runScenario(t, useArchive, func(c *scenario) {
		c.stopLoad()
		c.runFor(3 * time.Second)
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.waitFor("the failure is reported", func() bool { return c.getArchiveStatus().Failure.Fault == wire.ArchiveUnreachable })
		c.store.faultyUntil = 0
		c.waitFor("the failure has ended", func() bool { return c.getArchiveStatus().Failure.Fault == "" })
		c.isLoadEnabled = true
	})
}

func TestLostObjectsAreUploadedByTheOnlyNodeThatHasThem(t *testing.T) {
	configure := func(p *parameters) { useArchive(p); p.diskBytes, p.policy.Archive.Age = 16<<20, 0 }
	runScenario(t, configure, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.findMember(c.n1).Name, Key: "history", Value: "until_trim"})
		from := c.getNewestTimeline().getTip().getEnd().Position
		c.saveBytes(256 << 10)
		c.runFor(2 * time.Second)
		released := c.getUploader().getNode().log.GetState().First.Position
		lostCount := c.deleteSegments(func(s archive.Segment) bool { return s.Start.Position >= from && s.End.Position <= released })
		c.require(lostCount > 0, "no object is older than the uploader's log")
		c.waitFor("the loss is reported", func() bool { return len(c.getArchiveStatus().Extent.Missing) > 0 })
		c.waitFor("the archive is whole", func() bool { return len(c.getArchiveStatus().Extent.Ranges) == 1 })
		c.waitFor("an asynchronous standby uploads again", func() bool { return c.getArchiveStatus().Uploader != "" && c.getUploader() != c.n1 })
	})
}

// The primary is cut off before the cluster agrees on an identity, and reaches the store only after that is deleted.
func TestDeposedPrimaryGivesTheArchiveNoSecondIdentity(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		setStoreReachable := func(isReachable bool, hosts ...*host) {
			applyToEach(hosts, func(h *host) { c.store.unreachable[h] = !isReachable })
		}
		others := c.listOthers(c.n1)
		setStoreReachable(false, c.listHosts(kindNode)...)
		c.setPolicy("archive_url", archiveURL)
		c.waitFor("n1 knows of the archive", func() bool { return c.n1.getNode().getEpoch() == c.getNewest().Epoch })
		heal := c.partitionHosts([]*host{c.n1}, others)
		c.waitForNewTerm()
		setStoreReachable(true, others...)
		c.waitFor("a segment is archived", func() bool { return len(c.objects.segments) > 0 })
		setStoreReachable(false, others...)
		c.deleteMetadata()
		setStoreReachable(true, c.n1)
		c.runFor(2 * time.Second)
		c.require(c.n1.getNode().isPrimary, "n1 knows that it was deposed")
		heal()
		setStoreReachable(true, others...)
		saved := c.getNewestTimeline().getSavedOffset()
		c.waitFor("uploads resume", func() bool {
			status := c.getArchiveStatus()
			return status != nil && status.Extent != nil && status.Extent.End.Offset > saved
		})
		c.setPolicy("archive_url", "none")
	})
}

// The stored ledger has the archive's ranges, but not which of the others have expired.
func TestHoleInTheArchiveIsHeldAfterARestartDuringAnOutage(t *testing.T) {
	runScenario(t, useArchiveWithRoom, func(c *scenario) {
		c.store.deniesDeletes = true
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "history", Value: "until_trim"})
		from := c.getNewestTimeline().getTip().getEnd().Position
		c.saveBytes(256 << 10)
		c.runFor(2 * time.Second)
		released := c.getUploader().getNode().log.GetState().First.Position
		// The object that ends at released stays: without a later one, the archive would have no hole, only an earlier end.
		c.deleteSegments(func(s archive.Segment) bool { return s.Start.Position >= from && s.End.Position < released })
		c.waitFor("the hole is reported", func() bool { return len(c.getArchiveStatus().Extent.Missing) > 0 })
		hole := c.getArchiveStatus().Extent.Missing[0]
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "history", Value: "default", AllowHistoryLoss: true})
		c.runFor(2 * time.Second)
		applyToEach(c.listHosts(kindNode), (*host).killProcess)
		applyToEach(c.listHosts(kindNode), (*host).startProcess)
		c.waitForWrites()
		c.runFor(3 * time.Second)
		c.require(c.n1.getNode().first <= hole.First.Position, "n1 has released the log before %d, and the archive lacks %+v", c.n1.getNode().first, hole)
	})
}

// During an outage of the store, every node loses the file of one segment.
func TestLostSegmentKeepsNoOtherOutOfTheArchive(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchiveWithRoom(p); p.policy.Archive.Age = 0 }, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), time.Hour
		c.writeHistory(256 << 10)
		paths := c.getDisk(c.n1).listSegmentFiles()
		path := paths[len(paths)/2]
		lost := c.findSegmentRange(path)[0]
		for _, h := range c.listHosts(kindNode) {
			h.flipBit(path, 0)
			h.getNode().runStep(h.getNode().scrubLog)
		}
		c.store.faultyUntil = 0
		c.waitFor("the archive lacks only that segment, and the nodes have released the log after it", func() bool {
			extent := c.getArchiveStatus().Extent
			return extent != nil && slices.Equal(extent.Missing, ids.RangeSet{lost}) && !slices.ContainsFunc(c.listHosts(kindNode), func(h *host) bool {
				return h.getNode().first <= lost.End.Position
			})
		})
	})
}

// The uploader learns of a longer window from the witnesses, while the primary's last order would let it expire that log.
func TestOrderOfAnEarlierEpochExpiresNothing(t *testing.T) {
	configure := func(p *parameters) { useArchiveWithRoom(p); p.policy.Archive.Age = 2 * time.Second }
	runScenario(t, configure, func(c *scenario) {
		c.waitFor("segments expire", func() bool { return c.counts["archived segment expired"] > 0 })
		uploader := c.getUploader()
		c.store.deniesDeletes = true
		c.runFor(4 * time.Second)
		heal := c.partitionHosts([]*host{c.n1}, []*host{uploader})
		c.setPolicy("history_age", "1h")
		c.waitFor("the uploader knows of the window", func() bool { return uploader.getNode().getEpoch() == c.getNewest().Epoch })
		c.runFor(100 * time.Millisecond)
		c.store.deniesDeletes = false
		expiredCount := c.counts["archived segment expired"]
		c.runFor(2 * time.Second)
		c.requireCount("archived segment expired", expiredCount)
		heal()
		c.setPolicy("history_age", "1s")
	})
}
