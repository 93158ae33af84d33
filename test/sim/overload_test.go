package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// overloadCapacity is the bytes a second that a limited cluster can save.
	overloadCapacity = 1_000_000
	heavyRecordBytes = 30_000
	// maxLightWait is the longest that a light writer's append may take under overload.
	maxLightWait = 2 * time.Second

	slowOverloadIssue = "Overload of very slow disks or links can delay a light writer by over 2 s"
	slowNetworkIssue  = "Overload of a very slow network can make writes flap"
	// A result beyond these is not covered by those issues.
	maxSlowOverloadWait   = 5 * time.Second
	maxOtherLogWait       = 4 * time.Second
	maxSlowNetworkWait    = 6 * time.Second
	minSlowNetworkPercent = 76
	maxNeedlessEpochs     = 3
)

func configureOverload(p *parameters) {
	p.policy.SegmentBytes, p.policy.WANCompression, p.cacheBytes = 1<<20, false, 64<<20
	p.policy.History = topology.HistoryWindow{Bytes: 2 << 20}
	p.writerCount, p.readerCount, p.appendInterval = 1, 0, 200*time.Millisecond
	p.diskBytes, p.reserveBytes = 1<<30, 8<<20
}

func configureSlowFlushes(p *parameters) {
	configureOverload(p)
	p.policy.SegmentBytes, p.journalBytes = 64<<20, 16<<20 // Each segment costs two more flushes.
}

var capacityLimits = map[string]func(*scenario, int){
	"all disks": func(c *scenario, capacity int) {
		applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.writeQueue.bytesPerSecond = capacity })
	},
	"the standbys' disks": func(c *scenario, capacity int) {
		applyToEach(c.listHosts(kindNode)[1:], func(h *host) { h.disk.writeQueue.bytesPerSecond = capacity })
	},
	"network": func(c *scenario, capacity int) { // Each record goes to two synchronous standbys.
		applyToEach(c.listHosts(kindNode), func(h *host) { h.egress.bytesPerSecond = 2 * capacity })
	},
}

// heavyLoad is a set of writers that offer a fixed rate, as far as their buffers take it.
type heavyLoad struct {
	writers   []*writer
	isStopped bool
}

// startHeavyLoad leaves the scenario's own writers as the light ones.
func (c *scenario) startHeavyLoad(writerCount, bytesPerSecond int) *heavyLoad {
	const maxPendingBytes = 24 << 20
	load := new(heavyLoad)
	for range writerCount {
		w := c.addWriter()
		w.resetTimeout = time.Hour
		w.stream.Ordered, load.writers = true, append(load.writers, w)
		w.repeat(time.Duration(writerCount*heavyRecordBytes)*time.Second/time.Duration(bytesPerSecond), func() {
			if !load.isStopped && w.pendingCount*heavyRecordBytes < maxPendingBytes/max(writerCount, 3) {
				c.submitLargeCall(w, heavyRecordBytes)
			}
		})
	}
	return load
}

// finishHeavyLoad requires that every append of the heavy writers is saved. The checks of every run see to their order.
func (c *scenario) finishHeavyLoad(load *heavyLoad) {
	load.isStopped = true
	for _, limit := range capacityLimits {
		limit(c, 0)
	}
	for _, w := range load.writers {
		c.waitFor("a heavy writer has no pending append", func() bool { return w.pendingCount == 0 })
	}
	c.measureWorstPause(0)
	c.waitFor("the overload has ended", func() bool { return !c.getPrimaryStatus().IsOverloaded })
}

// measureWorstLightWait covers the calls of the log's first writer since a time. A failed call is a violation.
func (c *scenario) measureWorstLightWait(since time.Duration) (worst time.Duration) {
	for _, made := range c.calls {
		if made.producer != c.writers[0].producer || made.submittedAt < since {
			continue
		}
		c.require(made.err == nil, "a light append of %v ended with %v", made.submittedAt, made.err)
		wait := c.now - made.submittedAt
		if made.isComplete {
			wait = made.completedAt - made.submittedAt
		}
		worst = max(worst, wait)
	}
	return worst
}

