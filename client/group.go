package client

import (
	"context"
	"sync"

	"github.com/epochlog/epochlog/internal/protocol/producer"
)

// group is what a Client shares with its handles: one connection to each node, and one mutex.
// Its work lists keep the cost of an event independent of the number of handles.
type group struct {
	// commitLinks is nil until a consumer commits.
	commitLinks map[commitLinkKey]*commitLink
	// groupLifetime ends when the owner is closed.
	groupLifetime    context.Context //nolint:containedctx // It bounds read streams, which outlive any one call.
	endGroupLifetime context.CancelFunc
	idleStreams      streamPool

	// mutex guards every field below, the members, and the connections. It is never held during
	// blocking I/O, a callback or a hook. Release it with Client.unlock, which starts the
	// work that the critical section made due.
	mutex sync.Mutex
	// owner is the Client that New or Clone returned. members holds it and its handles, until each is closed.
	owner       *Client
	members     map[*Client]struct{}
	connections map[Endpoint]*connection

	// joined holds the links that were opened on an established connection, until their Sessions are told.
	joined []*link
	// writable holds the connections that may have requests to send.
	writable []*connection
	// completed holds the members whose producers have completions.
	completed        []*Client
	isDelivering     bool
	spareCompletions []producer.Completion
	hookCalls        []func()

	// The lists start in these arrays. Separate ones would share cache lines with those of groups on other cores.
	writableStorage  [1]*connection
	completedStorage [1]*Client
}

func newGroup() *group {
	g := &group{members: map[*Client]struct{}{}, connections: map[Endpoint]*connection{}}
	g.writable, g.completed = g.writableStorage[:0], g.completedStorage[:0]
	g.groupLifetime, g.endGroupLifetime = context.WithCancel(context.Background())
	return g
}

// collectWork must follow each call of the Client's session, before the mutex is released.
func (c *Client) collectWork() {
	for len(c.joined) > 0 {
		joined := c.joined
		c.joined = nil
		for _, l := range joined {
			l.client.session.HandleConnected(l.Link)
		}
	}
	if cause := c.session.GetCloseCause(); cause != nil && !c.isReleased {
		c.release(cause)
	}
	if !c.isCompleted && c.session.Producer.HasCompletions() {
		c.isCompleted, c.completed = true, append(c.completed, c)
	}
	if active := c.session.GetActiveLink(); active != nil {
		getLink(active).markReady()
	}
}

// unlock releases the mutex and sends what the producer has ready.
func (c *Client) unlock() {
	c.collectWork()
	c.unlockGroup()
}

// unlockGroup runs the callbacks that are due on another goroutine, since the caller may hold a lock that they need.
func (g *group) unlockGroup() {
	if g.claimDelivery() {
		go func() {
			g.mutex.Lock()
			g.deliverCallbacks()
			g.sendAndUnlock()
		}()
	}
	g.sendAndUnlock()
}
