package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func TestRemovedStandbyHoldsNoLogAfterFailover(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.n4.cutPower()
		c.runFor(5 * time.Second)
		held := c.getDisk(c.n4).durable.End().Position
		c.require(c.sync1.getNode().first <= held, "a synchronous standby does not hold log for n4")
		c.removeStandby(c.n4)
		c.n1.killProcess()
		c.waitForWrites()
		for _, h := range []*host{c.sync1, c.sync2, c.n5, c.n6} {
			c.waitFor(h.label+" has deleted the log that n4 lacks", func() bool {
				return h.getNode().first > held && len(c.getDisk(h).listSegmentFiles()) == len(h.getNode().log.ListSegments())
			})
		}
	})
}

func TestPausedStandbyContinuesAfterFailover(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.n4.pauseProcess()
		c.runFor(4 * time.Second)
		c.n1.killProcess()
		c.waitForWrites()
		c.require(c.getPrimaryHost() == c.sync1, "%s is the primary, expected the first successor", c.getPrimaryHost())
		c.n1.startProcess()
		c.runFor(4 * time.Second)
		c.n4.resumeProcess()
		c.waitForCatchUp(c.n4)
		c.requireCount("epoch: drop_hold", 0)
		c.requireCount("log was emptied", 0)
	})
}

func TestRemovalFreesTheDiskThatAStuckStandbyFilled(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayProposals(topology.KindDropHold, time.Hour) // The primary would free the space by itself.
		c.n1.disk.memory.SetCapacity(c.reserveBytes + c.journalBytes + 96<<10)
		c.n4.pauseProcess()
		c.waitFor("appends are refused for lack of space", func() bool { return c.counts["append result: disk_full"] > 0 })
		c.removeStandby(c.n4)
		c.waitForWrites()
		c.waitFor("n1 has stored the new epoch", func() bool { return c.getDisk(c.n1).reportedEpoch == c.getNewest().Epoch })
		c.require(c.n1.startCount == 1 && c.getPrimaryHost() == c.n1, "n1 restarted or was deposed")
	})
}

func TestInterruptedCopyOverASlowLinkResumes(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		c.maxRecordBytes = 20 << 10
		c.runFor(3 * time.Second)
		c.maxRecordBytes = 200
		added := c.addHost(kindNode, "n7", 1)
		added.bytesPerSecond = 100 << 10
		added.startProcess()
		c.addStandby(added)
		c.runFor(2 * time.Second)
		status := added.getNode().getStatus()
		c.require(status.Readable && !status.Backfill.IsComplete && status.Backfill.RemainingBytes > 1<<20 && status.Backfill.BytesPerSecond > 0, "the status of n7 is %+v", status)

		copied, first := c.getDisk(added).durable, added.getNode().first
		c.require(copied != nil, "n7 has flushed no log")
		added.cutPower()
		added.startProcess()
		c.require(added.getNode().tip.hasPrefix(copied) && added.getNode().first <= first, "n7 lost its partial copy")
		c.require(!added.getNode().getStatus().Backfill.IsComplete, "n7 has forgotten that it is incomplete")
		added.bytesPerSecond = 0
		c.waitForCompletion(added)
		c.requireCount("log was emptied", 0)
	})
}

func TestRemovingAStandbyThatHoldsThousandsOfSegments(t *testing.T) {
	configure := func(p *parameters) {
		p.policy.SegmentBytes, p.maxRecordBytes, p.appendInterval, p.readerCount = 1<<10, 1500, 5*time.Millisecond, 0
	}
	runScenario(t, configure, func(c *scenario) {
		c.n4.cutPower()
		for len(c.n1.getNode().log.ListSegments()) < 2000 {
			c.runFor(100 * time.Millisecond)
		}
		since := c.now
		c.removeStandby(c.n4)
		c.runFor(maxPause)
		segmentCount := len(c.n1.getNode().log.ListSegments())
		c.require(c.findStandbyStatus(c.n4) == nil && segmentCount < 200, "n1 still retains %d segments", segmentCount)
		c.waitFor("the files are deleted", func() bool {
			c.runFor(100 * time.Millisecond)
			return len(c.getDisk(c.n1).listSegmentFiles()) < 200
		})
		c.require(c.measureWorstPause(since) <= maxPause, "a write waited for %v", c.measureWorstPause(since))
	})
}

func TestStandbyThatStopsReadingCostsNothing(t *testing.T) {
	runScenario(t, func(p *parameters) { p.windowBytes = 4 << 10 }, func(c *scenario) {
		usualPause := c.measureWorstPause(c.now - time.Second)
		since, stalled := c.now, c.n4.process.sockets[slices.IndexFunc(c.n4.process.sockets, func(open *socket) bool {
			_, isLink := open.handler.(*linkEnd)
			return isLink
		})]
		stalled.stalledUntil = c.now + 10*time.Second
		c.runFor(9 * time.Second)
		c.require(!stalled.isClosed && !stalled.peer.isWritable(), "the connection is closed, or its window is not full")
		c.require(stalled.inboxBytes < 2*c.windowBytes, "the sender has queued %d bytes", stalled.inboxBytes)
		c.require(c.measureWorstPause(since) < 2*usualPause, "a write waited for %v, and for %v before", c.measureWorstPause(since), usualPause)
	})
}

func TestRemovedNodeStaysOutAfterRestartsAndNameReuse(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		removedHost, oldID := c.n4, c.findMember(c.n4).ID
		removedHost.saveImage()
		c.removeStandby(removedHost)
		applyToEach(c.listServers(), (*host).cutPower)
		removedHost.restoreImage(0)
		applyToEach(c.listServers(), (*host).startProcess)
		oldTip := removedHost.getNode().tip
		c.waitForWrites()

		successor := c.addHost(kindNode, removedHost.Name, 1)
		successor.startProcess()
		c.addStandby(successor)
		c.waitForCatchUp(successor)
		c.require(c.findMember(successor).ID != oldID, "member ID %d was reused", oldID)
		c.runFor(3 * time.Second)
		c.require(removedHost.getNode().getStatus().Removed && removedHost.getNode().tip == oldTip, "the removed node received log, or does not know of its removal")
		c.require(c.getPrimaryHost().getNode().first > oldTip.End().Position, "log is held for the removed node")
	})
}

func TestLagGrowsOnlyWhileCutOff(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		getView := func() *readview.View { return new(c.n4.getNode().core.GetReadView(c.n4.process.readClock())) }
		request := &wire.ReadRequest{MaxLag: time.Second}
		heal := c.partitionHosts([]*host{c.n4}, []*host{c.n1})
		c.runFor(2 * time.Second)
		refusal := getView().CheckRequest(request)
		c.require(getView().Lag.Staleness >= 2*time.Second && refusal != nil && refusal.Code == wire.CodeLagging,
			"the staleness is %v, and a read with max_lag gets %v", getView().Lag.Staleness, refusal)

		heal()
		c.isLoadEnabled = false
		c.runFor(10 * time.Second)
		c.require(getView().Lag.Staleness < 200*time.Millisecond && getView().CheckRequest(request) == nil, "the idle lag is %+v", getView().Lag)
	})
}
