package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/links"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	savedPointInterval = time.Second
	// stripeBytes is long enough that a transfer's handshakes and slow start hardly count.
	stripeBytes = 64 << 20
)

// Replica is a host's copy of one log. It has no goroutine or timer: the host's serve it. See committer.go.
type Replica struct {
	host      *Host
	disk      replication.Disk
	linkEnd   links.Replica
	reader    *reads.Service
	receivers receiverRegistry
	// feeds holds the reports of `postgres serve`.
	feeds receiverRegistry
	// lifetime ends when the replica closes.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// workers holds the calls of useFiles.
	workers workerGroup
	// nextScrubAt belongs to the scrub, and is zero until that has seen the replica serve.
	nextScrubAt time.Time

	// Only the committer uses these fields.
	opened  *hostcore.Replica
	core    *replication.Node
	backlog backlog
	// name is its key in replicaTable.byName.
	name string
	// isActive is true while the replica is in committer.active.
	isActive bool
	// isAwaited is true while committer.awaitedCount includes it.
	isAwaited bool
	// isDeferrable is true while committer.deferrableCount includes it.
	isDeferrable bool
	// isViewStale is true after an event that may have changed what can be read.
	isViewStale bool
	// isTickDue is true while the replica is in tickQueue.dueReplicas.
	isTickDue bool
	// timerIndex is its index in committer.timers, or -1.
	timerIndex   int
	nextTickAt   time.Time
	tickInterval time.Duration
	maintained   wal.State
	// stopYielding ends the throttling of the latest flush.
	stopYielding context.CancelFunc

	// changedAt is the host's uptime at the last change of the log's segments.
	changedAt atomic.Int64

	publication
	// locationChanged wakes everyone who waits for a new location.
	locationChanged wait.Broadcast
}

func (h *Host) newReplica(now time.Time, opened *hostcore.Replica) *Replica {
	log := opened.Log
	r := &Replica{host: h, opened: opened, core: opened.Node, timerIndex: -1, stopYielding: func() {}}
	opened.Shell = r
	r.lifetime, r.cancel = context.WithCancelCause(h.lifetime)
	r.disk = replication.Disk{Log: log, Identities: h.storage.Identities, Archive: h.newArchiveAccess(r.lifetime, log)}
	r.changedAt.Store(int64(now.Sub(h.startedAt)))
	r.linkEnd = links.Replica{
		Machine: linkMachine{r}, Log: log.GetID(),
		Encoder: &frames.Encoder{Log: log, IsDiskShared: h.bandwidth.Disk.IsContended},
	}
	r.reader = reads.NewService(r, log, h.readLimits, h.metrics.reads)
	r.publish(now, true)
	return r
}

// storeSavedPoint spares the next start a check of the log before that point.
func (r *Replica) storeSavedPoint() {
	if state := r.disk.Log.GetState(); state.Stored != state.Durable {
		_ = r.disk.Log.Flush() // Close tries again, and reports the error.
	}
	if saved := r.GetReadView().Saved; saved != r.disk.Log.GetSaved() {
		if err := r.disk.Log.RecordSaved(saved); err != nil {
			r.host.logger.Error("cannot store the saved offset", "offset", saved.Offset, "error", err)
		}
	}
}

// linkMachine activates a replica for each event of its links.
type linkMachine struct{ replica *Replica }

func (m linkMachine) Accept(peerName string, connection any) *replication.Link {
	return m.replica.startEvent().Accept(peerName, connection)
}

func (m linkMachine) HandleConnected(link *replication.Link) {
	m.replica.startEvent().HandleConnected(link)
}

func (m linkMachine) HandleMessage(now time.Time, link *replication.Link, message wire.Message) {
	m.replica.startEvent().HandleMessage(now, link, message)
}

func (m linkMachine) HandleArrival(link *replication.Link, byteCount int64) {
	m.replica.startEvent().HandleArrival(link, byteCount)
}

func (m linkMachine) HandleGrant(now time.Time, request *replication.BandwidthRequest) {
	m.replica.startEvent().HandleGrant(now, request)
}

func (m linkMachine) HandleSent(frame *replication.Frame) { m.replica.activate().HandleSent(frame) }

func (m linkMachine) HandleClosed(now time.Time, link *replication.Link, cause error) {
	m.replica.startEvent().HandleClosed(now, link, cause)
}
