package replication

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/minversion"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// IdentityFormatVersion is the version of a node's stored state. Versions 1 to 4 are those of legacyFileName.
	// Version 1 has no ledger, version 2 no baseline, version 3 no damage in the ledger, and version 4 no disk IDs.
	IdentityFormatVersion = wal.MetadataFormatVersion

	legacyFileName = "node.json"
	// claimKey is the key of the directoryClaim in the metadata. Each log's key has its Identity.
	claimKey = "node"
)

// Identity says whose log a data directory holds. A restarted node trusts neither
// Member nor Configuration until the witnesses answer.
type Identity struct {
	Cluster       ids.ClusterID           `json:"cluster"`
	Name          string                  `json:"name"`
	Member        ids.MemberID            `json:"member,omitempty"`
	Configuration *topology.Configuration `json:"configuration,omitempty"`
	// ClusterRecord is set for ids.DefaultLog, with whose Configuration it arrived.
	ClusterRecord *topology.Cluster `json:"cluster_record,omitempty"`
	Retention     *history.Stored   `json:"retention,omitempty"`
	// Applied is that of topology.Report.
	Applied topology.ReleaseOffsets `json:"applied,omitzero"`
	// ArchiveFingerprint tells a store that has lost every object from another one.
	ArchiveFingerprint string          `json:"archive_fingerprint,omitempty"`
	DiskReplacement    DiskReplacement `json:"disk_replacement,omitzero"`
	// Disk, if set, stands for the ID of the data directory, because this log alone has lost its files.
	Disk ids.DiskID `json:"disk,omitempty"`
	// ArchiveSuspects holds the failed reads of the node's report, of which no primary may have heard.
	ArchiveSuspects *wire.ArchiveSuspects `json:"archive_suspects,omitempty"`
}

// directoryClaim says whose data directory this is.
type directoryClaim struct {
	Cluster ids.ClusterID `json:"cluster"`
	Name    string        `json:"name"`
	// Disk is a copy of wal.Owner.Disk, for when that is damaged.
	Disk ids.DiskID `json:"disk,omitempty"`
}

// IdentityFile stores the identities of all replicas of a host in its wal.Metadata. It is safe for concurrent use.
type IdentityFile struct {
	store *wal.Store
	claim directoryClaim
	// isLegacyFileGone is set once the metadata is durable, and the file that it replaces was removed.
	isLegacyFileGone atomic.Bool
	minVersionWriter minversion.Writer
}

