package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// newSharingLogs returns count logs of one store, ids.DefaultLog first. They have the same batches.
func newSharingLogs(t testing.TB, count int) []*testLog {
	t.Helper()
	logs := []*testLog{newJournaledLog(t, 0)}
	for first := logs[0]; len(logs) < count; {
		created, err := first.store.CreateLog(ids.LogID(len(logs)))
		require.NoError(t, err)
		log := &testLog{created, logs[len(logs)-1].fork(), first.memory}
		appendAndFlush(t, created, log.getBytes(0, len(log.batches)))
		logs = append(logs, log)
	}
	maintainUntilIdle(t, logs[0].Log)
	return logs
}

// journalTogether makes the log of each durable with as few writes as the ring allows.
func journalTogether(logs ...*testLog) error {
	var writes []*JournalWrite
	for _, log := range logs {
		write := log.StartJournalWrite()
		if write == nil {
			return errNotJournaled
		}
		writes = append(writes, write)
	}
	return executeWrites(writes)
}

func executeWrites(writes []*JournalWrite) (err error) {
	for len(writes) > 0 && err == nil {
		count := 1
		for count < len(writes) && writes[0].Includes(writes[count]) {
			count++
		}
		writes[0].Seal()
		result := writes[0].WriteAndSync()
		for _, write := range writes[:count] {
			err = cmp.Or(err, write.Finish(result))
		}
		writes = writes[count:]
	}
	return err
}

func appendAndJournalTogether(t require.Test, recordBytes int, logs ...*testLog) {
	t.Helper()
	for _, log := range logs {
		require.NoError(t, log.Append(log.addRecords(recordBytes)))
	}
	require.NoError(t, journalTogether(logs...))
}

// recoverLogs opens image, and returns the logs on it with copies of their histories.
func recoverLogs(t require.Test, image *vfs.Memory, logs []*testLog) (recovered []*testLog) {
	t.Helper()
	store := openLog(t, image).store
	for _, log := range logs {
		require.Equal(t, "whether the log is open", store.logsByID[log.id] != nil, true)
		recovered = append(recovered, &testLog{store.logsByID[log.id], log.clone(), image})
	}
	return recovered
}

func crashAndRecoverLogs(t require.Test, logs []*testLog) []*testLog {
	t.Helper()
	logs[0].memory.Crash()
	return recoverLogs(t, logs[0].memory, logs)
}

func requireContents(t require.Test, logs []*testLog) {
	t.Helper()
	for _, log := range logs {
		requireContent(t, log.Log, log.history)
	}
}

// listSharedPageSteps wraps around the ring with shared pages and marks, and stores each log only when the ring needs that.
func (w *workload) listSharedPageSteps() []func() error {
	steps := w.listTwoLogSteps()[:4]
	second := w.second
	journalBoth := func() error { return second.requireEnd(w.requireEnd(journalTogether(&w.testLog, &second.testLog))) }
	storeIfNeeded := func() (err error) {
		for _, log := range []*workload{w, second} {
			if err == nil && log.IsJournalSpaceNeeded() {
				err = log.Flush()
			}
		}
		return err
	}
	for index := range 12 {
		steps = append(steps, func() error {
			second.SetJournalSaved(second.getEnd())
			if err := w.Append(w.addRecords(300)); err != nil || index%3 == 2 { // Then second writes only its mark.
				return err
			}
			return second.Append(second.addSegments(1, 1, 300))
		}, journalBoth, storeIfNeeded)
	}
	return append(steps, func() error { return second.cut(2, false) }, w.restart)
}

