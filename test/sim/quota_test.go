package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// measureSavedBytes returns the size of the records of the calls that have succeeded since a time.
func (c *scenario) measureSavedBytes(since time.Duration) (byteCount int) {
	for _, made := range c.calls {
		if made.log == c.logSimulation && made.isComplete && made.err == nil && made.completedAt >= since {
			for _, data := range made.records {
				byteCount += len(data)
			}
		}
	}
	return byteCount
}

func (c *scenario) getPrimaryStatus() wire.PrimaryStatus {
	if n := c.getNode(c.getPrimaryHost()); n != nil {
		if status := n.getStatus().Primary; status != nil {
			return *status
		}
	}
	return wire.PrimaryStatus{}
}

// waitForMaxBytes also requires that the log then saves nothing more.
func (c *scenario) waitForMaxBytes() {
	c.waitFor("the log is at max_bytes", func() bool { return c.getPrimaryStatus().IsAtMaxBytes })
	c.runFor(time.Second)
	since := c.now
	c.runFor(time.Second)
	status := c.getPrimaryStatus()
	c.require(!status.Writable && strings.Contains(status.Reason, "max_bytes"), "the primary's reason is %q", status.Reason)
	c.require(c.measureSavedBytes(since) == 0, "%d bytes were saved above max_bytes", c.measureSavedBytes(since))
}

func (c *scenario) requireNoPause(since time.Duration) {
	c.require(c.measureWorstPause(since) <= maxPause, "a write to %v waited for %v", c, c.measureWorstPause(since))
}

// submitLargeCall appends one record of over minBytes.
func (c *scenario) submitLargeCall(w *writer, minBytes int) *call {
	c.minRecordBytes, w.recordCounts = minBytes, []int{1}
	defer func() { c.minRecordBytes = 0 }()
	return w.submitCall(false)
}

func TestLogAboveMaxWriteRateIsSlowedAndStopsNoOther(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		const bytesPerSecond, seconds = 4 << 10, 20 // Its writers offer four times as much.
		lab := c.startNamedLog("lab", "all", topology.Setting{Key: "max_write_rate", Value: "4KiB"})
		since := c.now
		c.runFor(seconds * time.Second)
		savedBytes := lab.measureSavedBytes(since)
		c.require(savedBytes > (seconds-2)*bytesPerSecond && savedBytes < (seconds+2)*bytesPerSecond,
			"%d bytes were saved in %d s with a max_write_rate of %d", savedBytes, seconds, bytesPerSecond)
		c.require(c.counts["append result: overloaded"] > 0, "no append was refused")
		c.require(lab.getPrimaryStatus().IsAtMaxWriteRate && !c.getPrimaryStatus().IsAtMaxWriteRate, "the status names the wrong log")
		c.requireNoPause(since)

		lab.setPolicy("max_write_rate", "0")
		c.runFor(500 * time.Millisecond)
		since = c.now
		c.runFor(time.Second)
		lab.requireNoPause(since)
		c.require(!lab.getPrimaryStatus().IsAtMaxWriteRate, "a log without a limit is reported as throttled")
	})
}

func TestLogBelowMaxWriteRateIsNotDelayed(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.MaxWriteRate = 256 << 10 }, func(c *scenario) {
		since := c.now
		c.runFor(3 * time.Second)
		c.requireNoPause(since)
		c.require(!c.getPrimaryStatus().IsAtMaxWriteRate, "an append was throttled")
	})
}

func TestRecordAboveOneSecondOfMaxWriteRatePassesAndIsPaidFor(t *testing.T) {
	runScenario(t, useLightLoad, func(c *scenario) {
		c.setPolicy("max_write_rate", "8KiB")
		c.runFor(time.Second)
		large := c.submitLargeCall(c.writers[0], 40<<10)
		c.waitFor("the large record is saved", func() bool { return large.isComplete && large.err == nil })
		c.runFor(100 * time.Millisecond)
		c.waitForWrites()
		delay := c.now - large.completedAt
		c.require(delay > 4500*time.Millisecond && delay < 7*time.Second, "the next append was saved after %v, expected about 5 s", delay)
	})
}

