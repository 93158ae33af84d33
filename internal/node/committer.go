package node

import (
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The committer is the host's first poller. It alone runs the state machine, reads the links,
// and starts and ends the journal's writes. While the load is light it serves the clients too,
// so a commit then changes threads only between machines. Its invariants:
//
//   - It never waits for a disk, a socket or another goroutine. The one call that can block,
//     the submission of a write, is the last use of the state machine in a round, and the poller
//     goes on without it.
//   - A link is closed, and the read view published, before any other output of the same event is acted on.
//   - A commit starts no goroutine and uses no channel.
//
// See journal/commit-path.md.
const committerIndex = 0

// event is an append, or a function of the state machine if run is set.
type event struct {
	request replication.Request
	// body holds the request's payload, or is nil. It is recycled after the event, unless the state machine keeps it.
	body *[]byte
	run  func(now time.Time)
}

// eventQueue passes events from any goroutine to the committer.
type eventQueue struct {
	mutex  sync.Mutex
	events []event
	// spare belongs to the committer.
	spare []event
}

// post runs an event soon. It does not block.
func (r *replica) post(run func(now time.Time)) { r.postEvents(event{run: run}) }

// postEvents costs no system call while the committer polls.
func (r *replica) postEvents(events ...event) {
	r.queue.mutex.Lock()
	r.queue.events = append(r.queue.events, events...)
	r.queue.mutex.Unlock()
	r.host.pollers.Wake(committerIndex)
}

// commit ends each round of the committer, after it has read its sockets.
func (r *replica) commit() {
	now := clock.Now()
	r.finishJournalWrite(now)
	now = r.runEvents(now)
	for hasSent := true; hasSent; {
		r.core.TakeReady(now, &r.ready)
		hasSent = r.dispatch(now)
		r.ready.Reset()
	}
	if r.tickInterval > replication.TickInterval && r.core.GetTickInterval() < r.tickInterval {
		r.scheduleTick(now, replication.TickInterval)
	}
	if r.isSubmissionDue {
		r.isSubmissionDue = false
		r.host.pollers.CallBlocking(committerIndex, r.submitJournalWrite)
	}
}

// runEvents returns a time that no event precedes.
func (r *replica) runEvents(now time.Time) time.Time {
	q := &r.queue
	q.mutex.Lock()
	events := q.events
	q.events = q.spare
	q.mutex.Unlock()
	if len(events) > 0 {
		now = clock.Now()
	}
	for index := range events {
		if e := &events[index]; e.run != nil {
			e.run(now)
			r.isViewStale = true
		} else if isPayloadKept := r.core.Submit(now, &e.request); !isPayloadKept && e.body != nil {
			buffers.Put(e.body)
		}
	}
	clear(events)
	q.spare = events[:0]
	return now
}

// dispatch acts on the state machine's output. It reports whether a link has taken a frame, and so may have another.
func (r *replica) dispatch(now time.Time) (hasSent bool) {
	h, ready := r.host, &r.ready
	for _, link := range ready.Dials {
		r.dialLink(link)
	}
	for _, link := range ready.Closes {
		getLinkConnection(link).close()
	}
	isViewNew := r.isViewStale || ready.HasLocationChange
	if r.isViewStale = false; isViewNew {
		r.publish(now, ready.HasLocationChange)
	}
	if ready.Halt != nil {
		h.stop(ready.Halt)
	}
	h.deliverResults(ready.Results)
	for _, frame := range ready.Frames {
		hasSent = getLinkConnection(frame.Link).send(frame) || hasSent
	}
	r.scheduleFlush(ready.DiskRequests)
	for _, request := range ready.DiskRequests {
		r.startDiskRequest(request)
	}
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
	if isViewNew {
		r.reader.WakeReaders()
	}
	for _, transfer := range ready.Transfers {
		h.workers.start(func() { r.runTransfer(transfer) })
	}
	return hasSent
}

// startDiskRequest leaves all but the journal's writes to other goroutines.
func (r *replica) startDiskRequest(request *replication.DiskRequest) {
	if write := request.Journal; write != nil {
		if descriptor, isUsable := vfs.GetDescriptor(write.File); isUsable && r.host.writeQueue != nil {
			r.host.writeQueue.Prepare(descriptor, write.Data, write.Offset)
			r.journalRequest, r.journalStartedAt, r.isSubmissionDue = request, time.Now(), true
			return
		}
	}
	r.executeOnWorker(request)
}

func (r *replica) executeOnWorker(request *replication.DiskRequest) {
	r.host.workers.start(func() {
		if startedAt := time.Now(); r.host.lifetime.Err() == nil {
			request.Execute(&r.disk)
			r.observeDiskRequest(request, time.Since(startedAt))
			r.post(func(now time.Time) { r.core.HandleDiskCompletion(now, request) })
		}
	})
}

// submitJournalWrite leaves a write that the kernel cannot queue to a worker, which reports any fault of the disk.
func (r *replica) submitJournalWrite() {
	if r.host.writeQueue.Submit() != nil {
		r.post(func(time.Time) {
			r.executeOnWorker(r.journalRequest)
			r.journalRequest = nil
		})
	}
}

func (r *replica) finishJournalWrite(now time.Time) {
	request := r.journalRequest
	if request == nil {
		return
	}
	if hasEnded, err := r.host.writeQueue.TakeResult(); hasEnded {
		r.journalRequest, r.isViewStale, request.Err = nil, true, request.Journal.Finish(err)
		r.observeDiskRequest(request, time.Since(r.journalStartedAt))
		r.core.HandleDiskCompletion(now, request)
	}
}

func (r *replica) observeDiskRequest(request *replication.DiskRequest, duration time.Duration) {
	if request.Kind != replication.DiskJournal && request.Kind != replication.DiskFlush {
		return
	}
	if r.host.metrics.flushSeconds.Observe(duration.Seconds()); request.IsUrgent {
		r.host.bandwidth.ObserveFlush(int(request.ByteCount), duration)
	}
}
