// Package pki issues and verifies the certificates of a cluster.
//
// A certificate states its holder's identity in one URI subject alternative name,
//
//	epochlog://CLUSTER/ROLE/NAME
//
// so that any authority can issue one. The subject is for display only.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	uriScheme = "epochlog"
	// issuedParameter holds the time of issue in Unix microseconds. NotBefore cannot: it is backdated.
	issuedParameter = "issued"
	// supersedesParameter holds Identity.Supersedes in Unix microseconds.
	supersedesParameter = "supersedes"
	// generationParameter holds Identity.Generation, unless that is 0.
	generationParameter = "generation"
	// nextAuthorityParameter and temporaryParameter hold Identity.NextAuthority and IsTemporary, if those are set.
	nextAuthorityParameter = "next_authority"
	temporaryParameter     = "temporary"
)

// Role says what the holder of a certificate may do.
type Role string

// RoleNode and RoleWitness are the server roles. Each client role includes the ones after it.
const (
	RoleNode    Role = "node"
	RoleWitness Role = "witness"
	RoleAdmin   Role = "admin"
	RoleWriter  Role = "writer"
	RoleReader  Role = "reader"
	RoleMonitor Role = "monitor"
)

var clientRoles = []Role{RoleAdmin, RoleWriter, RoleReader, RoleMonitor}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if role := Role(name); role.IsServer() || slices.Contains(clientRoles, role) {
		return role, nil
	}
	return "", fmt.Errorf("unknown role %.40q: expected admin, writer, reader, monitor, node or witness", name)
}

// IsServer reports whether r is the role of a process that accepts connections.
func (r Role) IsServer() bool { return r == RoleNode || r == RoleWitness }

// Permits reports whether r includes required. A server role includes no client role.
func (r Role) Permits(required Role) bool {
	if r.IsServer() {
		return r == required
	}
	rank := slices.Index(clientRoles, r)
	return rank >= 0 && rank <= slices.Index(clientRoles, required)
}

// Identity is what a certificate says of its holder.
type Identity struct {
	Cluster ids.ClusterID `json:"cluster"`
	Role    Role          `json:"role"`
	Name    string        `json:"name"`
	// Serial is in lower-case hexadecimal without leading zeros.
	Serial    string    `json:"serial"`
	NotBefore time.Time `json:"not_before"`
	NotAfter  time.Time `json:"not_after"`
	// IssuedAt equals NotBefore if the certificate does not state it.
	IssuedAt time.Time `json:"issued_at"`
	// Supersedes is the IssuedBefore of the latest revocation of Name that the issuer knew of, or the
	// Unix epoch. It is zero if the certificate does not state it. Every later revocation of Name covers the certificate.
	Supersedes time.Time `json:"-"`
	// Generation is that of the same revocation, or 0. Unlike Supersedes, no release has derived it from a clock.
	Generation uint64 `json:"-"`
	// Authority is the key ID of its issuer, in hexadecimal. NextAuthority is that of a further root which its bundle trusts.
	Authority     string `json:"authority,omitempty"`
	NextAuthority string `json:"next_authority,omitempty"`
	// IsTemporary marks a certificate that exists only in the memory of one command.
	IsTemporary bool `json:"-"`
}

// IdentifyPeer returns the identity of the peer of a connection that used NewServerTLS or
// NewClientTLS, which have verified it.
func IdentifyPeer(state *tls.ConnectionState) (Identity, error) {
	if state == nil || len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer presented no certificate")
	}
	return parseIdentity(state.PeerCertificates[0])
}

// parseIdentity reads the identity in a certificate, without verifying its signature.
func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	uris := slices.DeleteFunc(slices.Clone(certificate.URIs), func(uri *url.URL) bool { return uri.Scheme != uriScheme })
	if len(uris) != 1 {
		return Identity{}, fmt.Errorf("certificate %.80q has %d subject alternative names of the form URI:epochlog://CLUSTER/ROLE/NAME, expected 1",
			certificate.Subject.CommonName, len(uris))
	}
	uri := uris[0]
	roleName, name, _ := strings.Cut(strings.TrimPrefix(uri.Path, "/"), "/")
	role, err := ParseRole(roleName)
	if err == nil {
		err = topology.ValidateName("name", name)
	}
	if err != nil {
		return Identity{}, fmt.Errorf("certificate URI %.200q: %w", uri, err)
	}
	identity := Identity{
		Cluster: ids.ClusterID(uri.Host), Role: role, Name: name, Serial: certificate.SerialNumber.Text(16),
		NotBefore: certificate.NotBefore, NotAfter: certificate.NotAfter, IssuedAt: certificate.NotBefore,
		Authority: hex.EncodeToString(certificate.AuthorityKeyId),
	}
	query := uri.Query()
	identity.NextAuthority, identity.IsTemporary = query.Get(nextAuthorityParameter), query.Has(temporaryParameter)
	if microseconds, err := strconv.ParseInt(query.Get(issuedParameter), 10, 64); err == nil {
		identity.IssuedAt = time.UnixMicro(microseconds).UTC()
	}
	if microseconds, err := strconv.ParseInt(query.Get(supersedesParameter), 10, 64); err == nil {
		identity.Supersedes = time.UnixMicro(microseconds).UTC()
	}
	if generation, err := strconv.ParseUint(query.Get(generationParameter), 10, 64); err == nil {
		identity.Generation = generation
	}
	return identity, nil
}

// IsOlderThan reports whether the issuer did not know of revocation, which is one of Name.
func (i *Identity) IsOlderThan(revocation topology.Revocation) bool {
	return i.Generation < revocation.Generation || i.Supersedes.Before(revocation.IssuedBefore)
}
