package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/node/reads"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	savedPointInterval = time.Second
	// stripeBytes is long enough that a transfer's handshakes and slow start hardly count.
	stripeBytes = 64 << 20
)

// replica gives the state machine of one log its disk and its clock. See committer.go.
type replica struct {
	host    *Host
	disk    replication.Disk
	encoder replication.Encoder
	reader  *reads.Service
	queue   eventQueue

	// Only the committer uses these fields.
	core  *replication.Node
	ready replication.Ready
	// isViewStale is true after an event that may have changed what can be read.
	isViewStale bool
	// journalRequest has been with the host's write queue since journalStartedAt, or is nil.
	journalRequest   *replication.DiskRequest
	journalStartedAt time.Time
	isSubmissionDue  bool
	ticker           *time.Timer
	tickInterval     time.Duration
	startedAt        time.Time
	maintained       wal.State
	// stopYielding ends the throttling of the latest flush.
	stopYielding context.CancelFunc

	// published is what other goroutines know of the state machine.
	published atomic.Pointer[snapshot]
	// locationChanged wakes everyone who waits for a new location.
	locationChanged wait.Broadcast
	// logChanges wakes the log's maintenance.
	logChanges chan struct{}
}

// snapshot is immutable.
type snapshot struct {
	view          replication.ReadView
	location      *wire.Location
	configuration *topology.Configuration
}

func (h *Host) openReplica(fileSystem vfs.FS, directory string) (*replica, error) {
	process := h.process
	log, err := wal.Open(wal.Options{
		FS: fileSystem, Directory: directory, CacheBytes: process.CacheBytes, ReserveBytes: process.ReserveBytes, RunTasks: wal.RunConcurrently,
	})
	if err != nil {
		return nil, err
	}
	identity, err := replication.LoadIdentity(fileSystem, directory, process.Cluster, process.Name)
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	r := &replica{
		host:         h,
		disk:         replication.Disk{Log: log, FS: fileSystem, Directory: directory},
		encoder:      replication.Encoder{Log: log},
		startedAt:    clock.Now(),
		logChanges:   make(chan struct{}, 1),
		stopYielding: func() {},
	}
	r.core = replication.NewNode(replication.Options{
		Self:               wire.Endpoint{Name: process.Name, Address: process.Address},
		Boot:               ids.NewBootID(),
		Identity:           identity,
		Witnesses:          process.Witnesses,
		Log:                log,
		SavedPointInterval: savedPointInterval,
		StripeBytes:        stripeBytes,
		Logger:             h.logger,
	}, r.startedAt)
	r.reader = reads.NewService(r, log, h.readLimits, h.metrics.reads)
	r.published.Store(&snapshot{r.core.GetReadView(r.startedAt), new(r.core.GetLocation()), r.core.GetConfiguration()})
	return r, nil
}

func (r *replica) start() {
	state := r.disk.Log.GetState()
	r.host.logger.Info("node started", "address", r.host.process.Address, "first_offset", state.First.Offset, "end_offset", state.End.Offset)
	r.ticker = time.AfterFunc(time.Hour, func() {
		if r.host.lifetime.Err() == nil {
			r.ticker.Reset(poller.MaxBlockedTime) // If the tick does not run, the next replaces a committer that is blocked.
			r.post(r.tick)
		}
	})
	r.ticker.Reset(0)
	for _, run := range []func(){r.runLocationUpdates, r.runMemberAnnouncements, r.runLogMaintenance, r.runScrub} {
		r.host.workers.start(run)
	}
}

// close stores the saved point, so that the next start need not check the log before it.
func (r *replica) close() error {
	if state := r.disk.Log.GetState(); state.Stored != state.Durable {
		_ = r.disk.Log.Flush() // Close tries again, and reports the error.
	}
	if saved := r.GetReadView().Saved; saved != r.disk.Log.GetSaved() {
		if err := r.disk.Log.RecordSaved(saved); err != nil {
			r.host.logger.Error("cannot store the saved offset", "offset", saved.Offset, "error", err)
		}
	}
	return r.disk.Log.Close()
}

func (r *replica) publish(now time.Time, hasLocationChange bool) {
	previous := r.published.Load()
	next := &snapshot{r.core.GetReadView(now), previous.location, r.core.GetConfiguration()}
	if hasLocationChange {
		next.location = new(r.core.GetLocation())
	}
	r.published.Store(next)
}

func (r *replica) tick(now time.Time) {
	r.core.Tick(now)
	r.noteLogChanges()
	r.scheduleTick(now, r.core.GetTickInterval())
}

// scheduleTick keeps the phase of the ticks that an idle replica skips, so a record
// after a pause is shipped as soon as any other.
func (r *replica) scheduleTick(now time.Time, interval time.Duration) {
	r.tickInterval = interval
	r.ticker.Reset(interval - now.Sub(r.startedAt)%replication.TickInterval)
}
