package archive

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// HistorySource is a Source that also has its term history.
type HistorySource interface {
	Source
	GetTerms() record.TermHistory
}

// Access is what a host lends to the disk requests of a replica that use the archive.
type Access struct {
	// Lifetime ends the requests in progress.
	Lifetime  context.Context //nolint:containedctx // A disk request has no context of its own.
	OpenStore func(url string) (Store, error)
	// GetSlots, which may be nil, is StorePool.GetSlots.
	GetSlots func(url string) *Slots
	// Source is the replica's log, read at the archive's share of the disk.
	Source HistorySource
	// ReadClock is for Task.ReadClock, and GenerateID for a new Identity.
	ReadClock  func() time.Time
	GenerateID func() string
	// ReviewBackups may be nil.
	ReviewBackups BackupReviewer
	// Budget bounds the memory of the host's reads of the archive. It may be nil.
	Budget *semaphore.Weighted
}

// RunCheck runs work once few other logs of the host are checking the store at url.
func (a *Access) RunCheck(url string, work func() error) error {
	if a.GetSlots == nil {
		return work()
	}
	return runInSlot(a.Lifetime, a.GetSlots(url).checks, work)
}

// NewUploadContext returns a context whose requests count for the Slots.GetProgress of the store at url.
func (a *Access) NewUploadContext(url string) context.Context {
	if a.GetSlots == nil {
		return a.Lifetime
	}
	return context.WithValue(a.Lifetime, slotsKey{}, a.GetSlots(url))
}

// RunPass runs work once few other logs of the host are in an Uploader.Advance for the store at url.
// Until then, awaited holds the Slots of that store.
func (a *Access) RunPass(url string, awaited *atomic.Pointer[Slots], work func() error) error {
	if a.GetSlots == nil {
		return work()
	}
	slots := a.GetSlots(url)
	awaited.Store(slots)
	defer awaited.Store(nil)
	return runInSlot(a.Lifetime, slots.passes, func() error {
		awaited.Store(nil)
		return work()
	})
}

// Open returns the archive of configuration. fingerprint is that of Reopen. Until the configuration has an ID, the result
// has the one that the store proposes. After that, a store without it is another machine's directory, or an unmounted volume.
func (a *Access) Open(configuration *topology.Configuration, fingerprint string) (*Archive, error) {
	store, err := a.OpenStore(configuration.Policy.Archive.URL)
	if err == nil {
		err = CheckKey(store, configuration.Policy.Archive.KeyID)
	}
	if err != nil {
		return nil, err
	}
	agreed := &configuration.Archive
	identity := Identity{
		ID: agreed.ID, Cluster: configuration.Cluster, Log: configuration.Log, Epoch: configuration.Epoch,
		Ancestors: agreed.Ancestors, FormerAncestors: agreed.FormerAncestors,
	}
	if agreed.ID != "" {
		return Reopen(a.Lifetime, store, identity, fingerprint)
	}
	if count := len(agreed.Ancestors); count > 0 {
		parent := agreed.Ancestors[count-1].Cluster
		if isFound, err := hasObjects(a.Lifetime, store, getLogDirectory(parent, configuration.Log)); err != nil {
			return nil, err
		} else if !isFound {
			return nil, fmt.Errorf("%w: it has no object of cluster %s, from which this one was restored", ErrWrongStore, parent)
		}
	}
	if err := checkOwnership(a.Lifetime, store, configuration, a.Source); err != nil {
		return nil, err
	}
	identity.ID = topology.ArchiveID(a.GenerateID())
	return propose(a.Lifetime, store, identity)
}
