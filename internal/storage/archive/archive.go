// Package archive keeps finished segments of a log in an object store, and reads them back.
// docs/formats.md describes the objects, and journal/archive.md the reasons.
//
// These invariants hold at every moment, for any number of uploaders:
//
//   - An object is written once, conditionally, and holds saved log only.
//   - A segment's name ends a prefix of the log: it has the last batch's term and checksum.
//     So the branches that an override leaves share no name, and a term history selects one.
//   - An uploader commits its segments in order, and older log in reverse order, so a crash leaves no hole.
//   - The history of a term is stored before any segment that ends in it.
//   - No segment needs another object to be read, and the uploader writes every other object
//     again if it is lost. A key that is not ours is ignored.
package archive

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"syscall"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
)

const (
	// FormatVersion covers the keys and the documents.
	FormatVersion = 3
	// documentFormatVersion is that of every document but a cancellation. Every term stores one, so a build of an earlier
	// version refuses the archive. A build that ignores cancellations only misses a second loss in a gap.
	documentFormatVersion = 2
	// segmentFormatVersion covers the object of a segment, and settingsFormatVersion the settings file.
	segmentFormatVersion, settingsFormatVersion = 1, 1

	identityDirectory = "clusters"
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
	// FormerAncestors is that of topology.Archive. Their objects are in another store.
	FormerAncestors []topology.Ancestor `json:"former_ancestors,omitempty"`
}

// Archive is one cluster's part of a store. It is safe for concurrent use.
type Archive struct {
	Identity
	// Suspects, which may be nil, gets the range of each failed read unless it is full. Set it, and Stalls, before the first read.
	Suspects chan<- ids.Range
	Stalls   *Stalls
	store    Store
	// isOwn is true for the archive of the caller's cluster. No other is ever written to.
	isOwn bool
	// fingerprint is that of the store in which the identity was last confirmed.
	fingerprint string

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

// Create is Open, but first writes identity if there is none. It then writes that a
// second time, and so refuses a store that ignores the condition.
func Create(ctx context.Context, store Store, identity Identity) (*Archive, error) {
	cluster := identity.Cluster
	if directory, isDirectory := store.(interface{ createRoot() error }); isDirectory {
		if err := directory.createRoot(); err != nil {
			return nil, err
		}
	}
	a, err := Open(ctx, store, cluster)
	if errors.Is(err, ErrNotFound) {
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
	a.isOwn, a.fingerprint = true, a.readFingerprint()
	return a, ignoreExisting(err)
}

// CheckUnused fails if the store has objects of the cluster, but has lost their identity. A node
// that has yet to learn of the agreed identity must not create another one there.
func CheckUnused(ctx context.Context, store Store, cluster ids.ClusterID) error {
	if entries, err := store.List(ctx, string(cluster), "", 1); err != nil || len(entries) == 0 {
		return nil //nolint:nilerr // A directory may not exist yet, and Create reports any other failure.
	}
	_, err := Open(ctx, store, cluster)
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("%w: it has objects of cluster %s, but %s is missing", ErrWrongStore, cluster, getIdentityKey(cluster))
	}
	return err
}

// Reopen opens the archive that a cluster has agreed on, or returns ErrWrongStore. fingerprint, which may
// be empty, is the GetFingerprint of an earlier result.
func Reopen(ctx context.Context, store Store, identity Identity, fingerprint string) (*Archive, error) {
	a := &Archive{Identity: identity, store: store, isOwn: true, fingerprint: fingerprint}
	if err := a.CheckIdentity(ctx); err != nil {
		return nil, err
	}
	a.fingerprint = a.readFingerprint()
	return a, nil
}

// GetFingerprint identifies this archive and the store in which it was found.
func (a *Archive) GetFingerprint() string { return a.fingerprint }

func (a *Archive) readFingerprint() string {
	if location := a.store.GetFingerprint(); location != "" {
		return string(a.ID) + " " + location
	}
	return ""
}

// CheckWritePermission writes the identity again, which changes nothing. It returns only a denial, and no other failure.
func (a *Archive) CheckWritePermission(ctx context.Context, timeout time.Duration) error {
	_, err := callWithTimeout(ctx, timeout, func(ctx context.Context) (struct{}, error) {
		return struct{}{}, writeDocument(ctx, a.store, getIdentityKey(a.Cluster), a.Identity)
	})
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		return err
	}
	return nil
}

// CheckIdentity fails unless the store still holds this archive. It writes a lost identity again
// if the store is the one that had it, or has other objects of the cluster.
func (a *Archive) CheckIdentity(ctx context.Context) error {
	current, cause := Open(ctx, a.store, a.Cluster)
	if cause == nil && current.ID != a.ID {
		return fmt.Errorf("%w: its identity is %s, expected %s", ErrWrongStore, current.ID, a.ID)
	} else if !isUnreadable(cause) {
		return cause
	}
	if a.fingerprint == "" || a.fingerprint != a.readFingerprint() {
		if entries, err := a.store.List(ctx, string(a.Cluster), "", 1); err != nil {
			return err
		} else if len(entries) == 0 { // The cause is not wrapped, or it would pass for absent log.
			return fmt.Errorf("%w: %s", ErrWrongStore, cause.Error())
		}
	}
	if !errors.Is(cause, ErrNotFound) {
		return nil // An object is never overwritten, and readers manage without this one.
	}
	return ignoreExisting(writeDocument(ctx, a.store, getIdentityKey(a.Cluster), a.Identity))
}

func writeDocument(ctx context.Context, store Store, key string, value any) error {
	return writeVersionedDocument(ctx, store, key, documentFormatVersion, value)
}

func writeVersionedDocument(ctx context.Context, store Store, key string, version uint32, value any) error {
	encoded, err := envelope.SealJSON(version, value)
	if err != nil {
		return err
	}
	if err := createObject(ctx, store, key, encoded); err != nil {
		return documentWriteError{err}
	}
	return nil
}

// documentWriteError marks the failure to store a document, after which listings and reads may still work.
type documentWriteError struct{ error }

func (e documentWriteError) Unwrap() error { return e.error }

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
