package wire

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// Peer is the authenticated sender of a Control message. A reply is a Control
// message sent to its Endpoint.
type Peer struct {
	Endpoint
	// IsWitness is true for a witness's certificate, false for a data node's.
	IsWitness bool
	// Certificate is the serial number of that certificate.
	Certificate string
	// IssuedAt is when that certificate was issued.
	IssuedAt time.Time
}

// Nonce matches a reply to the request that caused it.
type Nonce struct {
	Boot  ids.BootID `json:"boot"`
	Count uint64     `json:"count"`
}

// Bounds that keep each message below the size from which the mesh sends one message at a time.
const (
	// MaxProbeLogs bounds Probe.Logs, and so ProbeReply.Reports.
	MaxProbeLogs = 64
	// MaxUnfitLogs bounds ProbeReply.UnfitLogs.
	MaxUnfitLogs = 64
	// MaxSavedOffsets bounds ProbeReply.Saved.
	MaxSavedOffsets = 256
	// MaxPollLogs bounds the Epochs of a Poll with a nonce. The answer has a whole record for each.
	MaxPollLogs = 128
	// MaxRemovals bounds Announce.Removals and Control.Acknowledge.
	MaxRemovals = 512
	// MaxControlBytes is the size at which a sender divides records or changes among several messages.
	MaxControlBytes = 48 << 10
)

// Control is a message between a witness and a data node or another witness.
// It may be lost, delayed, duplicated or reordered. Exactly one field is set.
//
// Each message names its logs, and may carry any number of them. The receiver treats each log by itself, and ignores one
// that it does not have. The absence of a log says nothing about it: in particular not that it was deleted.
type Control struct {
	Probe      *Probe      `json:"probe,omitempty"`
	ProbeReply *ProbeReply `json:"probe_reply,omitempty"`
	Poll       *Poll       `json:"poll,omitempty"`
	Announce   *Announce   `json:"announce,omitempty"`
	// Propose comes from the primary of each change's log, which repeats it until it learns of a
	// later epoch of that log. The only reply is an Announce of that epoch.
	Propose []topology.Change `json:"propose,omitempty"`
	// Acknowledge answers Announce.Removals, to its sender, with those of which the host durably has no replica left.
	// A witness repeats a removal until then, so the host need not remember one.
	Acknowledge []Removal `json:"acknowledge,omitempty"`
	// Survey comes from a witness, and SurveyPage is a host's answer.
	Survey     *Survey     `json:"survey,omitempty"`
	SurveyPage *SurveyPage `json:"survey_page,omitempty"`
	// Witness is a message between witnesses, defined by package witness.
	Witness json.RawMessage `json:"witness,omitempty"`
}

// AppendFrame implements Message.
func (c *Control) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeControl, c) }

// Probe asks a host whether it runs, and for its report on each of Logs. A host answers each with one ProbeReply, at once.
// The periodic probes name ids.DefaultLog, and beyond it only logs that are in doubt.
type Probe struct {
	Nonce Nonce       `json:"nonce"`
	Logs  []ids.LogID `json:"logs"`
	// CanCommit is true if the witness hears this host's replies and knows a leader. It holds for all logs.
	CanCommit bool `json:"can_commit,omitempty"`
	// SavedAfter, if set, asks for ProbeReply.Saved.
	SavedAfter *SavedVersion `json:"saved_after,omitempty"`
}

// ProbeReply answers a Probe.
type ProbeReply struct {
	Nonce Nonce      `json:"nonce"`
	Boot  ids.BootID `json:"boot"`
	// Reports omits a log of which the host has no replica, or has yet to open one.
	// A replica that has stopped, as after a halt or a failure of its files, has the zero topology.Report.
	Reports []LogReport `json:"reports"`
	// UnfitLogs lists the replicas that cannot lead, and may be expected to: each that has stopped, and each whose record
	// names Boot as the primary while its report is unhealthy or has another incarnation. The witness then asks for their
	// reports, and judges by those. So a needless entry is harmless, while a missing one prevents a failover.
	UnfitLogs []ids.LogID `json:"unfit_logs,omitempty"`
	// HasMoreUnfitLogs is true if UnfitLogs is incomplete. The state of every other log is then unknown.
	HasMoreUnfitLogs bool `json:"has_more_unfit_logs,omitempty"`
	// IsDraining is true while the host is about to stop, so that it should get no new replica or role.
	IsDraining bool `json:"draining,omitempty"`
	// MinVersion is the minimum cluster version that the host has stored, or 0 for version.First.
	MinVersion version.Cluster `json:"min_version,omitempty"`
	// SavedVersion and Saved are set by SavedOffsets.FillReply.
	SavedVersion SavedVersion  `json:"saved_version,omitempty"`
	Saved        []SavedOffset `json:"saved,omitempty"`
}

