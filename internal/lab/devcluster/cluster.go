// Package devcluster runs a whole cluster on one machine, without root: a real
// process for each node and witness, joined by emulated links. The program that
// calls Open is the supervisor. However it ends, the processes end with it.
package devcluster

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/operations/provision"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/storage/vfs"
)

const (
	manifestName    = "dev.json"
	manifestVersion = 1
)

// Options configures a Cluster.
type Options struct {
	// Directory holds the cluster's state. Open creates it if necessary.
	Directory string
	// Executable is the epochlog binary. The default is the running program.
	Executable string
	// Topology is used only if Directory has no cluster yet. Its addresses are
	// replaced by loopback ports.
	Topology *config.Topology
	// Provision, if set, writes the bundles in place of provision.Init.
	Provision func(local *config.Topology, directory string) error
	// DirectLocal bypasses the link emulator inside each site.
	DirectLocal bool
	// SeparateCores gives the first nodes cores of their own, and moves the calling process to the shared ones.
	SeparateCores bool
}

// manifest is what the supervisor needs to reopen a cluster.
type manifest struct {
	Processes []Definition        `json:"processes"`
	Links     []linkemulator.Link `json:"links"`
}

// Cluster supervises the processes of one cluster. It is safe for concurrent use.
type Cluster struct {
	options         Options
	lockedDirectory *os.File
	emulator        *linkemulator.Emulator
	admin           *admin.Client
	cores           corePlan

	mutex     sync.Mutex
	manifest  manifest
	processes []*managedProcess
	ports     *portset.Set
	closed    bool

	crashMutex sync.Mutex
	crashes    []string
}

// Exists reports whether directory holds a cluster.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, manifestName))
	return err == nil
}

// Open creates or reopens a cluster and starts every process. It does not wait
// for them; see WaitUntilHealthy.
func Open(options Options) (cluster *Cluster, err error) {
	if options.Directory, err = filepath.Abs(options.Directory); err != nil {
		return nil, err
	}
	lockedDirectory, err := lockDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	cluster = &Cluster{options: options, lockedDirectory: lockedDirectory, emulator: linkemulator.New(options.DirectLocal), ports: portset.New()}
	if err := cluster.startAll(); err != nil {
		cluster.Close()
		return nil, err
	}
	return cluster, nil
}

func lockDirectory(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o700); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = directory.Close()
		return nil, fmt.Errorf("another supervisor runs the cluster in %s: %w", path, err)
	}
	return directory, nil
}

func (c *Cluster) startAll() error {
	err := c.loadManifest()
	if errors.Is(err, fs.ErrNotExist) {
		err = c.provisionCluster()
	}
	if err != nil {
		return err
	}
	if c.options.Executable == "" {
		if c.options.Executable, err = linkOwnExecutable(c.options.Directory); err != nil {
			return err
		}
	}
	if c.admin, err = admin.OpenClient(c.GetContextPath()); err != nil {
		return err
	}
	if c.options.SeparateCores {
		if err := c.separateCores(); err != nil {
			return err
		}
	}
	c.ResetLinks()
	var names []string
	for _, definition := range c.manifest.Processes {
		if err := c.registerProcess(definition); err != nil {
			return err
		}
		names = append(names, definition.Name)
	}
	return c.Start(names...)
}

// linkOwnExecutable returns a path to the running program that still works after
// `go run` has deleted the file, and that names its processes "epochlog".
func linkOwnExecutable(directory string) (string, error) {
	link := filepath.Join(directory, ".bin", "epochlog")
	err := errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.RemoveAll(link))
	return link, errors.Join(err, os.Symlink(fmt.Sprintf("/proc/%d/exe", os.Getpid()), link))
}

