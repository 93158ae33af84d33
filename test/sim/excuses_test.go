package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Each test of this file plants a fault next to one that the checks excuse, and requires that they find it.

// runPlantedFault requires that script ends in a violation of the check expected, whose message contains text.
func runPlantedFault(t *testing.T, expected check, text string, configure func(*parameters), script func(*scenario)) {
	t.Helper()
	runFilteredScenario(t, configure, script, func(failure *violation) *violation {
		if failure != nil && failure.check == expected && strings.Contains(failure.message, text) {
			return nil
		}
		return &violation{check: checkScenario, message: fmt.Sprintf("the planted fault ended in %v, expected %q from the check %q", failure, text, expected)}
	})
}

// plantRecordedLoss runs the check of a committed record of the loss of the first record that starts at or after position.
func (c *scenario) plantRecordedLoss(position ids.Position) {
	lost := c.findRecords(ids.NewSuffix(ids.Point{Position: position}))
	c.checkRecordedLoss(c.getNewest(), topology.Change{Kind: topology.KindRecordLoss, Lost: ids.RangeSet{{First: lost.Start, End: lost.End()}}})
}

func (c *scenario) waitUntilGone(position ids.Position) {
	c.waitFor("no holder has the log", func() bool {
		_, isGone := c.selectGone(ids.NewSuffix(ids.Point{}), c.getNewest()).Find(position)
		return isGone
	})
}

func TestReleaseThatOmitsKnownRangesExcusesNoLoss(t *testing.T) {
	runPlantedFault(t, checkCopies, "without a disk fault", useArchiveForever, func(c *scenario) {
		c.store.fault, c.store.faultyUntil = errors.New("connection refused"), c.now+time.Hour
		unarchived := ids.Position(c.writeHistory(16 << 10))
		c.writeHistory(96 << 10)
		release := makeArchiveRelease(c.getArchiveStatus())
		release.Lost = nil
		c.commitChange(release)
		c.waitUntilGone(unarchived + 16<<10)
		c.plantRecordedLoss(unarchived)
	})
}

func TestLostHoldExcusesNoLossOutsideThatMembersWindow(t *testing.T) {
	runPlantedFault(t, checkCopies, "without a disk fault", useLightLoad, func(c *scenario) {
		c.setOwnWindow(c.n5, "96KiB")
		c.setOwnWindow(c.n6, "16KiB")
		c.setPolicy("max_hold_bytes", "32KiB")
		c.n6.cutPower()
		released := ids.Position(c.writeHistory(8 << 10))
		for c.findMember(c.n6).State != topology.StateNeedsResync {
			c.writeHistory(8 << 10)
		}
		for c.n5.getNode().first < released+16<<10 {
			c.writeHistory(8 << 10)
		}
		c.waitUntilGone(released)
		c.plantRecordedLoss(released)
	})
}

func TestFullDiskOfOneNodeExcusesNoDeletionByAnother(t *testing.T) {
	runPlantedFault(t, checkCopies, "which the window of the emptied", keepHistoryBeyondTrim, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.stopLoad()
		c.hasSmallDisk, c.getReplica(c.n6).wasShortOfSpace = true, true
		c.n6.cutPower()
		c.n6.wipeDisk()
		c.trimHalf()
		c.runFor(time.Second)
		trimmed := c.findRecords(ids.NewSuffix(ids.Point{Offset: c.getNewest().TrimOffset})).Start.Position
		for _, h := range c.listHosts(kindNode)[:5] {
			n := h.getNode()
			n.runStep(func() { n.log.Release(trimmed) })
		}
		c.runFor(time.Second)
	})
}

func TestSmallDiskWithFreeSpaceExcusesNoDroppedHold(t *testing.T) {
	runPlantedFault(t, checkHolds, "with an intact disk", func(p *parameters) { p.diskBytes = 64 << 20 }, func(c *scenario) {
		c.checkDroppedHold(c.getNewest(), topology.Change{Kind: topology.KindDropHold, Name: c.n6.Name, Reason: "the disk of n1 would fill"})
	})
}

func TestOverrideExcusesNoLossOfTheLogThatItsAppointeeHas(t *testing.T) {
	runPlantedFault(t, checkCopies, "and a holder has it", keepHistory, func(c *scenario) {
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitForWrites()
		c.plantRecordedLoss(0)
	})
}
