// Package fault tests the promises on real processes. Most tests run under the
// load of package faults, whose checker verifies every call and every epoch; the
// test itself asserts only what is particular to its scenario.
package fault

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/clustertest"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

const (
	recordBytes   = 4096
	recordRate    = 300
	historyBytes  = 512 << 10
	segmentBytes  = 128 << 10
	windowRecords = historyBytes / recordBytes
	// maxPause allows for a machine that runs several clusters on two cores. The
	// demo and `faults recovery` measure the promised 200 ms.
	maxPause = 5 * time.Second
)

// newTopology returns sites with a history window that a test fills in a second.
func newTopology(sites ...devcluster.Site) *config.Topology {
	var links []config.Link
	for _, site := range sites[1:] {
		links = append(links, config.Link{Sites: [2]string{sites[0].Name, site.Name}, RoundTrip: 10 * time.Millisecond})
	}
	return shrinkPolicy(devcluster.NewTopology(sites, links...))
}

func shrinkPolicy(description *config.Topology) *config.Topology {
	description.Policy.History.Bytes, description.Policy.SegmentBytes, description.Policy.MaxRecordBytes = historyBytes, segmentBytes, 1<<20
	return description
}

// stabilizeCommitSet is for a test that needs the commit set in the main site when its fault begins.
func stabilizeCommitSet(description *config.Topology) *config.Topology {
	description.Policy.SyncTimeout = clustertest.NewStableTopology().Policy.SyncTimeout
	return description
}

func newSite(name string, nodeCount, witnessCount int) devcluster.Site {
	return devcluster.Site{Name: name, NodeCount: nodeCount, WitnessCount: witnessCount}
}

// newTwoSiteTopology has main-1 to main-3, east-1, east-2 and three witnesses.
func newTwoSiteTopology() *config.Topology {
	return newTopology(newSite("main", 3, 2), newSite("east", 2, 1))
}

// loadedCluster is a cluster under checked load. Faults go through inject.
type loadedCluster struct {
	*clustertest.Cluster
	t       *testing.T
	session *faults.Session
	inject  *faults.Injector
}

func startLoadedCluster(t *testing.T, description *config.Topology) *loadedCluster {
	t.Helper()
	return startClusterWithLoad(t, description, faults.Options{})
}

// startClusterWithLoad adds the ordinary load to options.
func startClusterWithLoad(t *testing.T, description *config.Topology, options faults.Options) *loadedCluster {
	t.Helper()
	c := &loadedCluster{Cluster: clustertest.Start(t, description), t: t}
	var err error
	options.ContextPath, options.Rate, options.Connections, options.RecordBytes, options.MaxPause = c.GetContextPath(), recordRate, 16, recordBytes, maxPause
	c.session, err = faults.StartSession(c.NewContext(), options)
	c.Must(err)
	c.inject = faults.NewInjector(c.session, c.Cluster.Cluster)
	t.Cleanup(func() { c.checkPromises() })
	c.awaitRecords(windowRecords / 2)
	return c
}

// checkPromises ends the faults and the load. It runs by itself after the test.
func (c *loadedCluster) checkPromises() *history.Report {
	if c.session == nil {
		return nil
	}
	if err := c.inject.RestoreAll(); err != nil {
		c.t.Error(err)
	}
	report, err := c.session.Finish(context.Background())
	if c.session = nil; err != nil {
		c.t.Error(err)
	}
	for _, verdict := range report.Verdicts {
		if verdict.ViolationCount > 0 {
			c.t.Errorf("promise %d (%s) was violated %d times:\n%s", verdict.Promise, verdict.Description, verdict.ViolationCount, strings.Join(verdict.Examples, "\n"))
		}
	}
	return report
}

func (c *loadedCluster) awaitRecords(count int) {
	c.t.Helper()
	c.Must(c.session.WaitForProgress(c.NewContext(), count))
}

func (c *loadedCluster) isolate(names ...string) {
	c.t.Helper()
	c.Must(c.inject.AddPartition(linkemulator.Partition{From: names}))
}

