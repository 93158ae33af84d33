package sim

import (
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// locatePollInterval is how often a node looks at a Locate that it holds.
const locatePollInterval = 10 * time.Millisecond

// locationState is the part of a Location whose change a node announces.
type locationState struct {
	term             ids.Term
	isPrimary        bool
	switchoverTarget string
}

func getLocationState(location wire.Location) locationState {
	return locationState{location.Term, location.IsPrimary, location.SwitchoverTarget}
}

// serveLocate answers once the term has reached minTerm, something else has
// changed, or deadline has passed.
func (c *nodeSession) serveLocate(minTerm ids.Term, deadline time.Duration) {
	n := c.node
	switch location := n.core.GetLocation(); {
	case c.socket.isClosed:
	case location.Term >= minTerm || n.sim.now >= deadline || getLocationState(location) != c.announced:
		c.sendLocation(location)
	default:
		n.schedule(locatePollInterval, func() { c.serveLocate(minTerm, deadline) })
	}
}

// announceLocation tells the writer of a change unasked.
func (c *nodeSession) announceLocation() {
	if location := c.node.core.GetLocation(); getLocationState(location) != c.announced {
		c.sendLocation(location)
	}
}

func (c *nodeSession) sendLocation(location wire.Location) {
	c.announced = getLocationState(location)
	c.socket.send(location, 0)
}

func (c *nodeSession) resolveBounds(bounds wire.Bounds, refusal *wire.Error) {
	if refusal != nil {
		c.socket.send(refusal, 0)
	} else {
		c.socket.send(bounds, 0)
	}
}
