package replication

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"sync"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/envelope"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// IdentityFormatVersion is the version of the identity file. Version 1 has no ledger, version 2 no baseline,
	// version 3 no damage in the ledger, and version 4 no disk IDs.
	IdentityFormatVersion = 5

	identityFileName = "node.json"
)

// Identity says whose log a data directory holds. A restarted node trusts neither
// Member nor Configuration until the witnesses answer.
type Identity struct {
	Cluster       ids.ClusterID           `json:"cluster"`
	Name          string                  `json:"name"`
	Member        ids.MemberID            `json:"member,omitempty"`
	Configuration *topology.Configuration `json:"configuration,omitempty"`
	Retention     *history.Stored         `json:"retention,omitempty"`
	// ArchiveFingerprint tells a store that has lost every object from another one.
	ArchiveFingerprint string          `json:"archive_fingerprint,omitempty"`
	DiskReplacement    DiskReplacement `json:"disk_replacement,omitzero"`
}

// identityDocument is the identity of ids.DefaultLog, and those of the directory's other logs.
type identityDocument struct {
	Identity
	Logs map[ids.LogID]Identity `json:"logs,omitempty"`
	// Disk is a copy of wal.Owner.Disk, for when that is damaged.
	Disk ids.DiskID `json:"disk,omitempty"`
	// HasLostLog is only read. Version 4 set it on an emptied disk that had not caught up.
	HasLostLog bool `json:"has_lost_log,omitempty"`
}

// IdentityFile stores the identities of all replicas of a host. It is safe for concurrent use.
type IdentityFile struct {
	fs   vfs.FS
	path string
	// writeMutex serializes the writes, and guards storedCount.
	writeMutex sync.Mutex
	// mutex guards document and changeCount.
	mutex                    sync.Mutex
	document                 identityDocument
	changeCount, storedCount uint64
}

// LoadIdentity reads the identity of directory, and claims an unclaimed one, whose ID is then newDisk.
// It refuses a directory of another cluster or node, and a log of another cluster.
func LoadIdentity(fileSystem vfs.FS, directory string, cluster ids.ClusterID, name string, newDisk ids.DiskID) (*IdentityFile, error) {
	file := &IdentityFile{fs: fileSystem, path: filepath.Join(directory, identityFileName)}
	identity := &file.document
	readError := vfs.ReadDocument(fileSystem, file.path, IdentityFormatVersion, identity)
	if readError == nil && (identity.Cluster != cluster || identity.Name != name) {
		return nil, fmt.Errorf("data directory %s belongs to node %s of cluster %s, not to node %s of cluster %s",
			directory, identity.Name, identity.Cluster, name, cluster)
	}
	owner, err := wal.LoadOwner(fileSystem, directory, cluster)
	// An unreadable or corrupt file is replaced only if the log shows whose directory this is.
	isLost := errors.Is(readError, fs.ErrNotExist) ||
		owner.Cluster != "" && (vfs.IsUnreadable(readError) || errors.Is(readError, envelope.ErrCorrupt))
	switch {
	case err != nil:
	case isLost:
		*identity = identityDocument{Identity: Identity{Cluster: cluster, Name: name}}
	case readError == nil:
		err = fileSystem.SyncDirectory(directory) // A killed process may have left its rename unsynced.
	default:
		err = readError
	}
	if err != nil {
		return nil, err
	}
	isLogMissing, err := wal.IsLogMissing(fileSystem, directory)
	if err != nil {
		return nil, err
	}
	disk := cmp.Or(owner.Disk, identity.findDiskID(isLogMissing), newDisk)
	if identity.Disk != disk {
		identity.Disk = disk
		err = file.StoreIdentity(ids.DefaultLog, identity.Identity)
	}
	if err == nil && owner.Disk != disk {
		err = wal.StoreOwner(fileSystem, directory, wal.Owner{Cluster: cluster, Disk: disk})
	}
	if vfs.IsNoSpace(err) && disk != newDisk {
		err = nil // The next start finds the same ID.
	}
	return file, err
}

// findDiskID returns the ID of a directory whose wal.Owner has none, or "" if it may have been emptied.
func (d *identityDocument) findDiskID(isLogMissing bool) ids.DiskID {
	switch {
	case isLogMissing:
		return ""
	case d.Disk == "" && d.Configuration != nil && !d.HasLostLog:
		return ids.UpgradedDisk
	default:
		return d.Disk
	}
}

// GetDiskID returns the ID of the data directory, which all its logs share.
func (f *IdentityFile) GetDiskID() ids.DiskID { return f.document.Disk }

// GetIdentity returns the last identity of log, or that of a new replica.
func (f *IdentityFile) GetIdentity(log ids.LogID) Identity {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if log == ids.DefaultLog {
		return f.document.Identity
	}
	return cmp.Or(f.document.Logs[log], Identity{Cluster: f.document.Cluster, Name: f.document.Name})
}

// StoreIdentity durably replaces the identity of log. Concurrent calls share a write.
func (f *IdentityFile) StoreIdentity(log ids.LogID, identity Identity) error {
	f.mutex.Lock()
	switch {
	case log == ids.DefaultLog:
		f.document.Identity = identity
	case f.document.Logs == nil:
		f.document.Logs = map[ids.LogID]Identity{log: identity}
	default:
		f.document.Logs[log] = identity
	}
	f.changeCount++
	f.mutex.Unlock()

	f.writeMutex.Lock()
	defer f.writeMutex.Unlock()
	f.mutex.Lock()
	document, changeCount := identityDocument{Identity: f.document.Identity, Logs: maps.Clone(f.document.Logs), Disk: f.document.Disk}, f.changeCount
	f.mutex.Unlock()
	if changeCount == f.storedCount {
		return nil
	}
	err := vfs.WriteDocument(f.fs, f.path, IdentityFormatVersion, document)
	if err == nil {
		f.storedCount = changeCount
	}
	return err
}

func (i *Identity) getEpoch() ids.Epoch {
	if i.Configuration == nil {
		return 0
	}
	return i.Configuration.Epoch
}
