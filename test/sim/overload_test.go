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

// runOverloadScenario allows a wait of under 5 s. The flapping of a slow network allows 7 s, and 70 to 90% of the capacity.
func runOverloadScenario(t *testing.T, limitName string, script func(*scenario)) {
	t.Helper()
	issue, pattern := slowOverloadIssue, `took 4\.\d+s,`
	if limitName == "network" {
		issue, pattern = "Overload of a very slow network can make writes flap", `took [4-6]\.\d+s,|: [78]\d{5} bytes a second`
	}
	runFilteredScenario(t, configureOverload, script, func(failure *violation) *violation {
		if failure != nil {
			knownbug.AllowFailure(t, issue, pattern, failure)
		}
		return nil
	})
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

// requireLightWriterIsServed covers the calls of the log's first writer since a time.
func (c *scenario) requireLightWriterIsServed(t *testing.T, since time.Duration) {
	knownbug.AllowFailure(t, slowOverloadIssue, "a light append", c.checkLightWaits(since, maxLightWait))
	err := c.checkLightWaits(since, 2*maxLightWait)
	c.require(err == nil, "%v", err)
}

// checkLightWaits returns an error for the first call that took longer than maxWait. A failed call is a violation.
func (c *scenario) checkLightWaits(since, maxWait time.Duration) (err error) {
	for _, made := range c.calls {
		if made.producer != c.writers[0].producer || made.submittedAt < since {
			continue
		}
		wait := c.now - made.submittedAt
		if made.isComplete {
			wait = made.completedAt - made.submittedAt
		}
		c.require(made.err == nil, "a light append of %v ended with %v", made.submittedAt, made.err)
		if err == nil && wait > maxWait {
			err = fmt.Errorf("a light append of %v took %v, expected at most %v", made.submittedAt, wait, maxWait)
		}
	}
	return err
}

func (c *scenario) requireSavedRate(duration time.Duration, minBytesPerSecond float64) {
	err := c.checkSavedRate(duration, minBytesPerSecond)
	c.require(err == nil, "%v", err)
}

func (c *scenario) checkSavedRate(duration time.Duration, minBytesPerSecond float64) error {
	since := c.now
	c.runFor(duration)
	if rate := float64(c.measureSavedBytes(since)) / duration.Seconds(); rate < minBytesPerSecond {
		return fmt.Errorf("%.0f bytes a second were saved, expected at least %.0f", rate, minBytesPerSecond)
	}
	return nil
}

func TestOverloadedLogSavesItsCapacityAndServesALightWriter(t *testing.T) {
	loads := map[string]struct{ writerCount, factor int }{"one writer at 3 times": {1, 3}, "30 writers at 10 times": {30, 10}}
	for limitName, limit := range capacityLimits {
		for loadName, offered := range loads {
			t.Run(limitName+"/"+loadName, func(t *testing.T) {
				runOverloadScenario(t, limitName, func(c *scenario) {
					limit(c, overloadCapacity)
					since, term, epoch := c.now, c.getNewest().Term, c.getNewest().Epoch
					load := c.startHeavyLoad(offered.writerCount, offered.factor*overloadCapacity)
					c.runFor(5 * time.Second)
					c.requireSavedRate(15*time.Second, 0.9*overloadCapacity)
					c.requireLightWriterIsServed(t, since)
					c.require(c.getPrimaryStatus().IsOverloaded, "the status does not say that the log is overloaded")
					c.require(c.counts["append result: overloaded"] > 0, "no append was refused")
					c.requireCount("append result: unavailable", 0)
					c.requireTerm(term)
					if c.getNewest().Epoch != epoch {
						knownbug.AllowFailure(t, slowOverloadIssue, "epochs", fmt.Errorf("the overload caused %d epochs", c.getNewest().Epoch-epoch))
					}
					c.finishHeavyLoad(load)
				})
			})
		}
	}
}

func TestOverloadedLogIsNamedAndStopsNoOther(t *testing.T) {
	runScenario(t, configureOverload, func(c *scenario) {
		lab := c.startNamedLog("lab", "all")
		capacityLimits["all disks"](c, overloadCapacity)
		since := c.now
		load := lab.startHeavyLoad(4, 5*overloadCapacity)
		c.runFor(5 * time.Second)
		lab.requireSavedRate(10*time.Second, 0.9*overloadCapacity)
		c.requireLightWriterIsServed(t, since)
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
				runOverloadScenario(t, limitName, func(c *scenario) {
					capacityLimits[limitName](c, overloadCapacity)
					since := c.now
					load := c.startHeavyLoad(4, 5*overloadCapacity)
					c.runFor(8 * time.Second)
					c.requireLightWriterIsServed(t, since)
					isComplete := startChange(c)
					c.waitUntil(checkScenario, time.Minute, 10*time.Millisecond, func() string {
						if isComplete() {
							return ""
						}
						return "the change is not complete"
					})
					c.runFor(2 * time.Second)
					c.requireLightWriterIsServed(t, since)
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
		c.runFor(4 * time.Second)
		knownbug.ExpectFailure(t, "A sudden drop of capacity delays every writer of a busy log", "a light append", c.checkLightWaits(since, maxLightWait))
		c.finishHeavyLoad(load)
	})
}

// The disks have no limit of bandwidth, so the log could save all that is offered.
func TestLogKeepsItsRateWithVerySlowFlushes(t *testing.T) {
	const bytesPerSecond, issue = 2_000_000, "Flushes of 300 ms or more are taken for overload"
	for flushLatency, mustRecover := range map[time.Duration]bool{300 * time.Millisecond: true, 600 * time.Millisecond: false} {
		t.Run(flushLatency.String(), func(t *testing.T) {
			runScenario(t, configureSlowFlushes, func(c *scenario) {
				load := c.startHeavyLoad(4, bytesPerSecond)
				c.runFor(time.Second)
				applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.extraSyncLatency = flushLatency })
				checkRate := func() error { return c.checkSavedRate(4*time.Second, 0.85*bytesPerSecond) }
				err := checkRate()
				if mustRecover {
					knownbug.AllowFailure(t, issue, "were saved", err)
					for deadline := c.now + 30*time.Second; err != nil; err = checkRate() {
						c.require(c.now < deadline, "the rate has not recovered: %v", err)
					}
				} else {
					knownbug.ExpectFailure(t, issue, "were saved", checkRate())
				}
				applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.extraSyncLatency = 0 })
				c.finishHeavyLoad(load)
			})
		})
	}
}
