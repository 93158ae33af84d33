package wal

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// newSavedLog returns segments of four batches, each with a new term, with the
// manifest at the end.
func newSavedLog(t *testing.T, segmentCount int) *testLog {
	t.Helper()
	log := newTestLog(t, 0, 0, 0)
	for range segmentCount {
		appendAndFlush(t, log.Log, log.addSegments(1, 1, 600))
		appendAndFlush(t, log.Log, append(log.addTermStart(), log.addRecords(1500)...))
	}
	require.NoError(t, log.RecordSaved(log.getEnd()))
	return log
}

// flipBit damages a byte of the batch at index.
func (l *testLog) flipBit(t require.Test, index, byteIndex int) {
	t.Helper()
	l.emptyDoublewrite(t)
	view, position := l.getSnapshot(), l.batches[index].Start.Position
	owner := view.findExtent(position)
	require.NoError(t, l.memory.FlipBit(l.getPath(owner.segment), 8*(owner.getFileOffset(position)+int64(byteIndex))))
}

// requireDamage checks that the batches [fromIndex, toIndex) are the lowest
// damage and are not served.
func (l *testLog) requireDamage(t require.Test, fromIndex, toIndex int) {
	t.Helper()
	expected := Range{l.getPoint(fromIndex).Position, l.getPoint(toIndex).Position}
	from, to, _ := l.GetDamage()
	require.Equal(t, "damage", Range{from, to}, expected)
	_, err := l.Digest(l.GetState().First.Position, l.getEnd().Position)
	require.ErrorIs(t, err, ErrDamaged)
}

// repairAll repairs from the history, one batch at a time, and checks the
// result before and after a crash.
func (l *testLog) repairAll(t require.Test) {
	t.Helper()
	for from, _, found := l.GetDamage(); found; from, _, found = l.GetDamage() {
		require.NoError(t, l.Repair(l.batches[l.countBatchesBefore(from)].Bytes))
		if next, _, found := l.GetDamage(); found && next <= from {
			t.Fatalf("damage starts at %d after a repair at %d", next, from)
		}
	}
	requireContent(t, l.Log, l.history)
	appendAndFlush(t, l.Log, l.addRecords(10))
	l.crashAndOpen(t)
	scrubWholeLog(t, l.Log)
	requireContent(t, l.Log, l.history)
}

func TestDamageInEveryBatchIsReportedAndRepaired(t *testing.T) {
	t.Parallel()
	for _, segmentCount := range []int{1, 3} {
		for index := range 4 * segmentCount {
			for _, byteIndex := range []int{0, 4, 6, 8, 16, 24, 32, 48, 49, -1} {
				log := newSavedLog(t, segmentCount)
				t := labeledTest{t, fmt.Sprintf("%d segments, batch %d, byte %d", segmentCount, index, byteIndex)}
				log.flipBit(t, index, (byteIndex+log.batches[index].Length)%log.batches[index].Length)
				log.crashAndOpen(t)
				require.Equal(t, "state", log.GetState(), log.getState())

				_, err := log.Read(nil, log.getPoint(index).Position, noLimit, 1<<20)
				require.ErrorIs(t, err, ErrDamaged)
				log.requireDamage(t, index, index+1)
				for _, intact := range [][2]int{{0, index}, {index + 1, len(log.batches)}} {
					actual, err := readRange(log.Log, log.getPoint(intact[0]).Position, log.getPoint(intact[1]).Position)
					require.NoError(t, err)
					require.Equal(t, "intact batches", actual, log.getBytes(intact[0], intact[1]))
				}
				appendAndFlush(t, log.Log, log.addRecords(10))
				log.repairAll(t)
			}
		}
	}
}

func TestMissingSegmentsAreReportedAtOpenAndRepaired(t *testing.T) {
	t.Parallel()
	const segmentCount = 4
	for missingSet := 1; missingSet < 1<<segmentCount; missingSet++ {
		log := newSavedLog(t, segmentCount)
		t := labeledTest{t, fmt.Sprintf("missing segments %04b", missingSet)}
		lowestIndex := -1
		for index := segmentCount - 1; index >= 0; index-- {
			if missingSet&(1<<index) != 0 {
				require.NoError(t, log.memory.Remove(log.getPath(log.segments[index])))
				lowestIndex = index
			}
		}
		require.NoError(t, log.memory.SyncDirectory(log.directory))
		log.crashAndOpen(t)
		require.Equal(t, "state", log.GetState(), log.getState())
		from, _, found := log.GetDamage()
		require.Equal(t, "damage found", found, true)
		require.Equal(t, "start of the damage", from, log.getPoint(4*lowestIndex).Position)
		log.repairAll(t)
		require.Equal(t, "segment count", len(log.ListSegments()), segmentCount)
	}
}

func TestDamagedCheckpointAboveTheManifestKeepsLaterBatches(t *testing.T) {
	t.Parallel()
	for _, savedSegmentCount := range []int{0, 2} {
		log := newSavedLog(t, savedSegmentCount)
		index := len(log.batches)
		log.term += 2
		appendAndFlush(t, log.Log, log.addSegments(1, 3, 100))
		log.flipBit(t, index, record.HeaderSize)
		log.crashAndOpen(t)
		require.Equal(t, "End", log.GetState().End, log.getEnd())
		log.requireDamage(t, index, index+1)
		log.repairAll(t)
	}
}

