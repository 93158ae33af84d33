package archive

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxFileCalls bounds the threads that reads of one directory keep while its mount hangs.
	maxFileCalls = 64
	// defaultFileTimeout is the StoreOptions.Timeout of a directory, if none is set.
	defaultFileTimeout = 30 * time.Second
)

// fileCallLimits maps a directory to its *semaphore.Weighted. A hung call outlives the Store that made it.
var fileCallLimits sync.Map

// directoryStore is a fileStore whose readers do not wait for a hung mount.
type directoryStore struct {
	Store
	directory *fileStore
}

func (s directoryStore) createRoot() error { return s.directory.createRoot() }

// limitedStore bounds the calls of Read and List that are in progress.
type limitedStore struct {
	Store
	calls *semaphore.Weighted
}

func limitFileCalls(store Store, directory string) limitedStore {
	calls, _ := fileCallLimits.LoadOrStore(directory, semaphore.NewWeighted(maxFileCalls))
	return limitedStore{store, calls.(*semaphore.Weighted)}
}

func (s limitedStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer s.calls.Release(1)
	return s.Store.Read(ctx, key, offset, buffer)
}

func (s limitedStore) List(ctx context.Context, directory, after string, limit int) ([]Entry, error) {
	if err := s.calls.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.calls.Release(1)
	return s.Store.List(ctx, directory, after, limit)
}

// WithProgress returns a context in which a Store calls observe whenever bytes have moved.
func WithProgress(ctx context.Context, observe func()) context.Context {
	return observeProgress(ctx, observe)
}
