package pki

import (
	"io"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// revocationList holds the revocations, and the open connections that a later one must close.
// One mutex covers both, so no connection is admitted between a revocation and its sweep.
type revocationList struct {
	mutex       sync.Mutex
	revocations []topology.Revocation
	connections map[io.Closer]*Identity
}

// SetRevocations replaces the revocations, and closes the tracked connections that they cover.
func (c *Credentials) SetRevocations(revocations []topology.Revocation) {
	for _, connection := range c.revocations.replaceRevocations(normalizeSerials(revocations)) {
		_ = connection.Close()
	}
}

// normalizeSerials returns a copy. Earlier releases stored a serial number as it was typed.
func normalizeSerials(revocations []topology.Revocation) []topology.Revocation {
	revocations = slices.Clone(revocations)
	for index := range revocations {
		revocations[index].Serial, _ = topology.NormalizeSerial(revocations[index].Serial)
	}
	return revocations
}

// TrackPeer refuses a revoked peer with a *wire.Error. Otherwise it arranges for connection to
// be closed if the peer is revoked before UntrackPeer is called.
func (c *Credentials) TrackPeer(connection io.Closer, peer *Identity) error {
	list := &c.revocations
	list.mutex.Lock()
	defer list.mutex.Unlock()
	if err := checkRevocations(list.revocations, peer); err != nil {
		return err
	}
	if list.connections == nil {
		list.connections = map[io.Closer]*Identity{}
	}
	list.connections[connection] = peer
	return nil
}

// UntrackPeer forgets a connection. It does nothing if the connection is not tracked.
func (c *Credentials) UntrackPeer(connection io.Closer) {
	c.revocations.mutex.Lock()
	defer c.revocations.mutex.Unlock()
	delete(c.revocations.connections, connection)
}

func (l *revocationList) replaceRevocations(revocations []topology.Revocation) (revoked []io.Closer) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	// This runs at every epoch, so connections are checked against new revocations only.
	added := slices.DeleteFunc(slices.Clone(revocations), func(revocation topology.Revocation) bool {
		return slices.Contains(l.revocations, revocation)
	})
	l.revocations = revocations
	if len(added) == 0 {
		return nil
	}
	for connection, peer := range l.connections {
		if checkRevocations(added, peer) != nil {
			revoked = append(revoked, connection)
		}
	}
	return revoked
}

func (l *revocationList) checkIdentity(peer Identity) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return checkRevocations(l.revocations, &peer)
}

// IsRevoked reports whether one of revocations covers the certificate.
func (i *Identity) IsRevoked(revocations []topology.Revocation) bool {
	return i.CheckRevocations(revocations) != nil
}

// CheckRevocations returns a *wire.Error if one of revocations covers the certificate.
func (i *Identity) CheckRevocations(revocations []topology.Revocation) error {
	return checkRevocations(revocations, i)
}

func checkRevocations(revocations []topology.Revocation, peer *Identity) error {
	for _, revocation := range revocations {
		if revocation.Serial == peer.Serial || revocation.Name == peer.Name && peer.IsOlderThan(revocation) {
			return wire.NewError(wire.CodeForbidden, "the certificate of %s %s (serial %s) is revoked", peer.Role, peer.Name, peer.Serial)
		}
	}
	return nil
}
