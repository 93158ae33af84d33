package node

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/hostcore"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// errReplicaStopped ends the lifetime of a replica while its host goes on.
var errReplicaStopped = errors.New("the replica has stopped")

// startCore takes the logs that the store has recovered. Their replicas are open when it returns.
func (h *Host) startCore(now time.Time, boot ids.BootID, logs []hostcore.StoredLog) {
	h.startedAt, h.archive = now, h.newHostArchive()
	h.hostCore = hostcore.NewCore(hostcore.Options{
		Replica: replication.Options{
			Self:               wire.Endpoint{Name: h.process.Name, Address: h.process.Address},
			Boot:               boot,
			Disk:               h.storage.Identities.GetDiskID(),
			SavedPointInterval: savedPointInterval,
			IsHostCrowded:      func() bool { return h.awaitedCount > maxUncrowdedCount },
			StripeBytes:        stripeBytes,
			DeviceID:           identifyDisk(h.process.DataDirectory),
			Logger:             h.logger,
		},
		Seeds:    h.process.Witnesses,
		Activate: func(opened *hostcore.Replica) { opened.Shell.(*Replica).startEvent() },
	}, logs, now)
	ready := h.hostCore.TakeReady(now)
	h.updateReplicas(now, &ready)
	h.queue.events = append(h.queue.events, event{run: func(time.Time) { h.sendControls(ready.Controls) }}) // There is no mesh yet.
}

// processCoreOutput follows the output of the replicas, so a stopped one has closed its links and withdrawn its read view.
func (h *Host) processCoreOutput(now time.Time) {
	ready := h.hostCore.TakeReady(now)
	if ready.Halt != nil {
		h.stop(ready.Halt)
	}
	h.updateReplicas(now, &ready)
	if len(ready.Controls) > 0 {
		h.sendControls(ready.Controls)
		h.advanceTicker(now, now.Add(h.hostCore.GetTickInterval())) // A read may have to be repeated.
	}
	if job := ready.Job; job != nil {
		h.workers.start(func() { h.runJob(job) })
	}
}

func (h *Host) sendControls(controls []hostcore.Control) {
	for _, control := range controls {
		h.mesh.Send(control.To, control.Message)
	}
}

func (h *Host) updateReplicas(now time.Time, ready *hostcore.Ready) {
	if ready.HasFailureChange {
		h.replicas.failures.Store(new(h.hostCore.ListFailures()))
	}
	for _, opened := range ready.Opened {
		r := h.newReplica(now, opened)
		r.scheduleTick(now, replication.TickInterval)
		h.replicas.add(r)
		h.announceLocation(r.GetLogID())
		r.startEvent()
	}
	for _, stopped := range ready.Stopped {
		r := stopped.Shell.(*Replica)
		h.replicas.remove(r)
		r.cancel(errReplicaStopped)
		r.scheduleTick(now, replication.NoTick)
		h.announceLocation(r.GetLogID())
	}
}

func (h *Host) runJob(job *hostcore.Job) {
	for _, stopped := range job.Stopped {
		stopped.Shell.(*Replica).workers.stop()
	}
	if h.lifetime.Err() == nil {
		h.queueArchiveDeletions(job.ArchiveDeletions)
		job.Execute(&h.storage)
		h.post(func(now time.Time) { h.hostCore.HandleJob(now, job) })
	}
}

// useFiles runs work, which may write the log's files, unless a job is about to close them. That waits until it returns.
func (r *Replica) useFiles(work func()) {
	if r.workers.enter() {
		defer r.workers.running.Done()
		work()
	}
}

func (h *Host) handleControl(from wire.Peer, message *wire.Control) {
	h.post(func(now time.Time) { h.hostCore.HandleControl(now, from, message) })
}

func (h *Host) handleRejection(by wire.Peer, refusal *wire.Error) {
	h.post(func(now time.Time) { h.hostCore.HandleRejection(now, by, refusal) })
}
