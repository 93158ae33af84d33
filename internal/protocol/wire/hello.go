package wire

import (
	"cmp"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// Service selects what a connection carries.
type Service string

const (
	// ServiceControl carries Control messages from the dialer to the listener.
	ServiceControl Service = "control"
	// ServiceReplication is dialed by the primary, and starts with Attach, or by
	// a relay, and starts with RelayAttach.
	ServiceReplication Service = "replication"
	// ServiceStripe adds bandwidth to a replication connection. It starts with
	// StripeJoin, which a keepalive answers, and then carries pieces of frames.
	ServiceStripe Service = "stripe"
	// ServiceHistory is dialed by a member that lacks log, and carries one Fetch.
	ServiceHistory Service = "history"
	// ServiceClient carries Append, Locate and GetBounds requests, on the links of any logs; see LinkSelect.
	ServiceClient Service = "client"
	// ServiceRead carries a ReadRequest and its stream of ReadData, and after
	// ReadEnd the next.
	ServiceRead Service = "read"
)

// GetProtocolVersion returns the version that both ends of a connection to the service must speak.
func (s Service) GetProtocolVersion() int {
	if s == ServiceClient || s == ServiceRead || s == ServiceReceiver {
		return ClientProtocolVersion
	}
	return ProtocolVersion
}

// Hello is the first frame of every connection. The listener answers it only
// to refuse, with an Error, so the dialer need not wait for a round trip.
type Hello struct {
	Protocol int           `json:"protocol"`
	Cluster  ids.ClusterID `json:"cluster"`
	Service  Service       `json:"service"`
	// Versions are the cluster versions that a dialing node or witness accepts on this connection. Use GetVersions.
	Versions version.Range `json:"versions,omitzero"`
	// LogKind is set by a client that writes only to a log of that kind.
	LogKind topology.LogKind `json:"log_kind,omitempty"`
	// Address is where a dialing node or witness accepts connections.
	Address string `json:"address,omitempty"`
}

// GetVersions returns version.First for a Hello that names none.
func (h *Hello) GetVersions() version.Range {
	return cmp.Or(h.Versions, version.NewRange(version.First))
}

// AppendFrame implements Message.
func (h *Hello) AppendFrame(buffer []byte) []byte { return appendJSONFrame(buffer, TypeHello, h) }

// Endpoint is a process to dial, and the name that its certificate must have.
type Endpoint struct {
	Name    string `json:"name"    toml:"name"`
	Address string `json:"address" toml:"address"`
}
