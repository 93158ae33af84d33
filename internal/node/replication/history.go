package replication

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/retention"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// This file connects package history to the links and the disk.

// maxCopyStaleness is the staleness above which a node measures no window from the end of the log.
const maxCopyStaleness = 500 * time.Millisecond

// historyState is what a standby has reported and been sent on its latest link.
type historyState struct {
	// holding is nil until it has attached in this term.
	holding *wire.Holding
	// start is where its log starts if it attached with an empty one, and otherwise zero.
	start ids.Point
	// isRestartDue is true if it is joining with a log that is far behind.
	isRestartDue bool
	order        history.Order
	sentLedger   *wire.Ledger
}

func (n *Node) describeReplica(now time.Time) history.Replica {
	replica := history.Replica{Now: now, Configuration: n.GetConfiguration(), Member: n.member, Saved: n.saved}
	if m := &n.maintenance; m.observedSaved == n.saved && !m.savedBy.IsZero() {
		replica.SavedAge = max(0, now.Sub(m.savedBy))
	}
	return replica
}

func (n *Node) getReadableFirst() ids.Offset {
	return new(n.keeper.GetCatalog(new(n.describeReplica(n.tickedAt)))).GetReadableFirst()
}

// maintainHistory releases log, backfills, and reports the result.
func (n *Node) maintainHistory(now time.Time) {
	if replica := n.describeReplica(now); n.member != nil && !n.follower.isDiscarding {
		if n.keeper.UpdateAges(&replica); n.primary != nil {
			n.primary.updatePlan(now)
		}
		if n.releaseLog(&replica); n.keeper.IsSnapshotDue(&replica) {
			n.identity.Retention = n.keeper.TakeSnapshot(&replica)
		}
	}
	n.reviewBackfill(now)
	n.reviewVerification(now)
	n.reviewArchiveVerification()
	n.reportHolding()
}

func (n *Node) reportHolding() {
	if f := &n.follower; f.link != nil {
		if holding := n.describeHolding(); !reflect.DeepEqual(holding, f.sentHolding) {
			f.sentHolding = holding
			f.link.send(holding)
		}
	}
}

// describeHolding returns what this node tells the primary about its history.
func (n *Node) describeHolding() *wire.Holding {
	b, progress, holding := &n.backfill, n.getBackfillProgress(), n.keeper.DescribeHolding(new(n.describeReplica(n.tickedAt)))
	if holding.IsImporting = progress.IsImporting; len(b.Missing) > 0 && !progress.IsStuck {
		holding.Backfill = b.Missing[len(b.Missing)-1]
	}
	if holding.Pending = holding.Pending.Union(ids.NewRangeSet(progress.Taken...)); b.mayAdopt {
		holding.Pending = holding.Pending.Union(b.Missing)
	}
	holding.FenceEpoch = n.getStoredFenceEpoch()
	return holding
}

// describeCopy returns the node's evidence for a change. Until it is confirmed, that is of no epoch, and so
// only keeps it from being removed like a dead member.
func (n *Node) describeCopy(view *readview.View) topology.Copy {
	replica := n.describeReplica(view.TakenAt)
	if n.member == nil {
		return topology.Copy{Member: n.identity.Member, Ranges: n.keeper.ListStored(&replica, n.log.GetState().End)}
	}
	return n.keeper.DescribeCopy(&replica, n.follower.primarySaved.Position, view.Lag.Staleness > maxCopyStaleness || !n.caughtUp, n.isInCommitSet())
}

func (s *standby) describeHistory() history.Standby {
	return history.Standby{
		Member: s.member, Disk: s.process.Disk, Holding: s.holding, Ack: &s.ack, AckedAt: s.ackedAt, Start: s.start, IsFinishProposed: s.isFinishProposed,
		IsAttached: s.attached, IsShippable: s.isShippable(), IsCaughtUp: s.node.primary.isCaughtUp(s), IsAwaited: s.isAwaited,
		AnsweredUntil: s.node.getStampTime(s.ack.Echo).Add(-2 * maintenanceInterval), // An order lasts for one interval, and its report takes another.
	}
}

