package node

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/buffers"
	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// The committer is the host's first poller. It alone runs the replicas, reads the links,
// and starts and ends the journal's writes. While the load is light it serves the clients too,
// so a commit then changes threads only between machines. Its invariants:
//
//   - It never waits for a disk, a socket or another goroutine. The one call that can block,
//     the submission of a write with the check of its files, is the last use of its state in a round, and the poller
//     goes on without it.
//   - A link is closed, and the read view published, before any other output of the same event is acted on.
//   - A commit starts no goroutine and uses no channel.
//   - A round visits only the replicas that have had an event. One write to each peer, and one of the journal, serve them all.
//
// See journal/commit-path.md.
const committerIndex = 0

const maxConcurrentReplays = 4

// event is an append, or a function of the state machine if run is set.
type event struct {
	// target is nil for an event of the host.
	target  *Replica
	request replication.Request
	// body holds the request's payload, or is nil. It is recycled after the event, unless the state machine keeps it.
	body *[]byte
	// releasePayload, if not nil, is called after the event instead.
	releasePayload func()
	run            func(now time.Time)
}

// committer is the state of the first poller. Other goroutines use only queue.
type committer struct {
	queue    eventQueue
	hostCore *hostcore.Core
	timers   timerHeap
	tickQueue
	// active holds the replicas whose output has yet to be taken, and unsealed those whose next depends only on the time.
	active, unsealed []*Replica
	ready            replication.Ready
	// awaitedCount is the number of replicas that commits wait for.
	awaitedCount int
	// deferrableCount is the number of replicas with deferrable work.
	deferrableCount int
	// stalledCount is the number of replicas whose backlog is stalled.
	stalledCount int64
	ticker       *time.Timer
	nextTickAt   time.Time

	// writeQueue is nil if the kernel has refused one.
	writeQueue *vfs.WriteQueue
	// journalRequests is in order of arrival. The first writingCount are being written, as one.
	journalRequests []journalRequest
	writingCount    int
}

type journalRequest struct {
	*replication.DiskRequest
	source    *Replica
	startedAt time.Time
}

// eventQueue passes events from any goroutine to the committer.
type eventQueue struct {
	mutex  sync.Mutex
	events []event
	// spare belongs to the committer.
	spare []event
}

// post runs an event soon. It does not block.
func (h *Host) post(run func(now time.Time)) { h.postEvents(event{run: run}) }

// post is Host.post for an event of the replica's state machine.
func (r *Replica) post(run func(now time.Time)) { r.host.postEvents(event{target: r, run: run}) }

// postEvents costs no system call while the committer polls.
func (h *Host) postEvents(events ...event) {
	h.queue.mutex.Lock()
	h.queue.events = append(h.queue.events, events...)
	h.queue.mutex.Unlock()
	h.pollers.Wake(committerIndex)
}

// activate returns the state machine, whose output this round will take.
func (r *Replica) activate() *replication.Node {
	if !r.isActive {
		r.isActive, r.host.active = true, append(r.host.active, r)
	}
	return r.core
}

// startEvent is activate for an event that may change what can be read.
func (r *Replica) startEvent() *replication.Node {
	r.isViewStale = true
	return r.activate()
}

// commit ends each round of the committer, after it has read its sockets.
func (h *Host) commit() {
	now := clock.Now()
	if h.writingCount > 0 && h.writeQueue != nil {
		if hasEnded, err := h.writeQueue.TakeResult(); hasEnded {
			h.finishJournalWrite(now, err)
		}
	}
	now = h.runEvents(now)
	h.tickReplicas(now)
	for index := 0; ; index++ { // Output causes further events, so the list grows.
		if index == len(h.active) {
			if h.processCoreOutput(now); index == len(h.active) {
				break
			}
		}
		h.active[index].processOutput(now)
	}
	h.active = slices.Delete(h.active, 0, len(h.active))
	h.hub.Flush()
	for _, r := range h.unsealed {
		r.activate()
	}
	h.unsealed = slices.Delete(h.unsealed, 0, len(h.unsealed))
	if h.writingCount == 0 && len(h.journalRequests) > 0 {
		h.startJournalWrite()
	}
}

func (r *Replica) processOutput(now time.Time) {
	h := r.host
	r.isActive = false
	r.core.TakeReady(now, &h.ready)
	r.dispatch(now, &h.ready)
	h.hostCore.HandleOutput(now, r.opened, &h.ready)
	h.ready.Reset()
	if r.isActive {
		return
	}
	// If a quiescent replica counted, each burst of heartbeats would start busy-polling.
	setCounted(&h.awaitedCount, &r.isAwaited, r.core.IsAwaited() && !r.core.IsQuiescent())
	setCounted(&h.deferrableCount, &r.isDeferrable, r.core.HasOnlyDeferrableWork())
	if r.getTickInterval() < r.tickInterval {
		r.scheduleTick(now, replication.TickInterval)
	}
	if r.core.HasOpenBatch() {
		h.unsealed = append(h.unsealed, r)
	}
}

// setCounted sets flag to value. count is the number of such flags that are true.
func setCounted(count *int, flag *bool, value bool) {
	if value && !*flag {
		*count++
	} else if !value && *flag {
		*count--
	}
	*flag = value
}

