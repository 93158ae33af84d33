package wal

import (
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

func TestAppendStoresNothingOnError(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 1)
	for name, change := range map[string]func(*record.Header){
		"position": func(header *record.Header) { header.Start.Position++ },
		"offset":   func(header *record.Header) { header.Start.Offset++ },
		"term":     func(header *record.Header) { header.Term-- },
		"chain":    func(header *record.Header) { header.PreviousChecksum++ },
	} {
		longer := log.clone()
		valid, invalid := longer.addCheckpoint(), longer.addRecords(10)
		header := longer.batches[len(longer.batches)-1].Header
		change(&header)
		t := labeledTest{t, name}
		require.ErrorIs(t, log.Append(append(valid, record.Seal(invalid, header).Bytes...)), ErrDiscontinuous)
		requireContent(t, log.Log, log.history)
	}
	require.ErrorIs(t, log.Append(log.clone().addRecords(10)[:60]), record.ErrTruncated)
}

func TestEmptyLogStartsAtAnyCheckpoint(t *testing.T) {
	t.Parallel()
	source, log := newSavedLog(t, 3), newTestLog(t, 0, 0, 0)
	require.Equal(t, "state", log.GetState(), State{})
	require.ErrorIs(t, log.Append(source.getBytes(5, 12)), ErrDiscontinuous)
	appendAndFlush(t, log.Log, source.getBytes(8, 12))
	source.firstIndex = 8
	log.crashAndOpen(t)
	requireContent(t, log.Log, source.history)
}

func TestInvalidArgumentsAreNotDamage(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	appendAndFlush(t, log.Log, log.addRecords(100))
	log.Release(log.getPoint(5).Position)
	log.firstIndex = 4
	onDisk, cached, end := log.getPoint(5), log.getPoint(12), log.getEnd()
	for span, expected := range map[Range]error{
		{0, noLimit}:                            ErrReleased,
		{end.Position + 1, noLimit}:             ErrOutOfRange,
		{onDisk.Position + 1, noLimit}:          ErrOutOfRange,
		{cached.Position + 1, noLimit}:          ErrOutOfRange,
		{onDisk.Position, onDisk.Position + 60}: ErrOutOfRange,
		{cached.Position, cached.Position + 60}: ErrOutOfRange,
		{end.Position, noLimit}:                 nil,
	} {
		actual, err := log.Read([]byte("prefix"), span.From, span.To, 1<<20)
		require.ErrorIs(t, err, expected)
		require.Equal(t, "buffer", string(actual), "prefix")
	}
	_, err := log.Seek(0)
	require.ErrorIs(t, err, ErrReleased)
	_, err = log.Seek(end.Offset + 1)
	require.ErrorIs(t, err, ErrOutOfRange)
	for _, point := range []ids.Point{{Position: onDisk.Position + 1}, {Position: cached.Position}, {Position: end.Position}, {Position: noLimit}} {
		require.ErrorIs(t, log.Truncate(point), ErrOutOfRange)
	}
	requireContent(t, log.Log, log.history)
}

func TestReadReturnsWholeBatchesUpToMaxBytes(t *testing.T) {
	t.Parallel()
	for _, recordBytes := range []int{10, 2000} { // From the cache, and from disk.
		log := newTestLog(t, 1, 4, recordBytes)
		length := log.batches[1].Length
		for maxBytes, batchCount := range map[int]int{0: 1, 2*length - 1: 1, 2 * length: 2, 1 << 30: 3} {
			actual, err := log.Read([]byte("prefix"), log.getPoint(1).Position, log.getPoint(4).Position, maxBytes)
			require.NoError(t, err)
			require.Equal(t, "batches", actual, append([]byte("prefix"), log.getBytes(1, 1+batchCount)...))
		}
	}
}

func TestPacedReadJoinsDirectReadsAtAnyAlignment(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 4, maxDirectReadBytes)
	for index := 1; index < 4; index++ {
		actual, err := log.ReadPaced(nil, log.getPoint(index).Position, noLimit, 0, record.MaxBatchBytes, fixedThrottle(100))
		require.NoError(t, err)
		require.Equal(t, "batch", actual, log.getBytes(index, index+1))
	}
}

func TestFindLimits(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 10) // Batch times are 1 to 9, and each segment has 4 records.
	for offset, index := range map[ids.Offset]int{0: 0, 3: 0, 4: 3, 7: 3, 8: 6, 100: 6} {
		require.Equal(t, "release limit", log.FindReleaseLimit(offset), log.getPoint(index).Position)
	}
	log.crashAndOpen(t)
	for cutoff, index := range map[int64]int{0: 0, 3: 0, 4: 3, 6: 3, 7: 6, 100: 6} {
		require.Equal(t, "age limit", log.FindAgeLimit(time.Unix(0, cutoff)), log.getPoint(index).Position)
	}
}

