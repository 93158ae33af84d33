package wal

import (
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	flushMarkBytes = 10 * 8
	// firstFlushMarkVersion is the FormatVersion that added flush marks.
	firstFlushMarkVersion = 5
	// maxRestoredBytes bounds one write of copyFromJournal, and so the growth of the doublewrite file.
	maxRestoredBytes = 128 << 10
)

// flushMark describes the end of a completed flush. Each journal entry and each patch has the mark of the
// flush before it, which proves that invalid bytes before end are damage and no unfinished write.
type flushMark struct {
	end ids.Point
	// The other fields describe the batch before end, which may be the damaged one.
	checksum record.Checksum
	segment  segment
	term     record.TermStart
}

// getEndMark returns the mark of a flush up to End.
func (s *snapshot) getEndMark() flushMark {
	mark := flushMark{end: s.End, checksum: s.LastChecksum, segment: s.segments[len(s.segments)-1]}
	if len(s.Terms) > 0 {
		mark.term = s.Terms[len(s.Terms)-1]
	}
	return mark
}

func appendFlushMark(body []byte, mark flushMark) []byte {
	body = appendSegment(appendFields(appendPoint(body, mark.end), uint64(mark.checksum)), mark.segment)
	return appendPoint(appendFields(body, uint64(mark.term.Term)), mark.term.Start)
}

func readFlushMark(input *record.Decoder) flushMark {
	return flushMark{
		input.ReadPoint(), record.Checksum(input.ReadUint64()), readSegmentFields(input),
		record.TermStart{Term: ids.Term(input.ReadUint64()), Start: input.ReadPoint()},
	}
}

// addTerm returns terms with the term of the mark.
func (m flushMark) addTerm(terms record.TermHistory) record.TermHistory {
	if m.term.Term == 0 {
		return terms
	}
	return mergeTerms(terms, record.TermHistory{m.term})
}

// selectDurableMark returns how far the log is known to be durable, given the mark in the doublewrite file.
// An unfinished truncation may not have lowered that yet.
func (m *manifest) selectDurableMark(last segment, mark flushMark) flushMark {
	if m.isTruncating || mark.segment.start != last.start || mark.end.Position <= m.saved.Position {
		return flushMark{end: m.saved, checksum: m.savedChecksum}
	}
	return mark
}

// hasGap reports whether the journal proves that log was durable which it cannot replay onto state.
func (c *journalContent) hasGap(state State, m *manifest) bool {
	return c.describesLog(m) && c.mark.end.Position > c.computeReplayedState(state).End.Position
}

func (c *journalContent) computeReplayedState(state State) State {
	for batch := range record.CheckedBatches(c.selectBatches(state)) {
		state.advance(batch.Header)
	}
	return state
}

// restoreFromJournal runs after recoverTail. It copies the journal's bytes over damage after the saved point. If
// the journal has a gap, it also copies the bytes around that, so the gap becomes damage and the later log is kept.
// unverified holds the segments before the last, in which that may have left damage.
func (l *Log) restoreFromJournal(journaled *journalContent) (unverified []extent, err error) {
	if l.writer == nil {
		return nil, nil
	}
	spans, hasGap := subtractRange(l.damage, Range{0, l.manifest.saved.Position}), journaled.hasGap(l.state, &l.manifest)
	replayed := journaled.computeReplayedState(l.state)
	if hasGap {
		spans, l.storedMark = append(spans, Range{l.state.End.Position, journaled.mark.end.Position}), journaled.mark
	} else if l.isContinuedInSegment(replayed) {
		spans = append(spans, Range{l.state.End.Position, replayed.End.Position})
	}
	if len(spans) == 0 {
		return nil, nil
	}
	if !l.isSecondRecovery {
		return nil, errReadAgain
	}
	targets := []extent{{l.writer.segment, ids.UnboundedPoint}}
	for _, next := range journaled.listSegments() {
		if last := &targets[len(targets)-1]; last.start.Position < next.start.Position && next.start.Position < l.storedMark.end.Position {
			last.end = next.start
			targets, l.segments = append(targets, extent{next, ids.UnboundedPoint}), insertSegment(l.segments, next)
		}
	}
	unverified = targets[:len(targets)-1]
	if err := l.replaceWriter(nil); err != nil {
		return nil, err
	}
	if hasGap { // The mark must outlast the fence that this start stores.
		if err := l.stageBytes(patch{}); err != nil {
			return nil, err
		}
	}
	for _, target := range targets {
		copySpans := func(spans ...Range) error {
			return l.store.runWithBallast(func() error { return l.copyFromJournal(journaled, target, spans) })
		}
		// What does not fit remains damage, except for the log before a gap, which an override would keep.
		if hasGap {
			err = copySpans(Range{l.state.End.Position, replayed.End.Position})
		}
		if err == nil {
			err = ignoreError(copySpans(spans...), ErrNoSpace)
		}
		if err != nil {
			return nil, fmt.Errorf("copy the journal to the segment at position %d: %w", target.start.Position, err)
		}
	}
	return unverified, l.recoverTail(journaled)
}

// storeRecoveredMark precedes the start's fence, which voids the journal's marks.
func (l *Log) storeRecoveredMark() error {
	if l.storedMark.end.Position <= max(l.doublewrite.mark.end.Position, l.manifest.saved.Position) {
		return nil
	}
	return ignoreError(l.stageBytes(patch{}), ErrNoSpace)
}

// isContinuedInSegment reports whether the last segment has a valid batch after the log that the journal adds to it.
func (l *Log) isContinuedInSegment(replayed State) (isContinued bool) {
	if replayed.End == l.state.End || replayed.End.Position >= l.writer.staleEnd || l.manifest.isTruncating {
		return false
	}
	_ = l.scanSegment(l.writer.segment, func(s *scanner) { // keepTornTails reads the same bytes, and returns any error.
		batch, isValid := s.readBatch(replayed.End.Position, noLimit)
		isContinued = isValid && replayed.checkSuccessor(batch.Header) == nil
	})
	return isContinued
}

// copyFromJournal writes the bytes that the journal has of spans to target, and creates its file if that is missing.
func (l *Log) copyFromJournal(journaled *journalContent, target extent, spans []Range) error {
	if err := updateFile(l.fs, l.getPath(target.segment), func(vfs.File) error { return nil }); err != nil {
		return err
	}
	for _, span := range spans {
		from, to := max(span.From, target.start.Position), min(span.To, target.end.Position)
		for _, entry := range journaled.entries {
			if len(entry.data) == 0 {
				continue
			}
			if from = max(from, entry.position); from >= min(to, entry.getEnd()) {
				continue
			}
			data := journaled.readContiguous(from)
			for piece := range slices.Chunk(data[:min(len(data), int(to-from))], maxRestoredBytes) {
				if err := l.overwriteSegment(target.segment, piece, target.getFileOffset(from)); err != nil {
					return err
				}
				from += ids.Position(len(piece))
			}
		}
	}
	return l.fs.SyncDirectory(l.directory)
}
