package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var siteSeedCountFlag = flag.Uint64("site-seeds", 0, "number of seeds of TestRandomFaultsOfSites, instead of its quick set")

const quickSiteSeedCount = 50

// requiredSiteStates must each be reached by the quick set.
var requiredSiteStates = []string{
	"record was saved in several sites", "site lost all its disks",
	"action: killed site", "action: frozen site", "action: isolated site", "action: set sync_sites",
	"epoch: failover", "epoch: switchover", "witnesses moved a log: remove_standby",
}

func TestRandomFaultsOfSites(t *testing.T) {
	if testing.Short() {
		t.Skip("short mode is for the race detector")
	}
	t.Parallel()
	switch {
	case newFlagTracer().output != nil:
		runSweep(t, *firstSeedFlag, 1, (*simulation).runSeedWithSites)
	case *siteSeedCountFlag > 0:
		t.Log(runSweep(t, *firstSeedFlag, *siteSeedCountFlag, (*simulation).runSeedWithSites).formatReport())
	default:
		runSweep(t, *firstSeedFlag, quickSiteSeedCount, (*simulation).runSeedWithSites).requireStates(t, requiredSiteStates)
	}
}

// runSeedWithSites gives half of the seeds further logs.
func (s *simulation) runSeedWithSites() {
	chosen := drawParameters(s.seed)
	chosen.drawSites(s.seed)
	if s.seed%2 == 0 {
		chosen.drawLogs(s.seed)
	}
	s.runPlan(drawPlan(s.seed, chosen))
}

// runSiteScenario runs script on the reference cluster with sync_sites = 2 and a round trip of 2 ms between sites.
func runSiteScenario(t *testing.T, configure func(*parameters), script func(*scenario)) {
	t.Helper()
	if testing.Short() {
		t.Skip("short mode is for the race detector, and a scenario runs on one goroutine")
	}
	t.Parallel()
	runSeeds(t, func(seed uint64) *violation {
		c := newScenario(seed)
		return c.catchViolation(func() {
			chosen := newReferenceParameters()
			chosen.policy.SyncSites, chosen.remoteLatency = 2, time.Millisecond
			if configure != nil {
				configure(&chosen)
			}
			c.startCluster(chosen)
			nodes := c.listHosts(kindNode)
			c.n1, c.n4, c.n5, c.n6, c.witnesses = nodes[0], nodes[3], nodes[4], nodes[5], c.listHosts(kindWitness)
			c.waitForWrites()
			c.runFor(2 * time.Second)
			script(c)
			c.healCluster()
			c.checkProgress()
		})
	})
}

// listCommitSetSites returns the site of each entry.
func (s *logSimulation) listCommitSetSites() (sites []int) {
	for _, entry := range s.getNewest().CommitSet {
		sites = append(sites, s.getMemberHost(entry.Member).site)
	}
	return sites
}

// siteLosses each return the function that brings the site back.
var siteLosses = map[string]func(c *scenario, lost []*host) (restore func()){
	"kill": func(_ *scenario, lost []*host) func() {
		applyToEach(lost, (*host).killProcess)
		return func() { applyToEach(lost, (*host).startProcess) }
	},
	"freeze": func(_ *scenario, lost []*host) func() {
		applyToEach(lost, (*host).pauseProcess)
		return func() { applyToEach(lost, (*host).resumeProcess) }
	},
	"cut": func(c *scenario, lost []*host) func() { return c.partitionHosts(lost, c.listOthers(lost...)) },
	"disks": func(_ *scenario, lost []*host) func() {
		applyToEach(lost, (*host).cutPower)
		applyToEach(lost, (*host).wipeDisk)
		return func() { applyToEach(lost, (*host).startProcess) }
	},
}

// loseSite requires that every log saves again within failure_timeout + 1 s.
func (c *scenario) loseSite(site int, lose func(*scenario, []*host) func()) (restore func()) {
	lostAt := c.now
	restore = lose(c, c.listSite(site))
	c.waitUntil(checkScenario, c.getCluster().FailureTimeout+time.Second, time.Millisecond, func() string {
		return c.findProblem(func(log *logSimulation) string {
			if log.lastSavedCall == nil || log.lastSavedCall.submittedAt < lostAt || slices.Contains(log.listCommitSetSites(), site) {
				return fmt.Sprint("no new append is saved, with the commit set in the sites ", log.listCommitSetSites())
			}
			return ""
		})
	})
	c.trace(nil, "every log saves again after %v", c.now-lostAt)
	return restore
}

