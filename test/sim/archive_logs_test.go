package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// The nodes have yet to learn the agreed ID, and so replace their fingerprints with those of another proposal.
func TestNewLogUsesTheStoreAfterALossOfItsDocuments(t *testing.T) {
	runScenario(t, func(p *parameters) { useArchive(p); useLightLoad(p) }, func(c *scenario) {
		c.waitFor("a segment is archived", func() bool { return len(c.objects.segments) > 0 })
		c.setPolicy("failure_timeout", "30s")
		lab, until := c.createNamedLog("lab", "all"), c.now+12*time.Second
		isAgreed := func() bool { return lab.getNewest().Archive.ID != "" }
		c.delayControl = func(route, *wire.Control) time.Duration {
			if isAgreed() {
				return max(0, until-c.now)
			}
			return 0
		}
		c.waitFor("the log agrees on its archive", isAgreed)
		c.deleteMetadata()
		c.runFor(until - c.now)
		c.waitFor("a segment of the new log is archived", func() bool { return len(lab.objects.segments) > 0 })
	})
}

func TestIdleLogIsListedBeforeItsNodesReleaseIt(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveForever(p)
		p.policy.History, p.auditSpacing = topology.HistoryWindow{UntilTrim: true}, time.Minute
	}
	runScenario(t, configure, func(c *scenario) {
		c.saveBytes(32 << 10)
		c.stopLoad()
		c.runFor(15 * time.Second) // The log has had its turn.
		lost := c.findObject(1)
		c.deleteSegments(func(segment archive.Segment) bool { return segment.Start == lost.Start })
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
		c.waitFor("the nodes release the log", func() bool { return c.haveRunningNodesReleased(lost.End.Position) })
		c.findObject(1)
		c.isLoadEnabled = true
	})
}

// An expiry is due again whenever a pass ends, and its turn is a minute away.
func TestDeferredExpiryDoesNotStopTheReleaseOfAnIdleLog(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveWithRoom(p)
		p.policy.History, p.policy.Archive.Age, p.auditSpacing = topology.HistoryWindow{UntilTrim: true}, time.Millisecond, time.Minute
	}
	runScenario(t, configure, func(c *scenario) {
		c.saveBytes(8 << 10)
		c.stopLoad()
		c.runFor(15 * time.Second) // The log has had its turn.
		first := c.findObject(1)
		c.commitChange(topology.Change{Kind: topology.KindTrim, Offset: c.getNewestTimeline().getSavedOffset()})
		c.waitFor("the nodes release the log", func() bool { return c.haveRunningNodesReleased(first.End.Position) })
		c.isLoadEnabled = true
	})
}
