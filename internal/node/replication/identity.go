package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// IdentityFormatVersion is the version of the identity file. Version 1 has no ledger.
	IdentityFormatVersion = 2

	identityFileName = "node.json"
)

// Identity says whose log a data directory holds. A restarted node trusts neither
// Member nor Configuration until the witnesses answer.
type Identity struct {
	Cluster       ids.ClusterID           `json:"cluster"`
	Name          string                  `json:"name"`
	Member        ids.MemberID            `json:"member,omitempty"`
	Configuration *topology.Configuration `json:"configuration,omitempty"`
	Retention     *StoredRetention        `json:"retention,omitempty"`
}

// LoadIdentity reads the identity of directory, and claims an unclaimed one.
// It refuses a directory of another cluster or node, and a log of another cluster.
func LoadIdentity(fileSystem vfs.FS, directory string, cluster ids.ClusterID, name string) (Identity, error) {
	var identity Identity
	readError := vfs.ReadDocument(fileSystem, filepath.Join(directory, identityFileName), IdentityFormatVersion, &identity)
	if readError == nil && (identity.Cluster != cluster || identity.Name != name) {
		return Identity{}, fmt.Errorf("data directory %s belongs to node %s of cluster %s, not to node %s of cluster %s",
			directory, identity.Name, identity.Cluster, name, cluster)
	}
	isClaimed, err := wal.CheckOwner(fileSystem, directory, cluster)
	// An unreadable file is replaced only if the log shows whose directory this is.
	isLost := errors.Is(readError, fs.ErrNotExist) || isClaimed && errors.Is(readError, syscall.EIO)
	switch {
	case err != nil:
	case isLost:
		identity = Identity{Cluster: cluster, Name: name}
		err = StoreIdentity(fileSystem, directory, identity)
	case readError == nil:
		err = fileSystem.SyncDirectory(directory) // A killed process may have left its rename unsynced.
	default:
		err = readError
	}
	if err == nil && !isClaimed {
		if err = wal.StoreOwner(fileSystem, directory, cluster); errors.Is(err, syscall.ENOSPC) {
			err = nil // The next start claims the log.
		}
	}
	return identity, err
}

// StoreIdentity durably replaces the identity of directory.
func StoreIdentity(fileSystem vfs.FS, directory string, identity Identity) error {
	return vfs.WriteDocument(fileSystem, filepath.Join(directory, identityFileName), IdentityFormatVersion, identity)
}

func (i *Identity) getEpoch() ids.Epoch {
	if i.Configuration == nil {
		return 0
	}
	return i.Configuration.Epoch
}
