package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxCheckProblems ends a call of Verify, to bound its result.
const maxCheckProblems = 100

// Verify rereads the segments from the one that starts at the offset from, until isLate says so.
// It checks each against its predecessor, and against the local log where that has it. The uploader
// learns of each object that fails, and of each that no longer does. It fails if the store is silent for silenceTimeout.
func (l *Log) Verify(ctx context.Context, local Source, from ids.Offset, isLate func() bool) (wire.ArchiveCheck, error) {
	return callWithTimeout(ctx, silenceTimeout, func(ctx context.Context) (wire.ArchiveCheck, error) { return l.verify(ctx, local, from, isLate) })
}

func (l *Log) verify(ctx context.Context, local Source, from ids.Offset, isLate func() bool) (check wire.ArchiveCheck, err error) {
	claim, err := l.ReadClaim(ctx)
	if err != nil {
		return check, err
	}
	suspects, err := l.listSuspects(ctx)
	if err != nil {
		return check, err
	}
	var previous *Segment
	isCutShort := false
	selected := func(yield func(Segment, error) bool) {
		end := from
		for segment, err := range l.listAfter(ctx, ids.Point{Offset: from}) {
			if err == nil && from > 0 && segment.End.Offset <= from {
				previous = &segment
				continue
			}
			isCutShort = end > from && segment.End.Offset > end && (isLate() || len(check.Problems) >= maxCheckProblems)
			if end = segment.End.Offset; isCutShort || !yield(segment, err) {
				return
			}
		}
	}
	addProblem := func(first, end ids.Offset, reason string) {
		check.Problems = append(check.Problems, wire.ArchiveProblem{First: first, End: end, Reason: reason})
	}
	for segment, err := range l.verifyInParallel(ctx, selected, local) {
		if err != nil && (segment.Key == "" || !isUnreadable(err)) {
			return check, err
		}
		if err := l.refreshClaim(ctx, &claim, previous, &segment.Segment, err != nil); err != nil {
			return check, err
		}
		l.addHole(&check, &claim, previous, &segment.Segment)
		switch {
		case errors.Is(err, ErrNotFound) && segment.End.Position <= claim.Expired.Position:
			continue
		case err != nil && len(l.selectLost(&claim, segment.GetServedRange())) == 0:
			_ = l.handleReadFailure(ctx, &segment.Segment, err) // It must not count as a copy.
			check.Gaps = append(check.Gaps, wire.ArchiveProblem{First: segment.GetServedRange().First.Offset, End: segment.End.Offset, Reason: "given up, and unreadable"})
		case err != nil:
			addProblem(segment.GetServedRange().First.Offset, segment.End.Offset, l.handleReadFailure(ctx, &segment.Segment, err).Error())
			check.Problems[len(check.Problems)-1].IsCold = errors.Is(err, ErrCold)
		case previous != nil && previous.End == segment.Start && segment.previousChecksum != previous.Checksum:
			addProblem(segment.Start.Offset, segment.End.Offset, fmt.Sprintf("%s does not continue %s", segment.Key, previous.Key))
		case slices.Contains(suspects, segment.GetRange()):
			l.clearSuspect(ctx, segment.GetRange())
		}
		if check.SegmentCount++; check.SegmentCount == 1 {
			check.First = segment.Start.Offset
		}
		previous, check.End, check.ReadBytes = &segment.Segment, segment.End.Offset, check.ReadBytes+segment.GetBytes()
	}
	if check.IsFinished = !isCutShort; isCutShort {
		return check, nil
	}
	return check, l.archive.CheckIdentity(ctx)
}

// refreshClaim rereads claim unless next is intact and follows previous, which may be nil. An expiry may have been recorded since.
func (l *Log) refreshClaim(ctx context.Context, claim *Claim, previous, next *Segment, hasFailed bool) (err error) {
	if hasFailed || previous == nil || previous.End != next.GetServedRange().First {
		*claim, err = l.ReadClaim(ctx)
	}
	return err
}

// selectLost returns the part of unreadable that is not given up.
func (l *Log) selectLost(claim *Claim, unreadable ids.Range) ids.RangeSet {
	claimed := ids.NewRangeSet(unreadable).Intersect(claim.GetRanges())
	return claimed.Subtract(l.release.SelectGaps(claimed))
}

// addHole reports the log between previous, which may be nil, and next.
func (l *Log) addHole(check *wire.ArchiveCheck, claim *Claim, previous, next *Segment) {
	hole := ids.Range{First: claim.Expired, End: next.Start}
	if previous != nil {
		hole.First = previous.End
	}
	missing := l.selectLost(claim, hole)
	for _, lost := range missing {
		check.Problems = append(check.Problems, wire.ArchiveProblem{First: lost.First.Offset, End: lost.End.Offset, Reason: "the objects are missing"})
	}
	for _, gap := range ids.NewRangeSet(hole).Subtract(missing) {
		reason := "released before it was archived"
		if gap.End.Position <= claim.Expired.Position {
			reason = "expired"
		}
		if previous != nil || l.release.IsGivenUp(gap) {
			check.Gaps = append(check.Gaps, wire.ArchiveProblem{First: gap.First.Offset, End: gap.End.Offset, Reason: reason})
		}
	}
}

// verifiedSegment has the checksum that its first batch follows.
type verifiedSegment struct {
	Segment
	previousChecksum record.Checksum
}

// verifyInParallel gives the results of verifyAgainstLocal in order, and then any error of segments.
// It reads as many objects at once as there are idle connections, or as fill the window of a Reader.
func (l *Log) verifyInParallel(ctx context.Context, segments iter.Seq2[Segment, error], local Source) iter.Seq2[verifiedSegment, error] {
	return func(yield func(verifiedSegment, error) bool) {
		var goroutines sync.WaitGroup
		defer goroutines.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		type verification struct {
			done     chan struct{}
			verified verifiedSegment
			err      error
		}
		var queue []*verification
		var queuedBytes int64
		drain := func(maxCount int, maxBytes int64) bool {
			for len(queue) > maxCount || queuedBytes > maxBytes {
				first := queue[0]
				<-first.done
				if queue, queuedBytes = queue[1:], queuedBytes-first.verified.GetBytes(); !yield(first.verified, first.err) {
					return false
				}
			}
			return true
		}
		for segment, listError := range segments {
			next := &verification{done: make(chan struct{}), verified: verifiedSegment{Segment: segment}, err: listError}
			goroutines.Go(func() {
				if next.err == nil {
					next.verified.previousChecksum, next.err = l.verifyAgainstLocal(ctx, &segment, local)
				}
				close(next.done)
			})
			if queue, queuedBytes = append(queue, next), queuedBytes+segment.GetBytes(); !drain(maxIdleConnections-1, maxWindowBytes) {
				return
			}
		}
		drain(0, 0)
	}
}

// verifyAgainstLocal is verifySegment, and also compares one checksum, which covers all earlier log.
func (l *Log) verifyAgainstLocal(ctx context.Context, segment *Segment, local Source) (previous record.Checksum, err error) {
	if previous, err = l.archive.verifySegment(ctx, segment); err != nil || local == nil {
		return previous, err
	}
	batch, err := local.Read(nil, segment.End.Position, segment.End.Position+record.MaxBatchBytes, 0)
	if next, parseError := record.ParseHeader(batch); err == nil && parseError == nil && next.PreviousChecksum != segment.Checksum {
		return 0, fmt.Errorf("%w %s: it is not part of this log", ErrDamaged, segment.Key)
	}
	return previous, nil
}
