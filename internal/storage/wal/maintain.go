package wal

import (
	"errors"
	"fmt"
)

// recentSegmentCount is how many segments predict the length of the next.
const recentSegmentCount = 4

// ErrFailed marks an error of Maintain after which no write succeeds. The process should exit:
// it may attempt no flush that would tell it so.
var ErrFailed = errors.New("the log has failed")

// Maintain does one bounded step of background work for each log: it recycles or deletes
// released segments, refreshes the free space, divides the cache, and prepares the journal and
// the next segment's file. It reports whether more work is waiting. A full volume is no error.
// ErrFailed is final, as an error of Flush is. Any other error leaves the other work unaffected.
func (s *Store) Maintain() (more bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	run := func(logs []*Log, steps ...maintenanceStep) {
		for _, l := range logs {
			didWork, logError := l.runMaintenanceSteps(steps)
			if more = more || didWork; err == nil || errors.Is(logError, ErrFailed) {
				err = logError
			}
		}
	}
	run(s.logs, func(l *Log, _ *snapshot) (bool, error) { return false, l.checkDirectory() }, (*Log).reclaimFiles, (*Log).shrinkSegment)
	// The journal is in the directory of the first log.
	run(s.logs[:1], func(*Log, *snapshot) (bool, error) { return false, s.refreshSpace() }, (*Log).prepareJournal, (*Log).resizeBallast)
	run(s.logs, (*Log).storeStartFence, (*Log).prepareSpare, (*Log).shrinkDoublewrite, (*Log).pruneTornTails, (*Log).refreshDiverged)
	s.divideCache()
	lastError := err
	s.maintenanceError.Store(&lastError)
	return more, err
}

// GetMaintenanceError returns the error of the last Maintain, without I/O.
func (l *Log) GetMaintenanceError() error {
	if err := l.store.maintenanceError.Load(); err != nil {
		return *err
	}
	return nil
}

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
	if space.volumeFreeBytes < l.reserveBytes && len(space.spares) > 0 {
		return true, l.discardSpares()
	}
	if len(space.spares) > 0 || view.Stored == view.First || space.volumeFreeBytes-size < l.reserveBytes {
		return false, nil
	}
	err := l.addSpare(l.reserveSparePath(), size)
	return err == nil, err
}
