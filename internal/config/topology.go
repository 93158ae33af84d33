package config

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// Topology describes a cluster to create. LoadTopology permits missing addresses and a missing
// history window, which `dev up` supplies and `init` refuses.
type Topology struct {
	Policy topology.Policy
	// FailureTimeout is that of topology.Cluster, or 0 for the default.
	FailureTimeout time.Duration
	// Nodes starts with the first primary.
	Nodes     []Node
	Witnesses []Node
	// Links are emulated by a development cluster, and otherwise ignored.
	Links []Link
	// HasEmptyVolumes is set by a flag of `init`, not by the file.
	HasEmptyVolumes bool `toml:"-"`
}

// Node describes a data node or a witness to provision. The fields from ListenAddress to
// NeverPolls are copied to its Process.
type Node struct {
	Name, Site, Address string

	ListenAddress, HealthAddress, Proxy string
	CacheBytes, ReserveBytes            int64
	MaxConnections                      int
	NeverPolls                          bool

	// Hosts lists further names for its certificate, such as that of a load balancer.
	Hosts []string
	// AsyncOnly keeps a data node out of the commit set (sync_eligible = false).
	AsyncOnly bool
	// History, if set, makes a data node keep log for longer than the policy.
	History *topology.HistoryWindow
}

// Link is the round trip between two sites.
type Link struct {
	Sites     [2]string
	RoundTrip time.Duration
}

type topologyFile struct {
	Version   int            `toml:"version"`
	Policy    policyTable    `toml:"policy"`
	Nodes     []nodeEntry    `toml:"nodes"`
	Witnesses []witnessEntry `toml:"witnesses"`
	Links     []linkEntry    `toml:"links"`
}

// policyTable has the keys of `policy set`.
type policyTable struct {
	HistoryBytes     largeSize `toml:"history_bytes"`
	HistoryAge       duration  `toml:"history_age"`
	HistoryUntilTrim bool      `toml:"history_until_trim"`
	SyncStandbys     int       `toml:"sync_standbys"`
	SyncSites        int       `toml:"sync_sites"`
	SyncTimeout      duration  `toml:"sync_timeout"`
	FailureTimeout   duration  `toml:"failure_timeout"`
	MaxHoldBytes     largeSize `toml:"max_hold_bytes"`
	MaxWriteRate     largeSize `toml:"max_write_rate"`
	MaxBytes         largeSize `toml:"max_bytes"`
	MaxRecordBytes   size      `toml:"max_record_bytes"`
	SegmentBytes     size      `toml:"segment_bytes"`
	WANCompression   bool      `toml:"wan_compression"`
	SiteRelay        bool      `toml:"site_relay"`
	ArchiveURL       string    `toml:"archive_url"`
	ArchiveInterval  string    `toml:"archive_interval"`
	ArchiveAge       string    `toml:"archive_age"`
	ArchiveOnFull    string    `toml:"archive_on_full"`
	ArchiveKey       string    `toml:"archive_key"`
	RecoveryWindow   string    `toml:"recovery_window"`
	AutomaticRelay   bool      `toml:"automatic_relay"`

	AutomaticSwitchover bool `toml:"automatic_switchover"`
}

type witnessEntry struct {
	processKeys
	Hosts []string `toml:"hosts"`
}

type nodeEntry struct {
	witnessEntry
	SyncEligible *bool  `toml:"sync_eligible"`
	History      string `toml:"history"`
}

type linkEntry struct {
	Sites     []string `toml:"sites"`
	RoundTrip duration `toml:"round_trip"`
}

// LoadTopology reads a topology. Policy keys that the file omits have their defaults.
func LoadTopology(path string) (*Topology, error) {
	defaults := topology.NewPolicy(topology.HistoryWindow{})
	file := topologyFile{Policy: policyTable{
		SyncStandbys: defaults.SyncStandbys, SyncSites: defaults.GetSyncSites(), SyncTimeout: duration{defaults.SyncTimeout},
		FailureTimeout: duration{topology.DefaultFailureTimeout},
		MaxHoldBytes:   largeSize{defaults.MaxHoldBytes}, MaxRecordBytes: size{defaults.MaxRecordBytes}, SegmentBytes: size{defaults.SegmentBytes},
		WANCompression: defaults.WANCompression, SiteRelay: defaults.SiteRelay, AutomaticRelay: !defaults.ForbidsAutomaticRelay,
		AutomaticSwitchover: defaults.AutomaticSwitchover,
	}}
	if err := decodeFile(path, &file); err != nil {
		return nil, err
	}
	loaded, err := file.buildTopology()
	return loaded, addPath(path, err)
}

