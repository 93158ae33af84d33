package node

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/admission"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// logStallTimeout is how long a log may save no append and still use Host.unsaved, which all logs need.
const logStallTimeout = 200 * time.Millisecond

// backlog counts the appends that a replica has taken and not answered. Only the committer uses it.
//
// An append that is on the local disk needs no buffer, so a stalled log returns its bytes to Host.unsaved. The stalled
// logs instead share a second maxUnsavedBytes equally, and an append beyond its log's share is refused without waiting.
// A log whose appends wait for its max_write_rate, or because it is overloaded, counts as stalled.
// See journal/bugs/bug-stalled-log-blocks-the-host.md.
type backlog struct {
	// chargedBytes is the part of totalBytes that is taken from Host.unsaved.
	totalBytes, chargedBytes int64
	progressAt               time.Time
	isStalled                bool
}

// submitAppend passes request, which has its cost of Host.unsaved, to the state machine.
func (r *Replica) submitAppend(now time.Time, request *replication.Request) (isPayloadKept bool) {
	h, b, cost := r.host, &r.backlog, getAppendCost(len(request.Payload))
	if b.totalBytes == 0 {
		b.progressAt = now
	}
	b.totalBytes, b.chargedBytes = b.totalBytes+cost, b.chargedBytes+cost
	if b.isStalled && b.totalBytes > h.getStalledShare(len(request.Payload)) {
		return r.activate().SubmitExcess(now, request, wire.NewError(wire.CodeOverloaded,
			"%s is overloaded: this log has saved no append for %s, and its unanswered appends fill its share of the buffers",
			h.process.Name, now.Sub(b.progressAt).Round(time.Millisecond)))
	}
	return r.activate().Submit(now, request)
}

// getStalledShare leaves room for the small appends of a light writer after the heavy ones have filled the share.
func (h *Host) getStalledShare(payloadBytes int) int64 {
	shareBytes := maxUnsavedBytes / h.stalledCount
	if payloadBytes <= admission.SmallAppendBytes {
		return shareBytes + shareBytes/4
	}
	return shareBytes
}

// updateBacklog takes the replica's new results, and returns to Host.unsaved what the replica no longer needs.
func (r *Replica) updateBacklog(now time.Time, results []replication.Result) {
	h, b := r.host, &r.backlog
	if b.totalBytes == 0 {
		return
	}
	for index := range results {
		b.totalBytes -= getAppendCost(results[index].PayloadBytes)
		if results[index].Code == wire.CodeOK {
			b.progressAt = now
		}
	}
	// A host's only log delays no other, so its writers may wait for the budget.
	queuedBytes := r.core.GetQueuedBytes()
	isStalled := b.totalBytes > 0 && (now.Sub(b.progressAt) >= logStallTimeout || queuedBytes > 0) && len(h.ListReplicas()) > 1
	if isStalled && !b.isStalled {
		h.stalledCount++
	} else if !isStalled && b.isStalled {
		h.stalledCount--
	}
	b.isStalled = isStalled
	keptBytes := min(b.chargedBytes, b.totalBytes)
	if isStalled && keptBytes > 0 {
		keptBytes = min(keptBytes, b.totalBytes-queuedBytes)
		if state := r.disk.Log.GetState(); state.Durable == state.End {
			keptBytes = 0
		}
	}
	if keptBytes < b.chargedBytes {
		h.unsaved.release(b.chargedBytes - keptBytes)
		b.chargedBytes = keptBytes
	}
}
