package wal

import (
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// countingFS is vfs.OS. Each counted call is about one system call.
type countingFS struct {
	vfs.FS
	callCount, syncCount, writtenBytes atomic.Int64
}

type countingFile struct {
	vfs.File
	fs *countingFS
}

func (c *countingFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	c.callCount.Add(2) // With its Close.
	file, err := c.FS.Open(path, mode)
	if err != nil {
		return nil, err
	}
	return countingFile{file, c}, nil
}

func (c *countingFS) SyncDirectory(directory string) error {
	c.callCount.Add(3)
	c.syncCount.Add(1)
	return c.FS.SyncDirectory(directory)
}

func (f countingFile) Sync() error {
	f.fs.callCount.Add(1)
	f.fs.syncCount.Add(1)
	return f.File.Sync()
}

func (f countingFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.callCount.Add(1)
	f.fs.writtenBytes.Add(int64(len(data)))
	return f.File.WriteAt(data, offset)
}

func (f countingFile) CheckPath(path string) error {
	f.fs.callCount.Add(1)
	return f.File.CheckPath(path)
}

// startCounting returns the function that reports the costs since this call, for each of count units.
func (c *countingFS) startCounting(b *testing.B) (report func(count int, unit string)) {
	readCounters := func() []int64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return []int64{c.syncCount.Load(), c.callCount.Load(), c.writtenBytes.Load(), (usage.Utime.Nano() + usage.Stime.Nano()) / 1000}
	}
	before := readCounters()
	return func(count int, unit string) {
		for index, after := range readCounters() {
			b.ReportMetric(float64(after-before[index])/float64(count), []string{"syncs/", "calls/", "written-B/", "cpu-µs/"}[index]+unit)
		}
	}
}

func createBenchmarkLogs(b *testing.B, options Options, logCount int) (store *Store, logs []*benchmarkLog) {
	store, err := OpenStore(options)
	require.NoError(b, err)
	logIDs := make([]ids.LogID, logCount)
	for index := range logIDs {
		logIDs[index] = ids.LogID(index + 1)
	}
	created, logErrors := store.OpenLogs(logIDs)
	logs = make([]*benchmarkLog, logCount)
	store.RunForEach(logCount, func(index int) {
		if logErrors[index] != nil {
			b.Error(logErrors[index])
			return
		}
		logs[index] = &benchmarkLog{Log: created[index], b: b}
		logs[index].appendBatch(record.KindCheckpoint, record.HeaderSize+1)
		logs[index].flush()
	})
	return store, logs
}

// commitRound appends appendCount records to logs that zipf selects, and makes them durable together.
func commitRound(b *testing.B, logs []*benchmarkLog, zipf *rand.Zipf, appendCount int) {
	const segmentBytes = 1 << 20
	var written []*testLog
	for range appendCount {
		l := logs[zipf.Uint64()]
		state := l.GetState()
		if state.End == state.Durable {
			written = append(written, &testLog{Log: l.Log})
		}
		if state.End.Position-state.LastCheckpoint.Position >= segmentBytes {
			l.appendBatch(record.KindCheckpoint, record.HeaderSize+1)
			l.Release(state.End.Position - min(state.End.Position, 2*segmentBytes))
		}
		l.appendBatch(record.KindRecords, 1024)
	}
	require.NoError(b, journalTogether(written...))
}

// storeIfDue does what a replica does in a tick, age after its last store. It reports whether the segments now have all log.
func (l *benchmarkLog) storeIfDue(age, storeInterval time.Duration) bool {
	state := l.GetState()
	hasFinishedSegment := state.Stored.Position <= state.LastCheckpoint.Position && age >= 200*time.Millisecond
	if state.Stored != state.Durable && (age >= storeInterval || hasFinishedSegment || l.IsJournalSpaceNeeded()) {
		l.flush()
	}
	return l.GetState().Stored == state.Durable
}

// BenchmarkManyActiveLogs is one node of the estate: 50,000 appends of 1 KiB in each simulated second, which has 1,000 journal writes.
// It runs on one goroutine, so the costs count and the time does not. Use -benchtime 500000x.
func BenchmarkManyActiveLogs(b *testing.B) {
	const logCount, roundAppendCount, tickRounds = 500, 50, 50
	for name, storeInterval := range map[string]time.Duration{"periodic stores": 200 * time.Millisecond, "lazy stores": 10 * time.Second} {
		b.Run(name, func(b *testing.B) {
			counting, zipf := &countingFS{FS: vfs.OS}, rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.2, 1, logCount-1)
			options := Options{FS: counting, Directory: b.TempDir(), JournalBytes: maxJournalGrowth * DefaultJournalBytes}
			store, logs := createBenchmarkLogs(b, options, logCount)
			defer store.Close()
			createJournal(b, logs[0].Log)
			store.journal.size = DefaultJournalBytes // The ring has thus grown to its limit.
			storedAt, report := make([]time.Duration, logCount), counting.startCounting(b)
			for round := range (b.N + roundAppendCount - 1) / roundAppendCount {
				commitRound(b, logs, zipf, roundAppendCount)
				now := time.Duration(round) * time.Millisecond
				for index := round % tickRounds; index < logCount; index += tickRounds {
					if logs[index].storeIfDue(now-storedAt[index], storeInterval) {
						storedAt[index] = now
					}
					if storeInterval < time.Second && round%1000 < tickRounds { // With lazy stores, the journal has the saved point.
						require.NoError(b, logs[index].RecordSaved(ids.UnboundedPoint))
					}
				}
				if round%100 == 0 {
					maintainUntilIdle(b, logs[0].Log)
				}
			}
			report(b.N, "append")
		})
	}
}

// BenchmarkManyIdleLogs creates the replicas of one node of the estate, and then opens them.
func BenchmarkManyIdleLogs(b *testing.B) {
	const logCount = 1250
	for b.Loop() {
		counting := &countingFS{FS: vfs.OS}
		options := Options{FS: counting, Directory: b.TempDir(), RunTasks: RunConcurrently}
		startedAt, report := time.Now(), counting.startCounting(b)
		store, logs := createBenchmarkLogs(b, options, logCount)
		createJournal(b, logs[0].Log)
		store.RunForEach(logCount, func(index int) {
			if err := logs[index].RecordSaved(logs[index].GetState().End); err != nil {
				b.Error(err)
			}
		})
		report(logCount, "creation")
		b.ReportMetric(time.Since(startedAt).Seconds(), "creation-s")
		require.NoError(b, store.Close())

		startedAt, report = time.Now(), counting.startCounting(b)
		store, err := OpenStore(options)
		require.NoError(b, err)
		report(logCount, "opening")
		b.ReportMetric(time.Since(startedAt).Seconds(), "opening-s")
		require.NoError(b, store.Close())
	}
}
