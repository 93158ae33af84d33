package sim

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

func (c *scenario) saveBytes(byteCount int64) {
	start := c.getNewestTimeline().getTip().End().Position
	c.waitFor("the log has grown", func() bool { return int64(c.getNewestTimeline().getTip().End().Position-start) >= byteCount })
}

func (c *scenario) switchOver() {
	c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover})
	c.waitForNewTerm()
	c.waitForWrites()
}

func TestEachHoldSurvivesAChangeOfPrimary(t *testing.T) {
	changes := map[string]func(*scenario){
		"switchover":      (*scenario).switchOver,
		"two switchovers": func(c *scenario) { c.switchOver(); c.switchOver() },
		"two failovers": func(c *scenario) {
			for range 2 {
				primary := c.getPrimaryHost()
				primary.killProcess()
				c.waitForNewTerm()
				primary.startProcess()
				c.waitForWrites()
			}
		},
		"restart of everything": func(c *scenario) {
			c.runFor(1200 * time.Millisecond) // Holds are stored once a second.
			restarted := selectElements(c.listServers(), func(h *host) bool { return h != c.n4 && h != c.n5 })
			applyToEach(restarted, (*host).cutPower)
			applyToEach(restarted, (*host).startProcess)
			c.waitForNewTerm()
			c.waitForWrites()
		},
	}
	for name, changePrimary := range changes {
		t.Run(name, func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				const maxHoldBytes = 256 << 10
				c.n4.cutPower()
				c.saveBytes(maxHoldBytes / 2)
				c.saveBytes(maxHoldBytes / 2)
				c.waitFor("n5 has acknowledged every flush", func() bool {
					return !c.n5.getNode().isWriting && c.findStandbyStatus(c.n5).Durable == c.getDisk(c.n5).durable.End()
				})
				c.n5.pauseProcess()
				c.runFor(200 * time.Millisecond)
				changePrimary(c)
				c.removeStandby(c.n4)
				c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "256KiB"})
				c.runFor(time.Second)

				// Lazy flushes, acknowledgements in flight and the store interval cost a segment each.
				for _, h := range []*host{c.n1, c.sync1, c.sync2, c.n6} {
					extraBytes := int64(c.getDisk(c.n5).durable.End().Position - h.getNode().first)
					c.require(extraBytes <= 3*c.policy.SegmentBytes, "%s keeps %d bytes that n5 has", h, extraBytes)
				}
				c.n5.resumeProcess()
				c.waitForCatchUp(c.n5)
				c.requireCount("epoch: drop_hold", 0)
			})
		})
	}
}

func TestJoiningStandbyIsNotChargedForAnotherHold(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayControl = func(_ route, message *wire.Control) time.Duration {
			for _, change := range message.Propose {
				c.require(change.Kind != topology.KindDropHold || change.Name == c.n4.Name, "the primary proposes to drop the hold of %s", change.Name)
			}
			return 0
		}
		c.n4.cutPower()
		c.saveBytes(128 << 10)
		c.stopLoad()
		added := c.addHost(kindNode, "n7", 1)
		c.addStandby(added)
		c.runFor(time.Second)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "max_hold_bytes", Value: "64KiB"})
		c.runFor(time.Second)
		added.startProcess()
		c.waitForCatchUp(added)
		c.isLoadEnabled = true
	})
}

// overloadLink makes the write rate exceed the link of n6 until its hold is dropped.
func (c *scenario) overloadLink() {
	c.maxRecordBytes, c.n6.bytesPerSecond = 16<<10, 50<<10
	c.waitFor("the hold of n6 is dropped", func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync })
}

func limitHolds(p *parameters) {
	p.policy.MaxHoldBytes, p.policy.SegmentBytes, p.policy.WANCompression, p.windowBytes = 1<<20, 128<<10, false, 64<<10
}

func TestStandbyOnASlowLinkServesItsLogUntilTheLinkRecovers(t *testing.T) {
	runScenario(t, limitHolds, func(c *scenario) {
		c.overloadLink()
		c.runFor(20 * time.Second)
		c.requireCount("epoch: rejoin", 0)
		c.requireCount("log was emptied", 0)
		view := c.n6.getNode().core.GetReadView(c.n6.process.readClock())
		c.require(view.CheckRequest(&wire.ReadRequest{}) == nil && view.Saved.Offset > view.FirstOffset, "n6 serves no records")
		c.require(view.Lag.Staleness >= 20*time.Second && view.Lag.Bytes > 4<<20, "n6 reports a lag of %+v", view.Lag)

		c.n6.bytesPerSecond = 0
		c.runFor(10 * time.Second)
		c.waitForCatchUp(c.n6)
		c.requireCount("epoch: rejoin", 1)
	})
}

func TestAgeWindowIgnoresWallClocks(t *testing.T) {
	const age = 5 * time.Second
	steps := map[string]func(*scenario){
		"forward step":  func(c *scenario) { c.n4.process.wallStep = time.Hour },
		"late primary":  func(c *scenario) { c.n1.process.wallStep = -time.Hour },
		"early primary": func(c *scenario) { c.n1.process.wallStep = time.Hour },
	}
	for name, stepClock := range steps {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.policy.History = topology.HistoryWindow{Age: age} }, func(c *scenario) {
				stepClock(c)
				c.runFor(2 * age)
				added := c.addHost(kindNode, "n7", 1)
				added.startProcess()
				c.addStandby(added)
				c.runFor(age / 2)
				// The check of every release bounds the age from below.
				for _, h := range c.listHosts(kindNode) {
					n := h.getNode()
					oldest := c.now - n.tip.findPrefix(n.first).sealedAt
					c.require(oldest < age+time.Second+age/10, "%s keeps log that is %v old", h, oldest)
				}
			})
		})
	}
}

func TestAgeOfTheLogSurvivesARestartOfEverything(t *testing.T) {
	const age = 12 * time.Second
	for name, isUpgrade := range map[string]bool{"stored ages": false, "directory without ages": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.policy.History = topology.HistoryWindow{Age: age} }, func(c *scenario) {
				c.runFor(age)
				for _, h := range c.listHosts(kindNode) {
					if isUpgrade {
						c.cutPowerWithoutRetention(h)
					} else {
						h.cutPower()
					}
				}
				applyToEach(c.listHosts(kindNode), (*host).startProcess)
				c.runFor(age / 2)
				n := c.n4.getNode()
				oldest := c.now - n.tip.findPrefix(n.first).sealedAt
				c.require(oldest < age+2*time.Second, "n4 keeps log that is %v old", oldest)
			})
		})
	}
}
