package replication

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
)

const (
	// keepaliveInterval is the longest silence of a standby, to within a tick,
	// even while a large frame is still arriving.
	keepaliveInterval = 200 * time.Millisecond
	// slowFlushThreshold is the flush duration that makes a standby impaired.
	slowFlushThreshold = 250 * time.Millisecond
	// discardRetryDelay is how long an appointee waits after a discard that lacked space.
	discardRetryDelay = time.Second
)

// follower is the standby's end of replication.
type follower struct {
	tailCutState
	reattachableState
	node *Node
	// link is the attached link, or nil. It was attached for term and member.
	link   *Link
	term   ids.Term
	member ids.MemberID
	// primary led that term.
	primary ids.MemberID
	// isDiscarding is true while a disk request removes the log from discardedFrom.
	// pending is the latest Attach, which waits for that, or for the witnesses to confirm the node.
	isDiscarding  bool
	discardedFrom ids.Point
	// unsavedEnd ends the tail that the latest discards have removed, if a primary's log has shown all of it to be unsaved. Otherwise it is 0.
	unsavedEnd ids.Offset
	pending    pendingAttach
	// discardRetryTime is when an appointee repeats a discard that lacked space, or zero.
	discardRetryTime time.Time
	// stalledTerm is the last term whose start, with this process as the appointee, has waited for such a retry.
	stalledTerm ids.Term
	// echo is the primary's latest stamp in term, which arrived at echoedAt.
	echo     wire.Stamp
	echoedAt time.Time
	// arrivingBytes is how much of an incomplete frame has arrived.
	arrivingBytes int64
	// offer is the last that arrived on link, and sentHolding the last report on it.
	offer       wire.Offer
	sentHolding *wire.Holding
	// drainBlocker is the last that a primary sent during this drain.
	drainBlocker wire.DrainBlocker
	// urgent is true if this node was in the wait set, or warm, at the last Ship.
	urgent bool
	// isBulk is that of the last Ship.
	isBulk bool
	// isRepairRejected is true if a peer's batches did not fit the log around the damage at the last repair.
	isRepairRejected bool
	// limits are those of the last Ship, and limitsEnd is their history.Progress.RequiredEnd.
	limits    wire.Limits
	limitsEnd ids.Position
	// primaryFirst is the position from which a primary last could supply log.
	primaryFirst ids.Position
	// primarySaved is the saved point that a primary last reported.
	primarySaved ids.Point
	primaryRate  rateMeter
	// catchUpTarget is the first saved position heard since reads were stopped, unless requireVerifiedPrefix set it.
	catchUpTarget ids.Position
	freshness     readview.Freshness
	blockage      readview.Blockage
	keepalive     timer
	lazyFlush     timer
	ackPath       routing.AckPath
	relayState
	successionState
}

func (f *follower) handleMessage(now time.Time, link *Link, message wire.Message) {
	ship, isShip := message.(*wire.Ship)
	attach, isAttach := message.(*wire.Attach)
	relayAttach, isRelayAttach := message.(*wire.RelayAttach)
	order, isOrder := message.(*wire.RelayOrder)
	ledger, isLedger := message.(*wire.Ledger)
	directory, isDirectory := message.(*wire.Directory)
	archiveOrder, isArchiveOrder := message.(*wire.ArchiveOrder)
	drainBlocker, isDrainBlocker := message.(*wire.DrainBlocker)
	switch isNew := link != f.link && link != f.source; {
	case isShip && link == f.link:
		f.handleShip(now, ship)
	case isShip && link == f.source:
		f.handleRelayedShip(now, ship)
	case isAttach && isNew:
		f.handleAttach(now, link, attach)
	case isRelayAttach && isNew:
		f.handleRelayAttach(now, link, relayAttach)
	case isDirectory && link == f.link:
		f.offer = directory.Offer
		f.node.keeper.SetDirectory(directory)
		f.node.reviewCatchUp(now)
		f.node.maintainHistory(now)
	case isLedger && link == f.link:
		f.node.keeper.SetLedger(ledger)
	case isArchiveOrder && link == f.link:
		f.node.archive.HandleOrder(archiveOrder)
		f.node.runArchiveJobs(now)
	case isDrainBlocker && link == f.link:
		f.drainBlocker = *drainBlocker
	case isOrder && link == f.link:
		f.handleRelayOrder(order)
	default:
		f.node.HandleClosed(now, link, fmt.Errorf("unexpected %T from %s", message, link.Peer.Name))
	}
}

