package archive

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

// newExpiringFixture has six segments, which are stored at storedAt and have times up to second 12.
func newExpiringFixture(t *testing.T, storedAt time.Time) (*fixture, *MemoryStore, *Uploader) {
	store, uploader := new(MemoryStore), new(Uploader)
	f := newFixture(t, store)
	f.task.Now, f.task.MaxAge, f.task.KeepFrom = storedAt, time.Hour, 1<<60
	store.ReadClock = func() time.Time { return f.task.Now }
	f.appendSegments(6, 2, 10)
	f.upload(uploader)
	f.task.Now = storedAt.Add(time.Hour)
	return f, store, uploader
}

func TestIdleLogExpires(t *testing.T) {
	f, _, uploader := newExpiringFixture(t, time.Unix(100, 0))
	f.audit(uploader)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 10, 12)
}

func TestSegmentsFromAClockThatWasAheadExpire(t *testing.T) {
	f, store, uploader := newExpiringFixture(t, time.Unix(0, 0).AddDate(0, 0, -30))
	key := f.listSegments()[1].Key
	store.objects[key] = memoryObject{content: store.objects[key].content, storedAt: time.Unix(0, 0)} // The store's clock was ahead too.
	f.appendSegments(1, 2, 10)
	f.audit(uploader)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 12, 14)
}

func TestFullStoreExpiresAndResumes(t *testing.T) {
	f, store, uploader := newExpiringFixture(t, time.Unix(100, 0))
	maxObjectCount := len(store.objects)
	store.Intercept = func(operation, _ string) error {
		if operation == "commit" && len(store.objects) >= maxObjectCount {
			return ErrFull
		}
		return nil
	}
	f.term++ // The history of the new term cannot be stored either.
	f.appendSegments(1, 2, 10)
	f.task.Now = f.task.Now.Add(time.Second)
	uploader = NewUploader(uploader.GetExtent())
	require.ErrorIs(t, f.advance(uploader), ErrFull)
	uploader = NewUploader(nil)
	f.upload(uploader)
	requireOffsets(t, "the archive", uploader.GetExtent().Ranges, 12, 14)
	requireOffsets(t, "missing log", uploader.GetExtent().Missing)
}
