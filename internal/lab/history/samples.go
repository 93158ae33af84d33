package history

import (
	"slices"
	"sort"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	maxFloorSamples = 8192
	// senderCloseTimeout is how long a primary that has dropped a member may
	// take to close its connection.
	senderCloseTimeout = time.Second
)

// Sample is the state of the data nodes during a short interval.
type Sample struct {
	Call
	lastNumber uint64
	// Configuration is known to be committed before the sample began.
	Configuration *topology.View
	// Stable is true if a linearizable read, made after everything else in the
	// sample, found that Configuration was still the newest.
	Stable bool
	// Nodes holds the replies, from members and removed nodes alike.
	Nodes []wire.NodeStatus
	// HaltedNodes were stopped or frozen from the start to the end of the sample.
	HaltedNodes []string
	// savedDuring is set by CloseSample.
	savedDuring bool
}

// process is what the samples have shown of the latest start of a node.
type process struct {
	boot ids.BootID
	// startFloor was saved before the process started, lastFloor before it was
	// last seen.
	startFloor, lastFloor ids.Offset
}

// removal is what the samples have shown of a removed member.
type removal struct {
	dropped time.Time
	// endOffset, if positive, bounds what the member can have been sent.
	endOffset ids.Offset
}

type clusterState struct {
	epochs    []Epoch
	floors    []Call
	processes map[string]process
	removals  map[ids.MemberID]removal
	logStarts map[string]logStart
	releases  []release
}

func newClusterState() clusterState {
	return clusterState{processes: map[string]process{}, removals: map[ids.MemberID]removal{}, logStarts: map[string]logStart{}}
}

// findFloorAt returns an offset that was saved by moment.
func (s *clusterState) findFloorAt(moment time.Time) ids.Offset {
	count := sort.Search(len(s.floors), func(index int) bool { return s.floors[index].start.After(moment) })
	if count == 0 {
		return 0
	}
	return s.floors[count-1].floor
}

// BeginSample must precede the requests of a sample. Samples must not overlap.
func (c *Checker) BeginSample(configuration *topology.View) *Sample {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample := &Sample{Call: Call{start: time.Now(), floor: c.floor}, lastNumber: c.lastNumber, Configuration: configuration}
	c.cluster.floors = append(c.cluster.floors[max(0, len(c.cluster.floors)-maxFloorSamples):], sample.Call)
	return sample
}

// CloseSample ends the interval of a sample. It must precede the checks that
// set Stable and HaltedNodes.
func (c *Checker) CloseSample(sample *Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	sample.savedDuring = c.lastSavedNumber > sample.lastNumber
}

// RecordSample checks a closed sample.
func (c *Checker) RecordSample(sample *Sample) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range sample.Nodes {
		status := &sample.Nodes[index]
		c.checkReadableNode(sample, status)
		c.cluster.recordLogStart(sample.Configuration, status)
		c.checkHolds(sample, status)
		c.checkRemovedNode(sample, status)
		if sample.Stable && slices.Contains(sample.Configuration.CommitSet, status.Report.Process) {
			c.report.check(PromiseSavedOnCommitSet, status.Durable.Offset >= sample.floor,
				"%s is in the commit set of epoch %d and durable to offset %d, but offset %d was saved",
				status.Name, sample.Configuration.Epoch, status.Durable.Offset, sample.floor)
		}
	}
	for _, name := range sample.Configuration.ListCommitSetNames() {
		if sample.Stable && slices.Contains(sample.HaltedNodes, name) && !c.options.ExternalWriter {
			c.report.check(PromiseNeverWeakened, !sample.savedDuring,
				"an append was saved in epoch %d while %s, of its commit set, was not running", sample.Configuration.Epoch, name)
		}
	}
}

func (c *Checker) checkReadableNode(sample *Sample, status *wire.NodeStatus) {
	known := c.cluster.processes[status.Name]
	if known.boot != status.Report.Process.Boot {
		known = process{boot: status.Report.Process.Boot, startFloor: known.lastFloor}
	}
	known.lastFloor = sample.floor
	c.cluster.processes[status.Name] = known
	if !status.Readable {
		return
	}
	saved := status.Report.Saved.Offset
	c.report.check(PromiseRightAnswers, saved >= known.startFloor,
		"%s serves reads to offset %d, but offset %d was saved before it restarted", status.Name, saved, known.startFloor)
	required := c.cluster.findFloorAt(sample.start.Add(-status.Lag.Staleness))
	c.report.check(PromiseReadsArePrefix, saved >= required,
		"%s reports a lag of %v at offset %d, but offset %d was saved earlier than that", status.Name, status.Lag.Staleness, saved, required)
}

// checkHolds checks a primary that knows of every removal in the sample.
func (c *Checker) checkHolds(sample *Sample, status *wire.NodeStatus) {
	if status.Primary == nil || status.Report.Epoch < sample.Configuration.Epoch {
		return
	}
	for _, tombstone := range sample.Configuration.Tombstones {
		id := tombstone.Member.ID
		held := slices.ContainsFunc(status.Primary.Standbys, func(standby wire.StandbyStatus) bool { return standby.Member == id })
		c.report.check(PromiseNoHoldAfterRemoval, !held, "%s, at epoch %d, holds log for %s, which epoch %d removed",
			status.Name, status.Report.Epoch, tombstone.Member.Name, tombstone.Removed)
		switch known := c.cluster.removals[id]; {
		case known.dropped.IsZero():
			c.cluster.removals[id] = removal{dropped: time.Now()}
		case known.endOffset == 0 && sample.start.Sub(known.dropped) > senderCloseTimeout:
			c.cluster.removals[id] = removal{dropped: known.dropped, endOffset: status.Report.End.Offset}
		}
	}
}

func (c *Checker) checkRemovedNode(sample *Sample, status *wire.NodeStatus) {
	member := status.Report.Process.Member
	if !isRemoved(sample.Configuration, member) {
		return
	}
	if status.Report.Epoch >= sample.Configuration.Epoch {
		c.report.check(PromiseRemovedNodeRefused, !status.Readable && status.Primary == nil,
			"%s knows of its removal, but is readable (%t) or primary (%t)", status.Name, status.Readable, status.Primary != nil)
	}
	if limit := c.cluster.removals[member].endOffset; limit > 0 {
		c.report.check(PromiseRemovedNodeRefused, status.Report.Saved.Offset <= limit,
			"%s has log to offset %d, but was removed before offset %d", status.Name, status.Report.Saved.Offset, limit)
	}
}
