package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// action is a fault, or something that an operator does.
type action struct {
	name string
	run  func(*logSimulation)
}

// runOnDefaultLog is for an action that concerns the whole cluster.
func runOnDefaultLog(run func(*logSimulation)) func(*logSimulation) {
	return func(s *logSimulation) { run(s.defaultLog) }
}

// faultActions are all the faults. Each seed enables some.
var faultActions = []action{
	{"kill", func(s *logSimulation) { s.crashHost(s.drawServer(), (*host).killProcess) }},
	{"SIGTERM", (*logSimulation).injectTermination},
	{"power cut", func(s *logSimulation) { s.crashHost(s.drawServer(), (*host).cutPower) }},
	{"site power cut", func(s *logSimulation) { s.cutPower(s.listSite(s.drawServer().site)) }},
	{"total power cut", func(s *logSimulation) { s.cutPower(s.listServers()) }},
	{"crash at a file system call", func(s *logSimulation) { s.armCrash(s.drawServer().process, 30) }},
	{"I/O error", (*logSimulation).injectIOError},
	{"pause", (*logSimulation).injectPause},
	{"partition", (*logSimulation).injectPartition},
	{"isolated primary", (*logSimulation).isolatePrimary},
	{"primary that cannot work", (*logSimulation).injectPrimaryFault},
	{"unreliable control messages", (*logSimulation).injectControlFaults},
	{"broken connection", (*logSimulation).breakConnection},
	{"stalled connection", (*logSimulation).stallConnection},
	{"slow link", (*logSimulation).injectSlowLink},
	{"slow disk", (*logSimulation).injectSlowDisk},
	{"delayed flushes", (*logSimulation).injectFlushDelay},
	{"delayed link", func(s *logSimulation) { s.injectLinkFault(linkFault{extraRoundTrip: s.drawSlowness()}) }},
	{"lossy link", func(s *logSimulation) { s.injectLinkFault(linkFault{lossRate: 0.05}) }},
	{"flapping", (*logSimulation).injectFlapping},
	{"hung disk", func(s *logSimulation) { s.drawNode().disk.hungUntil = s.now + s.drawFaultDuration() }},
	{"full disk", (*logSimulation).fillDisk},
	{"empty node disk", func(s *logSimulation) { s.loseDisk(s.drawNode(), false) }},
	{"old node disk", func(s *logSimulation) { s.loseDisk(s.drawNode(), true) }},
	{"empty witness disk", func(s *logSimulation) { s.loseDisk(s.drawWitness(), false) }},
	{"old witness disk", func(s *logSimulation) { s.loseDisk(s.drawWitness(), true) }},
	{"return of the first witnesses", (*logSimulation).resetFirstWitnesses},
	{"destroyed node", (*logSimulation).destroyNode},
	{"outage beyond max_hold_bytes", (*logSimulation).outlastHold},
	{"clock step", (*logSimulation).stepClock},
	{"bit flip", (*logSimulation).injectBitFlip},
	{"forged configuration", (*logSimulation).forgeConfigurations},
	{"site loss and override", (*logSimulation).loseSite},
}

// scheduleUndo ends a fault after a random time, or when the cluster is healed.
func (s *simulation) scheduleUndo(undo func()) { s.scheduleUndoAfter(s.drawFaultDuration(), undo) }

func (s *simulation) scheduleUndoAfter(delay time.Duration, undo func()) {
	s.schedule(min(delay, s.faultsEndAt-s.now), undo)
}

func (s *simulation) drawFaultDuration() time.Duration {
	return s.drawScale(s.maxFaultDuration/200, s.maxFaultDuration)
}

func (s *logSimulation) getPrimaryHost() *host {
	return s.getMemberHost(s.getNewest().Primary().Member)
}

// drawNode prefers the nodes that matter most: the primary, the commit set and
// a proposed one.
func (s *logSimulation) drawNode() *host {
	commitSet := drawElement(s.random, append([][]topology.Process{s.getNewest().CommitSet}, s.proposals...)...)
	switch s.random.IntN(4) {
	case 0:
		return s.getPrimaryHost()
	case 1:
		return s.getMemberHost(drawElement(s.random, commitSet...).Member)
	default:
		return drawElement(s.random, s.listHosts(kindNode)...)
	}
}

