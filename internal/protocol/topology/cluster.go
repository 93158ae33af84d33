package topology

import (
	"crypto/ed25519"
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/version"
)

// DefaultFailureTimeout is the FailureTimeout of a new cluster.
const DefaultFailureTimeout = 2 * time.Second

// Cluster is the record of what all logs share, at one cluster epoch. It is immutable once built.
type Cluster struct {
	ClusterID    ids.ClusterID    `json:"cluster_id,omitempty"`
	ClusterEpoch ids.ClusterEpoch `json:"cluster_epoch,omitempty"`
	// Nodes are the members of ids.DefaultLog.
	Nodes     []Node    `json:"nodes,omitempty"`
	Witnesses []Witness `json:"witnesses"`
	// FailureTimeout is how long a witness's probes must fail before it finds a primary unreachable.
	FailureTimeout      time.Duration `json:"failure_timeout_ns,omitempty"`
	FailoverPausedUntil time.Time     `json:"failover_paused_until,omitzero"`
	// IsRebalancing is true from an operator's request until no move evens the load further.
	IsRebalancing bool `json:"rebalancing,omitempty"`
	// Revocations lists the certificates that every process refuses.
	Revocations []Revocation `json:"revocations,omitempty"`
	// Grants says which logs the certificates of clients reach.
	Grants Grants `json:"grants,omitempty"`
	// RemovedWitnesses names the latest removed witnesses, so that repeating a
	// removal succeeds while a mistyped name is refused.
	RemovedWitnesses []string `json:"removed_witnesses,omitempty"`
	// PendingWitnesses were added in an adopted epoch, and conflict with a witness whose removal is due. It is never modified.
	PendingWitnesses []Witness `json:"pending_witnesses,omitempty"`
	// WitnessRemovedAt is the time of the latest removal of a witness.
	WitnessRemovedAt time.Time `json:"witness_removed_at,omitzero"`
	// WitnessKey verifies the endorsements of witnesses. It is empty until their first change.
	WitnessKey ed25519.PublicKey `json:"witness_key,omitempty"`
	// ActiveVersion is 0 in a record from before cluster versions. Use GetActiveVersion.
	ActiveVersion version.Cluster `json:"active_version,omitempty"`
	// MinVersion and SkippedProcesses, which is never modified, are set between the two phases of a finalization. Use GetMinVersion.
	MinVersion       version.Cluster `json:"min_version,omitempty"`
	SkippedProcesses []string        `json:"skipped_processes,omitempty"`
}

// Node is a data node, whichever logs it is a member of.
type Node struct {
	// ID is its member ID in ids.DefaultLog, which a resync changes.
	ID      ids.MemberID `json:"id,omitempty"`
	Name    string       `json:"name"`
	Site    string       `json:"site"`
	Address string       `json:"address"`
	// SyncEligible applies to its replicas of all logs.
	SyncEligible bool `json:"sync_eligible"`
	// IsLeaving is the committed intent to remove it. It takes no new replica. MayLoseHistory is that request's AllowHistoryLoss.
	IsLeaving      bool `json:"leaving,omitempty"`
	MayLoseHistory bool `json:"may_lose_history,omitempty"`
}

// Witness is a member of the Raft group.
type Witness struct {
	ID      ids.WitnessID `json:"id"`
	Name    string        `json:"name"`
	Site    string        `json:"site"`
	Address string        `json:"address"`
	// Learner is true until the witness has caught up. A learner has no vote.
	Learner bool `json:"learner,omitempty"`
}

// Revocation refuses one certificate by serial number, or all certificates of a name that do not supersede it.
type Revocation struct {
	Serial       string    `json:"serial,omitempty" toml:"serial,omitempty"`
	Name         string    `json:"name,omitempty" toml:"name,omitempty"`
	IssuedBefore time.Time `json:"issued_before,omitzero" toml:"issued_before"`
	// Generation counts the revocations of Name. It is 0 if 14876c23 or an earlier release committed the last one.
	// A certificate that states a lower one is covered, whatever time it supersedes.
	Generation uint64 `json:"generation,omitempty" toml:"-"`
}

// FindNode returns the data node with the given name, or nil.
func (c *Cluster) FindNode(name string) *Node {
	return findElement(c.Nodes, func(node Node) bool { return node.Name == name })
}

// FindWitnessByName returns the witness with the given name, or nil.
func (c *Cluster) FindWitnessByName(name string) *Witness {
	return findElement(c.Witnesses, func(witness Witness) bool { return witness.Name == name })
}

// Equal reports whether two records have the same content and epoch.
func (c *Cluster) Equal(other *Cluster) bool { return reflect.DeepEqual(c, other) }

// clone copies everything that a rule may edit.
func (c *Cluster) clone() *Cluster {
	next := *c
	next.Witnesses = slices.Clone(c.Witnesses)
	next.Revocations = slices.Clone(c.Revocations)
	next.RemovedWitnesses = slices.Clone(c.RemovedWitnesses)
	return &next
}
