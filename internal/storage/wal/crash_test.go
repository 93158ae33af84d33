package wal

import (
	"bytes"
	"flag"
	"fmt"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

var crashSeedCount = flag.Int("crash-seeds", 6, "outcomes to draw for a crash at each file system call")

// workload runs every kind of write, and tracks what a crash may leave.
type workload struct {
	testLog
	// required is the end of the log that must survive.
	required ids.Position
	// releaseLimit is the highest position to which First may have moved.
	releaseLimit ids.Position
	// quarantined must be in the log or in a quarantine.
	quarantined []record.Batch
	// beforeSync, if set, runs once, inside the call that syncs next.
	beforeSync func()
	// second, if set, is another log of the same store.
	second *workload
}

func (w *workload) write(batches []byte) error {
	if err := w.Append(batches); err != nil {
		return err
	}
	err := w.Flush()
	if err == nil {
		w.required = w.getEnd().Position
	}
	return err
}

// cut removes the last batchCount batches. Until that returns, a crash may keep them.
func (w *workload) cut(batchCount int, isQuarantine bool) (err error) {
	index := max(len(w.batches)-batchCount, w.firstIndex)
	to := w.getPoint(index)
	if w.required = to.Position; index == w.firstIndex {
		w.required = 0
	}
	if isQuarantine {
		w.quarantined = append(w.quarantined, w.batches[index:]...)
		_, err = w.Quarantine(to, "diverged")
	} else {
		err = w.Truncate(to)
	}
	if err == nil {
		w.batches = w.batches[:index:index]
	}
	return err
}

func (w *workload) releaseAll() error {
	w.Release(noLimit)
	w.releaseLimit = w.GetState().First.Position
	w.firstIndex = w.countBatchesBefore(w.releaseLimit)
	return w.maintain()
}

func (w *workload) maintain() (err error) {
	for more := true; more && err == nil; {
		more, err = w.Maintain()
	}
	return err
}

// cutAndRestore removes three batches and appends the first of them again, to
// which the other two would chain if they had not been erased.
func (w *workload) cutAndRestore() error {
	first := w.batches[len(w.batches)-3]
	if err := w.cut(3, false); err != nil {
		return err
	}
	w.batches = append(w.batches, first)
	return w.write(first.Bytes)
}

// reseed empties the log and restarts it at positions that it has held before.
func (w *workload) reseed() error {
	if err := w.cut(len(w.batches), false); err != nil {
		return err
	}
	w.batches, w.firstIndex = nil, 0
	return w.write(w.addSegments(2, 2, 700))
}

// scripts are the sequences of steps that every crash test runs.
var scripts = map[string]func(*workload) []func() error{
	"flushes": (*workload).listFlushSteps, "journal": (*workload).listJournalSteps, "write-behind": (*workload).listWriteBehindSteps,
	"two logs": (*workload).listTwoLogSteps, "shared pages": (*workload).listSharedPageSteps,
}

func (w *workload) listFlushSteps() []func() error {
	recordSaved := func() error { return w.RecordSaved(w.getEnd()) }
	addRecords := func() error { return w.write(append(w.addRecords(900), w.addRecords(5000)...)) }
	addSegments := func() error { return w.write(w.addSegments(2, 4, 700)) }
	return []func() error{
		addSegments, w.maintain, recordSaved, addRecords, addRecords, w.cutAndRestore,
		func() error { return w.write(w.addTermStart()) },
		addSegments, recordSaved, w.releaseAll, addSegments, addRecords, recordSaved,
		func() error { return w.cut(1, false) },
		addSegments, recordSaved,
		func() error { return w.cut(12, false) },
		addSegments, w.maintain,
		func() error { return w.cut(7, true) },
		addSegments, w.releaseAll, recordSaved, w.reseed, w.maintain, recordSaved,
		func() error { return w.cut(len(w.batches), true) },
	}
}

// recoverAndCheck opens a disk image, and returns the history that it holds.
func (w *workload) recoverAndCheck(t require.Test, image *vfs.Memory) (*Log, *history) {
	log := openLog(t, image)
	if w.second != nil && w.second.Log != nil {
		w.second.checkRecovered(t, image, openSecondLog(t, log))
	}
	return log, w.checkRecovered(t, image, log)
}

func (w *workload) checkRecovered(t require.Test, image *vfs.Memory, log *Log) *history {
	state, recovered := log.GetState(), w.clone()
	if state.End.Position < w.required || state.First.Position > w.releaseLimit {
		t.Fatalf("recovered %+v, expected at least positions %d to %d", state, w.releaseLimit, w.required)
	}
	require.Equal(t, "Durable", state.Durable, state.End)
	recovered.firstIndex = w.countBatchesBefore(state.First.Position)
	recovered.batches = recovered.batches[:w.countBatchesBefore(state.End.Position)]
	requireContent(t, log, recovered)
	if saved := log.GetSaved(); saved.Position > state.End.Position {
		t.Fatalf("the manifest %+v is after the end %+v", saved, state.End)
	}
	w.checkQuarantined(t, image, log.getQuarantinePath(""), recovered)
	return recovered
}

func (w *workload) checkQuarantined(t require.Test, image *vfs.Memory, root string, recovered *history) {
	kept := map[record.Checksum]bool{}
	for _, batch := range recovered.batches {
		kept[batch.Checksum] = true
	}
	names, _ := image.List(root)
	for _, name := range names {
		// A crash may leave an empty directory, which Inspect refuses.
		_, _ = Inspect(image, filepath.Join(root, name), func(batch record.Batch) error {
			kept[batch.Checksum] = true
			return nil
		})
	}
	for _, batch := range w.quarantined {
		if !kept[batch.Checksum] {
			t.Fatalf("the batch at %+v is neither in the log nor in a quarantine", batch.Start)
		}
	}
}

// checkContinuation checks that recovery left a durable log with nothing stale
// after it, by appending the very batch that was lost and crashing again.
func (w *workload) checkContinuation(t require.Test, image *vfs.Memory, log *Log, recovered *history) {
	if count := len(recovered.batches); count < len(w.batches) {
		maintainUntilIdle(t, log)
		recovered.batches = w.batches[:count+1]
		appendAndFlush(t, log, w.batches[count].Bytes)
	}
	image.Crash()
	requireContent(t, openLog(t, image), recovered)
}

// labeledTest says in a failure which of many cases failed.
type labeledTest struct {
	*testing.T
	label string
}

func (f labeledTest) Fatalf(format string, arguments ...any) {
	f.Helper()
	f.T.Fatalf(f.label+": "+format, arguments...)
}

// runWorkload calls fault before every file system call of a script.
func runWorkload(t *testing.T, script string, fault func(w *workload, callIndex int, t require.Test) error) (w *workload, callCount int, err error) {
	w = &workload{testLog: testLog{history: &history{}, memory: vfs.NewMemory(0)}}
	w.memory.SetFault(func(operation vfs.Operation, path string) error {
		if run := w.beforeSync; run != nil && operation == vfs.OperationSync {
			w.beforeSync = nil
			run()
		}
		callCount++
		return fault(w, callCount-1, labeledTest{t, fmt.Sprintf("call %d, %s %s", callCount-1, operation, path)})
	})
	defer w.memory.SetFault(nil)
	w.Log, err = Open(newTestOptions(w.memory))
	for _, step := range scripts[script](w) {
		if err == nil {
			err = step()
		}
	}
	return w, callCount, err
}

func forEachScript(t *testing.T, run func(t *testing.T, script string)) {
	for script := range scripts {
		t.Run(script, func(t *testing.T) {
			if testing.Short() {
				t.Skip("short mode is for the race detector, and a script runs on one goroutine")
			}
			t.Parallel()
			run(t, script)
		})
	}
}

// checkEveryCall runs every script, and check before each of its file system calls.
func checkEveryCall(t *testing.T, check func(w *workload, callIndex int, t require.Test)) {
	forEachScript(t, func(t *testing.T, script string) {
		_, callCount, err := runWorkload(t, script, func(w *workload, callIndex int, t require.Test) error {
			check(w, callIndex, t)
			return nil
		})
		require.NoError(t, err)
		t.Logf("checked each of %d calls", callCount)
	})
}

func TestCrashAtEveryCall(t *testing.T) {
	t.Parallel()
	checkEveryCall(t, func(w *workload, callIndex int, t require.Test) {
		for seed := range *crashSeedCount {
			image := w.memory.Clone(uint64(seed<<16 + callIndex))
			if seed > 0 { // Seed 0 is the death of the process alone.
				image.Crash()
			}
			log, recovered := w.recoverAndCheck(t, image)
			w.checkContinuation(t, image, log, recovered)
		}
	})
}

func TestInspectAgreesWithRecoveryAfterEveryCrash(t *testing.T) {
	t.Parallel()
	checkEveryCall(t, func(w *workload, callIndex int, t require.Test) {
		if w.required == 0 {
			return // There may be no directory.
		}
		image := w.memory.Clone(uint64(callIndex))
		image.Crash()
		report, batches := inspectReadOnly(t, image, testDirectory)
		log, recovered := w.recoverAndCheck(t, image)
		require.Equal(t, "end", report.End, log.GetState().End)
		require.Equal(t, "damage", report.Damage, []Range{})
		require.Equal(t, "Inspect visits the log", bytes.Equal(batches, recovered.getBytes(recovered.firstIndex, len(recovered.batches))), true)
	})
}

func TestCrashAtEveryCallOfRecovery(t *testing.T) {
	t.Parallel()
	checkEveryCall(t, func(w *workload, callIndex int, t require.Test) {
		image, seed := w.memory.Clone(uint64(callIndex)), uint64(callIndex)<<16
		image.Crash()
		image.SetFault(func(operation vfs.Operation, _ string) error {
			if seed++; operation == vfs.OperationSync || operation == vfs.OperationSyncDirectory {
				second := image.Clone(seed)
				second.Crash()
				w.recoverAndCheck(t, second)
			}
			return nil
		})
		openLog(t, image)
	})
}

// After a failed sync, the page cache still shows what the device never received.
// Unless the error is final, the log goes on, and what it then calls durable must be.
func TestErrorAtEveryCall(t *testing.T) {
	t.Parallel()
	forEachScript(t, func(t *testing.T, script string) {
		for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
			for failingIndex, callCount := 0, 1; failingIndex < callCount; failingIndex++ {
				var w *workload
				w, callCount, _ = runWorkload(t, script, func(_ *workload, callIndex int, _ require.Test) error {
					if callIndex == failingIndex {
						return injected
					}
					return nil
				})
				if callCount > failingIndex {
					callCount = failingIndex + 2
				}
				t := labeledTest{t, fmt.Sprintf("%v at call %d", injected, failingIndex)}
				w.checkAfterError(t, uint64(failingIndex))
				if w.Log != nil && w.failure == nil && len(w.segments) > 0 {
					require.NoError(t, w.commit(w.addRecords(100)))
					w.checkAfterError(t, uint64(failingIndex))
				}
			}
		}
	})
}

