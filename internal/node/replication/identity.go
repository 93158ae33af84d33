package replication

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	// IdentityFormatVersion is the version of the identity file.
	IdentityFormatVersion = 1

	identityFileName = "node.json"
)

// Identity says whose log a data directory holds. Member and Configuration may
// be stored late: a restarted node trusts neither until the witnesses answer.
type Identity struct {
	Cluster       ids.ClusterID           `json:"cluster"`
	Name          string                  `json:"name"`
	Member        ids.MemberID            `json:"member,omitempty"`
	Configuration *topology.Configuration `json:"configuration,omitempty"`
}

// LoadIdentity reads the identity of directory, and claims an unclaimed one.
// It refuses a directory of another cluster or node.
func LoadIdentity(fileSystem vfs.FS, directory string, cluster ids.ClusterID, name string) (Identity, error) {
	var identity Identity
	err := vfs.ReadDocument(fileSystem, filepath.Join(directory, identityFileName), IdentityFormatVersion, &identity)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		identity = Identity{Cluster: cluster, Name: name}
		return identity, StoreIdentity(fileSystem, directory, identity)
	case err != nil:
		return Identity{}, err
	case identity.Cluster != cluster || identity.Name != name:
		return Identity{}, fmt.Errorf("data directory %s belongs to node %s of cluster %s, not to node %s of cluster %s",
			directory, identity.Name, identity.Cluster, name, cluster)
	}
	return identity, nil
}

// StoreIdentity durably replaces the identity of directory.
func StoreIdentity(fileSystem vfs.FS, directory string, identity Identity) error {
	return vfs.WriteDocument(fileSystem, filepath.Join(directory, identityFileName), IdentityFormatVersion, identity)
}