func TestInvalidBatchAboveTheManifestEndsTheLog(t *testing.T) {
	t.Parallel()
	for _, add := range []func(*history) []byte{(*history).addCheckpoint, (*history).addTermStart} {
		log := newSavedLog(t, 2)
		expected := log.clone()
		appendAndFlush(t, log.Log, add(log.history))
		log.flipBit(t, len(log.batches)-1, 0)
		log.crashAndOpen(t)
		requireContent(t, log.Log, expected)
	}
}

func TestScrubFindsDamageThatTheCacheHides(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	appendAndFlush(t, log.Log, log.addRecords(100))
	for _, index := range []int{1, 2, 12} {
		log.flipBit(t, index, 20)
	}
	scrubWholeLog(t, log.Log)
	log.requireDamage(t, 1, 3)
	require.NoError(t, log.Repair(log.getBytes(0, 8)))
	log.requireDamage(t, 12, 13)
	log.repairAll(t)
}

func TestUnreadableSegmentIsDamage(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	log.memory.SetFault(failOperation(vfs.OperationOpen, syscall.EMFILE))
	_, err := log.Read(nil, 0, noLimit, 1<<20)
	require.ErrorIs(t, err, syscall.EMFILE)
	_, _, found := log.GetDamage()
	require.Equal(t, "damage found", found, false)

	log.memory.SetFault(failOperation(vfs.OperationRead, syscall.EIO))
	_, err = log.Read(nil, 0, noLimit, 1<<20)
	require.ErrorIs(t, err, ErrDamaged)
	log.memory.SetFault(nil)
	log.requireDamage(t, 0, 4)
	log.repairAll(t)
}

func TestRepairRefusesWrongBatches(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	log.flipBit(t, 1, 100)
	log.flipBit(t, 2, 0)
	scrubWholeLog(t, log.Log)
	reseal := func(index int, change func(*record.Header)) []byte {
		header := log.batches[index].Header
		change(&header)
		return record.Seal(log.getBytes(index, index+1), header).Bytes
	}
	corrupt := log.getBytes(1, 2)
	corrupt[100] ^= 1
	require.ErrorIs(t, log.Repair(corrupt), record.ErrCorrupt)
	require.ErrorIs(t, log.Repair(log.getBytes(2, 3)), ErrDiscontinuous)
	require.ErrorIs(t, log.Repair(reseal(1, func(header *record.Header) { header.Term++ })), ErrDiscontinuous)
	require.ErrorIs(t, log.Repair(reseal(1, func(header *record.Header) { header.PreviousChecksum++ })), ErrDiscontinuous)
	require.ErrorIs(t, log.Repair(append(log.getBytes(1, 2), reseal(2, func(header *record.Header) { header.UnixNano++ })...)), ErrDiscontinuous)
	log.requireDamage(t, 1, 3)
	log.repairAll(t)
}

func TestSeekPassesDamage(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	log.flipBit(t, 1, 100)
	_, err := log.Seek(0)
	require.ErrorIs(t, err, ErrDamaged)
	start, err := log.Seek(2)
	require.NoError(t, err)
	require.Equal(t, "result of Seek", start, log.getPoint(3))
}

func TestTruncateAndReleaseClearDamage(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	log.flipBit(t, 1, 100)
	log.flipBit(t, 7, 100)
	scrubWholeLog(t, log.Log)
	log.Release(log.getPoint(4).Position)
	log.requireDamage(t, 7, 8)
	require.NoError(t, log.Truncate(log.getPoint(7)))
	log.firstIndex, log.batches = 4, log.batches[:7]
	requireContent(t, log.Log, log.history)
}

func TestDamagedIndexIsRebuilt(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 10, 30_000)
	view := log.getSnapshot()
	log.flipBit(t, 10, log.batches[10].Length+20)
	requireContent(t, log.Log, log.history)
	for _, expected := range []bool{false, true} {
		stored, err := log.findIndex(view.getExtent(0))
		require.NoError(t, err)
		require.Equal(t, "index is stored", stored != nil, expected)
		scrubWholeLog(t, log.Log)
	}
}

func TestManifestSurvivesTheLossOfOneCopy(t *testing.T) {
	t.Parallel()
	for _, damagedCopies := range [][]int64{{0}, {1}, {0, 1}} {
		log := newSavedLog(t, 2)
		for _, copyIndex := range damagedCopies {
			require.NoError(t, log.memory.FlipBit(filepath.Join(log.directory, manifestName), 8*(copyIndex*blockSize+60)))
		}
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
		require.Equal(t, "manifest is kept", log.GetSaved() == log.getEnd(), len(damagedCopies) == 1)
	}
}