// checkLightWaits returns an error for a wait over maxLightWait. One over maxKnownWait is a violation.
func (c *scenario) checkLightWaits(since, maxKnownWait time.Duration) error {
	worst := c.measureWorstLightWait(since)
	c.require(worst <= maxKnownWait, "a light append took %v, expected at most %v even with the known issue", worst, maxKnownWait)
	if worst > maxLightWait {
		return fmt.Errorf("a light append took %v, expected at most %v", worst, maxLightWait)
	}
	return nil
}

func (c *scenario) requireLightWriterIsServed(t *testing.T, limitName string, since time.Duration) {
	t.Helper()
	issue, maxKnownWait := slowOverloadIssue, maxSlowOverloadWait
	if limitName == "network" {
		issue, maxKnownWait = slowNetworkIssue, maxSlowNetworkWait
	}
	knownbug.AllowFailure(t, issue, "a light append took", c.checkLightWaits(since, maxKnownWait))
}

func (c *scenario) measureSavedRate(duration time.Duration) (bytesPerSecond float64) {
	since := c.now
	c.runFor(duration)
	return float64(c.measureSavedBytes(since)) / duration.Seconds()
}

func (c *scenario) requireSavedRate(duration time.Duration, minBytesPerSecond float64) {
	rate := c.measureSavedRate(duration)
	c.require(rate >= minBytesPerSecond, "%.0f bytes a second were saved, expected at least %.0f", rate, minBytesPerSecond)
}

// waitForNextCommit returns once the writers have the answers to the next commit.
func (c *scenario) waitForNextCommit() {
	saved := c.getNewestTimeline().getTip()
	c.waitFor("more log is saved", func() bool { return c.getNewestTimeline().getTip() != saved })
	c.runFor(5 * time.Millisecond)
}

// requireCapacityIsUsed expects 90% of overloadCapacity.
func (c *scenario) requireCapacityIsUsed(t *testing.T, limitName string, duration time.Duration) {
	t.Helper()
	// One commit can have a tenth of the interval's bytes, so the interval starts and ends with one.
	start := c.now
	c.waitForNextCommit()
	since := c.now
	c.require(since-start <= maxLightWait, "nothing was saved for %v", since-start)
	c.runFor(duration)
	c.waitForNextCommit()
	if percent := 100 * float64(c.measureSavedBytes(since)) / (c.now - since).Seconds() / overloadCapacity; percent < 90 {
		err := fmt.Errorf("%.0f%% of the capacity was saved, expected at least 90%%", percent)
		c.require(limitName == "network" && percent >= minSlowNetworkPercent, "%v", err)
		knownbug.AllowFailure(t, slowNetworkIssue, "of the capacity", err)
	}
}

func TestOverloadedLogSavesItsCapacityAndServesALightWriter(t *testing.T) {
	loads := map[string]struct{ writerCount, factor int }{"one writer at 3 times": {1, 3}, "30 writers at 10 times": {30, 10}}
	for limitName, limit := range capacityLimits {
		for loadName, offered := range loads {
			t.Run(limitName+"/"+loadName, func(t *testing.T) {
				runScenario(t, configureOverload, func(c *scenario) {
					limit(c, overloadCapacity)
					since, term, epoch := c.now, c.getNewest().Term, c.getNewest().Epoch
					load := c.startHeavyLoad(offered.writerCount, offered.factor*overloadCapacity)
					c.runFor(5 * time.Second)
					c.requireCapacityIsUsed(t, limitName, 15*time.Second)
					c.requireLightWriterIsServed(t, limitName, since)
					c.require(c.getPrimaryStatus().IsOverloaded, "the status does not say that the log is overloaded")
					c.require(c.counts["append result: overloaded"] > 0, "no append was refused")
					c.requireCount("append result: unavailable", 0)
					c.requireTerm(term)
					if epochCount := c.getNewest().Epoch - epoch; epochCount > 0 {
						err := fmt.Errorf("the overload caused %d epochs", epochCount)
						c.require(epochCount <= maxNeedlessEpochs, "%v", err)
						knownbug.AllowFailure(t, slowOverloadIssue, "epochs", err)
					}
					c.finishHeavyLoad(load)
				})
			})
		}
	}
}

