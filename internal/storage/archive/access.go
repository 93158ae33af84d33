package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Access is what a host lends to the disk requests of a replica that use the archive.
type Access struct {
	// Lifetime ends the requests in progress.
	Lifetime  context.Context //nolint:containedctx // A disk request has no context of its own.
	OpenStore func(url string) (Store, error)
	// Source is the replica's log, read at the archive's share of the disk.
	Source Source
	// ReadClock is for Task.ReadClock, and GenerateID for a new Identity.
	ReadClock  func() time.Time
	GenerateID func() string
	// Budget bounds the memory of the host's reads of the archive. It may be nil.
	Budget *semaphore.Weighted
}

// Open returns the archive of configuration. fingerprint is that of Reopen. A new identity is created only
// until the cluster has agreed on one. After that, a store without it is another machine's directory, or an unmounted volume.
// isNewest says that the node knows of no later configuration, and its commit set answers.
func (a *Access) Open(configuration *topology.Configuration, fingerprint string, isNewest bool) (*Archive, error) {
	store, err := a.OpenStore(configuration.Policy.Archive.URL)
	if err != nil {
		return nil, err
	}
	agreed := &configuration.Archive
	identity := Identity{ID: agreed.ID, Cluster: configuration.Cluster, Ancestors: agreed.Ancestors, FormerAncestors: agreed.FormerAncestors}
	if agreed.ID != "" {
		return Reopen(a.Lifetime, store, identity, fingerprint)
	}
	if count := len(agreed.Ancestors); count > 0 {
		parent := agreed.Ancestors[count-1].Cluster
		if entries, err := store.List(a.Lifetime, string(parent), "", 1); err != nil {
			return nil, err
		} else if len(entries) == 0 {
			return nil, fmt.Errorf("%w: it has no object of cluster %s, from which this one was restored", ErrWrongStore, parent)
		}
	}
	err = CheckUnused(a.Lifetime, store, configuration.Cluster)
	if isNewest && errors.Is(err, ErrWrongStore) { // The operator has chosen that store, unless an override has replaced this primary.
		err = checkNoLaterTerm(a.Lifetime, store, configuration)
	}
	if err != nil {
		return nil, err
	}
	identity.ID = topology.ArchiveID(a.GenerateID())
	return Create(a.Lifetime, store, identity)
}

// checkNoLaterTerm fails if the store has a term history or a segment of a later term than that of configuration.
func checkNoLaterTerm(ctx context.Context, store Store, configuration *topology.Configuration) error {
	log := (&Archive{Identity: Identity{Cluster: configuration.Cluster}, store: store}).GetLog(ids.DefaultLog, nil)
	newest, err := log.findNewestBranch(ctx)
	if err != nil {
		return err
	}
	lastTerm := newest.lastTerm
	for segment, err := range log.listObjects(ctx, configuration.Cluster, 0) { // The term histories may be lost too.
		if err != nil {
			return err
		}
		lastTerm = max(lastTerm, segment.Term)
	}
	if lastTerm > configuration.Term {
		return fmt.Errorf("%w: %s is missing, and it has objects of term %d, which follows this node's term %d",
			ErrWrongStore, getIdentityKey(configuration.Cluster), lastTerm, configuration.Term)
	}
	return nil
}
