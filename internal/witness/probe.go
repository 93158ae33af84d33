package witness

import (
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// standbyProbeInterval applies to a host that leads no log. Only placement uses its replies.
	standbyProbeInterval = 500 * time.Millisecond
	// maxOverflowLogs is how many reports each probe of a host adds while its list of unfit logs overflows.
	maxOverflowLogs = 4 * wire.MaxProbeLogs
	// savedQueryInterval is the period at which the leader asks a host for the saved offsets that have changed.
	savedQueryInterval = savedOffsetInterval / 4
)

// hostMonitor is what a witness knows of one data node, whichever logs that leads.
type hostMonitor struct {
	endpoint  wire.Endpoint
	processes []*processMonitor
	// faulty holds the primaries that have a fault.
	faulty          map[ids.LogID]*primaryMonitor
	hasNewSuspicion bool

	probedAt time.Time
	// repliedAt is when the monitor began, until the host answers.
	repliedAt time.Time
	isRefused bool
	// boot, disk, isHealthy and isDraining are those of the reply with replyCount, the highest so far.
	boot       ids.BootID
	disk       ids.DiskID
	isHealthy  bool
	isDraining bool
	replyCount uint64
	minVersion version.Cluster

	unfitLogs        []ids.LogID
	hasMoreUnfitLogs bool
	// unaskedLogs are the rest of a pass through all its primaries, during an overflow.
	unaskedLogs []ids.LogID

	// isSaving is true if the latest reply showed that a saved offset had risen.
	isSaving     bool
	savedVersion wire.SavedVersion
	// savedAfter is the last version that this witness has received. Probes up to bootCount may have had that of an earlier process.
	savedAfter   wire.SavedVersion
	bootCount    uint64
	savedQueryAt time.Time

	timedCount uint64
	timedAt    time.Time
	roundTrip  time.Duration
	// watch is set while a primary asks the leader to judge this host's link.
	watch *linkWatch
}

func (c *Core) selectHost(endpoint wire.Endpoint) *hostMonitor {
	host := c.detector.hosts[endpoint.Name]
	if host == nil {
		host = &hostMonitor{faulty: map[ids.LogID]*primaryMonitor{}, repliedAt: c.now}
		c.detector.hosts[endpoint.Name] = host
	}
	host.endpoint = endpoint
	return host
}

// retargetHosts follows a change of the cluster's nodes.
func (c *Core) retargetHosts() {
	for _, node := range c.getCluster().Nodes {
		c.selectHost(wire.Endpoint{Name: node.Name, Address: node.Address})
	}
	maps.DeleteFunc(c.detector.hosts, func(name string, host *hostMonitor) bool {
		return len(host.processes) == 0 && c.getCluster().FindNode(name) == nil
	})
}

// isHostReachable reports whether the node name answers this witness, is healthy, and is not about to stop.
func (c *Core) isHostReachable(name string) bool {
	host := c.detector.hosts[name]
	return c.isHostRunning(host) && !host.isDraining
}

func (c *Core) isHostRunning(host *hostMonitor) bool {
	return host != nil && host.isHealthy && !host.isRefused && !c.hasElapsed(host.repliedAt, 3*standbyProbeInterval)
}

// listReachableHosts returns the processes of the nodes that answer and are healthy, including those that are draining.
func (c *Core) listReachableHosts() placement.Hosts {
	hosts := placement.Hosts{}
	for name, host := range c.detector.hosts {
		if c.isHostRunning(host) {
			hosts[name] = placement.Host{Boot: host.boot, Disk: host.disk, IsDraining: host.isDraining}
		}
	}
	return hosts
}

// getProbeDelay returns the delay after which host needs a probe before the next tick, or TickInterval.
func (c *Core) getProbeDelay(host *hostMonitor) time.Duration {
	delay := TickInterval
	if host.watch != nil {
		delay /= 2
	}
	for _, process := range host.processes {
		if host.isSaving && process.silence == 0 {
			delay = min(delay, TickInterval/2)
		} else if remaining := c.getCluster().FailureTimeout - process.silence; remaining > 0 {
			delay = min(delay, remaining)
		}
	}
	return delay
}

// GetDetectorDelay reports whether the caller should call TickDetector before the
// next tick, and after what delay. That is so if a primary's silence reaches the
// failure timeout by then. Silence counts from the first unanswered probe, so a
// primary that has writers is also probed between ticks.
func (c *Core) GetDetectorDelay() (delay time.Duration, isBeforeTick bool) {
	delay = TickInterval
	for _, host := range c.detector.hosts {
		delay = min(delay, c.getProbeDelay(host))
	}
	return delay, delay < TickInterval
}

// TickDetector is Tick for the failure detector alone.
func (c *Core) TickDetector(now time.Time) error {
	return c.runEvent(now, func() {
		if c.group != nil {
			c.probeHosts(func(host *hostMonitor) bool { return c.getProbeDelay(host) < TickInterval })
		}
	})
}

func (c *Core) tickDetector() {
	c.probeHosts(func(host *hostMonitor) bool {
		return len(host.processes) > 0 || host.watch != nil || c.hasElapsed(host.probedAt, standbyProbeInterval)
	})
}

func (c *Core) probeHosts(isDue func(*hostMonitor) bool) {
	if c.getCluster().FindWitness(c.group.id) == nil {
		return
	}
	for _, name := range slices.Sorted(maps.Keys(c.detector.hosts)) {
		if host := c.detector.hosts[name]; isDue(host) {
			c.probeHost(host)
			c.publishSuspicions(host, true)
		}
	}
}

