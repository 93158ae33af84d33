package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxIdleStaleness allows for two heartbeats and the links between sites.
const maxIdleStaleness = 200 * time.Millisecond

// stopRequests ends the appends and the linearizable queries of all logs, until the cluster is healed.
func (c *scenario) stopRequests() { c.isLoadEnabled, c.skipsQueries = false, true }

func (c *scenario) listNodes() (nodes []*nodeShell) {
	for _, h := range c.listMemberHosts(c.getNewest()) {
		if n := c.getNode(h); n != nil {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

// waitForQuiescence returns once no replica needs a tick for minInterval.
func (c *scenario) waitForQuiescence(minInterval time.Duration) {
	c.waitUntil(checkScenario, 2*time.Minute, 10*time.Millisecond, func() string {
		for _, n := range c.listNodes() {
			if interval := n.core.GetTickInterval(); !n.core.IsQuiescent() || interval < minInterval {
				return fmt.Sprintf("%s ticks every %v, and its quiescence is %v", n.boot, interval, n.core.IsQuiescent())
			}
		}
		return ""
	})
}

// startIdleLogs returns an idle log, which shares its connections with the idle `default`.
func (c *scenario) startIdleLogs(settings ...topology.Setting) *scenario {
	lab := c.startNamedLog("lab", "all", settings...)
	c.stopRequests()
	c.waitForQuiescence(10 * time.Second)
	lab.waitForQuiescence(10 * time.Second)
	return lab
}

func (n *nodeShell) getStaleness() time.Duration {
	return n.core.GetReadView(n.readClock()).Lag.Staleness
}

func TestIdleLogHasNoTimerOrWriteAndStaysFresh(t *testing.T) {
	for _, hasRelays := range []bool{false, true} {
		t.Run(fmt.Sprint("site_relay=", hasRelays), func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.policy.SiteRelay = hasRelays }, func(c *scenario) {
				lab := c.startIdleLogs()
				lab.waitForQuiescence(replication.NoTick)
				describeWork := func() (work []any) {
					for _, n := range lab.listNodes() {
						work = append(work, n.core.GetIdentity().Retention, n.log.GetSaved(), n.core.GetTickInterval())
					}
					return work
				}
				for before, end := describeWork(), c.now+70*time.Second; c.now < end; c.runFor(370 * time.Millisecond) {
					for _, n := range lab.listNodes() {
						c.require(n.getStaleness() <= maxIdleStaleness, "the staleness of %s is %v", n.boot, n.getStaleness())
					}
					primary := lab.getNode(lab.n1).getStatus().Primary
					isUnhealthy := func(s wire.StandbyStatus) bool { return !s.Connected || s.Lag.Staleness > maxIdleStaleness }
					c.require(primary.Writable && !slices.ContainsFunc(primary.Standbys, isUnhealthy), "the status is %+v", primary)
					c.require(slices.Equal(describeWork(), before), "an idle replica has stored something, or has a timer")
				}
			})
		})
	}
}

func TestFirstAppendToAnIdleLogTakesNoFurtherRoundTrip(t *testing.T) {
	const latency = 5 * time.Millisecond
	runScenario(t, func(p *parameters) { p.localLatency = latency }, func(c *scenario) {
		// measureCommit returns the time from the sealing of an append until it is saved.
		measureCommit := func() time.Duration {
			n, previous := c.n1.getNode(), c.getNewestTimeline().getTip()
			w := c.writers[0]
			w.runStep(func() { w.submitCall(false) })
			c.waitFor("the primary is awake", func() bool { return !n.core.IsQuiescent() && n.tip != previous })
			wokenAt := c.now
			c.waitFor("the append is saved", func() bool { return c.getNewestTimeline().getTip() != previous })
			return c.now - wokenAt
		}
		c.stopRequests()
		epoch := c.getNewest().Epoch
		for range 5 {
			c.waitForQuiescence(10 * time.Second)
			c.runFor(5 * time.Second)
			duration := measureCommit()
			c.require(duration < 4*latency, "the commit took %v, and a round trip takes at least %v", duration, 2*latency)
		}
		c.require(c.getNewest().Epoch == epoch, "the epoch went from %d to %d", epoch, c.getNewest().Epoch)
	})
}

func TestIdleLogReplacesALostMemberWithoutAWrite(t *testing.T) {
	faults := map[string]func(*host){"killed": (*host).killProcess, "frozen": (*host).pauseProcess, "powered off": (*host).cutPower}
	for name, inject := range faults {
		t.Run(name+" standby", func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				lab := c.startIdleLogs()
				member, since := lab.getNewest().CommitSet[1].Member, c.now
				inject(lab.sync1)
				c.waitFor("the standby is replaced", func() bool { return !lab.getNewest().IsInCommitSet(member) })
				c.require(c.now-since < c.policy.SyncTimeout+250*time.Millisecond, "the swap took %v", c.now-since)
				lab.waitFor("the log is quiescent without the standby", func() bool { return lab.getNode(lab.n1).core.IsQuiescent() })
				lab.sync1.resumeProcess()
			})
		})
		t.Run(name+" primary", func(t *testing.T) {
			runScenario(t, nil, func(c *scenario) {
				lab := c.startIdleLogs()
				since := c.now
				inject(lab.n1)
				lab.waitForNewTerm()
				c.waitFor("the successor accepts writes", func() bool {
					primary := lab.getNode(lab.getPrimaryHost()).getStatus().Primary
					return primary != nil && primary.Writable
				})
				c.require(c.now-since < c.failureTimeout+500*time.Millisecond, "the failover took %v", c.now-since)
				lab.n1.resumeProcess()
			})
		})
	}
}

