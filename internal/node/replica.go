package node

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/buffers"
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
	// maxTurnDuration is how long an owner takes further events before it acts on
	// their output. It is about what handing them to another thread would cost.
	maxTurnDuration    = 50 * time.Microsecond
	savedPointInterval = time.Second
	// stripeBytes is long enough that a transfer's handshakes and slow start hardly count.
	stripeBytes = 64 << 20
)

// event is an append, or a function of the state machine if run is set.
type event struct {
	request replication.Request
	// body holds the request's payload, or is nil. It is recycled after the event, unless the state machine keeps it.
	body *[]byte
	run  func(now time.Time)
}

// replica runs the state machine of one log. Events queue up, and one goroutine at
// a time, the owner, handles them. Whoever posts an event to an idle replica becomes
// its owner: nobody waits for the state machine, and no thread is woken for it.
// See journal/host-and-replica.md.
type replica struct {
	host    *Host
	disk    replication.Disk
	encoder replication.Encoder
	reader  *reads.Service

	// mutex guards queue and isOwned.
	mutex   sync.Mutex
	queue   []event
	isOwned bool

	// Only the owner uses these fields.
	core         *replication.Node
	spareQueue   []event
	ticker       *time.Timer
	tickInterval time.Duration
	startedAt    time.Time
	maintained   wal.State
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
	r.post(func(time.Time) { r.ticker = time.AfterFunc(0, func() { r.post(r.tick) }) })
	for _, run := range []func(){r.runLocationUpdates, r.runMemberAnnouncements, r.runLogMaintenance, r.runScrub} {
		r.host.workers.start(run)
	}
}

// close stores the saved point, so that the next start need not check the log before it.
func (r *replica) close() error {
	if saved := r.GetReadView().Saved; saved != r.disk.Log.GetSaved() {
		if err := r.disk.Log.RecordSaved(saved); err != nil {
			r.host.logger.Error("cannot store the saved offset", "offset", saved.Offset, "error", err)
		}
	}
	return r.disk.Log.Close()
}

// post runs an event now or soon. It does not wait for a disk, a socket or another owner.
func (r *replica) post(run func(now time.Time)) { r.takeTurn(false, event{run: run}) }

// handleEvents is post for several events. If they lead to a flush, it leaves that to the
// caller, which can save a thread wake-up by running it itself.
func (r *replica) handleEvents(events ...event) (flush *replication.DiskRequest) {
	return r.takeTurn(true, events...)
}

// takeTurn queues events, and handles the queue unless another goroutine owns the replica.
func (r *replica) takeTurn(keepsFlush bool, events ...event) (flush *replication.DiskRequest) {
	r.mutex.Lock()
	r.queue = append(r.queue, events...)
	if r.isOwned || len(r.queue) == 0 {
		r.mutex.Unlock()
		return nil
	}
	r.isOwned = true
	ready, _ := readyPool.Get().(*replication.Ready)
	for startedAt, hasTime := time.Now(), true; len(r.queue) > 0 && hasTime; hasTime = time.Since(startedAt) < maxTurnDuration {
		taken := r.queue
		r.queue = r.spareQueue
		r.mutex.Unlock()
		r.runEvents(taken, ready)
		clear(taken)
		r.spareQueue = taken[:0]
		r.mutex.Lock()
	}
	r.isOwned = false
	hasMore := len(r.queue) > 0
	r.mutex.Unlock()
	if hasMore {
		go r.takeTurn(false)
	}
	if flush = r.startDiskRequests(ready.DiskRequests); !keepsFlush {
		r.startFlush(flush) // Before the frames, because its thread takes longest to start.
		flush = nil
	}
	r.dispatch(ready)
	ready.Reset()
	readyPool.Put(ready)
	return flush
}

var readyPool = sync.Pool{New: func() any { return new(replication.Ready) }}

