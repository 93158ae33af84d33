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
	stored, err := readLogSnapshot(ctx, store, CatalogEntry{Cluster: configuration.Cluster, Log: configuration.Log})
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
		return newForeignLogError(fmt.Sprintf("it has term %d, and this log is at term %d", lastTerm, configuration.Term))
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
	return newForeignLogError(fmt.Sprintf("this node's log does not continue its records, which end at offset %d", last.End.Offset))
}

// continuesSegment compares one checksum, which covers all earlier log.
func continuesSegment(local Source, segment *Segment) bool {
	batch, err := local.Read(nil, segment.End.Position, segment.End.Position+record.MaxBatchBytes, 0)
	next, parseError := record.ParseHeader(batch)
	return err == nil && parseError == nil && next.Start == segment.End && next.PreviousChecksum == segment.Checksum
}

func newForeignLogError(evidence string) error {
	return fmt.Errorf("%w: it has another log with this cluster's ID: %s; if the cluster was installed again from its old bundles, "+
		"restore that log with 'epochlog init --from-archive', or set another archive_url", ErrWrongStore, evidence)
}
