package sim

import (
	"errors"
	"iter"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// flusher runs a flush as a coroutine that is suspended in each sync, so that appends,
// reads, maintenance and crashes happen in the middle of it. Any other disk request is
// one step, but starts and completes after random delays.
type flusher struct {
	// flush is the request of the coroutine. isInsideFlush is true until it has returned.
	flush         *replication.DiskRequest
	isInsideFlush bool
	// isWriting is true from the start of a request that changes log until its completion.
	isWriting        bool
	isJournaling     bool
	isRecordingSaved bool
	// requestDelays holds, by kind, how much later a scenario lets a request reach the disk.
	requestDelays map[replication.DiskRequestKind]time.Duration
	// queuedEnd is the end of the log that has entered disk.writeQueue.
	queuedEnd ids.Position
	// isMaintenanceSuspended lets a scenario end the maintenance of the log for the rest of the process.
	isMaintenanceSuspended bool

	resumeCoroutine func() (struct{}, bool)
	stopCoroutine   func()
}

func (n *nodeShell) startDiskRequest(request *replication.DiskRequest) {
	if request.Kind == replication.DiskJournal {
		n.queueJournalWrite(request)
		return
	}
	if request.Kind <= replication.DiskRepair {
		if n.isWriting || n.isJournaling && request.Kind != replication.DiskStore {
			n.sim.fail(checkDurable, "%s starts a disk request of kind %d during another write", n.boot, request.Kind)
		}
		n.isWriting = true
		n.checkStoredEpoch()
	}
	if request.Kind == replication.DiskDiscard && n.isRecordingSaved {
		n.sim.fail(checkDurable, "%s discards log while it records its saved point", n.boot)
	}
	n.isRecordingSaved = n.isRecordingSaved || request.Kind == replication.DiskRecordSaved
	switch request.Kind {
	case replication.DiskFlush, replication.DiskStore:
		n.flush, n.isInsideFlush = request, true
		n.scheduleSoon(func() { n.awaitRequest(request, n.startFlush) })
	case replication.DiskArchive:
		n.startArchiveRequest(request, n.getEpoch())
	default:
		delay := n.drawSyncDuration()
		if request.Kind == replication.DiskRecordSaved && n.host.streams.disk.drawChance(0.2) {
			delay += n.host.streams.disk.drawDuration(0, time.Second) // No write waits for it, so other requests may overtake it.
		}
		n.schedule(delay, func() { n.awaitRequest(request, func() { n.executeDiskRequest(request) }) })
	}
}

// journalQueue holds the writes of the journal in order of arrival. The first writingCount are being written, as one.
type journalQueue struct {
	journalRequests []journalRequest
	writingCount    int
}

type journalRequest struct {
	*replication.DiskRequest
	source *nodeShell
}

func (n *nodeShell) queueJournalWrite(request *replication.DiskRequest) {
	if n.isJournaling || n.isWriting && (n.flush == nil || n.flush.Kind != replication.DiskStore) {
		n.sim.fail(checkDurable, "%s writes to its journal during another write", n.boot)
	}
	n.isJournaling = true
	n.checkStoredEpoch()
	if n.sim.count("log was journaled"); n.isInsideFlush {
		n.sim.count("log was journaled during a flush")
	}
	n.queueWrite()
	n.journalRequests = append(n.journalRequests, journalRequest{request, n})
}

// startJournalWrite lets time pass between the write and its sync, in which a crash may tear it.
func (p *hostShell) startJournalWrite() {
	if p.writingCount > 0 || len(p.journalRequests) == 0 || p.hasEnded {
		return
	}
	first := p.journalRequests[0]
	write := first.Journal
	for p.writingCount = 1; p.writingCount < len(p.journalRequests) && write.Includes(p.journalRequests[p.writingCount].Journal); {
		p.sim.count("two logs shared a journal write")
		p.writingCount++
	}
	write.Seal()
	p.scheduleSoon(func() {
		first.source.awaitRequest(first.DiskRequest, func() {
			_, err := write.File.WriteAt(write.Data, write.Offset)
			p.schedule(p.drawWriteDuration(), func() {
				p.awaitDisk(func() {
					if err == nil {
						err = write.File.Sync()
					}
					p.finishJournalWrite(err)
				})
			})
		})
	})
}

func (p *hostShell) finishJournalWrite(err error) {
	if !isNoSpace(err) { // The journal is that of all logs.
		p.exitOnError(err)
	}
	for _, request := range p.journalRequests[:p.writingCount] {
		request.Err = request.Journal.Finish(err)
		request.source.scheduleSoon(func() { request.source.completeDiskRequest(request.DiskRequest) })
	}
	p.journalRequests, p.writingCount = slices.Delete(p.journalRequests, 0, p.writingCount), 0
}

func (p *hostShell) drawSyncDuration() time.Duration {
	duration := p.host.streams.disk.drawDuration(p.sim.syncLatency/2, 2*p.sim.syncLatency)
	return p.host.disk.extraSyncLatency + time.Duration(p.host.disk.syncFactor)*duration
}

// drawWriteDuration is for a sync of log, which also waits for the disk's bandwidth.
func (p *hostShell) drawWriteDuration() time.Duration {
	return p.drawSyncDuration() + max(0, p.host.disk.writeQueue.emptyAt-p.sim.now)
}

// queueWrite charges the disk's bandwidth with the log that is about to be written. Each byte counts once.
func (n *nodeShell) queueWrite() {
	state := n.log.GetState()
	start := max(min(n.queuedEnd, state.End.Position), state.Durable.Position)
	n.queuedEnd = state.End.Position
	n.host.disk.writeQueue.enqueue(n.sim.now, int(n.queuedEnd-start))
}

// awaitRequest is awaitDisk for the start of request.
func (n *nodeShell) awaitRequest(request *replication.DiskRequest, run func()) {
	if delay := n.requestDelays[request.Kind]; delay > 0 {
		n.schedule(delay, func() { n.awaitDisk(run) })
	} else {
		n.awaitDisk(run)
	}
}

// awaitDisk calls run once the disk does not hang.
func (p *hostShell) awaitDisk(run func()) {
	if remaining := p.host.disk.hungUntil - p.sim.now; remaining > 0 {
		p.schedule(min(remaining, 100*time.Millisecond), func() { p.awaitDisk(run) })
	} else {
		run()
	}
}

func (n *nodeShell) executeDiskRequest(request *replication.DiskRequest) {
	if request.Kind == replication.DiskAdopt && n.isInsideFlush { // It may wait for a mutex that the suspended flush holds.
		n.schedule(n.drawSyncDuration(), func() { n.awaitDisk(func() { n.executeDiskRequest(request) }) })
		return
	}
	if request.Kind == replication.DiskDiscard {
		n.runWithCrashes("crash during a truncation", func() { request.Execute(&n.disk) })
	} else {
		request.Execute(&n.disk)
	}
	if request.Kind == replication.DiskDiscard && isNoSpace(request.Err) {
		n.sim.count("discard lacked space")
	}
	if request.Kind == replication.DiskStoreIdentity || request.Kind == replication.DiskRecordSaved {
		n.checkBackgroundError(request.Err)
	}
	n.schedule(n.drawSyncDuration(), func() { n.completeDiskRequest(request) })
}

// runWithCrashes crashes later in each attempt, so that every call is reached,
// however many run makes, and so that one attempt completes.
func (p *hostShell) runWithCrashes(state string, run func()) {
	if p.crash != nil || !p.sim.drawChance(p.sim.truncationCrashRate) {
		run()
		return
	}
	d := p.host.disk
	p.sim.armCrash(p.process, 12)
	p.crashCountdown += d.truncationCrashIndex
	d.truncationCrashIndex = p.crashCountdown
	run()
	if p.crash = nil; p.hasEnded {
		p.sim.count(state)
	} else {
		d.truncationCrashIndex = 0
	}
}

func (n *nodeShell) startFlush() {
	n.queueWrite()
	n.continueFlush()
}

func (n *nodeShell) continueFlush() {
	if n.advanceFlush(); n.isInsideFlush {
		n.schedule(n.drawWriteDuration(), func() { n.awaitDisk(n.continueFlush) })
		return
	}
	if errors.Is(n.flush.Err, wal.ErrNoSpace) {
		n.sim.count("flush found the disk full")
	}
	n.scheduleSoon(func() { n.completeDiskRequest(n.flush) })
}

func (n *nodeShell) completeDiskRequest(request *replication.DiskRequest) {
	n.isWriting = n.isWriting && request.Kind > replication.DiskRepair
	n.isJournaling = n.isJournaling && request.Kind != replication.DiskJournal
	if request == n.flush {
		n.flush = nil
	}
	n.isRecordingSaved = n.isRecordingSaved && request.Kind != replication.DiskRecordSaved
	n.core.HandleDiskCompletion(n.readClock(), request)
	if request.Kind == replication.DiskStoreIdentity {
		n.hasIdentityError = request.Err != nil
		n.observeReportedEpoch()
	}
}

// advanceFlush runs Log.Flush up to its next sync, or to its end.
func (n *nodeShell) advanceFlush() {
	if n.resumeCoroutine == nil {
		n.resumeCoroutine, n.stopCoroutine = iter.Pull(n.runFlushes)
	}
	n.resumeCoroutine()
}

func (n *nodeShell) runFlushes(yield func(struct{}) bool) {
	var suspend func()
	suspend = func() {
		n.awaitSync = nil
		yield(struct{}{})
		n.awaitSync = suspend
	}
	for isRunning := true; isRunning; isRunning = yield(struct{}{}) {
		n.awaitSync = suspend
		n.flush.Execute(&n.disk)
		n.awaitSync, n.isInsideFlush = nil, false
	}
}

func (n *nodeShell) stopFlusher() {
	if state := n.log.GetState(); state.Stored != state.Durable {
		n.sim.count("process ended with log in its journal alone")
	}
	if n.stopCoroutine != nil {
		n.stopCoroutine()
	}
}
