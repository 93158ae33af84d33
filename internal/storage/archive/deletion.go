package archive

import (
	"context"
	"fmt"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Deletion is a committed deletion of a log, which the catalog at URL is to record.
type Deletion struct {
	URL     string        `json:"url"`
	Cluster ids.ClusterID `json:"cluster"`
	Log     ids.LogID     `json:"log"`
	// Epoch is that of the log's last record.
	Epoch       ids.Epoch   `json:"epoch"`
	Description Description `json:"description"`
}

// NewDeletion takes any record of the log, and the epoch of its deletion.
func NewDeletion(record *topology.Configuration, epoch ids.Epoch) Deletion {
	return Deletion{record.Policy.Archive.URL, record.Cluster, record.Log, epoch, Describe(record)}
}

// Record stores the deletion, if store has an object of the cluster. A restored log may have none of its own yet. Any number of nodes may do so.
func (d *Deletion) Record(ctx context.Context, store Store) error {
	for _, directory := range []string{getCatalogDirectory(d.Cluster, d.Log), string(d.Cluster)} {
		if isFound, err := hasObjects(ctx, store, directory); err != nil {
			return err
		} else if isFound {
			entry := CatalogEntry{d.Cluster, d.Log, d.Epoch, d.Description.Name, true}
			return ignoreExisting(writeDocument(ctx, store, entry.getKey(), d.Description))
		}
	}
	return fmt.Errorf("%w: it has no object of log %s", ErrWrongStore, d.Description.Name)
}

// IsPurged reports whether the log was deleted, and has no segment or identity left.
func (s *Snapshot) IsPurged() bool { return s.Entry.IsDeleted && !s.HasSegment() && s.archive.ID == "" }

// Purge is the removal of a deleted log's objects.
type Purge struct {
	Snapshot    *Snapshot
	ObjectCount int
	ByteCount   int64
}

// PlanPurge refuses a log whose deletion the catalog does not record, or whose objects a restored cluster may read.
func PlanPurge(ctx context.Context, store Store, cluster ids.ClusterID, log ids.LogID) (*Purge, error) {
	candidates, err := readCandidates(ctx, store, "", selectOneLog(log))
	if err != nil {
		return nil, err
	}
	var s *Snapshot
	for _, candidate := range candidates {
		if cluster == "" && s != nil {
			return nil, fmt.Errorf("clusters %s and %s both have that log; choose one with --archive-cluster", s.GetCluster(), candidate.ID)
		} else if cluster == "" || candidate.ID == cluster {
			s = candidate.Logs[0]
		}
	}
	if s == nil {
		return nil, fmt.Errorf("%w of the log with ID %d in cluster %s", ErrNoArchive, log, cluster)
	} else if !s.Entry.IsDeleted {
		return nil, fmt.Errorf("the archive has no record that %s was deleted", s.Entry.FormatLog())
	}
	for _, candidate := range candidates {
		if err := checkIndependence(ctx, candidate.Logs[0], s); err != nil {
			return nil, err
		}
	}
	if err := s.checkHeirsHaveStarted(ctx, candidates); err != nil {
		return nil, err
	}
	purge := &Purge{Snapshot: s}
	return purge, purge.visitObjects(ctx, func(entry Entry) error {
		purge.ObjectCount, purge.ByteCount = purge.ObjectCount+1, purge.ByteCount+entry.ByteCount
		return nil
	})
}

// checkIndependence fails if heir, the same log in any cluster, has no copy of a segment or backup that it has inherited from ancestor.
func checkIndependence(ctx context.Context, heir, ancestor *Snapshot) error {
	if _, isHeir := heir.findInheritedEnd(ancestor); !isHeir || heir.IsPurged() {
		return nil
	}
	claim, err := heir.ReadClaim(ctx)
	if err != nil {
		return err
	}
	isDependent := !heir.HasSegment()
	for segment, err := range heir.listAfter(ctx, claim.Expired) {
		if err != nil {
			return err
		}
		isDependent = isDependent || heir.isInherited(&segment)
	}
	if isDependent {
		return fmt.Errorf("cluster %s was restored from %s, and still needs its objects of that log",
			heir.GetCluster(), ancestor.GetCluster())
	}
	// No cluster copies a base backup, and a newer one does not replace it for an earlier time.
	hasBackups, err := hasObjects(ctx, ancestor.archive.store, getBackupDirectory(ancestor.GetCluster(), ancestor.Entry.Log))
	if err == nil && hasBackups {
		return fmt.Errorf("cluster %s was restored from %s, and uses its base backups of that log; delete each that you no longer need "+
			"with `epochlog postgres backup delete ID --archive URL --archive-cluster %[2]s --archive-log-id %d --allow-last`",
			heir.GetCluster(), ancestor.GetCluster(), ancestor.Entry.Log)
	}
	return err
}

// visitObjects spares the entry of the deletion, so that a purge can be repeated, and no late upload revives the log.
func (p *Purge) visitObjects(ctx context.Context, visit func(Entry) error) error {
	s := p.Snapshot
	for _, directory := range []string{s.getDirectory(), getCatalogDirectory(s.Entry.Cluster, s.Entry.Log)} {
		for entry, err := range listEntries(ctx, s.archive.store, directory, "") {
			if err == nil && entry.Key != s.Entry.getKey() {
				err = visit(entry)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// Execute deletes the objects. It plans again, since the log may have been revived or inherited while the operator read the plan.
func (p *Purge) Execute(ctx context.Context) error {
	store, entry := p.Snapshot.archive.store, p.Snapshot.Entry
	current, err := PlanPurge(ctx, store, entry.Cluster, entry.Log)
	if err != nil {
		return err
	}
	return current.visitObjects(ctx, func(object Entry) error { return store.Delete(ctx, object.Key) })
}