// The first seed loses the primaries' site. Further seeds take the sites in turn.
func TestEveryLogSavesSoonAfterTheLossOfAnySite(t *testing.T) {
	for name, lose := range siteLosses {
		t.Run(name, func(t *testing.T) {
			runSiteScenario(t, useLightLoad, func(c *scenario) {
				lab := c.startNamedLog("lab", "site0=2,site1=2,site2=1")
				logs := []*scenario{c, lab, c.startNamedLog("ward", "auto", oneSyncStandby)}
				if c.seed%2 == 1 {
					c.setPolicy("failure_timeout", "1s")
				}
				c.runFor(time.Second)
				swapCount := c.counts["epoch: set_commit_set"]
				restore := c.loseSite(int(c.seed+2)%3, lose)
				swapCount = c.counts["epoch: set_commit_set"] - swapCount
				c.require(swapCount <= len(logs), "%d logs made %d swaps", len(logs), swapCount)
				c.runFor(2 * time.Second)
				returnedAt := c.now
				restore()
				c.runFor(6 * time.Second)
				for _, log := range logs {
					pause := log.measureWorstPause(returnedAt)
					c.require(pause <= maxPause, "the return of the site paused %v for %v", log.logSimulation, pause)
				}
			})
		})
	}
}

func TestWitnessesHaveALeaderSoonAfterTheLossOfItsSite(t *testing.T) {
	runSiteScenario(t, nil, func(c *scenario) {
		for range 10 {
			lost := c.listSite(c.waitForWitnessLeader(c.witnesses...).site)
			lostAt, restore := c.now, siteLosses["cut"](c, lost)
			c.waitForWitnessLeader(selectElements(c.witnesses, func(h *host) bool { return !slices.Contains(lost, h) })...)
			c.require(c.now-lostAt <= 1200*time.Millisecond, "the election took %v", c.now-lostAt)
			restore()
			c.runFor(2 * time.Second)
		}
	})
}

func TestSlowLinksNeverBringTheCommitSetIntoOneSite(t *testing.T) {
	runSiteScenario(t, nil, func(c *scenario) {
		for _, h := range []*host{c.n4, c.n5, c.n6} {
			c.linkFaults[h] = linkFault{extraRoundTrip: 150 * time.Millisecond}
		}
		epoch := c.getNewest().Epoch
		c.runFor(20 * time.Second)
		c.waitForWrites()
		c.require(c.getNewest().Epoch == epoch, "equally slow sites led to %d epochs", c.getNewest().Epoch-epoch)
	})
}

func TestSlowSiteGivesWayToAFasterOne(t *testing.T) {
	runSiteScenario(t, nil, func(c *scenario) {
		slow := linkFault{extraRoundTrip: 60 * time.Millisecond}
		c.linkFaults[c.n4], c.linkFaults[c.n5] = slow, slow
		c.waitFor("site2 has replaced site1", func() bool { return slices.Equal(c.listCommitSetSites(), []int{0, 0, 2}) })
	})
}

func TestWritesWaitWhileOnlyOneSiteRuns(t *testing.T) {
	runSiteScenario(t, nil, func(c *scenario) {
		applyToEach([]*host{c.n4, c.n5, c.n6}, (*host).killProcess)
		c.runFor(100 * time.Millisecond)
		saved := c.getNewestTimeline().getSavedOffset()
		c.runFor(10 * time.Second)
		c.require(c.getNewestTimeline().getSavedOffset() == saved, "records were saved in one site")
		c.setPolicy("sync_sites", "1")
		c.waitForWrites()
	})
}

// The candidate has the records, but the committed set does not name it, so the loss of site0 could not be survived.
func TestRaisedSyncSitesSavesNothingBeforeTheSwapIsCommitted(t *testing.T) {
	runScenario(t, nil, func(c *scenario) {
		c.delayProposals(topology.KindSetCommitSet, c.now+2*time.Second)
		c.setPolicy("sync_sites", "2")
		c.waitFor("the primary proposes a swap", func() bool { return len(c.proposals) > 0 })
		saved := c.getNewestTimeline().getSavedOffset()
		c.runFor(time.Second)
		c.require(c.getNewestTimeline().getSavedOffset() == saved, "records were saved before the swap")
		c.waitForWrites()
		c.loseSite(0, siteLosses["disks"])
	})
}

// site0 has enough copies by their count, and the new replica is the only other site that can have the history.
func TestMoveKeepsTheHistoryInTwoSites(t *testing.T) {
	runSiteScenario(t, func(p *parameters) {
		keepHistory(p)
		p.nodeSites, p.policy.SyncStandbys = []int{0, 0, 0, 1, 1, 1}, 1
	}, func(c *scenario) {
		lab := c.startNamedLog("lab", "site0=3,site1=1")
		c.runFor(10 * time.Second)
		source := lab.getNewest().FindMember(lab.getNewest().CommitSet[1].Member).Name
		for _, h := range c.listHosts(kindNode)[3:] {
			if h.Name != source {
				h.bytesPerSecond = 20 << 10
			}
		}
		c.removeStandby(c.findHost(source))
		c.waitFor("the replica has moved", func() bool { return lab.getNewest().FindMemberByName(source) == nil })
		c.require(c.counts["member left its log in several sites"] > 0, "the copies were not checked")
	})
}

