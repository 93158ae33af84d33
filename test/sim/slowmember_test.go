package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// useSteadyLoad is a configure function with a write every few milliseconds, and Birchmoor's
// round trip of 10 ms to the nearer site.
func useSteadyLoad(p *parameters) {
	p.appendInterval, p.maxRecordBytes, p.policy.SegmentBytes, p.remoteLatency = 10*time.Millisecond, 16, 64<<10, 4*time.Millisecond
	p.readInterval = time.Second
}

// addLocalSpare is useSteadyLoad, with a seventh node in the main site.
func addLocalSpare(p *parameters) {
	useSteadyLoad(p)
	p.nodeSites = []int{0, 0, 0, 1, 1, 2, 0}
}

func (c *scenario) isInCommitSet(h *host) bool {
	return slices.Contains(c.getNewest().ListCommitSetNames(), h.Name)
}

// measureLatency runs for duration, and returns a quantile of the time from a call until its
// result. The writers may be in any site, so only differences mean anything.
func (c *scenario) measureLatency(duration time.Duration, quantile float64) time.Duration {
	first := len(c.calls)
	c.runFor(duration)
	var latencies []time.Duration
	for _, made := range c.calls[first:] {
		if made.isComplete {
			latencies = append(latencies, made.completedAt-made.submittedAt)
		}
	}
	slices.Sort(latencies)
	return latencies[int(quantile*float64(len(latencies)-1))]
}

// requireNoSwap runs for duration, in which no epoch may be committed.
func (c *scenario) requireNoSwap(duration time.Duration) {
	epoch := c.getNewest().Epoch
	c.runFor(duration)
	c.require(c.getNewest().Epoch == epoch, "%d epochs were committed, and the commit set is %v", c.getNewest().Epoch-epoch, c.getNewest().ListCommitSetNames())
}

func (c *scenario) requireBottleneck(h *host, resource wire.Resource) {
	found := c.getPrimaryHost().getNode().getStatus().Primary.Bottleneck
	c.require(found != nil && found.Name == h.Name && found.Resource == resource, "the bottleneck is %+v, expected the %s of %s", found, resource, h)
}

func TestStalledSynchronousStandbyIsReplacedQuickly(t *testing.T) {
	faults := map[string]func(*scenario){
		"frozen": func(c *scenario) { c.sync1.pauseProcess() },
		"cut off": func(c *scenario) {
			c.schedule(2*time.Second, c.partitionHosts([]*host{c.sync1}, c.listOthers(c.sync1)))
		},
		"hung disk": func(c *scenario) { c.sync1.disk.hungUntil = c.now + time.Hour },
		"both":      func(c *scenario) { applyToEach([]*host{c.sync1, c.sync2}, (*host).pauseProcess) },
	}
	for name, inject := range faults {
		for topology, configure := range map[string]func(*parameters){"local spare": addLocalSpare, "no local spare": useSteadyLoad} {
			t.Run(name+", "+topology, func(t *testing.T) {
				runScenario(t, configure, func(c *scenario) {
					normal, since := c.measureLatency(time.Second, 0.5), c.now
					inject(c)
					c.runFor(2 * time.Second)
					limit := 100 * time.Millisecond
					if topology == "local spare" && name != "both" {
						limit = 60 * time.Millisecond
					}
					c.require(c.measureWorstPause(since) <= limit+normal, "writes waited for %v, expected at most %v", c.measureWorstPause(since)-normal, limit)
					applyToEach([]*host{c.sync1, c.sync2}, (*host).resumeProcess)
				})
			})
		}
	}
}

func TestSlowSynchronousStandbyIsReplacedWithinASecond(t *testing.T) {
	faults := map[string]func(*scenario){"lossy link": func(c *scenario) { c.linkFaults[c.sync1] = linkFault{lossRate: 0.05} }}
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		faults[fmt.Sprint("disk ", delay)] = func(c *scenario) { c.sync1.disk.extraSyncLatency = delay }
		faults[fmt.Sprint("link ", delay)] = func(c *scenario) { c.linkFaults[c.sync1] = linkFault{extraRoundTrip: delay} }
	}
	for name, inject := range faults {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addLocalSpare, func(c *scenario) {
				normal := c.measureLatency(time.Second, 0.99)
				inject(c)
				c.runFor(time.Second)
				c.require(!c.isInCommitSet(c.sync1), "%s is still in the commit set", c.sync1)
				latency := c.measureLatency(2*time.Second, 0.99)
				c.require(latency <= normal+3*time.Millisecond, "the p99 is %v, and was %v", latency, normal)
				c.requireNoSwap(5 * time.Second)
			})
		})
	}
}

