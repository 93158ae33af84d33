package replication

import (
	"cmp"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetStatus describes the node to an operator.
func (n *Node) GetStatus(now time.Time) wire.NodeStatus {
	view := n.GetReadView(now)
	status := wire.NodeStatus{
		Name:        n.self.Name,
		Report:      n.getReport(now),
		Removed:     n.isRemoved(),
		Readable:    view.refusal == nil,
		FirstOffset: view.storedFirst,
		Backfill:    n.getBackfillStatus(),
		Detached:    n.log.ListDetached(),
		Durable:     n.log.GetState().Durable,
		Lag:         view.Lag,
		FreeBytes:   n.log.GetFreeBytes(),

		HasDamagedHistory: n.hasDamagedHistory() || n.hasDetachedDamage(),
	}
	status.Report.Epoch = n.getStoredEpoch() // So that no operator sees it fall after a restart.
	if view.refusal != nil {
		status.Reason = view.refusal.Message
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		status.Term = configuration.Term
		if configuration.Policy.Archive.URL != "" {
			status.Archive, status.ArchiveExtent = new(n.archive.report), n.archive.order.Extent
		}
		if n.member != nil {
			status.Role, status.Copy = configuration.GetRole(n.member), n.describeCopy(now)
		}
	}
	if n.primary != nil {
		status.Primary = n.primary.getStatus(now)
	}
	return status
}

func (p *primary) getStatus(now time.Time) *wire.PrimaryStatus {
	status := &wire.PrimaryStatus{
		Writable:            p.refusal == nil && p.isSavedKnown(),
		SavedKnown:          p.isSavedKnown(),
		WriteBytesPerSecond: p.writeRate.bytesPerSecond,
		Archive:             p.getArchiveStatus(now),
		Bottleneck:          p.selector.FindBottleneck(now),
	}
	if archive := p.plan.Find(topology.ArchiveHolder); archive != nil {
		status.ArchiveCopy = new(p.plan.DescribeCopy(archive, p.node.getEpoch()))
	}
	if status.SavedKnown {
		status.Unavailable, status.Lost = p.plan.Unavailable.Subtract(p.plan.Lost), p.plan.Lost
	}
	if p.refusal != nil {
		status.Reason = p.refusal.Message
	} else if !status.SavedKnown {
		status.Reason = fmt.Sprintf("the start of term %d is not saved yet", p.term)
	}
	for _, s := range p.standbys {
		staleness := s.ack.Staleness
		if staleness != wire.UnknownStaleness {
			staleness += now.Sub(s.ackedAt)
		}
		// An empty standby, or one not heard from in this term, lacks at most the retained log.
		received := cmp.Or(s.ack.Received, p.node.log.GetState().First)
		assignment := p.plan.Find(s.member.ID)
		status.Standbys = append(status.Standbys, wire.StandbyStatus{
			Name:                  s.member.Name,
			Member:                s.member.ID,
			Connected:             s.attached,
			Relay:                 s.getRelayName(),
			Throttle:              s.throttle,
			InWaitSet:             s.isAwaited,
			First:                 s.ack.First,
			Durable:               s.ack.Durable,
			Lag:                   measureLag(received, p.node.saved, staleness),
			HeldBytes:             p.getHeldBytes(s),
			ReceiveBytesPerSecond: s.receiveRate.bytesPerSecond,
			RoundTrip:             s.roundTrip,
			IsWarm:                s.isWarm,
			FlushTime:             s.ack.FlushTime,
			RemainingProbation:    s.estimate.GetRemainingProbation(now),
			Copy:                  p.plan.DescribeCopy(assignment, p.node.getEpoch()),
			IsHeldInArchive:       assignment.IsInArchive && assignment.End < p.getPolicyStart(),
			RejoinObstacle:        s.rejoinObstacle,
		})
	}
	return status
}

func measureLag(local, saved ids.Point, staleness time.Duration) wire.Lag {
	local = findEarliestPoint(local, saved)
	return wire.Lag{Records: uint64(saved.Offset - local.Offset), Bytes: uint64(saved.Position - local.Position), Staleness: staleness}
}
