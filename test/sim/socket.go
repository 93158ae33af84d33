package sim

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// maxTransferTime keeps a slow link from outlasting its fault by much.
const maxTransferTime = 5 * time.Second

// socketHandler is the owner of a socket.
type socketHandler interface {
	// handleWritable is called once connected, and when a full window has room.
	handleWritable()
	// handleMessage returns false to be given the same message again later.
	handleMessage(message any) bool
	handleClosed()
}

// socket is one end of an ordered connection.
type socket struct {
	process *process
	handler socketHandler
	// node, if set, is the replica with which it closes.
	node *nodeShell
	// peer is nil until the connection is established.
	peer     *socket
	isClosed bool
	// isBroken discards everything that is sent to this end.
	isBroken     bool
	stalledUntil time.Duration
	// inbox holds what is on its way to this end.
	inbox      []packet
	inboxBytes int
	// isReceiving is true while an event is scheduled for the inbox.
	isReceiving bool
}

// packet holds a message, or nil for the end of the stream.
type packet struct {
	message   any
	byteCount int
	arrivesAt time.Duration
}

func (p *process) openSocket(handler socketHandler) *socket {
	opened := &socket{process: p, handler: handler}
	p.sockets = append(p.sockets, opened)
	return opened
}

// acceptor returns the handler of a node's end of a connection, or nil to refuse it.
type acceptor func(*hostShell, *socket) socketHandler

// acceptAtReplica refuses a connection to a node that runs no replica of the log.
func (s *logSimulation) acceptAtReplica(accept func(*nodeShell, *socket) socketHandler) acceptor {
	return func(shell *hostShell, accepted *socket) socketHandler {
		if accepted.node = s.getNode(shell.host); accepted.node == nil {
			return nil
		}
		return accept(accepted.node, accepted)
	}
}

// dial connects to a data node.
func (p *process) dial(to wire.Endpoint, handler socketHandler, accept acceptor) *socket {
	s, local, target := p.sim, p.openSocket(handler), p.sim.resolveEndpoint(to)
	if target == nil {
		return local
	}
	var connect func()
	connect = func() {
		switch shell := target.getShell(); {
		case local.isClosed:
		case !s.isReachable(p.host, target) || !s.isReachable(target, p.host) || shell != nil && shell.isPaused:
			p.schedule(p.host.drawRetransmissionDelay(), connect)
		case shell != nil && shell.acceptConnection(local, accept):
			handler.handleWritable()
		default:
			local.close()
			handler.handleClosed()
		}
	}
	p.schedule(4*s.drawLatency(p.host, target), connect)
	return local
}

func (p *hostShell) acceptConnection(dialed *socket, accept acceptor) bool {
	accepted := &socket{process: p.process, peer: dialed}
	if accepted.handler = accept(p, accepted); accepted.handler != nil {
		dialed.peer, p.sockets = accepted, append(p.sockets, accepted)
	}
	return accepted.handler != nil
}

func (h *host) drawRetransmissionDelay() time.Duration {
	return h.streams.network.drawDuration(10*time.Millisecond, 200*time.Millisecond)
}

func (c *socket) isWritable() bool {
	return c.peer != nil && !c.isClosed && c.peer.inboxBytes < c.process.sim.windowBytes
}

func (c *socket) send(message any, byteCount int) {
	switch peer := c.peer; {
	case c.isClosed || peer.isBroken:
	case !peer.isClosed:
		peer.enqueue(message, byteCount)
	case !peer.process.host.isPoweredOff:
		c.enqueue(nil, 0) // The peer's kernel resets the connection.
	}
}

// close ends the connection. What was sent may still arrive, however late.
func (c *socket) close() {
	if c.isClosed {
		return
	}
	p, peer := c.process, c.peer
	if peer != nil && p.sim.drawChance(0.3) {
		peer.dropPackets()
	}
	if peer != nil && !p.host.isPoweredOff && !peer.isBroken {
		peer.enqueue(nil, 0)
	}
	c.isClosed = true
	p.sockets = slices.DeleteFunc(p.sockets, func(open *socket) bool { return open == c })
}

// breakConnection loses the connection in the network. This end is told; the
// other may be left to find out by a timeout.
func (c *socket) breakConnection(notifiesPeer bool) {
	for _, end := range []*socket{c, c.peer} {
		end.dropPackets()
		end.isBroken = true
	}
	c.enqueue(nil, 0)
	if notifiesPeer {
		c.peer.enqueue(nil, 0)
	}
}

// dropPackets loses a random suffix of the inbox.
func (c *socket) dropPackets() {
	for count := c.process.sim.random.IntN(len(c.inbox) + 1); count > 0; count-- {
		c.inboxBytes -= c.inbox[len(c.inbox)-1].byteCount
		c.inbox = c.inbox[:len(c.inbox)-1]
	}
}

func (c *socket) enqueue(message any, byteCount int) {
	s, receiver := c.process.sim, c.process.host
	arrivesAt := s.now + s.drawLatency(c.peer.process.host, receiver)
	arrivesAt += c.peer.process.host.egress.enqueue(s.now, byteCount)
	if len(c.inbox) > 0 {
		arrivesAt = max(arrivesAt, c.inbox[len(c.inbox)-1].arrivesAt)
	}
	c.inbox = append(c.inbox, packet{message, byteCount, arrivesAt})
	c.inboxBytes += byteCount
	c.scheduleReceive(0)
}

func (c *socket) scheduleReceive(minDelay time.Duration) {
	if c.isReceiving || len(c.inbox) == 0 {
		return
	}
	rate := c.process.host.bytesPerSecond
	if f, isFetcher := c.handler.(*fetcher); isFetcher && f.sink.Transfer.Request.Priority == wire.PriorityBackfill {
		rate = cmp.Or(c.process.host.historyBytesPerSecond, rate)
	}
	if rate > 0 {
		transferTime := min(time.Duration(c.inbox[0].byteCount)*time.Second/time.Duration(rate), maxTransferTime)
		c.reportArrival(minDelay, transferTime)
		minDelay += transferTime
	}
	c.isReceiving = true
	c.process.schedule(max(minDelay, c.inbox[0].arrivesAt-c.process.sim.now), c.receivePacket)
}

func (c *socket) receivePacket() {
	s := c.process.sim
	c.isReceiving = false
	if c.isClosed || len(c.inbox) == 0 {
		return
	}
	head, wasFull := c.inbox[0], !c.peer.isWritable()
	if s.now < c.stalledUntil || !s.isReachable(c.peer.process.host, c.process.host) {
		c.scheduleReceive(c.process.host.drawRetransmissionDelay())
		return
	}
	if head.message == nil {
		c.close()
		c.handler.handleClosed()
		return
	}
	if !c.handler.handleMessage(head.message) {
		c.scheduleReceive(c.process.host.drawRetransmissionDelay())
		return
	}
	c.inbox, c.inboxBytes = c.inbox[1:], c.inboxBytes-head.byteCount
	if wasFull && c.peer.isWritable() {
		c.peer.process.scheduleSoon(c.peer.handler.handleWritable)
	}
	c.scheduleReceive(0)
}
