package config

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/url"

	"golang.org/x/net/proxy"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ArchiveSettingsFileName is the name of an optional file beside a node's configuration.
const ArchiveSettingsFileName = "archive.toml"

// Process configures one data node or witness.
type Process struct {
	Cluster ids.ClusterID
	Name    string
	Site    string
	// Address is the HOST:PORT that others dial.
	Address string
	// ListenAddress is the HOST:PORT to bind. LoadProcess defaults it to Address.
	ListenAddress string
	// HealthAddress, if set, serves the health probes without TLS.
	HealthAddress string
	DataDirectory string
	TLS           pki.Files
	// Witnesses are contacted until the process knows a configuration.
	Witnesses []wire.Endpoint
	// Proxy, if set, is the URL of the proxy through which the process dials.
	Proxy string
	// ArchiveSettingsPath is where the endpoint and keys of an s3:// archive are, if that file exists.
	ArchiveSettingsPath string
	// CacheBytes, ReserveBytes and MaxConnections have a default if zero.
	CacheBytes     int64
	ReserveBytes   int64
	MaxConnections int
	// NeverPolls is the negation of the key busy_poll. Under load it saves a core on the primary and half of one on a
	// synchronous standby, for a third more latency. Set it where CPU time is billed. See journal/commit-path.md.
	NeverPolls bool
}

// processKeys are the keys that a process's file shares with its entry in a topology.
type processKeys struct {
	Name           string `toml:"name"`
	Site           string `toml:"site"`
	Address        string `toml:"address"`
	ListenAddress  string `toml:"listen_address,omitempty"`
	HealthAddress  string `toml:"health_address,omitempty"`
	CacheBytes     size   `toml:"cache_bytes,omitzero"`
	ReserveBytes   size   `toml:"reserve_bytes,omitzero"`
	MaxConnections int    `toml:"max_connections,omitempty"`
	BusyPoll       *bool  `toml:"busy_poll,omitempty"`
}

type processFile struct {
	Version int           `toml:"version"`
	Cluster ids.ClusterID `toml:"cluster"`
	processKeys
	DataDirectory string          `toml:"data_directory"`
	Proxy         string          `toml:"proxy,omitempty"`
	TLS           pki.Files       `toml:"tls"`
	Witnesses     []wire.Endpoint `toml:"witnesses"`
}

// LoadProcess reads the configuration of a node or witness. Its paths are absolute.
func LoadProcess(path string) (*Process, error) {
	var file processFile
	if err := decodeFile(path, &file); err != nil {
		return nil, err
	}
	if err := file.validate(); err != nil {
		return nil, addPath(path, err)
	}
	archiveSettingsPath := ArchiveSettingsFileName
	err := resolvePaths(path, append(getTLSPaths(&file.TLS), &file.DataDirectory, &archiveSettingsPath)...)
	return &Process{
		Cluster: file.Cluster, Name: file.Name, Site: file.Site, Address: file.Address,
		ListenAddress: cmp.Or(file.ListenAddress, file.Address), HealthAddress: file.HealthAddress,
		DataDirectory: file.DataDirectory, TLS: file.TLS, Witnesses: file.Witnesses, Proxy: file.Proxy, ArchiveSettingsPath: archiveSettingsPath,
		CacheBytes: file.CacheBytes.value, ReserveBytes: file.ReserveBytes.value, MaxConnections: file.MaxConnections, NeverPolls: file.isPollingOff(),
	}, err
}

// Encode returns the content of a file at path that LoadProcess reads as p.
func (p *Process) Encode(path string) ([]byte, error) {
	file := processFile{
		Version: FormatVersion, Cluster: p.Cluster,
		processKeys: processKeys{
			Name: p.Name, Site: p.Site, Address: p.Address, HealthAddress: p.HealthAddress,
			CacheBytes: size{p.CacheBytes}, ReserveBytes: size{p.ReserveBytes}, MaxConnections: p.MaxConnections,
		},
		DataDirectory: p.DataDirectory, Proxy: p.Proxy, TLS: p.TLS, Witnesses: p.Witnesses,
	}
	if p.NeverPolls {
		file.BusyPoll = new(false)
	}
	if p.ListenAddress != p.Address {
		file.ListenAddress = p.ListenAddress
	}
	if err := file.validate(); err != nil {
		return nil, err
	}
	relativizePaths(path, append(getTLSPaths(&file.TLS), &file.DataDirectory)...)
	return toml.Marshal(file)
}

func (f *processFile) validate() error {
	if len(f.Witnesses) == 0 {
		return errors.New("expected at least one [[witnesses]] entry")
	}
	return cmp.Or(requireKey("cluster", string(f.Cluster)), requireKey("address", f.Address), f.processKeys.validate(), validateProxy(f.Proxy),
		requireKey("data_directory", f.DataDirectory), requireTLS(f.TLS), validateEndpoints("witnesses", f.Witnesses))
}

// validate permits an empty address, which a development cluster assigns.
func (k *processKeys) validate() error {
	if k.MaxConnections < 0 {
		return fmt.Errorf("max_connections is %d, expected a positive number", k.MaxConnections)
	}
	if k.Address != "" {
		if err := topology.ValidateAddress(k.Address); err != nil {
			return err
		}
	}
	return cmp.Or(requireKey("name", k.Name), requireKey("site", k.Site),
		topology.ValidateName("name", k.Name), topology.ValidateName("site", k.Site),
		validateListenAddress("listen_address", k.ListenAddress), validateListenAddress("health_address", k.HealthAddress))
}

func validateListenAddress(key, address string) error {
	if _, _, err := net.SplitHostPort(address); err != nil && address != "" {
		return fmt.Errorf("%s %.80q must have the form HOST:PORT or :PORT", key, address)
	}
	return nil
}

func validateProxy(text string) error {
	if text == "" {
		return nil
	}
	proxyURL, err := url.Parse(text)
	if err != nil || proxyURL.Host == "" {
		return errors.New("proxy must have the form socks5://[USER:PASSWORD@]HOST:PORT") // The value may hold a password.
	}
	if _, err := proxy.FromURL(proxyURL, proxy.Direct); err != nil {
		return fmt.Errorf("proxy has the scheme %.20q, expected socks5", proxyURL.Scheme)
	}
	return nil
}

func (k *processKeys) isPollingOff() bool { return k.BusyPoll != nil && !*k.BusyPoll }
