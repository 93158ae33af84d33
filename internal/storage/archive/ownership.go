package archive

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// checkOwnership fails if the store has objects under this log's keys that are not of this log. A cluster that is installed
// again from its first bundles has the same ID, terms and positions as the former one, so only the checksums tell them apart.
func checkOwnership(ctx context.Context, store Store, configuration *topology.Configuration, local HistorySource) error {
	if err := createRoot(store); err != nil {
		return err
	}
	if isFound, err := hasObjects(ctx, store, getLogDirectory(configuration.Cluster, configuration.Log)); err != nil || !isFound {
		return err
	}
	stored, err := readAuthenticSnapshot(ctx, store, CatalogEntry{Cluster: configuration.Cluster, Log: configuration.Log}, nil)
	if err != nil {
		return err
	}
	last := &stored.Last
	if configuration.ForcedTerm != 0 { // The override may have given up the newest objects.
		terms := local.GetTerms()
		if terms.LastTerm() < configuration.ForcedTerm {
			return fmt.Errorf("%w until the node's log has reached the override of term %d", ErrWrongStore, configuration.ForcedTerm)
		} else if last, err = stored.archive.GetLog(terms).FindLast(ctx); err != nil {
			return err
		}
	} else if lastTerm := stored.Branch.Terms.LastTerm(); lastTerm > configuration.Term {
		return describeForeignLog(fmt.Sprintf("it has term %d, and this log is at term %d", lastTerm, configuration.Term))
	}
	if last == nil || last.Key == "" || continuesSegment(local, last) {
		return nil
	}
	// A log that returns to a former archive_url may have released all that the store has.
	_, isIntact := ids.NewRangeSet(local.ListIntactRanges(ids.UnboundedPoint.Position)...).Find(last.End.Position)
	isAbsent := !isIntact && last.End.Position < local.FindSegmentStart(ids.UnboundedPoint.Position).Position
	if isAbsent && stored.archive.Epoch < configuration.Archive.Generation {
		return nil
	}
	return NewForeignLogError(last.End.Offset)
}

// checkLastSegment fails if source has saved log at the end of last, and that is no continuation of it. A cluster that is
// started from old images has the archive's ID, and uses the terms again under which the store has other records.
func (l *Log) checkLastSegment(last *Segment, source Source, task *Task) error {
	end := last.End.Position
	_, isFinished := task.listLocalRanges(source).Find(end)
	isInLastSegment := source.FindSegmentStart(task.Saved).Position < end && end < task.Saved
	if !isFinished && !isInLastSegment || l.mayBeExtended(last) {
		return nil
	}
	next, isRead := readHeaderAfter(source, last)
	if source.FindSegmentStart(end) != last.End || isRead && next.PreviousChecksum != last.Checksum {
		return NewForeignLogError(last.End.Offset)
	}
	return nil
}

func readHeaderAfter(local Source, segment *Segment) (next record.Header, isRead bool) {
	batch, err := local.Read(nil, segment.End.Position, segment.End.Position+record.MaxBatchBytes, 0)
	next, parseError := record.ParseHeader(batch)
	return next, err == nil && parseError == nil && next.Start == segment.End
}

// continuesSegment compares one checksum, which covers all earlier log.
func continuesSegment(local Source, segment *Segment) bool {
	next, isRead := readHeaderAfter(local, segment)
	return isRead && next.PreviousChecksum == segment.Checksum
}

// NewForeignLogError reports archived records, up to endOffset, that the local log does not continue. It matches ErrWrongStore.
func NewForeignLogError(endOffset ids.Offset) error {
	return describeForeignLog(fmt.Sprintf("this node's log does not continue its records, which end at offset %d", endOffset))
}

func describeForeignLog(evidence string) error {
	return fmt.Errorf("%w: it has another log with this cluster's ID: %s; if the cluster was installed again from old bundles or images, "+
		"restore that log with 'epochlog init --from-archive', or set another archive_url", ErrWrongStore, evidence)
}