func (f *topologyFile) buildTopology() (*Topology, error) {
	if len(f.Nodes) == 0 || len(f.Witnesses) == 0 {
		return nil, fmt.Errorf("found %d [[nodes]] and %d [[witnesses]] entries, expected at least one of each", len(f.Nodes), len(f.Witnesses))
	}
	built := &Topology{Policy: f.Policy.buildPolicy(), FailureTimeout: f.Policy.FailureTimeout.value}
	if err := topology.ValidateFailureTimeout(built.FailureTimeout); err != nil {
		return nil, err
	}
	if err := built.Policy.SetSyncSites(f.Policy.SyncSites); err != nil {
		return nil, err
	}
	for key, value := range map[string]string{
		"archive_url": f.Policy.ArchiveURL, "archive_interval": f.Policy.ArchiveInterval, "archive_age": f.Policy.ArchiveAge, "archive_on_full": f.Policy.ArchiveOnFull,
		"archive_key": f.Policy.ArchiveKey, "recovery_window": f.Policy.RecoveryWindow,
	} {
		if value == "" {
			continue
		}
		value, err := topology.NormalizePolicyValue(key, value)
		if err == nil {
			err = built.Policy.Archive.SetValue(key, value)
		}
		if err != nil {
			return nil, fmt.Errorf("%s in [policy]: %w", key, err)
		}
	}
	for index, entry := range f.Nodes {
		node, err := entry.buildNode()
		if err != nil {
			return nil, fmt.Errorf("[[nodes]] entry %d: %w", index+1, err)
		}
		built.Nodes = append(built.Nodes, node)
	}
	for index, entry := range f.Witnesses {
		witness, err := entry.buildNode()
		if err != nil {
			return nil, fmt.Errorf("[[witnesses]] entry %d: %w", index+1, err)
		}
		built.Witnesses = append(built.Witnesses, witness)
	}
	for index, entry := range f.Links {
		if len(entry.Sites) != 2 || !built.hasSite(entry.Sites[0]) || !built.hasSite(entry.Sites[1]) {
			return nil, fmt.Errorf("[[links]] entry %d: sites is %q, expected two sites that have a node or witness", index+1, entry.Sites)
		}
		built.Links = append(built.Links, Link{Sites: [2]string(entry.Sites), RoundTrip: entry.RoundTrip.value})
	}
	return built, nil
}

func (t *Topology) hasSite(site string) bool {
	isInSite := func(node Node) bool { return node.Site == site }
	return slices.ContainsFunc(t.Nodes, isInSite) || slices.ContainsFunc(t.Witnesses, isInSite)
}

func (p *policyTable) buildPolicy() topology.Policy {
	policy := topology.NewPolicy(topology.HistoryWindow{Bytes: p.HistoryBytes.value, Age: p.HistoryAge.value, UntilTrim: p.HistoryUntilTrim})
	policy.SyncStandbys, policy.SyncTimeout = p.SyncStandbys, p.SyncTimeout.value
	policy.MaxHoldBytes, policy.MaxRecordBytes, policy.SegmentBytes = p.MaxHoldBytes.value, p.MaxRecordBytes.value, p.SegmentBytes.value
	policy.MaxWriteRate, policy.MaxBytes = p.MaxWriteRate.value, p.MaxBytes.value
	policy.WANCompression, policy.SiteRelay, policy.ForbidsAutomaticRelay = p.WANCompression, p.SiteRelay, !p.AutomaticRelay
	policy.AutomaticSwitchover = p.AutomaticSwitchover
	return policy
}

func (e *witnessEntry) buildNode() (Node, error) {
	return Node{
		Name: e.Name, Site: e.Site, Address: e.Address, ListenAddress: e.ListenAddress, HealthAddress: e.HealthAddress,
		CacheBytes: e.CacheBytes.value, ReserveBytes: e.ReserveBytes.value, MaxConnections: e.MaxConnections, Hosts: e.Hosts,
		NeverPolls: e.isPollingOff(),
	}, cmp.Or(e.validate(), topology.CheckPortSpelling(e.Address))
}

func (e *nodeEntry) buildNode() (Node, error) {
	node, err := e.witnessEntry.buildNode()
	node.AsyncOnly = e.SyncEligible != nil && !*e.SyncEligible
	if err != nil || e.History == "" {
		return node, err
	}
	window, err := topology.ParseHistoryWindow(e.History)
	node.History = &window
	return node, err
}
