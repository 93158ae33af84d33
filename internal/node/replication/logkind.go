package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// CountReceivers adds delta to the number of connections that declare
// topology.LogKindPostgres. While there is one, the log cannot be started over.
func (n *Node) CountReceivers(delta int) { n.receiverCount += delta }

// getUntrimmedOffset returns the first offset that is neither released nor trimmed.
func (n *Node) getUntrimmedOffset() ids.Offset {
	return max(n.getReadableFirst(), n.GetConfiguration().TrimOffset)
}

// mayHoldWAL reports whether the log is empty and has no writer fence.
func (p *primary) mayHoldWAL() bool {
	return p.sequencer.getNextOffset() <= p.node.getUntrimmedOffset() && !p.node.GetConfiguration().WriterFence.IsSet
}

// mayBecomeWAL also requires that the log has no consumer, which could never commit and so would hold all WAL.
func (p *primary) mayBecomeWAL() bool { return p.mayHoldWAL() && !p.hasConsumers() }

// reviewLogKind runs package logkind.
func (p *primary) reviewLogKind() {
	node := p.node
	if node.GetConfiguration().WriterFence.IsSet {
		p.kindGuard.DropClaim()
	}
	if !p.kindGuard.ReviewKind(node.GetConfiguration().LogKind) {
		return
	}
	first, end, kind := node.getUntrimmedOffset(), p.sequencer.end, topology.LogKindRecords
	if first >= end.Offset {
		p.kindGuard.FinishClassification(node.GetConfiguration().LogKind, kind)
		return
	}
	node.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run: func(disk *Disk) error {
			kind = logkind.ClassifyLog(disk.Log, first, end.Position)
			return nil
		},
		complete: func(now time.Time, _ error) {
			if p == node.primary {
				p.kindGuard.FinishClassification(node.GetConfiguration().LogKind, kind)
				p.updateRefusal(now)
			}
		},
	})
}

// walTail is the tail of a log of WAL. It has the appends of this term, and the earlier records only once a writer has needed them.
type walTail struct {
	tail                logkind.Tail
	isLoading, isLoaded bool
}

// checkKeptFence refuses an append that would start or end a PostgreSQL fence by its WAL.
func (p *primary) checkKeptFence(request *Request) *wire.Error {
	if p.mayHoldWAL() { // The log is new, or was started over.
		p.walTail.tail, p.walTail.isLoaded = logkind.Tail{}, true
	}
	switch state := &p.walTail; {
	case !state.isLoaded && !state.tail.IsKnown():
		p.loadWALTail()
		return wire.NewError(wire.CodeUnavailable, "the primary is reading its last records, to learn whether they are fenced")
	case !state.tail.KeepsFence(request.Payload):
		return request.RefuseFenceChange()
	}
	return nil
}

// loadWALTail leaves the tail unknown if the read fails, so that the next append repeats it.
func (p *primary) loadWALTail() {
	if p.walTail.isLoading {
		return
	}
	p.walTail.isLoading = true
	end, trimOffset := p.sequencer.end, p.node.getUntrimmedOffset()
	var earlier logkind.Tail
	var err error
	p.node.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run: func(disk *Disk) error {
			earlier, err = logkind.ReadTail(disk.Log, max(trimOffset, disk.Log.GetState().First.Offset), end)
			return nil
		},
		complete: func(time.Time, error) {
			if p.walTail.isLoading = false; err == nil && !p.walTail.isLoaded {
				p.walTail.tail, p.walTail.isLoaded = p.walTail.tail.AddEarlier(earlier), true
			}
		},
	})
}
