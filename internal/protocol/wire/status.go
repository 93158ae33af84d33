package wire

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// NodeStatus is one data node's view of itself and, on the primary, of its
// standbys.
type NodeStatus struct {
	Name   string          `json:"name"`
	Report topology.Report `json:"report"`
	Term   ids.Term        `json:"term"`
	// Role is empty if the node is not a member. It is the configured role of
	// the member: only Primary says whether this process leads.
	Role    topology.Role `json:"role,omitempty"`
	Removed bool          `json:"removed,omitempty"`
	// IsAbandoned is true if the witnesses follow an override that its configuration lacks.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// HasConflict is true while it waits for the witnesses to decide between its override and a separate one.
	HasConflict bool `json:"conflict,omitempty"`
	// Readable is true if the node serves reads. Otherwise Reason says why.
	Readable    bool       `json:"readable"`
	Reason      string     `json:"reason,omitempty"`
	FirstOffset ids.Offset `json:"first_offset"`
	Durable     ids.Point  `json:"durable"`
	Lag         Lag        `json:"lag"`
	// FreeBytes is the space left for log, above the reserve.
	FreeBytes int64 `json:"free_bytes"`
	// OtherLogs is how the node's other logs use that space up.
	OtherLogs DiskGrowth `json:"other_logs,omitzero"`
	// HasLargerLog is true if another log takes more of the node's disk.
	HasLargerLog bool `json:"has_larger_log,omitempty"`
	// HasDamagedHistory is true if there is damage in log that this node keeps
	// for longer than its peers, so that they cannot repair it.
	HasDamagedHistory bool `json:"has_damaged_history,omitempty"`
	// MaintenanceError says why the node cannot delete or prepare a file.
	MaintenanceError string `json:"maintenance_error,omitempty"`
	// TornTails lists what recoveries have cut off a log that no peer's log then continued.
	TornTails []TornTail `json:"torn_tails,omitempty"`
	// DivergedQuarantines lists the directories with log that an override gave up.
	DivergedQuarantines []string `json:"diverged_quarantines,omitempty"`
	// Copy is the log that the node has. It is zero
	// unless the node is a confirmed member.
	Copy     topology.Copy  `json:"copy,omitzero"`
	Backfill BackfillStatus `json:"backfill"`
	// LastPlan is nil unless the process has heard from a primary.
	LastPlan *LastPlan `json:"last_plan,omitempty"`
	// Detached holds the ranges that it stores before a gap in its log.
	Detached []ids.Range `json:"detached,omitempty"`
	// Archive is set if the cluster has one.
	Archive *ArchiveReport `json:"archive,omitempty"`
	// ArchiveExtent is what it last heard from a primary, or nil.
	ArchiveExtent *ArchiveExtent `json:"archive_extent,omitempty"`
	// Primary is set only by the process that leads Term.
	Primary *PrimaryStatus `json:"primary,omitempty"`
	// FailedReplicas is set in the status of ids.DefaultLog, and has up to MaxFailedReplicas of the node's other logs.
	FailedReplicas []ReplicaFailure `json:"failed_replicas,omitempty"`
	// Drain is set there too, while the node is draining.
	Drain *DrainStatus `json:"drain,omitempty"`
}

// LastPlan has those fields of a node's latest Directory that say what must be kept. Older builds ignore it, so it is written at any cluster version.
type LastPlan struct {
	Epoch      ids.Epoch    `json:"epoch,omitempty"`
	Absent     ids.RangeSet `json:"absent,omitempty"`
	HeldOffset *ids.Offset  `json:"held_offset,omitempty"`
}

// MaxFailedReplicas bounds NodeStatus.FailedReplicas.
const MaxFailedReplicas = 64

// ReplicaFailure is a replica that has halted, or that its node cannot open or delete. The node tries again by itself.
type ReplicaFailure struct {
	Log ids.LogID `json:"log"`
	// Name is empty if the node knows no record of the log.
	Name   string `json:"name,omitempty"`
	Reason string `json:"reason"`
}

// TornTail is invalid bytes at Offset, from an unfinished write or from damage. Path is their copy on the node.
type TornTail struct {
	Offset ids.Offset `json:"offset"`
	Path   string     `json:"path"`
}

