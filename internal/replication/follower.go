package replication

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/ids"
	"github.com/epochlog/epochlog/internal/record"
	"github.com/epochlog/epochlog/internal/topology"
	"github.com/epochlog/epochlog/internal/wal"
	"github.com/epochlog/epochlog/internal/wire"
)

const (
	// A standby that no write waits for flushes once it has lazyFlushBytes, or
	// after lazyFlushInterval.
	lazyFlushBytes    = 1 << 20
	lazyFlushInterval = 200 * time.Millisecond
	// keepaliveInterval is the longest silence of a standby, to within a tick,
	// even while a large frame is still arriving.
	keepaliveInterval = 200 * time.Millisecond
	// slowFlushThreshold is the flush duration that makes a standby impaired.
	slowFlushThreshold = 250 * time.Millisecond
)

// follower is the standby's end of replication.
type follower struct {
	node *Node
	// link is the attached link, or nil. It was attached for term and member.
	link   *Link
	term   ids.Term
	member ids.MemberID
	// echo is the primary's latest stamp in term.
	echo wire.Stamp
	// urgent is true if writes waited for this node at the last Ship.
	urgent bool
	// diverged is set when checksums contradict the term history.
	diverged bool
	// primaryFirst is the position from which a primary last could supply log.
	primaryFirst ids.Position
	// primarySaved is the saved point that a primary last reported.
	primarySaved ids.Point
	// catchUpTarget is the first saved position heard since reads were stopped.
	catchUpTarget ids.Position
	freshness     freshness
	keepalive     timer
	lazyFlush     timer
	relayState
}

// fence detaches from a primary that the configuration no longer names. This
// alone stops a deposed primary from saving anything, whatever its clock says.
func (f *follower) fence() {
	member := f.node.member
	if member == nil || member.ID != f.member || f.node.GetConfiguration().Term != f.term {
		f.detach()
	}
	f.fenceRelayLinks()
}

func (f *follower) detach() {
	if f.link != nil {
		f.link.close()
		f.link = nil
		f.fenceRelayLinks()
	}
}

func (f *follower) handleMessage(now time.Time, link *Link, message wire.Message) {
	isNew := link != f.link && link != f.source
	if ship, ok := message.(*wire.Ship); ok && link == f.link {
		f.handleShip(now, ship)
	} else if ok && link == f.source {
		f.handleRelayedShip(now, ship)
	} else if attach, ok := message.(*wire.Attach); ok && isNew {
		f.handleAttach(now, link, attach)
	} else if attach, ok := message.(*wire.RelayAttach); ok && isNew {
		f.handleRelayAttach(now, link, attach)
	} else if order, ok := message.(*wire.RelayOrder); ok && link == f.link {
		f.handleRelayOrder(order)
	} else {
		f.node.HandleClosed(now, link, fmt.Errorf("unexpected %T from %s", message, link.Peer.Name))
	}
}

func (f *follower) handleAttach(now time.Time, link *Link, attach *wire.Attach) {
	node := f.node
	if !node.learnConfiguration(now, attach.Configuration) {
		link.close()
		return
	}
	configuration := node.GetConfiguration()
	if configuration.Term != attach.Configuration.Term {
		link.send(&wire.Announce{Configuration: configuration}) // The sender steps down on it.
		return
	}
	primary := configuration.FindMember(configuration.Primary().Member)
	isSuperseded := configuration.Term == f.term && attach.Stamp < f.echo
	if node.member == nil || node.member.ID != attach.Standby || node.primary != nil ||
		primary == nil || primary.Name != link.Peer.Name || isSuperseded {
		link.close()
		return
	}
	f.detach()
	f.primaryFirst = attach.First.Position
	node.replay = producerReplay{} // It may cover log that is about to be truncated.
	err := f.reconcileLog(attach)
	if errors.Is(err, wal.ErrDamaged) && !slices.Contains(configuration.CommitSet, node.getProcess()) {
		// Damage hides the point to truncate at. A process of the commit set may
		// not give up saved log, so it halts, and its successor does this.
		err = f.discardLog(ids.Point{}, "damaged")
	}
	if err != nil {
		link.close()
		if errors.Is(err, wal.ErrNoSpace) {
			node.logger.Error("cannot follow the primary until there is space to quarantine diverged log", "error", err)
		} else {
			node.halt(now, err)
		}
		return
	}
	f.link, f.term, f.member, f.echo = link, configuration.Term, attach.Standby, attach.Stamp
	link.send(&wire.Attached{Process: node.getProcess(), Ack: *f.makeAck(now)})
	node.logger.Info("following the primary", "primary", primary.Name, "term", f.term,
		"end_offset", node.log.GetState().End.Offset)
}