// The checks of every run find a refused append in the log, a duplicate or a wrong order.
func TestThrottledAppendsSurviveBlocksAndNewTerms(t *testing.T) {
	runScenario(t, func(p *parameters) { forbidRemoteSync(p); p.conditionalRate, p.cancelRate = 0.3, 0.05 }, func(c *scenario) {
		c.setPolicy("max_write_rate", "4KiB")
		c.setPolicy("sync_timeout", "50ms") // The block begins before the queue has drained.
		c.waitFor("an append is refused", func() bool { return c.counts["append result: overloaded"] > 0 })
		first := c.n1.getNode()
		waitForQueue := func() {
			c.waitFor("the queue has most of a second's allowance", func() bool { return first.core.GetQueuedBytes() > 3500 })
		}
		waitForQueue()
		c.sync2.pauseProcess()
		c.waitFor("the primary is blocked", func() bool { return !c.getPrimaryStatus().Writable })
		c.runFor(20 * time.Millisecond)
		end := first.getStatus().Report.End.Offset
		c.runFor(2 * time.Second)
		c.require(first.getStatus().Report.End.Offset == end, "the blocked primary has sequenced records after offset %d", end)
		c.sync2.resumeProcess()
		c.waitForWrites()
		waitForQueue()
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.sync1.Name})
		c.waitFor("the switchover has ended", func() bool { return c.getPrimaryHost() == c.sync1 })
		c.waitFor("the former primary has answered every append", func() bool { return first.unansweredCount == 0 })
		c.waitForWrites()
		c.sync1.cutPower()
		c.waitForNewTerm()
		c.sync1.startProcess()
		c.waitForWrites()
		c.waitFor("the new primary throttles", func() bool { return c.getPrimaryStatus().IsAtMaxWriteRate })
		c.setPolicy("max_write_rate", "0")
	})
}

func TestLogAtMaxBytesStopsNoOtherAndContinuesAtOnce(t *testing.T) {
	remedies := map[string]func(*scenario){
		"trim": func(c *scenario) {
			c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
		},
		"shorter window": func(c *scenario) { c.setPolicy("history_bytes", "8KiB") },
		"higher limit":   func(c *scenario) { c.setPolicy("max_bytes", "1MiB") },
	}
	for name, applyRemedy := range remedies {
		t.Run(name, func(t *testing.T) {
			runScenario(t, keepHistory, func(c *scenario) {
				const limit = 64 << 10
				lab := c.startNamedLog("lab", "all", topology.Setting{Key: "max_bytes", Value: "64KiB"})
				since := c.now
				lab.waitForMaxBytes()
				end := lab.getNewestTimeline().getTip().getEnd().Position
				c.require(end > limit && end < limit+4<<10, "the log has %d bytes, expected just over %d", end, limit)
				c.requireNoPause(since)

				applyRemedy(lab)
				since = c.now
				c.waitFor("a refused append is saved", func() bool { return lab.measureSavedBytes(since) > 0 })
				c.require(c.now-since < 500*time.Millisecond, "writes continued after %v", c.now-since)
				lab.setPolicy("max_bytes", "0")
			})
		})
	}
}

func TestLogAtMaxBytesFailsOverAndSwitchesOver(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.policy.MaxBytes = 128 << 10 }, func(c *scenario) {
		c.waitForMaxBytes()
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.sync1.Name})
		c.waitFor("the switchover has ended", func() bool { return c.getPrimaryHost() == c.sync1 })
		c.waitForMaxBytes()
		c.sync1.cutPower()
		c.waitForNewTerm()
		c.waitForMaxBytes()
		c.setPolicy("max_bytes", "0")
		c.waitForWrites()
	})
}