func TestQuietLogsShareAPage(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 8)
	calls := countCalls(logs[0].memory, func() { appendAndJournalTogether(t, 200, logs...) })
	require.Equal(t, "calls", calls, map[vfs.Operation]int{vfs.OperationWrite: 1, vfs.OperationSync: 1})
	require.Equal(t, "bytes of the ring", logs[0].store.journal.usedBytes.Load(), pageBytes)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestEntryMayEndAnywhereNearTheEndOfAPage(t *testing.T) {
	t.Parallel()
	const payloadBytes = pageBytes - pageHeaderBytes
	for firstBytes := payloadBytes - pageHeaderBytes; firstBytes <= payloadBytes+2; firstBytes++ {
		for _, secondBytes := range []int{0, 1, payloadBytes, payloadBytes + 1, 2 * pageBytes} {
			var pages pageBuffer
			var expected, actual [2][]byte
			for log, byteCount := range []int{firstBytes, secondBytes} {
				expected[log] = slices.Repeat([]byte{byte(log + 1)}, byteCount)
				end := computeEntriesEnd(pages.length, byteCount)
				fill := func(destination []byte, position ids.Position) bool {
					return copy(destination, expected[log][position:]) == len(destination)
				}
				pages.addEntry(ids.LogID(log), &journalEntry{generation: 1}, byteCount, fill)
				require.Equal(t, "length", pages.length, end)
			}
			memory := vfs.NewMemory(0)
			require.NoError(t, vfs.WriteFileAtomic(memory, "/pages", pages.seal(pageBytes)))
			image, err := readPages(memory, "/pages")
			require.NoError(t, err)
			for log := range expected {
				actual[log] = new(selectContent(image.entries[ids.LogID(log)], journalFence{})).readContiguous(0)
				require.Equal(t, "whether the content is equal", slices.Equal(actual[log], expected[log]), true)
			}
			require.Equal(t, "whether the second log has an entry", len(image.entries[1]) > 0, true)
		}
	}
}

// The page before the damaged one has no entry of these logs.
func TestDamagedSharedPageIsATornTailOfEachOfItsLogs(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 4)
	appendAndJournalTogether(t, 100, logs...)
	appendAndJournalTogether(t, 100, logs[0])
	appendAndJournalTogether(t, 1500, logs[1], logs[2])
	require.NoError(t, logs[0].memory.FlipBit(logs[0].store.journal.path, 8*(2*pageBytes+pageHeaderBytes+200)))
	logs = crashAndRecoverLogs(t, logs)
	for _, log := range logs[1:3] {
		log.batches = log.batches[:len(log.batches)-1]
		require.Equal(t, "number of torn tails", len(log.ListTornTails()), 1)
	}
	require.Equal(t, "number of torn tails of another log", len(logs[3].ListTornTails()), 0)
	requireContents(t, logs)
}

func TestMarkWithoutLogMakesALostSharedPageDamage(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 3)
	appendAndJournalTogether(t, 100, logs[0])
	appendAndJournalTogether(t, 100, logs[1], logs[2])
	require.NoError(t, errors.Join(journalTogether(logs[1], logs[2]), logs[0].memory.MarkUnreadable(logs[0].store.journal.path, pageBytes)))
	for range 2 {
		logs = crashAndRecoverLogs(t, logs)
		for _, log := range logs[1:] {
			require.Equal(t, "End", log.GetState().End, log.getEnd())
			log.requireDamage(t, 2, 3)
		}
	}
	require.NoError(t, logs[1].Repair(logs[1].batches[2].Bytes))
	requireContent(t, logs[1].Log, logs[1].history)
}

func TestGapAmongSeveralJournaledSegmentsIsDamage(t *testing.T) {
	t.Parallel()
	const segmentCount = 5
	for first := range segmentCount {
		for end := first + 1; end <= min(first+2, segmentCount); end++ {
			t, log := labeledTest{t, fmt.Sprintf("pages %d to %d", first, end)}, newJournaledLog(t, 0)
			for range segmentCount {
				appendAndJournal(t, log.Log, log.addSegments(1, 1, 100))
			}
			require.NoError(t, journalTogether(log))
			for page := first; page < end; page++ {
				require.NoError(t, log.memory.MarkUnreadable(log.store.journal.path, int64(page)*pageBytes))
			}
			for range 2 {
				log.crashAndOpen(t)
				scrubWholeLog(t, log.Log)
				require.Equal(t, "End", log.GetState().End, log.getEnd())
				damage := Range{log.damage[0].From, log.damage[len(log.damage)-1].To}
				require.Equal(t, "damage", damage, Range{log.getPoint(2 + 2*first).Position, log.getPoint(2 + 2*end).Position})
			}
			log.repairAll(t)
			require.Equal(t, "number of segments", len(log.ListSegments()), 1+segmentCount)
		}
	}
}

func TestSavedPointInTheJournalSurvivesUnlessItIsTruncated(t *testing.T) {
	t.Parallel()
	for _, keptCount := range []int{5, 3} {
		log := newJournaledLog(t, 3)
		log.SetJournalSaved(ids.UnboundedPoint)
		require.NoError(t, errors.Join(journalTogether(log), log.Truncate(log.getPoint(keptCount)), log.Flush()))
		log.batches = log.batches[:keptCount]
		if keptCount < 5 {
			for range 2 {
				appendAndJournal(t, log.Log, log.addRecords(3000))
			}
		}
		log.crashAndOpen(t)
		require.Equal(t, "saved point", log.GetSaved(), log.getPoint(keptCount))
	}
}