func (p *primary) describeHistory(now time.Time) *history.Cluster {
	cluster := &history.Cluster{Replica: p.node.describeReplica(now), IsSavedKnown: p.isSavedKnown(), Start: p.findStart(), WriteBytesPerSecond: p.writeRate.bytesPerSecond}
	cluster.ConsumerHold = p.describeConsumerHold()
	cluster.Standbys = slices.Grow(cluster.Standbys, len(p.standbys))
	for _, s := range p.standbys {
		cluster.Standbys = append(cluster.Standbys, s.describeHistory())
	}
	return cluster
}

// updatePlan runs periodically, and whenever a link or the configuration is new.
func (p *primary) updatePlan(now time.Time) {
	node := p.node
	var archive *retention.Holder
	if node.getPolicy().Archive.URL != "" {
		archive = new(p.getArchiveCoordinator().DescribeHolder(node.GetConfiguration(), node.keeper.GetLedger().FindAccount("")))
	}
	for index, order := range p.planner.Update(p.describeHistory(now), node.describeHolding(), node.archive.GetReport().ID, archive) {
		if s := p.standbys[index]; s.attached {
			if order.Directory.Offer = p.reviewOffer(now, s); !reflect.DeepEqual(order.Directory, s.order.Directory) {
				s.link.send(order.Directory)
			}
			s.order = order
			if node.period != nil && s.hasUnsentOrders() {
				s.link.markDue()
			}
			s.sendLedger()
		}
	}
}

// sendLedger sends each change to the wait set, because the next primary comes from it. An override may
// appoint any other standby, and keeps only the archive's suspected log, so those are sent each change of that.
func (s *standby) sendLedger() {
	ledger := s.node.keeper.GetLedger()
	isSuspectChanged := !slices.Equal(ledger.GetSuspectedLog(), s.sentLedger.GetSuspectedLog())
	if s.attached && (isSuspectChanged || s.isAwaited && !reflect.DeepEqual(ledger, s.sentLedger)) {
		s.sentLedger = ledger
		s.link.send(ledger)
	}
}

// findStart returns the newest checkpoint that is saved, at which an empty log starts.
func (p *primary) findStart() ids.Point {
	if saved := p.node.saved.Position; saved > p.copyStart.Position {
		return p.node.log.FindSegmentStart(saved - 1)
	}
	return p.copyStart
}

// mayRejoin advances the link test of an attached standby that needs a resync.
func (p *primary) mayRejoin(now time.Time, s *standby) bool {
	var roundTrip time.Duration
	if s.ack.Echo > p.node.getStamp(s.dialedAt) { // Until a Ship is answered, it includes any pause during the dial.
		roundTrip = max(1, s.roundTrip)
	}
	if !s.member.MustLeaveCommitSet() && p.isBlockedWithoutSwap(now) {
		s.rejoin.SkipBackoff()
	}
	return s.rejoin.Advance(now, p.node.saved.Position, new(s.describeHistory()), roundTrip)
}

// continueLinkTest returns the position up to which the next frame may carry log.
// It cycles through the newest segments, so the test needs no hold.
func (p *primary) continueLinkTest(now time.Time, s *standby) ids.Position {
	link, saved := s.link, p.node.saved.Position
	hasLog, isFinal := s.rejoin.ContinueTest(now, p.node.getStamp(now), measureDistance(s.shipped, link.cursor))
	if start := max(p.copyStart.Position, p.node.log.FindSegmentStart(saved-min(saved, MaxShipBytes)).Position); link.cursor < start || link.cursor >= saved {
		link.cursor, link.compressFrom = start, 0
	}
	if link.due = link.due || isFinal; hasLog {
		return saved
	}
	return 0
}
