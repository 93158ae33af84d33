package wire

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

const (
	// MaxReplicaLags bounds the reporting replicas that are listed for one log.
	MaxReplicaLags = 256
	// maxReplicaNameBytes is PostgreSQL's limit for an application_name, and exceeds the length of an IP address.
	maxReplicaNameBytes = 63
)

// ReplicaLag describes a PostgreSQL hot standby that streams from `postgres serve`.
type ReplicaLag struct {
	// Name is its application_name, and Address its IP address.
	Name      string `json:"name"`
	Address   string `json:"address"`
	ReplayLSN uint64 `json:"replay_lsn"`
	// LagBytes is the saved WAL that it has not replayed, and Lag the age of the oldest such WAL.
	LagBytes uint64        `json:"lag_bytes"`
	Lag      time.Duration `json:"lag_ns"`
	// PendingSince, in a report, is when the log's primary appended that WAL. The primary raises Lag by it, on the same clock.
	PendingSince time.Time `json:"pending_since,omitzero"`
}

// BoundReplicas makes each name and address short and valid UTF-8, and each pair of them unique, as the labels of a metric must be.
// It keeps the replicas that lag most, and sorts them by name.
func BoundReplicas(replicas []ReplicaLag) []ReplicaLag {
	compareNames := func(left, right ReplicaLag) int {
		return cmp.Or(cmp.Compare(left.Name, right.Name), cmp.Compare(left.Address, right.Address))
	}
	boundName := func(name string) string { return strings.ToValidUTF8(name[:min(len(name), maxReplicaNameBytes)], "?") }
	slices.SortFunc(replicas, func(left, right ReplicaLag) int {
		return cmp.Or(cmp.Compare(right.Lag, left.Lag), cmp.Compare(right.LagBytes, left.LagBytes))
	})
	replicas = replicas[:min(len(replicas), MaxReplicaLags)]
	for index, replica := range replicas {
		replicas[index].Name, replicas[index].Address = boundName(replica.Name), boundName(replica.Address)
	}
	slices.SortStableFunc(replicas, compareNames)
	return slices.CompactFunc(replicas, func(left, right ReplicaLag) bool { return compareNames(left, right) == 0 })
}

// ListReplicaLags returns the replicas in the result of a node's ListReceivers.
func ListReplicaLags(receivers []ReceiverStatus) []ReplicaLag {
	if feed := FindReceiver(receivers, ReceiverFeed); feed != nil {
		return feed.Replicas
	}
	return nil
}