func TestRingIsNeverFullIfLogsAreStoredWhenItNeedsTheSpace(t *testing.T) {
	t.Parallel()
	logs, storeCount := newSharingLogs(t, 4), 0
	appendAndJournalTogether(t, 100, logs...)
	for range 10 * testJournalBytes / pageBytes {
		appendAndJournalTogether(t, 100, logs[0], logs[1])
		for _, log := range logs {
			if log.IsJournalSpaceNeeded() {
				storeCount++
				require.NoError(t, log.Flush())
			}
		}
	}
	if storeCount > 2*10*2+2 {
		t.Fatalf("%d stores in 10 rounds of the ring, expected at most two for each round and busy log, and one for each other", storeCount)
	}
	requireContents(t, crashAndRecoverLogs(t, logs))
}

// A page that a deleted log shared remains the only copy of the other log's entry.
func TestDeletedLogFreesNoSharedPageAndDoesNotReturn(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 3)
	appendAndJournalTogether(t, 100, logs[1], logs[2])
	deleted := logs[1]
	require.NoError(t, deleted.store.DeleteLog(deleted.id))
	require.Equal(t, "write count", logs[0].countJournalWrites(t), testJournalBytes/pageBytes-1)
	var err error
	deleted.Log, err = deleted.store.CreateLog(deleted.id)
	require.NoError(t, err)
	deleted.batches = deleted.batches[:2] // The old entry would chain to these.
	appendAndFlush(t, deleted.Log, deleted.getBytes(0, 2))
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestFailedLogKeepsItsSegmentsInASharedPageAndStopsNoOther(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, int(secondLogID)+1)
	failed, memory := logs[secondLogID], logs[0].memory
	for range 3 {
		require.NoError(t, failed.Append(failed.addCheckpoint()))
		appendAndJournalTogether(t, 100, logs[0], failed)
	}
	memory.SetFault(failSecondLog)
	require.ErrorIs(t, failed.Flush(), syscall.EIO)
	require.NoError(t, logs[0].Flush())
	failed.store.CloseLogs([]ids.LogID{secondLogID})
	logs[0].requireFreeRing(t)
	memory.SetFault(nil)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestSharedPagesOutlastAFullVolume(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 3)
	for range 3 {
		appendAndJournalTogether(t, 2000, logs...)
	}
	memory := logs[0].memory
	memory.SetCopyOnWrite()
	memory.SetCapacity(0)
	for range 2 {
		logs = crashAndRecoverLogs(t, logs)
		requireContents(t, logs)
		require.ErrorIs(t, logs[1].Flush(), ErrNoSpace)
	}
	memory.SetCapacity(vfs.DefaultMemoryCapacity)
	require.NoError(t, errors.Join(logs[0].Flush(), logs[1].Flush()))
	maintainUntilIdle(t, logs[0].Log)
	require.Equal(t, "journal writes while the last log is unstored", logs[0].countJournalWrites(t), 0)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

// outgrowRing wraps around the ring, and leaves it with live pages at both ends.
func outgrowRing(t require.Test, logs []*testLog) {
	t.Helper()
	for range 3 {
		appendAndJournalTogether(t, 3000, logs[0])
	}
	require.NoError(t, logs[0].Flush())
	for !logs[0].IsJournalSpaceNeeded() {
		appendAndJournalTogether(t, 1000, logs[:2]...)
	}
}

func TestRingOfManyLogsGrowsUpToItsLimit(t *testing.T) {
	t.Parallel()
	for logCount, expectedBytes := range map[int]int64{2: testJournalBytes, maxSmallStoreLogs + 1: maxJournalGrowth * testJournalBytes} {
		logs := newSharingLogs(t, logCount)
		for range 5 {
			outgrowRing(t, logs)
			maintainUntilIdle(t, logs[0].Log)
			appendAndJournalTogether(t, 100, logs[:2]...)
			requireContents(t, recoverLogs(t, logs[0].memory.Clone(0), logs))
			require.NoError(t, errors.Join(logs[0].Flush(), logs[1].Flush()))
		}
		require.Equal(t, "size of the ring", crashAndRecoverLogs(t, logs)[0].store.journal.ringBytes.Load(), expectedBytes)
	}
}

