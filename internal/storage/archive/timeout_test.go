package archive

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// tricklingStore moves a byte each second, and then hangs like a mount, whatever its context says.
type tricklingStore struct {
	Store
	byteCount int
	resumed   chan struct{}
}

func (s tricklingStore) Read(ctx context.Context, _ string, _ int64, buffer []byte) (int, error) {
	for range min(s.byteCount, len(buffer)) {
		time.Sleep(time.Second)
		noteProgress(ctx)
	}
	if len(buffer) > s.byteCount {
		<-s.resumed
	}
	return len(buffer), nil
}

func TestTimeoutEndsAHungReadButNotASlowOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumed := make(chan struct{})
		defer close(resumed)
		store := timeoutStore{tricklingStore{byteCount: 10, resumed: resumed}, 3 * time.Second}
		_, err := store.Read(t.Context(), "key", 0, make([]byte, 10))
		require.NoError(t, err)
		startedAt := time.Now()
		_, err = store.Read(t.Context(), "key", 0, make([]byte, 11))
		require.ErrorContains(t, err, "has not answered for 3s")
		require.Equal(t, "duration", time.Since(startedAt), 13*time.Second)
	})
}

func TestVerifyOverlapsItsRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentCount = 4 * maxIdleConnections
		store := new(MemoryStore)
		f := newFixture(t, store)
		f.appendSegments(segmentCount, 1, 1)
		f.upload(new(Uploader))
		store.Intercept = func(string, string) error { time.Sleep(time.Millisecond); return nil }
		startedAt := time.Now()
		check, err := f.getArchivedLog().Verify(t.Context(), f.log, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, "numbers of segments and problems", []int{check.SegmentCount, len(check.Problems)}, []int{segmentCount, 0})
		if roundTripCount := time.Since(startedAt).Milliseconds(); roundTripCount > segmentCount/8 {
			t.Fatalf("Verify waited for %d round trips, expected at most %d", roundTripCount, segmentCount/8)
		}
	})
}
