package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestDeposedPrimaryWithDamageKeepsTheHistoryBeforeIt(t *testing.T) {
	cases := map[string]func(checkpoint ids.Point, saved *batch) []ids.Position{
		"last checkpoint": func(checkpoint ids.Point, _ *batch) []ids.Position { return []ids.Position{checkpoint.Position} },
		"both sides of the truncation point": func(_ ids.Point, saved *batch) []ids.Position {
			return []ids.Position{saved.Start.Position, saved.End().Position}
		},
	}
	for name, listDamagedPositions := range cases {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.cacheBytes, p.stateStorageInterval = 1, time.Hour }, func(c *scenario) {
				c.commitChange(topology.Change{Kind: topology.KindSetMember, Name: c.n1.Name, Key: "history", Value: "until_trim"})
				c.runFor(3 * time.Second)
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "segment_bytes", Value: "1MiB"})
				c.runFor(time.Second)
				c.isLoadEnabled = false
				c.runFor(3 * time.Second)
				heal := c.partitionHosts([]*host{c.n1}, c.listServers())
				node := c.n1.getNode()
				saved, state := node.tip, node.log.GetState()
				c.writers[0].submitCall(false)
				c.waitFor("n1 has an unsaved tail", func() bool { return node.durable != saved })
				c.dropRedundantCopies(c.n1)
				paths, positions := c.getDisk(c.n1).listSegmentFiles(), listDamagedPositions(state.LastCheckpoint, saved)
				for _, position := range positions {
					c.n1.flipBit(paths[len(paths)-1], 8*int64(position-state.LastCheckpoint.Position))
				}
				c.waitForNewTerm()
				if positions[0] == state.LastCheckpoint.Position { // Only recovery depends on the checkpoint.
					c.n1.killProcess()
					c.n1.startProcess()
				}
				c.isLoadEnabled = true
				c.waitForWrites()
				heal()
				c.waitForCatchUp(c.n1)
				stored := c.n1.getNode().log.ListIntactRanges(state.End.Position)
				c.require(len(stored) > 0 && stored[0].First == state.First, "n1 stores %+v, expected log from %+v", stored, state.First)
			})
		})
	}
}

func TestMissingFilesAreRepairedFromThePeersFirstSegmentOn(t *testing.T) {
	runScenario(t, func(p *parameters) { p.policy.History = topology.HistoryWindow{Bytes: 32 << 10} }, func(c *scenario) {
		c.saveBytes(64 << 10)
		c.n4.killProcess()
		paths := c.getDisk(c.n4).listSegmentFiles()
		c.n4.disk.inspect(func() {
			for _, path := range paths[:len(paths)-2] {
				c.require(c.n4.disk.memory.Remove(path) == nil, "%s cannot be removed", path)
			}
		})
		c.getReplica(c.n4).recordDataLoss()
		c.saveBytes(8 << 10)
		c.isLoadEnabled = false
		c.runFor(time.Second)
		c.n4.startProcess()
		c.waitForCatchUp(c.n4)
		c.waitFor("n4 is repaired", func() bool { return !c.n4.getNode().getStatus().Report.Damaged })
		c.isLoadEnabled = true
	})
}
