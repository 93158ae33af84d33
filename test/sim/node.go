package sim

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// nodeShell drives a replication.Node by the calling rules of package node.
type nodeShell struct {
	*process
	core *replication.Node
	log  *wal.Log
	// secondLog is nil unless parameters.hasSecondLog.
	secondLog *wal.Log
	flusher
	networkScheduler
	disk             replication.Disk
	encoder          frames.Encoder
	ready            replication.Ready
	fetchers         []*fetcher
	hasIdentityError bool
	sinceTick        time.Duration
	nodeObservation
	chargeObservation
}

func startNode(p *process) error {
	s, memory := p.sim, p.host.disk.memory
	store, err := wal.OpenStore(wal.Options{FS: memory, Directory: dataDirectory, CacheBytes: s.cacheBytes, ReserveBytes: s.reserveBytes, JournalBytes: s.journalBytes})
	if err != nil {
		return err
	}
	identities, err := replication.LoadIdentity(store, clusterID, p.host.Name, ids.DiskID("disk-"+p.boot))
	if err != nil || p.hasEnded {
		return err
	}
	log := store.ListLogs()[0]
	identity, err := identities.GetIdentity(log.GetID())
	if err != nil {
		return err
	}
	n := &nodeShell{process: p, log: log, disk: replication.Disk{Log: log, Identities: identities}, encoder: frames.Encoder{Log: log}}
	if s.hasSecondLog {
		if err := n.openSecondLog(store); err != nil || p.hasEnded {
			return err
		}
		p.repeat(300*time.Millisecond, n.changeSecondLog)
	}
	n.disk.Archive = n.newArchiveAccess()
	n.core = replication.NewNode(replication.Options{
		Self:               p.host.Endpoint,
		Boot:               p.boot,
		Disk:               identities.GetDiskID(),
		Identity:           identity,
		Incarnation:        ids.Incarnation(p.host.startCount), // Not 0, so that code which drops it fails.
		Cluster:            identity.ClusterRecord,
		Witnesses:          p.host.getSeeds(),
		Log:                log,
		SavedPointInterval: s.stateStorageInterval,
		StripeBytes:        s.stripeBytes,
		CreditBytes:        s.creditBytes,
		Logger:             s.newLogger(p.host),
	}, p.readClock())
	n.scheduler = traffic.NewScheduler(traffic.Network)
	p.shell, s.nodesByBoot[p.boot] = n, n
	n.checkRecovery()

	p.repeat(replication.TickInterval, n.tick)
	p.repeat(s.scrubInterval, n.scrubLog)
	p.scheduleSoon(n.maintainLog)
	p.scheduleSoon(n.recheckDamage)
	return nil
}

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

// finishStep acts on the replica's output once the checks have seen the step. Sometimes
// it lets more events come first, as a busy host does.
func (n *nodeShell) finishStep() {
	if n.host.streams.wakeups.drawChance(0.05) {
		n.checkState()
		n.scheduleSoon(func() {})
	} else {
		n.handleReady()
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
