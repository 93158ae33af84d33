package provision

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/placement"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// InitFromArchive is InitWithAuthority for a cluster that continues logs, a result of SelectLogs.
// Every replica starts with the last segment, and copies its window from the archive. The new cluster
// archives under its own ID, inherited log included, so it does no harm to an old one that is alive after all.
func InitFromArchive(ctx context.Context, description *config.Topology, directory string, rootsPEM []byte,
	logs []ArchivedLog,
) (*Cluster, error) {
	described := *description
	isKeyKnown := described.Policy.Archive.KeyID != ""
	if first := logs[0]; first.Entry.Log == ids.DefaultLog {
		stored, err := first.readDescription(ctx)
		if err != nil {
			return nil, &LogError{first.Entry, err}
		} else if stored != nil && !isKeyKnown {
			described.Policy.Archive.KeyID, isKeyKnown = stored.Policy.Archive.KeyID, true
		}
		if err := adaptPolicy(&described.Policy, first); err != nil {
			return nil, err
		}
		if own := description.Policy.Archive.URL; own != "" && own != described.Policy.Archive.URL {
			return nil, topology.Refuse("the topology has archive_url %s, but the cluster must continue the archive at %s", own, first.URL)
		}
	}
	// New logs take the key of the default log, which may have no segment that shows it.
	described.Policy.Archive.KeyID = cmp.Or(described.Policy.Archive.KeyID, findNewestKey(logs))
	genesis, err := buildGenesis(&described)
	if err != nil {
		return nil, err
	}
	genesis.ReusedOffset = new(ids.Offset(0))
	return createCluster(&described, genesis, func(cluster *Cluster, dataDirectories map[string]string) (err error) {
		r := &restorer{Cluster: cluster, policy: description.Policy, stores: map[string]*nodeStore{}}
		defer func() {
			for _, store := range r.stores {
				err = errors.Join(err, store.Close())
			}
		}()
		for _, node := range description.Nodes {
			store, err := wal.OpenStore(wal.Options{Directory: dataDirectories[node.Name]})
			if err != nil {
				return err
			}
			r.stores[node.Name] = &nodeStore{Store: store}
		}
		if taken, newest := described.Policy.Archive.KeyID, findNewestKey(logs); !isKeyKnown && taken != newest {
			r.addWarning("the archive has no settings of the log default, so it and new logs get archive_key %s of its last segment, "+
				"although later objects have %s; to use that, set archive_key in the topology", taken, newest)
		}
		return r.restoreLogs(ctx, logs)
	}, directory, rootsPEM)
}

// adaptPolicy makes the policy of a topology fit for log.
func adaptPolicy(policy *topology.Policy, log ArchivedLog) error {
	if log.Branch.Kind == topology.LogKindPostgres && policy.Archive.RecoveryWindow == 0 {
		policy.History = topology.HistoryWindow{UntilTrim: true}
	}
	if log.HasSegment() { // A restore must not end the encryption.
		policy.Archive.KeyID = cmp.Or(policy.Archive.KeyID, log.Last.KeyID)
	}
	return policy.Archive.SetValue("archive_url", log.URL)
}

// findNewestKey returns the key of the newest encrypted one among the last segments of logs, if there is one.
func findNewestKey(logs []ArchivedLog) (id topology.ArchiveKeyID) {
	var storedAt time.Time
	for _, log := range logs {
		if log.Last.KeyID != "" && !log.Last.StoredAt.Before(storedAt) {
			id, storedAt = log.Last.KeyID, log.Last.StoredAt
		}
	}
	return id
}

// MaxConcurrentLogs bounds the logs that a restore reads at once, and so the segments in memory.
const MaxConcurrentLogs = 8

type restorer struct {
	*Cluster
	// policy is that of the topology.
	policy topology.Policy
	stores map[string]*nodeStore
}

// nodeStore is the data directory of a new node, which takes one log at a time.
type nodeStore struct {
	*wal.Store
	mutex sync.Mutex
}

func (r *restorer) restoreLogs(ctx context.Context, logs []ArchivedLog) (err error) {
	hosts := placement.Hosts{}
	for name := range r.stores {
		hosts[name] = placement.Host{}
	}
	planner := placement.NewPlanner(&r.Genesis.Cluster, hosts, placement.NewLoad(&r.Genesis.Configuration))
	var firstRecords []*topology.View
	for _, log := range logs {
		first := r.Genesis
		if log.Entry.Log != ids.DefaultLog {
			if first, err = r.createLog(ctx, planner, log); err != nil {
				return &LogError{log.Entry, err}
			}
			r.Logs = append(r.Logs, first)
		}
		firstRecords = append(firstRecords, first)
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxConcurrentLogs)
	for index, log := range logs {
		group.Go(func() error {
			if err := r.continueLog(ctx, firstRecords[index], log); err != nil {
				return &LogError{log.Entry, err}
			}
			return nil
		})
	}
	return group.Wait()
}

// LogError reports the log that cannot be restored.
type LogError struct {
	Entry archive.CatalogEntry
	Cause error
}

func (e *LogError) Error() string { return fmt.Sprintf("%s: %v", e.Entry.FormatLog(), e.Cause) }

