package sim

import (
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func configureSharedDisk(p *parameters) {
	p.readerCount, p.policy.SegmentBytes, p.cacheBytes = 0, 32<<10, 1<<20
}

// leaveFreeBytes shrinks the volume of every node.
func (c *scenario) leaveFreeBytes(freeBytes int64) {
	c.hasSmallDisk = true
	for _, h := range c.listHosts(kindNode) {
		h.disk.memory.SetCapacity(h.disk.memory.GetUsedBytes() + c.reserveBytes + freeBytes)
	}
}

func (c *scenario) measureLogBytes() int64 {
	return int64(c.getNewestTimeline().getTip().getEnd().Position)
}

// appendUntil makes only this log grow fast.
func (c *scenario) appendUntil(description string, condition func() bool) {
	c.appendAtInterval(10*time.Millisecond, description, condition)
}

func (c *scenario) appendAtInterval(interval time.Duration, description string, condition func() bool) {
	var last *call
	c.waitFor(description, func() bool {
		if last == nil || last.isComplete && c.now-last.submittedAt > interval {
			last = c.submitLargeCall(c.writers[0], 16<<10)
		}
		return condition()
	})
}

func (c *scenario) appendUntilSize(sizeBytes int64) {
	c.appendUntil("the log has grown", func() bool { return c.measureLogBytes() >= sizeBytes })
}

func TestLogThatFillsTheDisksStopsNoOther(t *testing.T) {
	// A log of constant size is not the cause, even if it is the largest.
	for name, steadyWindow := range map[string]string{"beside a smaller log": "8KiB", "beside a larger log": "4MiB"} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureSharedDisk, func(c *scenario) {
				steady := c.startNamedLog("steady", "all", topology.Setting{Key: "history_bytes", Value: steadyWindow})
				steady.appendUntilSize(4200 << 10)
				growing := c.startNamedLog("growing", "all", topology.Setting{Key: "history_until_trim", Value: "true"})
				c.leaveFreeBytes(3 << 20)
				since := c.now
				growing.appendUntil("the growing log is refused", func() bool { return strings.Contains(growing.getPrimaryStatus().Reason, "is full") })
				c.runFor(5 * time.Second)
				reason := growing.getPrimaryStatus().Reason
				c.require(strings.Contains(reason, "epochlog trim"), "the reason of the growing log is %q", reason)
				c.requireNoPause(since)
				steady.requireNoPause(since)

				growing.commitChange(topology.Change{Kind: topology.KindTrim, Offset: growing.getNewestTimeline().getSavedOffset()})
				growing.waitForWrites()
				c.leaveFreeBytes(64 << 20)
			})
		})
	}
}

func TestLargestHoldIsDroppedBeforeAnotherLogLosesItsHoldOrStops(t *testing.T) {
	// The margin has only 800 KiB here, and the space of a dropped hold takes up to half a second to return.
	for _, appendInterval := range []time.Duration{50 * time.Millisecond, 10 * time.Millisecond} {
		t.Run("appends every "+appendInterval.String(), func(t *testing.T) {
			runScenario(t, configureSharedDisk, func(c *scenario) {
				held := c.startNamedLog("held", "all")
				growing := c.startNamedLog("growing", "all", topology.Setting{Key: "history_until_trim", Value: "true"})
				c.n6.cutPower()
				held.waitForWrites()
				growing.waitForWrites()
				held.appendUntilSize(4 << 20)
				c.runFor(2 * time.Second) // Its write rate would otherwise predict a full disk at once.
				c.leaveFreeBytes(2 << 20)
				growing.appendAtInterval(appendInterval, "the margin is passed", func() bool { return growing.measureLogBytes() >= 2<<20 })
				growing.appendUntilSize(3 << 20)
				c.require(held.findMember(c.n6).State == topology.StateNeedsResync, "the large hold was not dropped")
				c.require(c.findMember(c.n6).State == topology.StateActive, "the small hold of the default log was dropped")
				c.requireCount("append result: disk_full", 0)
				c.leaveFreeBytes(64 << 20)
			})
		})
	}
}