func TestLargestBatchOnTheRealFileSystem(t *testing.T) {
	t.Parallel()
	options, expected := Options{Directory: t.TempDir(), CacheBytes: 1 << 20}, &history{}
	log, err := Open(options)
	require.NoError(t, err)
	_, err = Open(options)
	require.ErrorIs(t, err, vfs.ErrLocked)
	appendAndFlush(t, log, expected.addSegments(1, 3, 100))
	appendAndFlush(t, log, expected.addRecords(record.MaxBatchBytes-100))
	appendAndFlush(t, log, expected.addSegments(1, 3, 100))
	require.NoError(t, log.Close())
	require.ErrorIs(t, log.Append(expected.clone().addRecords(1)), ErrClosed)
	_, err = log.Read(nil, 0, noLimit, 0)
	require.ErrorIs(t, err, ErrClosed)

	log, err = Open(options)
	require.NoError(t, err)
	requireContent(t, log, expected)
	require.NoError(t, log.Close())
}

func countCalls(memory *vfs.Memory, action func()) map[vfs.Operation]int {
	counts := map[vfs.Operation]int{}
	memory.SetFault(func(operation vfs.Operation, _ string) error {
		counts[operation]++
		return nil
	})
	defer memory.SetFault(nil)
	action()
	return counts
}

func TestOpenAndSeekDoNotDependOnTheLengthOfTheLog(t *testing.T) {
	t.Parallel()
	short, long := newTestLog(t, 3, 1, 10), newTestLog(t, 300, 1, 10)
	require.Equal(t, "calls of Open",
		countCalls(long.memory, func() { long.crashAndOpen(t) }), countCalls(short.memory, func() { short.crashAndOpen(t) }))

	log := newTestLog(t, 2, 400, 20_000)
	calls := countCalls(log.memory, func() {
		start, err := log.Seek(700)
		require.NoError(t, err)
		require.Equal(t, "result of Seek", start, log.getPoint(351))
	})
	if calls[vfs.OperationRead] > 3 {
		t.Fatalf("Seek made %d reads, expected at most 3", calls[vfs.OperationRead])
	}
}

func TestCacheIsBoundedOnceDurable(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 0, 0, 0)
	require.NoError(t, log.Append(log.addSegments(2, 10, chunkSize)))
	calls := countCalls(log.memory, func() { requireContent(t, log.Log, log.history) })
	require.Equal(t, "reads of unflushed log", calls[vfs.OperationRead], 0)
	require.NoError(t, log.Flush())
	if count := len(log.cache.chunks); count > 2 {
		t.Fatalf("the cache has %d chunks, expected at most 2", count)
	}
}

func TestExtendCacheAtMostTriplesIt(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 0, 0, 0)
	for _, test := range []struct{ extraBytes, expectedFactor ids.Position }{{log.cache.capacity, 2}, {1 << 40, 3}, {0, 1}} {
		log.ExtendCache(int64(test.extraBytes))
		appendAndFlush(t, log.Log, log.addSegments(1, 10, chunkSize))
		require.Equal(t, "cached bytes", log.cache.end-log.cache.start, test.expectedFactor*log.cache.capacity)
	}
}

func TestGetStateDoesNotAllocate(t *testing.T) {
	log := newSavedLog(t, 2)
	require.Equal(t, "allocation count", testing.AllocsPerRun(100, func() { log.GetState() }), 0)
}

// fixedThrottle grants that many bytes for each write.
type fixedThrottle int

func (f fixedThrottle) AcquireBytes(maxBytes int) int     { return min(maxBytes, int(f)) }
func (fixedThrottle) ObserveOperation(int, time.Duration) {}

func TestThrottleLimitsTheWritesOfAFlush(t *testing.T) {
	t.Parallel()
	// One write is to the doublewrite file.
	for throttle, expectedWriteCount := range map[Throttle]int{fixedThrottle(256 << 10): 22, fixedThrottle(256<<10 + 100): 22, nil: 4} {
		log := newTestLog(t, 1, 1, 10)
		require.NoError(t, log.Append(log.addRecords(5<<20)))
		calls := countCalls(log.memory, func() { require.NoError(t, log.FlushThrottled(throttle)) })
		require.Equal(t, "write count", calls[vfs.OperationWrite], expectedWriteCount)
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestIsInsideBatch(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	for _, batch := range log.batches {
		require.Equal(t, "at the start of a batch", log.IsInsideBatch(batch.Start.Position), false)
		require.Equal(t, "at its last byte", log.IsInsideBatch(batch.End().Position-1), true)
	}
}