func (e *LogError) Unwrap() error { return e.Cause }

func (r *restorer) addWarning(format string, values ...any) {
	r.Warnings = append(r.Warnings, fmt.Sprintf(format, values...))
}

// createLog gives the log its ID, name, policy and placement, as far as the archive has them and the new nodes permit.
func (r *restorer) createLog(ctx context.Context, planner *placement.Planner, log ArchivedLog) (*topology.View, error) {
	description, err := log.readDescription(ctx)
	if err != nil {
		return nil, err
	}
	if description == nil {
		description = &archive.Description{Policy: r.policy, CreatedAt: time.Now()}
		description.Policy.Archive.Age, description.Policy.Archive.RecoveryWindow = 0, 0
		err = adaptPolicy(&description.Policy, log)
		r.addWarning("the archive has lost the settings of log %s, so it gets the topology's policy, with archive_age forever",
			log.GetName())
	} else {
		err = description.Policy.Archive.SetValue("archive_url", log.URL)
	}
	if err != nil {
		return nil, err
	}
	// Place and CreateLog take a log's policy from this record.
	template := &topology.Configuration{Policy: description.Policy}
	change := topology.Change{Kind: topology.KindCreateLog, Log: log.Entry.Log, Name: log.GetName(), Time: description.CreatedAt}
	if _, err := topology.CheckCreation(&r.Genesis.Cluster, template, change); err != nil {
		template.Policy.SyncStandbys, template.Policy.NormalSyncStandbys, template.Policy.SyncSites = r.policy.SyncStandbys, 0, r.policy.SyncSites
		r.addWarning("log %s gets sync_standbys = %d instead of %d, with sync_sites = %d: %v",
			change.Name, r.policy.SyncStandbys, description.Policy.SyncStandbys, r.policy.GetSyncSites(), err)
	}
	change.Placement = description.Placement
	if _, err := topology.CheckCreation(&r.Genesis.Cluster, template, change); err != nil {
		change.Placement = topology.Placement{IsAll: description.Placement.IsAll}
		if len(description.Placement.Replicas) > 0 {
			r.addWarning("log %s gets the replicas auto instead of %s: %v", change.Name, description.Placement, err)
		}
	}
	if change, err = planner.Place(template, change); err != nil {
		return nil, err
	}
	return topology.CreateLog(&r.Genesis.Cluster, template, change)
}

// continueLog makes first, the record of a new log, continue log, and writes the last segment to its replicas.
func (r *restorer) continueLog(ctx context.Context, first *topology.View, log ArchivedLog) error {
	snapshot, latest := log.Snapshot, log.getLatest()
	continuation, err := snapshot.Continue(ctx, time.Now())
	if err != nil {
		return err
	}
	first.Epoch, first.LogKind = ids.Epoch(continuation.Term), cmp.Or(snapshot.Branch.Kind, first.LogKind)
	// The archive does not say whether an override had replaced its last record, so an offset cannot stand for that record either.
	first.ReusedOffset = new(max(snapshot.Last.End.Offset, 1) - 1)
	if isFenced, err := latest.HasWriterFence(ctx); err != nil {
		return err
	} else if isFenced && first.LogKind != topology.LogKindPostgres {
		first.WriterFence = topology.WriterFence{IsSet: true, Epoch: first.Epoch}
	}
	if !snapshot.HasSegment() {
		return nil
	}
	trimOffset := min(max(snapshot.Branch.TrimOffset, latest.Branch.TrimOffset), snapshot.Last.End.Offset)
	firstOffset, err := snapshot.FindFirstClaimed(ctx, trimOffset)
	if err != nil {
		return err
	}
	first.TrimOffset, first.ForcedTrimOffset = trimOffset, trimOffset
	first.Archive.Ancestors, first.Archive.StartOffset = continuation.Ancestors, min(firstOffset, snapshot.Last.Start.Offset)
	first.Archive.FormerAncestors = continuation.FormerAncestors
	if first.Archive.Released, err = findUnclaimedLog(ctx, snapshot, first.Archive.StartOffset); err != nil {
		return err
	}
	if err := inheritWindowStarts(ctx, first, snapshot); err != nil {
		return err
	}
	first.Baseline = topology.Baseline{} // The first primary finds out which log it has inherited.
	var writers errgroup.Group
	for _, member := range first.Members {
		writers.Go(func() error { return r.stores[member.Name].writeLog(first.Log, continuation.Batches) })
	}
	return writers.Wait()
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
	if trimOffset <= snapshot.Last.End.Offset { // Otherwise the archive lacks the log that justified it.
		genesis.TrimOffset = max(genesis.TrimOffset, trimOffset)
	}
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

// writeLog stores batches as the saved log of a new replica.
func (s *nodeStore) writeLog(id ids.LogID, batches []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.CloseLogs([]ids.LogID{id}) // Otherwise each log would keep its files open and its cache.
	logs, logErrors := s.OpenLogs([]ids.LogID{id})
	log, err := logs[0], logErrors[0]
	if err == nil {
		err = log.Append(batches)
	}
	if err == nil {
		err = log.Flush()
	}
	if err == nil {
		err = log.RecordSaved(log.GetState().End)
	}
	return err
}
