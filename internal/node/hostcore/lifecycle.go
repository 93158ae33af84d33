package hostcore

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/backoff"
	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// maxJobLogs bounds a Job, during which the store is not maintained.
const maxJobLogs = 128

// retryBackoff starts anew after a replica has run for its Max.
var retryBackoff = backoff.Policy{Min: 250 * time.Millisecond, Max: time.Minute}

// phase is a slot's stage in the cycle closed, in a job, running, stopping, closed.
type phase uint8

const (
	// A slot in phaseClosed waits for a job, or for its retryAt.
	phaseClosed phase = iota
	phaseInJob
	phaseRunning
	// A slot in phaseStopping waits for its replica's disk requests. A late one could store the identity of a deleted log.
	phaseStopping
)

// slot is a log of which the host has, or is about to have, files. It outlasts the openings of the replica.
type slot struct {
	log   ids.LogID
	phase phase
	// replica is set from its opening until the job that closes its log.
	replica *Replica
	// record is the newest that the host knows, or nil. A running replica may have a newer one.
	record *topology.Configuration
	// isUnknown is true if the witnesses have neither a record nor a tombstone of the log.
	isUnknown bool
	// removal, if set, makes the next job delete the log.
	removal *pendingRemoval
	// failure is why the replica has halted, or the last job has failed. It is nil while the replica runs.
	failure    error
	retryAt    time.Time
	retryDelay time.Duration
	isQueued   bool
	// isStalled is true from when a hung disk delays the opening of the log's primary, until that ends.
	isStalled bool
	readState
	sentProposals
}

type lifecycleState struct {
	// incarnations counts the attempts to open each log. It outlasts a deletion, since the log may return.
	incarnations map[ids.LogID]ids.Incarnation
	// queue holds the slots that wait for a job, and failed those whose failure is set.
	queue, failed []*slot
	hasJob        bool
	jobProgress   jobProgress
	isHalted      bool
}

func (r *Replica) isRunning() bool { return r.slot.replica == r && r.slot.phase == phaseRunning }

func (s *slot) getRecord() *topology.Configuration {
	if s.phase == phaseRunning {
		return cmp.Or(s.replica.Node.GetConfiguration(), s.record)
	}
	return s.record
}

func (s *slot) getEpoch() ids.Epoch {
	if record := s.getRecord(); record != nil {
		return record.Epoch
	}
	return 0
}

// getName is empty if no record is known.
func (s *slot) getName() string {
	if record := s.getRecord(); record != nil {
		return record.GetName()
	}
	return ""
}

func (c *Core) addSlot(log ids.LogID) *slot {
	c.slots[log] = &slot{log: log}
	c.inventory.Set(log, 0)
	return c.slots[log]
}

func (c *Core) setRecord(s *slot, record *topology.Configuration) {
	c.ready.HasFailureChange = c.ready.HasFailureChange || s.failure != nil && s.getName() != record.GetName()
	s.record = record
	c.inventory.Set(s.log, record.Epoch)
}

func (c *Core) enqueueSlot(s *slot) {
	if s.phase == phaseClosed && !s.isQueued {
		s.isQueued, c.queue = true, append(c.queue, s)
	}
}

func (c *Core) startJob() {
	if c.hasJob || len(c.queue) == 0 {
		return
	}
	job, count := &Job{boot: c.options.Replica.Boot, removals: wal.MetadataValues{}}, min(len(c.queue), maxJobLogs)
	for _, s := range c.queue[:count] {
		s.isQueued, s.phase = false, phaseInJob
		if s.replica != nil {
			job.Stopped = append(job.Stopped, s.replica)
		}
		switch {
		case s.removal != nil:
			job.deletions = append(job.deletions, deletion{log: s.log})
			c.pastRemovals.add(s.removal.Removal, job.removals)
			if s.removal.IsDeleted && s.record != nil && (s.record.Archive.ID != "" || len(s.record.Archive.Ancestors) > 0) {
				job.ArchiveDeletions = append(job.ArchiveDeletions, archive.NewDeletion(s.record, s.removal.Epoch))
			}
		case s.replica == nil:
			job.openings = append(job.openings, opening{StoredLog{ID: s.log}, c.incarnations[s.log]})
		default:
			job.closings = append(job.closings, s)
		}
		s.replica = nil
	}
	c.queue, c.hasJob, c.ready.Job = slices.Delete(c.queue, 0, count), true, job
}