// PrimaryStatus is the state of the write path.
type PrimaryStatus struct {
	// Writable is true if appends are accepted. Otherwise Reason says why.
	Writable bool   `json:"writable"`
	Reason   string `json:"reason,omitempty"`
	// SavedKnown is false until the term's start marker is saved. Until then
	// the saved offset must not be reported.
	SavedKnown          bool            `json:"saved_known"`
	WriteBytesPerSecond int64           `json:"write_bytes_per_second"`
	Standbys            []StandbyStatus `json:"standbys"`
	Archive             *ArchiveStatus  `json:"archive,omitempty"`
	// AverageBytesPerSecond is the write rate of the last minutes. It is nil in a term's first minute.
	AverageBytesPerSecond *int64 `json:"average_bytes_per_second,omitempty"`
	// ArchiveCopy is the archive as a holder of log.
	ArchiveCopy *topology.Copy `json:"archive_copy,omitempty"`
	// Unavailable is log of a window that only a silent holder can have. Lost is what
	// none has, until the configuration records that.
	Unavailable ids.RangeSet `json:"unavailable,omitempty"`
	Lost        ids.RangeSet `json:"lost,omitempty"`
	// HandoverBytes is the most log that a member keeps until another has verified its own copy, and that no standby is charged with.
	HandoverBytes int64 `json:"handover_bytes,omitempty"`
	// RefusedOffsetCount is the number of appends that this term has refused because their bare offset may have been reused.
	RefusedOffsetCount int `json:"refused_offset_count,omitempty"`
	// IsAtMaxBytes is true if max_bytes is the Reason. IsAtMaxWriteRate is true if max_write_rate has lately delayed or refused an append.
	IsAtMaxBytes     bool `json:"at_max_bytes,omitempty"`
	IsAtMaxWriteRate bool `json:"at_max_write_rate,omitempty"`
	// IsOverloaded is true while the log's writers keep offering more than it can save.
	IsOverloaded bool `json:"overloaded,omitempty"`
	// Consumers is nil unless the log is known to have one.
	Consumers *ConsumerSummary `json:"consumers,omitempty"`
	// Bottleneck is nil if nothing was written lately.
	Bottleneck *Bottleneck `json:"bottleneck,omitempty"`
}

// Resource is the part of a node that delays commits.
type Resource string

// The values of Resource.
const (
	ResourceDisk Resource = "disk"
	ResourceLink Resource = "link"
	// ResourceUnknown says that neither flush times nor round trips explain the delay, as when the node is short of processor time.
	ResourceUnknown Resource = "unknown"
)

// Bottleneck names what sets the commit latency: the member of the wait set, or the
// primary, on which recent batches took longest to become durable.
type Bottleneck struct {
	Name     string   `json:"name"`
	Resource Resource `json:"resource"`
	// Delay is the median time from a batch's sealing until it is known to be durable
	// there. NextDelay is that of the next slowest member that is not in Others.
	Delay     time.Duration `json:"delay_ns"`
	NextDelay time.Duration `json:"next_delay_ns"`
	// Others are the further members that are far slower than the rest, with the same NextDelay.
	Others []Bottleneck `json:"others,omitempty"`
}

// StandbyStatus is the primary's view of one standby.
type StandbyStatus struct {
	Name      string       `json:"name"`
	Member    ids.MemberID `json:"member"`
	Connected bool         `json:"connected"`
	// Relay names the standby that feeds this one. It is empty if the primary does.
	Relay string `json:"relay,omitempty"`
	// InWaitSet is true if writes wait for this standby.
	InWaitSet bool      `json:"in_wait_set"`
	First     ids.Point `json:"first"`
	Durable   ids.Point `json:"durable"`
	Lag       Lag       `json:"lag"`
	// HeldBytes is the log that the primary may not release because this
	// standby lacks it, whether or not the history window also keeps it.
	HeldBytes int64 `json:"held_bytes"`
	// UnconfirmedBytes is the most log that a node keeps only because this standby's last report, of ReportEpoch,
	// precedes a trim or a shorter window. HeldBytes is at least as much.
	UnconfirmedBytes int64     `json:"unconfirmed_bytes,omitempty"`
	ReportEpoch      ids.Epoch `json:"report_epoch,omitempty"`
	// ReceiveBytesPerSecond is the standby's recent progress. One that is
	// behind and below the write rate will never catch up.
	ReceiveBytesPerSecond int64         `json:"receive_bytes_per_second"`
	RoundTrip             time.Duration `json:"round_trip_ns"`
	// Throttle is why the standby is being held back, or empty.
	Throttle Throttle `json:"throttle,omitempty"`
	// IsWarm is true while the standby is on trial as the replacement of a slow one.
	IsWarm bool `json:"is_warm,omitempty"`
	// FlushTime is the duration of its latest flushes.
	FlushTime time.Duration `json:"flush_time_ns"`
	// RemainingProbation is how much longer it must stay healthy before it returns to the commit set.
	RemainingProbation time.Duration `json:"remaining_probation_ns,omitempty"`
	// IsHeldInArchive is true if the nodes have left log that it lacks to the archive.
	IsHeldInArchive bool `json:"is_held_in_archive,omitempty"`
	// Copy is the log that it has, or may have if it is silent.
	Copy topology.Copy `json:"copy,omitzero"`
	// AwaitedHolders names the unreachable members that alone have the log which it needs next.
	AwaitedHolders []string `json:"awaited_holders,omitempty"`
	// RejoinObstacle says why a standby that needs a resync is not joining.
	RejoinObstacle string `json:"rejoin_obstacle,omitempty"`
	// Readiness is nil from a primary of 0.4.0.
	Readiness *Readiness `json:"readiness,omitempty"`
}
