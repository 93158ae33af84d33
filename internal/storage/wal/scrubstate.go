package wal

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	scrubStateName    = "scrub.json"
	scrubStateVersion = 1
	// maxStoredDamage bounds the segments that ResumeScrub reads.
	maxStoredDamage = 16
)

// scrubState is what the scrub keeps across a restart. It only says where to
// look, so a stale or lost copy does no harm. Positions are segment starts.
type scrubState struct {
	Position ids.Position   `json:"position"`
	Damaged  []ids.Position `json:"damaged,omitempty"`
}

// StoreScrubState stores the segment that Scrub has reached and those with
// known damage, if they have changed.
func (l *Log) StoreScrubState() error {
	l.scrubMutex.Lock()
	defer l.scrubMutex.Unlock()
	view := l.getSnapshot()
	if len(view.segments) == 0 {
		return nil
	}
	findStart := func(position ids.Position) ids.Position {
		return view.findExtent(max(position, view.First.Position)).start.Position
	}
	var state scrubState
	if l.scrubPosition > 0 {
		state.Position = findStart(l.scrubPosition)
	}
	for from, to, found := l.GetDamage(); found && len(state.Damaged) < maxStoredDamage; from, to, found = l.GetDamageAfter(to) {
		state.Damaged = slices.Compact(append(state.Damaged, findStart(from)))
	}
	if state.Position == l.storedScrub.Position && slices.Equal(state.Damaged, l.storedScrub.Damaged) {
		return nil
	}
	err := vfs.WriteDocument(l.fs, filepath.Join(l.directory, scrubStateName), scrubStateVersion, state)
	if err == nil {
		l.storedScrub = state
	}
	return markNoSpace(err)
}

// ResumeScrub checks the segments that StoreScrubState stored as damaged, and
// makes Scrub continue its pass. Without it, a log whose process restarts more
// often than a pass takes would never be scrubbed to its end.
func (l *Log) ResumeScrub() error {
	l.scrubMutex.Lock()
	defer l.scrubMutex.Unlock()
	err := vfs.ReadDocument(l.fs, filepath.Join(l.directory, scrubStateName), scrubStateVersion, &l.storedScrub)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return l.retryIfStale(func(view *snapshot) error {
		isRetained := func(position ids.Position) bool {
			return view.First.Position <= position && position < view.Durable.Position
		}
		if isRetained(l.storedScrub.Position) {
			l.scrubPosition, l.scrubGeneration = view.findExtent(l.storedScrub.Position).start.Position, view.generation
		}
		for _, position := range l.storedScrub.Damaged {
			if !isRetained(position) {
				continue
			}
			source := view.findExtent(position)
			l.dropCache(source.segment)
			if _, err := l.checkSegment(view, source); err != nil {
				return err
			}
		}
		return nil
	})
}
