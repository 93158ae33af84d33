package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// GetStatus describes the node to an operator.
func (n *Node) GetStatus(now time.Time) wire.NodeStatus {
	if n.period != nil {
		n.observeHeartbeats(now)
	}
	view := n.GetReadView(now)
	status := wire.NodeStatus{
		Name:         n.self.Name,
		Report:       n.getReport(now),
		Removed:      n.isRemoved(),
		IsAbandoned:  n.peers.IsAbandoned(),
		HasConflict:  n.peers.GetConflict() != nil,
		Readable:     view.Refusal == nil,
		FirstOffset:  view.GetStoredFirst(),
		Backfill:     n.getBackfillStatus(),
		Detached:     n.log.ListDetached(),
		Durable:      n.log.GetState().Durable,
		Lag:          view.Lag,
		FreeBytes:    n.log.GetFreeBytes(),
		HasLargerLog: n.log.HasLargerLog(),

		HasDamagedHistory: (n.hasDamagedHistory() || n.hasDetachedDamage()) && !n.keeper.IsAllDamageAbandoned(new(n.describeReplica(now))),
	}
	status.Report.Epoch = n.getStoredEpoch() // So that no operator sees it fall after a restart.
	if err := cmp.Or(n.log.GetMaintenanceError(), n.disk.identityError); err != nil {
		status.MaintenanceError = err.Error()
	}
	for _, tail := range n.log.ListTornTails() {
		status.TornTails = append(status.TornTails, wire.TornTail{Offset: tail.End.Offset, Path: tail.Path})
	}
	status.DivergedQuarantines = n.log.ListDivergedQuarantines()
	if view.Refusal != nil {
		status.Reason = view.Refusal.Message
	}
	if configuration := n.GetConfiguration(); configuration != nil {
		status.Term = configuration.Term
		if n.primary == nil && status.Term != 0 && status.Term == n.follower.stalledTerm {
			status.FreeBytes = min(0, status.FreeBytes) // As after a refused flush: a quarantine can need more than the reserve.
		}
		if configuration.Policy.Archive.URL != "" {
			status.Archive, status.ArchiveExtent = new(n.archive.GetReport()), n.archive.GetExtent()
		}
		if !status.Removed && n.identity.Member != 0 {
			status.Copy, status.LastPlan = n.describeCopy(&view), n.keeper.DescribeLastPlan()
		}
		if n.member != nil {
			status.Role = configuration.GetRole(n.member)
		}
	}
	if n.primary != nil {
		status.Primary = n.primary.getStatus(now)
	}
	return status
}

func (p *primary) getStatus(now time.Time) *wire.PrimaryStatus {
	status := &wire.PrimaryStatus{
		Writable:              p.refusal == nil && p.isSavedKnown(),
		SavedKnown:            p.isSavedKnown(),
		WriteBytesPerSecond:   p.writeRate.bytesPerSecond,
		AverageBytesPerSecond: p.averageWriteRate.measureRate(now, p.sequencer.end.Position),
		Archive:               p.getArchiveStatus(now),
		Bottleneck:            p.selector.FindBottleneck(now),
		RefusedOffsetCount:    p.refusedOffsetCount,
		Consumers:             p.summarizeConsumers(now),
	}
	if p.refusal != nil {
		status.Reason = p.refusal.Message
	} else if !status.SavedKnown {
		status.Reason = fmt.Sprintf("the start of term %d is not saved yet", p.term)
	}
	p.describeQuotas(now, status)
	status.Standbys = slices.Grow(status.Standbys, len(p.standbys))
	for _, s := range p.standbys {
		staleness := s.ack.Staleness
		if staleness != wire.UnknownStaleness {
			// The acknowledgement may have been delayed, but cannot predate the stamp that it echoes.
			staleness += max(now.Sub(s.ackedAt), now.Sub(p.node.getStampTime(s.ack.Echo))-s.ack.EchoDelay)
		}
		// An empty standby, or one not heard from in this term, lacks at most the retained log.
		received := cmp.Or(s.ack.Received, p.node.log.GetState().First)
		status.Standbys = append(status.Standbys, wire.StandbyStatus{
			Name:                  s.member.Name,
			Member:                s.member.ID,
			Connected:             s.attached,
			Relay:                 s.getRoute().GetRelayName(),
			Throttle:              s.getRoute().GetThrottle(),
			InWaitSet:             s.isAwaited,
			First:                 s.ack.First,
			Durable:               s.ack.Durable,
			Lag:                   readview.MeasureLag(received, p.node.saved, staleness),
			ReceiveBytesPerSecond: s.receiveRate.bytesPerSecond,
			RoundTrip:             s.roundTrip,
			IsWarm:                s.isWarm,
			FlushTime:             s.ack.FlushTime,
			RemainingProbation:    s.estimate.GetRemainingProbation(now),
			Readiness:             new(p.assessReadiness(now, s)),
			RejoinObstacle:        s.rejoin.GetBlockedReason(),
		})
	}
	p.planner.FillStatus(p.describeHistory(now), status)
	return status
}
