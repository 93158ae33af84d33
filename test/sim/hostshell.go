package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/minversion"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// hostShell is the process of a data node. It drives a hostcore.Core by the calling rules of package node.
type hostShell struct {
	*process
	hostCore      *hostcore.Core
	storage       hostcore.Storage
	sinceCoreTick time.Duration
	// hasEvents is set when hostCore has given a replica an event.
	hasEvents bool
	// heartbeatEnds holds its ends of the connections to other nodes.
	heartbeatEnds []*heartbeatEnd
	networkScheduler
	journalQueue
}

func startHostShell(started *process) (err error) {
	s, p := started.sim, &hostShell{process: started}
	if err := minversion.CheckDirectory(p.host.disk.memory, dataDirectory, p.build); err != nil {
		return err
	}
	p.storage.Store, err = wal.OpenStore(wal.Options{
		FS: p.host.disk.memory, Directory: dataDirectory, CacheBytes: s.cacheBytes, ReserveBytes: s.reserveBytes, JournalBytes: s.journalBytes,
	})
	if err != nil {
		return err
	}
	p.storage.Identities, err = replication.LoadIdentity(p.storage.Store, clusterID, p.host.Name, ids.DiskID("disk-"+p.boot))
	if err != nil || p.hasEnded {
		return err
	}
	p.host.disk.id = p.storage.Identities.GetDiskID()
	p.scheduler = traffic.NewScheduler(traffic.Network)
	logs, err := p.storage.LoadLogs(p.boot)
	if err != nil || p.hasEnded {
		return err
	}
	p.hostCore = hostcore.NewCore(hostcore.Options{
		Replica: replication.Options{
			Self:               p.host.Endpoint,
			Boot:               p.boot,
			Versions:           p.build,
			Disk:               p.storage.Identities.GetDiskID(),
			SavedPointInterval: s.stateStorageInterval,
			StripeBytes:        s.stripeBytes,
			CreditBytes:        s.creditBytes,
			IsHostCrowded:      func() bool { return s.isCrowded },
			Logger:             s.newLogger(p.host),
		},
		AuditSpacing: s.auditSpacing,
		Seeds:        p.host.getSeeds(),
		Activate:     func(*hostcore.Replica) { p.hasEvents = true },
	}, logs, p.readClock())
	p.handleCoreOutput()
	p.repeat(replication.TickInterval, p.tickCore)
	if s.suspendsLogs {
		p.repeat(300*time.Millisecond, p.suspendLogs)
	}
	p.shell = p
	return nil
}

// tickCore skips ticks while the host is idle, as package node does.
func (p *hostShell) tickCore() {
	if p.sinceCoreTick += replication.TickInterval; p.sinceCoreTick >= p.hostCore.GetTickInterval() {
		p.sinceCoreTick = 0
		p.hostCore.Tick(p.readClock())
	}
}

func (p *hostShell) handleCoreOutput() {
	ready := p.hostCore.TakeReady(p.readClock())
	if p.exitOnError(ready.Halt); p.hasEnded {
		return
	}
	for _, opened := range ready.Opened {
		p.openNode(opened)
	}
	for _, stopped := range ready.Stopped {
		stopped.Shell.(*nodeShell).isStopped = true
	}
	for _, control := range ready.Controls {
		p.sendControl(control.To, control.Message)
	}
	if job := ready.Job; job != nil {
		for _, stopped := range job.Stopped {
			stopped.Shell.(*nodeShell).close()
		}
		p.scheduleSoon(func() { p.executeJob(job) })
	}
}

// executeJob is one step, in any call of which the process may crash.
func (p *hostShell) executeJob(job *hostcore.Job) {
	p.awaitDisk(func() {
		if p.nodes[0].isInsideFlush { // The store's first job waits for a mutex that the suspended flush holds.
			p.schedule(p.drawSyncDuration(), func() { p.executeJob(job) })
			return
		}
		p.runWithCrashes("crash during a creation or deletion", func() { job.Execute(&p.storage) })
		p.schedule(p.drawSyncDuration(), func() { p.hostCore.HandleJob(p.readClock(), job) })
	})
}

// suspendLogs closes the files of the logs that have stored everything, as package node does for idle ones.
func (p *hostShell) suspendLogs() {
	for _, n := range p.listOpenNodes() {
		if state := n.log.GetState(); state.Stored == state.End && !n.isInsideFlush {
			n.checkBackgroundError(n.log.Suspend())
		}
	}
}

// listOpenNodes returns the replicas that are running.
func (p *hostShell) listOpenNodes() []*nodeShell {
	return selectElements(p.nodes, func(n *nodeShell) bool { return !n.hasEnded })
}

func (p *hostShell) handleControl(from *host, message *wire.Control) {
	p.hostCore.HandleControl(p.readClock(), from.getPeer(), message)
	for _, n := range p.listOpenNodes() {
		if announce := message.Announce; announce != nil && announce.FindLog(n.sim.id) != nil {
			n.checkState()
		}
	}
}

// finishStep acts on the output once the checks have seen the step. Sometimes
// it lets more events come first, as a busy host does.
func (p *hostShell) finishStep() {
	if p.host.streams.wakeups.drawChance(0.05) {
		for _, n := range p.listOpenNodes() {
			n.checkState()
		}
		p.scheduleSoon(func() {})
		return
	}
	for p.hasEvents = true; p.hasEvents && !p.hasEnded; {
		p.hasEvents = false
		for _, n := range p.nodes {
			if !n.hasEnded {
				n.handleReady()
			}
		}
		if !p.hasEvents && !p.hasEnded {
			p.handleCoreOutput()
		}
	}
	p.startJournalWrite()
}

func (p *hostShell) releaseResources() {
	for _, n := range p.nodes {
		n.stopFlusher()
	}
	_ = p.storage.Store.Close() // Its files were closed when the process ended.
}
