package wal

import (
	"bytes"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// batchesPerSegment counts the checkpoint too.
const batchesPerSegment = 4

// newLogWithGap returns a log of six segments, of which it has the first 1.5 detached and the last one.
func newLogWithGap(t testing.TB) *testLog {
	t.Helper()
	memory := vfs.NewMemory(1)
	log := &testLog{openLog(t, memory), &history{}, memory}
	log.addSegments(6, batchesPerSegment-1, 1500)
	appendAndFlush(t, log.Log, log.getBytes(0, 6))
	require.NoError(t, log.Detach())
	log.firstIndex = 5 * batchesPerSegment
	appendAndFlush(t, log.Log, log.getBytes(log.firstIndex, len(log.batches)))
	return log
}

// importSegments returns the segments of source with the given indexes, finished.
func importSegments(log *Log, source *history, indexes ...int) (imports []*Import, err error) {
	for _, index := range indexes {
		added, err := log.StartImport(source.getPoint(max(0, index-1)*batchesPerSegment).Position, nil)
		if err == nil {
			err = added.Write(source.getBytes(index*batchesPerSegment, (index+1)*batchesPerSegment))
		}
		if err == nil {
			_, err = added.Finish()
		}
		if err != nil {
			return nil, err
		}
		imports = append(imports, added)
	}
	return imports, nil
}

func (l *testLog) adoptSegments(mayDetach bool, indexes ...int) error {
	imports, err := importSegments(l.Log, l.history, indexes...)
	if err != nil {
		return err
	}
	return l.Adopt(imports, mayDetach)
}

// requireRanges checks that the detached ranges are between the batches at bounds, and can be read.
func (l *testLog) requireRanges(t require.Test, bounds ...int) {
	t.Helper()
	var expected []ids.Range
	for pair := range slices.Chunk(bounds, 2) {
		stored := ids.Range{First: l.getPoint(pair[0]), End: l.getPoint(pair[1])}
		actual, err := readRange(l.Log, stored.First.Position, stored.End.Position)
		require.NoError(t, err)
		require.Equal(t, "the detached range has its bytes", bytes.Equal(actual, l.getBytes(pair[0], pair[1])), true)
		start, err := l.Seek(stored.End.Offset - 1)
		require.NoError(t, err)
		require.Equal(t, "result of Seek", start, l.getPoint(pair[1]-1))
		expected = append(expected, stored)
	}
	require.Equal(t, "detached ranges", l.ListDetached(), expected)
}

func TestDetachedRangeIsReadableUntilItIsReleased(t *testing.T) {
	t.Parallel()
	log := newLogWithGap(t)
	maintainUntilIdle(t, log.Log)
	log.crashAndOpen(t)
	log.requireRanges(t, 0, 6)
	requireContent(t, log.Log, log.history)
	_, err := log.Read(nil, log.getPoint(6).Position, noLimit, 1)
	require.Equal(t, "the gap is released", errors.Is(err, ErrReleased), true)

	log.Release(log.FindReleaseLimit(log.getPoint(5).Offset))
	maintainUntilIdle(t, log.Log)
	log.crashAndOpen(t)
	log.requireRanges(t, 4, 6)
	log.Release(log.getPoint(6).Position)
	maintainUntilIdle(t, log.Log)
	segments, _, err := listFiles(log.memory, log.directory)
	require.NoError(t, err)
	require.Equal(t, "segment files", len(segments), 1)
}

func TestAdoptionClosesAGapWhereverItCrashes(t *testing.T) {
	t.Parallel()
	for callCount, hasCrashed := 0, true; hasCrashed; callCount++ {
		log, remaining := newLogWithGap(t), callCount
		log.memory.SetFault(func(vfs.Operation, string) error {
			if remaining--; remaining < 0 {
				return fs.ErrClosed
			}
			return nil
		})
		hasCrashed = log.adoptSegments(false, 4, 3, 2, 1) != nil
		log.memory.SetFault(nil)
		log.crashAndOpen(t)
		if hasCrashed && len(log.ListDetached()) > 0 {
			log.requireRanges(t, 0, 6)
			requireContent(t, log.Log, log.history)
			require.NoError(t, log.adoptSegments(false, 4, 3, 2, 1))
		}
		maintainUntilIdle(t, log.Log)
		log.firstIndex = 0
		log.requireRanges(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestAdoptionReplacesReleasedFilesThatStillExist(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 4, batchesPerSegment-1, 1500)
	log.Release(log.getPoint(3 * batchesPerSegment).Position)
	require.NoError(t, log.adoptSegments(false, 2, 1, 0))
	maintainUntilIdle(t, log.Log)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestAdoptionStartsARangeOnlyOnRequest(t *testing.T) {
	t.Parallel()
	log := newLogWithGap(t)
	require.Equal(t, "a segment before a gap is refused", errors.Is(log.adoptSegments(false, 3), ErrDiscontinuous), true)
	require.NoError(t, log.adoptSegments(true, 3))
	log.requireRanges(t, 0, 6, 12, 16)
	require.NoError(t, log.adoptSegments(false, 2, 1))
	log.crashAndOpen(t)
	log.requireRanges(t, 0, 16)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), log.ListDetached())
}

func TestImportAcceptsNoWrongByte(t *testing.T) {
	t.Parallel()
	forgeries := map[string]func(*history){
		"flipped bit": func(h *history) { h.batches[18].Bytes[100] ^= 1 },
		"other term":  func(h *history) { h.batches, h.term = h.batches[:16], 2; h.addSegments(1, 3, 1500) },
		// Only the successor's checksum tells this segment from the right one.
		"other records": func(h *history) { h.batches = h.batches[:16]; h.addSegments(1, 3, 1500) },
		"missing batch": func(h *history) { h.batches[18] = record.Batch{} },
	}
	for name, forge := range forgeries {
		log := newLogWithGap(t)
		forged := log.clone()
		forge(forged)
		imports, err := importSegments(log.Log, forged, 4)
		if err == nil {
			err = log.Adopt(imports, true)
		}
		require.Equal(t, name+" is refused", errors.Is(err, ErrDiscontinuous) || errors.Is(err, record.ErrCorrupt), true)
		log.crashAndOpen(t)
		requireContent(t, log.Log, log.history)
	}
}

func TestDamagedSegmentIsNotOffered(t *testing.T) {
	t.Parallel()
	log := newLogWithGap(t)
	require.NoError(t, log.memory.FlipBit(log.getPath(log.detached[0].segments[0]), 8*500))
	_, err := readRange(log.Log, 0, log.getPoint(6).Position)
	require.Equal(t, "the read reports damage", errors.Is(err, ErrDamaged), true)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{First: log.getPoint(4), End: log.getPoint(6)}})
}