func (s *simulation) drawWitness() *host { return drawElement(s.random, s.listHosts(kindWitness)...) }

func (s *logSimulation) drawServer() *host {
	if s.drawChance(s.witnessFaultShare) {
		return s.drawWitness()
	}
	return s.drawNode()
}

func (s *simulation) listSite(site int) []*host {
	return selectElements(s.listServers(), func(h *host) bool { return h.site == site })
}

func (s *simulation) listOthers(group ...*host) []*host {
	return selectElements(s.hosts, func(h *host) bool { return !slices.Contains(group, h) })
}

func (s *simulation) scheduleRestart(h *host) {
	if s.restartsProcesses {
		s.scheduleUndo(h.startProcess)
	}
}

func (s *simulation) crashHost(faultTarget *host, crash func(*host)) {
	crash(faultTarget)
	s.scheduleRestart(faultTarget)
}

// cutPower may bring a host back with an old or empty disk, if the seed has
// that fault too.
func (s *logSimulation) cutPower(faultTargets []*host) {
	for _, faultTarget := range faultTargets {
		s.crashHost(faultTarget, (*host).cutPower)
	}
	if s.isEnabled("old node disk") || s.isEnabled("old witness disk") {
		for range s.random.IntN(3) {
			s.loseDisk(drawElement(s.random, faultTargets...), s.drawChance(0.7))
		}
	}
}

func (s *simulation) armCrash(p *process, maxCallCount int) {
	if p != nil {
		crash := drawElement(s.random, (*host).killProcess, (*host).cutPower)
		p.crashCountdown, p.crash = 1+s.random.IntN(maxCallCount), func() { s.crashHost(p.host, crash) }
	}
}

// armStartupCrash reaches recovery, and the truncation that follows it.
func (s *simulation) armStartupCrash(p *process) {
	if !s.isHealed && s.isEnabled("crash at a file system call") && s.drawChance(0.3) {
		s.armCrash(p, 100)
	}
}

func (s *logSimulation) injectIOError() {
	if p := s.drawServer().process; p != nil {
		p.failingOperation = drawElement(s.random, vfs.OperationSync, vfs.OperationSync, vfs.OperationWrite, vfs.OperationSyncDirectory, vfs.OperationRename)
	}
}

// scheduleLatePowerCut reveals whether a process that restarted after a failed
// sync has trusted what the kernel had only cached.
func (s *simulation) scheduleLatePowerCut(faultTarget *host) {
	s.schedule(s.drawFaultDuration()+s.drawDuration(0, time.Second), func() {
		if !s.isHealed && s.restartsProcesses {
			s.crashHost(faultTarget, (*host).cutPower)
		}
	})
}

func (s *logSimulation) injectPause() {
	faultTarget := s.drawServer()
	faultTarget.pauseProcess()
	s.scheduleUndo(faultTarget.resumeProcess)
}

// outlastHold stops a node, preferably one with its own window, until its hold is dropped.
func (s *logSimulation) outlastHold() {
	if faultTarget := s.drawHistoryKeeper(); s.getNewest().Policy.MaxHoldBytes > 0 && faultTarget != s.getPrimaryHost() {
		faultTarget.killProcess()
		s.scheduleUndoAfter(s.drawDuration(time.Second, 6*time.Second), faultTarget.startProcess)
	}
}

func (s *logSimulation) injectPartition() {
	left := []*host{s.drawServer()}
	switch s.random.IntN(4) {
	case 0:
		left = s.listSite(left[0].site)
	case 1:
		left = selectElements(s.hosts, func(*host) bool { return s.drawChance(0.5) })
	}
	right := s.listOthers(left...)
	switch s.random.IntN(4) {
	case 0:
		right = selectElements(right, func(h *host) bool { return h.kind == kindWitness })
	case 1:
		right = selectElements(right, func(*host) bool { return s.drawChance(0.5) })
	}
	switch s.random.IntN(4) {
	case 0:
		s.scheduleUndo(s.cutRoutes(left, right))
	case 1:
		s.scheduleUndo(s.cutRoutes(right, left))
	default:
		s.scheduleUndo(s.partitionHosts(left, right))
	}
}

