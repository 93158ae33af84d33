package wire

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// MaxLocateWait bounds how long a node holds a Locate.
const MaxLocateWait = time.Second

// A link of a client connection may have this many requests, or bytes of appends, without an answer.
// At its next request the node stops reading the connection, which delays the other links too.
const (
	MaxLinkRequests = 8 * MaxUnresolvedAppends
	MaxLinkBytes    = 8 << 20
)

// Locate asks a data node who the primary of its link's log is; see LinkSelect. The node answers as soon as it
// knows a term of at least MinTerm, or after MaxLocateWait. A client whose
// primary is silent waits in this way at the likely successor, so its
// connection is already open when that node is appointed.
type Locate struct {
	Log     ids.LogID `json:"log,omitempty"`
	MinTerm ids.Term  `json:"min_term,omitempty"`
}

// AppendFrame implements Message.
func (l *Locate) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeLocate, l) }

// Location answers every outstanding Locate of its link. It is also sent
// when the term, the first successor, the first in another site or the switchover target changes:
// by any node that holds a Locate, and unasked by the old and the new primary. Every
// node sends it unasked, within seconds, when a node or witness is added.
//
// A link hears only of its own log. A connection's first link, which is all that a released
// client has, always hears of ids.DefaultLog, whose members are all of the cluster's nodes.
type Location struct {
	Log ids.LogID `json:"log,omitempty"`
	// Refusal says why the node does not serve Log, such as CodeNoReplica. Only Log is set then.
	Refusal *Error    `json:"refusal,omitempty"`
	Epoch   ids.Epoch `json:"epoch"`
	Term    ids.Term  `json:"term"`
	// IsPrimary is true if the answering process leads Term.
	IsPrimary bool `json:"is_primary,omitempty"`
	// IsAbandoned is true if the witnesses follow an override that Term lacks. Only Term is set then.
	IsAbandoned bool `json:"abandoned,omitempty"`
	// ForcedTerms is the result of topology.Configuration.ListForcedTerms. Earlier releases omit it.
	ForcedTerms []ids.Term `json:"forced_terms,omitempty"`
	// Members starts with the commit set: the primary, then its successors in
	// order. It is empty if the node knows no configuration.
	Members   []MemberLocation `json:"members"`
	Witnesses []Endpoint       `json:"witnesses,omitempty"`
	// SwitchoverTarget names the member that is about to become primary.
	SwitchoverTarget string `json:"switchover_target,omitempty"`
	// SavedOffset is the end of the prefix that the node knows to be saved.
	SavedOffset    ids.Offset `json:"saved_offset"`
	MaxRecordBytes int64      `json:"max_record_bytes"`
	// FailureTimeout is the cluster's, from which a client derives how long a
	// silence may last before it waits at the successor.
	FailureTimeout time.Duration `json:"failure_timeout_ns,omitempty"`
}

// MemberLocation says where a member is.
type MemberLocation struct {
	Endpoint
	Site string        `json:"site"`
	Role topology.Role `json:"role"`
}

// NewLocation returns the part of a Location that does not depend on the answering node.
func NewLocation(configuration *topology.View) Location {
	location := Location{
		Log:            configuration.Log,
		Epoch:          configuration.Epoch,
		Term:           configuration.Term,
		ForcedTerms:    configuration.ListForcedTerms(),
		MaxRecordBytes: configuration.Policy.MaxRecordBytes,
		FailureTimeout: configuration.FailureTimeout,
	}
	for _, member := range configuration.ListMembersInOrder() {
		location.Members = append(location.Members, MemberLocation{Endpoint{Name: member.Name, Address: member.Address}, member.Site, configuration.GetRole(member)})
	}
	for _, witness := range configuration.Witnesses {
		location.Witnesses = append(location.Witnesses, Endpoint{Name: witness.Name, Address: witness.Address})
	}
	if target := configuration.FindMember(configuration.SwitchoverTarget); target != nil {
		location.SwitchoverTarget = target.Name
	}
	return location
}

// HasNewEndpoint reports whether l lists a node or witness that previous does not.
func (l *Location) HasNewEndpoint(previous *Location) bool {
	isNewMember := func(member MemberLocation) bool {
		return !slices.ContainsFunc(previous.Members, func(known MemberLocation) bool { return known.Endpoint == member.Endpoint })
	}
	isNewWitness := func(witness Endpoint) bool { return !slices.Contains(previous.Witnesses, witness) }
	return l.Epoch != previous.Epoch && (slices.ContainsFunc(l.Members, isNewMember) || slices.ContainsFunc(l.Witnesses, isNewWitness))
}

// AppendFrame implements Message.
func (l *Location) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeLocation, l) }

// GetBounds asks the primary for the readable range of a log.
type GetBounds struct {
	Log ids.LogID `json:"log,omitempty"`
}

// AppendFrame implements Message.
func (g *GetBounds) AppendFrame(buffer []byte) []byte {
	return appendJSONFrame(buffer, TypeGetBounds, g)
}

// Bounds answers GetBounds, which only the primary serves. SavedOffset is
// linearizable. A failure is an Error frame that leaves the connection open.
type Bounds struct {
	Log         ids.LogID  `json:"log,omitempty"`
	FirstOffset ids.Offset `json:"first_offset"`
	SavedOffset ids.Offset `json:"saved_offset"`
}

// AppendFrame implements Message.
func (b *Bounds) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeBounds, b) }

// HasNewSuccessor reports whether l comes from the primary, and its first standby or its FindRemoteSuccessor is not that of previous.
func (l *Location) HasNewSuccessor(previous *Location) bool {
	if !l.IsPrimary || len(l.Members) < 2 {
		return false
	}
	remote, _ := l.FindRemoteSuccessor()
	previousRemote, _ := previous.FindRemoteSuccessor()
	return len(previous.Members) < 2 || l.Members[1].Endpoint != previous.Members[1].Endpoint || remote != previousRemote
}

// FindRemoteSuccessor returns the first synchronous standby outside the primary's site.
func (l *Location) FindRemoteSuccessor() (Endpoint, bool) {
	for _, member := range l.Members {
		if member.Role == topology.RoleSync && member.Site != l.Members[0].Site {
			return member.Endpoint, true
		}
	}
	return Endpoint{}, false
}