func (w *workload) checkAfterError(t require.Test, seed uint64) {
	image := w.memory.Clone(seed)
	_, recovered := w.recoverAndCheck(t, image)
	image.Crash()
	requireContent(t, openLog(t, image), recovered)
}

func TestFailedSyncIsNeverRetried(t *testing.T) {
	t.Parallel()
	for _, injected := range []error{syscall.EIO, syscall.ENOSPC} {
		log := newTestLog(t, 1, 1, 100)
		durable := log.GetState().Durable
		log.memory.SetFault(failOperation(vfs.OperationSync, injected))
		require.NoError(t, log.Append(log.addRecords(100)))
		require.ErrorIs(t, log.Flush(), injected)
		log.memory.SetFault(nil)
		require.ErrorIs(t, log.Flush(), injected)
		require.ErrorIs(t, log.Append(log.addRecords(100)), injected)
		require.Equal(t, "Durable", log.GetState().Durable, durable)
	}
}

func failOperation(failing vfs.Operation, err error) vfs.Fault {
	return func(operation vfs.Operation, _ string) error {
		if operation == failing {
			return err
		}
		return nil
	}
}

// With many terms a copy of the manifest spans several sectors, and can tear.
func TestCrashWhileStoringALongManifest(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 1)
	previous := log.getEnd()
	for range 2 * maxManifestTerms {
		appendAndFlush(t, log.Log, log.addTermStart())
	}
	log.memory.SetFault(func(vfs.Operation, string) error {
		for seed := range uint64(30) {
			image := log.memory.Clone(seed)
			image.Crash()
			if saved := openLog(t, image).GetSaved(); saved != previous && saved != log.getEnd() {
				t.Fatalf("the manifest is %+v, expected %+v or %+v", saved, previous, log.getEnd())
			}
		}
		return nil
	})
	require.NoError(t, log.RecordSaved(log.getEnd()))
}

func TestReleaseDuringMaintainLeavesNoGap(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		log := newSavedLog(t, 6)
		log.Release(log.getPoint(4).Position)
		log.memory.SetFault(func(vfs.Operation, string) error {
			log.Release(noLimit)
			return nil
		})
		_, err := log.Maintain()
		require.NoError(t, err)
		log.memory, log.firstIndex = log.memory.Clone(seed), 4
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}
