package provision

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// InitFromArchive is InitWithAuthority for a cluster that continues the log of snapshot, which is at url.
// Every node starts with the last segment, and copies its window from the archive. The new cluster
// archives under its own ID, inherited log included, so it does no harm to an old one that is alive after all.
func InitFromArchive(ctx context.Context, description *config.Topology, directory string, rootsPEM []byte, url string, snapshot *archive.Snapshot) (*Cluster, error) {
	described := *description
	policy := &described.Policy
	if err := policy.Archive.SetValue("archive_url", url); err != nil {
		return nil, err
	}
	if own := description.Policy.Archive.URL; own != "" && own != policy.Archive.URL {
		return nil, topology.Refuse("the topology has archive_url %s, but the cluster must continue the archive at %s", own, url)
	}
	if snapshot.Branch.Kind == topology.LogKindPostgres {
		policy.History = topology.HistoryWindow{UntilTrim: true}
	}
	genesis, err := buildGenesis(&described)
	if err != nil {
		return nil, err
	}
	continuation, err := snapshot.Continue(ctx, time.Now())
	if err != nil {
		return nil, err
	}
	trimOffset := min(snapshot.Branch.TrimOffset, snapshot.Last.End.Offset)
	firstOffset, err := snapshot.FindFirstClaimed(ctx, trimOffset)
	if err != nil {
		return nil, err
	}
	genesis.Epoch, genesis.LogKind, genesis.TrimOffset, genesis.ForcedTrimOffset = ids.Epoch(continuation.Term), snapshot.Branch.Kind, trimOffset, trimOffset
	genesis.Archive.Ancestors, genesis.Archive.StartOffset = continuation.Ancestors, min(firstOffset, snapshot.Last.Start.Offset)
	genesis.Archive.FormerAncestors = continuation.FormerAncestors
	if genesis.Archive.Released, err = findUnclaimedLog(ctx, snapshot, genesis.Archive.StartOffset); err != nil {
		return nil, err
	}
	// The archive does not say whether an override had replaced its last record, so an offset cannot stand for that record either.
	genesis.ReusedOffset = new(max(snapshot.Last.End.Offset, 1) - 1)
	if err := inheritWindowStarts(ctx, genesis, snapshot); err != nil {
		return nil, err
	}
	genesis.Baseline = topology.Baseline{} // The first primary finds out which log it has inherited.
	return createCluster(&described, genesis, continuation.Batches, directory, rootsPEM)
}

// findUnclaimedLog returns the log before the object that has startOffset. If that object is lost, it returns none.
func findUnclaimedLog(ctx context.Context, snapshot *archive.Snapshot, startOffset ids.Offset) (ids.RangeSet, error) {
	for first, err := range snapshot.ListSegments(ctx, startOffset) {
		if err != nil || first.Start.Offset > startOffset {
			return nil, err
		}
		return ids.NewRangeSet(ids.Range{End: first.Start}), nil
	}
	return nil, nil
}

const maxInheritedAge = 100 * 365 * 24 * time.Hour

// inheritWindowStarts keeps the windows of genesis from covering log that the lost cluster had trimmed, or released by age.
func inheritWindowStarts(ctx context.Context, genesis *topology.View, snapshot *archive.Snapshot) error {
	trimOffset, err := snapshot.ReadNodeTrimOffset(ctx)
	if err != nil {
		return err
	}
	genesis.TrimOffset = max(genesis.TrimOffset, min(trimOffset, snapshot.Last.End.Offset))
	var ages []time.Duration
	for age := time.Second; age < maxInheritedAge; age += age / 4 { // These serve the windows that are set later.
		ages = append(ages, age)
	}
	for _, window := range genesis.Baseline.Windows {
		ages = append(ages, window.Age)
	}
	inherited, now := &genesis.Archive.InheritedAges, time.Now()
	for _, age := range slices.Sorted(slices.Values(ages)) {
		end, err := snapshot.FindAgeLimit(ctx, now, age)
		if err != nil || end.Position == 0 {
			return err
		}
		*inherited = slices.DeleteFunc(*inherited, func(implied topology.InheritedAge) bool { return implied.End == end })
		*inherited = append(*inherited, topology.InheritedAge{End: end, Age: age})
	}
	return nil
}

// writeLog stores batches as the saved log of a new data directory.
func writeLog(dataDirectory string, batches []byte) error {
	log, err := wal.Open(wal.Options{Directory: dataDirectory})
	if err != nil {
		return err
	}
	if err = log.Append(batches); err == nil {
		err = log.Flush()
	}
	if err == nil {
		err = log.RecordSaved(log.GetState().End)
	}
	return errors.Join(err, log.Close())
}