func TestCrashOrFullVolumeWhileTheRingGrowsLosesNothing(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, maxSmallStoreLogs+1)
	outgrowRing(t, logs)
	memory, ringBytes := logs[0].memory, &logs[0].store.journal.ringBytes
	memory.SetFault(failOperation(vfs.OperationWrite, syscall.ENOSPC))
	maintainUntilIdle(t, logs[0].Log)
	require.Equal(t, "size of the ring on a full volume", ringBytes.Load(), testJournalBytes)
	checkCrashAtEveryCall(t, memory, func() { maintainUntilIdle(t, logs[0].Log) }, func(t require.Test, image *vfs.Memory) {
		recovered := recoverLogs(t, image, logs[:2])
		appendAndJournalTogether(t, 100, recovered...)
		requireContents(t, crashAndRecoverLogs(t, recovered))
	})
	require.Equal(t, "size of the ring", ringBytes.Load(), 2*testJournalBytes)
}

func countSyncs(memory *vfs.Memory, run func()) int {
	calls := countCalls(memory, run)
	return calls[vfs.OperationSync] + calls[vfs.OperationSyncDirectory]
}

func TestIdleLogTakesFewSyncsAndItsScrubStateNone(t *testing.T) {
	t.Parallel()
	first := newJournaledLog(t, 0)
	openSecondLog(t, first.Log)
	var created *Log
	require.Equal(t, "syncs of a creation", countSyncs(first.memory, func() { created, _ = first.store.CreateLog(secondLogID + 1) }), 3)
	appendAndFlush(t, created, first.getBytes(0, 2))
	countScrubSyncs := func(log *Log) int {
		return countSyncs(first.memory, func() { require.NoError(t, log.StoreScrubState()) })
	}
	require.Equal(t, "syncs for the scrub of one segment", countScrubSyncs(created), 0)

	appendAndFlush(t, first.Log, first.addSegments(1, 1, 100))
	require.NoError(t, first.StoreScrubState())
	first.crashAndOpen(t)
	require.Equal(t, "syncs for the scrub after a start", countScrubSyncs(first.Log), 0)
}

func TestIdleLogAmongManyGivesBackItsDoublewriteFile(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, maxSmallStoreLogs+1)
	appendAndFlush(t, logs[1].Log, logs[1].addRecords(maxPatchBytes/2))
	require.NoError(t, logs[1].Suspend())
	content, err := vfs.ReadFile(logs[1].memory, logs[1].doublewrite.path)
	require.NoError(t, err)
	require.Equal(t, "size of the file", len(content), 2*blockSize)
	requireContents(t, crashAndRecoverLogs(t, logs))
}

// Deletions could not keep up with it, and the first logs have taken the spares that the store prepares.
func TestBusyLogAmongManyRecyclesItsShortSegments(t *testing.T) {
	t.Parallel()
	const segmentCount = 4 * maxFastSpareCount
	logs := newSharingLogs(t, 2*maxSpareOwnerCount)
	busy := logs[len(logs)-1]
	appendAndFlush(t, busy.Log, busy.addSegments(segmentCount+2, 1, 100))
	busy.Release(busy.getPoint(2 * segmentCount).Position)
	busy.firstIndex = 2 * segmentCount
	maintainUntilIdle(t, busy.Log)
	require.Equal(t, "spare count", len(busy.getSpace().spares), segmentCount)
	appendAndFlush(t, busy.Log, busy.addSegments(segmentCount, 1, 100))
	requireContents(t, crashAndRecoverLogs(t, logs))
}

func TestBusyLogAmongManyGetsHalfOfTheCache(t *testing.T) {
	t.Parallel()
	logs := newSharingLogs(t, 2*maxSmallStoreLogs)
	busy, cacheBytes := logs[1], logs[0].store.cacheBytes
	appendAndFlush(t, busy.Log, busy.addRecords(1<<20))
	maintainUntilIdle(t, busy.Log)
	if actual := busy.cache.capacity; actual < cacheBytes/2 || actual+ids.Position(len(logs)-1)*logs[2].cache.capacity > cacheBytes {
		t.Fatalf("the busy log has %d and another %d of %d bytes", actual, logs[2].cache.capacity, cacheBytes)
	}
}
