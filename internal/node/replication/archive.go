package replication

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file connects package archiver to the links, the disk and the sequencer.

// sentState is the last message of one kind that a link was sent.
type sentState[T comparable] struct {
	link    *Link
	message T
}

// update reports whether link, which may be nil, has yet to be sent message.
func (s *sentState[T]) update(link *Link, message T) bool {
	previous := *s
	*s = sentState[T]{link, message}
	return link != nil && *s != previous
}

// runArchiveJobs starts whatever work is due, and reports its results.
func (n *Node) runArchiveJobs(now time.Time) {
	n.log.ExtendCache(n.archive.GetCacheBytes())
	if n.member == nil || n.follower.isDiscarding || n.halted || n.getPolicy().Archive.URL == "" {
		return
	}
	n.identity.ArchiveFingerprint = cmp.Or(n.archive.GetFingerprint(), n.identity.ArchiveFingerprint)
	local := archiver.Local{Configuration: n.GetConfiguration(), Log: n.log, Saved: n.saved.Position, Fingerprint: n.identity.ArchiveFingerprint}
	local.Schedule, local.TrimOffset, local.EndOffset = n.archiveSchedule, n.keeper.GetAppliedOffsets().Trim, n.log.GetState().End.Offset
	if directory := n.keeper.GetDirectory(); directory != nil {
		local.Absent, local.Unavailable = directory.Absent, directory.Unavailable
	}
	for _, job := range n.archive.TakeJobs(now, &local) {
		n.startDiskRequest(&DiskRequest{
			Kind: DiskArchive, run: func(disk *Disk) error { return job.Run(&disk.Archive) },
			complete: func(now time.Time, err error) { job.Complete(now, err); n.runArchiveJobs(now) },
		})
	}
	report := n.archive.GetReport()
	n.identity.ArchiveSuspects = report.Suspects
	if n.sentArchiveReport.update(n.follower.link, report) {
		n.follower.link.send(&report)
	}
}

// HasVolatileArchiveSuspects reports whether a crash would forget a failed read of the archive.
func (n *Node) HasVolatileArchiveSuspects() bool {
	return n.archive.HasVolatileSuspects(n.disk.storedIdentity.ArchiveSuspects)
}

// HandleArchiveRead takes the result of a reader's use of the archive.
func (n *Node) HandleArchiveRead(now time.Time, err error) {
	n.startEvent(now)
	n.archive.HandleRead(now, err)
}

// GetArchiver returns the worker, which is valid until the next event.
func (n *Node) GetArchiver() *archiver.Worker { return n.archive }

// GetArchiveView gives the node's own terms, which reach back to offset 0.
func (n *Node) GetArchiveView() archiver.View {
	return n.archive.GetView(n.GetConfiguration(), n.self.Name, n.log.GetState().Terms, n.member != nil)
}

func (s *standby) handleArchiveReport(report *wire.ArchiveReport) {
	s.archiveReport = *report
	s.node.primary.planner.HandleArchiveReport(s.member.ID, report)
}

// getArchiveCoordinator starts another for each generation of the archive.
func (p *primary) getArchiveCoordinator() *archiver.Coordinator {
	if p.archive == nil || p.archive.GetGeneration() != p.node.GetConfiguration().Archive.Generation {
		p.archive = archiver.NewCoordinator(p.node.tickedAt, p.node.archive, p.node.GetConfiguration())
		p.archive.InheritSuspects(p.node.tickedAt, p.node.keeper.GetLedger().FindAccount(""))
	}
	return p.archive
}

