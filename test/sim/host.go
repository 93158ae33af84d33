package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// startTime is the true wall clock at simulated time zero.
var startTime = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

type hostKind int

const (
	kindNode hostKind = iota
	kindWitness
	kindClient
)

// host is a machine. It outlives its processes. Two hosts have the same name
// when an operator has reused the name of a removed node.
type host struct {
	wire.Endpoint
	sim   *simulation
	kind  hostKind
	site  int
	index int
	// label is the name, made unique.
	label   string
	streams hostStreams
	// issuedAt is the time in its certificate. seeds, if set, are the witnesses in its
	// configuration file, which otherwise lists them all.
	issuedAt time.Time
	seeds    []wire.Endpoint
	disk     *disk
	// images are earlier states of the disk, which a fault can restore.
	images []*disk
	// build has the cluster versions of its next process. finalizedDisk is its disk at the first phase of the finalization.
	build         version.Range
	finalizedDisk *disk
	// process is the latest one, and may have ended.
	process    *process
	startCount int
	// isPoweredOff makes the host silent. Otherwise a connection to a host
	// without a running process is refused.
	isPoweredOff bool
	// isDestroyed keeps the host off permanently.
	isDestroyed bool
	// bytesPerSecond, if positive, limits each stream toward the host.
	bytesPerSecond int
	// historyBytesPerSecond is bytesPerSecond for the streams of its backfill alone.
	historyBytesPerSecond int
	egress                egressQueue
	// ungrantedBytes is the unsent part of the frame that a link is sending to this host.
	ungrantedBytes int
	// shippedBytes counts the log, as encoded, that primaries have sent to it.
	shippedBytes int
	// fetchedBytes counts the history that it has received, by source.
	fetchedBytes map[*host]int
}

func (s *simulation) addHost(kind hostKind, name string, site int) *host {
	h := &host{sim: s, kind: kind, site: site, index: len(s.hosts), label: name, fetchedBytes: map[*host]int{}}
	if s.findHost(name) != nil {
		h.label = fmt.Sprintf("%s.%d", name, h.index)
	}
	h.Endpoint = wire.Endpoint{Name: name, Address: h.label + ":7000"}
	h.streams = deriveHostStreams(s.seed, h.label)
	h.disk, h.build = h.newDisk(), h.selectFirstBuild()
	s.hosts = append(s.hosts, h)
	s.hostsByAddress[h.Address] = h
	return h
}

// findHost returns the newest host with a name, or nil.
func (s *simulation) findHost(name string) *host {
	for _, h := range slices.Backward(s.hosts) {
		if h.Name == name {
			return h
		}
	}
	return nil
}

func (s *simulation) listHosts(kind hostKind) []*host {
	return selectElements(s.hosts, func(h *host) bool { return h.kind == kind })
}

func (s *simulation) listServers() []*host {
	return selectElements(s.hosts, func(h *host) bool { return h.kind != kindClient })
}

func formatSite(site int) string { return fmt.Sprintf("site%d", site) }

// issueCertificate uses a clock that is not behind any witness's.
func (h *host) issueCertificate() { h.issuedAt = startTime.Add(h.sim.maxClockOffset + 2*h.sim.now) }

func (h *host) getSeeds() []wire.Endpoint {
	if h.seeds != nil {
		return h.seeds
	}
	return h.sim.listSeeds()
}

func (h *host) isRunning() bool { return h.process != nil && !h.process.hasEnded }

func (h *host) isRunningAs(boot ids.BootID) bool { return h.isRunning() && h.process.boot == boot }

// getShell returns the running data node, or nil.
func (h *host) getShell() *hostShell {
	if !h.isRunning() {
		return nil
	}
	node, _ := h.process.shell.(*hostShell)
	return node
}

// getWitness returns the running witness, or nil.
func (h *host) getWitness() *witnessShell {
	if !h.isRunning() {
		return nil
	}
	witness, _ := h.process.shell.(*witnessShell)
	return witness
}

// shell is the simulator's counterpart of the code that gives a state machine
// its sockets, disk and clock.
type shell interface {
	handleControl(from *host, message *wire.Control)
	handleRefused(target *host, dialedAt time.Time)
	// advanceStop is repeated after SIGTERM, until it reports that the process may end.
	advanceStop() (isOver bool)
	// finishStep runs after every step of the process.
	finishStep()
	// releaseResources runs after the process has ended.
	releaseResources()
}

// process is one start of a host's program.
type process struct {
	sim       *simulation
	host      *host
	boot      ids.BootID
	build     version.Range
	startedAt time.Duration
	// shell is nil on a client, and until a server has recovered its disk.
	shell shell
	// nodes holds each replica that a data node has opened, also those that it has closed since.
	nodes []*nodeShell
	// The clock is off by clockOffset, and gains driftPPM microseconds a second.
	clockOffset time.Duration
	driftPPM    int64
	// wallStep moves the wall clock, but not the monotonic one.
	wallStep time.Duration

	hasEnded bool
	isPaused bool
	// isStopping is true after SIGTERM, and wasDrained once that or an operator has asked for a drain.
	isStopping, wasDrained bool
	// backlog holds the events that came due during a pause.
	backlog []func()
	sockets []*socket
	diskFaults
}

