package sim

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestPendingChangeOfArchiveDoesNotFillADisk(t *testing.T) {
	configure := func(p *parameters) {
		useArchiveForever(p)
		disableReads(p)
		p.ownWindows = []topology.HistoryWindow{{UntilTrim: true}}
	}
	runScenario(t, configure, func(c *scenario) {
		c.writeHistory(64 << 10)
		c.waitFor("n1 has released log", func() bool { return c.n1.getNode().first > 64<<10 })
		change := c.attachCopies(topology.Change{Kind: topology.KindSetPolicy, Key: "archive_url", Value: "none"})
		c.n6.killProcess()
		c.commitChange(change)
		c.saveBytes(128 << 10)
		c.require(c.getNewest().Archive.RetiringEpoch != 0, "the change of archive_url does not wait for n6")
		first, memory := c.n4.getNode().first, c.n4.disk.memory
		memory.SetCapacity(memory.GetUsedBytes() + c.reserveBytes + 8<<10)
		c.waitFor("n4 has released log", func() bool { return c.n4.getNode().first > first })
		c.require(c.getNewest().Archive.RetiringEpoch == 0, "n4 has released log while the change of archive_url is pending")
		c.require(c.getNewest().Policy.Archive.URL == archiveURL, "the archive is given up before n6 has verified its copy")
		c.require(c.findMember(c.n6).State == topology.StateActive, "n6 has lost its hold")
		memory.SetCapacity(c.diskBytes)
		c.n6.startProcess()
	})
}
