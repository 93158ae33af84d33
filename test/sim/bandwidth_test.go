package sim

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// bulkBytesPerSecond is the mean write rate of configureBulkLoad. A sample of two seconds can be 12% above it.
const bulkBytesPerSecond = 3_000_000

// configureBulkLoad adds n7 to n9, so that two remote sites have three standbys each, and
// writes about 3 MB/s of incompressible records.
func configureBulkLoad(p *parameters) {
	p.nodeSites = []int{0, 0, 0, 1, 1, 1, 2, 2, 2}
	p.policy.SegmentBytes, p.policy.WANCompression, p.cacheBytes = 1<<20, false, 64<<20
	p.writerCount, p.readerCount, p.appendInterval, p.maxRecordBytes = 2, 0, 4*time.Millisecond, 4<<10
	p.syncLatency = 2 * time.Millisecond
	p.diskBytes, p.reserveBytes = 1<<30, 8<<20
}

// limitInterface gives the primary's interface room for copyCount of the eight copies that it sends.
func (c *scenario) limitInterface(copyCount float64) {
	sentBytes := c.n1.egress.sentBytes
	c.runFor(time.Second)
	c.n1.egress.bytesPerSecond = int(copyCount * float64(c.n1.egress.sentBytes-sentBytes) / 8)
}

// interfaceLoad describes a host's interface during some time.
type interfaceLoad struct {
	// delay is the 99th percentile of the queueing delay. addedDelay is the most by which the lower classes have lengthened it.
	delay, addedDelay time.Duration
	// commitDelay is what delay would be if the lower classes sent nothing.
	commitDelay time.Duration
	utilization float64
}

func (c *scenario) measureInterface(h *host, duration time.Duration) (load interfaceLoad) {
	egress := &h.egress
	sentBytes := egress.sentBytes
	var delays, commitDelays []time.Duration
	for end := c.now + duration; c.now < end; c.runFor(time.Millisecond) {
		delays, commitDelays = append(delays, max(0, egress.emptyAt-c.now)), append(commitDelays, max(0, egress.commitsEmptyAt-c.now))
		load.addedDelay = max(load.addedDelay, egress.emptyAt-max(c.now, egress.commitsEmptyAt))
	}
	slices.Sort(delays)
	slices.Sort(commitDelays)
	load.commitDelay = commitDelays[len(commitDelays)*99/100]
	load.delay, load.utilization = delays[len(delays)*99/100], float64(egress.sentBytes-sentBytes)/duration.Seconds()/float64(egress.bytesPerSecond)
	return load
}

func (c *scenario) listAsyncHosts() []*host { return c.listHosts(kindNode)[3:] }

// maxQueueDelay is what promise 13 lets lower classes add to a commit.
const maxQueueDelay = 25 * time.Millisecond

func TestAsyncStandbysLagOnAFullInterface(t *testing.T) {
	for name, ignoresDelay := range map[string]bool{"with the scheduler": false, "without it, commits wait": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, func(p *parameters) {
				configureBulkLoad(p)
				p.policy.ForbidsAutomaticRelay, p.ignoresNetworkDelay = true, ignoresDelay
			}, func(c *scenario) {
				c.limitInterface(4)
				c.runFor(200 * time.Millisecond) // Halving the capacity queues what is sent until the next acknowledgement.
				load := c.measureInterface(c.n1, 2*time.Second)
				delay, utilization := load.delay, load.utilization
				c.require((delay > maxQueueDelay) == ignoresDelay, "the queueing delay is %v; the limit is %v", delay, maxQueueDelay)
				if !ignoresDelay {
					c.require(utilization >= 0.85, "%.2f of the interface is used, expected at least 0.85", utilization)
					throttled := selectElements(c.listAsyncHosts(), func(h *host) bool {
						return c.findStandbyStatus(h).Throttle == wire.ThrottleNetwork && c.findStandbyStatus(h).Relay == ""
					})
					c.require(len(throttled) >= 4, "%v are held back, expected all but the two for which there is room", throttled)
				}
				c.n1.egress.bytesPerSecond = 0
			})
		})
	}
}

