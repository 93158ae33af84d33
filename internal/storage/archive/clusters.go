package archive

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// maxRootListings bounds the search for clusters in a store that is shared with other data.
const maxRootListings = 64

var clusterKeyPattern = regexp.MustCompile(`^(?:` + identityDirectory + `/([\w-]+)\.json$|([\w-]+)/log-0/)`)

// listClusters also finds those whose identity is lost.
func listClusters(ctx context.Context, store Store) ([]ids.ClusterID, error) {
	clusters := map[ids.ClusterID]bool{}
	addEntry := func(entry Entry) {
		if match := clusterKeyPattern.FindStringSubmatch(entry.Key); match != nil {
			clusters[ids.ClusterID(match[1]+match[2])] = true
		}
	}
	for entry, err := range listEntries(ctx, store, identityDirectory, "") {
		if addEntry(entry); err != nil {
			return nil, err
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

// chooseSnapshot never guesses: it takes a cluster only if it supersedes every other.
func chooseSnapshot(ctx context.Context, store Store) (*Snapshot, error) {
	clusters, err := listClusters(ctx, store)
	if err != nil {
		return nil, err
	}
	var candidates []*Snapshot
	for _, cluster := range clusters {
		s, err := ReadLogSnapshot(ctx, store, cluster, ids.DefaultLog)
		if err != nil && !errors.Is(err, errNoSegment) {
			return nil, err
		} else if err == nil || s.archive.ID != "" {
			candidates = append(candidates, s)
		}
	}
	if len(candidates) == 0 {
		return nil, errors.New("found no archive: no cluster has an object there")
	}
	var descriptions []string
	for index, s := range candidates {
		s.Others = slices.Concat(candidates[:index], candidates[index+1:])
		if slices.ContainsFunc(s.Others, func(other *Snapshot) bool { return !s.supersedes(ctx, other) }) {
			descriptions = append(descriptions, s.Describe())
			continue
		}
		if s.Last.Key == "" {
			return nil, fmt.Errorf("cluster %s %w yet", s.GetCluster(), errNoSegment)
		}
		return s, nil
	}
	return nil, fmt.Errorf("found the archives of %d clusters; choose one with --archive-cluster:\n  %s", len(candidates), strings.Join(descriptions, "\n  "))
}

// supersedes reports whether other was restored from s, and was a drill: it added no
// record, or s has saved one since the end of other.
func (s *Snapshot) supersedes(ctx context.Context, other *Snapshot) bool {
	fork, isAncestor := other.findInheritedEnd(s)
	if !isAncestor || s.Last.End.Offset < fork.Offset {
		return false
	}
	return other.Last.End.Offset <= fork.Offset || s.Last.End.Offset > fork.Offset && s.hasRecordAfter(ctx, other.Last.UnixNano)
}

// hasRecordAfter is false if the store does not show that. Last.UnixNano is no evidence, since a
// lost cluster that is powered on again ends its segment of old records with a new checkpoint.
func (s *Snapshot) hasRecordAfter(ctx context.Context, unixNano int64) bool {
	offset, err := s.FindTime(ctx, unixNano+1)
	if absent, isAbsent := errors.AsType[*AbsentError](err); isAbsent && absent.Next > 0 {
		offset, err = absent.Next, nil
	}
	return err == nil && offset < s.Last.End.Offset
}

// findInheritedEnd returns the end of the log that s inherited from ancestor.
func (s *Snapshot) findInheritedEnd(ancestor *Snapshot) (ids.Point, bool) {
	index := slices.IndexFunc(s.archive.Ancestors, func(entry topology.Ancestor) bool { return entry.Cluster == ancestor.GetCluster() })
	if index < 0 {
		return ids.Point{}, false
	}
	return s.archive.Ancestors[index].End, true
}

// Describe says in one line where the cluster's log ends, and how it relates to that of Others.
func (s *Snapshot) Describe() string {
	text := fmt.Sprintf("%s has no segment yet", s.GetCluster())
	if s.Last.Key != "" {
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
