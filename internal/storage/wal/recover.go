package wal

import (
	"math"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// noLimit is beyond every position.
const noLimit = ids.Position(math.MaxUint64)

// recoverLog reads the file names, the manifest and the last segment of each range. It reads an
// earlier segment only if it has found damage. Unless a truncation was in
// progress, it needs no space: what it cannot write is left to the next flush.
func (l *Log) recoverLog() (err error) {
	if err := l.fs.MkdirAll(l.directory); err != nil {
		return err
	}
	// A process that was killed may have left a rename visible but not durable.
	if !l.isNew {
		if err := l.fs.SyncDirectory(l.directory); err != nil {
			return err
		}
	}
	if err := l.recoverManifest(); err != nil {
		return err
	}
	journaled := selectContent(l.store.journal.recovered.entries[l.id], l.manifest.fence)
	l.journal.generation, l.journal.end = journaled.generation, journaled.end // Before anything can store a fence.
	journaled.saved = journaled.selectSaved(&l.manifest)
	if err := l.recoverTornTails(); err != nil {
		return err
	}
	if err := l.recoverSegmentList(); err != nil {
		return err
	}
	if err := l.recoverDoublewrite(); err != nil {
		return err
	}
	for len(l.segments) > 0 && l.writer == nil {
		if err := l.recoverTail(&journaled); err != nil {
			return err
		}
	}
	unverified, err := l.restoreFromJournal(&journaled)
	if err != nil {
		return err
	}
	if err := l.keepTornTails(&journaled); err != nil {
		return err
	}
	if err := l.repairTail(); err != nil {
		return err
	}
	if err := l.finishTruncation(); err != nil {
		return err
	}
	if err := l.recoverScrubState(); err != nil {
		return err
	}
	if err := l.selectTermDamage(); err != nil {
		return err
	}
	for _, restored := range unverified {
		if _, err := l.checkSegment(new(l.getSnapshot()), restored); err != nil {
			return err
		}
	}
	if err := l.checkFiles(); err != nil {
		return err
	}
	if err := l.store.refreshSpace([]*Log{l}); err != nil {
		return err
	}
	return l.finishRecovery(&journaled)
}

// repairTail applies the pending patch and erases stale batches. It leaves that to the next flush if it needs space.
func (l *Log) repairTail() (err error) {
	if l.id == ids.DefaultLog || len(l.pending.data) > 0 { // Most other logs stay idle, and the ballast has space for their truncations.
		err = l.prepareDoublewrite()
	}
	if err == nil && l.writer != nil {
		err = l.eraseStale(l.writer)
	}
	if l.manifest.isTruncating {
		return err
	}
	return ignoreError(err, ErrNoSpace)
}

// finishRecovery moves what the journal has to the log's own files, and then voids its pages.
func (l *Log) finishRecovery(journaled *journalContent) error {
	if err := l.replayJournal(journaled); err != nil {
		return err
	}
	if err := l.recoverJournaledSaved(journaled); err != nil {
		return err
	}
	if err := l.storeRecoveredMark(); err != nil {
		return err
	}
	l.journal.needsStartFence = l.store.journal.ringBytes.Load() > 0 && !l.isNew // A first manifest has such a fence.
	_, err := l.storeStartFence(nil)
	return ignoreError(err, ErrNoSpace)
}

func (l *Log) recoverSegmentList() error {
	segments, spareNumbers, err := listFiles(l.fs, l.directory)
	if err != nil {
		return err
	}
	// A spare may hold the start of a segment that was never renamed.
	for _, number := range spareNumbers {
		l.addGarbage(l.getSparePath(number), 0)
		l.space.nextSpareNumber = max(l.space.nextSpareNumber, number+1)
	}
	l.detached, segments = l.manifest.splitDetached(segments)
	if l.manifest.isTruncating {
		segments, err = l.removeTruncatedFiles(segments, l.manifest.truncation)
	} else if !l.manifest.hasFirst && len(l.manifest.detached) == 0 {
		segments, err = l.inferDetached(segments)
	}
	if err != nil {
		return err
	}
	l.segments = l.manifest.addMissingSegments(segments)
	// So may a released file, if its rename to a spare was lost.
	l.releaseSegments(l.manifest.countReleased(l.segments), false)
	return nil
}

// inferDetached stands in for a lost manifest: it takes each gap between the files for the end of a
// detached range. It returns the segments after the last gap.
func (l *Log) inferDetached(segments []segment) ([]segment, error) {
	for index := 1; index < len(segments); index++ {
		last, next := segments[index-1], segments[index]
		if next.previousPosition == last.start.Position {
			continue
		}
		var valid State
		err := l.scanSegment(last, func(s *scanner) {
			s.scan(next.start.Position, next.start.Position, func(batch record.Batch) { valid.advance(batch.Header) })
		})
		if err != nil {
			return nil, err
		}
		if end := valid.End.Position; end > 0 && end < next.start.Position {
			l.detached = append(l.detached, segmentRun{slices.Clone(segments[:index]), valid.End, valid.Terms.LastTerm()})
			segments, index = segments[index:], 0
		}
	}
	return segments, l.growManifest(len(l.detached))
}

// addMissingSegments adds the segments that the manifest names and that have no
// file. They read as damage.
func (m *manifest) addMissingSegments(segments []segment) []segment {
	if !m.hasFirst {
		return segments
	}
	for _, required := range []segment{m.first, m.savedSegment} {
		isRetained := required == m.first || m.saved.Position > m.first.start.Position
		isListed := countSegmentsBefore(segments, required.start.Position) != countSegmentsBefore(segments, required.start.Position+1)
		if isRetained && !isListed {
			segments = insertSegment(segments, required)
		}
	}
	return segments
}

// countReleased returns the number of segments before the first retained one.
func (m *manifest) countReleased(segments []segment) int {
	return countSegmentsBefore(segments, max(m.first.start.Position, m.getDetachedEnd()))
}

// getDetachedEnd returns the position before which the log cannot start.
func (m *manifest) getDetachedEnd() ids.Position {
	if len(m.detached) == 0 {
		return 0
	}
	return m.detached[len(m.detached)-1].end.Position
}

// getLimit returns the position that the recovered log cannot exceed.
func (m *manifest) getLimit() ids.Position {
	if m.isTruncating {
		return m.truncation.end
	}
	return noLimit
}

// recoverTail resumes the last segment, or removes it if it holds no log.
func (l *Log) recoverTail(journaled *journalContent) error {
	last := l.segments[len(l.segments)-1]
	if err := l.syncAndDropCache(l.getPath(last)); err != nil {
		return err
	}
	tailIndex := newIndex(last.start)
	l.state = State{First: l.segments[0].start, LastCheckpoint: last.start}
	l.termsInferred = true
	var end, staleEnd ids.Position
	durable := l.manifest.selectDurableMark(last, l.doublewrite.mark)
	err := l.scanSegment(last, func(s *scanner) {
		s.knownEnd, s.knownChecksum = durable.end.Position, durable.checksum
		end, l.damage = s.scanTail(durable.end.Position, l.manifest.getLimit(), func(batch record.Batch) {
			l.termsInferred = l.termsInferred && batch.Start != last.start
			l.state.replay(batch)
			tailIndex.add(batch.Header)
			if batch.Start.Position != l.cache.end {
				l.cache.reset(batch.Start.Position)
			}
			l.cache.append(batch.Bytes)
			l.cache.evict(l.cache.end)
		})
		staleEnd = s.findStaleEnd(end)
		// An unreadable block may hide a header, and overwriting it mends it.
		staleEnd = max(staleEnd, s.unreadableEnd)
	})
	if err != nil {
		return err
	}
	if end == last.start.Position {
		return l.removeLastSegment(journaled)
	}
	if end != l.state.End.Position {
		l.state.End, l.state.LastChecksum = durable.end, durable.checksum
		l.cache.reset(end)
	}
	l.state.Durable, l.state.Stored, l.indexes = l.state.End, l.state.End, []*index{tailIndex}
	l.state.Terms = durable.addTerm(l.state.Terms)
	if err := l.recoverTerms(); err != nil {
		return err
	}
	l.storedMark = new(l.getSnapshot()).getEndMark()
	l.durableMark = l.storedMark
	if mark := l.doublewrite.mark; mark.segment.start == last.start {
		staleEnd = max(staleEnd, mark.end.Position)
	}
	if stored := l.doublewrite.stored; stored.segment == last {
		staleEnd = max(staleEnd, last.start.Position+ids.Position(stored.getEnd()))
	}
	if err := l.resumeWriter(last, end, staleEnd); err != nil || len(l.damage) == 0 {
		return err
	}
	return l.fs.SyncDirectory(l.directory) // The file may have been missing.
}

// replay advances the state over a batch that may follow damage.
func (s *State) replay(batch record.Batch) {
	if batch.Kind == record.KindCheckpoint {
		// Append accepts a checkpoint without parsing it, so recovery must too.
		terms, _ := record.ParseCheckpointTerms(batch.Body())
		s.Terms = mergeTerms(s.Terms, terms)
	}
	s.advance(batch.Header)
}

// recoverTerms adds the terms that damage in the last segment has hidden: from
// the manifest, and from earlier segments back to an intact checkpoint.
func (l *Log) recoverTerms() error {
	l.state.Terms = mergeTerms(l.state.Terms, l.manifest.recentTerms)
	view := l.getSnapshot()
	for index, hasCheckpoint := len(l.segments)-2, !l.termsInferred; index >= 0 && !hasCheckpoint; index-- {
		source := view.getExtent(index)
		var earlier State
		var damage []Range
		intactEnd := source.start
		err := l.scanSegment(source.segment, func(s *scanner) {
			_, damage = s.scan(source.end.Position, source.end.Position, func(batch record.Batch) {
				if earlier.replay(batch); batch.Start == intactEnd {
					intactEnd = batch.End()
				}
			})
		})
		if err != nil {
			return err
		}
		l.state.Terms, l.damage = mergeTerms(l.state.Terms, earlier.Terms), slices.Concat(damage, l.damage)
		if hasCheckpoint = intactEnd != source.start; hasCheckpoint {
			l.exactTermsEnd = intactEnd
		}
	}
	// The manifest has only the last terms, unless it has fewer than it could hold.
	if m, terms := &l.manifest, l.manifest.recentTerms; m.saved.Position > l.exactTermsEnd.Position &&
		(len(terms) < minManifestTerms || terms[0].Start.Position <= l.exactTermsEnd.Position) {
		l.exactTermsEnd = m.saved
	}
	return nil
}

// selectTermDamage runs after recoverTerms. Terms only rise, so damage between two batches of one term hides none.
func (l *Log) selectTermDamage() error {
	if !l.termsInferred {
		l.exactTermsEnd = l.manifest.saved
	}
	damage := subtractRange(l.damage, Range{0, l.exactTermsEnd.Position})
	if l.exactTermsEnd.Position > 0 || !l.termsInferred {
		index := slices.IndexFunc(damage, func(damaged Range) bool {
			return slices.ContainsFunc(l.state.Terms, func(term record.TermStart) bool {
				return damaged.From < term.Start.Position && term.Start.Position <= damaged.To
			})
		})
		if index < 0 {
			return nil
		}
		intactEnd, err := l.FindIntactEnd(damage[index].From)
		if err != nil {
			return err
		}
		if intactEnd.Position > l.exactTermsEnd.Position {
			l.exactTermsEnd = intactEnd
		}
	}
	l.termsInferred, l.termDamage = true, subtractRange(damage, Range{0, l.exactTermsEnd.Position})
	return nil
}

func (l *Log) removeLastSegment(journaled *journalContent) error {
	last := l.segments[len(l.segments)-1]
	isJournaled := slices.ContainsFunc(journaled.entries, func(entry journalEntry) bool {
		return entry.position <= last.start.Position && last.start.Position < entry.getEnd()
	})
	if !isJournaled {
		if err := l.keepTornSegment(last, State{End: last.start}); err != nil {
			return err
		}
	}
	l.segments, l.state, l.termsInferred = slices.Clip(l.segments[:len(l.segments)-1]), State{}, false
	if len(l.segments) == 0 {
		return l.emptyDirectory(truncation{first: last.start.Position})
	}
	if err := l.fs.Remove(l.getPath(last)); err != nil {
		return err
	}
	return l.fs.SyncDirectory(l.directory)
}
