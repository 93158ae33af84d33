// Package provision writes the files from which a cluster's processes and clients start.
//
// A cluster directory stays on the operator's machine. Each NAME in it is a bundle, which is
// copied to the host that uses it:
//
//	authority/            certificate.pem, and key.pem unless the authority is external
//	authority/next/       the next authority, during a rotation
//	context.toml          the first admin's context, whose certificate is in admin/tls
//	NAME/tls/             authority.pem, certificate.pem and key.pem
//	NAME/config.toml      for a node or witness, with NAME/data/
//	NAME/context.toml     for a client
package provision

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/vfs"
	"github.com/epochlog/epochlog/internal/witness"
)

// Names in a cluster directory and in a bundle.
const (
	ContextFileName   = "context.toml"
	ConfigFileName    = "config.toml"
	DataDirectoryName = "data"
	// AdminName is the name in the first admin's certificate.
	AdminName = "admin"

	authorityDirectoryName = "authority"
)

// Cluster is what Init wrote.
type Cluster struct {
	Genesis *topology.View
	// Logs has the first records of the restored logs other than ids.DefaultLog, and Warnings says what differs from the lost ones.
	Logs     []*topology.View
	Warnings []string
	// Bundles has the data nodes, the witnesses, and then the first admin.
	Bundles []Bundle
}

// Init creates a cluster, with an authority of its own, in directory. It overwrites nothing,
// and removes what it wrote if it fails.
func Init(description *config.Topology, directory string) (*Cluster, error) {
	return InitWithAuthority(description, directory, nil)
}

// InitWithAuthority is Init for a cluster that trusts the external root certificates in
// rootsPEM, if that is not nil. Its bundles have a signing request in place of a certificate.
func InitWithAuthority(description *config.Topology, directory string, rootsPEM []byte) (*Cluster, error) {
	genesis, err := buildGenesis(description)
	if err != nil {
		return nil, err
	}
	return createCluster(description, genesis, nil, directory, rootsPEM)
}

// logWriter fills the data directories of the nodes, which it gets by name, and completes the records of cluster.
type logWriter func(cluster *Cluster, dataDirectories map[string]string) error

// createCluster calls writeLogs, unless that is nil.
func createCluster(description *config.Topology, genesis *topology.View, writeLogs logWriter,
	directory string, rootsPEM []byte,
) (*Cluster, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	paths, err := listNewPaths(description, directory)
	if err != nil {
		return nil, err
	}
	// Creating the authority's directory is exclusive, so one of two concurrent calls stops here.
	if err := errors.Join(vfs.OS.MkdirAll(directory), os.Mkdir(paths[0], 0o700)); err != nil {
		return nil, err
	}
	cluster := &Cluster{Genesis: genesis}
	if cluster.Bundles, err = writeCluster(description, cluster, writeLogs, directory, rootsPEM); err != nil {
		for _, path := range paths {
			err = errors.Join(err, os.RemoveAll(path))
		}
		return nil, err
	}
	return cluster, nil
}

func buildGenesis(description *config.Topology) (*topology.View, error) {
	if description.Policy.History == (topology.HistoryWindow{}) {
		return nil, errors.New(`the history window has no default: set one of history_bytes = "500GiB", history_age = "7d" or history_until_trim = true in [policy]`)
	}
	for _, node := range slices.Concat(description.Nodes, description.Witnesses) {
		if node.Address == "" {
			return nil, fmt.Errorf(`%s has no address; set address = "HOST:PORT"`, node.Name)
		}
		if err := ValidateBundleName(node.Name); err != nil {
			return nil, err
		}
	}
	var members []topology.Member
	for _, node := range description.Nodes {
		members = append(members, topology.Member{Name: node.Name, Site: node.Site, Address: node.Address, SyncEligible: !node.AsyncOnly, History: node.History})
	}
	var witnesses []topology.Witness
	for _, node := range description.Witnesses {
		witnesses = append(witnesses, topology.Witness{Name: node.Name, Site: node.Site, Address: node.Address})
	}
	genesis, err := topology.NewGenesis(ids.NewClusterID(), members, witnesses, description.Policy)
	if err != nil {
		return nil, err
	}
	genesis.FailureTimeout = cmp.Or(description.FailureTimeout, genesis.FailureTimeout)
	return genesis, genesis.Validate()
}

