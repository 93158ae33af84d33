package archive

import (
	"context"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

func newResponseError(status int, code string) error {
	return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: &http.Response{StatusCode: status}}, Err: &smithy.GenericAPIError{Code: code}}
}

func TestObjectWithAReadErrorIsNamedAndStoredAgain(t *testing.T) {
	for _, fault := range []error{newResponseError(http.StatusInternalServerError, "InternalError"), errInterrupted, syscall.EUCLEAN} {
		f, store, uploader := newArchivedFixture(t)
		f.release(4)
		segments := f.listSegments()
		store.Intercept = func(operation, key string) error {
			if operation == "read" && (key == segments[0].Key || key == segments[3].Key) {
				return fault
			}
			return nil
		}
		check, err := f.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, "problem count", len(check.Problems), 2)
		f.audit(uploader)
		requireOffsets(t, "refused log", uploader.GetExtent().Refused, 0, 2)
		require.NoError(t, readAll(t, f.getArchivedLog(), 2, 12))
	}
}

func TestThrottlingAndTheEndOfAnOutageAreNoDamage(t *testing.T) {
	for code, failureCount := range map[string]int{"SlowDown": 100, "ServiceUnavailable": 1} {
		f, store, _ := newArchivedFixture(t)
		store.Intercept = func(_, key string) error {
			if strings.HasSuffix(key, ".log") && failureCount > 0 {
				failureCount--
				return newResponseError(http.StatusServiceUnavailable, code)
			}
			return nil
		}
		require.Equal(t, code+": whether the object is at fault", isUnreadable(readAll(t, f.getArchivedLog(), 0, 1)), false)
	}
}

// hungObjectStore never answers a read of key.
type hungObjectStore struct {
	Store
	key string
}

func (s hungObjectStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if key == s.key {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	defer noteProgress(ctx)
	return s.Store.Read(ctx, key, offset, buffer)
}

func TestObjectWhoseReadsHangIsNamedAndStoredAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store, uploader := newArchivedFixture(t)
		f.archive.store = hungObjectStore{store, f.listSegments()[3].Key}
		check, err := f.getArchivedLog().Verify(t.Context(), nil, 0, func() bool { return false })
		require.NoError(t, err)
		require.Equal(t, "problem count", len(check.Problems), 1)
		f.audit(uploader)
		require.NoError(t, readAll(t, f.getArchivedLog(), 0, 12))
	})
}

// slowObjectStore delays each read of key.
type slowObjectStore struct {
	Store
	key   string
	delay time.Duration
}

func (s slowObjectStore) Read(ctx context.Context, key string, offset int64, buffer []byte) (int, error) {
	if key == s.key {
		select {
		case <-ctx.Done():
			return 0, ctx.Err()
		case <-time.After(s.delay):
		}
	}
	return s.Store.Read(ctx, key, offset, buffer)
}

func TestHungObjectIsReportedAlthoughItsReaderGivesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store, _ := newArchivedFixture(t)
		segment, suspects := f.listSegments()[3], make(chan ids.Range, 8)
		f.archive.store, f.archive.Suspects, f.archive.Stalls = hungObjectStore{store, segment.Key}, suspects, new(Stalls)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err := f.archive.verifySegment(ctx, &segment)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(2*objectTimeout - time.Second)
		require.Equal(t, "stalled log during the diagnosis", f.archive.Stalls.ListRanges(), ids.RangeSet{segment.GetRange()})
		time.Sleep(2 * time.Second)
		require.Equal(t, "counts of stalled ranges and suspects", []int{len(f.archive.Stalls.ListRanges()), len(suspects)}, []int{0, 1})
		require.Equal(t, "suspect", <-suspects, segment.GetRange())
	})
}

func TestSlowObjectIsNoSuspect(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store, _ := newArchivedFixture(t)
		segment, suspects := f.listSegments()[3], make(chan ids.Range, 8)
		f.archive.store, f.archive.Suspects, f.archive.Stalls = slowObjectStore{store, segment.Key, 5 * time.Second}, suspects, new(Stalls)
		_, err := f.archive.verifySegment(t.Context(), &segment)
		require.NoError(t, err)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		_, err = f.archive.verifySegment(ctx, &segment)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		time.Sleep(time.Minute)
		require.Equal(t, "counts of stalled ranges and suspects", []int{len(f.archive.Stalls.ListRanges()), len(suspects)}, []int{0, 0})
	})
}

func TestSlowObjectIsServed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, store, _ := newArchivedFixture(t)
		segment := f.listSegments()[3]
		readWithDelay := func(delay time.Duration) error {
			f.archive.store = slowObjectStore{store, segment.Key, delay}
			return readAll(t, f.getArchivedLog(), segment.Start.Offset, segment.End.Offset)
		}
		require.NoError(t, readWithDelay(14*time.Second))
		knownbug.ExpectFailure(t, "A store that needs 15 s for a byte serves no read", "has not answered for 15s", readWithDelay(16*time.Second))
	})
}
