package wal

import (
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// FindLastDetached returns, without I/O, the last detached range and the term of its last batch.
func (l *Log) FindLastDetached() (last ids.Range, lastTerm ids.Term, isFound bool) {
	detached := l.getSnapshot().detached
	if len(detached) == 0 {
		return ids.Range{}, 0, false
	}
	run := detached[len(detached)-1]
	return run.getRange(), run.lastTerm, true
}

// ScanReattachable returns the range that Reattach would make the log, and the term of its last batch. Both are zero if there is none.
func (l *Log) ScanReattachable() (kept ids.Range, lastTerm ids.Term, err error) {
	err = l.retryIfStale(func(view *snapshot) error {
		kept, lastTerm = ids.Range{}, 0
		for _, run := range slices.Backward(view.detached) {
			end := run.end
			for _, source := range slices.Backward(run.segments) {
				tail, err := l.scanIntactPrefix(extent{source, end})
				if end = source.start; err != nil || tail.state.End.Position > 0 {
					kept, lastTerm = ids.Range{First: run.segments[0].start, End: tail.state.End}, tail.state.Terms.LastTerm()
					return err
				}
			}
		}
		return nil
	})
	return kept, lastTerm, err
}

// Reattach undoes Detach: the last detached range of an empty log durably becomes the log. The log needs an intact
// last segment, so it ends before any damage in that, and the rest is kept in the directory that Reattach returns.
func (l *Log) Reattach() (quarantineDirectory string, err error) {
	defer l.excludeWriters()()
	view := l.pinFirst()
	defer l.unpinFirst()
	if view.failure != nil {
		return "", view.failure
	}
	if len(view.segments) > 0 || len(view.detached) == 0 {
		return "", errors.New("reattach a detached range: the log is not empty, or has none")
	}
	if err := l.recordFailure(l.store.runWithBallast(l.prepareDoublewrite)); err != nil {
		return "", fmt.Errorf("reattach a detached range: %w", err)
	}
	kept, removal := slices.Clone(view.detached), truncation{first: view.detached[0].segments[0].start.Position}
	var tail intactPrefix
	for len(kept) > 0 {
		run := &kept[len(kept)-1]
		last := extent{run.segments[len(run.segments)-1], run.end}
		if tail, err = l.scanIntactPrefix(last); err == nil && tail.state.End != last.end && removal.quarantineName == "" {
			removal.quarantineName, err = l.createQuarantine("damaged")
		}
		if err == nil && tail.state.End != last.end && tail.state.End.Position > 0 {
			err = l.copySegmentTail(last, tail.state.End, removal.quarantineName)
		}
		if err != nil {
			return "", fmt.Errorf("reattach a detached range: %w", err)
		}
		if tail.state.End.Position > 0 {
			break
		}
		if *run = (segmentRun{segments: run.segments[:len(run.segments)-1], end: last.start}); len(run.segments) == 0 {
			kept = kept[:len(kept)-1]
		}
	}
	if err := l.failTruncation(l.resumeLastRange(kept, tail, removal)); err != nil || removal.quarantineName == "" {
		return "", err
	}
	return l.finishQuarantine(removal.quarantineName), nil
}

// intactPrefix describes the batches of a segment that precede any damage. Its state is zero if there is none.
type intactPrefix struct {
	state State
	index *index
	// staleEnd ends the bytes after them that could pass for log.
	staleEnd ids.Position
}

func (l *Log) scanIntactPrefix(source extent) (prefix intactPrefix, err error) {
	prefix.index = newIndex(source.start)
	err = l.scanSegment(source.segment, func(s *scanner) {
		end, _ := s.scan(source.start.Position, source.end.Position, func(batch record.Batch) {
			prefix.state.replay(batch)
			prefix.index.add(batch.Header)
		})
		prefix.staleEnd = max(s.findStaleEnd(end), s.unreadableEnd, source.end.Position+1) // The segment's index is stale too.
	})
	return prefix, err
}

// resumeLastRange makes the last of runs, which ends with tail, the log. It is a truncation, which recovery completes.
func (l *Log) resumeLastRange(runs []segmentRun, tail intactPrefix, removal truncation) error {
	l.mutex.Lock()
	l.generation++
	l.forgetDamage(Range{tail.state.End.Position, noLimit})
	if len(runs) == 0 {
		l.detached = nil
		l.mutex.Unlock()
		return l.emptyDirectory(removal)
	}
	end, segments := tail.state.End, runs[len(runs)-1].segments
	l.detached, l.segments, l.indexes, l.state = slices.Clip(runs[:len(runs)-1]), slices.Clip(segments), []*index{tail.index}, tail.state
	l.state.First, l.state.Durable, l.state.Stored = segments[0].start, end, end
	l.cache.reset(end.Position)
	view := l.getSnapshotLocked()
	l.storedMark = view.getEndMark()
	l.durableMark = l.storedMark
	l.mutex.Unlock()

	removal.end = end.Position
	next := manifest{isTruncating: true, truncation: removal, fence: l.manifest.fence}
	next.describeFirst(&view)
	if err := l.storeManifest(next); err != nil {
		return err
	}
	if err := l.applyTruncation(); err != nil {
		return err
	}
	if err := l.resumeWriter(segments[len(segments)-1], end.Position, tail.staleEnd); err != nil {
		return err
	}
	if err := l.eraseStale(l.writer); err != nil {
		return err
	}
	return l.finishTruncation()
}
