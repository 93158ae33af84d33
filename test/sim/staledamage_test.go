package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// overwriteDetectedDamage flips a bit in the last block of the log of h, lets the scrub detect it, and waits until h has
// finished that segment, which writes the block again. It returns true if h still lists the overwritten damage then.
func (c *scenario) overwriteDetectedDamage(h *host) bool {
	n := h.getNode()
	scrubAll := func() {
		_, err := n.log.Scrub(1 << 30)
		n.checkBackgroundError(err)
	}
	var stored ids.Position
	var usedBytes int64
	c.waitFor(h.Name+" is idle, and its last segment ends inside a block", func() bool {
		stored = n.log.GetState().Stored.Position
		usedBytes = int64(stored - n.log.FindSegmentStart(stored).Position)
		return !n.isInsideFlush && usedBytes%vfs.MinBlockSize > 0
	})
	n.runStep(scrubAll) // A complete pass also applies the doublewrite file to the segment.
	paths := c.getDisk(h).listSegmentFiles()
	h.flipBit(paths[len(paths)-1], 8*(usedBytes-1))
	n.runStep(scrubAll)
	c.waitFor(h.Name+" has finished the segment", func() bool {
		return !n.isInsideFlush && n.log.FindSegmentStart(n.log.GetState().Stored.Position).Position >= stored
	})
	c.runFor(2 * time.Millisecond) // The primary gets the acknowledgement.
	_, _, isDamaged := n.log.GetDamage()
	return isDamaged && !c.getReplica(h).hasFlippedBit()
}

func TestOverwrittenDamageIsNotRecordedAsLoss(t *testing.T) {
	runScenario(t, func(p *parameters) {
		useSteadyLoad(p)
		disableReads(p)
		forbidRemoteSync(p) // No partition replaces the standby.
		p.maxRecordBytes, p.policy.SegmentBytes, p.policy.History = 1000, 4096, topology.HistoryWindow{Bytes: 1}
	}, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.sync1.Name, Key: "history", Value: "until_trim"})
		for range 20 { // An attempt has no effect if the standby fetches a repair first, or the other members still hold the segment for it.
			c.runFor(130 * time.Millisecond)
			if c.overwriteDetectedDamage(c.sync1) {
				heal := c.partitionHosts([]*host{c.sync1}, c.listHosts(kindNode))
				c.runFor(500 * time.Millisecond) // The other members release the segment.
				heal()
				c.runFor(time.Second)
			}
		}
	})
}
