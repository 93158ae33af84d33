package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestStallWithoutWitnessesLeavesWritesIndependentOfAsyncStandbys(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		applyToEach(c.witnesses[2:], (*host).killProcess)
		c.runFor(5 * time.Second)
		c.sync2.pauseProcess()
		c.runFor(time.Second)
		c.sync2.resumeProcess()
		c.runFor(time.Second)
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).killProcess)
		c.runFor(time.Second)
		c.waitForWrites()
	})
}

func TestPlannedChangeTakesACandidateWithSlowFlushes(t *testing.T) {
	for name, run := range map[string]func(*scenario){
		"retirement": func(c *scenario) {
			c.removeStandby(c.sync2)
			c.waitFor("the standby is removed", func() bool { return c.findMember(c.sync2) == nil })
		},
		"switchover": func(c *scenario) {
			c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.n4.Name})
			c.waitFor("n4 is the primary", func() bool { return c.getPrimaryHost() == c.n4 })
		},
	} {
		for _, flushTime := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond} {
			t.Run(name+"/"+flushTime.String(), func(t *testing.T) {
				runScenario(t, func(p *parameters) { p.policy.SegmentBytes = 1 << 20 }, func(c *scenario) {
					spares := []*host{c.n4, c.n5, c.n6}
					applyToEach(spares, func(h *host) { h.disk.extraSyncLatency = flushTime })
					c.runFor(2 * time.Second)
					run(c)
					applyToEach(spares, func(h *host) { h.disk.extraSyncLatency = 0 })
				})
			})
		}
	}
}
