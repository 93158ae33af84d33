package witness

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// refusalsAsProof is how many refused connections in a row prove that the primary's process is gone.
	refusalsAsProof = 2
	// unhealthyLifetime is for how long an unhealthy report counts while its host's list of unfit logs overflows.
	unhealthyLifetime = time.Second
)

// ReasonUnhealthy is Status.PrimaryUnreachable for a primary that answers, and reports a fault of its disk.
const ReasonUnhealthy = "its flushes do not complete, or its unsaved log is damaged"

const reasonReplaced = "another process answers at its address"

// detector is this witness's own assessment of the primaries. It probes hosts (probe.go), so a tick costs nothing for a healthy log.
// Only what happens after this witness has applied a term counts against that term, and no other change resets or trips it.
type detector struct {
	hosts     map[string]*hostMonitor
	primaries map[ids.LogID]*primaryMonitor
	// unrecorded holds the logs whose savedOffset may be above their RecordedSaved, or whose size may differ from their Bytes.
	unrecorded map[ids.LogID]bool
}

// processMonitor judges one process, for the terms that it led before the monitor's first probe. It is merged
// with an earlier one as soon as the process answers, so a healthy host has only one.
type processMonitor struct {
	host      *hostMonitor
	boot      ids.BootID
	primaries map[ids.LogID]*primaryMonitor
	since     time.Time
	// firstCount excludes replies to earlier probes, which may come from an earlier process at the address.
	firstCount uint64

	// silence is for how long probes have gone unanswered while this witness ran.
	silence      time.Duration
	isProbed     bool
	isAwaiting   bool
	refusalCount int
	isReplaced   bool
	hasReplied   bool
	wasSuspected bool
}

// primaryMonitor judges the replica that leads one term of a log, by its reports.
type primaryMonitor struct {
	log        ids.LogID
	term       ids.Term
	primary    topology.Process
	process    *processMonitor
	since      time.Time
	firstCount uint64

	// fault is reasonReplaced, ReasonUnhealthy or "", as of reportedAt.
	fault      string
	reportedAt time.Time

	savedOffset   ids.Offset
	savedPosition ids.Position
	savedAt       time.Time
	// bytes is the size of the replica, or that in the state until the primary reports one.
	bytes int64
}

func (p *processMonitor) getUnreachableReason(timeout time.Duration) string {
	switch {
	case p.boot == "":
		return "no primary has been appointed"
	case p.isReplaced:
		return reasonReplaced
	case p.refusalCount >= refusalsAsProof:
		return "its address refuses connections"
	case p.silence >= timeout:
		return fmt.Sprintf("no reply for %v", timeout)
	default:
		return ""
	}
}

// getUnreachableReason returns why the primary of log is unreachable, or "" if it is reachable.
func (c *Core) getUnreachableReason(log ids.LogID) string {
	monitor := c.detector.primaries[log]
	if monitor == nil {
		return ""
	}
	if reason := monitor.process.getUnreachableReason(c.getCluster().FailureTimeout); reason != "" {
		return reason
	}
	return monitor.fault
}

// hasPrimaryReplied reports whether the primary's process has answered in its term, and is still reachable.
func (c *Core) hasPrimaryReplied(log ids.LogID) bool {
	monitor := c.detector.primaries[log]
	return monitor != nil && monitor.process.hasReplied && c.getUnreachableReason(log) == ""
}

func getPrimaryMember(configuration *topology.Configuration) *topology.Member {
	return configuration.FindMember(configuration.Primary().Member)
}

// getPrimaryRoundTrip concerns the primary of ids.DefaultLog, and returns 0 unless that is reachable.
func (c *Core) getPrimaryRoundTrip() time.Duration {
	if !c.hasPrimaryReplied(ids.DefaultLog) {
		return 0
	}
	return c.detector.primaries[ids.DefaultLog].process.host.roundTrip
}