// Real processes are allowed 5 s for the same changes and faults.
func TestAsyncStandbysPauseNoWriteOnAFullInterface(t *testing.T) {
	runScenario(t, func(p *parameters) { configureBulkLoad(p); keepHistory(p) }, func(c *scenario) {
		since, term := c.now, c.getNewest().Term
		c.limitInterface(4)
		c.removeStandby(c.n6)
		added := c.startStandby("n10", 0)
		c.waitFor("the new standby copies history", func() bool { return len(added.fetchedBytes) > 0 })
		c.runFor(500 * time.Millisecond)
		slow := c.listAsyncHosts()
		applyToEach(slow, func(h *host) { h.disk.extraSyncLatency, h.bytesPerSecond = 2*maxPause, 100_000 })
		c.runFor(time.Second)
		c.require(c.measureWorstPause(since) <= maxPause, "writes paused for %v, expected at most %v", c.measureWorstPause(since), maxPause)
		c.requireTerm(term)
		applyToEach(slow, func(h *host) { h.disk.extraSyncLatency, h.bytesPerSecond = 0, 0 })
		c.n1.egress.bytesPerSecond = 0
	})
}

func TestFullInterfaceLeavesACandidateForTheCommitSet(t *testing.T) {
	runScenario(t, func(p *parameters) {
		configureBulkLoad(p)
		p.policy.ForbidsAutomaticRelay = true
	}, func(c *scenario) {
		c.limitInterface(4)
		c.runFor(3 * time.Second)
		since := c.now
		c.sync1.killProcess()
		c.runFor(time.Second)
		c.require(c.measureWorstPause(since) <= maxPause, "writes paused for %v, expected at most %v", c.measureWorstPause(since), maxPause)
		c.n1.egress.bytesPerSecond = 0
	})
}

// A batch of large records exceeds its grant many times.
func TestCommitsDoNotWaitForTheGrantsOfAStartedFrame(t *testing.T) {
	runScenario(t, func(p *parameters) {
		configureBulkLoad(p)
		p.policy.ForbidsAutomaticRelay, p.appendInterval, p.maxRecordBytes = true, 64*time.Millisecond, 64<<10
	}, func(c *scenario) {
		c.limitInterface(4)
		c.runFor(time.Second)
		candidate := slices.MinFunc(c.listAsyncHosts(), func(left, right *host) int {
			return cmp.Compare(c.findStandbyStatus(left).Lag.Bytes, c.findStandbyStatus(right).Lag.Bytes)
		})
		c.waitFor("most of a frame waits for grants", func() bool { return candidate.ungrantedBytes > 64<<10 })
		c.sync1.killProcess()
		c.waitFor("commits wait for an async standby", func() bool {
			index := slices.IndexFunc(c.listAsyncHosts(), func(h *host) bool { return c.findStandbyStatus(h).InWaitSet })
			candidate = c.listAsyncHosts()[max(index, 0)]
			return index >= 0
		})
		c.runFor(time.Millisecond) // The sender has to wake.
		c.require(candidate.ungrantedBytes == 0, "commits wait behind %d bytes that need further grants", candidate.ungrantedBytes)
		c.n1.egress.bytesPerSecond = 0
	})
}

