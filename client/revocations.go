package client

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
)

// revocationInterval bounds how often the context file is read again.
const revocationInterval = time.Second

// revocationLoader applies the revocations that the context file gains while a Client is in use. It needs no timer.
type revocationLoader struct {
	options     *Options
	credentials *pki.Credentials
	// nextLoadTime is nil during a load.
	nextLoadTime atomic.Pointer[time.Time]
	// hasAdded is true once an open connection may lead to a revoked server.
	hasAdded atomic.Bool
}

func newRevocationLoader(options *Options, credentials *pki.Credentials) *revocationLoader {
	loader := &revocationLoader{options: options, credentials: credentials}
	if credentials.SetRevocations(options.Revocations); options.contextPath != "" {
		loader.loadRevocations() // The options may be much older than the Client.
	}
	return loader
}

// claimLoad reports whether the caller must call loadRevocations.
func (l *revocationLoader) claimLoad() bool {
	due := l.nextLoadTime.Load()
	return due != nil && time.Until(*due) <= 0 && l.nextLoadTime.CompareAndSwap(due, nil)
}

// loadRevocations keeps the previous ones if the file is invalid, as while it is being replaced.
func (l *revocationLoader) loadRevocations() {
	if loaded, err := config.LoadContext(l.options.contextPath); err == nil && loaded.Cluster == l.options.Cluster {
		l.credentials.SetRevocations(slices.Concat(l.options.Revocations, loaded.Revocations))
		l.hasAdded.Store(!slices.Equal(l.options.Revocations, loaded.Revocations))
	}
	l.nextLoadTime.Store(new(time.Now().Add(revocationInterval)))
}

// loadIfDue precedes each handshake.
func (l *revocationLoader) loadIfDue() {
	if l.claimLoad() {
		l.loadRevocations()
	}
}

// checkConnection fails if the server was revoked after the handshake. It does not block, since clones share the goroutine that reads.
func (l *revocationLoader) checkConnection(conn *transport.Conn) error {
	if l.claimLoad() {
		go l.loadRevocations()
	}
	if !l.hasAdded.Load() {
		return nil
	}
	return l.credentials.CheckServer(conn.Peer)
}
