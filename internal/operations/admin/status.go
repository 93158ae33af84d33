// Package admin is the operator's side of a cluster: it aggregates the status
// of every process, plans and guards configuration changes, waits for them to
// take effect, and compares replicas.
//
// The command line and the HTTP API share this code. The Client runs on the
// operator's machine, and inside every process that serves the cluster status.
package admin

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// ProcessStatus is what one process says about itself and one log. Node is set by a data node that has a replica of that log,
// and Witness by every witness. One that lacks the log reports epoch 0.
type ProcessStatus struct {
	Name              string    `json:"name"`
	CertificateExpiry time.Time `json:"certificate_expiry"`
	// Presenter is the reachable process that presents the certificate which the request's find_serial names.
	Presenter string `json:"presenter,omitempty"`
	// Clients has the certificates that the process has seen, if the request has clients=true.
	Clients []pki.SeenCertificate `json:"clients,omitempty"`
	// MemoryBacked is true if the data directory is on a file system such as tmpfs.
	MemoryBacked bool `json:"memory_backed,omitempty"`
	// Configuration is the newest one that the process knows. It is omitted if
	// there is none, if it is abandoned, or if the caller already knows its epoch.
	Configuration *topology.View   `json:"configuration,omitempty"`
	Node          *wire.NodeStatus `json:"node,omitempty"`
	// ReplicaFailure, instead of Node, says why a data node cannot run its replica of the log.
	ReplicaFailure string `json:"replica_failure,omitempty"`
	// Receivers lists the PostgreSQL receivers that report to a node, or run in it.
	Receivers []wire.ReceiverStatus `json:"receivers,omitempty"`
	// Bounds is set only if the process confirmed, after the request arrived,
	// that it still leads its term.
	Bounds  *wire.Bounds    `json:"bounds,omitempty"`
	Witness *witness.Status `json:"witness,omitempty"`
	// LogMove is set by the witnesses' leader.
	LogMove
	// Build is nil up to release 0.3.0.
	Build *version.Build `json:"build,omitempty"`
	// Protocol is the version that the process speaks with nodes and witnesses. It is 0 up to version 5.
	Protocol int `json:"protocol,omitempty"`
	// IncompatiblePeers holds, by name, the versions of the peers that it has refused for theirs.
	IncompatiblePeers map[string]int `json:"incompatible_peers,omitempty"`

	// server is the certificate with which the process answered.
	server *pki.Identity
}

// Status summarizes one log, and the witnesses. A nil number is unknown.
type Status struct {
	Cluster ids.ClusterID `json:"cluster"`
	Log     string        `json:"log"`
	LogID   ids.LogID     `json:"log_id"`
	// Time is when the status was collected, on the collector's clock.
	Time time.Time `json:"time"`
	// Epoch is the newest that any process reported. Without WitnessMajority a
	// later one may exist.
	Epoch ids.Epoch `json:"epoch"`
	Term  ids.Term  `json:"term"`
	// Primary is the member appointed for Term, reachable or not. It is empty
	// until the first appointment.
	Primary string `json:"primary"`
	// Writable is true if the primary confirmed its term and accepts appends.
	// Otherwise Reason says why not.
	Writable bool   `json:"writable"`
	Reason   string `json:"reason"`
	// SavedOffset is the count of saved records, confirmed by the primary.
	SavedOffset *ids.Offset `json:"saved_offset"`
	// MinSavedOffset is the highest saved offset that a reachable member knows.
	MinSavedOffset      ids.Offset `json:"min_saved_offset"`
	WriteBytesPerSecond *int64     `json:"write_bytes_per_second"`
	// Bottleneck is nil unless the primary answered, and was written to lately.
	Bottleneck *Bottleneck `json:"bottleneck"`
	// WitnessMajority is true if a majority of the witnesses answered and have
	// a leader, so that changes and failover are possible.
	WitnessMajority bool            `json:"witness_majority"`
	Members         []MemberStatus  `json:"members"`
	Witnesses       []WitnessStatus `json:"witnesses"`
	// Database is nil unless the log is for PostgreSQL's WAL.
	Database *DatabaseStatus `json:"database,omitempty"`
	// Archive is nil unless archive_url is set.
	Archive *ArchiveStatus `json:"archive,omitempty"`
	// Consumers is nil unless the primary answered, and the log has one.
	Consumers *wire.ConsumerSummary `json:"consumers,omitempty"`
	// History says which records of the history windows cannot be read.
	History HistoryStatus `json:"history"`
	// Findings lists what the cluster waits for and what needs attention, most
	// severe first.
	Findings []Finding `json:"findings"`
	// Overview is set only by GetOverview, in the status of `default`.
	Overview *Overview `json:"overview,omitempty"`

	// Configuration is the configuration of Epoch.
	Configuration *topology.View `json:"-"`
	// primary is the report of the process that leads Term, or nil.
	primary *wire.NodeStatus
	// isAppointeeFull is true if the process that is appointed for Term does not lead it yet, and has no free space.
	isAppointeeFull bool
	// protocols names the versions that the reachable processes speak, if they differ.
	protocols string
	replies   replySet
	// unreachable has the members that the finding codeMemberUnreachable names.
	unreachable []*MemberStatus
	// plannedCopies is Outcome.PlannedCopies of the change for which this status was collected.
	plannedCopies []PlannedCopy
	// hintLogName is the value of --log in the commands that the status suggests, or empty.
	hintLogName string
}

