package pki

import (
	"cmp"
	"crypto/tls"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// MaxSeenClientCount bounds a server's table of clients. Beyond it, the one that was seen least recently is dropped.
	MaxSeenClientCount = 4096
	// seenPrecision is the most by which a stored SeenAt precedes the client's last handshake.
	seenPrecision = time.Hour
)

// SeenCertificate is the last certificate that a holder has presented from Host. Its NotAfter includes its issuers.
type SeenCertificate struct {
	Identity
	Host   string    `json:"host"`
	SeenAt time.Time `json:"seen_at"`
	// SupersededRevocation and RevocationGeneration carry the fields of Identity that its encoding omits.
	SupersededRevocation time.Time `json:"supersedes,omitzero"`
	RevocationGeneration uint64    `json:"generation,omitempty"`
}

type seenKey struct {
	role       Role
	name, host string
}

// SeenClients keeps the last certificate of each client's name on each host. It is safe for concurrent use.
type SeenClients struct {
	mutex        sync.Mutex
	certificates map[seenKey]SeenCertificate
	revision     uint64
}

// Merge adds the certificates that were seen later than the known ones.
func (s *SeenClients) Merge(certificates ...SeenCertificate) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.certificates == nil {
		s.certificates = map[seenKey]SeenCertificate{}
	}
	for _, seen := range certificates {
		key := seenKey{seen.Role, seen.Name, seen.Host}
		previous := s.certificates[key]
		if seen.SeenAt.Before(previous.SeenAt) {
			continue
		}
		seen.Supersedes, seen.Generation = seen.SupersededRevocation, seen.RevocationGeneration
		s.certificates[key] = seen
		if seen.Serial != previous.Serial || !seen.SeenAt.Truncate(seenPrecision).Equal(previous.SeenAt.Truncate(seenPrecision)) {
			s.revision++
		}
	}
}

// dropOldest drops an eighth of the table at once, so that a handshake seldom sorts it.
func (s *SeenClients) dropOldest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.certificates) <= MaxSeenClientCount {
		return
	}
	keys := slices.SortedFunc(maps.Keys(s.certificates), func(left, right seenKey) int {
		return s.certificates[left].SeenAt.Compare(s.certificates[right].SeenAt)
	})
	for _, key := range keys[:len(keys)-MaxSeenClientCount*7/8] {
		delete(s.certificates, key)
	}
}

func (s *SeenClients) find(key seenKey) SeenCertificate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.certificates[key]
}

// GetRevision returns a number that grows when the table is worth storing again.
func (s *SeenClients) GetRevision() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.revision
}

// List returns the certificates by name and host.
func (s *SeenClients) List() []SeenCertificate {
	s.mutex.Lock()
	certificates := slices.Collect(maps.Values(s.certificates))
	s.mutex.Unlock()
	slices.SortFunc(certificates, func(left, right SeenCertificate) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Host, right.Host), cmp.Compare(left.Role, right.Role))
	})
	return certificates
}

// GetSeenClients returns the table that RecordClient fills.
func (c *Credentials) GetSeenClients() *SeenClients { return &c.seen }

// RecordClient takes the result of a server's finished handshake. It ignores servers, and temporary and revoked certificates.
func (c *Credentials) RecordClient(peer Identity, state *tls.ConnectionState, remote net.Addr) {
	if peer.Role.IsServer() || peer.IsTemporary || c.revocations.checkIdentity(peer) != nil {
		return
	}
	host, _, _ := net.SplitHostPort(remote.String()) // An address without a host counts as one host.
	seen := c.seen.find(seenKey{peer.Role, peer.Name, host})
	if seen.Serial != peer.Serial { // FindExpiry verifies signatures, which the other handshakes are spared.
		peer.NotAfter = FindExpiry(state.PeerCertificates, c.current.Load().roots)
		seen = SeenCertificate{Identity: peer, Host: host, SupersededRevocation: peer.Supersedes, RevocationGeneration: peer.Generation}
	}
	seen.SeenAt = time.Now().UTC()
	c.seen.Merge(seen)
	c.seen.dropOldest()
}
