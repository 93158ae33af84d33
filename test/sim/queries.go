package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// locatePollInterval is how often a node looks at a Locate that it holds.
const locatePollInterval = 10 * time.Millisecond

// hasNews reports whether location has a change that a node announces.
func (c *nodeSession) hasNews(location *wire.Location) bool {
	known := &c.announced
	return location.Term != known.Term || location.IsPrimary != known.IsPrimary || location.SwitchoverTarget != known.SwitchoverTarget ||
		location.HasNewEndpoint(known) || location.HasNewSuccessor(known)
}

// serveLocate answers once the term has reached minTerm, something else has
// changed, or deadline has passed.
func (c *nodeSession) serveLocate(minTerm ids.Term, deadline time.Duration) {
	n := c.node
	switch location := n.core.GetLocation(); {
	case c.socket.isClosed:
	case location.Term >= minTerm || n.sim.now >= deadline || c.hasNews(&location):
		c.sendLocation(location)
	default:
		n.schedule(locatePollInterval, func() { c.serveLocate(minTerm, deadline) })
	}
}

// announceLocation tells the writer of a change unasked.
func (c *nodeSession) announceLocation() {
	if location := c.node.core.GetLocation(); c.hasNews(&location) {
		c.sendLocation(location)
	}
}

func (c *nodeSession) sendLocation(location wire.Location) {
	c.announced = location
	c.socket.send(location, 0)
}

func (c *nodeSession) resolveBounds(bounds wire.Bounds, refusal *wire.Error) {
	if refusal != nil {
		c.socket.send(refusal, 0)
	} else {
		c.socket.send(bounds, 0)
	}
}