func (c *Core) probeHost(host *hostMonitor) {
	probe := &wire.Probe{Nonce: c.newNonce(), Logs: []ids.LogID{ids.DefaultLog}}
	for _, process := range host.processes {
		if process.isAwaiting {
			// A longer gap means that this witness was suspended, not the primary.
			process.silence += min(c.now.Sub(host.probedAt), 2*TickInterval)
		}
		process.isAwaiting, process.isProbed = true, true
		probe.CanCommit = probe.CanCommit || process.silence < suspicionTimeout
	}
	probe.CanCommit = probe.CanCommit && c.findLeader() != nil && c.replica.Halt == nil
	host.probedAt = c.now
	host.recordProbe(c.now, probe.Nonce.Count)
	if host.timedCount == 0 || c.hasElapsed(host.timedAt, c.getCluster().FailureTimeout) {
		host.timedCount, host.timedAt = probe.Nonce.Count, c.now
	}
	if c.isLeader() && host.savedVersion > host.savedAfter && c.hasElapsed(host.savedQueryAt, savedQueryInterval) {
		probe.SavedAfter, host.savedQueryAt = new(host.savedAfter), c.now
	}
	c.options.Send(host.endpoint, &wire.Control{Probe: probe})
	for _, log := range c.takeDoubtedLogs(host) {
		if monitor := c.detector.primaries[log]; monitor != nil && monitor.process.host == host && monitor.fault != reasonReplaced {
			c.outbox.addProbe(host.endpoint, probe.Nonce, log)
		}
	}
}

// takeDoubtedLogs returns the logs whose reports the latest reply of host calls for, once for each reply.
func (c *Core) takeDoubtedLogs(host *hostMonitor) []ids.LogID {
	doubted := host.unfitLogs
	if host.hasMoreUnfitLogs {
		if len(host.unaskedLogs) == 0 {
			for _, process := range host.processes {
				host.unaskedLogs = slices.AppendSeq(host.unaskedLogs, maps.Keys(process.primaries))
			}
			slices.Sort(host.unaskedLogs)
		}
		count := min(len(host.unaskedLogs), maxOverflowLogs)
		doubted, host.unaskedLogs = slices.Concat(doubted, host.unaskedLogs[:count]), host.unaskedLogs[count:]
	}
	host.unfitLogs, host.hasMoreUnfitLogs = nil, false
	return slices.DeleteFunc(doubted, func(log ids.LogID) bool { return log == ids.DefaultLog })
}

func (c *Core) handleHostRefused(endpoint wire.Endpoint, dialedAt time.Time) {
	if host := c.detector.hosts[endpoint.Name]; host != nil && host.endpoint == endpoint {
		host.isRefused = host.isRefused || !dialedAt.Before(host.repliedAt)
		c.judgeRefusal(host, dialedAt)
	}
}

// handleHostReply takes a reply of the node name to any probe of this witness.
func (c *Core) handleHostReply(name string, reply *wire.ProbeReply) {
	host := c.detector.hosts[name]
	if host == nil || reply.Boot == "" {
		return
	}
	if reply.Nonce.Count >= host.replyCount {
		c.recordHostState(host, reply)
	}
	if reply.Nonce.Count == host.timedCount {
		host.recordRoundTrip(c.now.Sub(host.timedAt))
	}
	host.recordReply(c.now, reply.Nonce.Count)
	c.judgeProcesses(host, reply)
	c.judgeReplicas(host, reply)
	for _, saved := range reply.Saved {
		if monitor := c.detector.primaries[saved.Log]; monitor != nil && monitor.process.host == host && monitor.term == saved.Term {
			c.raiseSavedOffset(monitor, saved.Offset)
			monitor.savedPosition = max(monitor.savedPosition, saved.Position)
			monitor.bytes, c.detector.unrecorded[saved.Log] = max(0, saved.Bytes), true
		}
		if reply.Boot == host.boot && reply.Nonce.Count > host.bootCount {
			host.savedAfter = max(host.savedAfter, saved.Version)
		}
	}
	if len(reply.Saved) == wire.MaxSavedOffsets {
		host.savedQueryAt = time.Time{}
	}
	c.publishSuspicions(host, false)
}

func (c *Core) recordHostState(host *hostMonitor, reply *wire.ProbeReply) {
	if reply.Boot != host.boot {
		host.boot, host.bootCount, host.disk, host.savedAfter = reply.Boot, c.nonceCount, "", 0
	}
	if reported := reply.FindReport(ids.DefaultLog); reported != nil {
		host.disk, host.isHealthy = reported.Report.Process.Disk, reported.Report.Healthy && reported.Report.Confirmed
		host.isDraining = reply.IsDraining
	}
	host.replyCount, host.repliedAt, host.isRefused = reply.Nonce.Count, c.now, false
	host.isSaving, host.savedVersion = reply.SavedVersion > host.savedVersion, reply.SavedVersion
	host.unfitLogs = slices.Clone(reply.UnfitLogs[:min(len(reply.UnfitLogs), wire.MaxUnfitLogs)])
	host.hasMoreUnfitLogs, host.minVersion = reply.HasMoreUnfitLogs, reply.MinVersion
}

// recordRoundTrip follows a lower sample at once and a higher one slowly, since
// queueing only ever adds to the distance.
func (h *hostMonitor) recordRoundTrip(sample time.Duration) {
	if sample = max(sample, 1); h.roundTrip == 0 || sample < h.roundTrip {
		h.roundTrip = sample
	} else {
		h.roundTrip += min(sample-h.roundTrip, h.roundTrip) / 16
	}
	h.timedCount = 0
}
