package links

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
)

// getSession returns the heartbeats of the connection's quiescent links.
func (c *connection) getSession() *quiescence.Session {
	if c.session == nil {
		c.heartbeat = &channel{connection: c, isNumbered: true, lifetime: c.lifetime}
		c.session = c.hub.Monitor.NewSession(!c.isAccepted, func(now time.Time) {
			if !c.isAccepted && c.unansweredSince.IsZero() {
				c.unansweredSince = now
			}
			c.submit(c.heartbeat)
		})
	}
	return c.session
}