func (p *primary) describeArchiveCluster() *archiver.Cluster {
	node, own := p.node, p.node.describeHolding()
	cluster := &archiver.Cluster{Configuration: node.GetConfiguration(), Plan: p.planner.GetPlan(), Log: node.log, Saved: node.saved}
	cluster.Version = node.view.GetActiveVersion()
	cluster.Members = []archiver.Member{{Member: node.member, Report: node.archive.GetReport(), Stored: own.Ranges.Union(ids.NewSuffix(own.Tail))}}
	cluster.Members = slices.Grow(cluster.Members, len(p.standbys))
	for _, s := range p.standbys {
		member := archiver.Member{Member: s.member, Report: s.archiveReport, Lag: s.ack.Staleness, IsDetached: !s.attached}
		if s.attached && s.isShippable() && s.ack.Received != s.ack.First {
			tail := new(s.describeHistory()).GetTail()
			member.Stored, member.Tail = s.holding.Ranges.Union(ids.NewSuffix(tail)), tail.Position
		}
		cluster.Members = append(cluster.Members, member)
	}
	return cluster
}

// sendArchiveOrders runs before the plan is updated.
func (p *primary) sendArchiveOrders(now time.Time) {
	node := p.node
	if node.getPolicy().Archive.URL == "" {
		return
	}
	coordinator := p.getArchiveCoordinator()
	if p.finishIdleSegment(now); node.halted {
		return
	}
	cluster := p.describeArchiveCluster()
	if p.isSavedKnown() && cluster.Configuration.Archive.ID != "" {
		coordinator.Update(now, cluster)
	}
	node.archive.Follow(node.log.GetState().Terms)
	node.archive.HandleOrder(new(coordinator.MakeOrder(cluster, node.member.ID)))
	for _, s := range p.standbys {
		if order := coordinator.MakeOrder(cluster, s.member.ID); s.attached && s.sentArchiveOrder.update(s.link, order) {
			s.link.send(&order)
		}
	}
}

// finishIdleSegment ends a segment whose oldest record would otherwise wait for longer than archive_interval.
func (p *primary) finishIdleSegment(now time.Time) {
	node, checkpoint := p.node, p.node.log.GetState().LastCheckpoint
	if !p.archive.ObserveLastSegment(now, &node.getPolicy().Archive, checkpoint, p.sequencer.end.Offset, node.getMaintenanceTimeout()) ||
		p.refusal != nil || p.sequencer.producers == nil {
		return
	}
	node.Wake(now)
	if p.sealBatch(now); node.halted || node.log.GetState().LastCheckpoint != checkpoint {
		return
	}
	if err := p.sequencer.writeCheckpoint(now); err != nil {
		node.halt(now, fmt.Errorf("append a checkpoint: %w", err))
		return
	}
	node.requestFlush()
	p.wakeWaitSet()
}

func (p *primary) findArchiveChange(now time.Time) (topology.Change, bool) {
	if p.node.getPolicy().Archive.URL == "" {
		return topology.Change{}, false
	}
	return p.getArchiveCoordinator().FindChange(now, p.describeArchiveCluster())
}

// addReleasedRanges makes a change that drops the archive's hold name the log that it gives up.
func (p *primary) addReleasedRanges(change topology.Change) topology.Change {
	if log := p.node.log; change.Kind == topology.KindDropArchiveHold {
		end := log.FindSegmentStart(log.FindReleaseLimit(change.Offset))
		release := p.getArchiveCoordinator().DescribeGap(p.describeArchiveCluster(), end)
		change.Lost = release.Ranges
		if release.Offset < end.Offset { // The planner then proposes the remainder.
			change.Offset = release.Offset
		}
	}
	return change
}

func (p *primary) getArchiveStatus(now time.Time) *wire.ArchiveStatus {
	if p.node.getPolicy().Archive.URL == "" {
		return nil
	}
	coordinator, cluster := p.getArchiveCoordinator(), p.describeArchiveCluster()
	status := coordinator.GetStatus(now, cluster)
	status.HeldBytes, status.Lag = p.planner.MeasureArchiveHold(cluster.Saved), coordinator.MeasureLag(now, cluster, p.planner.FindArchiveHold(), p.node.keeper.MeasureAge)
	return status
}
