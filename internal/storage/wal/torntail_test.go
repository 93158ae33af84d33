package wal

import (
	"bytes"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/knownbug"
	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// requireTornTail checks that recovery has cut off the last batch, and kept its bytes.
func (l *testLog) requireTornTail(t require.Test) TornTail {
	t.Helper()
	last, tails := l.batches[len(l.batches)-1], l.ListTornTails()
	l.batches = l.batches[:len(l.batches)-1]
	requireContent(t, l.Log, l.history)
	require.Equal(t, "number of torn tails", len(tails), 1)
	require.Equal(t, "end", tails[0].End, last.Start)
	kept, err := vfs.ReadFile(l.memory, tails[0].Path)
	require.NoError(t, err)
	require.Equal(t, "the copy has the record", bytes.Contains(kept, last.Bytes[1000:2000]), true)
	return tails[0]
}

func TestDamagedLastBatchIsKeptAndReported(t *testing.T) {
	t.Parallel()
	for byteIndex := range record.HeaderSize + 1 {
		log := newTestLog(t, 1, 2, 3000)
		log.flipBit(t, 2, byteIndex)
		log.crashAndOpen(t)
		log.requireTornTail(labeledTest{t, fmt.Sprintf("byte %d in the segment", byteIndex)})

		log = newJournaledLog(t, 3)
		require.NoError(t, log.memory.FlipBit(log.store.journal.path, 8*int64(2*pageBytes+byteIndex)))
		log.crashAndOpen(t)
		log.requireTornTail(labeledTest{t, fmt.Sprintf("byte %d in the journal", byteIndex)})

		log = newTestLog(t, 1, 1, 100)
		appendAndFlush(t, log.Log, log.addRecords(3000))
		require.NoError(t, log.memory.FlipBit(log.doublewrite.path, 8*int64(byteIndex)))
		log.crashAndOpen(t)
		log.requireTornTail(labeledTest{t, fmt.Sprintf("byte %d in the doublewrite file", byteIndex)})
	}
}

func TestTornTailIsReportedUntilItIsDismissedOrDeleted(t *testing.T) {
	t.Parallel()
	for _, isLeading := range []bool{false, true} {
		log := newTestLog(t, 1, 2, 3000)
		log.flipBit(t, 2, 100)
		log.crashAndOpen(t)
		tail := log.requireTornTail(t)
		if isLeading {
			appendAndFlush(t, log.Log, log.addTermStart())
		}
		log.DismissTornTails()
		maintainUntilIdle(t, log.Log)
		log.memory.Kill()
		log.Log = openLog(t, log.memory)
		if isLeading {
			require.Equal(t, "torn tails after a restart", log.ListTornTails(), []TornTail{tail})
			require.NoError(t, log.memory.Remove(tail.Path))
			maintainUntilIdle(t, log.Log)
		}
		require.Equal(t, "number of torn tails", len(log.ListTornTails()), 0)
	}
}

func TestKillBetweenTwoWritesLeavesNoTornTailToReport(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	require.NoError(t, log.Append(log.addRecords(20_000)))
	require.NoError(t, log.WriteBehind(nil))
	log.memory.Kill()
	require.Equal(t, "number of torn tails", len(openLog(t, log.memory).ListTornTails()), 0)
}

func TestRecoveryCutsNothingAfterATransientReadFault(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{segmentSuffix, journalName, doublewriteName, manifestName} {
		log := newTestLog(t, 2, 2, 3000)
		require.NoError(t, log.RecordSaved(log.getPoint(2)))
		appendAndFlush(t, log.Log, log.addRecords(100))
		createJournal(t, log.Log)
		appendAndJournal(t, log.Log, log.addRecords(100))
		log.memory.Crash()
		t := labeledTest{t, suffix}
		recovered := openLog(t, &corruptingFS{log.memory, suffix, 1})
		requireContent(t, recovered, log.history)
		require.Equal(t, "saved point", recovered.GetSaved(), log.getPoint(2))
	}
}

func TestGenerationOfUnreadableJournalPagesIsNotReused(t *testing.T) {
	t.Parallel()
	log := newJournaledLog(t, 3)
	require.NoError(t, log.Flush())
	path := filepath.Join(log.directory, journalName)
	appendAndJournal(t, log.Log, log.addRecords(3000))
	log.batches = log.batches[:len(log.batches)-1]
	content, err := vfs.ReadFile(log.memory, path)
	require.NoError(t, err)
	writeJournal := func(data []byte, offset int64) {
		require.NoError(t, updateFile(log.memory, path, func(file vfs.File) error {
			_, err := file.WriteAt(data, offset)
			return err
		}))
	}
	writeJournal(make([]byte, len(content)), 0)
	log.crashAndOpen(t)
	for range 2 {
		appendAndJournal(t, log.Log, log.addRecords(100))
	}
	writeJournal(content[2*pageBytes:], 2*pageBytes)
	log.crashAndOpen(t)
	requireContent(t, log.Log, log.history)
}

func TestDamageFoundOnAFullVolumeIsKnownAfterARestart(t *testing.T) {
	t.Parallel()
	log := newSavedLog(t, 3)
	require.NoError(t, log.StoreScrubState())
	log.flipBit(t, 1, 60)
	log.memory.SetCapacity(log.memory.GetUsedBytes())
	scrubWholeLog(t, log.Log)
	log.crashAndOpen(t)
	require.Equal(t, "intact ranges", log.ListIntactRanges(noLimit), []ids.Range{{First: log.getPoint(4), End: log.getPoint(8)}})
}

const recentDamageIssue = "Damage to the last flush on every commit-set disk loses it"

func TestLastBatchWhoseLastBlockIsZeroedIsReported(t *testing.T) {
	t.Parallel()
	log := newTestLog(t, 1, 1, 2*blockSize)
	require.NoError(t, updateFile(log.memory, log.writer.path, func(file vfs.File) error { return writeZeros(file, 2*blockSize, 3*blockSize) }))
	log.crashAndOpen(t)
	var err error
	if len(log.ListTornTails()) == 0 {
		err = fmt.Errorf("no torn tail is reported at %+v", log.GetState().End)
	}
	knownbug.ExpectFailure(t, recentDamageIssue, "no torn tail", err)
}
