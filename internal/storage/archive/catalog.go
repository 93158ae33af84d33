package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// The catalog names a cluster's logs for a reader without that cluster. Each log has its own directory in it, whose entry
// with the highest epoch counts. That of ids.DefaultLog is optional: 0.4.0 stores none, and ignores it.

const catalogDirectory = "catalog"

var (
	catalogKeyPattern   = regexp.MustCompile(`^[^/]+/` + catalogDirectory + `/log-(\d+)/([0-9a-f]{16})-(live|deleted)-([a-z0-9._-]+)\.json$`)
	logDirectoryPattern = regexp.MustCompile(`^log-([1-9]\d*)$`)
)

// CatalogEntry is what the key of a Description says. If the store has lost that, Epoch is 0 and Name is empty.
type CatalogEntry struct {
	Cluster   ids.ClusterID
	Log       ids.LogID
	Epoch     ids.Epoch
	Name      string
	IsDeleted bool
}

// Description is the part of a log's record that a restore brings back.
type Description struct {
	Name      string             `json:"name"`
	CreatedAt time.Time          `json:"created_at"`
	Policy    topology.Policy    `json:"policy"`
	Placement topology.Placement `json:"placement,omitzero"`
	// Generation gives a store to which the log returns a newer entry than any other store has.
	Generation ids.Epoch `json:"generation,omitempty"`
}

// Describe returns the Description of a log.
func Describe(record *topology.Configuration) Description {
	return Description{record.GetName(), record.CreatedAt, record.Policy, record.Placement, record.Archive.Generation}
}

func (d *Description) isEqual(other *Description) bool {
	return d.Name == other.Name && d.Policy == other.Policy && d.Placement.Equal(other.Placement) && d.Generation == other.Generation
}

func getCatalogDirectory(cluster ids.ClusterID, log ids.LogID) string {
	return fmt.Sprintf("%s/%s/log-%d", cluster, catalogDirectory, log)
}

// getKey sorts the newest entry first.
func (e CatalogEntry) getKey() string {
	state := "live"
	if e.IsDeleted {
		state = "deleted"
	}
	return fmt.Sprintf("%s/%016x-%s-%s.json", getCatalogDirectory(e.Cluster, e.Log), ^uint64(e.Epoch), state, e.Name)
}

// FormatLog names the log in a message.
func (e CatalogEntry) FormatLog() string {
	switch {
	case e.Log == ids.DefaultLog:
		return "log " + topology.DefaultLogName
	case e.Name == "":
		return fmt.Sprintf("the log with ID %d, whose name is lost", e.Log)
	case e.IsDeleted:
		return fmt.Sprintf("the deleted log %s (ID %d)", e.Name, e.Log)
	}
	return fmt.Sprintf("log %s (ID %d)", e.Name, e.Log)
}

// readCatalog returns the newest entry of each log under directory.
func readCatalog(ctx context.Context, store Store, cluster ids.ClusterID, directory string) (map[ids.LogID]CatalogEntry, error) {
	entries := map[ids.LogID]CatalogEntry{}
	for listed, err := range listEntries(ctx, store, directory, "") {
		if err != nil {
			return nil, err
		}
		match := catalogKeyPattern.FindStringSubmatch(listed.Key)
		if match == nil {
			continue
		}
		log, _ := strconv.ParseUint(match[1], 10, 64) // The comparison of the keys finds an overflow.
		epoch, _ := strconv.ParseUint(match[2], 16, 64)
		entry := CatalogEntry{cluster, ids.LogID(log), ids.Epoch(^epoch), match[4], match[3] == "deleted"}
		isValid := entry.getKey() == listed.Key && topology.ValidateLogName(entry.Name) == nil &&
			(entry.Log != ids.DefaultLog || entry.Name == topology.DefaultLogName && !entry.IsDeleted)
		if isValid && entry.Epoch > entries[entry.Log].Epoch {
			entries[entry.Log] = entry
		}
	}
	return entries, nil
}

func findCatalogEntry(ctx context.Context, store Store, cluster ids.ClusterID, log ids.LogID) (CatalogEntry, error) {
	entries, err := readCatalog(ctx, store, cluster, getCatalogDirectory(cluster, log))
	return cmp.Or(entries[log], newAbsentEntry(cluster, log)), err
}

// newAbsentEntry stands for that of a log without a stored Description.
func newAbsentEntry(cluster ids.ClusterID, log ids.LogID) CatalogEntry {
	if log == ids.DefaultLog {
		return CatalogEntry{Cluster: cluster, Name: topology.DefaultLogName}
	}
	return CatalogEntry{Cluster: cluster, Log: log}
}

