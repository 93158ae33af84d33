package wal

import (
	"io/fs"
	"testing"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

// newDetachedLog returns an empty log with the detached batches 0 to 6, and 20 to 24.
func newDetachedLog(t *testing.T) *testLog {
	log := newLogWithGap(t)
	require.NoError(t, log.Detach())
	maintainUntilIdle(t, log.Log)
	return log
}

func (l *testLog) requireAppendable(t *testing.T) {
	t.Helper()
	requireContent(t, l.Log, l.history)
	appendAndFlush(t, l.Log, l.addRecords(700))
	appendAndFlush(t, l.Log, l.addSegments(2, 2, 1500))
	maintainUntilIdle(t, l.Log)
	l.crashAndOpen(t)
	requireContent(t, l.Log, l.history)
}

func TestReattachmentKeepsEveryRangeWhereverItCrashes(t *testing.T) {
	t.Parallel()
	for callCount, hasCrashed := 0, true; hasCrashed; callCount++ {
		log, remaining := newDetachedLog(t), callCount
		log.memory.SetFault(func(vfs.Operation, string) error {
			if remaining--; remaining < 0 {
				return fs.ErrClosed
			}
			return nil
		})
		_, err := log.Reattach()
		log.memory.SetFault(nil)
		if hasCrashed = err != nil; hasCrashed {
			log.crashAndOpen(t)
		}
		if log.GetState().End.Position == 0 {
			_, err := log.Reattach()
			require.NoError(t, err)
		}
		log.requireRanges(t, 0, 6)
		log.requireAppendable(t)
	}
}

func TestReattachmentQuarantinesTheLogFromDamageInTheLastSegment(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ damagedIndex, firstIndex, endIndex int }{
		"record":     {22, 20, 22},
		"checkpoint": {20, 0, 6},
	} {
		t.Run(name, func(t *testing.T) {
			log := newDetachedLog(t)
			last := log.detached[1].segments[0]
			require.NoError(t, log.memory.FlipBit(log.getPath(last), 8*last.getFileOffset(log.getPoint(test.damagedIndex).Position)))
			scanned, lastTerm, err := log.ScanReattachable()
			require.NoError(t, err)
			directory, err := log.Reattach()
			require.NoError(t, err)
			require.Equal(t, "the scanned range", scanned, ids.Range{First: log.GetState().First, End: log.GetState().End})
			require.Equal(t, "the scanned term", lastTerm, log.GetState().Terms.LastTerm())
			names, err := log.memory.List(directory)
			require.NoError(t, err)
			require.Equal(t, "quarantined file count", len(names), 1)
			log.firstIndex, log.batches = test.firstIndex, log.batches[:test.endIndex]
			log.requireAppendable(t)
		})
	}
}