// retargetDetector compares the detector with every log, after the state was replaced.
func (c *Core) retargetDetector() {
	if c.detector.hosts == nil {
		c.detector = detector{map[string]*hostMonitor{}, map[ids.LogID]*primaryMonitor{}, map[ids.LogID]bool{}}
	}
	for _, log := range slices.Concat(slices.Collect(maps.Keys(c.detector.primaries)), slices.Sorted(maps.Keys(c.replica.Logs))) {
		c.retargetPrimary(log)
	}
	c.retargetHosts()
}

// retargetPrimary follows a change of log, which may have been deleted.
func (c *Core) retargetPrimary(log ids.LogID) {
	d, current := &c.detector, c.replica.findConfiguration(log)
	if monitor := d.primaries[log]; monitor != nil {
		if current != nil && monitor.term == current.Term && monitor.primary == current.Primary() {
			return
		}
		process := monitor.process
		delete(d.primaries, log)
		delete(d.unrecorded, log)
		delete(process.primaries, log)
		delete(process.host.faulty, log)
		if len(process.primaries) == 0 {
			process.host.processes = slices.DeleteFunc(process.host.processes, func(other *processMonitor) bool { return other == process })
		}
	}
	if current == nil {
		return
	}
	process := c.selectProcessMonitor(c.selectHost(getMemberEndpoint(getPrimaryMember(current))), current.Primary().Boot)
	monitor := &primaryMonitor{
		log: log, term: current.Term, primary: current.Primary(), process: process, since: c.now, firstCount: c.nonceCount + 1,
		bytes: c.replica.Logs[log].Bytes,
	}
	d.primaries[log], process.primaries[log] = monitor, monitor
}

// selectProcessMonitor returns a monitor of boot that has observed nothing yet. Without a boot ID there is nothing to observe.
func (c *Core) selectProcessMonitor(host *hostMonitor, boot ids.BootID) *processMonitor {
	for _, process := range host.processes {
		if process.boot == boot && (boot == "" || !process.isProbed && process.refusalCount == 0 && !process.isReplaced && !process.hasReplied) {
			process.since, process.firstCount = c.now, c.nonceCount+1
			return process
		}
	}
	process := &processMonitor{host: host, boot: boot, primaries: map[ids.LogID]*primaryMonitor{}, since: c.now, firstCount: c.nonceCount + 1}
	host.processes = append(host.processes, process)
	return process
}

// judgeRefusal ignores a dial from before a term, when the appointed process may not have started yet.
func (c *Core) judgeRefusal(host *hostMonitor, dialedAt time.Time) {
	for _, process := range host.processes {
		if !dialedAt.Before(process.since) {
			process.refusalCount++
		}
	}
	c.publishSuspicions(host, false)
}

// judgeProcesses evaluates the process alone. A new primary that does not know its appointment yet is reachable.
func (c *Core) judgeProcesses(host *hostMonitor, reply *wire.ProbeReply) {
	var earliest *processMonitor
	host.processes = slices.DeleteFunc(host.processes, func(process *processMonitor) (isMerged bool) {
		if reply.Nonce.Count < process.firstCount || process.isReplaced {
			return false
		}
		if process.boot != reply.Boot {
			process.isReplaced = true
			return false
		}
		process.hasReplied, process.silence, process.isAwaiting, process.refusalCount = true, 0, false, 0
		c.reviewVerdict(process)
		if earliest == nil {
			earliest = process
			return false
		}
		for log, monitor := range process.primaries {
			monitor.process, earliest.primaries[log] = earliest, monitor
		}
		return true
	})
}

