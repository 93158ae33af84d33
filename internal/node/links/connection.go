package links

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

var (
	errUnused = errors.New("the connection's last link was closed")
	errUnread = errors.New("the peer does not read the ends of its links")
)

// connection is either end of the connection between two hosts.
type connection struct {
	hub        *Hub
	peer       wire.Endpoint
	isAccepted bool
	// lifetime ends with the cause. Any goroutine may call fail.
	lifetime context.Context //nolint:containedctx // It is the connection's own.
	fail     context.CancelCauseFunc
	// conn and socket are set before the first frame, which at the dialing end follows isConnected.
	conn        *transport.Conn
	socket      *poller.Socket
	isConnected bool
	credit      traffic.Credit
	// unansweredSince is when the first frame after the peer's last was sent, or zero.
	unansweredSince time.Time
	// redialAt is zero unless the dial has failed.
	redialAt time.Time

	// channels holds the open links. The dialing end numbers them as they send their first frames, and nextSerial is the first unused.
	channels   []*channel
	numbered   map[wire.LinkSelect]*channel
	nextSerial wire.LinkSerial
	// session is nil until it is needed. heartbeat is the channel of its frames, which belong to no link.
	session   *quiescence.Session
	heartbeat *channel
	batch     batch
	// awaitedSender has the frames that writes wait for, and grantedSender the others.
	awaitedSender, grantedSender bulkSender
	receiver
	stripeState
}

// channel is one link's part of a connection.
type channel struct {
	connection *connection
	replica    *Replica
	link       *replication.Link
	// id is valid once isNumbered.
	id         wire.LinkSelect
	isNumbered bool
	// lifetime ends when the link is closed.
	lifetime context.Context //nolint:containedctx // It is the link's own.
	cancel   context.CancelFunc
	// frame is being sent. After the link is closed, nil tells the peer of that.
	frame *replication.Frame
	// partial is the start of a frame that arrives in parts, or nil.
	partial []byte
	// request is with the network's scheduler as grant.
	request *replication.BandwidthRequest
	grant   traffic.Request
}

func getChannel(link *replication.Link) *channel { return link.Connection.(*channel) }

// newConnection may run on any goroutine.
func (h *Hub) newConnection(peer wire.Endpoint) *connection {
	c := &connection{hub: h, peer: peer, numbered: map[wire.LinkSelect]*channel{}, credit: traffic.Credit{LimitBytes: h.CreditBytes}}
	lifetime, cancel := context.WithCancelCause(h.Lifetime)
	c.lifetime, c.fail = lifetime, func(cause error) {
		if lifetime.Err() == nil {
			cancel(cause)
			h.Post(c.finish)
		}
	}
	return c
}

// dial runs on a goroutine of its own.
func (c *connection) dial() {
	conn, err := c.hub.Dialer.Dial(c.lifetime, c.peer, wire.ServiceReplication)
	if err == nil {
		err = c.startReading(conn)
	}
	if err != nil {
		c.fail(err)
		return
	}
	c.hub.Post(func(time.Time) {
		c.isConnected, c.unansweredSince = true, time.Time{}
		for _, ch := range c.channels {
			ch.replica.HandleConnected(ch.link)
		}
	})
}

// finish tells the replicas that the connection has failed.
func (c *connection) finish(now time.Time) {
	if !c.isConnected && len(c.channels) > 0 {
		c.redialAt = now.Add(redialInterval)
	} else if c.hub.dialed[c.peer] == c {
		delete(c.hub.dialed, c.peer)
	}
	c.getSession().Close(now)
	for _, ch := range slices.Clone(c.channels) {
		ch.fail(now, context.Cause(c.lifetime))
	}
}

func (c *connection) addChannel(replica *Replica) *channel {
	ch := &channel{connection: c, replica: replica, id: wire.LinkSelect{Log: replica.Log}}
	ch.lifetime, ch.cancel = context.WithCancel(c.lifetime)
	handleGrant := ch.handleNetworkGrant
	ch.grant.OnGrant = func() { c.hub.Post(handleGrant) }
	c.channels = append(c.channels, ch)
	return ch
}

func (ch *channel) setLink(link *replication.Link) {
	ch.link, link.Connection, link.Session = link, ch, ch.connection.getSession()
}

func (ch *channel) setSerial(serial wire.LinkSerial) {
	c := ch.connection
	ch.id.Serial, ch.isNumbered = serial, true
	c.numbered[ch.id], c.nextSerial = ch, serial+1
}

// fail ends the link alone, and tells its replica.
func (ch *channel) fail(now time.Time, cause error) {
	ch.close()
	ch.replica.HandleClosed(now, ch.link, cause)
}

func (ch *channel) close() {
	c := ch.connection
	index := slices.Index(c.channels, ch)
	if index < 0 {
		return
	}
	if ch.cancel(); c.numbered[ch.id] == ch {
		delete(c.numbered, ch.id)
	}
	c.hub.Bandwidth.Network.Cancel(&ch.grant)
	c.channels = slices.Delete(c.channels, index, index+1)
	ch.partial = nil
	if c.receiving == ch {
		c.receiving = nil
	}
	if len(c.channels) == 0 {
		c.flushBatch() // The link may have been closed because its last frame was sent.
		c.fail(errUnused)
	} else if ch.isNumbered {
		c.sendClose(ch.id)
	}
}

func (ch *channel) hasGrant() bool { return ch.frame != nil && ch.frame.GrantedBytes > 0 }
