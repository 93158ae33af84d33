package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

const (
	// recentSegmentCount is how many segments predict the length of the next.
	recentSegmentCount = 4
	// maxSpareOwnerCount bounds the logs that have spares, which could otherwise fill the volume.
	maxSpareOwnerCount = 16
	// directoryCheckCount is about how many logs have their directories checked in one step.
	directoryCheckCount = 64
)

// ErrFailed marks an error of Maintain after which no write succeeds. The log should be closed:
// it may attempt no flush that would tell it so.
var ErrFailed = errors.New("the log has failed")

// Maintain does one bounded step of background work for each log: it recycles or deletes
// released segments, refreshes the free space, divides the cache, and prepares the journal and
// the next segment's file. It reports whether more work is waiting. A full volume is no error.
//
// It returns the error of ids.DefaultLog, whose directory has the store's own files; see GetMaintenanceError for the others.
// ErrFailed is final, as an error of Flush is. Any other error leaves the other work unaffected.
func (s *Store) Maintain() (more bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.maintenanceCount, s.spareOwnerCount, s.preparedSpareBytes = s.maintenanceCount+1, 0, 0
	s.recentAppends.update(s.appendedBytes.Load())
	logErrors := make([]error, len(s.logs))
	run := func(logs []*Log, steps ...maintenanceStep) {
		for index, l := range logs {
			s.spareOwnerCount -= min(1, len(l.getSpace().spares))
			didWork, logError := l.runMaintenanceSteps(steps)
			s.spareOwnerCount += min(1, len(l.getSpace().spares))
			if more = more || didWork; logErrors[index] == nil || errors.Is(logError, ErrFailed) {
				logErrors[index] = logError
			}
		}
	}
	for _, l := range s.logs {
		s.spareOwnerCount += min(1, len(l.getSpace().spares))
	}
	s.storeManifests()
	run(s.logs, (*Log).checkDirectoryIfDue, (*Log).reclaimFiles, (*Log).shrinkSegment)
	refreshSpace := func(*Log, *snapshot) (bool, error) { return false, s.refreshSpace(s.logs) }
	run(s.logs[:1], (*Log).checkJournal, refreshSpace, (*Log).prepareJournal, (*Log).growJournal, (*Log).resizeBallast)
	run(s.logs, (*Log).storeStartFence, (*Log).prepareSpare, (*Log).shrinkDoublewrite, (*Log).pruneTornTails, (*Log).refreshDiverged)
	s.copyPinnedPages()
	s.removeLeftovers()
	s.divideCache()
	for index, l := range s.logs {
		if logError := logErrors[index]; logError != nil || l.GetMaintenanceError() != nil {
			l.maintenanceError.Store(&logError)
		}
	}
	return more, logErrors[0]
}

// storeManifests lets the logs that have a new first segment share their syncs. reclaimFiles finds any error again.
func (s *Store) storeManifests() {
	due := slices.DeleteFunc(slices.Clone(s.logs), func(l *Log) bool {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		return l.failure != nil || l.state.Stored == l.state.First || l.hasManifestFirst && len(l.unstoredRelease) == 0
	})
	if len(due) > 1 {
		s.RunForEach(len(due), func(index int) {
			_, _ = due[index].runMaintenanceSteps([]maintenanceStep{
				func(l *Log, view *snapshot) (bool, error) { return false, l.storeRetained(view) },
			})
		})
	}
}

// GetMaintenanceError returns this log's error of the last Maintain, without I/O.
func (l *Log) GetMaintenanceError() error {
	if err := l.maintenanceError.Load(); err != nil {
		return *err
	}
	return nil
}

// checkDirectoryIfDue spreads the checks of many logs over the steps. Any write of a log checks its files too.
func (l *Log) checkDirectoryIfDue(*snapshot) (bool, error) {
	period := ids.LogID(len(l.store.logs)/directoryCheckCount + 1)
	if l.id != ids.DefaultLog && l.id%period != ids.LogID(l.store.maintenanceCount)%period {
		return false, nil
	}
	return false, l.checkDirectory()
}

// checkJournal fails ids.DefaultLog, and so the store, if the journal was deleted. No other log could be opened again.
func (l *Log) checkJournal(*snapshot) (bool, error) {
	if j := &l.store.journal; j.file != nil && len(l.store.closedLogs) > 0 {
		return false, l.recordDetachment(j.file.CheckPath(j.path))
	}
	return false, nil
}

// mayAddSpare is for a step of Maintain, during which spareOwnerCount excludes l. A flush without a spare creates its file.
func (l *Log) mayAddSpare() bool { return l.store.spareOwnerCount < maxSpareOwnerCount }

// maintenanceStep reports whether it did anything.
type maintenanceStep func(*Log, *snapshot) (bool, error)

func (l *Log) runMaintenanceSteps(steps []maintenanceStep) (more bool, err error) {
	l.maintenanceMutex.Lock()
	defer l.maintenanceMutex.Unlock()
	defer func() {
		if failure := l.getSnapshot().failure; err != nil && failure != nil && !errors.Is(failure, ErrClosed) {
			err = fmt.Errorf("%w: %w", ErrFailed, err)
		}
	}()
	view := l.getSnapshot()
	if view.failure != nil {
		return false, view.failure
	}
	for _, step := range steps {
		didWork, stepError := step(l, &view)
		if errors.Is(stepError, ErrNoSpace) {
			continue
		}
		if more = more || didWork; stepError != nil {
			err = fmt.Errorf("maintain the log: %w", stepError)
			if l.getSnapshot().failure != nil {
				return false, err
			}
		}
	}
	return more, err
}

// predictFileBytes returns the size that the next segment's file should have:
// that of the longest recent segment, with its index and some variation.
func (s *snapshot) predictFileBytes() int64 {
	var length int64
	for index := max(0, len(s.segments)-recentSegmentCount); index < len(s.segments); index++ {
		recent := s.getExtent(index)
		length = max(length, recent.getFileOffset(recent.end.Position), int64(recent.start.Position-recent.previousPosition))
	}
	return length + length/256
}

// prepareSpare keeps a file allocated for the next segment, until the volume is down to its reserve.
// On a full copy-on-write volume, deleting it makes space for the manifest that releases
// log. It reports whether it did anything.
func (l *Log) prepareSpare(view *snapshot) (bool, error) {
	space, size := l.getSpace(), roundUp(view.predictFileBytes(), l.blockSize)
	isIdle := l.isSuspended.Load() && len(l.store.logs) > maxSpareOwnerCount // Its turn goes to a log that is written.
	if len(space.spares) > 0 && (space.volumeFreeBytes < l.reserveBytes || isIdle) {
		return true, l.discardSpares()
	}
	remainingBytes := space.volumeFreeBytes - l.store.preparedSpareBytes - size
	if len(space.spares) > 0 || isIdle || !l.mayAddSpare() || view.Stored == view.First || remainingBytes < l.reserveBytes {
		return false, nil
	}
	l.store.preparedSpareBytes += size
	err := l.addSpare(l.reserveSparePath(), size)
	return err == nil, err
}