// LoadIdentity reads the identities in store, and claims an unclaimed directory, whose ID is then newDisk. It refuses
// a directory of another cluster or node, and a log of another cluster. After an error, it can be repeated with the same newDisk.
func LoadIdentity(store *wal.Store, cluster ids.ClusterID, name string, newDisk ids.DiskID) (*IdentityFile, error) {
	fileSystem, directory := store.GetFS(), store.GetDataDirectory()
	file := &IdentityFile{store: store}
	changes, readError := file.readClaim()
	if claim := file.claim; readError == nil && (claim.Cluster != cluster || claim.Name != name) {
		return nil, fmt.Errorf("data directory %s belongs to node %s of cluster %s, not to node %s of cluster %s",
			directory, claim.Name, claim.Cluster, name, cluster)
	}
	owner, err := wal.LoadOwner(fileSystem, directory, cluster)
	// An unreadable or corrupt file is replaced only if the log shows whose directory this is.
	isLost := errors.Is(readError, fs.ErrNotExist) ||
		owner.Cluster != "" && (vfs.IsUnreadable(readError) || errors.Is(readError, envelope.ErrCorrupt))
	switch {
	case err != nil:
		return nil, err
	case isLost:
		file.claim = directoryClaim{Cluster: cluster, Name: name}
	case readError != nil:
		return nil, readError
	}
	isLogMissing, err := wal.IsLogMissing(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	disk := cmp.Or(owner.Disk, file.claim.Disk, newDisk)
	if isLogMissing { // The directory may have been emptied.
		disk = newDisk
	}
	if file.claim.Disk != disk || store.GetMetadata().GetLoadError() != nil {
		file.claim.Disk = disk
		err = file.commit(claimKey, file.claim, changes)
	}
	if err == nil && owner.Disk != disk {
		err = wal.StoreOwner(fileSystem, directory, wal.Owner{Cluster: cluster, Disk: disk})
	}
	if vfs.IsNoSpace(err) && disk != newDisk {
		err = nil // The next start finds the same ID.
	}
	return file, err
}

// readClaim sets f.claim, and returns the values that the metadata has yet to take from legacyFileName.
func (f *IdentityFile) readClaim() (changes wal.MetadataValues, err error) {
	metadata, changes := f.store.GetMetadata(), wal.MetadataValues{}
	if stored := metadata.GetValue(claimKey); stored != nil {
		return changes, json.Unmarshal(stored, &f.claim)
	}
	if err := metadata.GetLoadError(); errors.Is(err, envelope.ErrCorrupt) {
		return changes, err
	}
	var legacy struct {
		Identity
		// View is the one record that had the cluster's part too.
		View *topology.View `json:"configuration"`
		// HasLostLog is set on an emptied disk that has not caught up.
		HasLostLog bool `json:"has_lost_log"`
	}
	if err := vfs.ReadDocument(f.store.GetFS(), f.getLegacyPath(), IdentityFormatVersion, &legacy); err != nil {
		return changes, err
	}
	f.claim = directoryClaim{Cluster: legacy.Cluster, Name: legacy.Name}
	if legacy.View != nil {
		legacy.Configuration, legacy.ClusterRecord = &legacy.View.Configuration, &legacy.View.Cluster
	}
	if legacy.View != nil && !legacy.HasLostLog {
		f.claim.Disk = ids.UpgradedDisk
	}
	changes[wal.FormatLogKey(ids.DefaultLog)], err = json.Marshal(legacy.Identity)
	return changes, err
}

func (f *IdentityFile) getLegacyPath() string {
	return filepath.Join(f.store.GetDataDirectory(), legacyFileName)
}

// GetDiskID returns the ID of the data directory, which all its logs share.
func (f *IdentityFile) GetDiskID() ids.DiskID { return f.claim.Disk }

// GetIdentity returns the last identity of log, or that of a new replica.
func (f *IdentityFile) GetIdentity(log ids.LogID) (Identity, error) {
	identity := Identity{Cluster: f.claim.Cluster, Name: f.claim.Name}
	if stored := f.store.GetMetadata().GetValue(wal.FormatLogKey(log)); stored != nil {
		if err := json.Unmarshal(stored, &identity); err != nil {
			return Identity{}, fmt.Errorf("decode the identity of log %d in %s: %w", log, f.store.GetDataDirectory(), err)
		}
	}
	return identity, nil
}

// StoreIdentity durably replaces the identity of log. Concurrent calls share a write.
func (f *IdentityFile) StoreIdentity(log ids.LogID, identity Identity) error {
	if cluster := identity.ClusterRecord; cluster != nil {
		if err := f.minVersionWriter.RaiseMinimum(f.store.GetFS(), f.store.GetDataDirectory(), cluster.GetMinVersion()); err != nil {
			return err
		}
		f.store.GetMetadata().SetClusterVersion(cluster.GetActiveVersion())
	}
	return f.commit(wal.FormatLogKey(log), identity, wal.MetadataValues{})
}

// commit stores value under key, together with changes.
func (f *IdentityFile) commit(key string, value any, changes wal.MetadataValues) (err error) {
	if changes[key], err = json.Marshal(value); err != nil {
		return err
	}
	if err := f.store.GetMetadata().Commit(changes); err != nil {
		return err
	}
	if !f.isLegacyFileGone.Swap(true) {
		_ = f.store.GetFS().Remove(f.getLegacyPath()) // It is not read while the metadata exists, and the next process tries again.
	}
	return nil
}

func (i *Identity) getEpoch() ids.Epoch {
	if i.Configuration == nil {
		return 0
	}
	return i.Configuration.Epoch
}
