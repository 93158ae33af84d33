package archive

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"time"
)

// MemoryStore is a Store for tests and the simulator. Its zero value is empty.
type MemoryStore struct {
	// Intercept, if set, precedes each operation: "commit", "read", "list" or "delete". An error fails it.
	Intercept func(operation, key string) error
	// ReadClock, if set, gives the StoredAt of new objects.
	ReadClock func() time.Time

	mutex   sync.Mutex
	objects map[string]memoryObject
}

type memoryObject struct {
	content  []byte
	storedAt time.Time
	isCold   bool
}

type memoryUpload struct {
	bytes.Buffer
	store *MemoryStore
	key   string
}

// begin locks the store, unless it returns an error.
func (s *MemoryStore) begin(operation, key string) error {
	if s.Intercept != nil {
		if err := s.Intercept(operation, key); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	return nil
}

// Create implements Store.
func (s *MemoryStore) Create(_ context.Context, key string) Upload {
	return &memoryUpload{store: s, key: key}
}

func (u *memoryUpload) Flush() error { return nil }

func (u *memoryUpload) Abort() {}

func (u *memoryUpload) Commit() error {
	s := u.store
	if err := s.begin("commit", u.key); err != nil {
		return err
	}
	defer s.mutex.Unlock()
	if _, exists := s.objects[u.key]; exists {
		return fmt.Errorf("%w: %s", ErrExists, u.key)
	}
	created := memoryObject{content: u.Bytes()}
	if s.ReadClock != nil {
		created.storedAt = s.ReadClock()
	}
	if s.objects == nil {
		s.objects = map[string]memoryObject{}
	}
	s.objects[u.key] = created
	return nil
}

// HasOtherWriter implements Store. No commit is repeated.
func (s *MemoryStore) HasOtherWriter(context.Context, string) bool { return true }

// Read implements Store.
func (s *MemoryStore) Read(_ context.Context, key string, offset int64, buffer []byte) (int, error) {
	if err := s.begin("read", key); err != nil {
		return 0, err
	}
	defer s.mutex.Unlock()
	found, exists := s.objects[key]
	if !exists {
		return 0, fmt.Errorf("%s is %w", key, ErrNotFound)
	}
	if found.isCold {
		return 0, fmt.Errorf("%s is %w", key, ErrCold)
	}
	return copy(buffer, found.content[min(offset, int64(len(found.content))):]), nil
}

// List implements Store.
func (s *MemoryStore) List(ctx context.Context, directory, after string, limit int) (entries []Entry, err error) {
	if err := s.begin("list", directory); err != nil {
		return nil, err
	}
	defer s.mutex.Unlock()
	noteProgress(ctx)
	for _, key := range slices.Sorted(maps.Keys(s.objects)) {
		if key > after && strings.HasPrefix(key, strings.TrimPrefix(directory+"/", "/")) && len(entries) < limit {
			entries = append(entries, Entry{Key: key, ByteCount: int64(len(s.objects[key].content)), StoredAt: s.objects[key].storedAt})
		}
	}
	return entries, nil
}

// ListDirectories implements Store.
func (s *MemoryStore) ListDirectories(ctx context.Context, directory string) (names []string, err error) {
	entries, err := s.List(ctx, directory, "", math.MaxInt)
	for _, entry := range entries {
		if name, _, isNested := strings.Cut(strings.TrimPrefix(entry.Key, directory+"/"), "/"); isNested {
			names = append(names, name)
		}
	}
	return slices.Compact(names), err
}

// Delete implements Store.
func (s *MemoryStore) Delete(_ context.Context, key string) error {
	if err := s.begin("delete", key); err != nil {
		return err
	}
	defer s.mutex.Unlock()
	delete(s.objects, key)
	return nil
}

// AbortUploads implements Store.
func (*MemoryStore) AbortUploads(context.Context, string, time.Time) error { return nil }

// ReadTime implements Store.
func (s *MemoryStore) ReadTime(context.Context) (time.Time, error) {
	if s.ReadClock == nil {
		return time.Time{}, nil
	}
	return s.ReadClock(), nil
}

// GetFingerprint implements Store.
func (*MemoryStore) GetFingerprint() string { return "memory" }
