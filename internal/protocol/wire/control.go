package wire

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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
	// Witness is a message between witnesses, defined by package witness.
	Witness json.RawMessage `json:"witness,omitempty"`
}

// AppendFrame implements Message.
func (c *Control) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeControl, c) }

// Probe asks a data node for its report on each of Logs.
type Probe struct {
	Nonce Nonce       `json:"nonce"`
	Logs  []ids.LogID `json:"logs"`
	// CanCommit is true if the witness hears the primary's replies and knows a leader.
	CanCommit bool `json:"can_commit,omitempty"`
}

// ProbeReply answers a Probe. The reports may come in several replies.
type ProbeReply struct {
	Nonce   Nonce       `json:"nonce"`
	Reports []LogReport `json:"reports"`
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
type Poll struct {
	Epochs Epochs `json:"epochs"`
	Nonce  Nonce  `json:"nonce,omitzero"`
}

// Announce carries committed records. Nonce is set if it answers a linearizable Poll, and then confirms only the logs in Logs.
type Announce struct {
	// Cluster accompanies the record of ids.DefaultLog, whose lineage decides whether the receiver takes both.
	Cluster *topology.Cluster         `json:"cluster,omitempty"`
	Logs    []*topology.Configuration `json:"logs,omitempty"`
	Nonce   Nonce                     `json:"nonce,omitzero"`
	// Endorsement is set by a witness; see topology.View.AcceptsEndorsement.
	Endorsement []byte `json:"endorsement,omitempty"`
	// IsHalted is true if a linearizable read found the witnesses halted at these records.
	IsHalted bool `json:"halted,omitempty"`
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
