package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/logkind"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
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
