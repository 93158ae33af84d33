package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

// hideTermStart fails over, and restarts n4 with damage in every record of where the new term starts.
func (c *scenario) hideTermStart() {
	c.n1.killProcess()
	c.waitForNewTerm()
	log, term := c.n4.getNode().log, c.getNewest().Term
	c.waitFor("n4 has the new term", func() bool { return log.GetState().Terms.LastTerm() == term })
	terms := log.GetState().Terms
	marker := terms[len(terms)-1].Start
	c.waitFor("n4 has flushed records after the next checkpoint", func() bool {
		state := log.GetState()
		return state.LastCheckpoint.Position > marker.Position && state.Durable.Offset > state.LastCheckpoint.Offset
	})
	c.dropRedundantCopies(c.n4)
	c.n4.flipBit(dataDirectory+"/log/doublewrite", 8*envelope.HeaderSize) // Its flush mark has the start of the last term.
	segments := log.ListSegments()
	c.n4.killProcess()
	for index, path := range slices.Backward(c.getDisk(c.n4).listSegmentFiles()) {
		if start := segments[index].Position; start <= marker.Position {
			c.n4.flipBit(path, 8*int64(marker.Position-start))
			break
		}
		c.n4.flipBit(path, 0)
	}
	c.n4.startProcess()
	c.require(c.n4.getNode().log.HasUncertainTerms(), "the damage does not hide the start of term %d", term)
}

// The standbys would cut their logs by its wrong terms.
func TestOverrideAppointsNoLogWithUncertainTerms(t *testing.T) {
	configure := func(p *parameters) {
		keepHistory(p)
		p.stateStorageInterval = time.Hour
	}
	runScenario(t, configure, func(c *scenario) {
		c.hideTermStart()
		report := c.n4.getNode().getStatus().Report
		report.Confirmed = true
		shorter := report
		shorter.Process.Member, shorter.Damaged, shorter.End.Position = c.findMember(c.n5).ID, false, report.End.Position-1
		best, err := c.getNewest().ChooseBestLog(topology.KindAllowDataLoss, &topology.Evidence{Reports: []topology.Report{report, shorter}})
		c.require(err == nil && best.Process == shorter.Process, "the override chose %+v (%v), expected n5", best, err)
	})
}

func TestNodeIgnoresAConfigurationThatAnOverrideAbandoned(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		abandoned := *c.getNewest()
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
		c.waitForWrites()
		abandoned.Epoch = c.getNewest().Epoch + 100
		primary := c.getPrimaryHost().getNode()
		primary.hostCore.HandleControl(primary.readClock(), c.witnesses[0].getPeer(), &wire.Control{Announce: wire.NewAnnounce(&abandoned)})
		c.require(primary.core.GetConfiguration().Epoch < abandoned.Epoch, "the primary adopted the abandoned epoch %d", abandoned.Epoch)
	})
}

func TestPrimarySavesNothingUntilTheWitnessesRejectASeparateOverride(t *testing.T) {
	t.Parallel()
	for name, reachesPrimary := range map[string]bool{"standby": false, "primary": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				c.waitForWrites()
				separate := *c.getNewest()
				separate.ForcedTerm, separate.EarlierForcedTerms = 1000, []ids.Term{0}
				primary, recipient := c.n1.getNode(), c.sync1.getNode()
				if reachesPrimary {
					recipient = primary
				}
				announce := func() {
					recipient.runStep(func() {
						recipient.hostCore.HandleControl(recipient.readClock(), c.witnesses[0].getPeer(), &wire.Control{Announce: wire.NewAnnounce(&separate)})
					})
				}
				applyToEach(c.witnesses, (*host).killProcess)
				announce()
				if !reachesPrimary {
					c.waitFor("the primary refuses writes", func() bool { return strings.Contains(primary.getStatus().Primary.Reason, "separate override") })
				}
				expected := primary.getStatus().Report.Saved
				c.runFor(time.Second)
				c.require(primary.getStatus().Report.Saved == expected, "the primary saved up to %v, expected %v", primary.getStatus().Report.Saved, expected)

				applyToEach(c.witnesses, (*host).startProcess)
				c.waitForWrites()
				c.runFor(time.Second)
				applyToEach(c.witnesses, (*host).killProcess)
				announce()
				c.runFor(time.Second)
				c.waitForWrites()
			})
		})
	}
}

func TestStandbyWithoutItsHoldServesItsLogAfterAnOverrideThatKeepsIt(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.MaxHoldBytes = 16 << 10 }, func(c *scenario) {
		needsResync := func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync }
		c.n6.pauseProcess()
		c.waitFor("n6 has lost its hold", needsResync)
		applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).killProcess)
		c.n1.startProcess()
		c.runFor(5 * time.Second)
		c.commitChange(topology.Change{Kind: topology.KindTrustDisks})
		c.waitForWrites()
		c.n6.bytesPerSecond = 4 << 10 // It cannot rejoin over that link.
		c.n6.resumeProcess()
		c.waitFor("n6 follows the new term", func() bool { return c.findStandbyStatus(c.n6).Connected })
		c.waitFor("n6 serves reads", func() bool { return c.n6.getNode().isReadable })
		c.require(needsResync(), "n6 served reads only after it had rejoined")
		c.n6.bytesPerSecond = 0
	})
}