func TestOnlyDivergedDetachedSegmentsAreQuarantined(t *testing.T) {
	t.Parallel()
	log := newLogWithGap(t)
	require.NoError(t, log.Truncate(ids.Point{}))
	terms := append(log.getTerms(), record.TermStart{Term: 9, Start: log.getPoint(5)})
	directory, err := log.CutDetached(terms, noLimit)
	require.NoError(t, err)
	log.crashAndOpen(t)
	log.requireRanges(t, 0, 4)
	report, err := Inspect(log.memory, directory, func(record.Batch) error { return nil })
	require.NoError(t, err)
	require.Equal(t, "quarantined range", ids.Range{First: report.First, End: report.End}, ids.Range{First: log.getPoint(4), End: log.getPoint(6)})
}

func TestDamagedDetachedRangeYieldsNoWrongByte(t *testing.T) {
	t.Parallel()
	damageCount := 0
	for bitIndex := int64(0); ; bitIndex += 8*47 + 1 {
		log := newLogWithGap(t)
		maintainUntilIdle(t, log.Log)
		if log.memory.FlipBit(log.getPath(log.detached[0].segments[0]), bitIndex) != nil {
			break // bitIndex is beyond the file.
		}
		log.crashAndOpen(t)
		for index := range 6 {
			start := log.getPoint(index)
			actual, err := log.Read(nil, start.Position, log.getPoint(index+1).Position, 1)
			if errors.Is(err, ErrDamaged) {
				damageCount++
				require.Equal(t, "every detached range is intact", slices.Equal(log.ListIntactRanges(0), log.ListDetached()), false)
			} else if !bytes.Equal(actual, log.getBytes(index, index+1)) {
				t.Fatalf("with bit %d flipped, batch %d has other bytes, and the error is %v", bitIndex, index, err)
			}
			if found, err := log.Seek(start.Offset); err == nil && found.Offset != start.Offset || err != nil && !errors.Is(err, ErrDamaged) {
				t.Fatalf("with bit %d flipped, Seek(%d) returns %+v and %v", bitIndex, start.Offset, found, err)
			}
		}
	}
	require.Equal(t, "a read met damage", damageCount > 0, true)
}

