package archive

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// slowSource has only its newest segment in memory. While it reads another from disk, one more is written.
type slowSource struct {
	Source
	f             *fixture
	cachedFrom    ids.Position
	diskReadCount int
	duringRead    func()
}

func (s *slowSource) IsCached(position ids.Position) bool { return position >= s.cachedFrom }

func (s *slowSource) Read(buffer []byte, from, to ids.Position, maxBytes int) ([]byte, error) {
	if maxBytes > 0 && !s.IsCached(from) {
		s.diskReadCount++
		s.cachedFrom = s.f.log.GetState().LastCheckpoint.Position
		s.f.appendSegments(1, 2, 10)
		require.NoError(s.f.t, s.f.log.Flush())
		s.duringRead()
	}
	return s.Source.Read(buffer, from, to, maxBytes)
}

func TestBacklogShrinksAlthoughTheDiskOnlyMatchesTheWrites(t *testing.T) {
	const backlogCount = 20
	f, store, uploader := newArchivedFixture(t)
	f.appendSegments(backlogCount, 2, 10)
	require.NoError(t, f.log.Flush())
	source := &slowSource{Source: f.log, f: f, cachedFrom: f.log.GetState().LastCheckpoint.Position}
	makeTask := func() *Task {
		task := f.task
		task.Saved = f.log.GetState().End.Position
		return &task
	}
	source.duringRead = func() {
		if task := makeTask(); uploader.CanStage(source, task) {
			uploader.Stage(t.Context(), f.archive, source, task)
		}
	}
	for task := makeTask(); uploader.HasWork(source, task); task = makeTask() {
		require.NoError(t, uploader.Advance(t.Context(), f.archive, source, task))
		var listed inventory
		_, err := listed.refresh(t.Context(), f.getArchivedLog(), ids.Point{}, len(store.objects))
		require.NoError(t, err)
		require.Equal(t, "number of archived ranges", len(listed.listed), 1)
		if source.diskReadCount > 2*backlogCount {
			t.Fatalf("a backlog of %d segments remains after %d reads from disk", backlogCount, source.diskReadCount)
		}
	}
	f.requireRead(f.getArchivedLog(), 0, f.log.GetState().End.Offset)
	require.Equal(t, "number of staged segments", len(uploader.staging.segments), 0)
}

func TestOnlyABacklogBehindASlowStoreStopsStaging(t *testing.T) {
	for name, test := range map[string]struct {
		diskTime, storeTime time.Duration
		isCached, expected  bool
	}{
		"slow disk":  {diskTime: 2, storeTime: 1, expected: true},
		"slow store": {diskTime: 1, storeTime: 2},
		"no backlog": {diskTime: 1, storeTime: 2, isCached: true, expected: true},
	} {
		f, _, uploader := newArchivedFixture(t)
		f.appendSegments(2, 2, 10)
		require.NoError(t, f.log.Flush())
		source := &slowSource{Source: f.log, f: f, cachedFrom: f.log.GetState().LastCheckpoint.Position}
		source.duringRead = func() { f.task.Now = f.task.Now.Add(test.diskTime) }
		timed := uploader.staging.newTimedSource(source, &f.task)
		if f.task.Now = f.task.Now.Add(test.storeTime); test.isCached {
			source.cachedFrom = 0
		}
		_, err := timed.Read(nil, 0, indexInterval, indexInterval)
		require.NoError(t, err)
		f.task.Saved = f.log.GetState().End.Position
		require.Equal(t, name+": whether a segment can be staged", uploader.CanStage(source, &f.task), test.expected)
	}
}

func TestStopRemovesStagedFiles(t *testing.T) {
	store, uploader := openTestFileStore(t), new(Uploader)
	f := newFixture(t, store)
	f.upload(uploader)
	f.appendSegments(1, 2, 10)
	require.NoError(t, f.log.Flush())
	countFiles := func() int {
		entries, err := store.List(t.Context(), uploadDirectoryName, "", 10)
		require.NoError(t, err)
		return len(entries)
	}
	f.task.Saved = f.log.GetState().End.Position
	uploader.Stage(t.Context(), f.archive, f.log, &f.task)
	require.Equal(t, "numbers of staged files and of segments", []int{countFiles(), len(f.listSegments())}, []int{1, 0})
	uploader.Stop()
	for deadline := time.Now().Add(time.Minute); countFiles() > 0; time.Sleep(time.Millisecond) {
		require.Equal(t, "whether the file remains after a minute", time.Now().After(deadline), false)
	}
}
