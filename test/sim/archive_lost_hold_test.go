package sim

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

const lostHoldIssue = "A crash or an override can drop the hold of a bad archived object"

// reportDamagedObject damages the object of a segment that only n6 has, and makes sync1 report a failed read. It returns when the
// first node starts to store a ledger with that report. The store is full, so it accepts neither a suspect marker nor a replacement.
func (c *scenario) reportDamagedObject() archive.Segment {
	c.archiveOlderLog()
	position := ids.Position(c.writeHistory(32<<10)) + 1
	c.writeHistory(128 << 10)
	c.runFor(time.Second)
	segment := c.findObject(position)
	c.require(c.n6.getNode().first <= segment.Start.Position, "n6 has released the segment before the fault")
	c.flipObjectBit(segment.Key)
	c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
	c.requireFailedRead(c.sync1, segment)
	hasReportInLedger := func(h *host) bool {
		account := h.getNode().core.GetIdentity().Retention.Ledger.FindAccount("")
		return account != nil && len(account.Damaged.Intersect(ids.NewRangeSet(segment.GetRange()))) > 0
	}
	c.waitFor("a ledger lists the object as damaged", func() bool { return slices.ContainsFunc(c.listHosts(kindNode), hasReportInLedger) })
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
	if !slices.ContainsFunc(slices.Collect(maps.Values(c.store.segments)), isReplacement) {
		return fmt.Errorf("n6 has released the last intact copy of offsets %d to %d, expected a replacement of the damaged object first", segment.Start.Offset, segment.End.Offset)
	}
	return nil
}

func TestHoldOfABadObjectSurvivesACrashOfEveryNodeJustAfterItsReport(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.reportDamagedObject()
		c.restartEveryNode()
		knownbug.ExpectFailure(t, lostHoldIssue, "released the last intact copy", c.checkReplacementBeforeRelease(segment))
	})
}

func TestHoldOfABadObjectSurvivesAnOverrideToAnAsyncStandby(t *testing.T) {
	runScenario(t, giveWindowOf512KiB, func(c *scenario) {
		segment := c.reportDamagedObject()
		c.runFor(2 * time.Second) // The whole commit set stores the ledger.
		commitSet := []*host{c.n1, c.sync1, c.sync2}
		applyToEach(commitSet, (*host).cutPower)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		applyToEach(commitSet, (*host).startProcess)
		knownbug.ExpectFailure(t, lostHoldIssue, "released the last intact copy", c.checkReplacementBeforeRelease(segment))
	})
}

// The override drops the accounts of the stopped members, which have the only intact copies.
func TestOverrideKeepsADamagedSegmentThatIsNotArchived(t *testing.T) {
	const issue = "An override can release a damaged segment that is not archived"
	runKnownBugScenario(t, issue, `n4#\d+ released log up to .*, which is not archived`, useArchive, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = archive.ErrFull, c.now+time.Hour
		c.writeHistory(48 << 10)
		c.runFor(2 * time.Second)
		applyToEach(selectElements(c.listHosts(kindNode), func(h *host) bool { return h != c.n4 }), (*host).cutPower)
		c.n4.flipBit(c.n4.disk.listSegmentFiles()[0], 8*100)
		n := c.n4.getNode()
		n.runStep(n.scrubLog)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.runFor(2 * time.Second)
		c.store.faultyUntil = c.now
	})
}
