package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// routingState runs package routing on the primary.
type routingState struct {
	router   routing.Router
	schedule routing.Schedule
	// routes and paths only save allocations.
	routes []*routing.Standby
	paths  []routing.SitePath
}

// reviewRoutes runs at each tick.
func (p *primary) reviewRoutes(now time.Time) {
	node := p.node
	p.routes = resetSlice(p.routes)
	for _, s := range p.standbys {
		p.routes = append(p.routes, s.getRoute())
	}
	description := routing.Primary{
		Site: node.member.Site, Policy: node.getPolicy(), WriteBytesPerSecond: p.writeRate.bytesPerSecond, StartedAt: node.startedAt, ResumedAt: node.resumedAt,
	}
	if p.isSavedKnown() {
		description.Saved = node.saved.Position
	}
	p.router.Logger = node.logger
	p.router.Review(now, description, p.routes)
	for _, s := range p.standbys {
		s.updatePriority()
		if s.attached && s.isWarm {
			s.link.wake() // It may have left its relay.
		}
	}
}

// getRoute returns the standby's route, with its current status.
func (s *standby) getRoute() *routing.Standby {
	s.route.Status = routing.Status{
		Member: s.member, Ack: &s.ack, AckedAt: s.ackedAt, RoundTrip: s.roundTrip,
		IsShippable: s.isShippable(), IsFetching: s.isFetching(), IsAwaited: s.isAwaited, IsWarm: s.isWarm,
	}
	if s.attached {
		s.route.Link, s.route.Cursor = s.link, s.link.cursor
	}
	return &s.route
}

// SendOrder implements routing.Link.
func (l *Link) SendOrder(order *wire.RelayOrder) {
	if !l.isClosed {
		l.send(order)
	}
}

// GetGrant implements routing.Link.
func (l *Link) GetGrant() *routing.Grant { return &l.grant }

// getEnd returns the position from which the standby needs log.
func (s *standby) getEnd() ids.Position { return max(s.ack.Received.Position, s.start.Position) }

// isCaughtUp reports whether s is so close to the saved position that waiting
// for it would cost writes almost nothing.
func (p *primary) isCaughtUp(s *standby) bool {
	return s.attached && !s.hasLogGap && s.getRoute().IsCloseTo(p.node.saved.Position, p.writeRate.bytesPerSecond)
}