func TestSlowLocalStandbyReturnsOnlyWhenItIsFasterAgain(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		c.sync1.disk.extraSyncLatency = 40 * time.Millisecond
		c.runFor(time.Second)
		c.require(!c.isInCommitSet(c.sync1), "%s is still in the commit set", c.sync1)
		c.requireNoSwap(10 * time.Second)
		c.sync1.disk.extraSyncLatency = 0
		c.waitFor("the main site has the commit set again", c.isCommitSetInMainSite)
	})
}

// Without appends the standby flushes nothing, so it keeps reporting its last, slow flush.
func TestLocalStandbyReturnsWhileTheLogIsIdle(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		c.sync1.disk.extraSyncLatency = 40 * time.Millisecond
		c.runFor(time.Second)
		c.require(!c.isInCommitSet(c.sync1), "%s is still in the commit set", c.sync1)
		c.stopLoad()
		c.runFor(time.Second)
		c.sync1.disk.extraSyncLatency = 0
		c.waitFor("the main site has the commit set again", c.isCommitSetInMainSite)
	})
}

func TestLongSyncTimeoutToleratesASlowStandby(t *testing.T) {
	configure := func(p *parameters) {
		addLocalSpare(p)
		p.policy.SyncTimeout = 10 * time.Second
	}
	runScenario(t, configure, func(c *scenario) {
		c.sync1.disk.extraSyncLatency = 40 * time.Millisecond
		c.requireNoSwap(5 * time.Second)
		c.sync1.disk.extraSyncLatency = 400 * time.Millisecond
		c.waitFor("the slow standby is replaced", func() bool { return !c.isInCommitSet(c.sync1) })
	})
}

func TestRemoteStandbyThatIsNoFasterReplacesNobody(t *testing.T) {
	configure := func(p *parameters) {
		useSteadyLoad(p)
		p.remoteLatency = 25 * time.Millisecond
	}
	runScenario(t, configure, func(c *scenario) {
		c.linkFaults[c.sync1] = linkFault{extraRoundTrip: 40 * time.Millisecond}
		c.requireNoSwap(5 * time.Second)
		c.requireBottleneck(c.sync1, wire.ResourceLink)
	})
}

func TestMembersThatAreSlowAlikeAreNotSwapped(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond} {
		for name, inject := range map[string]func(*scenario){
			"every disk":           func(c *scenario) { c.delayFlushes(c.listHosts(kindNode), delay) },
			"every standby's disk": func(c *scenario) { c.delayFlushes(c.listHosts(kindNode)[1:], delay) },
			"the primary's link":   func(c *scenario) { c.linkFaults[c.n1] = linkFault{extraRoundTrip: delay} },
		} {
			t.Run(fmt.Sprint(name, " ", delay), func(t *testing.T) {
				runScenario(t, addLocalSpare, func(c *scenario) {
					inject(c)
					c.requireNoSwap(8 * time.Second)
				})
			})
		}
	}
}

func (c *scenario) delayFlushes(hosts []*host, delay time.Duration) {
	applyToEach(hosts, func(h *host) { h.disk.extraSyncLatency = delay })
}

func TestSlowPrimaryIsNamedAndNotDeposed(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		c.n1.disk.extraSyncLatency = 50 * time.Millisecond
		c.requireNoSwap(3 * time.Second)
		c.requireBottleneck(c.n1, wire.ResourceDisk)
		c.n1.disk.extraSyncLatency, c.linkFaults[c.n1] = 0, linkFault{extraRoundTrip: 50 * time.Millisecond}
		c.requireNoSwap(3 * time.Second)
		c.requireBottleneck(c.n1, wire.ResourceLink)
	})
}

func TestSlowStandbyWithoutAReplacementIsNamed(t *testing.T) {
	configure := func(p *parameters) {
		useSteadyLoad(p)
		forbidRemoteSync(p)
	}
	runScenario(t, configure, func(c *scenario) {
		c.sync2.disk.extraSyncLatency = 30 * time.Millisecond
		c.requireNoSwap(2 * time.Second)
		c.requireBottleneck(c.sync2, wire.ResourceDisk)
	})
}

func TestOptionalSwapWaitsForTheWitnesses(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		applyToEach(c.witnesses[2:], (*host).pauseProcess)
		c.runFor(time.Second)
		c.sync1.disk.extraSyncLatency = 50 * time.Millisecond
		c.runFor(2 * time.Second)
		c.require(len(c.proposals) == 0, "%v was proposed, and writes would wait for it until the witnesses return", c.proposals)
		applyToEach(c.witnesses[2:], (*host).resumeProcess)
		c.waitFor("the slow standby is replaced", func() bool { return !c.isInCommitSet(c.sync1) })
	})
}

