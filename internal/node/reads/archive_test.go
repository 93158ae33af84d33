package reads

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// hangingStore, once isHanging is set, answers only the reads of the first segment that is requested.
type hangingStore struct {
	archive.MemoryStore
	isHanging bool
	firstKey  atomic.Pointer[string]
}

func (s *hangingStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if s.isHanging && strings.HasSuffix(key, ".log") && !s.firstKey.CompareAndSwap(nil, &key) && *s.firstKey.Load() != key {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return s.MemoryStore.Read(ctx, key, offset, buffer)
}

func TestStartedReadEndsIfTheArchiveHangs(t *testing.T) {
	n := startNode(t)
	n.saveRecord([]byte("a"))
	n.saveRecord([]byte("b"))
	n.moveToArchive()
	n.store.isHanging = true
	ctx, cancel := context.WithTimeout(t.Context(), 4*testTimeout)
	defer cancel()
	if err := n.Read(ctx, wire.ReadRequest{}, callbackSink(func(*wire.ReadData) {})); !errors.Is(err, &wire.Error{Code: wire.CodeUnavailable}) {
		t.Fatalf("the read ended with %v, expected unavailable", err)
	}
}
