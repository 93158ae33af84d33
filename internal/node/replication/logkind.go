package replication

import (
	"bytes"
	"cmp"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

// walRecordPrefix starts every record that a receiver wrote before logs had kinds.
const walRecordPrefix = "PGWL\x01"

// CountReceivers adds delta to the number of connections that declare
// topology.LogKindPostgres. While there is one, the log cannot be started over.
func (n *Node) CountReceivers(delta int) { n.receiverCount += delta }

// checkWriterKind returns why the log does not take request, or nil.
//
// The first receiver claims an empty log. From then on other writers are refused,
// and the receiver waits until the kind is committed. The proposal is valid only
// in this epoch, so no primary ever inherits WAL without the kind.
func (p *primary) checkWriterKind(request *Request) *wire.Error {
	committed := p.node.GetConfiguration().LogKind
	isReceiver := request.LogKind == topology.LogKindPostgres
	if isReceiver && committed != topology.LogKindPostgres && p.sequencer.getNextOffset() <= p.node.getUntrimmedOffset() {
		p.pendingLogKind = topology.LogKindPostgres
	}
	switch kind := cmp.Or(p.pendingLogKind, committed); {
	case !isReceiver && kind == topology.LogKindPostgres:
		return wire.NewError(wire.CodeWrongKind, "the log holds PostgreSQL WAL, and only `epochlog postgres receive` may append to it")
	case !isReceiver || committed == topology.LogKindPostgres:
		return nil
	case kind == topology.LogKindRecords:
		return wire.NewError(wire.CodeWrongKind, "the log holds records of other writers, and PostgreSQL WAL needs an empty log")
	default:
		return wire.NewError(wire.CodeUnavailable, "the log's kind waits for a majority of the witnesses")
	}
}

// getUntrimmedOffset returns the first offset that is neither released nor trimmed.
func (n *Node) getUntrimmedOffset() ids.Offset {
	return max(n.getReadableFirst(), n.GetConfiguration().TrimOffset)
}

// reviewLogKind classifies a log of unknown kind, and forgets a kind that is committed.
func (p *primary) reviewLogKind() {
	switch committed := p.node.GetConfiguration().LogKind; {
	case committed == p.pendingLogKind && committed != topology.LogKindUnknown, committed == topology.LogKindPostgres:
		p.pendingLogKind = topology.LogKindUnknown
	case committed == topology.LogKindUnknown && p.pendingLogKind == topology.LogKindUnknown && !p.isClassifying:
		p.startClassification()
	}
}

// startClassification holds appends back until the disk has answered.
func (p *primary) startClassification() {
	first, end := p.node.getUntrimmedOffset(), p.sequencer.end
	if first >= end.Offset {
		p.pendingLogKind = topology.LogKindRecords
		return
	}
	p.isClassifying = true
	var kind topology.LogKind
	p.node.startDiskRequest(&DiskRequest{
		Kind: DiskRead, IsUrgent: true,
		run: func(disk *Disk) error {
			kind = classifyLog(disk.Log, first, end.Position)
			return nil
		},
		complete: func(now time.Time, _ error) {
			if p.isClassifying = false; p == p.node.primary && p.node.GetConfiguration().LogKind == topology.LogKindUnknown {
				p.pendingLogKind = cmp.Or(p.pendingLogKind, kind)
			}
			if p == p.node.primary {
				p.updateRefusal(now)
			}
		},
	})
}

// classifyLog goes by the first record, since a receiver never started after
// another writer's. The kind stays unknown while that record is damaged.
func classifyLog(log *wal.Log, first ids.Offset, end ids.Position) topology.LogKind {
	start, err := log.Seek(first)
	if err != nil {
		return topology.LogKindUnknown
	}
	encoded, err := log.Read(nil, start.Position, end, 0)
	if err != nil {
		return topology.LogKindUnknown
	}
	batch, err := record.Parse(encoded)
	if err != nil {
		return topology.LogKindUnknown
	}
	for offset, data := range batch.Records() {
		if offset == first && bytes.HasPrefix(data, []byte(walRecordPrefix)) {
			return topology.LogKindPostgres
		}
	}
	return topology.LogKindRecords
}