func TestFlappingStandbyStallsWritesAtMostThreeTimes(t *testing.T) {
	for _, period := range []time.Duration{5 * time.Second, 20 * time.Second} {
		t.Run(period.String(), func(t *testing.T) {
			runScenario(t, func(p *parameters) { p.appendInterval, p.readInterval = 300*time.Millisecond, time.Second }, func(c *scenario) {
				stallCount := 0
				for range 8 {
					if c.isInCommitSet(c.sync1) {
						stallCount++
					}
					heal := c.partitionHosts([]*host{c.sync1}, c.listOthers(c.sync1))
					c.runFor(1200 * time.Millisecond)
					heal()
					c.runFor(period - 1200*time.Millisecond)
				}
				c.require(stallCount <= 3, "%d of 8 flaps stalled writes", stallCount)
				c.runFor(20 * time.Second)
				c.require(c.isCommitSetInMainSite(), "%s has not returned", c.sync1)
			})
		})
	}
}

// countSwapsUnderPauses pauses every node again and again, as on a machine that is short of CPU.
// A node runs for minRunDuration between two of its pauses. If that is 0, they may overlap.
func (c *scenario) countSwapsUnderPauses(duration, maxPauseDuration, minRunDuration time.Duration) int {
	epoch := c.getNewest().Epoch
	earliestPauseTimes := map[*host]time.Duration{}
	for end := c.now + duration; c.now < end; c.runFor(c.drawDuration(0, 100*time.Millisecond)) {
		paused := drawElement(c.random, c.listHosts(kindNode)...)
		if delay := earliestPauseTimes[paused] - c.now; minRunDuration > 0 && delay > 0 {
			c.runFor(delay)
		}
		paused.pauseProcess()
		pauseDuration := c.drawScale(time.Millisecond, maxPauseDuration)
		c.schedule(pauseDuration, paused.resumeProcess)
		earliestPauseTimes[paused] = c.now + pauseDuration + minRunDuration
	}
	return int(c.getNewest().Epoch - epoch)
}

// allowOneNeedlessSwap marks the first swap under pauses as the known issue. A second one is a violation.
func (c *scenario) allowOneNeedlessSwap(t *testing.T, swapCount int) {
	t.Helper()
	c.require(swapCount <= 1, "the commit set changed %d times", swapCount)
	if swapCount > 0 {
		knownbug.AllowFailure(t, "Busy machines can cause a needless swap", "was replaced",
			errors.New("a synchronous standby was replaced by one that pauses as often"))
	}
}

func TestBusyMachinesCauseNoChurn(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		c.allowOneNeedlessSwap(t, c.countSwapsUnderPauses(30*time.Second, 80*time.Millisecond, 0))
	})
}

func TestShortPausesThatMayOverlapCauseNoSwap(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		c.allowOneNeedlessSwap(t, c.countSwapsUnderPauses(10*time.Second, 20*time.Millisecond, 0))
	})
}

// Nearly every seed of TestBusyMachinesCauseNoChurn has its one swap, so this bounds the known issue by the length of the pauses.
func TestShortPausesCauseNoSwap(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		// Without time for a flush between them, two pauses are one stall, which may exceed the 25 ms that permit a swap.
		swapCount := c.countSwapsUnderPauses(10*time.Second, 20*time.Millisecond, 5*time.Millisecond)
		c.require(swapCount == 0, "the commit set changed %d times", swapCount)
	})
}

func TestRestartedCommitSetKeepsItsMembers(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		members := []*host{c.n1, c.sync1, c.sync2}
		applyToEach(members, (*host).killProcess)
		applyToEach(members, func(h *host) { c.linkFaults[h] = linkFault{extraRoundTrip: 30 * time.Millisecond} }) // The spare attaches first.
		applyToEach(members, (*host).startProcess)
		c.waitForNewTerm()
		c.waitForWrites()
		c.require(!c.isInCommitSet(c.findHost("n7")), "the commit set is %v", c.getNewest().ListCommitSetNames())
	})
}

func TestHealthyCommitSetHasNoWarmCandidate(t *testing.T) {
	runScenario(t, addLocalSpare, func(c *scenario) {
		warmCount := c.counts["candidate was warm"]
		c.requireNoSwap(5 * time.Second)
		c.requireCount("candidate was warm", warmCount)
	})
}