// listNewPaths returns the paths that Init creates, the authority first, if none of them exists.
func listNewPaths(description *config.Topology, directory string) ([]string, error) {
	paths := slices.Clone(reservedNames)
	for _, node := range slices.Concat(description.Nodes, description.Witnesses) {
		paths = append(paths, node.Name)
	}
	for index, name := range paths {
		paths[index] = filepath.Join(directory, name)
		if _, err := os.Lstat(paths[index]); err == nil {
			return nil, topology.Refuse("%s already exists, and a cluster is never overwritten; choose another output directory", paths[index])
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
	}
	return paths, nil
}

// writeCluster writes the context last, so that its presence shows that the rest is complete.
func writeCluster(description *config.Topology, cluster *Cluster, writeLogs logWriter,
	directory string, rootsPEM []byte,
) ([]Bundle, error) {
	genesis := cluster.Genesis
	context := &config.Context{
		Cluster: genesis.ClusterID, AuthorityDirectory: filepath.Join(directory, authorityDirectoryName),
		TLS:   getTLSFiles(filepath.Join(directory, AdminName)),
		Nodes: listEndpoints(description.Nodes), Witnesses: listEndpoints(description.Witnesses),
	}
	if err := writeAuthority(context, rootsPEM); err != nil {
		return nil, err
	}
	issuer, err := OpenIssuer(context)
	if err != nil {
		return nil, err
	}
	var bundles []Bundle
	dataDirectories := map[string]string{}
	for _, node := range slices.Concat(description.Nodes, description.Witnesses) {
		role := pki.RoleNode
		if genesis.FindWitnessByName(node.Name) != nil {
			role = pki.RoleWitness
		}
		bundle, err := issuer.AddProcess(role, node, context.Witnesses)
		if err != nil {
			return nil, err
		}
		bundles, dataDirectories[node.Name] = append(bundles, bundle), filepath.Join(bundle.Directory, DataDirectoryName)
	}
	if writeLogs != nil {
		if err := writeLogs(cluster, dataDirectories); err != nil {
			return nil, err
		}
	}
	for _, first := range append([]*topology.View{genesis}, cluster.Logs...) {
		first.InitializeEpochSkips(time.Now())
	}
	if err := writeFirstConfiguration(description, cluster, context, dataDirectories); err != nil {
		return nil, err
	}
	admin, err := issuer.writeCredentials(filepath.Join(directory, AdminName), pki.Request{Role: pki.RoleAdmin, Name: AdminName})
	if err != nil {
		return nil, err
	}
	admin.Path = filepath.Join(directory, ContextFileName)
	return append(bundles, admin), WriteContext(admin.Path, context)
}

// writeFirstConfiguration writes it either for the witnesses or for UseGenesis, so that the latter never serves a cluster that has run.
func writeFirstConfiguration(description *config.Topology, cluster *Cluster, context *config.Context, dataDirectories map[string]string) error {
	if description.HasEmptyVolumes {
		return writeGenesis(context, cluster.Genesis)
	}
	for _, node := range description.Witnesses {
		if err := witness.Bootstrap(vfs.OS, dataDirectories[node.Name], cluster.Genesis, node.Name, cluster.Logs...); err != nil {
			return err
		}
	}
	return nil
}

func writeAuthority(context *config.Context, rootsPEM []byte) error {
	if rootsPEM != nil {
		if _, err := pki.ParseCertificates(rootsPEM); err != nil {
			return fmt.Errorf("external authority: %w", err)
		}
		return writeFile(filepath.Join(context.AuthorityDirectory, certificateFileName), rootsPEM)
	}
	authority, err := pki.NewAuthority(context.Cluster)
	if err != nil {
		return err
	}
	return writeAuthorityFiles(context.AuthorityDirectory, authority)
}

func writeAuthorityFiles(directory string, authority *pki.Authority) error {
	certificatePEM, keyPEM, err := authority.Encode()
	if err != nil {
		return err
	}
	return errors.Join(writeFile(filepath.Join(directory, keyFileName), keyPEM), writeFile(filepath.Join(directory, certificateFileName), certificatePEM))
}

func listEndpoints(nodes []config.Node) []wire.Endpoint {
	endpoints := make([]wire.Endpoint, len(nodes))
	for index, node := range nodes {
		endpoints[index] = wire.Endpoint{Name: node.Name, Address: node.Address}
	}
	return endpoints
}