// HandleJob reports that job was executed.
func (c *Core) HandleJob(now time.Time, job *Job) {
	c.hasJob, c.jobProgress = false, jobProgress{}
	for _, s := range job.closings {
		if s.phase = phaseClosed; s.removal != nil || s.failure == nil { // A removal has arrived, or was canceled.
			c.enqueueSlot(s)
		}
	}
	c.finishDeletions(now, job.deletions)
	for _, opened := range job.openings {
		c.finishOpening(now, c.slots[opened.ID], opened.StoredLog)
	}
}

func (c *Core) finishOpening(now time.Time, s *slot, stored StoredLog) {
	s.phase, s.isStalled = phaseClosed, false
	announced := s.record
	if record := stored.Identity.Configuration; record != nil && announced == nil {
		c.setRecord(s, record)
	}
	if s.removal != nil {
		c.enqueueSlot(s)
		return
	}
	if stored.Err != nil {
		c.incarnations[s.log]++ // The log's creation may name this one, which the witnesses now hear has ended.
		c.recordFailure(now, s, stored.Err)
		return
	}
	options := c.options.Replica
	options.Log, options.Identity, options.Cluster = stored.Log, stored.Identity, c.cluster
	options.Incarnation += c.incarnations[s.log]
	if s.log != ids.DefaultLog {
		options.Logger = c.logger.With("log_id", s.log)
		if name := s.getName(); name != "" { // A replica that init has restored has no record yet.
			options.Logger = c.logger.With("log", name, "log_id", s.log)
		}
	}
	if stored.isEmptied {
		options.Logger.Warn("the files of the log are gone; copying it from the other members")
	}
	c.incarnations[s.log]++
	r := &Replica{Node: replication.NewNode(options, now), Log: stored.Log, Incarnation: options.Incarnation, slot: s, openedAt: now}
	s.replica, s.phase, s.isUnknown = r, phaseRunning, false
	c.clearFailure(s)
	c.ready.Opened = append(c.ready.Opened, r)
	r.Node.SetExclusion(now, c.exclusion)
	if announced != nil {
		r.Node.HandleAnnouncement(now, replication.Announcement{Configuration: announced})
	}
	s.polledAt = time.Time{}
	c.observeReplica(now, r)
}

func (c *Core) handleHalt(now time.Time, r *Replica, err error) {
	if r == c.defaultReplica {
		c.ready.Halt, c.isHalted = cmp.Or(c.ready.Halt, err), true
		return
	}
	if now.Sub(r.openedAt) >= retryBackoff.Max {
		r.slot.retryDelay = 0
	}
	c.stopReplica(now, r)
	c.recordFailure(now, r.slot, err)
}

// stopReplica requires that the Node has stopped.
func (c *Core) stopReplica(now time.Time, r *Replica) {
	s := r.slot
	if record := s.getRecord(); record != nil {
		c.setRecord(s, record)
	}
	s.phase, c.ready.Stopped = phaseStopping, append(c.ready.Stopped, r)
	c.savedOffsets.Delete(s.log)
	c.setReadReason(now, s, authority.ReadNone)
	c.finishStopping(r)
}

func (c *Core) finishStopping(r *Replica) {
	if s := r.slot; s.replica == r && s.phase == phaseStopping && !r.Node.HasDiskRequests() {
		s.phase = phaseClosed
		c.enqueueSlot(s)
	}
}

func (c *Core) recordFailure(now time.Time, s *slot, err error) {
	if s.failure == nil {
		c.failed = append(c.failed, s)
	}
	s.failure, s.retryDelay = err, retryBackoff.GetNextDelay(s.retryDelay)
	s.retryAt, c.ready.HasFailureChange = now.Add(s.retryDelay), true
	c.setUnfit(s, true)
	c.logger.Error("a replica has stopped", "log", s.getName(), "log_id", s.log, "error", err, "retry_in", s.retryDelay)
}

func (c *Core) clearFailure(s *slot) {
	if c.setUnfit(s, false); s.failure != nil {
		s.failure, c.ready.HasFailureChange = nil, true
		c.failed = slices.DeleteFunc(c.failed, func(other *slot) bool { return other == s })
	}
}

func (c *Core) retryFailures(now time.Time) {
	for _, s := range c.failed {
		if !now.Before(s.retryAt) {
			c.enqueueSlot(s)
		}
	}
}

// ListFailures returns the replicas that have halted, or that the host cannot open or delete.
func (c *Core) ListFailures() (failures []wire.ReplicaFailure) {
	for _, s := range c.failed {
		failures = append(failures, wire.ReplicaFailure{Log: s.log, Name: s.getName(), Reason: s.failure.Error()})
	}
	return failures
}
