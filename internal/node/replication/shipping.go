package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// shipInterval is the period at which a standby outside the wait set is fed.
	shipInterval = TickInterval / 2
	// heartbeatInterval is the longest silence on a link. It bounds the
	// staleness of an idle standby.
	heartbeatInterval = 50 * time.Millisecond
	// A standby is caught up if it lacks no more than caughtUpBytes plus what is
	// written in caughtUpInterval and a round trip.
	caughtUpBytes    = 1 << 20
	caughtUpInterval = 50 * time.Millisecond
)

// shippingState times one link. A standby in the wait set, or a warm one, is sent each batch as
// it is sealed. Any other is sent saved log only, in its slot,
// and as far as the host grants bandwidth.
type shippingState struct {
	// shipped is the link's cursor as of the last frame.
	shipped ids.Position
	// lastSlot numbers the period of its latest slot, which set limit. Shipping never passes that.
	lastSlot int64
	limit    ids.Position
	// announcedSaved is the saved position in the last Ship, sent at shippedAt.
	announcedSaved ids.Position
	shippedAt      time.Time
}

// wakeWaitSet wakes the warm candidates too.
func (p *primary) wakeWaitSet() {
	for _, s := range p.standbys {
		if s.attached && s.isFedAtOnce() {
			s.link.wake()
		}
	}
}

// scheduleShipping gives each standby one time slot in every shipInterval. It runs on
// ticks and whenever the saved position may have advanced, so under load the slots are spread
// out. Simultaneous slots would queue a burst ahead of the next synchronous batch.
// A period or a slot stays open until there is log for it, so a commit after a pause is shipped at once.
func (p *primary) scheduleShipping(now time.Time) {
	elapsed, spacing := time.Duration(p.node.getStamp(now)), shipInterval/time.Duration(max(1, len(p.standbys)))
	if period := int64(elapsed / shipInterval); period != p.period && p.savedAtPeriod < p.node.saved.Position {
		p.period, p.savedAtPeriod = period, p.node.saved.Position
	}
	for index, s := range p.standbys {
		if slot := int64((elapsed + time.Duration(index)*spacing) / shipInterval); s.attached && slot != s.lastSlot && p.useSlot(now, s) {
			s.lastSlot = slot
		}
	}
}

// useSlot returns false if s is fed in slots and has nothing to be sent.
func (p *primary) useSlot(now time.Time, s *standby) (isUsed bool) {
	saved := p.node.saved.Position
	if p.isCompressedFor(s) {
		saved = p.savedAtPeriod // Senders share a chunk only if they stop at the same positions.
	}
	s.limit = saved
	silence, hasLog := now.Sub(s.shippedAt), s.isFedInSlots() && s.shipped < saved
	// A frame with log announces the saved position too.
	if silence >= heartbeatInterval || (!hasLog && s.announcedSaved < saved && silence >= shipInterval/2) {
		s.link.markDue()
	} else if hasLog || s.linkTest != nil {
		s.link.wake()
	}
	return hasLog || !s.isFedInSlots() || s.linkTest != nil
}

func (s *standby) isFedInSlots() bool { return !s.isFedAtOnce() && s.isShippable() && !s.isRelayed() }

func (s *standby) isShippable() bool {
	return !s.hasLogGap && s.member.State != topology.StateNeedsResync
}

func (p *primary) takeShip(now time.Time, s *standby) *Frame {
	if !s.attached {
		return nil
	}
	link := s.link
	var frame Frame
	if s.linkTest != nil {
		frame.limit = p.continueLinkTest(now, s)
	} else {
		link.cursor = max(link.cursor, s.ack.Received.Position) // A relay may have been ahead.
	}
	s.shipped = link.cursor
	if p.isCompressedFor(s) && link.cursor >= link.compressFrom {
		frame.compressionTerm = p.term
	}
	switch {
	case !s.isShippable(), s.isRelayed(), s.awaitsFeeder(now), !link.hasCredit():
	case s.isFedAtOnce():
		frame.limit = p.sequencer.end.Position
	default:
		frame.limit = s.limit
	}
	if !s.isAwaited {
		if frame.GrantedBytes = link.takeGrant(now, frame.limit); frame.GrantedBytes == 0 {
			frame.limit = 0
		}
	}
	if !link.due && s.shipped >= frame.limit {
		return nil
	}
	link.due = false
	s.shippedAt, s.announcedSaved = now, p.node.saved.Position
	frame.ship = wire.Ship{
		Stamp: p.node.getStamp(now), Urgent: s.isFedAtOnce(), IsLinkTest: s.linkTest != nil,
		Limits: s.limits, First: p.copyStart.Position,
	}
	if p.isSavedKnown() {
		frame.ship.Saved = p.node.saved
		// The standby took its stamp before ackedAt, so this errs on the early side.
		frame.ship.FreshAt = s.ack.Stamp + wire.Stamp(p.confirmedAt.Sub(s.ackedAt))
	}
	return new(frame)
}

// isCaughtUp reports whether s is so close to the saved position that waiting
// for it would cost writes almost nothing.
func (p *primary) isCaughtUp(s *standby) bool { return p.isCloseTo(s, p.node.saved.Position) }

func (p *primary) isCloseTo(s *standby, position ids.Position) bool {
	allowedBytes := caughtUpBytes + int64(float64(p.writeRate.bytesPerSecond)*(caughtUpInterval+s.roundTrip).Seconds())
	return s.attached && !s.hasLogGap && measureDistance(s.ack.Received.Position, position) <= allowedBytes
}
