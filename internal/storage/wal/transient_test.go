package wal

import (
	"strings"
	"syscall"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// corruptingFS inverts the result of the next remainingCount reads of the files whose paths end with suffix.
type corruptingFS struct {
	vfs.FS
	suffix         string
	remainingCount int
}

type corruptingFile struct {
	vfs.File
	owner *corruptingFS
}

func (c *corruptingFS) Open(path string, mode vfs.Mode) (vfs.File, error) {
	file, err := c.FS.Open(path, mode)
	if err != nil || !strings.HasSuffix(path, c.suffix) {
		return file, err
	}
	return corruptingFile{file, c}, nil
}

func (f corruptingFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if f.owner.remainingCount > 0 {
		f.owner.remainingCount--
		for index := range buffer[:count] {
			buffer[index] ^= 0xff
		}
	}
	return count, err
}

func TestReadThatARescanContradictsReturnsTheBatch(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	require.NoError(t, log.Close())
	disk := &corruptingFS{FS: log.memory, suffix: segmentSuffix}
	log.Log = openLog(t, disk)
	expected := log.batches[1]

	disk.remainingCount = 1
	actual, err := log.Read(nil, expected.Start.Position, noLimit, 1)
	require.NoError(t, err)
	require.Equal(t, "batch", actual, expected.Bytes)
	_, err = log.Read(nil, expected.Start.Position+1, noLimit, 1)
	require.ErrorIs(t, err, ErrOutOfRange)
	requireContent(t, log.Log, log.history)
}

func TestEveryErrnoOfABadSectorIsDamage(t *testing.T) {
	t.Parallel()
	for errno, expected := range map[syscall.Errno]error{
		syscall.EIO: ErrDamaged, syscall.ENODATA: ErrDamaged, syscall.EILSEQ: ErrDamaged, syscall.EREMOTEIO: ErrDamaged,
		syscall.EBADMSG: ErrDamaged, syscall.EUCLEAN: ErrDamaged, syscall.ENOLINK: syscall.ENOLINK, syscall.ENOMEM: syscall.ENOMEM,
	} {
		log := newSavedLog(t, 3)
		damagedPath := log.getPath(log.segments[0])
		log.memory.SetFault(func(operation vfs.Operation, path string) error {
			if operation == vfs.OperationRead && path == damagedPath {
				return errno
			}
			return nil
		})
		_, err := log.Read(nil, 0, noLimit, 1)
		require.ErrorIs(t, err, expected)
	}
}

func TestDamagedCheckpointWithinOneTermLeavesTheTermsCertain(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	log.flipBit(t, 6, 0)
	log.crashAndOpen(t)
	log.requireDamage(t, 6, 7)
	require.Equal(t, "has uncertain terms", log.HasUncertainTerms(), false)
}

func TestTermsAreExactUpToTheDamageThatHidesATermStart(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 2, 2, 600)
	appendAndFlush(t, log.Log, append(log.addTermStart(), log.addRecords(600)...))
	appendAndFlush(t, log.Log, log.addSegments(1, 2, 600))
	for _, index := range []int{4, 6, 8} {
		log.flipBit(t, index, 0)
	}
	log.crashAndOpen(t)
	exactEnd, isUncertain := log.FindUncertainTerms()
	require.Equal(t, "is uncertain", isUncertain, true)
	require.Equal(t, "end of the exact terms", exactEnd, log.getPoint(6))
	log.repairAll(t)
}

func TestCutOfADetachedRangeStopsAtADamagedCheckpoint(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	log.flipBit(t, 6, 0)
	require.NoError(t, log.Detach())
	_, err := log.CutDetached(log.getTerms(), log.getPoint(6).Position)
	require.NoError(t, err)
	require.Equal(t, "detached ranges", log.ListDetached(), []ids.Range{{End: log.getPoint(6)}})
}

func TestDivergedDetachedRangeKeepsTheCommonPartOfItsLastSegment(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 3, 2, 600)
	require.NoError(t, log.Detach())
	common := log.getPoint(5)
	directory, err := log.CutDetached(append(log.getTerms(), record.TermStart{Term: 2, Start: common}), noLimit)
	require.NoError(t, err)
	log.crashAndOpen(t)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{End: common}})
	report, err := Inspect(log.memory, directory, func(record.Batch) error { return nil })
	require.NoError(t, err)
	require.Equal(t, "quarantined range", []ids.Point{report.First, report.End}, []ids.Point{common, log.getEnd()})
}