// isolatePrimary lasts until after a failover, and leaves the old primary some
// standbys and clients to mislead.
func (s *logSimulation) isolatePrimary() {
	primary := s.getPrimaryHost()
	side := selectElements(s.hosts, func(h *host) bool { return h == primary || h.kind != kindWitness && s.drawChance(0.3) })
	others := selectElements(s.listOthers(side...), func(h *host) bool { return h.kind != kindClient })
	duration := s.getNewest().FailureTimeout + s.drawDuration(0, 2*time.Second)
	s.scheduleUndoAfter(duration, s.partitionHosts(side, others))
}

func (s *logSimulation) injectControlFaults() {
	s.control = controlFaults{
		lossRate:        drawElement(s.random, 0, 0.05, 0.3, 0.7),
		duplicationRate: drawElement(s.random, 0, 0.05, 0.3),
		delayRate:       drawElement(s.random, 0, 0.05, 0.3, 1),
		maxDelay:        drawElement(s.random, 20*time.Millisecond, 500*time.Millisecond, 5*time.Second),
	}
	if s.drawChance(0.7) {
		s.scheduleUndo(func() { s.control = controlFaults{} })
	}
}

// drawSocket returns either end of an established connection of a node, or nil.
func (s *logSimulation) drawSocket() *socket {
	n := s.getNode(s.drawNode())
	if n == nil {
		return nil
	}
	chosen := drawElement(s.random, selectElements(n.sockets, func(open *socket) bool { return open.peer != nil })...)
	if chosen != nil && s.drawChance(0.5) {
		return chosen.peer
	}
	return chosen
}

func (s *logSimulation) breakConnection() {
	if faultTarget := s.drawSocket(); faultTarget != nil {
		faultTarget.breakConnection(s.drawChance(0.5))
	}
}

func (s *logSimulation) stallConnection() {
	if faultTarget := s.drawSocket(); faultTarget != nil {
		faultTarget.stalledUntil = min(s.now+s.drawFaultDuration(), s.faultsEndAt)
	}
}

// injectSlowLink limits each stream toward a node, or fills its interface.
func (s *logSimulation) injectSlowLink() {
	faultTarget := s.drawNode()
	limit := drawElement(s.random, &faultTarget.bytesPerSecond, &faultTarget.egress.bytesPerSecond)
	*limit = s.maxRecordBytes * drawElement(s.random, 10, 100)
	s.scheduleUndo(func() { *limit = 0 })
}

func (s *logSimulation) injectSlowDisk() {
	faultTarget := s.drawNode().disk
	faultTarget.syncFactor = drawElement(s.random, 10, 100, 500)
	s.scheduleUndo(func() { faultTarget.syncFactor = 1 })
}

// fillDisk is another program that takes the space above the reserve, or all of it.
func (s *logSimulation) fillDisk() {
	faultTarget := s.drawNode()
	filled := faultTarget.disk
	freeBytes := drawElement(s.random, s.reserveBytes, s.reserveBytes+8<<10, 4<<10, 0)
	s.hasSmallDisk, filled.isOvercommitted = true, filled.isOvercommitted || freeBytes < s.reserveBytes
	s.trace(faultTarget, "disk has %d bytes free", freeBytes)
	filled.memory.SetCapacity(filled.memory.GetUsedBytes() + freeBytes)
	s.scheduleUndo(func() {
		filled.memory.SetCapacity(s.diskBytes)
		filled.isOvercommitted = false
	})
}