func TestRaisedSyncSitesSpreadsAnAutomaticPlacement(t *testing.T) {
	runScenario(t, func(p *parameters) {
		useLightLoad(p)
		p.nodeSites, p.remoteLatency = []int{0, 0, 0, 1, 1, 2, 0}, time.Millisecond
	}, func(c *scenario) {
		lab := c.startNamedLog("lab", "auto")
		c.require(len(lab.getNewest().Members) == 6, "the replicas are %v", lab.getNewest().Members)
		c.setPolicy("sync_sites", "2")
		lab.setPolicy("sync_sites", "2")
		c.waitFor("site0 and site1 have two replicas each", func() bool {
			members := lab.getNewest().Members
			return len(members) == 5 && len(selectElements(members, func(member topology.Member) bool { return member.Site == "site0" })) == 2
		})
		c.loseSite(0, siteLosses["disks"])()
	})
}

func TestSwitchoverWithinTheSiteKeepsTheOnlyRemoteStandby(t *testing.T) {
	runSiteScenario(t, func(p *parameters) { p.policy.SyncStandbys = 1 }, func(c *scenario) {
		c.commitChange(topology.Change{Kind: topology.KindRequestSwitchover, Name: "n2"})
		c.waitFor("n2 leads with one remote standby", func() bool {
			sites := c.listCommitSetSites()
			return c.getPrimaryHost().Name == "n2" && len(sites) == 2 && sites[1] != 0
		})
	})
}

func TestSecondSiteCostsOneRoundTrip(t *testing.T) {
	runScenario(t, func(p *parameters) { p.appendInterval = 10 * time.Millisecond }, func(c *scenario) {
		measureP99 := func() time.Duration {
			since := c.now
			c.runFor(5 * time.Second)
			var delays []time.Duration
			t := c.getNewestTimeline()
			for index, saved := range t.batches {
				if saved.sealedAt >= since {
					delays = append(delays, t.savedAt[index]-saved.sealedAt)
				}
			}
			slices.Sort(delays)
			return delays[len(delays)*99/100]
		}
		local := measureP99()
		c.setPolicy("sync_sites", "2")
		c.runFor(time.Second)
		cost, roundTrip := measureP99()-local, 2*c.measureMaxLatency(c.n1, c.n4)
		c.require(cost <= roundTrip*12/10, "the second site costs %v at p99, and the longest round trip is %v", cost, roundTrip)
	})
}

func (c *scenario) measureMaxLatency(from, to *host) (longest time.Duration) {
	for range 100 {
		longest = max(longest, c.drawLatency(from, to))
	}
	return longest
}

func TestLogWithARemoteStandbyBecomesQuiescent(t *testing.T) {
	runSiteScenario(t, nil, func(c *scenario) {
		c.isLoadEnabled = false
		c.runFor(time.Second)
		count := c.counts["heartbeat covered a quiescent log"]
		c.waitFor("a heartbeat covers the log", func() bool { return c.counts["heartbeat covered a quiescent log"] > count })
	})
}

func TestSiteIsLostWhileReplicasMove(t *testing.T) {
	for index, delay := range []time.Duration{0, 100 * time.Millisecond, 400 * time.Millisecond, 1200 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			runSiteScenario(t, func(p *parameters) {
				useLightLoad(p)
				p.nodeSites = []int{0, 0, 0, 1, 1, 2, 2, 1}
			}, func(c *scenario) {
				lab := c.startNamedLog("lab", "site0=2,site1=2,site2=1")
				moved := topology.Placement{Replicas: map[string]int{"site0": 1, "site1": 2, "site2": 2}, HomeSite: "site2"}
				lab.commitChange(topology.Change{Kind: topology.KindSetPlacement, Placement: moved})
				c.removeStandby(c.getMemberHost(c.getNewest().CommitSet[2].Member))
				c.runFor(delay)
				c.loseSite((int(c.seed)+index)%3, siteLosses["freeze"])()
			})
		})
	}
}

func TestLostSiteIsReplacedWithoutAPause(t *testing.T) {
	runSiteScenario(t, useLightLoad, func(c *scenario) {
		logs := []*scenario{c, c.startNamedLog("lab", "site0=2,site1=2,site2=1"), c.startNamedLog("ward", "auto")}
		c.loseSite(0, siteLosses["disks"])
		since := c.now
		for _, name := range []string{"x1", "x2"} {
			added := c.addHost(kindNode, name, 3)
			added.startProcess()
			c.addStandby(added)
			c.waitForCatchUp(added)
		}
		for _, lost := range c.listHosts(kindNode)[:3] {
			lost.isDestroyed = true
			c.runFor(time.Second) // The guard for last copies needs reports of the newest epoch.
			c.commitChange(c.attachCopies(topology.Change{Kind: topology.KindRemoveStandby, Name: lost.Name}))
		}
		c.waitFor("site3 has the replicas of site0", func() bool {
			return !slices.ContainsFunc(logs, func(log *scenario) bool {
				sites := log.getNewest().ListMemberSites(func(member *topology.Member) bool { return member.State == topology.StateActive })
				return slices.Contains(sites, "site0") || !slices.Contains(sites, "site3")
			})
		})
		for _, log := range logs {
			pause := log.measureWorstPause(since)
			c.require(pause <= maxPause, "the replacement paused %v for %v", log.logSimulation, pause)
		}
	})
}
