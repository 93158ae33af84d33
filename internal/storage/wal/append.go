package wal

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
)

// Append copies whole batches, whose checksums the caller has verified, to the
// end of the log in memory. It stores all of them or none. A checkpoint starts
// a new segment, and is the only batch that an empty log accepts.
//
// The caller bounds End minus Stored, which the cache holds beyond its capacity.
func (l *Log) Append(batches []byte) error {
	if len(batches) == 0 {
		return nil
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.failure != nil {
		return l.failure
	}
	state, err := l.checkAppend(batches)
	if err != nil {
		return err
	}
	if len(l.segments) == 0 {
		l.cache.reset(state.First.Position)
	}
	for batch := range record.CheckedBatches(batches) {
		if batch.Kind == record.KindCheckpoint {
			l.startSegment(batch.Header)
		}
		l.indexes[len(l.indexes)-1].add(batch.Header)
	}
	l.storeAppended(state, batches)
	return nil
}

// AppendSplit is Append for one batch of records that is in two parts, the first
// of which holds the header. It spares the caller a copy of a large payload, and
// the verification: Flush does that, and fails if the checksum does not match.
func (l *Log) AppendSplit(head, tail []byte) error {
	header, err := record.ParseHeader(head)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	state := l.state
	if err = cmp.Or(l.failure, err, state.checkSuccessor(header)); err != nil {
		return err
	}
	if header.Kind != record.KindRecords || header.Length != len(head)+len(tail) || len(l.segments) == 0 {
		return fmt.Errorf("%w: the %d bytes at position %d are not one batch of records after a checkpoint",
			ErrDiscontinuous, len(head)+len(tail), header.Start.Position)
	}
	state.advance(header)
	l.indexes[len(l.indexes)-1].add(header)
	l.storeAppended(state, head, tail)
	l.unverifiedEnd = state.End.Position
	return nil
}

// storeAppended copies parts, which lead to state, into the cache.
func (l *Log) storeAppended(state State, parts ...[]byte) {
	l.store.appendedBytes.Add(int64(state.End.Position - l.cache.end))
	l.cache.append(parts...)
	l.cache.evict(state.Stored.Position)
	l.state = state
}

// checkAppend returns the state that follows from appending batches.
func (l *Log) checkAppend(batches []byte) (State, error) {
	state, isEmpty := l.state, len(l.segments) == 0
	for batch, err := range record.Batches(batches) {
		if err == nil && isEmpty {
			state, err = newInitialState(batch)
			isEmpty = false
			if count := len(l.detached); err == nil && count > 0 && batch.Start.Position < l.detached[count-1].end.Position {
				err = fmt.Errorf("%w: it starts at position %d, before the end of the detached range %+v", ErrDiscontinuous, batch.Start.Position, l.detached[count-1].getRange())
			}
		}
		if err == nil {
			err = state.checkSuccessor(batch.Header)
		}
		if err != nil {
			return State{}, err
		}
		state.advance(batch.Header)
	}
	return state, nil
}

// newInitialState returns the state just before the first batch of a log.
func newInitialState(first record.Batch) (State, error) {
	if first.Kind != record.KindCheckpoint {
		return State{}, fmt.Errorf("%w: the log is empty, and the batch at position %d is not a checkpoint",
			ErrDiscontinuous, first.Start.Position)
	}
	terms, err := record.ParseCheckpointTerms(first.Body())
	return State{
		First: first.Start, End: first.Start, Durable: first.Start, Stored: first.Start,
		LastChecksum: first.PreviousChecksum, Terms: terms,
	}, err
}

func (s *State) checkSuccessor(header record.Header) error {
	switch {
	case header.Start != s.End:
		return fmt.Errorf("%w: it starts at %+v, expected %+v", ErrDiscontinuous, header.Start, s.End)
	case header.PreviousChecksum != s.LastChecksum:
		return fmt.Errorf("%w: previous checksum at position %d is %08x, expected %08x",
			ErrDiscontinuous, header.Start.Position, header.PreviousChecksum, s.LastChecksum)
	case header.Term < s.Terms.LastTerm():
		return fmt.Errorf("%w: term at position %d is %d, expected at least %d",
			ErrDiscontinuous, header.Start.Position, header.Term, s.Terms.LastTerm())
	}
	return nil
}

func (s *State) advance(header record.Header) {
	s.End, s.LastChecksum = header.End(), header.Checksum
	if header.Kind == record.KindCheckpoint {
		s.LastCheckpoint = header.Start
	}
	if header.Term > s.Terms.LastTerm() {
		s.Terms = append(slices.Clip(s.Terms), record.TermStart{Term: header.Term, Start: header.Start})
	}
}

func (l *Log) startSegment(checkpoint record.Header) {
	added := segment{checkpoint.Start, checkpoint.Start.Position, checkpoint.UnixNano}
	if len(l.indexes) > 0 {
		previous := l.indexes[len(l.indexes)-1]
		added.previousPosition, added.previousUnixNano = previous.points[0].Position, previous.latestUnixNano
	}
	l.segments = append(l.segments, added)
	l.indexes = append(l.indexes, newIndex(added.start))
}

// mergeTerms returns the union of two histories of one log. Where they differ
// the earlier start is right: the other was inferred from beyond damage.
func mergeTerms(left, right record.TermHistory) record.TermHistory {
	merged := slices.Concat(left, right)
	slices.SortFunc(merged, func(a, b record.TermStart) int {
		return cmp.Or(cmp.Compare(a.Term, b.Term), cmp.Compare(a.Start.Position, b.Start.Position))
	})
	return slices.CompactFunc(merged, func(a, b record.TermStart) bool { return a.Term == b.Term })
}

// selectTermsBefore returns the terms that start before position.
func selectTermsBefore(terms record.TermHistory, position ids.Position) record.TermHistory {
	for len(terms) > 0 && terms[len(terms)-1].Start.Position >= position {
		terms = terms[:len(terms)-1]
	}
	return terms
}
