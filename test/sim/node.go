package sim

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// nodeShell drives a replication.Node by the calling rules of package node.
type nodeShell struct {
	*hostShell
	sim         *logSimulation
	replica     *replica
	incarnation ids.Incarnation
	// hasEnded is true once the replica is closed, or its process has ended.
	hasEnded bool
	// isStopped is true from its halt or removal on.
	isStopped bool
	opened    *hostcore.Replica
	core      *replication.Node
	log       *wal.Log
	flusher
	disk             replication.Disk
	encoder          frames.Encoder
	ready            replication.Ready
	fetchers         []*fetcher
	hasIdentityError bool
	// tickDelay is how long each tick waits behind those of the host's other replicas.
	sinceTick, tickDelay time.Duration
	nodeObservation
	chargeObservation
	// unansweredCount is the number of submitted appends that have no result yet.
	unansweredCount int
}

// openNode starts a replica.
func (p *hostShell) openNode(opened *hostcore.Replica) {
	log := opened.Log
	s := p.sim.findLog(log.GetID())
	n := &nodeShell{
		hostShell: p, sim: s, replica: s.getReplica(p.host), opened: opened, core: opened.Node, incarnation: opened.Incarnation,
		log: log, encoder: frames.Encoder{Log: log},
	}
	n.disk = replication.Disk{Log: log, Identities: p.storage.Identities, Archive: n.newArchiveAccess()}
	if s.openings[opening{p.boot, n.incarnation}] != nil {
		s.fail(checkEpochs, "%s opens a second replica with incarnation %d", p.boot, n.incarnation)
	}
	opened.Shell, p.hasEvents = n, true
	p.nodes, n.replica.node, s.openings[opening{p.boot, n.incarnation}] = append(p.nodes, n), n, n
	n.checkRecovery()

	n.repeat(replication.TickInterval, n.tick)
	n.repeat(s.scrubInterval, n.scrubLog)
	if s.id == ids.DefaultLog {
		n.scheduleSoon(n.maintainLog)
	}
	n.scheduleSoon(n.recheckDamage)
}

// close ends a replica that has stopped, and has no disk request left.
func (n *nodeShell) close() {
	n.hasEnded = true
	n.stopFlusher()
	for _, f := range n.fetchers {
		f.close()
	}
	for _, open := range selectElements(n.sockets, func(open *socket) bool { return open.node == n }) {
		open.close()
	}
}

// bindEvent returns an event that does nothing once the replica is closed.
func (n *nodeShell) bindEvent(run func()) func() {
	return func() {
		if !n.hasEnded {
			run()
		}
	}
}

func (n *nodeShell) schedule(delay time.Duration, run func()) {
	n.process.schedule(delay, n.bindEvent(run))
}

func (n *nodeShell) scheduleSoon(run func()) { n.process.scheduleSoon(n.bindEvent(run)) }

func (n *nodeShell) runStep(run func()) { n.process.runStep(n.bindEvent(run)) }

func (n *nodeShell) repeat(interval time.Duration, run func()) {
	n.process.repeat(interval, n.bindEvent(run))
}

func (n *nodeShell) getDisk() *diskLog { return n.replica.getDisk() }

// tick skips ticks while the node is idle, as package node does.
func (n *nodeShell) tick() {
	if n.sinceTick += replication.TickInterval; n.sinceTick-n.tickDelay >= n.core.GetTickInterval() && !n.isStopped {
		n.sinceTick = 0
		n.hostCore.TickReplica(n.readClock(), n.opened)
		n.checkState()
		n.checkHolds()
		n.checkChargedLog()
		n.sampleSaved()
		n.countTrials()
	}
}

func (n *nodeShell) handleReady() {
	ready := &n.ready
	defer ready.Reset()
	n.core.TakeReady(n.readClock(), ready)
	n.hostCore.HandleOutput(n.readClock(), n.opened, ready)
	if n.sim.id == ids.DefaultLog {
		n.exitOnError(ready.Halt)
	} else if ready.Halt != nil && !n.isStopped {
		n.checkHalt(ready.Halt)
	}
	if n.hasEnded {
		return
	}
	n.checkState()
	for _, link := range ready.Dials {
		n.dialLink(link)
	}
	for _, link := range ready.Closes {
		getLinkEnd(link).socket.close()
	}
	for _, frame := range ready.Frames {
		getLinkEnd(frame.Link).startFrame(frame)
	}
	for _, transfer := range ready.Transfers {
		n.startTransfer(transfer)
	}
	n.closeCanceledTransfers()
	for _, request := range ready.DiskRequests {
		n.startDiskRequest(request)
	}
	n.scheduleBandwidth(ready)
	for _, change := range ready.Proposals {
		if change.Kind == topology.KindSetCommitSet {
			n.sim.recordProposal(&change)
			n.proposalEpoch = change.IfEpoch
		} else if change.Kind == topology.KindDropArchiveHold && n.getStatus().Primary.Archive.IsEndUnknown {
			n.sim.ledger.unknownEndEpoch = change.IfEpoch
		}
	}
	for _, result := range ready.Results {
		result.Caller.(*nodeAppend).resolve(result.AppendResult)
	}
	for _, result := range ready.Bounds {
		if session, isSession := result.Caller.(*nodeSession); isSession {
			session.resolveBounds(result.Bounds, result.Refusal)
		} else if result.Refusal == nil {
			n.checkOffsetAnswer(result.Caller.(offsetQuery), "bounds", result.Bounds.SavedOffset)
		}
	}
}

// checkHalt requires a fault of this log's own files, or of those that all logs share.
func (n *nodeShell) checkHalt(err error) {
	if !n.hasEnded && !n.hasSeenFailure() && !n.isExplainedByDamage(err) && !n.isOutdated(err) {
		n.sim.fail(checkNoHalt, "the replica on %s halted: %v", n.boot, err)
	}
	n.sim.count("replica halted")
}

// hasSeenFailure reports whether an I/O error may have struck the replica in this process.
func (n *nodeShell) hasSeenFailure() bool { return n.hasSeenIOError || n.logsWithIOError[n.sim.id] }

// isExplainedByDamage is true for a replica that must give up its opening before its log.
func (n *nodeShell) isExplainedByDamage(err error) bool {
	return errors.Is(err, wal.ErrDamaged) && n.getDisk().hasRegressed && n.isInCommitSet(n.core.GetView())
}

func (n *nodeShell) getStatus() wire.NodeStatus { return n.core.GetStatus(n.readClock()) }

func (n *nodeShell) maintainLog() {
	if n.isMaintenanceSuspended {
		return
	}
	more, err := n.log.Maintain()
	pause := 100 * time.Millisecond
	if more {
		pause = 10 * time.Millisecond
	}
	if errors.Is(err, wal.ErrFailed) {
		n.exitOnError(err)
	}
	n.schedule(pause, n.maintainLog)
	n.checkBackgroundError(err)
}

// recheckDamage waits until the node serves, as package node does.
func (n *nodeShell) recheckDamage() {
	if !n.isReadable {
		n.schedule(100*time.Millisecond, n.recheckDamage)
		return
	}
	n.checkBackgroundError(n.log.RecheckDamage())
}

func (n *nodeShell) scrubLog() {
	_, err := n.log.Scrub(256 << 10)
	n.checkBackgroundError(err)
}
