package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *scenario) awaitCall(submitted *call) error {
	c.waitFor("the call has completed", func() bool { return submitted.isComplete })
	return submitted.err
}

// appendSingleRecords extends the log to exactly the end of tip.
func (c *scenario) appendSingleRecords(tip *batch) {
	w := c.addWriter()
	w.recordCounts = []int{1}
	for c.getNewestTimeline().getSavedOffset() < tip.getEnd().Offset {
		c.require(c.awaitCall(w.submitCall(false)) == nil, "an unconditional append failed")
	}
}

func TestConditionOfAWriterThatSawLostRecordsFails(t *testing.T) {
	runScenario(t, keepHistory, func(c *scenario) {
		remote := []*host{c.n4, c.n5, c.n6}
		applyToEach(remote, (*host).killProcess)
		c.runFor(200 * time.Millisecond)
		c.waitForWrites()
		c.isLoadEnabled = false
		c.runFor(time.Second)
		lostTip := c.getNewestTimeline().getTip()
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		applyToEach(remote, (*host).startProcess)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitFor("the new term has saved its start", func() bool { return len(c.timelines) == 2 && c.getNewestTimeline().getTip() != nil })
		c.appendSingleRecords(lostTip)

		for _, usesCursor := range []bool{true, false} {
			stale := c.addWriter()
			stale.staleTip, stale.usesCursor = lostTip, func(*call) bool { return usesCursor }
			err := c.awaitCall(stale.submitCall(true))
			isDiverged := errors.Is(err, &wire.Error{Code: wire.CodeDiverged})
			c.require(isDiverged, "with usesCursor %t, the error is %v, expected diverged", usesCursor, err)
		}
		current := c.addWriter()
		for _, usesCursor := range []bool{true, false} { // The bare offset follows the writer's own append.
			current.usesCursor = func(*call) bool { return usesCursor }
			err := c.awaitCall(current.submitCall(true))
			c.require(err == nil, "with usesCursor %t, a writer with the current log got %v", usesCursor, err)
		}
		c.isLoadEnabled = true
	})
}
