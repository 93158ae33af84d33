package sim

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

func (c *scenario) restartEveryNode() {
	applyToEach(c.listHosts(kindNode), (*host).killProcess)
	applyToEach(c.listHosts(kindNode), (*host).startProcess)
	c.waitForNewTerm()
}

// requireReplacementBeforeRelease waits until n6, which has the last intact copy of segment, has released it.
func (c *scenario) requireReplacementBeforeRelease(segment archive.Segment) {
	c.waitFor("n6 has released the segment", func() bool { return c.n6.getNode().first >= segment.End.Position })
	isReplacement := func(stored archive.Segment) bool { return stored.End == segment.End && stored.CopyNumber > 0 }
	c.require(slices.ContainsFunc(slices.Collect(maps.Values(c.objects.segments)), isReplacement), "n6 has released the segment before its damaged object was replaced")
}

func giveWindowOf512KiB(p *parameters) {
	p.ownWindows, p.policy.Archive.Interval = []topology.HistoryWindow{{Bytes: 512 << 10}}, time.Second
}

// A full store takes no suspect marker, so only the configuration records the failed read.
func TestLastCopyOfABadObjectIsHeldAcrossARestartOfEveryNode(t *testing.T) {
	for name, test := range map[string]struct{ precedesStartOffset, hasOverride bool }{
		"before StartOffset": {precedesStartOffset: true}, "after StartOffset": {}, "after an override": {hasOverride: true},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, giveWindowOf512KiB, func(c *scenario) {
				segment := c.archiveOlderLog()
				if !test.precedesStartOffset {
					position := ids.Position(c.writeHistory(32<<10)) + 1
					c.writeHistory(128 << 10)
					c.runFor(time.Second)
					segment = c.findObject(position)
				}
				c.require(c.n6.getNode().first <= segment.Start.Position, "n6 has released the segment before the fault")
				c.flipObjectBit(segment.Key)
				c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
				c.requireFailedRead(c.sync1, segment)
				c.writeHistory(512 << 10)
				c.runFor(2 * time.Second)
				c.store.fault = errors.New("connection refused")
				if test.hasOverride {
					applyToEach(c.listHosts(kindNode), (*host).killProcess)
					applyToEach([]*host{c.n1, c.n4, c.n5, c.n6}, (*host).startProcess)
					c.runFor(5 * time.Second)
					c.commitChange(topology.Change{Kind: topology.KindTrustDisks})
					applyToEach(c.listHosts(kindNode), (*host).startProcess)
					c.waitForWrites()
					c.runFor(3 * time.Second)
				}
				c.restartEveryNode()
				c.runFor(2 * time.Second)
				c.store.faultyUntil = c.now
				c.requireReplacementBeforeRelease(segment)
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none", AllowHistoryLoss: true})
			})
		})
	}
}