// judgeReplicas evaluates the reports of the primaries on host, and the absence of the faulty ones from its list of unfit logs.
func (c *Core) judgeReplicas(host *hostMonitor, reply *wire.ProbeReply) {
	for _, monitor := range host.faulty {
		isFit := !reply.HasMoreUnfitLogs || c.hasElapsed(monitor.reportedAt, unhealthyLifetime)
		if isFit && reply.Boot == monitor.primary.Boot && !slices.Contains(reply.UnfitLogs, monitor.log) && reply.FindReport(monitor.log) == nil {
			c.setFault(monitor, "")
		}
	}
	for _, reported := range reply.Reports {
		monitor, report := c.detector.primaries[reported.Log], &reported.Report
		if monitor == nil || monitor.process.host != host || reply.Nonce.Count < monitor.firstCount || reply.Boot != monitor.primary.Boot {
			continue
		}
		monitor.reportedAt = c.now
		switch {
		case !report.Process.IsSameOpening(monitor.primary):
			c.setFault(monitor, reasonReplaced)
			continue
		case !report.Healthy:
			c.setFault(monitor, ReasonUnhealthy)
		default:
			c.setFault(monitor, "")
		}
		if report.Epoch >= ids.Epoch(monitor.term) {
			c.raiseSavedOffset(monitor, report.Saved.Offset)
		}
	}
}

// setFault never clears reasonReplaced: the opening that was appointed cannot return.
func (c *Core) setFault(monitor *primaryMonitor, fault string) {
	if monitor.fault == fault || monitor.fault == reasonReplaced {
		return
	}
	host := monitor.process.host
	monitor.fault = fault
	c.logger.Info("the primary's reachability changed", "log", c.replica.findConfiguration(monitor.log).GetName(),
		"primary", host.endpoint.Name, "reachable", fault == "", "reason", fault)
	if fault == "" {
		delete(host.faulty, monitor.log)
	} else {
		host.faulty[monitor.log], host.hasNewSuspicion = monitor, true
	}
	c.reconsiderVote(monitor.log)
}

func (c *Core) raiseSavedOffset(monitor *primaryMonitor, offset ids.Offset) {
	if offset > monitor.savedOffset {
		monitor.savedOffset, monitor.savedAt, monitor.process.host.isSaving = offset, c.now, true
		c.detector.unrecorded[monitor.log] = true
	}
}

// reviewVerdict follows any change of what process has observed.
func (c *Core) reviewVerdict(process *processMonitor) {
	reason := process.getUnreachableReason(c.getCluster().FailureTimeout)
	if process.wasSuspected == (reason != "") {
		return
	}
	process.wasSuspected = reason != ""
	process.host.hasNewSuspicion = process.host.hasNewSuspicion || process.wasSuspected
	c.logger.Info("the primary's reachability changed", "primary", process.host.endpoint.Name,
		"reachable", reason == "", "reason", reason, "log_count", len(process.primaries))
	for log := range process.primaries {
		c.reconsiderVote(log)
	}
}

// publishSuspicions tells the leader of a new suspicion on host, or of a lasting one if isRepeated is true.
func (c *Core) publishSuspicions(host *hostMonitor, isRepeated bool) {
	var boots []ids.BootID
	for _, process := range host.processes {
		if c.reviewVerdict(process); process.wasSuspected && !slices.Contains(boots, process.boot) {
			boots = append(boots, process.boot)
		}
	}
	isDue := host.hasNewSuspicion || isRepeated
	host.hasNewSuspicion = false
	if !isDue || len(boots) == 0 && len(host.faulty) == 0 {
		return
	}
	published := &suspicion{Node: host.endpoint.Name, Boots: boots}
	if len(host.faulty) <= wire.MaxUnfitLogs {
		published.Logs = slices.Sorted(maps.Keys(host.faulty))
	} else {
		published.Boots = append(published.Boots, host.boot)
	}
	c.sendToLeader(message{Suspicion: published})
}

func (c *Core) isAnyPrimarySuspected() bool {
	for _, host := range c.detector.hosts {
		if len(host.faulty) > 0 || slices.ContainsFunc(host.processes, func(process *processMonitor) bool { return process.wasSuspected }) {
			return true
		}
	}
	return false
}
