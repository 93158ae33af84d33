package sim

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

var largeClusterLogCountFlag = flag.Int("large-cluster-logs", 5, "number of named logs in TestClusterOfAHundredNodes")

func waitForAllWrites(logs []*scenario) {
	since := logs[0].now
	for _, log := range logs {
		log.waitFor("a new append is saved", func() bool { return log.lastSavedCall != nil && log.lastSavedCall.submittedAt >= since })
	}
}

func TestClusterOfAHundredNodes(t *testing.T) {
	const nodeCount, maxFailoverPause = 100, 500 * time.Millisecond
	configure := func(p *parameters) {
		useLightLoad(p)
		p.remoteLatency = time.Millisecond
		for len(p.nodeSites) < nodeCount {
			p.nodeSites = append(p.nodeSites, len(p.nodeSites)%p.siteCount)
		}
	}
	runScenario(t, configure, func(c *scenario) {
		logs := []*scenario{c}
		for index := range *largeClusterLogCountFlag {
			logs = append(logs, c.createNamedLog(fmt.Sprint("log-", index), "auto"))
		}
		waitForAllWrites(logs)
		// requireShortPauses runs change, and then checks every log.
		requireShortPauses := func(description string, change func(), getLimit func(*scenario) time.Duration) {
			since := c.now
			change()
			waitForAllWrites(logs)
			for _, log := range logs {
				pause := log.measureWorstPause(since)
				c.require(pause <= getLimit(log), "%s made a write to %v wait for %v", description, log, pause)
			}
		}

		retired := logs[1].n1
		if retired == c.n1 {
			retired = logs[1].sync1
		}
		requireShortPauses("the removal of "+retired.Name, func() {
			c.commitChange(topology.Change{Kind: topology.KindRemoveStandby, Name: retired.Name})
			c.waitFor("the node has left", func() bool { return c.getCluster().FindNode(retired.Name) == nil })
		}, func(*scenario) time.Duration { return maxPause })

		killed := logs[1].getPrimaryHost()
		affected := selectElements(logs, func(log *scenario) bool { return slices.Contains(log.getNewest().ListCommitSetNames(), killed.Name) })
		requireShortPauses("the kill of "+killed.Name, killed.killProcess, func(log *scenario) time.Duration {
			if slices.Contains(affected, log) {
				return maxFailoverPause
			}
			return maxPause
		})
	})
}
