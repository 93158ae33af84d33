package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// hostShell is the process of a data node. It has what the replicas in process.nodes share.
type hostShell struct {
	*process
	store      *wal.Store
	identities *replication.IdentityFile
	networkScheduler
	// secondLog is nil unless parameters.hasSecondLog.
	secondLog *wal.Log
}

func startHostShell(started *process) (err error) {
	s, p := started.sim, &hostShell{process: started}
	p.store, err = wal.OpenStore(wal.Options{
		FS: p.host.disk.memory, Directory: dataDirectory, CacheBytes: s.cacheBytes, ReserveBytes: s.reserveBytes, JournalBytes: s.journalBytes,
	})
	if err != nil {
		return err
	}
	p.identities, err = replication.LoadIdentity(p.store, clusterID, p.host.Name, ids.DiskID("disk-"+p.boot))
	if err != nil || p.hasEnded {
		return err
	}
	if s.hasSecondLog {
		if err := p.openSecondLog(); err != nil || p.hasEnded {
			return err
		}
		p.repeat(300*time.Millisecond, func() { p.nodes[0].changeSecondLog() })
	}
	p.scheduler = traffic.NewScheduler(traffic.Network)
	// The incarnation is not 0, so that code which drops it fails.
	if err := p.openNode(p.store.ListLogs()[0], ids.Incarnation(p.host.startCount)); err != nil {
		return err
	}
	p.shell = p
	return nil
}

// listOpenNodes returns the replicas that are running.
func (p *hostShell) listOpenNodes() []*nodeShell {
	return selectElements(p.nodes, func(n *nodeShell) bool { return !n.hasEnded })
}

func (p *hostShell) handleControl(from *host, message *wire.Control) {
	for _, n := range p.listOpenNodes() {
		n.handleControl(from, message)
	}
}

// finishStep acts on the replicas' output once the checks have seen the step. Sometimes
// it lets more events come first, as a busy host does.
func (p *hostShell) finishStep() {
	isPostponed := p.host.streams.wakeups.drawChance(0.05)
	for _, n := range p.nodes {
		switch {
		case n.hasEnded:
		case isPostponed:
			n.checkState()
		default:
			n.handleReady()
		}
	}
	if isPostponed {
		p.scheduleSoon(func() {})
	}
}

func (p *hostShell) releaseResources() {
	for _, n := range p.nodes {
		n.releaseResources()
	}
}
