// Package links carries the replicas' links between hosts.
//
// A host dials one connection to each peer, and the links of all its logs to that peer share it, with
// its stripes, its senders and its credit. A connection lasts as long as it has a link. A link's frames
// arrive in order, and any suffix of them is lost when it closes, as on a connection of its own.
//
//	hub.go         finds or dials a link's connection, and asks for bandwidth
//	connection.go  the links of one connection
//	batch.go       writes the small frames of a round together, on the committer
//	bulk.go        writes the other frames, on goroutines
//	receiver.go    passes each message to its link's replica
//	heartbeat.go   carries the one heartbeat of its quiescent links
//	stripes.go     spreads large frames over further connections
//
// The committer, which is the first poller, calls every method and owns all state, unless a comment says otherwise.
package links

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/frames"
	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// answerTimeout is the silence after which a connection gets no further link. A replica dials again
// when its link has timed out, and must not wait out TCP's retransmission backoff on the same connection.
const answerTimeout = time.Second

// redialInterval is how long a failed dial stands for those of all links to its peer.
const redialInterval = 50 * time.Millisecond

var errSilent = errors.New("the peer has not answered on the shared connection")

// Machine takes the events of links. *replication.Node implements it.
type Machine interface {
	Accept(peerName string, connection any) *replication.Link
	HandleConnected(link *replication.Link)
	HandleMessage(now time.Time, link *replication.Link, message wire.Message)
	HandleArrival(link *replication.Link, byteCount int64)
	HandleGrant(now time.Time, request *replication.BandwidthRequest)
	HandleSent(frame *replication.Frame)
	HandleClosed(now time.Time, link *replication.Link, cause error)
}

// Replica is one log's end of its links.
type Replica struct {
	Machine
	Log     ids.LogID
	Encoder *frames.Encoder
}

// Hub holds a host's connections. Its exported fields must be set, and never change.
type Hub struct {
	// Lifetime ends every connection.
	Lifetime  context.Context //nolint:containedctx // It is that of the host.
	Dialer    *transport.Dialer
	Pollers   *poller.Group
	Bandwidth traffic.Limiters
	// CreditBytes is the limit of each peer's traffic.Credit.
	CreditBytes int64
	Logger      *slog.Logger
	Monitor     *quiescence.Monitor
	// FindReplica returns nil if the host has no replica of log.
	FindReplica func(log ids.LogID) *Replica
	// Any goroutine calls these. Post runs an event on the committer, and Start on a new goroutine.
	Post           func(event func(now time.Time))
	Start          func(work func())
	CountSentBytes func(byteCount float64)

	// dialed holds the latest connection to each peer, which may have failed to connect.
	dialed  map[wire.Endpoint]*connection
	stripes transport.StripeRegistry
	// unflushed holds the connections that have started a batch in this round.
	unflushed []*connection
	// frameBuffer only saves allocations.
	frameBuffer []byte
}

// Dial answers with HandleConnected or HandleClosed, unless the replica has already closed link.
func (h *Hub) Dial(now time.Time, replica *Replica, link *replication.Link) {
	if link.IsClosed() {
		return
	}
	c := h.dialed[link.Peer]
	if c != nil && now.Before(c.redialAt) {
		replica.HandleClosed(now, link, context.Cause(c.lifetime))
		return
	}
	if c != nil && !c.unansweredSince.IsZero() && now.Sub(c.unansweredSince) > answerTimeout {
		c.fail(errSilent)
	}
	if c == nil || c.lifetime.Err() != nil {
		if h.dialed == nil {
			h.dialed = map[wire.Endpoint]*connection{}
		}
		c = h.newConnection(link.Peer)
		c.unansweredSince, h.dialed[link.Peer] = now, c
		h.Start(c.dial)
	}
	c.addChannel(replica).setLink(link)
	if link.Window.Credit = &c.credit; c.isConnected {
		replica.HandleConnected(link)
	}
}

// ServeConn is the handler of wire.ServiceReplication, on any goroutine.
func (h *Hub) ServeConn(_ context.Context, conn *transport.Conn) {
	conn.BufferInput()
	c := h.newConnection(wire.Endpoint{Name: conn.Peer.Name})
	c.isAccepted = true
	err := c.acceptStripes(conn)
	if err == nil {
		err = c.startReading(conn)
	}
	if err != nil {
		c.fail(err)
	}
	<-c.lifetime.Done()
}

// ServeStripe is the handler of wire.ServiceStripe, on any goroutine.
func (h *Hub) ServeStripe(ctx context.Context, conn *transport.Conn) { h.stripes.ServeConn(ctx, conn) }

// Close ends link. No log is read for it afterward, so the replica may truncate that.
func (h *Hub) Close(link *replication.Link) {
	if link.Connection != nil {
		getChannel(link).close()
	}
}

// Send never blocks. It may call HandleSent before it returns, and the frame then waits for Flush.
func (h *Hub) Send(now time.Time, frame *replication.Frame) {
	ch := getChannel(frame.Link)
	if c := ch.connection; c.unansweredSince.IsZero() {
		c.unansweredSince = now
	}
	ch.frame = frame
	ch.connection.submit(ch)
}

// ObserveDelay passes a link's delay to the network's scheduler.
func (h *Hub) ObserveDelay(sample replication.NetworkSignal) {
	if sample.BulkLink != nil {
		sample.Signal = sample.LimitTo(getChannel(sample.BulkLink).connection.socket.MeasureQueueDelay())
	}
	h.Bandwidth.Network.ObserveCommit(sample.Signal)
}

// RequestBandwidth answers with HandleGrant, unless the link is closed first.
func (h *Hub) RequestBandwidth(request *replication.BandwidthRequest) {
	if ch := getChannel(request.Link); ch.lifetime.Err() == nil {
		ch.request, ch.grant.Class, ch.grant.Priority, ch.grant.ByteCount = request, request.Class, request.Priority, request.ByteCount
		h.Bandwidth.Network.Submit(&ch.grant)
	}
}

// handleNetworkGrant asks for the disk too, unless the log is cached.
func (ch *channel) handleNetworkGrant(now time.Time) {
	h, request := ch.connection.hub, ch.request
	if request.ByteCount = ch.grant.ByteCount; ch.replica.Encoder.Log.IsCached(request.Position) {
		ch.replica.HandleGrant(now, request)
		return
	}
	h.Start(func() {
		startedAt := time.Now()
		if h.Bandwidth.Disk.Acquire(ch.lifetime, request.Class, request.ByteCount) == nil {
			request.DiskWait = time.Since(startedAt)
			h.Post(func(now time.Time) { ch.replica.HandleGrant(now, request) })
		}
	})
}