// runEvents returns a time that no event precedes.
func (h *Host) runEvents(now time.Time) time.Time {
	q := &h.queue
	q.mutex.Lock()
	events := q.events
	q.events = q.spare
	q.mutex.Unlock()
	if len(events) > 0 {
		now = clock.Now()
	}
	for index := range events {
		if e := &events[index]; e.run != nil {
			if e.target != nil {
				e.target.startEvent()
			}
			e.run(now)
		} else if isPayloadKept := e.target.submitAppend(now, &e.request); !isPayloadKept && e.body != nil {
			buffers.Put(e.body)
		} else if e.releasePayload != nil {
			e.releasePayload()
		}
	}
	clear(events)
	q.spare = events[:0]
	return now
}

// dispatch acts on the state machine's output.
func (r *Replica) dispatch(now time.Time, ready *replication.Ready) {
	h := r.host
	for _, link := range ready.Closes {
		h.hub.Close(link)
	}
	for _, link := range ready.Dials { // After the closes, so that a link that timed out is not replaced on its own connection.
		h.hub.Dial(now, &r.linkEnd, link)
	}
	isViewNew := r.isViewStale || ready.HasLocationChange
	if r.isViewStale = false; isViewNew {
		r.publish(now, ready.HasLocationChange)
	}
	h.deliverResults(ready.Results)
	r.updateBacklog(now, ready.Results)
	for _, frame := range ready.Frames {
		h.hub.Send(now, frame)
	}
	r.scheduleFlush(ready.DiskRequests)
	for _, request := range ready.DiskRequests {
		r.startDiskRequest(request)
	}
	for _, result := range ready.Bounds {
		result.Caller.(boundsCaller).handleBounds(result.Bounds, result.Refusal)
	}
	for _, signal := range ready.NetworkSignals {
		h.hub.ObserveDelay(signal)
	}
	if ready.HasPeerCommits {
		h.bandwidth.Disk.ObservePeerCommit()
	}
	if ready.HasRaisedPriority {
		h.bandwidth.Network.PromoteRequests()
	}
	for _, request := range ready.BandwidthRequests {
		h.hub.RequestBandwidth(request)
	}
	if ready.HasLocationChange {
		h.replicas.updateName(r)
		r.locationChanged.WakeAll()
		r.host.announceLocation(r.GetLogID())
	}
	if isViewNew {
		r.reader.WakeReaders(&r.view)
	}
	for _, transfer := range ready.Transfers {
		h.workers.start(func() { r.useFiles(func() { r.runTransfer(transfer) }) })
	}
}

// startDiskRequest leaves all but the journal's writes to other goroutines.
func (r *Replica) startDiskRequest(request *replication.DiskRequest) {
	if request.Journal != nil {
		r.host.journalRequests = append(r.host.journalRequests, journalRequest{request, r, time.Now()})
		return
	}
	r.host.workers.start(func() {
		if request.Kind == replication.DiskReplay {
			defer r.host.acquireReplay(request.IsUrgent)()
		}
		if startedAt := time.Now(); r.host.lifetime.Err() == nil {
			request.Execute(&r.disk)
			r.observeDiskRequest(request, time.Since(startedAt))
			r.post(func(now time.Time) { r.core.HandleDiskCompletion(now, request) })
		}
	})
}

// acquireReplay blocks. After a failover, every new primary of the host may otherwise read a whole segment at once.
func (h *Host) acquireReplay(isUrgent bool) (release func()) {
	semaphore := h.backgroundReplays
	if isUrgent {
		semaphore = h.urgentReplays
	}
	semaphore <- struct{}{}
	return func() { <-semaphore }
}

func (h *Host) startJournalWrite() {
	write := h.journalRequests[0].Journal
	for h.writingCount = 1; h.writingCount < len(h.journalRequests) && write.Includes(h.journalRequests[h.writingCount].Journal); {
		h.writingCount++
	}
	write.Seal()
	descriptor, isUsable := vfs.GetDescriptor(write.File)
	if !isUsable || h.writeQueue == nil {
		h.writeJournalOnWorker(write)
		return
	}
	h.writeQueue.Prepare(descriptor, write.Data, write.Offset)
	h.pollers.CallBlocking(committerIndex, func() {
		if write.PrepareSubmission(); h.writeQueue.Submit() != nil {
			h.writeJournalOnWorker(write)
		}
	})
}

// writeJournalOnWorker does a write that the kernel cannot queue, and so finds any fault of the disk.
func (h *Host) writeJournalOnWorker(write *wal.JournalWrite) {
	h.workers.start(func() {
		if h.lifetime.Err() == nil {
			err := write.WriteAndSync()
			h.post(func(now time.Time) { h.finishJournalWrite(now, err) })
		}
	})
}

func (h *Host) finishJournalWrite(now time.Time, err error) {
	if err != nil && !vfs.IsNoSpace(err) { // The journal is that of all logs, so reopening these would not help.
		h.stop(fmt.Errorf("flush the log: write the journal: %w", err))
	}
	for _, request := range h.journalRequests[:h.writingCount] {
		request.Err = request.Journal.Finish(err)
		request.source.observeDiskRequest(request.DiskRequest, time.Since(request.startedAt))
		request.source.startEvent().HandleDiskCompletion(now, request.DiskRequest)
	}
	h.journalRequests, h.writingCount = slices.Delete(h.journalRequests, 0, h.writingCount), 0
}

func (r *Replica) observeDiskRequest(request *replication.DiskRequest, duration time.Duration) {
	if request.Kind != replication.DiskJournal && request.Kind != replication.DiskFlush {
		return
	}
	if r.host.metrics.flushSeconds.Observe(duration.Seconds()); request.IsUrgent {
		r.host.bandwidth.ObserveFlush(int(request.ByteCount), duration)
	}
}
