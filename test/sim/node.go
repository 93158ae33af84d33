package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// nodeShell drives a replication.Node by the calling rules of package node.
type nodeShell struct {
	*process
	core *replication.Node
	log  *wal.Log
	flusher
	storedIdentity replication.Identity
	// deferred holds the callbacks that the core made during the current step.
	// They run after the checks have seen the step.
	deferred  []func()
	sinceTick time.Duration
	nodeObservation
}

func startNode(p *process) error {
	s, memory := p.sim, p.host.disk.memory
	log, err := wal.Open(wal.Options{FS: memory, Directory: dataDirectory, CacheBytes: s.cacheBytes, ReserveBytes: s.reserveBytes})
	if err != nil {
		return err
	}
	identity, err := replication.LoadIdentity(memory, dataDirectory, clusterID, p.host.Name)
	if err != nil || p.hasEnded {
		return err
	}
	n := &nodeShell{process: p, log: log, storedIdentity: identity}
	n.core = replication.NewNode(replication.Options{
		Self:      p.host.Endpoint,
		Boot:      p.boot,
		Identity:  identity,
		Witnesses: p.host.getSeeds(),
		Log:       log,
		Effects:   n,
		Logger:    s.newLogger(p.host),
	}, p.readClock())
	p.shell, s.nodesByBoot[p.boot] = n, n
	n.checkRecovery()

	p.repeat(replication.TickInterval, n.tick)
	p.repeat(s.stateStorageInterval, n.storeState)
	p.repeat(s.scrubInterval, n.scrubLog)
	p.scheduleSoon(n.maintainLog)
	return nil
}

// tick skips ticks while the node is idle, as package node does.
func (n *nodeShell) tick() {
	if n.sinceTick += replication.TickInterval; n.sinceTick >= n.core.GetTickInterval() {
		n.sinceTick = 0
		n.core.Tick(n.readClock())
		n.deferred = append(n.deferred, n.checkHolds)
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

// SendControl implements replication.Effects.
func (n *nodeShell) SendControl(to wire.Endpoint, message *wire.Control) {
	if change := message.Propose; change != nil && change.Kind == topology.KindSetCommitSet && !n.hasEnded {
		n.sim.recordProposal(change)
	}
	if change := message.Propose; change != nil && change.Kind == topology.KindRejoin {
		n.sim.recordRejoin(n, change.Name)
	}
	n.sendControl(to, message)
}

// NotifySaved implements replication.Effects. Simulated readers poll.
func (n *nodeShell) NotifySaved() {}

// NotifyConfiguration implements replication.Effects. Simulated writers poll.
func (n *nodeShell) NotifyConfiguration() {}

// Halt implements replication.Effects.
func (n *nodeShell) Halt(err error) { n.exitOnError(err) }

func (n *nodeShell) getStatus() wire.NodeStatus { return n.core.GetStatus(n.readClock()) }

func (n *nodeShell) maintainLog() {
	more, err := n.log.Maintain()
	pause := 100 * time.Millisecond
	if more {
		pause = 10 * time.Millisecond
	}
	n.schedule(pause, n.maintainLog)
	n.checkBackgroundError(err)
}

func (n *nodeShell) storeState() {
	if saved := n.core.GetReadView(n.readClock()).Saved; saved != n.log.GetSaved() {
		n.checkBackgroundError(n.log.RecordSaved(saved))
	}
	if identity := n.core.GetIdentity(); identity != n.storedIdentity {
		err := replication.StoreIdentity(n.host.disk.memory, dataDirectory, identity)
		if n.checkBackgroundError(err); err == nil {
			n.storedIdentity = identity
		}
	}
}

func (n *nodeShell) scrubLog() {
	_, err := n.log.Scrub(256 << 10)
	n.checkBackgroundError(err)
}