// reconcileLog makes the local log a prefix of the primary's that shipping can
// extend.
func (f *follower) reconcileLog(attach *wire.Attach) error {
	node := f.node
	state := node.log.GetState()
	// The primary's own term has no end yet: it never takes back a batch.
	common := record.FindCommonEnd(state.Terms, state.End, attach.Terms, ids.Point{Position: math.MaxUint64})
	isJoining := node.member.State == topology.StateJoining
	isCopied := common.Position < attach.First.Position && node.mayCopyLog(node.member)
	switch {
	case state.End.Position == 0:
		return nil
	case f.diverged:
		f.diverged = false
		return f.discardLog(ids.Point{}, "checksum-mismatch")
	case common != state.End && node.predatesOverride():
		if err := f.discardLog(common, "diverged"); err != nil {
			return err
		}
		return f.reconcileLog(attach)
	case common.Position < node.saved.Position:
		return fmt.Errorf("the primary of term %d shares this log only up to offset %d, but offsets before %d are saved; "+
			"halting rather than truncating them", attach.Configuration.Term, common.Offset, node.saved.Offset)
	case isJoining && node.isDamaged():
		return f.discardLog(ids.Point{}, "damaged")
	case isCopied && node.member.History != nil:
		return f.discardLog(ids.Point{}, "extended-history") // No other node may have it.
	case isCopied:
		return f.discardLog(ids.Point{}, "")
	case common != state.End:
		node.logger.Info("truncating an unsaved tail", "from_offset", common.Offset, "to_offset", state.End.Offset)
		err := node.log.Truncate(common)
		// If all that precedes common was released, the log is now empty.
		node.saved = findEarliestPoint(node.saved, node.log.GetState().End)
		return err
	default:
		return nil
	}
}

// discardLog removes log that may have been read. With a quarantineLabel it is
// kept for an operator to inspect.
func (f *follower) discardLog(from ids.Point, quarantineLabel string) error {
	node := f.node
	node.generation++
	node.floor = 0
	node.requireCatchUp()
	f.freshness = freshness{}
	var directory string
	var err error
	if quarantineLabel == "" {
		err = node.log.Truncate(from)
	} else {
		directory, err = node.log.Quarantine(from, quarantineLabel)
	}
	if err != nil {
		return fmt.Errorf("discard the log from offset %d: %w", from.Offset, err)
	}
	node.saved = findEarliestPoint(node.saved, node.log.GetState().End)
	node.logger.Warn("discarded log that the primary cannot extend", "from_offset", from.Offset, "quarantine", directory)
	return nil
}

func (f *follower) handleShip(now time.Time, ship *wire.Ship) {
	node := f.node
	batches := f.skipStoredBatches(ship.Batches)
	if len(batches) > 0 {
		if err := node.log.Append(batches); err != nil {
			f.handleAppendFailure(now, err)
			return
		}
	}
	f.echo, f.urgent, f.primaryFirst, node.floor = ship.Stamp, ship.Urgent, ship.First, ship.Floor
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
	if unflushedBytes >= lazyFlushBytes || (f.urgent && unflushedBytes > 0) {
		f.node.effects.RequestFlush()
	}
}

func (f *follower) handleAppendFailure(now time.Time, err error) {
	node := f.node
	if !errors.Is(err, wal.ErrDiscontinuous) || f.urgent {
		node.halt(now, fmt.Errorf("append shipped log: %w", err))
		return
	}
	node.logger.Error("the local log is not a prefix of the primary's", "error", err)
	f.diverged = true
	node.requireCatchUp()
	f.detach()
}

func (f *follower) learnSaved(ship *wire.Ship, end ids.Point) {
	node := f.node
	f.primarySaved = ship.Saved
	node.raiseSaved(findEarliestPoint(ship.Saved, end))
	f.freshness.observe(ship.Saved.Position, node.getStampTime(ship.FreshAt), node.saved.Position)
	if f.catchUpTarget == 0 {
		f.catchUpTarget = ship.Saved.Position
	}
	if !node.caughtUp && node.saved.Position >= f.catchUpTarget {
		node.caughtUp = true
		node.effects.NotifySaved()
	}
}

func (f *follower) acknowledge() {
	if f.link != nil {
		f.link.markDue()
	}
}

func (f *follower) makeAck(now time.Time) *wire.Ack {
	node := f.node
	f.keepalive.firedAt = now
	state := node.log.GetState()
	return &wire.Ack{
		Stamp:     node.getStamp(now),
		Echo:      f.echo,
		First:     state.First,
		Received:  state.End,
		Durable:   state.Durable,
		FreeBytes: node.log.GetFreeBytes(),
		Staleness: f.freshness.getStaleness(now),
		Impaired:  node.isDamaged() || node.getFlushDuration(now) > slowFlushThreshold,

		RelayAssignment: f.assignment,
	}
}

func (f *follower) tick(now time.Time) {
	f.paceTargets(now)
	f.prepareSuccession()
	if f.keepalive.fire(now, keepaliveInterval) {
		f.acknowledge()
	}
	if f.lazyFlush.fire(now, lazyFlushInterval) && f.node.GetUnflushedBytes() > 0 {
		f.node.effects.RequestFlush()
	}
}
