package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// revocationInterval bounds how often the context file is read again.
	revocationInterval = time.Second
	// refreshInterval bounds how often a witness is asked for revocations while the Client works.
	refreshInterval = time.Minute
)

// revocationLoader decides which servers a Client and its clones refuse: those that the options, the context file or any
// fetched configuration revoke, and those that were removed. It needs no timer.
type revocationLoader struct {
	options *Options
	members *session.Cluster
	// dialer fetches configurations, and refuses only what the options and the file revoke.
	// A revoked server that answers first thus cannot keep the others from being heard.
	dialer  *transport.Dialer
	learned pki.LearnedRevocations
	// removedNames has a key for each server that a fetched configuration has removed.
	removedNames sync.Map

	surveyOnce sync.Once
	// surveyed is closed once the first configurations have arrived, or are late.
	surveyed chan struct{}
	// nextLoadTime is nil during a load, which owns nextRefreshTime.
	nextLoadTime    atomic.Pointer[time.Time]
	nextRefreshTime time.Time
	// hasAdded is true once an open connection may lead to a revoked server.
	hasAdded atomic.Bool
	// hasAccepted is true once checkServer may have accepted one.
	hasAccepted atomic.Bool
}

func newRevocationLoader(options *Options, members *session.Cluster, credentials *pki.Credentials) *revocationLoader {
	loader := &revocationLoader{
		options: options, members: members, dialer: &transport.Dialer{Credentials: credentials, Cluster: options.Cluster},
		surveyed: make(chan struct{}), nextRefreshTime: time.Now().Add(refreshInterval),
	}
	credentials.SetRevocations(options.Revocations)
	loader.loadRevocations() // The options may be much older than the Client.
	return loader
}

// claimLoad reports whether the caller must call loadRevocations.
func (l *revocationLoader) claimLoad() bool {
	due := l.nextLoadTime.Load()
	return due != nil && time.Until(*due) <= 0 && l.nextLoadTime.CompareAndSwap(due, nil)
}

func (l *revocationLoader) loadRevocations() {
	if l.options.contextPath != "" {
		l.loadContextFile()
	}
	if witnesses := l.members.GetView().Witnesses; len(witnesses) > 0 && time.Until(l.nextRefreshTime) <= 0 {
		l.nextRefreshTime = time.Now().Add(refreshInterval)
		go l.adoptConfiguration(witnesses[rand.N(len(witnesses))]) //nolint:gosec // The choice needs no secrecy.
	}
	l.nextLoadTime.Store(new(time.Now().Add(revocationInterval)))
}

// loadContextFile keeps the previous revocations if the file is invalid, as while it is being replaced.
func (l *revocationLoader) loadContextFile() {
	if loaded, err := config.LoadContext(l.options.contextPath); err == nil && loaded.Cluster == l.options.Cluster {
		l.dialer.Credentials.SetRevocations(slices.Concat(l.options.Revocations, loaded.Revocations))
		if !slices.Equal(l.options.Revocations, loaded.Revocations) {
			l.hasAdded.Store(true)
		}
	}
}

// prepareHandshake precedes each handshake. The first starts the survey, which so overlaps it.
func (l *revocationLoader) prepareHandshake() {
	if l.claimLoad() {
		l.loadRevocations()
	}
	l.surveyOnce.Do(func() {
		go func() {
			defer close(l.surveyed)
			transport.SurveyServers(l.options.Witnesses, l.options.Nodes, l.adoptConfiguration)
		}()
	})
}

// sharedFetches lets the Clients of a process that start together share their handshakes with the witnesses.
var sharedFetches singleflight.Group

type fetchResult struct {
	configuration *topology.View
	server        pki.Identity
}

// adoptConfiguration reports whether source has answered, and is not revoked.
func (l *revocationLoader) adoptConfiguration(source Endpoint) bool {
	key := fmt.Sprintln(l.options.Cluster, l.dialer.Credentials.GetIdentity().Serial, source.Name, source.Address)
	result, err, _ := sharedFetches.Do(key, func() (any, error) {
		configuration, server, err := l.dialer.FetchConfiguration(context.Background(), source, "")
		return fetchResult{configuration, server}, err
	})
	fetched, _ := result.(fetchResult)
	if err != nil || l.dialer.Credentials.CheckServer(fetched.server) != nil { // The Client that dialed may know fewer revocations.
		return false
	}
	configuration := l.mergeConfiguration(fetched.configuration, fetched.server)
	if configuration != nil {
		l.members.LearnConfiguration(time.Now(), configuration)
	}
	return configuration != nil
}

// fetchConfiguration returns nil if source gives no answer, or is revoked.
func (l *revocationLoader) fetchConfiguration(ctx context.Context, source Endpoint, query string) *topology.View {
	configuration, server, err := l.dialer.FetchConfiguration(ctx, source, query)
	if err != nil {
		return nil
	}
	return l.mergeConfiguration(configuration, server)
}

// mergeConfiguration learns the revocations and removals that server has reported. It returns nil if server is revoked.
func (l *revocationLoader) mergeConfiguration(configuration *topology.View, server pki.Identity) *topology.View {
	if l.learned.Merge(configuration.Revocations) && l.hasAccepted.Load() {
		l.hasAdded.Store(true)
	}
	if l.learned.CheckServer(server) != nil {
		return nil
	}
	for _, name := range configuration.ListRemovedNames() {
		l.removedNames.Store(name, true)
	}
	return configuration
}

// checkServer follows each handshake but those of fetchConfiguration.
func (l *revocationLoader) checkServer(ctx context.Context, server pki.Identity) error {
	select {
	case <-l.surveyed:
	case <-ctx.Done():
		return ctx.Err()
	}
	l.hasAccepted.Store(true)
	if err := l.learned.CheckServer(server); err != nil {
		return err
	}
	// The view is the newest account, and lists a name that was added again.
	if _, wasRemoved := l.removedNames.Load(server.Name); wasRemoved && !l.members.GetView().HasProcess(server.Name) {
		return wire.NewError(wire.CodeRemoved, "%s was removed from the cluster", server.Name)
	}
	return nil
}

// checkConnection fails if the server was revoked after the handshake. It does not block, since clones share the goroutine that reads.
func (l *revocationLoader) checkConnection(conn *transport.Conn) error {
	return l.checkPeer(&conn.Peer)
}

func (l *revocationLoader) checkPeer(server *pki.Identity) error {
	if l.claimLoad() {
		go l.loadRevocations()
	}
	if !l.hasAdded.Load() {
		return nil
	}
	return cmp.Or(l.dialer.Credentials.CheckServer(*server), l.learned.CheckServer(*server))
}
