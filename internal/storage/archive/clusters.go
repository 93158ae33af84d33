package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxRootListings bounds the search for clusters in a store that is shared with other data.
	maxRootListings = 64
	// maxConcurrentSnapshots bounds the logs of a cluster whose ends are searched at once.
	maxConcurrentSnapshots = 16
)

var clusterKeyPattern = regexp.MustCompile(
	`^(?:(?:` + identityDirectory + `|` + proposalDirectory + `)/([\w-]+)\.json$|([\w-]+)/(?:log-\d+|` + catalogDirectory + `)/)`)

// listClusters also finds those whose identity is lost.
func listClusters(ctx context.Context, store Store) ([]ids.ClusterID, error) {
	clusters := map[ids.ClusterID]bool{}
	addEntry := func(entry Entry) {
		if match := clusterKeyPattern.FindStringSubmatch(entry.Key); match != nil {
			clusters[ids.ClusterID(match[1]+match[2])] = true
		}
	}
	for _, directory := range []string{identityDirectory, proposalDirectory} { // Only the latter has one whose `default` is elsewhere.
		for entry, err := range listEntries(ctx, store, directory, "") {
			if addEntry(entry); err != nil {
				return nil, err
			}
		}
	}
	after := ""
	for range maxRootListings {
		entries, err := store.List(ctx, "", after, firstPageEntries)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			addEntry(entry)
			after = entry.Key
		}
		if len(entries) < firstPageEntries {
			break
		}
		if directory, _, isNested := strings.Cut(after, "/"); isNested {
			after = max(after, directory+"0") // It sorts after all keys in the directory.
		}
	}
	return slices.Sorted(maps.Keys(clusters)), nil
}

// ClusterSnapshot holds the logs that one cluster has in a store.
type ClusterSnapshot struct {
	ID ids.ClusterID
	// Logs is in order of IDs, and includes the deleted ones.
	Logs []*Snapshot
	// Others is that of Snapshot.
	Others []*ClusterSnapshot
}

// ReadCluster finds the ends of all logs of cluster. That may be empty, if the store has one cluster, or one that is plainly the main line.
func ReadCluster(ctx context.Context, store Store, cluster ids.ClusterID) (*ClusterSnapshot, error) {
	return chooseCluster(ctx, store, cluster, listCatalog)
}

// ListClusters returns cluster, or all if that is empty, without choosing. It sets no Others.
func ListClusters(ctx context.Context, store Store, cluster ids.ClusterID) ([]*ClusterSnapshot, error) {
	return readCandidates(ctx, store, cluster, listCatalog)
}

// logLister returns the logs of a cluster that a reader needs, in order of IDs.
type logLister func(context.Context, Store, ids.ClusterID) ([]CatalogEntry, error)

func selectOneLog(log ids.LogID) logLister {
	return func(ctx context.Context, store Store, cluster ids.ClusterID) ([]CatalogEntry, error) {
		entry, err := findCatalogEntry(ctx, store, cluster, log)
		return []CatalogEntry{entry}, err
	}
}

func selectClusters(ctx context.Context, store Store, cluster ids.ClusterID) ([]ids.ClusterID, error) {
	if cluster != "" {
		return []ids.ClusterID{cluster}, nil
	}
	return listClusters(ctx, store)
}