// Each short stall of a synchronous standby starts a trial of a warm candidate. Commits take two thirds of
// the interface, so their own bursts queue for longer than maxQueueDelay at some seeds.
func TestWarmCandidateDoesNotFloodAFullInterface(t *testing.T) {
	const maxAddedDelay, maxTotalDelay = 20 * time.Millisecond, 40 * time.Millisecond
	runScenario(t, configureBulkLoad, func(c *scenario) {
		c.limitInterface(3)
		c.runFor(300 * time.Millisecond)
		for range 4 {
			c.sync1.pauseProcess()
			c.schedule(15*time.Millisecond, c.sync1.resumeProcess)
			load := c.measureInterface(c.n1, 150*time.Millisecond)
			c.require(load.addedDelay <= maxAddedDelay, "lower classes add %v to the queue, expected at most %v", load.addedDelay, maxAddedDelay)
			// No scheduler meets maxQueueDelay if commitDelay exceeds it. Any other excess is the known issue, up to limit.
			limit := min(max(maxQueueDelay, load.commitDelay+maxQueueDelay/2), maxTotalDelay)
			c.require(load.delay <= limit, "the queueing delay is %v, of which commits cause %v, expected at most %v", load.delay, load.commitDelay, limit)
			if load.delay > maxQueueDelay && load.commitDelay <= maxQueueDelay {
				knownbug.AllowFailure(t, "Lower traffic classes can add to a queue of over 25 ms", "lower classes raise",
					fmt.Errorf("lower classes raise the queueing delay from %v to %v, expected at most %v", load.commitDelay, load.delay, maxQueueDelay))
			}
		}
		c.n1.egress.bytesPerSecond = 0
	})
}

func TestReturningSiteDoesNotDelayCommits(t *testing.T) {
	runScenario(t, configureBulkLoad, func(c *scenario) {
		c.limitInterface(10)
		site := selectElements(c.listAsyncHosts(), func(h *host) bool { return h.site == 1 })
		applyToEach(site, (*host).pauseProcess)
		c.runFor(time.Second)
		applyToEach(site, (*host).resumeProcess)
		delay := c.measureInterface(c.n1, time.Second).delay
		c.require(delay <= maxQueueDelay, "the queueing delay is %v, expected at most %v", delay, maxQueueDelay)
		applyToEach(site, c.waitForCatchUp)
	})
}

// limitEgress gives each of hosts room for copyCount copies of the log.
func (c *scenario) limitEgress(copyCount int, hosts ...*host) {
	applyToEach(hosts, func(h *host) { h.egress.bytesPerSecond = copyCount * bulkBytesPerSecond })
}

// A synchronous standby sends its acknowledgements, and a primary without one its replies, behind the history that it serves.
func TestSourcesOfHistoryKeepTheirQueuesShort(t *testing.T) {
	for name, syncCount := range map[string]int{"synchronous standbys": 2, "a primary without any": 0} {
		t.Run(name, func(t *testing.T) {
			var underusedCount atomic.Uint64
			runScenario(t, func(p *parameters) {
				configureBulkLoad(p)
				keepHistory(p)
				p.nodeSites, p.stripeBytes = []int{0, 0, 0, 1, 2, 2}, 4<<20
			}, func(c *scenario) {
				sources, limit := []*host{c.sync1, c.sync2}, maxQueueDelay
				applyToEach([]*host{c.n4, c.n5, c.n6}, c.removeStandby)
				if syncCount == 0 {
					c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "sync_standbys", Value: "0"})
					c.waitFor("the primary is alone", func() bool { return len(c.getNewest().CommitSet) == 1 })
					applyToEach(sources, c.removeStandby)
					sources = []*host{c.n1}
					limit += 2 * c.remoteLatency // Its only link, and so its only sign of a queue, is to another site.
				}
				c.runFor(5 * time.Second)
				c.limitEgress(2, sources...)
				added := c.startStandby("n7", 1)
				c.waitFor("history arrives", func() bool { return added.fetchedBytes[sources[0]] > 0 })
				c.runFor(time.Second) // The interface has a third of the capacity that a scheduler assumes, until a queue shows that.
				load := c.measureInterface(sources[0], 500*time.Millisecond)
				c.require(load.delay <= limit, "the queueing delay is %v, expected at most %v", load.delay, limit)
				if load.utilization < 0.7 {
					err := fmt.Errorf("with %d synchronous standbys, %.2f of the interface is used, expected at least 0.7", syncCount, load.utilization)
					c.require(underusedCount.Add(1) <= 1+*scenarioSeedCountFlag/8, "%v, and that is no longer rare", err)
					knownbug.AllowFailure(t, "A source of history can underuse a full interface", `^with (0 synchronous standbys, 0\.[2-7]|2 synchronous standbys, 0\.[5-7])`, err)
				}
				c.limitEgress(0, sources...)
			})
		})
	}
}

