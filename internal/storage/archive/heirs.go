package archive

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/epochlog/epochlog/internal/protocol/ids"
)

// formatHeirStem starts the keys that name the clusters which were restored from a log of ancestor. Their directory exists in every
// archive, so the user of `init` creates none that the nodes could not list.
func formatHeirStem(ancestor ids.ClusterID, log ids.LogID) string {
	return fmt.Sprintf("%s/%s.log-%d.heir-", proposalDirectory, ancestor, log)
}

// RecordHeir keeps a purge from the objects that heir, a cluster which continues s, reads. Its nodes may store none for a long time.
func (s *Snapshot) RecordHeir(ctx context.Context, heir ids.ClusterID) error {
	for _, owner := range s.listOwners() {
		key := formatHeirStem(owner.Cluster, s.Entry.Log) + string(heir)
		if err := ignoreExisting(createObject(ctx, s.archive.store, key, []byte("\n"))); err != nil {
			return err
		}
	}
	return nil
}

// checkHeirsHaveStarted fails if a cluster was restored from s, and is not among those that have objects of the log.
func (s *Snapshot) checkHeirsHaveStarted(ctx context.Context, started []*ClusterSnapshot) error {
	stem := formatHeirStem(s.GetCluster(), s.Entry.Log)
	for entry, err := range listEntries(ctx, s.archive.store, proposalDirectory, stem) {
		heir, isHeir := strings.CutPrefix(entry.Key, stem)
		if err != nil || !isHeir {
			return err
		}
		if !slices.ContainsFunc(started, func(c *ClusterSnapshot) bool {
			return string(c.ID) == heir && (len(c.listAncestors()) > 0 || c.Logs[0].IsPurged())
		}) {
			return fmt.Errorf("cluster %s was restored from %s, and has yet to copy that log; if that cluster is gone, delete the object %s",
				heir, s.GetCluster(), entry.Key)
		}
	}
	return nil
}
