package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxCheckProblems bounds the result of one call of Verify.
const maxCheckProblems = 100

// Verify rereads the segments from the one that starts at the offset from, until isLate says so.
// It checks each against its predecessor, and against the local log where that has it. The uploader
// learns of each object that fails, and of each that no longer does.
func (l *Log) Verify(ctx context.Context, local Source, from ids.Offset, isLate func() bool) (check wire.ArchiveCheck, err error) {
	claim, err := l.ReadClaim(ctx)
	if err != nil {
		return check, err
	}
	suspects, err := l.listSuspects(ctx)
	if err != nil {
		return check, err
	}
	var previous *Segment
	for segment, err := range l.listAfter(ctx, ids.Point{Offset: from}) {
		if err != nil {
			return check, err
		}
		if from > 0 && segment.End.Offset <= from {
			previous = &segment
			continue
		}
		if check.End > from && segment.End.Offset > check.End && (isLate() || len(check.Problems) >= maxCheckProblems) {
			return check, nil
		}
		addProblem := func(first, end ids.Offset, reason string) {
			check.Problems = append(check.Problems, wire.ArchiveProblem{First: first, End: end, Reason: reason})
		}
		hole := ids.Range{First: claim.Expired, End: segment.Start}
		if previous != nil {
			hole.First = previous.End
		}
		missing := ids.NewRangeSet(hole).Intersect(claim.GetRanges())
		for _, lost := range missing {
			addProblem(lost.First.Offset, lost.End.Offset, "the objects are missing")
		}
		for _, gap := range ids.NewRangeSet(hole).Subtract(missing) {
			if previous != nil {
				check.Gaps = append(check.Gaps, wire.ArchiveProblem{First: gap.First.Offset, End: gap.End.Offset, Reason: "released before it was archived"})
			}
		}
		checksum, err := l.verifyAgainstLocal(ctx, &segment, local)
		switch {
		case errors.Is(err, ErrNotFound) && previous == nil:
			continue // It has just expired.
		case isUnreadable(err):
			addProblem(segment.Start.Offset, segment.End.Offset, l.handleReadFailure(ctx, &segment, err).Error())
		case err != nil:
			return check, err
		case previous != nil && previous.End == segment.Start && checksum != previous.Checksum:
			addProblem(segment.Start.Offset, segment.End.Offset, fmt.Sprintf("%s does not continue %s", segment.Key, previous.Key))
		case slices.Contains(suspects, segment.GetRange()):
			l.clearSuspect(ctx, segment.GetRange())
		}
		if check.SegmentCount++; check.SegmentCount == 1 {
			check.First = segment.Start.Offset
		}
		previous, check.End, check.ReadBytes = &segment, segment.End.Offset, check.ReadBytes+segment.GetBytes()
	}
	check.IsFinished = true
	return check, l.archive.CheckIdentity(ctx)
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
