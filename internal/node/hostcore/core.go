// Package hostcore holds the decisions that a data node makes for all its logs: what it asks and tells
// the witnesses, and when a replica is created, stopped, opened again or deleted.
//
// Core is a deterministic state machine without I/O, as each replication.Node is. Package node runs them, and so does the
// simulator. That caller passes the events of links, clients and disk requests straight to a Replica's Node, and shows the Core
// each replication.Ready. The rules:
//
//  1. A replica serves only after a linearizable read that began after it opened (polls.go).
//  2. Each opening under one boot ID has its own incarnation, because it has forgotten what the earlier one led and acknowledged.
//  3. Absence is not deletion. Only a wire.Removal deletes files, and it is acknowledged once that is durable (removals.go).
//  4. Only the replica of ids.DefaultLog takes the cluster's record. The others get it apart from their own, so it ends no proposal.
//  5. Only a confirmed node of the cluster creates or deletes a replica. A removed or revoked one keeps its files, and serves no log.
//  6. A replica that halts is closed, and opened again after a delay. Only that of ids.DefaultLog ends the process, because its
//     directory has the journal of all logs.
//
// Its files:
//
//	control.go    answer the witnesses, and pass their records on
//	polls.go      ask them
//	proposals.go  send them the primaries' proposals
//	lifecycle.go  open, stop and close replicas
//	drain.go      take them out of their commit sets before a stop
//	removals.go   decide which to delete
//	survey.go     tell witnesses that may have lost epochs what the host knows
//	versions.go   stop a build that lacks the cluster's version
//	job.go        the disk work of the life cycle, which the caller runs
//
// See journal/host-state-machine.md.
package hostcore

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/node/authority"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// Options configures a Core.
type Options struct {
	// AuditSpacing is that of archiver.Schedule.
	AuditSpacing time.Duration
	// Replica holds the options that all replicas share. The Core sets those of each log, and those that describe the host.
	Replica replication.Options
	// Seeds are the witnesses of the configuration file.
	Seeds []wire.Endpoint
	// Activate is called before the Core gives a replica an event. The caller must then take that replica's output.
	Activate func(*Replica)
}

// Replica is one opening of a log.
type Replica struct {
	Node        *replication.Node
	Log         *wal.Log
	Incarnation ids.Incarnation
	// Shell is the caller's handle. It is nil until the caller has taken the replica from Ready.Opened.
	Shell any

	slot     *slot
	openedAt time.Time
}

// Control is a message to a witness. It may be lost.
type Control struct {
	To      wire.Endpoint
	Message *wire.Control
}

// Ready is what the Core asks of its caller.
type Ready struct {
	// Opened replicas need their events, and TickReplica, from now on.
	Opened []*Replica
	// Stopped replicas must get no new request, and need no tick. Their disk requests must still complete, and should be canceled.
	// A replica may be in both lists.
	Stopped []*Replica
	// Job, if set, is reported by HandleJob. There is one at a time.
	Job      *Job
	Controls []Control
	// HasFailureChange is set if ListFailures has a new result.
	HasFailureChange bool
	// Halt, if set, ends the process.
	Halt error
}

// Core is the state of one process. It is not safe for concurrent use.
type Core struct {
	options   Options
	logger    *slog.Logger
	startedAt time.Time
	witnesses *authority.Witnesses
	// hasWarnedOfSeeds is true once the host has logged that its file may list no current witness.
	hasWarnedOfSeeds bool

	slots          map[ids.LogID]*slot
	defaultReplica *Replica
	// cluster and exclusion are what the other replicas were last given.
	cluster   *topology.Cluster
	exclusion string
	// revocation is the exclusion of defaultReplica.
	revocation string
	// isMember is true while defaultReplica is a confirmed member.
	isMember bool

	monitor *quiescence.Monitor

	pastRemovals pastRemovals
	growth       diskGrowth
	inventory    wire.Inventory
	savedOffsets wire.SavedOffsets
	// unfitLogs is sorted.
	unfitLogs []ids.LogID

	pollState
	proposalState
	lifecycleState
	drainState
	ready Ready
}

// NewCore takes the result of Storage.LoadLogs. The first Ready has the replicas.
func NewCore(options Options, logs []StoredLog, now time.Time) *Core {
	c := &Core{options: options, logger: options.Replica.Logger, startedAt: now, slots: map[ids.LogID]*slot{}}
	c.incarnations, c.cluster = map[ids.LogID]ids.Incarnation{}, logs[0].Identity.ClusterRecord
	c.pastRemovals = logs[0].pastRemovals
	c.options.Replica.HostStartedAt, c.options.Replica.ArchiveSchedule = now, &archiver.Schedule{AuditSpacing: options.AuditSpacing}
	c.options.Replica.Versions = cmp.Or(options.Replica.Versions, version.GetSupported())
	c.monitor = quiescence.NewMonitor(now, c.activateReplica)
	c.options.Replica.Monitor, c.options.Replica.FlushMeter = c.monitor, new(admission.FlushMeter)
	c.options.Replica.CountContacts = func(now time.Time) int { return c.witnesses.CountContacts(now) }
	c.finishOpening(now, c.addSlot(ids.DefaultLog), logs[0])
	c.defaultReplica = c.ready.Opened[0]
	c.witnesses = authority.NewWitnesses(options.Seeds, c.defaultReplica.Node)
	c.followDefaultReplica(now)
	for _, stored := range logs[1:] {
		c.finishOpening(now, c.addSlot(stored.ID), stored)
	}
	return c
}