// LogReport is one replica's part of a ProbeReply.
type LogReport struct {
	Log    ids.LogID       `json:"log,omitempty"`
	Report topology.Report `json:"report"`
	// StoredEpoch is the epoch that the replica would know after a restart.
	StoredEpoch ids.Epoch `json:"stored_epoch,omitempty"`
}

// FindReport returns the report on log, or nil.
func (r *ProbeReply) FindReport(log ids.LogID) *LogReport {
	if index := slices.IndexFunc(r.Reports, func(report LogReport) bool { return report.Log == log }); index >= 0 {
		return &r.Reports[index]
	}
	return nil
}

// Epochs holds the newest epoch that the sender knows of each log, or 0.
type Epochs map[ids.LogID]ids.Epoch

// Poll is a request for the records of the logs in Epochs. Without a nonce, a witness replies only with those that are newer.
// With one, it replies after a linearizable read, with those that are not older. A data node answers a witness in the same way,
// but without a read, and omits a record that is not newer.
//
// A replica serves only after a linearizable answer to a poll from after its opening. That has a verdict for each log in Epochs:
// a record in Logs, an entry in Removals, or one in UnknownLogs. There is none while the witnesses' record may be the older one.
//
// Inventory.NewPoll sets Digests and Buckets, by which a host gets the records that it does not know that it lacks.
type Poll struct {
	Epochs Epochs `json:"epochs"`
	Nonce  Nonce  `json:"nonce,omitzero"`
	// Digests summarizes the epochs of all the sender's replicas.
	Digests *Digests `json:"digests,omitempty"`
	// Buckets are those of which Epochs has every replica. Such a poll has no nonce.
	Buckets BucketSet `json:"buckets,omitempty"`
}

// Removal is a committed tombstone: the recipient is no member of Log in Epoch. Nothing else lets a host delete a replica.
// It does not apply to a replica whose record has Epoch or a later one and names the node, which was added again.
// The host acknowledges it in that case too. ids.DefaultLog has no removals: a node learns of its own from the record.
type Removal struct {
	Log ids.LogID `json:"log"`
	// Member is the ID that the node had, or 0 if the witnesses no longer know it.
	Member ids.MemberID `json:"member,omitempty"`
	Epoch  ids.Epoch    `json:"epoch"`
	// IsDeleted is true if the whole log was deleted. That applies to every replica, whatever its epoch.
	IsDeleted bool `json:"deleted,omitempty"`
}

// Announce carries committed records. Nonce is set if it answers a linearizable Poll, and then confirms only the logs in Logs.
// An answer may be divided among several messages, each valid by itself.
//
// The witnesses push each new record to the log's members. A host creates a replica for a record that names it, if it has none.
// Records are whole, and each log's lineage orders them, so no message depends on an earlier one.
type Announce struct {
	// Cluster accompanies the record of ids.DefaultLog, whose lineage decides whether the receiver takes both.
	Cluster *topology.Cluster         `json:"cluster,omitempty"`
	Logs    []*topology.Configuration `json:"logs,omitempty"`
	Nonce   Nonce                     `json:"nonce,omitzero"`
	// Endorsement is set by a witness; see topology.View.AcceptsEndorsement.
	Endorsement []byte `json:"endorsement,omitempty"`
	// IsHalted is true if a linearizable read found the witnesses halted at these records.
	IsHalted bool `json:"halted,omitempty"`
	// Removals are valid with or without Nonce. A witness sends them only as the leader that commits them, or after a linearizable read.
	Removals []Removal `json:"removals,omitempty"`
	// UnknownLogs, in a linearizable answer, are the polled logs of which the witnesses have neither a record nor a tombstone.
	// Such a replica keeps its files, stays in the host's Inventory, and does not serve.
	UnknownLogs []ids.LogID `json:"unknown_logs,omitempty"`
	// Buckets are those in which the host's digests differ from the witness's. The host answers the sender with Inventory.NewPoll(Buckets).
	Buckets BucketSet `json:"buckets,omitempty"`
}

// NewAnnounce returns the Announce of the records of some logs.
func NewAnnounce(views ...*topology.View) *Announce {
	announce := &Announce{}
	for _, view := range views {
		announce.Logs = append(announce.Logs, &view.Configuration)
		if view.Log == ids.DefaultLog {
			announce.Cluster = &view.Cluster
		}
	}
	return announce
}

// FindLog returns the record of log, or nil.
func (a *Announce) FindLog(log ids.LogID) *topology.Configuration {
	for _, configuration := range a.Logs {
		if configuration != nil && configuration.Log == log {
			return configuration
		}
	}
	return nil
}

// FindDefaultView returns the records of the cluster and of ids.DefaultLog, or nil unless both are present.
func (a *Announce) FindDefaultView() *topology.View {
	return topology.NewView(a.Cluster, a.FindLog(ids.DefaultLog))
}

// AppendFrame implements Message, for use on a replication connection.
func (a *Announce) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAnnounce, a) }