// The light writer's connections are reset sooner than the log's end is saved.
func TestSavedRetryUnderOverloadWaitsForNoLaterAppend(t *testing.T) {
	runScenario(t, configureOverload, func(c *scenario) {
		capacityLimits["all disks"](c, overloadCapacity)
		load := c.startHeavyLoad(4, 3*overloadCapacity)
		c.waitFor("the log is overloaded", func() bool { return c.getPrimaryStatus().IsOverloaded })
		c.runFor(2 * time.Second)
		since := c.now
		c.writers[0].resetTimeout = 100 * time.Millisecond
		c.writers[0].repeat(20*time.Millisecond, c.writers[0].resetSilentLink)
		c.runFor(4 * time.Second)
		err := c.checkLightWaits(since, 3*time.Second)
		knownbug.AllowFailure(t, slowOverloadIssue, "a light append took", err)
		c.writers[0].resetTimeout = time.Hour
		c.finishHeavyLoad(load)
	})
}

func TestOverloadedLogIsNamedAndStopsNoOther(t *testing.T) {
	runScenario(t, configureOverload, func(c *scenario) {
		lab := c.startNamedLog("lab", "all")
		capacityLimits["all disks"](c, overloadCapacity)
		since := c.now
		load := lab.startHeavyLoad(4, 5*overloadCapacity)
		c.runFor(5 * time.Second)
		lab.requireSavedRate(10*time.Second, 0.9*overloadCapacity)
		knownbug.AllowFailure(t, slowOverloadIssue, "a light append took", c.checkLightWaits(since, maxOtherLogWait))
		c.require(lab.getPrimaryStatus().IsOverloaded && !c.getPrimaryStatus().IsOverloaded, "the status names the wrong log")
		lab.finishHeavyLoad(load)
	})
}

func TestChangesCompleteUnderOverload(t *testing.T) {
	switchOver := func(c *scenario, target *host) func() bool {
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: target.Name})
		return func() bool { return c.getPrimaryHost() == target }
	}
	remove := func(c *scenario, h *host) func() bool {
		c.removeStandby(h)
		return func() bool { return c.getNewest().FindMemberByName(h.Name) == nil }
	}
	changes := map[string]func(*scenario) (isComplete func() bool){
		"switchover to a synchronous standby": func(c *scenario) func() bool { return switchOver(c, c.sync1) },
		"switchover to a lagging standby":     func(c *scenario) func() bool { return switchOver(c, c.n6) },
		"removal of a synchronous standby":    func(c *scenario) func() bool { return remove(c, c.sync1) },
		"removal of an asynchronous standby":  func(c *scenario) func() bool { return remove(c, c.n6) },
		"join": func(c *scenario) func() bool {
			added := c.startStandby("n7", 1)
			added.disk.writeQueue.bytesPerSecond = c.n6.disk.writeQueue.bytesPerSecond
			return func() bool { return c.findMember(added).State == topology.StateActive }
		},
		"join after a dropped hold": func(c *scenario) func() bool {
			c.n6.cutPower()
			c.setPolicy("max_hold_bytes", "1MiB")
			c.hasSmallDisk = true
			c.waitFor("n6 has lost its hold", func() bool { return c.findMember(c.n6).State == topology.StateNeedsResync })
			c.setPolicy("max_hold_bytes", "0")
			c.n6.startProcess()
			return func() bool { return c.findMember(c.n6).State == topology.StateActive }
		},
	}
	for _, limitName := range []string{"all disks", "network"} {
		for changeName, startChange := range changes {
			t.Run(limitName+"/"+changeName, func(t *testing.T) {
				runScenario(t, configureOverload, func(c *scenario) {
					capacityLimits[limitName](c, overloadCapacity)
					since := c.now
					load := c.startHeavyLoad(4, 5*overloadCapacity)
					c.runFor(8 * time.Second)
					isComplete := startChange(c)
					c.waitUntil(checkScenario, time.Minute, 10*time.Millisecond, func() string {
						if isComplete() {
							return ""
						}
						return "the change is not complete"
					})
					c.runFor(2 * time.Second)
					c.requireLightWriterIsServed(t, limitName, since)
					c.finishHeavyLoad(load)
				})
			})
		}
	}
}