// Tick runs the host's timers.
func (c *Core) Tick(now time.Time) {
	c.monitor.Tick(now)
	c.pollWitnesses(now)
	c.retryFailures(now)
	c.reviewDrain(now)
	c.isReadDue = true
}

// GetTickInterval returns how often Tick must be called. Any event may change the result.
func (c *Core) GetTickInterval() time.Duration {
	if len(c.reading) > 0 {
		return replication.TickInterval
	}
	return quiescence.Interval
}

// TickReplica runs the timers of a replica, as often as its Node asks.
func (c *Core) TickReplica(now time.Time, r *Replica) {
	if r.Node.Tick(now); r.isRunning() {
		c.observeReplica(now, r)
	}
}

// HandleOutput takes the host's part of each Ready of a replica, also of one that has stopped.
func (c *Core) HandleOutput(now time.Time, r *Replica, output *replication.Ready) {
	if !r.isRunning() {
		c.finishStopping(r)
		return
	}
	if output.Halt != nil {
		c.handleHalt(now, r, output.Halt)
		return
	}
	for _, change := range output.Proposals {
		c.queueProposal(r.slot, change)
	}
	for _, rejection := range output.Rejections {
		c.HandleRejection(now, wire.Peer{Endpoint: rejection.By}, rejection.Refusal)
	}
	if output.UnverifiedCluster != nil {
		c.pollUnverifiedWitnesses(output.UnverifiedCluster)
	}
	if output.HasLocationChange || output.HasNewConflict {
		c.observeReplica(now, r)
	}
}

// TakeReady returns what the events since the last call have caused. The caller takes the
// replicas' output first, so that their proposals share messages.
func (c *Core) TakeReady(now time.Time) (ready Ready) {
	c.monitor.AnnounceStarts(now)
	c.sendProposals(now)
	c.requestReads(now)
	c.startJob()
	ready, c.ready = c.ready, Ready{}
	return ready
}

// observeReplica updates what the host tells and asks the witnesses about a running replica.
func (c *Core) observeReplica(now time.Time, r *Replica) {
	s := r.slot
	if record := r.Node.GetConfiguration(); record != nil && record != s.record {
		c.setRecord(s, record)
	}
	if term, saved, isPrimary := r.Node.FindLedOffset(); isPrimary {
		c.savedOffsets.Set(s.log, term, saved)
		c.savedOffsets.SetBytes(s.log, r.Node.GetRetainedBytes())
	} else {
		c.savedOffsets.Delete(s.log)
	}
	c.setUnfit(s, r.Node.IsUnfit(now))
	if r == c.defaultReplica {
		c.followDefaultReplica(now)
	} else if s.isUnknown || c.exclusion != "" {
		c.setReadReason(now, s, authority.ReadNone)
		return
	}
	c.setReadReason(now, s, r.Node.GetReadReason(now))
}

// followDefaultReplica passes the cluster's record, and the node's own standing in it, to the other replicas.
func (c *Core) followDefaultReplica(now time.Time) {
	node, revocation := c.defaultReplica.Node, ""
	if c.witnesses.IsRevoked() {
		revocation = fmt.Sprintf("the certificate of %s is revoked, so it cannot learn the epochs after %d; "+
			"unless it was removed, run `epochlog cert renew %[1]s` and install the bundle", c.getName(), node.GetConfiguration().Epoch)
	}
	if revocation != c.revocation {
		c.revocation = revocation
		c.startEvent(c.defaultReplica).SetExclusion(now, revocation)
	}
	wasMember := c.isMember
	if c.isMember = node.IsMember(); c.isMember && !wasMember { // It has ignored the records of new replicas until now.
		c.sendPoll(c.witnesses.SelectEndpoint(), c.inventory.NewPoll(0))
	}
	cluster, exclusion := node.GetCluster(), cmp.Or(revocation, node.GetRemovalReason())
	if cluster == c.cluster && exclusion == c.exclusion {
		return
	}
	wasExcluded := c.exclusion != ""
	c.cluster, c.exclusion = cluster, exclusion
	for _, r := range c.ListReplicas()[1:] {
		if c.startEvent(r).HandleCluster(cluster); wasExcluded { // It may have missed its removal.
			r.Node.RequireConfirmation(now)
		}
		r.Node.SetExclusion(now, exclusion)
	}
}

// ListReplicas returns the running replicas in order of their logs' IDs, so that of ids.DefaultLog first.
func (c *Core) ListReplicas() (replicas []*Replica) {
	for _, log := range slices.Sorted(maps.Keys(c.slots)) {
		if s := c.slots[log]; s.phase == phaseRunning {
			replicas = append(replicas, s.replica)
		}
	}
	return replicas
}

// GetMonitor returns what makes the session of each connection between replicas.
func (c *Core) GetMonitor() *quiescence.Monitor { return c.monitor }

func (c *Core) activateReplica(log ids.LogID) quiescence.Replica {
	if s := c.slots[log]; s != nil && s.phase == phaseRunning {
		return c.startEvent(s.replica)
	}
	return nil
}

func (c *Core) startEvent(r *Replica) *replication.Node {
	if r.Shell != nil {
		c.options.Activate(r)
	}
	return r.Node
}

func (c *Core) getName() string { return c.options.Replica.Self.Name }

func (c *Core) send(to wire.Endpoint, message *wire.Control) {
	c.ready.Controls = append(c.ready.Controls, Control{to, message})
}
