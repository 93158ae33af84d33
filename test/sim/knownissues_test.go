package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
)

func TestPrimaryWhoseIterationsAreAllSlowDetectsThatItIsCutOff(t *testing.T) {
	const iterationDuration = 120 * time.Millisecond
	runScenario(t, useLightLoad, func(c *scenario) {
		heal := c.cutOffFromNodes(c.n1)
		for end := c.now + 5*c.policy.SyncTimeout; c.now < end; c.runFor(time.Millisecond) {
			c.n1.pauseProcess()
			c.runFor(iterationDuration)
			c.n1.resumeProcess()
		}
		var err error
		if status := c.n1.getNode().getStatus().Primary; status != nil && status.Writable {
			err = errors.New("the primary is still writable")
		}
		knownbug.ExpectFailure(t, "A host that is short of processor time can be slow to notice that it is cut off", "still writable", err)
		heal()
	})
}

// The disks have no limit of bandwidth, so the log can save all that is offered.
func TestLogKeepsItsRateWithIrregularSlowFlushes(t *testing.T) {
	const bytesPerSecond = 1_000_000
	runScenario(t, configureSlowFlushes, func(c *scenario) {
		load, nodes := c.startHeavyLoad(4, bytesPerSecond), c.listHosts(kindNode)
		c.runFor(time.Second)
		var err error
		for end := c.now + 20*time.Second; c.now < end && err == nil; c.runFor(100 * time.Millisecond) {
			applyToEach(nodes, func(h *host) { h.disk.extraSyncLatency = c.drawDuration(300*time.Millisecond, 900*time.Millisecond) })
			if c.getPrimaryStatus().IsOverloaded {
				err = errors.New("the primary reports overload")
			}
		}
		knownbug.ExpectFailure(t, "Slow flushes of irregular duration can be taken for overload", "reports overload", err)
		applyToEach(nodes, func(h *host) { h.disk.extraSyncLatency = 0 })
		c.finishHeavyLoad(load)
	})
}

// The disk has no limit of bandwidth, and the load fills a segment in less than two flushes.
func TestStandbyWithSmallSegmentsAndSlowFlushesKeepsUp(t *testing.T) {
	const flushLatency = 100 * time.Millisecond
	runScenario(t, func(p *parameters) { disableReads(p); p.minRecordBytes, p.maxRecordBytes = 900, 1000 }, func(c *scenario) {
		c.n6.disk.extraSyncLatency = flushLatency
		c.runFor(time.Second)
		saved := c.getNewestTimeline().getTip()
		c.runFor(10 * flushLatency)
		var err error
		if durable := c.getDisk(c.n6).durable; !durable.hasPrefix(saved) {
			err = fmt.Errorf("n6 has flushed up to %+v, expected %+v", durable.getEnd(), saved.End())
		}
		knownbug.ExpectFailure(t, "A standby with very small segments can fall behind on a slow disk", "n6 has flushed up to", err)
	})
}