func TestSlowFlushesAndStallsRefuseNoAppend(t *testing.T) {
	const bytesPerSecond = 6_000_000
	faults := map[string]func(*scenario){
		"flushes of 200 ms": func(c *scenario) {
			applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.extraSyncLatency = 200 * time.Millisecond })
		},
		"a stall of the primary's disk": func(c *scenario) { c.n1.disk.hungUntil = c.now + 1500*time.Millisecond },
		"a failover":                    func(c *scenario) { c.n1.killProcess() },
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureSlowFlushes, func(c *scenario) {
				load := c.startHeavyLoad(4, bytesPerSecond)
				c.runFor(time.Second)
				inject(c)
				c.runFor(4 * time.Second)
				c.requireSavedRate(3*time.Second, 0.85*bytesPerSecond)
				c.requireCount("append result: overloaded", 0)
				c.finishHeavyLoad(load)
			})
		})
	}
}

func TestLightWriterIsServedAfterASuddenDropOfCapacity(t *testing.T) {
	runScenario(t, configureOverload, func(c *scenario) {
		load := c.startHeavyLoad(4, 10*overloadCapacity)
		c.runFor(2 * time.Second)
		since := c.now
		capacityLimits["all disks"](c, overloadCapacity)
		c.runFor(12 * time.Second)
		knownbug.ExpectFailure(t, "A sudden drop of capacity delays every writer of a busy log", "a light append took", c.checkLightWaits(since, 11*time.Second))
		since = c.now
		c.requireCapacityIsUsed(t, "all disks", 6*time.Second)
		c.requireLightWriterIsServed(t, "all disks", since)
		c.finishHeavyLoad(load)
	})
}

// The disks have no limit of bandwidth, so the logs can save all that is offered.
func TestLogKeepsItsRateWithVerySlowFlushes(t *testing.T) {
	const bytesPerSecond = 2_000_000
	cases := map[string]struct {
		flushLatency, loadLeadTime   time.Duration
		logCount, firstSlowNodeIndex int
	}{
		"300 ms under load":         {flushLatency: 300 * time.Millisecond, loadLeadTime: time.Second, logCount: 1},
		"600 ms under load":         {flushLatency: 600 * time.Millisecond, loadLeadTime: time.Second, logCount: 1},
		"400 ms before the load":    {flushLatency: 400 * time.Millisecond, logCount: 1},
		"400 ms only on standbys":   {flushLatency: 400 * time.Millisecond, loadLeadTime: time.Second, logCount: 1, firstSlowNodeIndex: 1},
		"400 ms shared by two logs": {flushLatency: 400 * time.Millisecond, loadLeadTime: time.Second, logCount: 2},
	}
	for name, test := range cases {
		t.Run(name, func(t *testing.T) {
			runScenario(t, configureSlowFlushes, func(c *scenario) {
				logs, loads := []*scenario{c}, []*heavyLoad{}
				for len(logs) < test.logCount {
					logs = append(logs, c.startNamedLog(fmt.Sprint("log", len(logs)), "all"))
				}
				for _, log := range logs {
					loads = append(loads, log.startHeavyLoad(4, bytesPerSecond/test.logCount))
				}
				c.runFor(test.loadLeadTime)
				applyToEach(c.listHosts(kindNode)[test.firstSlowNodeIndex:], func(h *host) { h.disk.extraSyncLatency = test.flushLatency })
				c.runFor(4 * time.Second)
				c.requireSavedRate(8*time.Second, 0.85*bytesPerSecond/float64(test.logCount))
				c.requireCount("append result: overloaded", 0)
				applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.extraSyncLatency = 0 })
				for index, log := range logs {
					log.finishHeavyLoad(loads[index])
				}
			})
		})
	}
}
