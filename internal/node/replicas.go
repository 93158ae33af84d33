package node

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// replicaTable holds the open replicas. Only the committer changes it, and any goroutine may read it without a lock.
type replicaTable struct {
	// byID and byName map an ids.LogID and a string to a *Replica.
	byID, byName sync.Map
	changed      wait.Broadcast
}

func (t *replicaTable) add(r *Replica) {
	t.byID.Store(r.GetLogID(), r)
	t.changed.WakeAll()
}

// FindReplica returns the open replica of log, or nil. It may close at any time; see Replica.GetLifetime.
func (h *Host) FindReplica(log ids.LogID) *Replica {
	value, _ := h.replicas.byID.Load(log)
	r, _ := value.(*Replica)
	return r
}

// FindReplicaByName is FindReplica for the name of a log. Nil does not mean that the cluster has no such log.
func (h *Host) FindReplicaByName(name string) *Replica {
	if name == "default" {
		return h.GetDefaultReplica()
	}
	value, _ := h.replicas.byName.Load(name)
	r, _ := value.(*Replica)
	return r
}

// GetDefaultReplica returns the replica of the log `default`, which is open as long as the host.
func (h *Host) GetDefaultReplica() *Replica { return h.FindReplica(ids.DefaultLog) }

// ListReplicas returns the open replicas in order of their logs' IDs.
func (h *Host) ListReplicas() (replicas []*Replica) {
	for _, value := range h.replicas.byID.Range {
		replicas = append(replicas, value.(*Replica))
	}
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.GetLogID(), b.GetLogID()) })
	return replicas
}

// SubscribeToReplicas returns a channel that is closed when a replica next opens or closes.
func (h *Host) SubscribeToReplicas() <-chan struct{} { return h.replicas.changed.Subscribe() }

// findReplica returns a refusal if the host has no replica of log.
func (h *Host) findReplica(log ids.LogID) (*Replica, *wire.Error) {
	if r := h.FindReplica(log); r != nil {
		return r, nil
	}
	return nil, h.newAbsenceError(log)
}

// GetLogID returns the ID of the replica's log.
func (r *Replica) GetLogID() ids.LogID { return r.linkEnd.Log }

// GetLifetime returns a context that ends when the replica closes or the host stops. A closed replica
// refuses every request that still reaches it, and never opens again: a log that returns has another Replica.
func (r *Replica) GetLifetime() context.Context { return r.lifetime }
