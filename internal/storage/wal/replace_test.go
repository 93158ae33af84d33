package wal

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// The log of newLogWithTwoRanges has segments 0 to 3 and half of 4 detached, lacks 5, and has 6 to 10.
const (
	shortSegmentIndex = 4
	firstSegmentIndex = 6
	lastSegmentIndex  = 10
	detachedEndIndex  = shortSegmentIndex*batchesPerSegment + 2
)

var finishedSegmentIndexes = []int{0, 1, 2, 3, 4, 6, 7, 8, 9}

func newLogWithTwoRanges(t testing.TB) *testLog {
	t.Helper()
	memory := vfs.NewMemory(1)
	log := &testLog{openLog(t, memory), &history{}, memory}
	log.addSegments(lastSegmentIndex+1, batchesPerSegment-1, 1500)
	appendAndFlush(t, log.Log, log.getBytes(0, detachedEndIndex))
	require.NoError(t, log.Detach())
	log.firstIndex = firstSegmentIndex * batchesPerSegment
	appendAndFlush(t, log.Log, log.getBytes(log.firstIndex, len(log.batches)))
	require.NoError(t, log.RecordSaved(log.getEnd()))
	maintainUntilIdle(t, log.Log)
	return log
}

func (l *testLog) getSegmentPath(index int) string {
	view := l.getSnapshot()
	_, owner := view.findStored(l.getPoint(index * batchesPerSegment).Position)
	return l.getPath(owner.segment)
}

var segmentFaults = map[string]func(log *testLog, path string) error{
	"flipped bit": func(log *testLog, path string) error { return log.memory.FlipBit(path, 8*500) },
	"short file": func(log *testLog, path string) error {
		return updateFile(log.memory, path, func(file vfs.File) error { return file.Truncate(500) })
	},
	"missing file": func(log *testLog, path string) error {
		return errors.Join(log.memory.Remove(path), log.memory.SyncDirectory(log.directory))
	},
}

// listIntactSegments returns the indexes of the segments whose start ListIntactRanges covers, and checks their bytes.
func (l *testLog) listIntactSegments(t require.Test) (indexes []int) {
	t.Helper()
	for _, intact := range l.ListIntactRanges(noLimit) {
		fromIndex, toIndex := l.countBatchesBefore(intact.First.Position), l.countBatchesBefore(intact.End.Position)
		actual, err := readRange(l.Log, intact.First.Position, intact.End.Position)
		require.NoError(t, err)
		require.Equal(t, "an intact range has its bytes", bytes.Equal(actual, l.getBytes(fromIndex, toIndex)), true)
		for index := fromIndex; index < toIndex; index += batchesPerSegment {
			indexes = append(indexes, index/batchesPerSegment)
		}
	}
	return indexes
}

func listWithout(indexes []int, removed ...int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return slices.Contains(removed, index) })
}

func TestDamageSurvivesARestartUntilItsSegmentIsReplaced(t *testing.T) {
	t.Parallel()
	for name, fault := range segmentFaults {
		for _, index := range finishedSegmentIndexes {
			log := newLogWithTwoRanges(t)
			t := labeledTest{t, fmt.Sprintf("%s in segment %d", name, index)}
			require.NoError(t, fault(log, log.getSegmentPath(index)))
			scrubWholeLog(t, log.Log)
			for range 3 {
				require.Equal(t, "intact segments", log.listIntactSegments(t), listWithout(finishedSegmentIndexes, index))
				log.crashAndOpen(t)
				require.NoError(t, log.StoreScrubState())
			}
			require.NoError(t, log.adoptSegments(index == shortSegmentIndex, index))
			for range 2 {
				require.Equal(t, "intact segments", log.listIntactSegments(t), finishedSegmentIndexes)
				requireContent(t, log.Log, log.history)
				log.crashAndOpen(t)
				require.NoError(t, log.RecheckDamage())
			}
		}
	}
}