func TestAgeWindowAtMaxBytesContinuesWhenLogExpires(t *testing.T) {
	configure := func(p *parameters) {
		p.policy.History, p.policy.MaxBytes = topology.HistoryWindow{Age: 12 * time.Second}, 128<<10
	}
	runScenario(t, configure, func(c *scenario) {
		c.waitForMaxBytes()
		c.waitForWrites()
		c.setPolicy("max_bytes", "0")
	})
}

func TestHoldOfAnAbsentStandbyDoesNotCountAgainstMaxBytes(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.MaxBytes = 16 << 10 }, func(c *scenario) {
		c.n6.cutPower()
		since := c.now
		c.waitFor("the hold exceeds max_bytes", func() bool { return c.findStandbyStatus(c.n6).HeldBytes > 64<<10 })
		c.requireNoPause(since)
		c.requireCount("append result: disk_full", 0)
		c.require(c.findMember(c.n6).State == topology.StateActive, "n6 has lost its hold")
	})
}

// A refusal would tell a writer over HTTP that its stored append was refused.
func TestRetryOfAStoredAppendGetsItsOffsetAtEitherLimit(t *testing.T) {
	for key, value := range map[string]string{"max_bytes": "128KiB", "max_write_rate": "8KiB"} {
		t.Run(key, func(t *testing.T) {
			runScenario(t, func(p *parameters) { keepHistory(p); useLightLoad(p) }, func(c *scenario) {
				c.isLoadEnabled = false
				c.setPolicy(key, value)
				c.runFor(time.Second)
				w, end := c.writers[0], c.getNewestTimeline().getSavedOffset()
				stored := c.submitLargeCall(w, 160<<10)
				c.waitFor("the append is sequenced", func() bool { return c.n1.getNode().getStatus().Report.End.Offset > end })
				heal := c.partitionHosts([]*host{w.host}, []*host{c.n1})
				c.waitFor("the writer sends it again", func() bool { return w.producer.GetInFlightCount() == 0 })
				heal()
				since := c.now
				c.waitFor("the retry is answered", func() bool { return stored.isComplete })
				c.require(stored.err == nil && c.counts["retry was deduplicated"] > 0, "the retry was not deduplicated: %v", stored.err)
				c.require(c.now-since < 5*time.Second, "the retry waited for %v", c.now-since)
				c.requireCount("append result: disk_full", 0)
				c.requireCount("append result: overloaded", 0)
				c.setPolicy(key, "0")
				c.isLoadEnabled = true
			})
		})
	}
}

func TestTrimInsideASegmentOfAnEarlierSizeEndsMaxBytes(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.policy.SegmentBytes = 1 << 20 }, func(c *scenario) {
		c.saveBytes(64 << 10)
		trimmed := c.getNewestTimeline().getSavedOffset() - 1
		c.setPolicy("segment_bytes", "4KiB")
		c.saveBytes(1 << 10)
		c.setPolicy("max_bytes", "32KiB")
		c.waitForMaxBytes()
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: trimmed})
		c.waitForWrites()
		c.setPolicy("max_bytes", "0")
	})
}

func TestPrimaryThatStillCopiesItsHistoryCountsAllOfIt(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.policy.MaxBytes = 256 << 10 }, func(c *scenario) {
		created := c.createStoppedConsumer()
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
		c.waitForMaxBytes()
		heldBytes := c.resumeConsumer().Consumer.HeldBytes
		added := c.startStandby("n7", 0)
		added.bytesPerSecond = 8 << 10
		c.waitFor("n7 is active", func() bool { return isActive(c.findMember(added)) })
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: added.Name})
		c.waitFor("n7 leads", func() bool { return c.getPrimaryHost() == added })
		c.waitForMaxBytes()
		resumed := c.resumeConsumer().Consumer
		c.require(added.getNode().first > 128<<10, "n7 has copied most of its history")
		c.require(resumed.HeldBytes > heldBytes*3/4, "the hold from offset %d has %d bytes, expected about %d", created.NextOffset, resumed.HeldBytes, heldBytes)
		added.bytesPerSecond = 0
		c.setPolicy("max_bytes", "0")
		c.deleteConsumer()
	})
}
