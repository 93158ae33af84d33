// Package archive keeps finished segments of a log in an object store, and reads them back.
// docs/formats.md describes the objects, and journal/archive.md the reasons.
//
// These invariants hold at every moment, for any number of uploaders:
//
//   - An object is written once, conditionally, and holds saved log only.
//   - A segment's name ends a prefix of the log: it has the last batch's term and checksum.
//     So the branches that an override leaves share no name, and a term history selects one.
//   - A segment is committed only after its predecessor on its branch, or after a Gap that
//     ends where it starts. So the last segment is the archive's end.
//   - The history of a term is stored before any segment that ends in it.
package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	// FormatVersion covers the keys, the documents, the segments and the settings file.
	FormatVersion = 1

	identityDirectory = "clusters"
	// maxPageEntries is the most that S3 lists in one request.
	maxPageEntries = 1000
	// maxDocumentBytes holds the history of 200,000 terms.
	maxDocumentBytes = 16 << 20
)

// Identity says whose archive a store holds. Only a node that can read it uses the store.
type Identity struct {
	// ID is random, so that two directories at one path are told apart.
	ID      topology.ArchiveID `json:"id"`
	Cluster ids.ClusterID      `json:"cluster"`
	// Ancestors holds the clusters whose log this one continues, oldest first.
	Ancestors []topology.Ancestor `json:"ancestors,omitempty"`
}

// Branch is what a reader without a cluster needs to know about a log.
type Branch struct {
	Terms record.TermHistory `json:"terms"`
	Kind  topology.LogKind   `json:"kind"`
	// TrimOffset hides the records before it.
	TrimOffset ids.Offset `json:"trim_offset,omitempty"`
}

// Gap records that the log from From to To was released before it was archived.
type Gap struct {
	From       ids.Point `json:"from"`
	To         ids.Point `json:"to"`
	RecordedAt time.Time `json:"recorded_at"`
	// Term wrote the batch that starts at To.
	Term ids.Term `json:"term"`
}

// Archive is one cluster's part of a store. It is safe for concurrent use.
type Archive struct {
	Identity
	store Store

	mutex sync.Mutex
	// indexes holds the segments that were read last.
	indexes []*segmentIndex
}

func getIdentityKey(cluster ids.ClusterID) string {
	return path.Join(identityDirectory, string(cluster)+".json")
}

func getLogDirectory(cluster ids.ClusterID, log ids.LogID) string {
	return fmt.Sprintf("%s/log-%d", cluster, log)
}

// Open reads the identity of a cluster's archive. It returns ErrNotFound if there is none.
func Open(ctx context.Context, store Store, cluster ids.ClusterID) (*Archive, error) {
	a := &Archive{store: store}
	if err := readDocument(ctx, store, getIdentityKey(cluster), &a.Identity); err != nil {
		return nil, err
	}
	if a.Cluster != cluster {
		return nil, fmt.Errorf("%w: %s names cluster %s", ErrDamaged, getIdentityKey(cluster), a.Cluster)
	}
	return a, nil
}

// Create is Open, but first writes an identity if there is none. It then writes that a
// second time, and so refuses a store that ignores the condition.
func Create(ctx context.Context, store Store, cluster ids.ClusterID, ancestors []topology.Ancestor) (*Archive, error) {
	a, err := Open(ctx, store, cluster)
	if errors.Is(err, ErrNotFound) {
		identity := Identity{ID: topology.ArchiveID(rand.Text()), Cluster: cluster, Ancestors: ancestors}
		if err = ignoreExisting(writeDocument(ctx, store, getIdentityKey(cluster), identity)); err == nil {
			a, err = Open(ctx, store, cluster)
		}
	}
	if err != nil {
		return nil, err
	}
	if err = writeDocument(ctx, store, getIdentityKey(cluster), a.Identity); err == nil {
		return nil, errors.New("the store overwrote an object although the request had If-None-Match; the archive needs conditional writes")
	}
	return a, ignoreExisting(err)
}

// OpenOnly is Open for a store with the archive of one cluster, unless cluster is set.
func OpenOnly(ctx context.Context, store Store, cluster ids.ClusterID) (*Archive, error) {
	if cluster != "" {
		return Open(ctx, store, cluster)
	}
	entries, err := store.List(ctx, identityDirectory, "", maxPageEntries)
	if err != nil {
		return nil, err
	}
	var clusters []string
	for _, entry := range entries {
		clusters = append(clusters, strings.TrimSuffix(path.Base(entry.Key), ".json"))
	}
	switch len(clusters) {
	case 0:
		return nil, fmt.Errorf("found no archive: there is no object under %s/", identityDirectory)
	case 1:
		return Open(ctx, store, ids.ClusterID(clusters[0]))
	default:
		return nil, fmt.Errorf("found the archives of the clusters %s; choose one with --archive-cluster", strings.Join(clusters, ", "))
	}
}

// CheckIdentity fails unless the store still holds this archive.
func (a *Archive) CheckIdentity(ctx context.Context) error {
	current, err := Open(ctx, a.store, a.Cluster)
	if err == nil && current.ID != a.ID {
		return fmt.Errorf("the store now holds archive %s, expected %s", current.ID, a.ID)
	}
	return err
}

// getKey sorts the newest branch first. Within a term, a trim only grows, and the kind
// only changes from records to postgres.
func (b *Branch) getKey(logDirectory string) string {
	return fmt.Sprintf("%s/branches/%016x-%016x-%s.json", logDirectory, math.MaxUint64-uint64(b.Terms.LastTerm()), math.MaxUint64-uint64(b.TrimOffset), b.Kind)
}

// FindNewestBranch returns the branch with the highest term.
func (a *Archive) FindNewestBranch(ctx context.Context, log ids.LogID) (branch Branch, err error) {
	entries, err := a.store.List(ctx, getLogDirectory(a.Cluster, log)+"/branches", "", 1)
	if err != nil {
		return branch, err
	}
	if len(entries) == 0 {
		return branch, fmt.Errorf("the term history of cluster %s is %w yet", a.Cluster, ErrNotFound)
	}
	return branch, readDocument(ctx, a.store, entries[0].Key, &branch)
}

func writeDocument(ctx context.Context, store Store, key string, value any) error {
	encoded, err := envelope.SealJSON(FormatVersion, value)
	if err != nil {
		return err
	}
	return createObject(ctx, store, key, encoded)
}

func ignoreExisting(err error) error {
	if errors.Is(err, ErrExists) {
		return nil
	}
	return err
}

func readDocument(ctx context.Context, store Store, key string, value any) error {
	for size := 4 << 10; ; size *= 16 {
		buffer := make([]byte, size)
		byteCount, err := store.Read(ctx, key, 0, buffer)
		if err != nil {
			return err
		}
		if byteCount < size || size >= maxDocumentBytes {
			return describeEnvelopeError(key, envelope.ParseJSON(buffer[:byteCount], FormatVersion, value))
		}
	}
}

func describeEnvelopeError(key string, err error) error {
	if errors.Is(err, envelope.ErrCorrupt) {
		return fmt.Errorf("%w %s: %w", ErrDamaged, key, err)
	} else if err != nil {
		return fmt.Errorf("read %s: %w", key, err)
	}
	return nil
}