// stallLinks holds back the frames of the log's links between from and every other node. Their shared heartbeats pass.
func (c *scenario) stallLinks(from *host, duration time.Duration) {
	for _, open := range from.process.sockets {
		if _, isLink := open.handler.(*linkEnd); isLink && open.node == c.getNode(from) && open.peer != nil {
			open.stalledUntil, open.peer.stalledUntil = c.now+duration, c.now+duration
		}
	}
}

// startIdleLogOnSharedConnections returns a quiescent log with the same primary as `default`, which is quiescent too.
func (c *scenario) startIdleLogOnSharedConnections() *scenario {
	lab := c.startNamedLog("lab", "all")
	if lab.n1 != c.n1 {
		lab.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: c.n1.Name})
		lab.waitFor("n1 leads both logs", func() bool { return lab.getPrimaryHost() == c.n1 })
	}
	c.stopRequests()
	c.waitForQuiescence(time.Second)
	lab.waitForQuiescence(time.Second)
	return lab
}

// The old primary hears no witness, no client and none of the ends of its links, while its heartbeats are still answered.
func TestSharedHeartbeatConfirmsNoDeposedTerm(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		lab := c.startIdleLogOnSharedConnections()
		deposed, term := lab.getNode(c.n1), lab.getNewest().Term
		lab.stallLinks(c.n1, time.Hour)
		c.stallLinks(c.n1, time.Hour)
		c.partitionHosts([]*host{c.n1}, slices.Concat(c.witnesses, c.listHosts(kindClient)))
		lab.waitFor("the log has another term", func() bool { return lab.getNewest().Term > term })
		c.isLoadEnabled = true
		for end := c.now + 2*time.Second; c.now < end; c.runFor(100 * time.Millisecond) {
			deposed.runStep(deposed.checkState)
		}
		c.require(deposed.isPrimary, "the old primary has learned of the new term")
		c.require(deposed.getStaleness() > 1900*time.Millisecond, "the staleness of the old primary is %v", deposed.getStaleness())
		deposed.runStep(func() { deposed.core.ConfirmBounds(deposed.readClock(), deposed.startOffsetQuery()) })
		c.runFor(3 * time.Second)
	})
}

func TestQuiescentBoundsNeedALaterHeartbeatAndWakeNothing(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		lab := c.startIdleLogs()
		primary := lab.getNode(lab.n1)
		findBounds := func(requestedAt time.Time) *wire.Bounds {
			return primary.core.FindQuiescentBounds(primary.readClock(), requestedAt)
		}
		requestedAt, query := primary.readClock(), primary.startOffsetQuery()
		c.require(findBounds(requestedAt) == nil, "an earlier heartbeat has confirmed the term")
		c.runFor(maxIdleStaleness)
		bounds := findBounds(requestedAt)
		c.require(bounds != nil, "no heartbeat has confirmed the term")
		primary.checkOffsetAnswer(query, "a query of a quiescent log", bounds.SavedOffset)
		c.require(primary.core.IsQuiescent() && primary.core.GetTickInterval() >= 10*time.Second, "the query has woken the primary")

		heal := c.partitionHosts([]*host{lab.n1}, []*host{lab.sync2})
		requestedAt = primary.readClock()
		for end := c.now + time.Second; c.now < end; c.runFor(10 * time.Millisecond) {
			c.require(findBounds(requestedAt) == nil || !lab.getNewest().IsInCommitSet(lab.getNewest().FindMemberByName(lab.sync2.Name).ID),
				"the term was confirmed without %s", lab.sync2.Name)
		}
		heal()
	})
}

// A standby misses the Ships that follow an append, and goes on getting the heartbeats of another log.
func TestSharedHeartbeatHidesNoLag(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		lab := c.startIdleLogOnSharedConnections()
		lab.stallLinks(c.n4, 2*time.Second)
		w := lab.writers[0]
		w.runStep(func() { w.submitCall(false) })
		lab.waitForWrites()
		c.runFor(time.Second)
		c.require(lab.getNode(c.n4).getStaleness() >= time.Second, "the staleness of n4 is %v", lab.getNode(c.n4).getStaleness())
		c.require(c.n4.getNode().getStaleness() <= maxIdleStaleness, "its staleness in the idle log is %v", c.n4.getNode().getStaleness())
	})
}

func TestIdleLogIsReleasedWhenItsWindowPasses(t *testing.T) {
	const age = 20 * time.Second
	runScenario(t, func(p *parameters) { p.policy.History = topology.HistoryWindow{Age: age} }, func(c *scenario) {
		c.stopRequests()
		stoppedAt := c.now
		c.waitForQuiescence(5 * time.Second)
		isReleased := func(n *nodeShell) bool { state := n.log.GetState(); return state.First == state.LastCheckpoint }
		c.require(!slices.ContainsFunc(c.listNodes(), isReleased), "a node has only one segment")
		c.runFor(stoppedAt + age + time.Second - c.now)
		for _, n := range c.listNodes() {
			c.require(isReleased(n), "%s keeps the log from %+v", n.boot, n.log.GetState().First)
		}
	})
}

func TestIdleLogIsRepaired(t *testing.T) {
	runScenario(t, func(p *parameters) { keepHistory(p); p.scrubInterval = 200 * time.Millisecond }, func(c *scenario) {
		c.stopRequests()
		c.waitForQuiescence(10 * time.Second)
		for _, h := range []*host{c.n1, c.n4} {
			count := c.counts["log was fetched for a repair"]
			h.flipBit(c.getDisk(h).listSegmentFiles()[0], 8*100)
			c.waitFor(h.label+" repairs its log", func() bool { return c.counts["log was fetched for a repair"] > count })
			c.waitForQuiescence(10 * time.Second)
		}
	})
}