// MemberStatus combines a member's own report with the primary's view of it.
type MemberStatus struct {
	Name     string        `json:"name"`
	Site     string        `json:"site"`
	Address  string        `json:"address"`
	ID       ids.MemberID  `json:"id"`
	Role     topology.Role `json:"role"`
	Retiring bool          `json:"retiring"`
	// Drain is set, in the status of `default`, while the node leaves or has left the commit sets of all logs.
	Drain *wire.DrainStatus `json:"drain,omitempty"`
	// Reachable is true if the member answered the status request.
	Reachable bool `json:"reachable"`
	// Connected is true if the member is the primary or receives log from it.
	Connected bool `json:"connected"`
	// Relay names the standby through which the member gets the log, if any.
	Relay string `json:"relay,omitempty"`
	// CatchUpSources names the peers from which it fetches the log while it is far behind.
	CatchUpSources []string `json:"catch_up_sources,omitempty"`
	Readable       bool     `json:"readable"`
	// Current is true if the member follows the end of the log. Complete is true if it also has
	// the history that its windows cover. Backfill is set while it copies that.
	Current  bool      `json:"current"`
	Complete bool      `json:"complete"`
	Backfill *Backfill `json:"backfill,omitempty"`
	// Detached holds the records that it has before a gap in its log.
	Detached []topology.OffsetRange `json:"detached,omitempty"`
	// Detail says why the member is unreachable, disconnected or unreadable.
	Detail      string      `json:"detail,omitempty"`
	FirstOffset *ids.Offset `json:"first_offset"`
	LagRecords  *uint64     `json:"lag_records"`
	LagBytes    *uint64     `json:"lag_bytes"`
	LagSeconds  *float64    `json:"lag_seconds"`
	// HeldBytes is the log that no node may release because this member lacks it.
	HeldBytes *int64 `json:"held_bytes"`
	// HoldSecondsLeft is the time, at the current rates, until the hold reaches
	// HoldLimit and the member needs a resync. It is nil unless the hold grows, and while the archive takes it.
	HoldSecondsLeft *float64 `json:"hold_seconds_left"`
	HoldLimit       string   `json:"hold_limit,omitempty"`
	// Throttle says what the member is held back from, so that commits do not wait for it.
	Throttle wire.Throttle `json:"throttle,omitempty"`
	// RejoinObstacle says why a connected member that needs a resync is not joining.
	RejoinObstacle string `json:"rejoin_obstacle,omitempty"`
	// CatchUpSeconds is nil unless the member is behind and gaining.
	CatchUpSeconds        *float64  `json:"catch_up_seconds"`
	ReceiveBytesPerSecond *int64    `json:"receive_bytes_per_second"`
	RetainedBytes         *int64    `json:"retained_bytes"`
	FreeBytes             *int64    `json:"free_bytes"`
	CertificateExpiry     time.Time `json:"certificate_expiry,omitzero"`
	// Build is nil unless the process has reported one.
	Build *version.Build `json:"build,omitempty"`

	// node is the member's own report, or nil.
	node            *wire.NodeStatus
	isFallingBehind bool
}

// WitnessStatus is one witness of the configuration.
type WitnessStatus struct {
	Name      string     `json:"name"`
	Site      string     `json:"site"`
	Address   string     `json:"address"`
	Reachable bool       `json:"reachable"`
	Epoch     *ids.Epoch `json:"epoch"`
	Leader    bool       `json:"leader"`
	Learner   bool       `json:"learner"`
	// Voting is true if the witness is reachable, has a vote and has a leader.
	Voting bool `json:"voting"`
	// NeedsTrustDisks is true if it restarted and waits for a witness that is down.
	NeedsTrustDisks bool `json:"needs_trust_disks,omitempty"`
	// Detail says why the witness is unreachable, or what it waits for.
	Detail            string    `json:"detail,omitempty"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	// Build is nil unless the process has reported one.
	Build *version.Build `json:"build,omitempty"`

	// report is the witness's own report, or nil.
	report *witness.Status
}

// FindMember returns the member with the given name, or nil.
func (s *Status) FindMember(name string) *MemberStatus {
	if index := slices.IndexFunc(s.Members, func(member MemberStatus) bool { return member.Name == name }); index >= 0 {
		return &s.Members[index]
	}
	return nil
}

// FindWitness returns the witness with the given name, or nil.
func (s *Status) FindWitness(name string) *WitnessStatus {
	if index := slices.IndexFunc(s.Witnesses, func(witness WitnessStatus) bool { return witness.Name == name }); index >= 0 {
		return &s.Witnesses[index]
	}
	return nil
}

// findStandbyView returns the primary's view of a member, or nil.
func (s *Status) findStandbyView(id ids.MemberID) *wire.StandbyStatus {
	if s.primary == nil {
		return nil
	}
	standbys := s.primary.Primary.Standbys
	if index := slices.IndexFunc(standbys, func(standby wire.StandbyStatus) bool { return standby.Member == id }); index >= 0 {
		return &standbys[index]
	}
	return nil
}

// countVoting returns how many voters of configuration can vote now.
func (s *Status) countVoting(configuration *topology.View) int {
	count := 0
	for _, witness := range configuration.Witnesses {
		if found := s.FindWitness(witness.Name); found != nil && found.Voting && !witness.Learner {
			count++
		}
	}
	return count
}