// listCatalog returns ids.DefaultLog and each log that has an entry or other objects, in order of IDs.
func listCatalog(ctx context.Context, store Store, cluster ids.ClusterID) ([]CatalogEntry, error) {
	names, err := store.ListDirectories(ctx, string(cluster)) // A log's entry is stored before its other objects, so this comes first.
	if err != nil {
		return nil, err
	}
	entries, err := readCatalog(ctx, store, cluster, string(cluster)+"/"+catalogDirectory)
	if err != nil {
		return nil, err
	}
	entries[ids.DefaultLog] = cmp.Or(entries[ids.DefaultLog], newAbsentEntry(cluster, ids.DefaultLog))
	for _, name := range names {
		number, parseError := strconv.ParseUint(strings.TrimPrefix(name, "log-"), 10, 64)
		log := ids.LogID(number)
		if !logDirectoryPattern.MatchString(name) || parseError != nil || entries[log].Name != "" {
			continue
		}
		if isFound, err := hasObjects(ctx, store, getLogDirectory(cluster, log)); err != nil {
			return nil, err
		} else if isFound {
			entries[log] = newAbsentEntry(cluster, log)
		}
	}
	return slices.SortedFunc(maps.Values(entries), func(left, right CatalogEntry) int { return cmp.Compare(left.Log, right.Log) }), nil
}

// resolveLog takes a name only if no other log with objects has had it or may have it, and no cluster has deleted that log.
func resolveLog(ctx context.Context, store Store, selector Selector) (ids.LogID, error) {
	if selector.ID != ids.DefaultLog || selector.Name == "" || selector.Name == topology.DefaultLogName {
		return selector.ID, nil
	}
	clusters, err := selectClusters(ctx, store, selector.Cluster)
	if err != nil {
		return 0, err
	}
	var matches []CatalogEntry
	for _, cluster := range clusters {
		entries, err := listCatalog(ctx, store, cluster)
		if err != nil {
			return 0, err
		}
		for _, entry := range entries {
			isMatch := entry.Name == selector.Name || entry.Name == ""
			if isMatch && entry.IsDeleted { // It may have been purged.
				if isMatch, err = hasObjects(ctx, store, getLogDirectory(cluster, entry.Log)); err != nil {
					return 0, err
				}
			}
			if isMatch {
				matches = append(matches, entry)
			}
		}
	}
	if len(matches) == 0 {
		return 0, fmt.Errorf("%w of a log named %s; 'epochlog archive list URL' names the logs there", ErrNoArchive, selector.Name)
	}
	if slices.ContainsFunc(matches, func(e CatalogEntry) bool { return e.Log != matches[0].Log || e.IsDeleted || e.Name == "" }) {
		return 0, describeMatches(ctx, store, selector.Name, matches)
	}
	return matches[0].Log, nil
}

func describeMatches(ctx context.Context, store Store, name string, matches []CatalogEntry) error {
	const maxLineCount = 20
	lines := []string{fmt.Sprintf("the name %s does not identify one existing log; choose one with --archive-log-id:", name)}
	for _, entry := range matches[:min(len(matches), maxLineCount)] {
		s, err := readLogSnapshot(ctx, store, entry)
		if err != nil {
			return err
		}
		lines = append(lines, fmt.Sprintf("%s, of cluster %s", entry.FormatLog(), s.Describe()))
	}
	if len(matches) > maxLineCount {
		lines = append(lines, fmt.Sprintf("and %d more, which 'epochlog archive list URL' shows", len(matches)-maxLineCount))
	}
	return errors.New(strings.Join(lines, "\n  "))
}

// GetEpoch returns the latest epoch of the log that the store shows. It is higher in a store to which the log has moved.
func (s *Snapshot) GetEpoch() ids.Epoch { return max(s.Entry.Epoch, s.archive.Epoch) }

// ReadDescription returns nil if that of the log is lost or damaged.
func (s *Snapshot) ReadDescription(ctx context.Context) (*Description, error) {
	return readDescription(ctx, s.archive.store, s.Entry)
}

func readDescription(ctx context.Context, store Store, entry CatalogEntry) (*Description, error) {
	description := new(Description)
	err := ErrNotFound
	if entry.Epoch != 0 {
		err = readDocument(ctx, store, entry.getKey(), description)
	}
	if isUnreadable(err) {
		return nil, nil //nolint:nilnil // Readers manage without it.
	}
	return description, err
}

// storeDescription leaves an entry of the same or a later epoch. It supersedes that of a deletion which the witnesses have lost.
func (u *Uploader) storeDescription(ctx context.Context, l *Log, _ Source, task *Task) error {
	a := l.archive
	newest, err := findCatalogEntry(ctx, a.store, a.Cluster, a.Log)
	if err != nil || newest == u.catalogEntry && u.description.isEqual(&task.Description) {
		return err
	}
	stored, err := readDescription(ctx, a.store, newest)
	if err != nil {
		return err
	}
	isCurrent := stored != nil && !newest.IsDeleted && stored.isEqual(&task.Description)
	if !isCurrent && newest.Epoch < task.Epoch {
		next := CatalogEntry{Cluster: a.Cluster, Log: a.Log, Epoch: task.Epoch, Name: task.Description.Name}
		if err := ignoreExisting(writeDocument(ctx, a.store, next.getKey(), task.Description)); err != nil {
			return err
		}
		if newest.Epoch != 0 {
			_ = a.store.Delete(ctx, newest.getKey()) // One that stays sorts later, and is never read.
		}
		newest, isCurrent = next, true
	}
	u.description, u.catalogEntry = task.Description, CatalogEntry{}
	if isCurrent { // Otherwise each audit compares them again.
		u.catalogEntry = newest
	}
	return nil
}