func TestMissingOrShortDetachedFileIsFoundAtOpen(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"missing file", "short file"} {
		for index := range shortSegmentIndex + 1 {
			log := newLogWithTwoRanges(t)
			t := labeledTest{t, fmt.Sprintf("%s in segment %d", name, index)}
			require.NoError(t, segmentFaults[name](log, log.getSegmentPath(index)))
			log.crashAndOpen(t)
			require.Equal(t, "intact segments", log.listIntactSegments(t), listWithout(finishedSegmentIndexes, index))
			_, _, found := log.GetDamage()
			require.Equal(t, "damage from First on", found, false)
		}
	}
}

func (l *testLog) damageRandomSegments(t require.Test, random *rand.Rand) {
	faultNames := []string{"flipped bit", "short file", "missing file", "missing file"}
	for _, index := range finishedSegmentIndexes {
		if random.IntN(2) == 0 {
			require.NoError(t, segmentFaults[faultNames[random.IntN(len(faultNames))]](l, l.getSegmentPath(index)))
		}
	}
}

// Several neighbors may be missing, and their replacements may arrive in any order and grouping.
func TestAdoptionRestoresAnyDamageWhereverItCrashes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		log, random := newLogWithTwoRanges(t), rand.New(rand.NewPCG(seed, 0))
		t := labeledTest{t, fmt.Sprintf("seed %d", seed)}
		log.damageRandomSegments(t, random)
		log.crashAndOpen(t)
		for roundCount := 0; ; roundCount++ {
			scrubWholeLog(t, log.Log)
			before := log.listIntactSegments(t)
			if len(before) == lastSegmentIndex && len(log.ListDetached()) == 0 {
				break
			} else if roundCount == 1000 {
				t.Fatalf("only segments %v are intact after 1000 adoptions", before)
			}
			indexes := []int{random.IntN(lastSegmentIndex)}
			for indexes[len(indexes)-1] > 0 && random.IntN(2) == 0 {
				indexes = append(indexes, indexes[len(indexes)-1]-1)
			}
			imports, err := importSegments(log.Log, log.history, indexes...)
			require.NoError(t, err)
			remainingCount := random.IntN(60)
			log.memory.SetFault(func(vfs.Operation, string) error {
				if remainingCount--; remainingCount < 0 {
					return fs.ErrClosed
				}
				return nil
			})
			err = log.Adopt(imports, true)
			log.memory.SetFault(nil)
			if err == nil {
				before = append(before, indexes...)
			} else if remainingCount >= 0 {
				t.Fatalf("Adopt of segments %v: %v", indexes, err)
			}
			if remainingCount < 0 || random.IntN(3) == 0 {
				log.crashAndOpen(t)
				scrubWholeLog(t, log.Log)
			}
			if lost := listWithout(before, log.listIntactSegments(t)...); len(lost) > 0 {
				t.Fatalf("segments %v are not intact after the adoption of %v, which returned %v", lost, indexes, err)
			}
		}
		maintainUntilIdle(t, log.Log)
		log.firstIndex = 0
		appendAndFlush(t, log.Log, log.addRecords(10))
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestReplacementMustFitItsNeighbors(t *testing.T) {
	t.Parallel()
	for _, index := range []int{2, 7} {
		log := newLogWithTwoRanges(t)
		require.NoError(t, log.memory.FlipBit(log.getSegmentPath(index), 8*500))
		scrubWholeLog(t, log.Log)
		forged := log.clone()
		forged.batches = forged.batches[:index*batchesPerSegment]
		forged.addSegments(1, batchesPerSegment-1, 1500)
		imports, err := importSegments(log.Log, forged, index)
		require.NoError(t, err)
		require.ErrorIs(t, log.Adopt(imports, true), ErrDiscontinuous)
		require.Equal(t, "intact segments", log.listIntactSegments(t), listWithout(finishedSegmentIndexes, index))
	}
}