func TestOpenRefusesAnotherFormatVersion(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 1)
	path := log.getPath(log.segments[0])
	require.NoError(t, log.Close())
	require.NoError(t, log.memory.Rename(path, strings.Replace(path, ".v1.", ".v2.", 1)))
	_, err := Open(Options{FS: log.memory, Directory: testDirectory})
	if err == nil || !strings.Contains(err.Error(), "format version 1") {
		t.Fatalf("error is %v, expected one that names the format version", err)
	}
}

func TestScrubOnTheRealFileSystem(t *testing.T) {
	t.Parallel()
	log, err := Open(Options{Directory: t.TempDir()})
	require.NoError(t, err)
	defer log.Close()
	source := &history{}
	appendAndFlush(t, log, source.addSegments(2, 3, 5000))
	// A size that is not a multiple of the block size ends a direct read early.
	require.NoError(t, os.Truncate(log.getPath(log.segments[0]), int64(source.getPoint(3).Position+100)))
	scrubWholeLog(t, log)
	require.Equal(t, "damage", log.damage, []Range{{source.getPoint(3).Position, source.getPoint(4).Position}})
	require.NoError(t, log.Repair(source.getBytes(3, 4)))
	scrubWholeLog(t, log)
	requireContent(t, log, source)
}

func TestKnownDamageIsFoundAgainAfterARestart(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 4)
	log.flipBit(t, 5, 60)
	scrubWholeLog(t, log.Log)
	require.NoError(t, log.StoreScrubState())
	log.crashAndOpen(t)
	require.NoError(t, log.RecheckDamage())
	log.requireDamage(t, 5, 6)
	log.repairAll(t)
	require.NoError(t, log.RecheckDamage())
	_, _, found := log.GetDamage()
	require.Equal(t, "damage after the repair", found, false)
}

func TestFlushForgetsOnlyTheDamageThatItHasOverwritten(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isInLastBlock, isRestarted, isSegmentFinished bool }{
		"in the last block":                       {isInLastBlock: true},
		"in the last block of a finished segment": {isInLastBlock: true, isSegmentFinished: true},
		"in an earlier block of the last batch":   {},
		"in a block that a restart has read":      {isInLastBlock: true, isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			log := newSavedLog(t, 1)
			appendAndFlush(t, log.Log, log.addRecords(2*vfs.MinBlockSize))
			require.NoError(t, log.RecordSaved(log.getEnd()))
			index, byteIndex := len(log.batches)-1, 60
			if test.isInLastBlock {
				byteIndex = log.batches[index].Length - 1
			}
			if log.flipBit(t, index, byteIndex); test.isRestarted {
				log.crashAndOpen(t)
			}
			scrubWholeLog(t, log.Log)
			log.requireDamage(t, index, index+1)
			if test.isSegmentFinished {
				appendAndFlush(t, log.Log, log.addSegments(1, 1, 600))
			} else {
				appendAndFlush(t, log.Log, log.addRecords(10))
			}
			if !test.isInLastBlock || test.isRestarted {
				log.requireDamage(t, index, index+1)
				return
			}
			require.Equal(t, "damage", len(log.damage), 0)
			log.crashAndOpen(t)
			requireContent(t, log.Log, log.history)
		})
	}
}

func TestScrubCompletesAPassAcrossRestarts(t *testing.T) {
	t.Parallel()
	const segmentCount = 6
	log := newSavedLog(t, segmentCount)
	for range segmentCount {
		passComplete, err := log.Scrub(2 * blockSize)
		require.NoError(t, err)
		if passComplete {
			return
		}
		require.NoError(t, log.StoreScrubState())
		log.crashAndOpen(t)
	}
	t.Fatalf("no pass is complete after %d restarts", segmentCount)
}

func TestScrubCompletesAPassOfALogThatGrowsFaster(t *testing.T) {
	t.Parallel()
	const segmentCount = 3
	log := newSavedLog(t, segmentCount)
	for range 10 * segmentCount {
		passComplete, err := log.Scrub(1)
		require.NoError(t, err)
		if passComplete {
			return
		}
		appendAndFlush(t, log.Log, log.addSegments(2, 2, 600))
	}
	t.Fatalf("no pass is complete after %d steps", 10*segmentCount)
}

func TestScrubClearsDamageThatHasGone(t *testing.T) {
	for index := range 4 {
		log := newSavedLog(t, 2)
		log.flipBit(t, index, 30)
		scrubWholeLog(t, log.Log)
		log.requireDamage(t, index, index+1)

		log.flipBit(t, index, 30)
		scrubWholeLog(t, log.Log)
		if from, to, found := log.GetDamage(); found {
			t.Fatalf("batch %d verifies again, and positions %d to %d are still reported as damaged", index, from, to)
		}
	}
}

func TestScrubClearsASuspectedSegmentWhoseCheckpointWasRepaired(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 1)
	log.flipBit(t, 0, 36)
	scrubWholeLog(t, log.Log)
	log.crashAndOpen(t)
	require.NoError(t, log.Repair(log.batches[0].Bytes))
	end := log.getEnd()
	appendAndFlush(t, log.Log, log.addCheckpoint())
	scrubWholeLog(t, log.Log)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{End: end}})
}
