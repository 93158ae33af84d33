package client

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/topology"
)

const (
	// maxSpares bounds the extra descriptors of a Client and its clones.
	maxSpares = 4096
	// A Client opens its spare after minSpareDelay plus a random share of
	// spareSpread, so a short program never does, and many never do at once.
	minSpareDelay = time.Second
	spareSpread   = 5 * time.Second
	// watcherLifetime is about how long any other link outlives a search, so
	// that repeated stalls cost no handshakes.
	watcherLifetime = time.Minute
)

// spare is the state for keeping an idle link to the primary's successor. With
// it, a failover does not wait for the handshakes of thousands of Clients; see
// journal/client-failover.md.
type spare struct {
	// isPermitted is true if the Client counts against maxSpares.
	isPermitted bool
	// dialTime is when to open the link, or zero.
	dialTime time.Time
}

// maintainLinks opens the spare and closes other links while nothing is wrong.
func (c *Client) maintainLinks(now time.Time, current *view) {
	successor, hasSuccessor := c.findSuccessor(now, current)
	isSurplus := func(l *link) bool { return l != c.active && (!hasSuccessor || l.endpoint != successor) }
	expiry := c.search.lastSearchTime.Add(time.Duration((0.5 + c.search.jitter) * float64(c.getSurplusLifetime())))
	if slices.ContainsFunc(c.search.links, isSurplus) && c.hasPassed(now, expiry) {
		c.closeLinks(isSurplus)
	}
	switch {
	case !hasSuccessor || c.search.findLink(successor.Name) != nil:
		c.spare.dialTime = time.Time{}
	case c.spare.dialTime.IsZero():
		c.spare.dialTime = now.Add(minSpareDelay + time.Duration(c.search.jitter*float64(spareSpread)))
	case !now.Before(c.spare.dialTime): // No timer: an idle Client stays idle.
		c.spare.dialTime = time.Time{}
		c.dialLink(successor, now, current)
	}
}

// findSuccessor returns the node at which the Client should hold a spare: the
// first synchronous standby that has not failed lately.
func (c *Client) findSuccessor(now time.Time, current *view) (Endpoint, bool) {
	if c.active == nil || !c.spare.isPermitted {
		return Endpoint{}, false
	}
	for index := range current.Members {
		member := &current.Members[index]
		if member.Role == topology.RoleSync && now.After(c.search.failures[member.Name].redialTime.Add(watcherLifetime)) {
			return member.Endpoint, true
		}
	}
	return Endpoint{}, false
}

func (c *Client) acquireSpare() {
	if !c.spare.isPermitted {
		if c.spare.isPermitted = c.cluster.spareCount.Add(1) <= maxSpares; !c.spare.isPermitted {
			c.cluster.spareCount.Add(-1)
		}
	}
}

func (c *Client) releaseSpare() {
	if c.spare.isPermitted {
		c.spare.isPermitted = false
		c.cluster.spareCount.Add(-1)
	}
}