// readClusterSnapshot leaves out a log of which the store has no identity, catalog entry or segment.
func readClusterSnapshot(ctx context.Context, store Store, cluster ids.ClusterID, listLogs logLister) (*ClusterSnapshot, error) {
	entries, err := listLogs(ctx, store, cluster)
	if err != nil {
		return nil, err
	}
	logs := make([]*Snapshot, len(entries))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentSnapshots)
	for index, entry := range entries {
		group.Go(func() (err error) {
			logs[index], err = readLogSnapshot(ctx, store, entry)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	isAbsent := func(s *Snapshot) bool { return !s.HasSegment() && s.archive.ID == "" && s.Entry.Epoch == 0 }
	return &ClusterSnapshot{ID: cluster, Logs: slices.DeleteFunc(logs, isAbsent)}, nil
}

// ErrNoArchive reports a store without an object of the requested cluster or log.
var ErrNoArchive = errors.New("found no archive")

func readCandidates(ctx context.Context, store Store, cluster ids.ClusterID, listLogs logLister) ([]*ClusterSnapshot, error) {
	clusters, err := selectClusters(ctx, store, cluster)
	if err != nil {
		return nil, err
	}
	var candidates []*ClusterSnapshot
	for _, id := range clusters {
		candidate, err := readClusterSnapshot(ctx, store, id, listLogs)
		if err != nil {
			return nil, err
		} else if len(candidate.Logs) > 0 {
			candidates = append(candidates, candidate)
		}
	}
	switch {
	case len(candidates) > 0:
		return candidates, nil
	case cluster != "":
		return nil, fmt.Errorf("%w: cluster %s %w there", ErrNoArchive, cluster, errNoSegment)
	case len(clusters) > 0:
		return nil, fmt.Errorf("%w of that log; 'epochlog archive list URL' names the logs there", ErrNoArchive)
	}
	return nil, fmt.Errorf("%w: no cluster has an object there", ErrNoArchive)
}

// chooseCluster never guesses: unless cluster is set, it takes one only if it supersedes every other.
func chooseCluster(ctx context.Context, store Store, cluster ids.ClusterID, listLogs logLister) (*ClusterSnapshot, error) {
	candidates, err := readCandidates(ctx, store, cluster, listLogs)
	if err != nil {
		return nil, err
	}
	if cluster != "" {
		var ancestors []*ClusterSnapshot
		for _, id := range candidates[0].listAncestors() {
			if ancestor, err := readClusterSnapshot(ctx, store, id, listLogs); err == nil { // It may be gone, and is not needed.
				ancestors = append(ancestors, ancestor)
			}
		}
		candidates[0].setOthers(ancestors)
		return candidates[0], nil
	}
	var descriptions []string
	for index, c := range candidates {
		c.setOthers(slices.Concat(candidates[:index], candidates[index+1:]))
		if !slices.ContainsFunc(c.Others, func(other *ClusterSnapshot) bool { return !c.supersedes(other) }) {
			return c, nil
		}
		descriptions = append(descriptions, c.describe())
	}
	return nil, fmt.Errorf("found the archives of %d clusters; choose one with --archive-cluster:\n  %s",
		len(candidates), strings.Join(descriptions, "\n  "))
}

// FindLog returns nil if the cluster has no such log in the store.
func (c *ClusterSnapshot) FindLog(log ids.LogID) *Snapshot {
	index, isFound := slices.BinarySearchFunc(c.Logs, log, func(s *Snapshot, log ids.LogID) int { return cmp.Compare(s.Entry.Log, log) })
	if !isFound {
		return nil
	}
	return c.Logs[index]
}

func (c *ClusterSnapshot) setOthers(others []*ClusterSnapshot) {
	c.Others = others
	for _, s := range c.Logs {
		for _, other := range others {
			if same := other.FindLog(s.Entry.Log); same != nil {
				s.Others = append(s.Others, same)
			}
		}
	}
}

// listAncestors returns the clusters from which any log has inherited records.
func (c *ClusterSnapshot) listAncestors() (clusters []ids.ClusterID) {
	for _, s := range c.Logs {
		for _, ancestor := range s.archive.Ancestors {
			if !slices.Contains(clusters, ancestor.Cluster) {
				clusters = append(clusters, ancestor.Cluster)
			}
		}
	}
	return clusters
}

// supersedes reports whether other was restored from c, created and deleted no log by itself, and added no record to any.
func (c *ClusterSnapshot) supersedes(other *ClusterSnapshot) bool {
	return slices.Contains(other.listAncestors(), c.ID) && !slices.ContainsFunc(other.Logs, func(inherited *Snapshot) bool {
		s := c.FindLog(inherited.Entry.Log)
		if s == nil || inherited.Entry.IsDeleted && !s.Entry.IsDeleted {
			return true
		}
		isEmpty := inherited.Last.End.Offset == 0 && len(inherited.archive.Ancestors) == 0
		return !isEmpty && !s.supersedes(inherited)
	})
}

func (c *ClusterSnapshot) describe() string {
	if len(c.Logs) == 1 {
		return c.Logs[0].Describe()
	}
	newest := slices.MaxFunc(c.Logs, func(left, right *Snapshot) int { return cmp.Compare(left.Last.UnixNano, right.Last.UnixNano) })
	return fmt.Sprintf("%s (in %s, the last written of its %d logs)", newest.Describe(), newest.Entry.FormatLog(), len(c.Logs))
}

// ListInheritedLogs returns the logs of c's ancestors of which c has archived no segment, each as its latest ancestor has it.
// The store cannot tell a log that c had yet to archive from one that it never had.
func (c *ClusterSnapshot) ListInheritedLogs() (inherited []*Snapshot) {
	ancestorIDs := c.listAncestors()
	ancestors := slices.DeleteFunc(slices.Clone(c.Others), func(other *ClusterSnapshot) bool { return !slices.Contains(ancestorIDs, other.ID) })
	slices.SortStableFunc(ancestors, func(left, right *ClusterSnapshot) int {
		return cmp.Compare(len(right.listAncestors()), len(left.listAncestors()))
	})
	isDecided := map[ids.LogID]bool{}
	for _, ancestor := range ancestors {
		for _, s := range ancestor.Logs {
			own := c.FindLog(s.Entry.Log)
			if own != nil && own.HasSegment() || isDecided[s.Entry.Log] || s.needsAncestor() && !s.Entry.IsDeleted {
				continue
			}
			isDecided[s.Entry.Log] = true
			if own != nil || !s.Entry.IsDeleted {
				inherited = append(inherited, s)
			}
		}
	}
	return inherited
}

// needsAncestor reports whether the log was restored, and its cluster has yet to store a term history of it.
func (s *Snapshot) needsAncestor() bool { return !s.HasSegment() && len(s.archive.Ancestors) > 0 }

// supersedes reports whether other was restored from s, and has added no record. Later records of s prove
// nothing: a lost cluster that is powered on again archives the WAL of its database's crash recovery.
func (s *Snapshot) supersedes(other *Snapshot) bool {
	fork, isAncestor := other.findInheritedEnd(s)
	return isAncestor && s.Last.End.Offset >= fork.Offset && other.Last.End.Offset <= fork.Offset
}

// findInheritedEnd returns the end of the log that s inherited from ancestor.
func (s *Snapshot) findInheritedEnd(ancestor *Snapshot) (ids.Point, bool) {
	index := slices.IndexFunc(s.archive.Ancestors, func(entry topology.Ancestor) bool { return entry.Cluster == ancestor.GetCluster() })
	if index < 0 {
		return ids.Point{}, false
	}
	end := s.archive.Ancestors[index].End
	for _, term := range s.Branch.Terms { // An override may have replaced inherited log since the identity was stored.
		if term.Start.Position < end.Position && term.Term > ancestor.Branch.Terms.LastTerm() && ancestor.HasSegment() {
			return term.Start, true
		}
	}
	return end, true
}

// Describe says in one line where the cluster's log ends, and how it relates to that of Others.
func (s *Snapshot) Describe() string {
	text := fmt.Sprintf("%s has no segment yet", s.GetCluster())
	if s.HasSegment() {
		text = fmt.Sprintf("%s ends at offset %d, as of %s", s.GetCluster(), s.Last.End.Offset, time.Unix(0, s.Last.UnixNano).UTC().Format(time.RFC3339))
	}
	if ancestors := s.archive.Ancestors; len(ancestors) > 0 {
		parent := ancestors[len(ancestors)-1]
		text += fmt.Sprintf("; it was restored from %s at offset %d", parent.Cluster, parent.End.Offset)
	}
	return strings.Join(append([]string{text}, s.ListOmissions()...), "; ")
}

// ListOmissions describes the log that ancestors archived after s was restored from them.
func (s *Snapshot) ListOmissions() (omissions []string) {
	for _, other := range s.Others {
		if fork, isAncestor := s.findInheritedEnd(other); isAncestor && other.Last.End.Offset > fork.Offset {
			omissions = append(omissions, fmt.Sprintf("it lacks the %d records that cluster %s saved after the restore at offset %d",
				other.Last.End.Offset-fork.Offset, other.GetCluster(), fork.Offset))
		}
	}
	return omissions
}
