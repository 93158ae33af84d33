package archive

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConcurrentPasses bounds the memory of a host's uploads to one store: a pass buffers one part of each of its segments.
	maxConcurrentPasses = 8
	// maxConcurrentChecks bounds the requests with which the logs of a host open one store after a start or an outage.
	maxConcurrentChecks = 16
)

// StorePool gives all logs of a host one client and one set of Slots for each URL. It is safe for concurrent use.
type StorePool struct {
	options StoreOptions
	keys    *keyring

	mutex    sync.Mutex
	s3Stores map[string]*s3Store
	slots    map[string]*Slots
}

// Slots bound the work in progress for one store. The logs get them in the order of their requests.
type Slots struct {
	passes, checks *semaphore.Weighted
	progress       atomic.Uint64
}

// slotsKey holds, in a context, the Slots whose progress noteProgress advances.
type slotsKey struct{}

// GetProgress returns a number that grows while the store answers any uploader.
func (s *Slots) GetProgress() uint64 { return s.progress.Load() }

// NewStorePool returns a pool whose stores have options.
func NewStorePool(options StoreOptions) *StorePool {
	return &StorePool{options: options, keys: &keyring{settingsPath: options.SettingsPath}, s3Stores: map[string]*s3Store{}, slots: map[string]*Slots{}}
}

// Open reads the settings each time, and gives new keys to every user of the store. Another endpoint or
// directory may be another store, so that reaches only the caller, which must check its identity.
func (p *StorePool) Open(url string) (Store, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if shared := p.s3Stores[url]; shared != nil {
		settings, err := loadSettings(p.options.SettingsPath)
		if err != nil {
			return nil, err
		} else if settings.Endpoint == shared.endpoint && settings.Region == shared.region {
			shared.setCredentials(settings)
			return encryptingStore{shared, p.keys}, nil
		}
	}
	store, err := openPlainStore(url, p.options)
	if err != nil {
		return nil, err
	}
	if opened, isS3 := store.(*s3Store); isS3 {
		p.s3Stores[url] = opened
	}
	return encryptingStore{store, p.keys}, nil
}

// GetSlots returns those of the store at url.
func (p *StorePool) GetSlots(url string) *Slots {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slots[url] == nil {
		p.slots[url] = &Slots{passes: semaphore.NewWeighted(maxConcurrentPasses), checks: semaphore.NewWeighted(maxConcurrentChecks)}
	}
	return p.slots[url]
}

func runInSlot(ctx context.Context, slots *semaphore.Weighted, work func() error) error {
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	return work()
}