func TestRelayTurnsOnAndOffByItself(t *testing.T) {
	runScenario(t, configureBulkLoad, func(c *scenario) {
		hosts := c.listAsyncHosts()
		c.limitInterface(6)
		c.waitForRelay(hosts[:3]...)
		c.waitForRelay(hosts[3:]...)
		c.waitFor("both sites are fresh", func() bool {
			return !slices.ContainsFunc(hosts, func(h *host) bool { return h.getNode().getStatus().Lag.Staleness > 100*time.Millisecond })
		})
		c.n1.egress.bytesPerSecond, c.appendInterval = 0, time.Second
		c.waitFor("the primary feeds every standby again", func() bool { return !c.isAnyRelayed(hosts) })
	})
}

func TestForbiddingTheAutomaticRelayEndsIt(t *testing.T) {
	runScenario(t, configureBulkLoad, func(c *scenario) {
		c.limitInterface(4)
		_, targets := c.waitForRelay(c.n4, c.n5, c.n6)
		c.commitChange(topology.Change{Kind: topology.KindSetPolicy, Key: "automatic_relay", Value: "false"})
		c.runFor(200 * time.Millisecond)
		c.require(c.findStandbyStatus(targets[0]).Relay == "", "%s is still fed by a relay", targets[0])
		c.n1.egress.bytesPerSecond = 0
	})
}

// configureOneRemoteSite is configureBulkLoad with all six asynchronous standbys in one site.
func configureOneRemoteSite(p *parameters) {
	configureBulkLoad(p)
	p.nodeSites, p.policy.SiteRelay = []int{0, 0, 0, 1, 1, 1, 1, 1, 1}, true
}

func TestHeldBackRelayIsNotReplaced(t *testing.T) {
	runScenario(t, configureOneRemoteSite, func(c *scenario) {
		relay, targets := c.waitForRelay(c.listAsyncHosts()...)
		c.n1.egress.bytesPerSecond = bulkBytesPerSecond * 5 / 2 // The relay gets half of the write rate.
		for end := c.now + 4*time.Second; c.now < end; c.runFor(10 * time.Millisecond) {
			name := c.findStandbyStatus(relay).Relay
			c.require(name == "", "%s replaced the relay %s", name, relay)
		}
		c.require(c.findStandbyStatus(relay).Throttle == wire.ThrottleNetwork, "the relay %s is not held back", relay)
		c.n1.egress.bytesPerSecond = 0
		applyToEach(targets, c.waitForCatchUp)
	})
}

func TestWarmTargetsGetTheirBacklogFromTheRelay(t *testing.T) {
	runScenario(t, configureOneRemoteSite, func(c *scenario) {
		_, targets := c.waitForRelay(c.listAsyncHosts()...)
		c.n1.egress.bytesPerSecond = bulkBytesPerSecond * 5 / 2
		c.runFor(2 * time.Second) // The backlog must outlast the trial, or the targets rightly leave the relay.
		countShippedBytes := func() (byteCount int) {
			applyToEach(targets, func(h *host) { byteCount += h.shippedBytes })
			return byteCount
		}
		before, hasWarmTarget := countShippedBytes(), false
		for _, h := range []*host{c.sync1, c.sync2} {
			h.pauseProcess()
			c.schedule(60*time.Millisecond, h.resumeProcess)
		}
		for end := c.now + 200*time.Millisecond; c.now < end; c.runFor(5 * time.Millisecond) {
			hasWarmTarget = hasWarmTarget || slices.ContainsFunc(targets, func(h *host) bool { return c.findStandbyStatus(h).IsWarm })
		}
		c.require(hasWarmTarget, "no target became warm")
		c.require(countShippedBytes() == before, "the primary shipped %d bytes to the targets, expected 0", countShippedBytes()-before)
		c.n1.egress.bytesPerSecond = 0
	})
}
