package provision

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
)

// ArchivedLog is a log in the store at URL.
type ArchivedLog struct {
	*archive.Snapshot
	URL string
	// latest, if set, is the log in the store that it moved to last. That may have yet to get the records of Snapshot.
	latest *archive.Snapshot
}

func (l ArchivedLog) isDeleted() bool { return l.latest != nil && l.latest.Entry.IsDeleted }

// getLatest returns the archive that has the log's last settings, writer fence and forced trim.
func (l ArchivedLog) getLatest() *archive.Snapshot {
	if l.latest == nil || l.latest.GetCluster() != l.GetCluster() {
		return l.Snapshot
	}
	return l.latest
}

// readDescription returns nil if the archive has none. A restore must not end the encryption, and the store can be
// changed without a key, so a description without one gets that of the last segment.
func (l ArchivedLog) readDescription(ctx context.Context) (*archive.Description, error) {
	description, err := l.getLatest().ReadDescription(ctx)
	if err == nil && description == nil {
		description, err = l.ReadDescription(ctx)
	}
	if description != nil {
		description.Policy.Archive.KeyID = cmp.Or(description.Policy.Archive.KeyID, l.Last.KeyID)
	}
	return description, err
}

// GetName returns the name under which the log is restored.
func (l ArchivedLog) GetName() string { return cmp.Or(l.Entry.Name, fmt.Sprint("log-", l.Entry.Log)) }

// LogSelection says which logs to restore.
type LogSelection struct {
	// URLs has the stores of one cluster. Unless Cluster is set, each must lead to the same.
	URLs         []string
	StoreOptions archive.StoreOptions
	Cluster      ids.ClusterID
	ExcludedLogs []ids.LogID
}

// SelectLogs returns at least one log, in order of IDs, and warnings about their sources. It skips the deleted
// ones. Of a log whose archive_url has changed from one store to another, it takes the later archive.
func SelectLogs(ctx context.Context, selection LogSelection) (logs []ArchivedLog, warnings []string, err error) {
	logsByID, latestByID := map[ids.LogID]ArchivedLog{}, map[ids.LogID]*archive.Snapshot{}
	requested := selection.Cluster
	for _, url := range selection.URLs {
		store, err := archive.OpenStore(url, selection.StoreOptions)
		if err != nil {
			return nil, nil, err
		}
		cluster, err := archive.ReadCluster(ctx, store, requested)
		if err == nil && cmp.Or(selection.Cluster, cluster.ID) != cluster.ID {
			err = fmt.Errorf("it is of cluster %s, and that at %s of cluster %s; choose one with --archive-cluster",
				cluster.ID, selection.URLs[0], selection.Cluster)
		}
		if err != nil {
			return nil, nil, fmt.Errorf("open the archive at %s: %w", url, err)
		}
		selection.Cluster = cluster.ID
		for _, snapshot := range slices.Concat(cluster.Logs, cluster.ListInheritedLogs()) {
			id := snapshot.Entry.Log
			if other, isFound := logsByID[id]; !isFound || compareArchives(snapshot, other.Snapshot) > 0 {
				logsByID[id] = ArchivedLog{Snapshot: snapshot, URL: url}
			}
			if latest := latestByID[id]; snapshot.GetCluster() == cluster.ID && (latest == nil || snapshot.GetEpoch() > latest.GetEpoch()) {
				latestByID[id] = snapshot
			}
		}
	}
	if _, isFound := logsByID[ids.DefaultLog]; !isFound {
		warnings = append(warnings, "the log default has no archive there, so it starts empty")
	}
	for _, id := range selection.ExcludedLogs {
		if _, isFound := logsByID[id]; !isFound {
			return nil, nil, topology.Refuse("the archive of cluster %s has no log with the excluded ID %d", selection.Cluster, id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(logsByID)) {
		log := logsByID[id]
		if log.latest = latestByID[id]; !log.isDeleted() && !slices.Contains(selection.ExcludedLogs, id) {
			logs = append(logs, log)
		}
	}
	for _, log := range logs {
		if log.GetCluster() != selection.Cluster {
			warnings = append(warnings, fmt.Sprintf("%s comes from cluster %s, since %s, which was restored from that, has not archived it",
				log.Entry.FormatLog(), log.GetCluster(), selection.Cluster))
		}
	}
	return logs, warnings, cmp.Or(checkEncryption(logs), checkSelectedLogs(selection.Cluster, logs))
}

func checkEncryption(logs []ArchivedLog) error {
	for _, log := range logs {
		if err := log.CheckEncryption(); err != nil {
			return fmt.Errorf("%s: %w", log.Entry.FormatLog(), err)
		}
	}
	return nil
}

func compareArchives(left, right *archive.Snapshot) int {
	return cmp.Or(cmp.Compare(left.Last.Term, right.Last.Term), cmp.Compare(left.Last.End.Position, right.Last.End.Position),
		cmp.Compare(left.GetEpoch(), right.GetEpoch()))
}

func checkSelectedLogs(cluster ids.ClusterID, logs []ArchivedLog) error {
	switch {
	case len(logs) == 0:
		return topology.Refuse("every archived log of cluster %s is deleted or excluded", cluster)
	case len(logs) == 1 && logs[0].Entry.Log == ids.DefaultLog && !logs[0].HasSegment():
		return fmt.Errorf("cluster %s has archived no segment yet", cluster)
	case len(logs) > topology.MaxLogCount:
		return topology.Refuse("the archive has %d logs, and a cluster holds %d; leave some out with --exclude-log-id",
			len(logs), topology.MaxLogCount)
	}
	logsByName := map[string]ArchivedLog{}
	for _, log := range logs {
		if other, isTaken := logsByName[log.GetName()]; isTaken {
			return topology.Refuse("two logs have one name, and the archive has no record that either was deleted; "+
				"leave one out with --exclude-log-id:\n  %s, of cluster %s\n  %s, of cluster %s",
				other.Entry.FormatLog(), other.Describe(), log.Entry.FormatLog(), log.Describe())
		}
		logsByName[log.GetName()] = log
	}
	return nil
}
