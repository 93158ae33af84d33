package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var laggingSeedCountFlag = flag.Uint64("lagging-seeds", 0, "number of seeds of TestRandomFaultsWithLaggingSites, instead of its quick set")

const quickLaggingSeedCount = 30

func TestRandomFaultsWithLaggingSites(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	switch {
	case newFlagTracer().output != nil:
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeedWithLaggingSites)
	case *laggingSeedCountFlag > 0:
		t.Log(runSweep(t, *firstSeedFlag, *laggingSeedCountFlag, (*simulation).runSeedWithLaggingSites).formatReport())
	default:
		runSweep(t, *firstSeedFlag, quickLaggingSeedCount, (*simulation).runSeedWithLaggingSites).requireStates(t, []string{
			"lagging standby released log", "override reverted a trim", "record was readable only for a consumer",
		})
	}
}

func (s *simulation) runSeedWithLaggingSites() {
	chosen := drawParameters(s.seed)
	chosen.drawLaggingSites(s.seed)
	if deriveStream(s.seed, "archive beside lagging sites").drawChance(0.2) {
		chosen.drawArchive(s.seed)
	}
	s.runPlan(drawPlan(s.seed, chosen))
}

// lagRemoteSites returns once the remote standbys need several seconds for the log that is saved.
func (c *scenario) lagRemoteSites() (remote []*host) {
	remote = []*host{c.n4, c.n5, c.n6}
	applyToEach(remote, func(h *host) { h.bytesPerSecond = 4 << 10 })
	c.saveBytes(96 << 10)
	return remote
}

// overrideToRemoteSites returns when a remote standby leads, and the main site is still down.
func (c *scenario) overrideToRemoteSites(remote []*host) {
	applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).cutPower)
	applyToEach(remote, func(h *host) { h.bytesPerSecond = 0 })
	c.runFor(5 * time.Second)
	c.commitChange(topology.Change{Kind: topology.KindAllowDataLoss})
	c.waitForWrites()
}

// useFastLoad also keeps the queues short, so that the primary's limits overtake the log.
func useFastLoad(p *parameters) { p.appendInterval, p.creditBytes = 5*time.Millisecond, 4<<10 }

func TestOverrideRevertsTheTrimThatItsAppointeeLacks(t *testing.T) {
	for name, restartsStandbys := range map[string]bool{"running standbys": false, "restarted standbys": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { keepHistory(p); useFastLoad(p) }, func(c *scenario) {
				c.trimHalf()
				applied := c.getNewest().TrimOffset
				c.runFor(2 * time.Second)
				remote := c.lagRemoteSites()
				c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
				c.runFor(2 * time.Second)
				if restartsStandbys {
					applyToEach([]*host{c.n1, c.sync1, c.sync2}, (*host).pauseProcess)
					applyToEach(remote, (*host).cutPower)
					applyToEach(remote, (*host).startProcess)
				}
				c.overrideToRemoteSites(remote)
				c.require(c.getNewest().TrimOffset == applied, "the trim offset is %d, expected %d", c.getNewest().TrimOffset, applied)
				for _, h := range remote {
					c.waitForReadable(h, applied)
				}
				c.require(len(c.getNewest().Losses) == 0, "the losses are %+v, expected none", c.getNewest().Losses)
			})
		})
	}
}

func TestLaggingStandbyKeepsWhatAnUnreceivedCommitReleases(t *testing.T) {
	runScenario(t, useFastLoad, func(c *scenario) {
		created := c.createStoppedConsumer()
		remote := c.lagRemoteSites()
		last := c.getNewestTimeline().getTip().findLastRecords()
		commit := wire.ConsumerCommit{ID: created.ID, Cursor: wire.Cursor{Offset: last.Start.Offset, Term: last.Term}}
		c.require(c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerCommit, Commit: commit}).IsChanged, "the commit was refused")
		c.runFor(2 * time.Second)
		c.overrideToRemoteSites(remote)
		reset := c.callConsumer(replication.ConsumerRequest{Operation: replication.ConsumerCreate, Settings: wire.ConsumerSettings{Reset: true, From: &created.NextOffset}})
		c.require(reset.Refusal == nil, "the reset was refused: %v", reset.Refusal)
		for _, h := range remote {
			c.waitForReadable(h, created.NextOffset)
		}
		c.deleteConsumer()
	})
}

// The guards of removals and the predictions take the start of each window from these reports.
func TestAppointeeMeasuresItsWindowFromItsOwnEnd(t *testing.T) {
	runScenario(t, useFastLoad, func(c *scenario) {
		c.overrideToRemoteSites(c.lagRemoteSites())
		own := c.getPrimaryHost().getNode().getStatus().Copy
		c.require(own.PolicyStart.Position < own.Saved.Position, "the window starts at %+v, and the log ends at %+v", own.PolicyStart, own.Saved)
	})
}

// The snapshot does not fit beside the log that the trim releases.
func TestFullStandbyAppliesATrimThatItHasNotReached(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); forbidRemoteSync(p) }, func(c *scenario) {
		c.saveBytes(48 << 10)
		c.hasSmallDisk = true
		c.n6.disk.memory.SetCapacity(c.n6.disk.memory.GetUsedBytes() + c.reserveBytes + 8<<10)
		c.saveBytes(48 << 10)
		trimmed := c.getNewestTimeline().getTip().End()
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: trimmed.Offset})
		c.waitFor("n6 has caught up", func() bool { return c.n6.getNode().durable.getEnd().Position >= trimmed.Position })
	})
}
