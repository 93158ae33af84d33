package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxCheckProblems bounds the result of one call of Verify.
const maxCheckProblems = 100

// verifySegment reads a whole object, and its index from the store rather than the cache.
// It returns the checksum that the first batch follows.
func (l *Log) verifySegment(ctx context.Context, segment *Segment) (previous record.Checksum, err error) {
	if _, err := l.archive.readIndex(ctx, *segment); err != nil {
		return 0, err
	}
	reader := l.NewReader(ctx, segment.Start.Offset, segment.End.Offset, nil)
	defer reader.Close()
	reader.windowBytes = maxWindowBytes
	for {
		if _, err := reader.Next(); errors.Is(err, io.EOF) {
			return previous, nil
		} else if err != nil {
			return 0, err
		}
		if reader.current.start == segment.Start {
			previous = reader.current.chain.previous
		}
	}
}

// Verify rereads the segments from the one that starts at the offset from, until isLate says so.
// It checks each against its predecessor, and against the local log where that has it.
func (l *Log) Verify(ctx context.Context, local Source, from ids.Offset, isLate func() bool) (check wire.ArchiveCheck, err error) {
	gaps, err := l.ListGaps(ctx)
	if err != nil {
		return check, err
	}
	var previous *Segment
	for segment, err := range l.ListSegments(ctx, max(from, 1)-1) {
		if err != nil {
			return check, err
		}
		if segment.End.Offset <= from {
			previous = &segment
			continue
		}
		if check.SegmentCount > 0 && (isLate() || len(check.Problems) >= maxCheckProblems) {
			return check, nil
		}
		addProblem := func(first, end ids.Offset, reason string) {
			check.Problems = append(check.Problems, wire.ArchiveProblem{First: first, End: end, Reason: reason})
		}
		isContiguous := previous != nil && previous.End == segment.Start
		if isRecorded := slices.ContainsFunc(gaps, func(gap Gap) bool { return gap.To == segment.Start }); previous != nil && !isContiguous && isRecorded {
			check.Gaps = append(check.Gaps, wire.ArchiveProblem{First: previous.End.Offset, End: segment.Start.Offset, Reason: "released before it was archived"})
		} else if previous != nil && !isContiguous {
			addProblem(previous.End.Offset, segment.Start.Offset, "the objects are missing")
		}
		switch checksum, err := l.verifySegment(ctx, &segment); {
		case errors.Is(err, ErrNotFound) && previous == nil:
			continue // It has just expired.
		case errors.Is(err, ErrDamaged), errors.Is(err, ErrNotFound):
			addProblem(segment.Start.Offset, segment.End.Offset, err.Error())
		case err != nil:
			return check, err
		case isContiguous && checksum != previous.Checksum || differsFromLocal(&segment, local):
			addProblem(segment.Start.Offset, segment.End.Offset, fmt.Sprintf("%s is not part of this log", segment.Key))
		}
		if check.SegmentCount++; check.SegmentCount == 1 {
			check.First = segment.Start.Offset
		}
		previous, check.End, check.ReadBytes = &segment, segment.End.Offset, check.ReadBytes+segment.GetBytes()
	}
	check.IsFinished = true
	return check, nil
}

// differsFromLocal compares one checksum, which covers all earlier log.
func differsFromLocal(segment *Segment, local Source) bool {
	batch, err := local.Read(nil, segment.End.Position, segment.End.Position+record.MaxBatchBytes, 0)
	next, parseError := record.ParseHeader(batch)
	return err == nil && parseError == nil && next.PreviousChecksum != segment.Checksum
}