// runEvents adds the output of events to ready, and does the part of it that must
// precede any other. Only the owner calls it.
func (r *replica) runEvents(events []event, ready *replication.Ready) {
	now, hasOnlyAppends := clock.Now(), true
	for index := range events {
		if e := &events[index]; e.run != nil {
			now, hasOnlyAppends = clock.Now(), false
			e.run(now)
		} else if isPayloadKept := r.core.Submit(now, &e.request); !isPayloadKept && e.body != nil {
			buffers.Put(e.body)
		}
	}
	requestCount := len(ready.DiskRequests)
	r.core.TakeReady(now, ready)
	r.scheduleFlush(ready.DiskRequests[requestCount:])
	for _, link := range ready.Dials {
		if link.Connection == nil {
			r.dialLink(link)
		}
	}
	for _, link := range ready.Closes {
		getLinkConnection(link).close()
	}
	if !hasOnlyAppends || ready.HasLocationChange {
		r.publish(now, ready.HasLocationChange)
	}
	if r.tickInterval > replication.TickInterval && r.core.GetTickInterval() < r.tickInterval {
		r.scheduleTick(now, replication.TickInterval)
	}
}

func (r *replica) publish(now time.Time, hasLocationChange bool) {
	previous := r.published.Load()
	next := &snapshot{r.core.GetReadView(now), previous.location, r.core.GetConfiguration()}
	if hasLocationChange {
		next.location = new(r.core.GetLocation())
	}
	r.published.Store(next)
}

// dispatch sends the output of a turn. The standbys come first, because the next commit waits longest for them.
func (r *replica) dispatch(ready *replication.Ready) {
	h := r.host
	if ready.Halt != nil {
		h.stop(ready.Halt)
	}
	for _, frame := range ready.Frames {
		getLinkConnection(frame.Link).send(frame)
	}
	h.deliverResults(ready.Results)
	for _, result := range ready.Bounds {
		result.Caller.(boundsCaller).handleBounds(result.Bounds, result.Refusal)
	}
	for _, control := range ready.Controls {
		h.mesh.Send(control.To, control.Message)
	}
	for _, signal := range ready.NetworkSignals {
		h.bandwidth.Network.ObserveCommit(signal)
	}
	for _, request := range ready.BandwidthRequests {
		getLinkConnection(request.Link).requestBandwidth(request)
	}
	if ready.HasLocationChange {
		r.locationChanged.WakeAll()
	}
	r.reader.WakeReaders()
	for _, transfer := range ready.Transfers {
		h.workers.start(func() { r.runTransfer(transfer) })
	}
}

// startDiskRequests starts all but a flush, which it returns.
func (r *replica) startDiskRequests(requests []*replication.DiskRequest) (flush *replication.DiskRequest) {
	for _, request := range requests {
		if request.Kind == replication.DiskFlush {
			flush = request
		} else {
			r.host.workers.start(func() { r.runDiskRequests(request) })
		}
	}
	return flush
}

// startFlush runs flush, which may be nil, on a new goroutine.
func (r *replica) startFlush(flush *replication.DiskRequest) {
	if flush != nil {
		r.host.workers.start(func() { r.runDiskRequests(flush) })
		// Another thread waits 55 µs before it takes a processor's newest goroutine, but
		// takes an older one at once. See journal/pollers.md.
		go func() {}()
	}
}

// runDiskRequests goes on with each flush that a completion leads to, so a busy
// log keeps one goroutine.
func (r *replica) runDiskRequests(request *replication.DiskRequest) {
	for request != nil && r.host.lifetime.Err() == nil {
		request = r.runDiskRequest(request)
	}
}

func (r *replica) runDiskRequest(request *replication.DiskRequest) (flush *replication.DiskRequest) {
	startedAt := time.Now()
	request.Execute(&r.disk)
	if request.Kind == replication.DiskFlush {
		r.host.metrics.flushSeconds.Observe(time.Since(startedAt).Seconds())
		r.host.spinPolicy.recordFlush(request.ByteCount)
		if request.IsUrgent {
			r.host.bandwidth.ObserveFlush(int(request.ByteCount), time.Since(startedAt))
		}
	}
	return r.handleEvents(event{run: func(now time.Time) { r.core.HandleDiskCompletion(now, request) }})
}

func (r *replica) tick(now time.Time) {
	if r.host.lifetime.Err() != nil {
		r.tickInterval = 0
		return
	}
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
