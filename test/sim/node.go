package sim

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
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
	core     *replication.Node
	log      *wal.Log
	flusher
	disk             replication.Disk
	encoder          frames.Encoder
	ready            replication.Ready
	fetchers         []*fetcher
	hasIdentityError bool
	sinceTick        time.Duration
	nodeObservation
	chargeObservation
}

// openNode starts the replica of log.
func (p *hostShell) openNode(log *wal.Log, incarnation ids.Incarnation) error {
	s := p.sim.findLog(log.GetID())
	identity, err := p.identities.GetIdentity(s.id)
	if err != nil {
		return err
	}
	n := &nodeShell{hostShell: p, sim: s, replica: s.getReplica(p.host), incarnation: incarnation, log: log, encoder: frames.Encoder{Log: log}}
	n.disk = replication.Disk{Log: log, Identities: p.identities, Archive: n.newArchiveAccess()}
	n.core = replication.NewNode(replication.Options{
		Self:               p.host.Endpoint,
		Boot:               p.boot,
		Disk:               p.identities.GetDiskID(),
		Identity:           identity,
		Incarnation:        incarnation,
		Cluster:            identity.ClusterRecord,
		Witnesses:          p.host.getSeeds(),
		Log:                log,
		SavedPointInterval: s.stateStorageInterval,
		StripeBytes:        s.stripeBytes,
		CreditBytes:        s.creditBytes,
		Logger:             s.newLogger(p.host),
	}, p.readClock())
	p.nodes, n.replica.node, s.openings[opening{p.boot, incarnation}] = append(p.nodes, n), n, n
	n.checkRecovery()

	n.repeat(replication.TickInterval, n.tick)
	n.repeat(s.scrubInterval, n.scrubLog)
	n.scheduleSoon(n.maintainLog)
	n.scheduleSoon(n.recheckDamage)
	return nil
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
	if n.sinceTick += replication.TickInterval; n.sinceTick >= n.core.GetTickInterval() {
		n.sinceTick = 0
		n.core.Tick(n.readClock())
		n.checkState()
		n.checkHolds()
		n.checkChargedLog()
		n.sampleSaved()
		n.countTrials()
	}
}

func (n *nodeShell) releaseResources() {
	n.stopFlusher()
	_ = n.log.Close() // Its files were closed when the process ended.
}

func (n *nodeShell) handleControl(from *host, message *wire.Control) {
	n.core.HandleControl(n.readClock(), from.getPeer(), message)
	if message.Announce != nil && !n.hasEnded {
		if n.checkState(); n.getStatus().Report.Confirmed {
			n.checkMembership("calls its membership confirmed")
		}
	}
}

func (n *nodeShell) handleReady() {
	ready := &n.ready
	defer ready.Reset()
	n.core.TakeReady(n.readClock(), ready)
	if n.exitOnError(ready.Halt); n.hasEnded {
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
	for _, control := range ready.Controls {
		for _, change := range control.Message.Propose {
			if change.Kind == topology.KindSetCommitSet {
				n.sim.recordProposal(&change)
				n.proposalEpoch = change.IfEpoch
			}
		}
		n.sendControl(control.To, control.Message)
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