// startProcess powers the host on and starts its program, unless that runs.
func (h *host) startProcess() {
	if !h.isRunning() && !h.isDestroyed {
		h.sim.runWithStream(h.streams.steps, h.launchProcess)
	}
}

func (h *host) launchProcess() {
	s := h.sim
	h.releaseProcess()
	h.isPoweredOff = false
	h.startCount++
	p := &process{sim: s, host: h, startedAt: s.now, boot: ids.BootID(fmt.Sprintf("%s#%d", h.label, h.startCount))}
	p.logsWithIOError, p.build = map[ids.LogID]bool{}, h.build
	p.clockOffset = s.drawDuration(-s.maxClockOffset, s.maxClockOffset)
	p.driftPPM = s.random.Int64N(2*s.maxDriftPPM+1) - s.maxDriftPPM
	h.process = p
	if h.kind == kindClient {
		return
	}
	s.trace(h, "starts as %s", p.boot)
	s.armStartupCrash(p)
	h.disk.memory.SetFault(p.interceptDiskCall)
	if h.kind == kindNode {
		p.exitOnError(startHostShell(p))
	} else {
		p.exitOnError(startWitness(p))
	}
	p.finishStep()
}

func (h *host) releaseProcess() {
	if h.process != nil && h.process.shell != nil {
		h.process.shell.releaseResources()
	}
}

// killProcess ends the process. The kernel closes its sockets, and keeps its
// unsynced writes.
func (h *host) killProcess() {
	if h.isRunning() {
		h.sim.trace(h, "process ends")
		h.process.markEnded()
		h.disk.memory.Kill()
		for _, open := range slices.Clone(h.process.sockets) {
			open.close()
		}
	}
}

func (p *process) markEnded() {
	p.hasEnded = true
	for _, n := range p.nodes {
		n.hasEnded = true
	}
}

// cutPower ends the process without notice to its peers, and loses any part of
// its unsynced writes.
func (h *host) cutPower() {
	h.sim.trace(h, "loses power")
	h.isPoweredOff = true
	h.killProcess()
	h.disk.memory.Crash()
	h.disk.hasFailedSync = false
	h.sim.saveImageAfterCrash(h)
}

func (h *host) pauseProcess() {
	if h.isRunning() {
		h.sim.trace(h, "is paused")
		h.process.isPaused = true
	}
}

// resumeProcess runs the postponed events in a random order, as goroutines
// that all become runnable at once would.
func (h *host) resumeProcess() {
	if p := h.process; h.isRunning() && p.isPaused {
		h.sim.trace(h, "is resumed")
		p.isPaused = false
		for _, run := range p.backlog {
			p.scheduleSoon(run)
		}
		p.backlog = nil
	}
}

// exitOnError ends a process that reports a fatal error, and restarts it as a
// supervisor would. Only an injected I/O error justifies that.
func (p *process) exitOnError(err error) {
	if err == nil || p.hasEnded {
		return
	}
	if p.isOutdated(err) {
		p.replaceOutdatedBuild(err)
		return
	}
	if !p.isExplainedByDisk(err) {
		p.sim.fail(checkNoHalt, "%s halted: %v", p.boot, err)
	}
	p.sim.count("process exited on a disk error")
	p.sim.trace(p.host, "exits: %v", err)
	p.host.killProcess()
	p.sim.scheduleRestart(p.host)
	p.sim.scheduleLatePowerCut(p.host)
}

func (p *process) readClock() time.Time {
	elapsed := p.clockOffset + p.sim.now + p.sim.now*time.Duration(p.driftPPM)/1e6
	if p.host.kind == kindNode {
		return makeTime(elapsed, p.wallStep)
	}
	return startTime.Add(elapsed)
}

func (p *process) schedule(delay time.Duration, run func()) { p.sim.pushEvent(delay, p, run) }

// scheduleSoon models waking another goroutine.
func (p *process) scheduleSoon(run func()) {
	p.schedule(p.host.streams.wakeups.drawDuration(time.Microsecond, p.sim.maxWakeupDelay), run)
}

// repeat calls run after every interval, until the process ends.
func (p *process) repeat(interval time.Duration, run func()) {
	var step func()
	step = func() {
		p.schedule(interval, step)
		run()
	}
	p.schedule(p.host.streams.wakeups.drawDuration(0, interval), step)
}

func (p *process) runStep(run func()) {
	switch {
	case p.hasEnded:
	case p.isPaused:
		p.backlog = append(p.backlog, run)
	default:
		p.sim.runWithStream(p.host.streams.steps, func() {
			run()
			p.finishStep()
		})
	}
}

func (p *process) finishStep() {
	if !p.hasEnded && p.shell != nil {
		p.shell.finishStep()
	}
}

func applyToEach(hosts []*host, apply func(*host)) {
	for _, h := range hosts {
		apply(h)
	}
}
