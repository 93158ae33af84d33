package sim

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// addTwoLocalSpares is useSteadyLoad, with n7 and n8 in the main site.
func addTwoLocalSpares(p *parameters) {
	useSteadyLoad(p)
	p.nodeSites = []int{0, 0, 0, 1, 1, 2, 0, 0}
}

func (c *scenario) pauseFor(h *host, duration time.Duration) {
	h.pauseProcess()
	c.schedule(duration, h.resumeProcess)
}

// requireSlowMembers compares the members that the primary reports as outliers, each as "disk of n1".
func (c *scenario) requireSlowMembers(expected ...string) {
	found := c.getPrimaryHost().getNode().getStatus().Primary.Bottleneck
	c.require(found != nil && found.IsOutlier(), "the bottleneck %+v is no outlier, expected %v", found, expected)
	var actual []string
	for _, slow := range found.ListMembers() {
		actual = append(actual, fmt.Sprintf("%s of %s", slow.Resource, slow.Name))
	}
	slices.Sort(actual)
	slices.Sort(expected)
	c.require(slices.Equal(actual, expected), "the outliers are %v, expected %v", actual, expected)
}

// A real link that loses packets is fast between its retransmission timeouts, so most commits are not delayed.
func TestStandbyThatStallsRepeatedlyIsReplacedOnBusyMachines(t *testing.T) {
	for _, test := range []struct {
		stall, period time.Duration
		maxStallCount int
	}{{240 * time.Millisecond, 1600 * time.Millisecond, 2}, {90 * time.Millisecond, 600 * time.Millisecond, 10}} {
		t.Run(test.stall.String(), func(t *testing.T) {
			runScenario(t, addTwoLocalSpares, func(c *scenario) {
				for range 2 {
					c.n1.disk.hungUntil = c.now + 150*time.Millisecond
					c.runFor(4500 * time.Millisecond)
				}
				c.sync1.killProcess()
				c.runFor(14 * time.Second)
				for stallCount := 0; c.isInCommitSet(c.sync2); stallCount++ {
					c.require(stallCount < test.maxStallCount, "%s is still in the commit set after %d stalls", c.sync2, stallCount)
					c.pauseFor(c.sync2, test.stall)
					c.runFor(test.period)
				}
			})
		})
	}
}

func TestFaultOfOneStandbyDoesNotDelayTheReplacementOfTheNext(t *testing.T) {
	for name, inject := range map[string]func(*scenario){
		"slow disk": func(c *scenario) { c.sync1.disk.extraSyncLatency = 50 * time.Millisecond },
		"frozen":    func(c *scenario) { c.sync1.pauseProcess() },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addLocalSpare, func(c *scenario) {
				inject(c)
				c.runFor(time.Second)
				c.sync1.disk.extraSyncLatency = 0
				c.sync1.resumeProcess()
				c.runFor(4 * time.Second)
				normal, since := c.measureLatency(time.Second, 0.5), c.now
				c.pauseFor(c.sync2, time.Second)
				c.runFor(time.Second)
				c.require(c.measureWorstPause(since) <= 60*time.Millisecond+normal, "writes waited for %v, expected at most 60ms", c.measureWorstPause(since)-normal)
			})
		})
	}
}

func TestSlowMembersDoNotHideEachOther(t *testing.T) {
	for name, listSlow := range map[string]func(*scenario) []*host{
		"the primary and a standby": func(c *scenario) []*host { return []*host{c.n1, c.sync1} },
		"the whole commit set":      func(c *scenario) []*host { return []*host{c.n1, c.sync1, c.sync2} },
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, addLocalSpare, func(c *scenario) {
				epoch, term, slowHosts := c.getNewest().Epoch, c.getNewest().Term, listSlow(c)
				c.delayFlushes(slowHosts, 200*time.Millisecond)
				c.runFor(time.Second)
				// A batch in flight can be slow on one standby alone, as at the start of a freeze.
				slowMembers := selectElements(slowHosts, c.isInCommitSet)
				if len(slowHosts) == 3 && len(slowMembers) == 2 && c.getNewest().Term == term {
					knownbug.AllowFailure(t, "Busy machines can cause a needless swap", "was replaced", errors.New("a synchronous standby was replaced although the primary is as slow"))
					epoch, slowHosts = epoch+1, slowMembers
				}
				c.runFor(4 * time.Second)
				c.require(c.getNewest().Epoch == epoch, "the epoch is %d, expected %d, and the commit set is %v", c.getNewest().Epoch, epoch, c.getNewest().ListCommitSetNames())
				var expected []string
				for _, h := range slowHosts {
					expected = append(expected, "disk of "+h.Name)
				}
				c.requireSlowMembers(expected...)
			})
		})
	}
}

func TestDistanceOfARemoteStandbyIsNotBlamedOnItsDisk(t *testing.T) {
	configure := func(p *parameters) {
		useSteadyLoad(p)
		p.syncLatency = 4 * time.Millisecond
	}
	runScenario(t, configure, func(c *scenario) {
		c.sync1.killProcess()
		c.runFor(2 * time.Second)
		for range 10 {
			c.runFor(200 * time.Millisecond)
			c.requireBottleneck(c.getMemberHost(c.getNewest().CommitSet[2].Member), wire.ResourceLink)
		}
	})
}

// A remote standby stands in for the former primary, and its link sets the latency.
func TestNoHealthyDiskIsBlamedAfterAFailover(t *testing.T) {
	runScenario(t, useSteadyLoad, func(c *scenario) {
		c.n1.killProcess()
		c.waitForNewTerm()
		c.waitForWrites()
		for range 200 {
			c.runFor(5 * time.Millisecond)
			found := c.getPrimaryHost().getNode().getStatus().Primary.Bottleneck
			c.require(found == nil || found.Resource != wire.ResourceDisk, "the bottleneck is %+v, expected no disk", found)
		}
		c.requireBottleneck(c.getMemberHost(c.getNewest().CommitSet[2].Member), wire.ResourceLink)
	})
}

func TestEpochOfASwapGivesItsReason(t *testing.T) {
	for expected, inject := range map[string]func(*scenario){
		"%s is not connected; n7 enters": func(c *scenario) { c.sync1.killProcess() },
		"%s stalled for ":                func(c *scenario) { c.pauseFor(c.sync1, time.Second) },
		"%s has a slow link": func(c *scenario) {
			c.linkFaults[c.sync1] = linkFault{extraRoundTrip: 16 * time.Millisecond}
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runScenario(t, addLocalSpare, func(c *scenario) {
				inject(c)
				c.waitFor("the standby is replaced", func() bool { return !c.isInCommitSet(c.sync1) })
				reason, prefix := c.epochs[len(c.epochs)-1].change.Reason, fmt.Sprintf(expected, c.sync1.Name)
				c.require(strings.HasPrefix(reason, prefix), "the reason is %q, expected it to start with %q", reason, prefix)
			})
		})
	}
}