func TestSuccessorCompletesItsCommitSetOverIdleLinks(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		c.runFor(5 * time.Second) // The writers connect to the successor.
		c.n1.killProcess()
		c.waitForNewTerm()
		appointedAt := c.now
		c.waitFor("the successor has replaced n1", func() bool { return !c.isInCommitSet(c.n1) })
		c.require(c.now-appointedAt <= 50*time.Millisecond, "the commit set was met %v after the appointment", c.now-appointedAt)
	})
}

func TestRecordThatIsSlowToArriveIsNoStall(t *testing.T) {
	configure := func(p *parameters) {
		useSteadyLoad(p)
		p.appendInterval, p.policy.SegmentBytes = 100*time.Millisecond, 1<<20
	}
	runScenario(t, configure, func(c *scenario) {
		c.sync1.killProcess()
		c.waitFor("a remote standby has replaced it", func() bool { return !c.isInCommitSet(c.sync1) })
		applyToEach([]*host{c.n4, c.n5, c.n6}, func(h *host) { h.bytesPerSecond = 100_000 })
		since := c.now
		// The sizes are random, so four records may all be small.
		for count := 0; count < 4 || count < 20 && c.measureWorstPause(since) <= c.policy.SyncTimeout; count++ {
			c.maxRecordBytes = 150_000
			c.writers[0].submitCall(false)
			c.maxRecordBytes = 16
			c.requireNoSwap(5 * time.Second)
		}
		c.require(c.measureWorstPause(since) > c.policy.SyncTimeout, "no record took longer than sync_timeout to arrive")
	})
}

func TestLaggingStandbyBecomesWarmWhileWritesStall(t *testing.T) {
	configure := func(p *parameters) {
		addLocalSpare(p)
		p.nodeSites, p.policy.SegmentBytes, p.cacheBytes = []int{0, 0, 0, 0, 1, 1}, 1<<20, 64<<20
		p.ineligibleCount = 2
	}
	runScenario(t, configure, func(c *scenario) {
		c.n4.pauseProcess()
		c.maxRecordBytes = 100 << 10
		c.runFor(400 * time.Millisecond)
		c.maxRecordBytes = 16
		c.runFor(time.Second)
		c.require(c.findStandbyStatus(c.n4).Lag.Bytes > 4<<20, "n4 lags by only %d bytes", c.findStandbyStatus(c.n4).Lag.Bytes)
		c.n4.bytesPerSecond = 20 << 20
		c.n4.resumeProcess()
		c.sync1.pauseProcess()
		c.runFor(100 * time.Millisecond)
		status := c.findStandbyStatus(c.n4)
		c.require(status.IsWarm && status.Lag.Bytes > 2<<20, "n4 is %+v, expected it to be warm and still behind", status)
		c.waitFor("n4 has replaced the frozen standby", func() bool { return c.isInCommitSet(c.n4) })
		c.sync1.resumeProcess()
	})
}

func TestSlowPrimaryDetectsAFrozenStandby(t *testing.T) {
	for _, hasSpare := range []bool{true, false} {
		for _, latency := range []time.Duration{120 * time.Millisecond, 400 * time.Millisecond} {
			t.Run(fmt.Sprintf("spare %v, flushes of %v", hasSpare, latency), func(t *testing.T) {
				configure := func(p *parameters) {
					if useSteadyLoad(p); !hasSpare {
						forbidRemoteSync(p)
					}
				}
				runScenario(t, configure, func(c *scenario) {
					c.n1.disk.extraSyncLatency = latency
					c.runFor(2 * time.Second)
					c.sync1.pauseProcess()
					// A flush that starts a segment syncs several times.
					timeout := c.policy.SyncTimeout + 6*latency
					for since := c.now; c.isInCommitSet(c.sync1) && c.n1.getNode().getStatus().Primary.Writable; c.runFor(50 * time.Millisecond) {
						c.require(c.now-since < timeout, "the frozen standby is undetected after %v", timeout)
						for _, w := range c.writers {
							w.replaceProducer() // New clients keep the primary flushing.
						}
					}
					c.sync1.resumeProcess()
				})
			})
		}
	}
}

func TestStallOfSharedStorageIsBlamedOnNoStandby(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		epoch := c.getNewest().Epoch
		for range 5 {
			applyToEach(c.listHosts(kindNode), func(h *host) { h.disk.hungUntil = c.now + 900*time.Millisecond })
			for end := c.now + 1500*time.Millisecond; c.now < end; c.runFor(10 * time.Millisecond) {
				status := c.n1.getNode().getStatus().Primary
				c.require(status.Writable, "writes are refused: %s", status.Reason)
			}
		}
		c.require(c.getNewest().Epoch == epoch, "the epoch went from %d to %d", epoch, c.getNewest().Epoch)
	})
}
