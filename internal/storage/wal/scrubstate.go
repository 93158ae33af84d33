package wal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	scrubStateName    = "scrub.json"
	scrubStateVersion = 1
	// maxRecheckCount bounds the segments that RecheckDamage reads. Scrub reaches the others.
	maxRecheckCount = 16
)

// scrubState is what the scrub keeps across a restart. Positions are segment starts. A stale
// copy only withholds segments from ListIntactRanges until they have been read again.
type scrubState struct {
	Position ids.Position   `json:"position"`
	Damaged  []ids.Position `json:"damaged,omitempty"`
}

// findStored returns the segment that holds the durable byte at position, and its view, which is nil if there is none.
func (s *snapshot) findStored(position ids.Position) (*snapshot, extent) {
	run := s.selectPosition(position)
	if position < run.First.Position || position >= run.Stored.Position {
		return nil, extent{}
	}
	return run, run.findExtent(position)
}

// StoreScrubState stores the segment that Scrub has reached and those with
// known damage, if they have changed. Once the log has a finished segment, it also allocates the file.
// New damage is stored as soon as it is found.
func (l *Log) StoreScrubState() error {
	l.scrubMutex.Lock()
	defer l.scrubMutex.Unlock()
	view := l.getSnapshot()
	run := view.selectRange(func(stored ids.Range) bool { return stored.End.Position > l.scrubPosition })
	var start ids.Position
	if l.scrubPosition > 0 && len(run.segments) > 0 {
		start = run.findExtent(max(l.scrubPosition, run.First.Position)).start.Position
	}
	return l.storeScrubState(&start)
}

// storeScrubState keeps the stored position if position is nil.
func (l *Log) storeScrubState(position *ids.Position) error {
	l.scrubStateMutex.Lock()
	defer l.scrubStateMutex.Unlock()
	view, damage := l.getSnapshotWithDamage()
	state := scrubState{Position: *cmp.Or(position, &l.storedScrub.Position)}
	for _, damaged := range damage {
		if run, owner := view.findStored(damaged.From); run != nil {
			state.Damaged = append(state.Damaged, owner.start.Position)
		}
	}
	state.Damaged = slices.Compact(state.Damaged)
	isUnchanged := state.Position == l.storedScrub.Position && slices.Equal(state.Damaged, l.storedScrub.Damaged)
	hasOnlyLastSegment := len(view.segments) <= 1 && len(view.detached) == 0 // Recovery reads that anyway.
	if errors.Is(view.failure, ErrClosed) || isUnchanged && (l.isScrubStatePadded || hasOnlyLastSegment) {
		return nil
	}
	if len(state.Damaged) > len(l.storedScrub.Damaged) {
		return l.store.runWithBallast(func() error { return l.writeScrubState(state) })
	}
	return l.writeScrubState(state)
}

// writeScrubState pads the file with spaces, so that it can be overwritten in place on a full volume.
func (l *Log) writeScrubState(state scrubState) error {
	encoded, err := envelope.SealJSON(scrubStateVersion, state)
	if err != nil {
		return err
	}
	padTo := func(size int64) []byte {
		return append(encoded, bytes.Repeat([]byte(" "), max(0, int(size)-len(encoded)))...)
	}
	path := filepath.Join(l.directory, scrubStateName)
	if err = vfs.WriteFileAtomic(l.fs, path, padTo(roundUp(2*int64(len(encoded)), vfs.MinBlockSize))); vfs.IsNoSpace(err) {
		err = updateFile(l.fs, path, func(file vfs.File) error {
			size, err := file.GetSize()
			if err == nil {
				_, err = file.WriteAt(padTo(size), 0)
			}
			return err
		})
	}
	if err == nil {
		l.storedScrub, l.isScrubStatePadded = state, true
	}
	return markNoSpace(err)
}

// recoverScrubState marks the stored segments as suspected, and makes Scrub continue its pass.
// Otherwise a log whose process restarts more often than a pass takes would never be scrubbed to its end.
func (l *Log) recoverScrubState() error {
	path := filepath.Join(l.directory, scrubStateName)
	data, err := vfs.ReadFile(l.fs, path)
	if err == nil {
		err = envelope.ParseJSON(data, scrubStateVersion, &l.storedScrub)
	}
	l.isScrubStatePadded = err == nil && len(data) >= vfs.MinBlockSize
	switch isCorrupt := errors.Is(err, envelope.ErrCorrupt); {
	case isCorrupt && !l.isSecondRecovery:
		return errReadAgain
	case isCorrupt || isMediaError(err):
		return nil // A new pass finds the damage again.
	case err != nil:
		return fmt.Errorf("read %s: %w", path, err)
	}
	view := l.getSnapshot()
	if run, owner := view.findStored(l.storedScrub.Position); run != nil {
		l.scrubPosition = owner.start.Position
	}
	for _, position := range l.storedScrub.Damaged {
		if run, owner := view.findStored(position); run != nil {
			l.suspected = insertRange(l.suspected, Range{owner.start.Position, owner.end.Position})
		}
	}
	return nil
}

// ListSuspected returns, without I/O, the segments that had damage before the restart and have not been read since.
func (l *Log) ListSuspected() (ranges []ids.Range) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.suspected) == 0 {
		return nil
	}
	view := l.getSnapshotLocked()
	for _, span := range l.suspected {
		firstRun, first := view.findStored(span.From)
		if lastRun, last := view.findStored(span.To - 1); firstRun != nil && lastRun != nil {
			ranges = append(ranges, ids.Range{First: first.start, End: last.end})
		}
	}
	return ranges
}

// RecheckDamage reads the segments that had damage before the restart, after which GetDamage shows it again.
func (l *Log) RecheckDamage() error {
	return l.retryIfStale(func(view *snapshot) error {
		l.mutex.Lock()
		suspected := l.suspected
		l.mutex.Unlock()
		for _, span := range suspected[:min(len(suspected), maxRecheckCount)] {
			if run, owner := view.findStored(span.From); run != nil {
				l.dropCache(owner.segment)
				if _, err := l.checkSegment(run, owner); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
