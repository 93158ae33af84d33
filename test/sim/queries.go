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
	n := c.sim.getNode(c.shell.host)
	if n == nil {
		c.refuseRequest(&wire.Locate{})
		return
	}
	switch location := n.core.GetLocation(); {
	case c.socket.isClosed:
	case location.Term >= minTerm || n.sim.now >= deadline || c.hasNews(&location):
		c.sendLocation(location)
	default:
		c.shell.schedule(locatePollInterval, func() { c.serveLocate(minTerm, deadline) })
	}
}

// refuseRequest answers for a node that runs no replica of the log. It refers the writer to the nodes of the cluster.
func (c *nodeSession) refuseRequest(request any) {
	refusal := wire.NewError(wire.CodeNoReplica, "%s has no replica", c.shell.host)
	refusal.Log = c.sim.id
	c.sim.count("client reached a node without a replica")
	switch request := request.(type) {
	case *wire.Locate:
		c.socket.send(c.sim.defaultLog.getNode(c.shell.host).core.GetLocation(), 0)
		c.socket.send(wire.Location{Log: c.sim.id, Refusal: refusal}, 0)
	case *wire.GetBounds:
		c.socket.send(refusal, 0)
	case wire.Append:
		c.socket.send(request.NewResult(refusal.Code, refusal.Message), 0)
	}
}

// announceLocation tells the writer of a change unasked.
func (c *nodeSession) announceLocation(n *nodeShell) {
	if location := n.core.GetLocation(); c.hasNews(&location) {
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
