package wire

import (
	"encoding/json"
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
type Control struct {
	Probe      *Probe      `json:"probe,omitempty"`
	ProbeReply *ProbeReply `json:"probe_reply,omitempty"`
	Poll       *Poll       `json:"poll,omitempty"`
	Announce   *Announce   `json:"announce,omitempty"`
	// Propose comes from the primary, which repeats it until it learns of a
	// later epoch. The only reply is an Announce of that epoch.
	Propose *topology.Change `json:"propose,omitempty"`
	// Witness is a message between witnesses, defined by package witness.
	Witness json.RawMessage `json:"witness,omitempty"`
}

// AppendFrame implements Message.
func (c *Control) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeControl, c) }

// Probe asks a data node for its Report.
type Probe struct {
	Nonce Nonce `json:"nonce"`
	// CanCommit is true if the witness hears the primary's replies and knows a leader.
	CanCommit bool `json:"can_commit,omitempty"`
}

// ProbeReply answers a Probe.
type ProbeReply struct {
	Nonce  Nonce           `json:"nonce"`
	Report topology.Report `json:"report"`
	// StoredEpoch is the epoch that the node would know after a restart.
	StoredEpoch ids.Epoch `json:"stored_epoch,omitempty"`
}

// Poll is a request for the configuration. Without a nonce, a
// witness replies only if it knows an epoch above Epoch. With one, it always
// replies, after a linearizable read. A data node answers a witness in the same way,
// but without a read, and omits a configuration that is not newer.
type Poll struct {
	Epoch ids.Epoch `json:"epoch"`
	Nonce Nonce     `json:"nonce,omitzero"`
}

// Announce carries a committed configuration. Nonce is set if it answers a
// linearizable Poll.
type Announce struct {
	Configuration *topology.Configuration `json:"configuration"`
	Nonce         Nonce                   `json:"nonce,omitzero"`
	// Endorsement is set by a witness; see topology.Configuration.AcceptsEndorsement.
	Endorsement []byte `json:"endorsement,omitempty"`
	// IsHalted is true if a linearizable read found the witnesses halted at Configuration.
	IsHalted bool `json:"halted,omitempty"`
}

// AppendFrame implements Message, for use on a replication connection.
func (a *Announce) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeAnnounce, a) }
