package pki

import (
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// LearnedRevocations merges the revocations of configurations from any servers. It only grows, so a server that is
// stale or revoked itself cannot withdraw what another has reported. It is safe for concurrent use.
type LearnedRevocations struct {
	mutex       sync.Mutex
	revocations []topology.Revocation
}

// Merge reports whether revocations cover a certificate that the earlier ones did not.
func (l *LearnedRevocations) Merge(revocations []topology.Revocation) (hasGrown bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, added := range normalizeSerials(revocations) {
		index := slices.IndexFunc(l.revocations, func(known topology.Revocation) bool {
			return known.Serial == added.Serial && known.Name == added.Name
		})
		if index < 0 {
			l.revocations, hasGrown = append(l.revocations, added), true
			continue
		}
		known := &l.revocations[index]
		if added.IssuedBefore.After(known.IssuedBefore) {
			known.IssuedBefore, hasGrown = added.IssuedBefore, true
		}
		if added.Generation > known.Generation {
			known.Generation, hasGrown = added.Generation, true
		}
	}
	return hasGrown
}

// List returns a copy of the revocations.
func (l *LearnedRevocations) List() []topology.Revocation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Clone(l.revocations)
}

// CheckServer returns a *WrongServerError if the server's certificate is revoked.
func (l *LearnedRevocations) CheckServer(server Identity) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err := checkRevocations(l.revocations, &server); err != nil {
		return &WrongServerError{err}
	}
	return nil
}
