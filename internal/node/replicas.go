package node

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// replicaTable holds the open replicas. Only the committer changes it, and any goroutine may read it without a lock.
type replicaTable struct {
	// byID and byName map an ids.LogID and a string to a *Replica.
	byID, byName sync.Map
	changed      wait.Broadcast
	// sorted caches the result of ListReplicas while changeCount stays the same.
	sorted      atomic.Pointer[replicaList]
	changeCount atomic.Uint64
	failures    atomic.Pointer[[]wire.ReplicaFailure]
}

type replicaList struct {
	replicas    []*Replica
	changeCount uint64
}

func (t *replicaTable) add(r *Replica) {
	t.byID.Store(r.GetLogID(), r)
	t.updateName(r)
	t.notifyChange()
}

func (t *replicaTable) remove(r *Replica) {
	t.byID.CompareAndDelete(r.GetLogID(), r)
	t.byName.CompareAndDelete(r.name, r)
	t.notifyChange()
}

func (t *replicaTable) notifyChange() {
	t.changeCount.Add(1)
	t.sorted.Store(nil)
	t.changed.WakeAll()
}

// updateName follows each change of an open replica's record or membership. The replica of a deleted log
// may remain for a while beside that of a new log with its name.
func (t *replicaTable) updateName(r *Replica) {
	record := r.core.GetConfiguration()
	if open, _ := t.byID.Load(r.GetLogID()); record == nil || open != r {
		return
	}
	if r.name != record.GetName() {
		t.byName.CompareAndDelete(r.name, r)
		r.name = record.GetName()
	}
	value, _ := t.byName.LoadOrStore(r.name, r)
	other := value.(*Replica).core
	isLater := record.CreatedAt.After(other.GetConfiguration().CreatedAt)
	if isMember := r.core.IsMember(); isMember == other.IsMember() && isLater || isMember && !other.IsMember() {
		t.byName.Store(r.name, r)
	}
}

// FindReplica returns the open replica of log, or nil. It may close at any time; see Replica.GetLifetime.
func (h *Host) FindReplica(log ids.LogID) *Replica {
	value, _ := h.replicas.byID.Load(log)
	r, _ := value.(*Replica)
	return r
}

// FindReplicaByName is FindReplica for the name of a log. Nil does not mean that the cluster has no such log.
func (h *Host) FindReplicaByName(name string) *Replica {
	if name == topology.DefaultLogName {
		return h.GetDefaultReplica()
	}
	value, _ := h.replicas.byName.Load(name)
	r, _ := value.(*Replica)
	return r
}

// GetDefaultReplica returns the replica of the log `default`, which is open as long as the host.
func (h *Host) GetDefaultReplica() *Replica { return h.FindReplica(ids.DefaultLog) }

// ListReplicas returns the open replicas in order of their logs' IDs. The caller must not modify the result.
func (h *Host) ListReplicas() []*Replica {
	t := &h.replicas
	list := &replicaList{changeCount: t.changeCount.Load()}
	if cached := t.sorted.Load(); cached != nil && cached.changeCount == list.changeCount {
		return cached.replicas
	}
	for _, value := range t.byID.Range {
		list.replicas = append(list.replicas, value.(*Replica))
	}
	slices.SortFunc(list.replicas, func(left, right *Replica) int { return cmp.Compare(left.GetLogID(), right.GetLogID()) })
	t.sorted.Store(list)
	return list.replicas
}

// ListFailedReplicas returns the logs whose replicas are closed because of an error. The caller must not modify the result.
func (h *Host) ListFailedReplicas() []wire.ReplicaFailure {
	if failures := h.replicas.failures.Load(); failures != nil {
		return *failures
	}
	return nil
}

// HasDeleted reports whether the host has deleted a replica because log was deleted. It remembers topology.MaxLogCount removals.
func (h *Host) HasDeleted(log ids.LogID) bool {
	return queryReplica(h.GetDefaultReplica(), func(time.Time) bool { return h.hostCore.HasDeleted(log) })
}

// SubscribeToReplicas returns a channel that is closed when a replica next opens or closes.
func (h *Host) SubscribeToReplicas() <-chan struct{} { return h.replicas.changed.Subscribe() }

// findReplica returns a refusal if the host has no replica of log. The caller has checked the client's access.
func (h *Host) findReplica(log ids.LogID) (*Replica, *wire.Error) {
	if r := h.FindReplica(log); r != nil {
		return r, nil
	}
	return nil, h.newAbsenceError(log, func(string) bool { return true })
}

// GetLogID returns the ID of the replica's log.
func (r *Replica) GetLogID() ids.LogID { return r.linkEnd.Log }

// GetLifetime returns a context that ends when the replica closes or the host stops. A closed replica
// refuses every request that still reaches it, and never opens again: a log that returns has another Replica.
func (r *Replica) GetLifetime() context.Context { return r.lifetime }