// A peer's detached range may end inside a segment.
func TestStartOfASegmentDoesNotReplaceAllOfIt(t *testing.T) {
	t.Parallel()
	for _, index := range []int{2, 7} {
		log := newLogWithTwoRanges(t)
		require.NoError(t, log.memory.FlipBit(log.getSegmentPath(index), 8*int64(len(log.getBytes(index*batchesPerSegment, index*batchesPerSegment+2))+100)))
		scrubWholeLog(t, log.Log)
		partial, err := log.StartImport(log.getPoint((index-1)*batchesPerSegment).Position, nil)
		require.NoError(t, err)
		require.NoError(t, partial.Write(log.getBytes(index*batchesPerSegment, index*batchesPerSegment+2)))
		_, err = partial.Finish()
		require.NoError(t, err)
		require.ErrorIs(t, log.Adopt([]*Import{partial}, true), ErrDiscontinuous)
		require.NoError(t, log.adoptSegments(false, index))
		requireContent(t, log.Log, log.history)
	}
}

func TestLastSegmentIsNotReplaced(t *testing.T) {
	t.Parallel()
	log := newLogWithTwoRanges(t)
	log.flipBit(t, lastSegmentIndex*batchesPerSegment+1, 100)
	scrubWholeLog(t, log.Log)
	require.ErrorIs(t, log.adoptSegments(true, lastSegmentIndex), ErrDiscontinuous)
	log.repairAll(t)
}

// A repair writes whole blocks through the doublewrite file, with any other damage in them.
func TestRecoveryWritesNoDamageIntoAReplacedSegment(t *testing.T) {
	t.Parallel()
	log := newLogWithTwoRanges(t)
	const checkpointIndex = 7 * batchesPerSegment
	log.flipBit(t, checkpointIndex, 20)
	log.flipBit(t, checkpointIndex+2, 20)
	scrubWholeLog(t, log.Log)
	require.NoError(t, log.Repair(log.batches[checkpointIndex].Bytes))
	require.NoError(t, log.adoptSegments(false, 7))
	log.crashAndOpen(t)
	scrubWholeLog(t, log.Log)
	requireContent(t, log.Log, log.history)
}

func TestDamageStaysKnownWhenItsRangeJoinsTheLog(t *testing.T) {
	t.Parallel()
	log := newLogWithTwoRanges(t)
	require.NoError(t, log.memory.FlipBit(log.getSegmentPath(1), 8*500))
	scrubWholeLog(t, log.Log)
	require.NoError(t, log.adoptSegments(false, 5, 4))
	log.firstIndex = 0
	log.requireDamage(t, batchesPerSegment+1, batchesPerSegment+2)
	log.repairAll(t)
}

func TestDigestAndSeekTimeCoverDetachedRanges(t *testing.T) {
	t.Parallel()
	log := newLogWithTwoRanges(t)
	digest, err := log.Digest(0, log.getPoint(detachedEndIndex).Position)
	require.NoError(t, err)
	require.Equal(t, "digest", digest, log.batches[detachedEndIndex-1].Checksum)
	for index, batch := range log.batches {
		offset, err := log.SeekTime(batch.UnixNano)
		if batch.RecordCount > 0 && index >= detachedEndIndex && index < log.firstIndex {
			require.ErrorIs(t, err, ErrReleased)
		} else if batch.RecordCount > 0 {
			require.NoError(t, err)
			require.Equal(t, "result of SeekTime", offset, batch.Start.Offset)
		}
	}
	log.Release(log.getPoint(batchesPerSegment).Position)
	_, err = log.SeekTime(log.batches[1].UnixNano)
	require.ErrorIs(t, err, ErrReleased)
	starts, gaps := log.ListAllSegments()
	require.Equal(t, "gaps", gaps, []ids.Range{{First: log.getPoint(detachedEndIndex), End: log.getPoint(log.firstIndex)}})
	require.Equal(t, "first segment", starts[0], log.getPoint(batchesPerSegment))
}

func TestMissingFileOfTheSavedPointIsFoundAtOpen(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 2)
	appendAndFlush(t, log.Log, log.addSegments(1, batchesPerSegment-1, 100))
	require.NoError(t, segmentFaults["missing file"](log, log.getSegmentPath(1)))
	log.crashAndOpen(t)
	log.requireDamage(t, batchesPerSegment, 2*batchesPerSegment)
	log.repairAll(t)
}
