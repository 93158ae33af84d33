package replication

import (
	"math"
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

// shippingState paces one link. A standby in the wait set, or a warm one, is sent each batch as
// it is sealed. Any other is sent saved log only, in its slot.
type shippingState struct {
	// shipped is the link's cursor as of the last frame.
	shipped ids.Position
	// lastSlot numbers the period of its latest slot, which was at slotStartedAt.
	lastSlot      int64
	slotStartedAt time.Time
	// limit and quotaEnd are set at each slot: shipping never passes limit, and
	// stops after the frame that passes quotaEnd.
	limit, quotaEnd ids.Position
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
// ticks and on the wait set's acknowledgements, so under load the slots are spread
// out. Simultaneous slots would queue a burst ahead of the next synchronous batch.
func (p *primary) scheduleShipping(now time.Time) {
	elapsed, spacing := time.Duration(p.node.getStamp(now)), shipInterval/time.Duration(max(1, len(p.standbys)))
	if period := int64(elapsed / shipInterval); period != p.period {
		p.period, p.savedAtPeriod = period, p.node.saved.Position
	}
	for index, s := range p.standbys {
		if slot := int64((elapsed + time.Duration(index)*spacing) / shipInterval); s.attached && slot != s.lastSlot {
			s.lastSlot = slot
			p.startSlot(now, s)
		}
	}
}

func (p *primary) startSlot(now time.Time, s *standby) {
	saved := p.node.saved.Position
	if p.isCompressedFor(s) {
		saved = p.savedAtPeriod // Senders share a chunk only if they stop at the same positions.
	}
	if newlySavedBytes := measureDistance(s.limit, saved); p.writeRate.bytesPerSecond > 0 || newlySavedBytes > 0 {
		catchUpBytes := float64(p.paceStandby(s)) * min(now.Sub(s.slotStartedAt), TickInterval).Seconds()
		s.grantQuota(newlySavedBytes + int64(catchUpBytes))
	} else {
		s.quotaEnd = math.MaxUint64
	}
	s.limit, s.slotStartedAt = saved, now
	silence := now.Sub(s.shippedAt)
	if silence >= heartbeatInterval || (s.announcedSaved < saved && silence >= shipInterval/2) {
		s.link.markDue()
	} else if s.isFedInSlots() && s.shipped < saved || s.linkTest != nil {
		s.link.wake()
	}
}

// grantQuota counts the last frame's excess against the new quota. Otherwise the
// lowest rate would be one frame in every slot. Unused quota carries over, up to
// maxFollowingBytes: log is saved in bursts and a sender misses slots, so without
// that a standby could get less than the write rate, and never catch up.
func (s *shippingState) grantQuota(byteCount int64) {
	if s.quotaEnd == math.MaxUint64 {
		s.quotaEnd = s.shipped // The end of a quiet period leaves nothing to carry over.
	}
	excess := min(s.shipped-min(s.quotaEnd, s.shipped), maxShipBytes)
	unused := min(s.quotaEnd-min(s.quotaEnd, s.shipped), maxFollowingBytes)
	s.quotaEnd = s.shipped - excess + unused + ids.Position(byteCount)
}

// getFrameQuota returns 0 unless less than a full frame of quota is left. A full
// frame would then hold up a synchronous batch for longer than the rate requires.
func (s *shippingState) getFrameQuota() int {
	if quota := s.quotaEnd - s.shipped; quota < maxShipBytes {
		return max(int(quota), minShipBytes)
	}
	return 0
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
	case !s.isShippable(), s.isRelayed():
	case s.isFedAtOnce():
		frame.limit = p.sequencer.end.Position
	case s.shipped < s.quotaEnd:
		frame.limit, frame.maxBytes = s.limit, s.getFrameQuota()
	}
	if !link.due && s.shipped >= frame.limit {
		return nil
	}
	link.due = false
	s.shippedAt, s.announcedSaved = now, p.node.saved.Position
	frame.ship = wire.Ship{
		Stamp: p.node.getStamp(now), Urgent: s.isFedAtOnce(), IsLinkTest: s.linkTest != nil,
		MinRetainedPosition: p.node.minRetainedPosition, First: p.copyStart.Position,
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