func (c *Cluster) loadManifest() error {
	if err := vfs.ReadDocument(vfs.OS, filepath.Join(c.options.Directory, manifestName), manifestVersion, &c.manifest); err != nil {
		return err
	}
	for _, definition := range c.manifest.Processes {
		if err := errors.Join(c.ports.ReserveAgain(definition.Address), c.ports.ReserveAgain(definition.EmulatorAddress)); err != nil {
			return fmt.Errorf("another program has a port of %s: %w", definition.Name, err)
		}
		if err := migrateConfig(c.GetConfigPath(definition.Name)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) saveManifest() error {
	return vfs.WriteDocument(vfs.OS, filepath.Join(c.options.Directory, manifestName), manifestVersion, c.manifest)
}

func (c *Cluster) provisionCluster() error {
	local := *c.options.Topology
	nodes := slices.Concat(local.Nodes, local.Witnesses)
	local.Nodes, local.Witnesses = nodes[:len(local.Nodes)], nodes[len(local.Nodes):]
	for index := range nodes {
		definition, err := c.assignPorts(&nodes[index], index >= len(local.Nodes))
		if err != nil {
			return err
		}
		c.manifest.Processes = append(c.manifest.Processes, definition)
	}
	for _, link := range local.Links {
		shape := linkemulator.Shape{RoundTrip: link.RoundTrip}
		c.manifest.Links = append(c.manifest.Links, linkemulator.Link{A: link.Sites[0], B: link.Sites[1], Shape: shape})
	}
	var err error
	if c.options.Provision != nil {
		err = c.options.Provision(&local, c.options.Directory)
	} else {
		_, err = provision.Init(&local, c.options.Directory)
	}
	if err != nil {
		return err
	}
	return c.saveManifest()
}

// assignPorts moves node to loopback, whatever addresses its topology gave it.
func (c *Cluster) assignPorts(node *config.Node, isWitness bool) (definition Definition, err error) {
	node.ListenAddress, node.HealthAddress = "", ""
	if node.Address, err = c.ports.ReserveFree(); err == nil {
		definition.EmulatorAddress, err = c.ports.ReserveFree()
	}
	node.Proxy = linkemulator.FormatProxyURL(definition.EmulatorAddress)
	host := linkemulator.Host{Name: node.Name, Site: node.Site, Address: node.Address}
	return Definition{Host: host, IsWitness: isWitness, EmulatorAddress: definition.EmulatorAddress}, err
}

func (c *Cluster) registerProcess(definition Definition) error {
	listener, err := net.Listen("tcp", definition.EmulatorAddress) //nolint:noctx // Binding does not block.
	if err != nil {
		return err
	}
	c.emulator.AddHost(definition.Host, listener)
	c.processes = append(c.processes, &managedProcess{Definition: definition, cores: c.selectCores(definition)})
	return nil
}

// AddProcess provisions and starts a process with an empty disk, without adding
// it to the configuration. If the name exists, it starts that process instead.
func (c *Cluster) AddProcess(name, site string, isWitness bool) (Definition, error) {
	definition, err := c.provisionProcess(name, site, isWitness)
	if err != nil {
		return definition, err
	}
	return definition, c.Start(name)
}

func (c *Cluster) provisionProcess(name, site string, isWitness bool) (Definition, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, process := range c.processes {
		switch {
		case process.Name == name && process.Site == site && process.IsWitness == isWitness:
			return process.Definition, nil
		case process.Name == name || process.Site == name:
			return Definition{}, fmt.Errorf("the name %q conflicts with %s in site %s", name, process.Name, process.Site)
		}
	}
	node := config.Node{Name: name, Site: site}
	definition, err := c.assignPorts(&node, isWitness)
	if err == nil {
		err = c.writeBundle(node, isWitness)
	}
	if err != nil {
		return definition, err
	}
	c.manifest.Processes = append(c.manifest.Processes, definition)
	return definition, errors.Join(c.saveManifest(), c.registerProcess(definition))
}

// GetDirectory returns the absolute path of the cluster's state.
func (c *Cluster) GetDirectory() string { return c.options.Directory }

// GetContextPath returns the context file of the cluster's administrator.
func (c *Cluster) GetContextPath() string { return GetContextPath(c.options.Directory) }

// NewClient returns a client with the administrator's certificate of the cluster in directory.
func NewClient(directory string) (*client.Client, error) {
	options, err := client.LoadOptions(GetContextPath(directory))
	if err != nil {
		return nil, err
	}
	return client.New(options)
}

// GetContextPath returns the administrator's context file of the cluster in directory.
func GetContextPath(directory string) string {
	return filepath.Join(directory, provision.ContextFileName)
}

// GetAdmin returns an administration client, which Close closes.
func (c *Cluster) GetAdmin() *admin.Client { return c.admin }

// Close terminates every process and keeps the data. It may be called again.
func (c *Cluster) Close() {
	var names []string
	for _, process := range c.ListProcesses() {
		names = append(names, process.Name)
	}
	c.Heal()                  // A draining node would wait for the witnesses behind a partition.
	_ = c.Terminate(names...) // fails only if the cluster is closed already
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.closed = true
	c.emulator.Close()
	c.ports.ReleaseAll()
	if c.admin != nil {
		c.admin.Close()
	}
	_ = c.lockedDirectory.Close()
}