// awaitReplacement waits for a writable cluster without name in its commit set.
func (c *loadedCluster) awaitReplacement(name string) *admin.Status {
	c.t.Helper()
	return c.AwaitStatus(name+" is replaced", func(status *admin.Status) bool {
		return status.Writable && !slices.Contains(status.Configuration.ListCommitSetNames(), name)
	})
}

// awaitFinding waits until the status has a finding with the given code.
func awaitFinding(c *clustertest.Cluster, code, text string) {
	c.AwaitFullStatus("a finding "+code+" mentions "+text, func(status *admin.Status) bool {
		return slices.ContainsFunc(status.Findings, func(finding admin.Finding) bool {
			return finding.Code == code && strings.Contains(finding.Message+" "+finding.Command, text)
		})
	})
}

// awaitFlush waits until the standby name of an idle cluster has flushed the log. An async one serves it sooner.
func awaitFlush(c *clustertest.Cluster, name string) {
	c.AwaitStatus(name+" has flushed the log", func(status *admin.Status) bool {
		heldBytes := status.FindMember(name).HeldBytes
		return heldBytes != nil && *heldBytes == 0
	})
}

// beginOverloadCheck returns a function that reports whether, for at least minDuration since this call, the host has
// been too short of cores or disk for the load. A low rate on a host that has spare capacity is the product's fault.
func (c *loadedCluster) beginOverloadCheck(minDuration time.Duration) (isHostOverloaded func(*admin.Status) bool) {
	const maxMissingShare = 0.1
	interval, earlier := c.Host.BeginInterval(), c.GetStatus()
	return func(later *admin.Status) bool {
		duration := later.Time.Sub(earlier.Time)
		rate := (float64(later.MinSavedOffset) - float64(earlier.MinSavedOffset)) / duration.Seconds()
		if duration < minDuration || rate >= (1-maxMissingShare)*recordRate {
			return false
		}
		delay, elapsed := interval.MeasureDelay()
		c.t.Logf("the cluster saved %.0f of %d records/s, and the host took %v of %v", rate, recordRate, delay, elapsed)
		return delay.Seconds()/elapsed.Seconds() >= max(maxMissingShare, (1-rate/recordRate)/2)
	}
}

// swapInRemoteStandby makes the standby remoteName replace main-3 in the commit set, and then restores the former set.
// A test with stabilizeCommitSet calls it to meet the swaps that it would otherwise never see.
func swapInRemoteStandby(c *clustertest.Cluster, remoteName string, whileSwapped func()) {
	isInCommitSet := func(status *admin.Status, name string) bool {
		return status.Writable && slices.Contains(status.Configuration.ListCommitSetNames(), name)
	}
	var others []string
	for _, member := range c.GetStatus().Configuration.Members {
		if member.Site != "main" && member.Name != remoteName && member.SyncEligible {
			others = append(others, member.Name)
			c.MustRun("", "standby", "set", member.Name, "sync_eligible", "false", "--yes")
		}
	}
	c.Must(c.Kill("main-3"))
	c.AwaitStatus(remoteName+" has replaced main-3", func(status *admin.Status) bool { return isInCommitSet(status, remoteName) })
	whileSwapped()
	c.Must(c.Start("main-3"))
	c.AwaitStatus("main-3 is back in the commit set", func(status *admin.Status) bool { return isInCommitSet(status, "main-3") })
	for _, name := range others {
		c.MustRun("", "standby", "set", name, "sync_eligible", "true", "--yes")
	}
	c.AwaitHealthy()
}

// countChanges returns how many epochs of the history are of the given kind.
func countChanges(c *clustertest.Cluster, kind topology.Kind) (count int) {
	entries, err := c.GetAdmin().GetHistory(c.NewContext())
	c.Must(err)
	for _, entry := range entries {
		if entry.Change.Kind == kind {
			count++
		}
	}
	return count
}

func expectEqual[T comparable](t *testing.T, description string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", description, actual, expected)
	}
}