func (f *follower) handleShip(now time.Time, ship *wire.Ship) {
	node := f.node
	var batches []byte
	if !ship.IsLinkTest {
		batches = f.skipStoredBatches(ship.Batches)
	}
	if len(batches) > 0 {
		if err := node.log.Append(batches); err != nil {
			f.handleAppendFailure(now, err)
			return
		}
	}
	node.keeper.SetLimits(ship.Limits)
	f.limits, f.limitsEnd = ship.Limits, cmp.Or(ship.Saved.Position, ids.UnboundedPoint.Position)
	f.echo, f.urgent, f.isBulk, f.primaryFirst = ship.Stamp, ship.Urgent, ship.IsBulk, ship.First
	f.echoedAt, f.arrivingBytes = now, 0
	if ship.IsBlocked != f.blockage.IsBlocked {
		f.blockage = readview.Blockage{IsBlocked: ship.IsBlocked, Since: f.freshness.GetFreshTime()}
	}
	f.observeContention(now, ship)
	state := node.log.GetState()
	if ship.Saved.Position > 0 {
		f.learnSaved(ship, state.End)
	}
	f.requestFlushIfDue(&state)
	if !ship.Urgent || len(batches) == 0 {
		f.acknowledge() // Otherwise the end of the flush does.
	}
	f.wakeTargets()
}

func (f *follower) requestFlushIfDue(state *wal.State) {
	unflushedBytes := measureDistance(state.Durable.Position, state.End.Position)
	if unflushedBytes >= min(lazyFlushBytes, f.node.creditBytes/2) || (f.urgent && unflushedBytes > 0) {
		f.node.requestFlush()
	}
}

func (f *follower) handleAppendFailure(now time.Time, err error) {
	node := f.node
	if !errors.Is(err, wal.ErrDiscontinuous) || f.urgent {
		node.halt(now, fmt.Errorf("append shipped log: %w", err))
		return
	}
	// The primary compares the logs at the next Attach, and only its verdict discards this one.
	node.logger.Error("shipped log does not continue the local log", "error", err)
	node.requireCatchUp()
	f.detach()
}

func (f *follower) learnSaved(ship *wire.Ship, end ids.Point) {
	node := f.node
	f.primarySaved = ship.Saved
	node.raiseSaved(findEarliestPoint(ship.Saved, end))
	f.freshness.Observe(ship.Saved.Position, node.getStampTime(ship.FreshAt), node.saved.Position)
	if f.catchUpTarget == 0 {
		f.catchUpTarget = ship.Saved.Position
	}
	if !node.caughtUp && node.saved.Position >= f.catchUpTarget {
		node.caughtUp = true
	}
	f.recordDiskReplacement()
}

func (f *follower) acknowledge() {
	if f.link != nil {
		f.link.markDue()
	}
}

func (f *follower) makeAck(now time.Time) wire.Ack {
	node := f.node
	f.keepalive.firedAt = now
	state := node.log.GetState()
	return wire.Ack{
		Stamp:     node.getStamp(now),
		Echo:      f.echo,
		First:     state.First,
		Received:  state.End,
		Durable:   state.Durable,
		FreeBytes: node.log.GetFreeBytes(),
		Staleness: f.freshness.GetStaleness(now),
		Impaired:  node.isDamaged() || node.getWriteDuration(now) > f.getSlowFlushThreshold(),

		EchoDelay:       now.Sub(f.echoedAt),
		FlushTime:       node.getFlushTime(now),
		FixedFlushTime:  node.flushMeter.GetFixedFlushTime(),
		ArrivingBytes:   f.arrivingBytes,
		RelayAssignment: f.assignment,
		IsYieldingDisk:  now.Before(node.disk.yieldingUntil),
		IsDraining:      node.isDraining,
		LacksLogin:      !node.hasLogin && node.GetConfiguration().Database != nil,
		ClusterVersion:  node.cluster.ActiveVersion,
	}
}

// isDormant reports whether the log does not grow, and nothing else needs a tick.
func (f *follower) isDormant() bool {
	node := f.node
	return f.hasOnlyRoutineWork() && f.savedRate.bytesPerSecond == 0 && f.savedRate.position == node.saved.Position &&
		node.getUnflushedBytes() == 0
}

func (f *follower) tick(now time.Time) {
	f.savedRate.observe(now, f.node.saved.Position)
	f.primaryRate.observe(now, f.primarySaved.Position)
	f.prepareSuccession(now)
	f.updateIntactEnd(now)
	f.scanReattachable(now)
	if f.node.period == nil && f.keepalive.fire(now, keepaliveInterval) {
		f.acknowledge()
	}
	if f.lazyFlush.fire(now, lazyFlushInterval) && f.node.getUnflushedBytes() > 0 {
		f.node.requestFlush()
	}
	if !f.discardRetryTime.IsZero() && !now.Before(f.discardRetryTime) {
		f.discardRetryTime = time.Time{}
		f.node.assumeRole(now)
	}
}

// getSlowFlushThreshold allows sync_timeout while an operator's change waits for a candidate, since an impaired standby is none.
func (f *follower) getSlowFlushThreshold() time.Duration {
	if configuration := f.node.GetConfiguration(); configuration.IsCandidateNeeded(f.member) {
		return max(slowFlushThreshold, configuration.Policy.SyncTimeout)
	}
	return slowFlushThreshold
}
