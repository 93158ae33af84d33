package archive

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ReadOwnSnapshot is ReadSnapshot for a log of a running cluster. The result may have no segment.
// It fails with ErrWrongStore unless store has the archive on which the cluster has agreed.
func ReadOwnSnapshot(ctx context.Context, store Store, configuration *topology.Configuration) (*Snapshot, error) {
	entry := CatalogEntry{Cluster: configuration.Cluster, Log: configuration.Log, Name: configuration.Name}
	s, err := readAuthenticSnapshot(ctx, store, entry, configuration.Archive.PlaintextEnd)
	if err != nil {
		return nil, err
	}
	agreed := &configuration.Archive
	isOurs := s.archive.ID == agreed.ID
	if s.archive.ID == "" { // No node has written the identity yet, or it is lost.
		s.archive.ID = agreed.ID
		if isOurs, err = s.archive.hasOwnObjects(ctx); err != nil {
			return nil, err
		}
	}
	if s.archive.Ancestors = agreed.Ancestors; !isOurs || agreed.ID == "" {
		return nil, fmt.Errorf("%w: it lacks the identity of %s, or no node has reached it yet", ErrWrongStore, s.Entry.FormatLog())
	}
	return s, nil
}

// GetStore returns the store of the snapshot.
func (s *Snapshot) GetStore() Store { return s.archive.store }

func getBackupDirectory(cluster ids.ClusterID, log ids.LogID) string {
	return getLogDirectory(cluster, log) + "/backups"
}

// ListBackupDirectories returns the directories that may hold base backups of the log: those of the cluster's ancestors, and then its own.
func (l *Log) ListBackupDirectories() (directories []string) {
	for _, owner := range l.listOwners() {
		directories = append(directories, getBackupDirectory(owner.Cluster, l.archive.Log))
	}
	return directories
}

// CreateObject stores content, or returns ErrExists.
func CreateObject(ctx context.Context, store Store, key string, content []byte) error {
	return createObject(ctx, store, key, content)
}

// ReadObject is Store.Read from the start of an object, with the rule for a segment: one that the store refuses
// while it serves others is ErrDamaged.
func (s *Snapshot) ReadObject(ctx context.Context, key string, buffer []byte) (int, error) {
	return s.archive.diagnoseRead(ctx, key, 0, buffer)
}

// ListEntries iterates over all keys under directory, in order.
func ListEntries(ctx context.Context, store Store, directory string) iter.Seq2[Entry, error] {
	return listEntries(ctx, store, directory, "")
}

// ListCurrentRanges returns the log that can be read now, also after Last, and the part of that whose key this process lacks.
func (s *Snapshot) ListCurrentRanges(ctx context.Context) (readable, withoutKey ids.RangeSet, err error) {
	current, err := readAuthenticSnapshot(ctx, s.archive.store, s.Entry, s.archive.plaintextEnd.Load())
	if err != nil || !current.HasSegment() {
		return nil, nil, err
	}
	readable, _, encrypted, err := current.listRanges(ctx)
	for _, log := range encrypted {
		if s.CheckObjectKey(ctx, log.objectKey) != nil {
			withoutKey = withoutKey.Union(log.ranges)
		}
	}
	return readable, withoutKey, err
}

// CheckObjectKey returns ErrNoKey if this process cannot decrypt the object at key, and no other error.
func (s *Snapshot) CheckObjectKey(ctx context.Context, key string) error {
	if _, err := s.archive.store.Read(ctx, key, 0, make([]byte, 1)); errors.Is(err, ErrNoKey) {
		return err
	}
	return nil
}

// BackupReview is what the uploader of a log of WAL knows of its base backups. It is immutable.
type BackupReview struct {
	Status wire.BackupStatus
	// KeepOffset is the first record that a backup needs, or 0 if no WAL may expire.
	KeepOffset ids.Offset
	// NextExpiryDelay, if positive, is when time alone may let more expire.
	NextExpiryDelay time.Duration
	// ListingDigest identifies the backups' objects. It is empty if more WAL may change the result.
	ListingDigest string
}

// BackupReviewer judges the backups in store, and deletes those that the recovery window of configuration does not need.
// It returns previous, which may be nil, if that has the present ListingDigest. With an error, the result may be nil.
type BackupReviewer func(
	ctx context.Context, store Store, configuration *topology.Configuration, previous *BackupReview,
) (*BackupReview, error)
