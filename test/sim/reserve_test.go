package sim

import (
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestAsyncStandbyWithASmallDiskKeepsItsReserve(t *testing.T) {
	cases := map[string]struct{ isRelayed, isBehind bool }{"shipped": {}, "relayed": {isRelayed: true}, "fetched": {isBehind: true}}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			configure := func(p *parameters) {
				keepHistory(p)
				p.creditBytes, p.policy.SiteRelay = 32<<10, test.isRelayed
			}
			runScenario(t, configure, func(c *scenario) {
				memory := c.n5.disk.memory
				capacityBytes := memory.GetUsedBytes() + c.reserveBytes + 64<<10
				if memory.SetCapacity(capacityBytes); test.isBehind {
					c.n5.killProcess()
				}
				c.maxRecordBytes = 2000
				c.saveBytes(512 << 10)
				c.n5.startProcess()
				c.waitFor("n5 is full", func() bool { return c.n5.getNode().log.GetFreeBytes() <= 0 })
				c.saveBytes(256 << 10)
				freeBytes := capacityBytes - memory.GetUsedBytes()
				c.require(freeBytes >= c.reserveBytes/2, "n5 has %d free bytes, and a reserve of %d", freeBytes, c.reserveBytes)
				c.maxRecordBytes = 20
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "history_bytes", Value: "8KiB"})
				c.waitForCatchUp(c.n5)
			})
		})
	}
}