// saveImageAfterCrash keeps images that end in an unsaved tail.
func (s *simulation) saveImageAfterCrash(h *host) {
	hasUnsavedTail := func(r *replica) bool { return !r.sim.getNewestTimeline().getTip().hasPrefix(r.getDisk().durable) }
	if len(h.images) < 2 && s.isEnabled("old node disk") && slices.ContainsFunc(h.listReplicas(), hasUnsavedTail) {
		h.saveImage()
	}
}

func (s *logSimulation) loseDisk(faultTarget *host, restoresImage bool) {
	switch {
	case !s.mayDestroyData(faultTarget):
		s.count("fault was outside the fault model")
		return
	case restoresImage && len(faultTarget.images) > 0:
		s.count("disk was rolled back")
		faultTarget.restoreImage(s.random.IntN(len(faultTarget.images)))
	case restoresImage:
		faultTarget.saveImage()
		s.schedule(s.drawFaultDuration(), func() {
			if !s.isHealed && len(faultTarget.images) > 0 {
				s.loseDisk(faultTarget, true)
			}
		})
		return
	default:
		s.count("disk was wiped")
		faultTarget.wipeDisk()
	}
	s.scheduleRestart(faultTarget)
}

// resetFirstWitnesses deploys the bundles of init again, on as many of the first witnesses as the fault model allows.
func (s *logSimulation) resetFirstWitnesses() {
	for _, first := range s.defaultLog.getConfiguration(1).Witnesses {
		if faultTarget := s.hostsByAddress[first.Address]; s.mayDestroyData(faultTarget) {
			s.count("witness returned with its first disk")
			faultTarget.wipeDisk()
			faultTarget.bootstrapWitness()
			s.scheduleRestart(faultTarget)
		}
	}
}

// destroyNode loses a machine permanently. An operator replaces it once the faults end.
func (s *logSimulation) destroyNode() {
	isAnyDestroyed := slices.ContainsFunc(s.hosts, func(h *host) bool { return h.isDestroyed })
	if faultTarget := s.drawNode(); !isAnyDestroyed && s.mayDestroyData(faultTarget) {
		s.count("node was destroyed")
		faultTarget.cutPower()
		faultTarget.wipeDisk()
		faultTarget.isDestroyed = true
	}
}

// injectBitFlip aims at the bytes in use, and at the last segment above all.
func (s *logSimulation) injectBitFlip() {
	faultTarget := s.drawServer()
	paths := s.getDisk(faultTarget).listSegmentFiles()
	if len(paths) > 0 && s.drawChance(0.5) {
		paths = paths[len(paths)-1:]
	}
	if faultTarget.kind == kindWitness {
		// A witness reads its file only when it starts.
		paths = []string{witnessFilePath}
	}
	path := drawElement(s.random, paths...)
	usedBytes := faultTarget.disk.measureUsedBytes(path)
	if isWitness := faultTarget.kind == kindWitness; usedBytes == 0 || isWitness && !s.mayDestroyWitnessData(faultTarget) ||
		!isWitness && !s.mayFlipBit(faultTarget) {
		return
	}
	if faultTarget.kind == kindWitness {
		s.crashHost(faultTarget, (*host).killProcess)
	}
	s.count("bit was flipped")
	faultTarget.flipBit(path, s.random.Int64N(8*usedBytes))
}

// loseSite takes the primary's site away, and has an operator force a failover.
func (s *logSimulation) loseSite() {
	faultTargets := selectElements(s.listSite(s.getPrimaryHost().site), func(h *host) bool { return h.kind == kindNode || s.drawChance(0.3) })
	duration := s.getNewest().FailureTimeout + s.drawDuration(0, 4*time.Second)
	if s.drawChance(0.5) {
		s.scheduleUndoAfter(duration, s.partitionHosts(faultTargets, selectElements(s.listOthers(faultTargets...), func(h *host) bool { return h.kind != kindClient })))
	} else {
		for _, faultTarget := range faultTargets {
			faultTarget.cutPower()
			s.scheduleUndoAfter(drawElement(s.random, duration, duration, 0), faultTarget.startProcess)
		}
	}
	s.overrideFailover(drawElement(s.random, topology.KindTrustDisks, topology.KindAllowDataLoss))
}