// newLogWithRanges returns a log of which every other segment is detached, and the last one attached.
func newLogWithRanges(t testing.TB, rangeCount int) (log *testLog, bounds []int) {
	t.Helper()
	memory := vfs.NewMemory(1)
	log = &testLog{openLog(t, memory), &history{}, memory}
	log.addSegments(2*rangeCount+1, batchesPerSegment-1, 100)
	for ; len(bounds) < 2*rangeCount; log.firstIndex += 2 * batchesPerSegment {
		bounds = append(bounds, log.firstIndex, log.firstIndex+batchesPerSegment)
		appendAndFlush(t, log.Log, log.getBytes(log.firstIndex, log.firstIndex+batchesPerSegment))
		require.NoError(t, log.Detach())
	}
	appendAndFlush(t, log.Log, log.getBytes(log.firstIndex, len(log.batches)))
	return log, bounds
}

func TestLogKeepsAnyNumberOfDetachedRanges(t *testing.T) {
	t.Parallel()
	const rangeCount = 250
	log, bounds := newLogWithRanges(t, rangeCount)
	maintainUntilIdle(t, log.Log)
	require.NoError(t, log.memory.FlipBit(filepath.Join(log.directory, manifestName), 8*(vfs.MinBlockSize+1)))
	log.crashAndOpen(t)
	log.requireRanges(t, bounds...)
	requireContent(t, log.Log, log.history)

	// A backfill starts as many.
	log = newTestLog(t, 2*rangeCount+1, batchesPerSegment-1, 100)
	log.firstIndex = 2 * rangeCount * batchesPerSegment
	log.Release(log.getPoint(log.firstIndex).Position)
	for index := range rangeCount {
		require.NoError(t, log.adoptSegments(true, 2*index))
	}
	log.crashAndOpen(t)
	log.requireRanges(t, bounds...)
	requireContent(t, log.Log, log.history)
}

func TestManifestGrowsWhereverItCrashesOrTheVolumeFills(t *testing.T) {
	t.Parallel()
	const rangesInOneBlock = 72
	for _, fault := range []error{fs.ErrClosed, syscall.ENOSPC} {
		for callCount, hasFailed := 0, true; hasFailed; callCount++ {
			log, bounds := newLogWithRanges(t, rangesInOneBlock)
			require.Equal(t, "bytes of a copy before", log.manifestBytes, vfs.MinBlockSize)
			remaining := callCount
			log.memory.SetFault(func(vfs.Operation, string) error {
				if remaining--; remaining < 0 {
					return fault
				}
				return nil
			})
			err := log.Detach()
			log.memory.SetFault(nil)
			if hasFailed = err != nil; errors.Is(err, ErrNoSpace) && log.getSnapshot().failure == nil {
				require.NoError(t, log.Detach())
			}
			log.crashAndOpen(t)
			require.NoError(t, log.Detach())
			log.crashAndOpen(t)
			log.requireRanges(t, append(bounds, log.firstIndex, len(log.batches))...)
			require.Equal(t, "bytes of a copy after", log.manifestBytes, 2*vfs.MinBlockSize)
		}
	}
}

func TestReleaseIsListedUntilTheManifestHasIt(t *testing.T) {
	t.Parallel()
	log := newLogWithGap(t)
	appendAndFlush(t, log.Log, log.addSegments(1, 1, 1500))
	maintainUntilIdle(t, log.Log)
	log.Release(noLimit)
	expected := ids.NewRangeSet(ids.Range{End: log.getPoint(6)}, ids.Range{First: log.getPoint(20), End: log.getPoint(24)})
	require.Equal(t, "unstored releases", log.ListUnstoredReleases(), expected)
	maintainUntilIdle(t, log.Log)
	require.Equal(t, "count of unstored releases after Maintain", len(log.ListUnstoredReleases()), 0)
}
