package replication

import (
	"errors"
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/node/routing"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Link is one end of an ordered connection between a primary and a standby, or
// between a relay and its target.
type Link struct {
	// Peer is the process at the other end. Only a dialed link has an address.
	Peer wire.Endpoint

	// Connection is the host's handle for the link.
	Connection any
	// Session is set by the host, to that of the connection, before the link is attached.
	Session *quiescence.Session

	node *Node
	// standby is set at the primary's end, and target at a relay's.
	standby  *standby
	target   *relayTarget
	isClosed bool
	// isWritable is true while the link is connected and the host has none of its frames.
	isWritable bool
	// isWoken is true while the link is in wokenLinks.
	isWoken bool
	// queue holds the messages other than Ship and Ack.
	queue []wire.Message
	// due is true if a Ship or an Ack must be sent even without new log.
	due bool
	// cursor is the next position to ship.
	cursor ids.Position
	// compressFrom is the cursor's value from which compression is tried again.
	compressFrom ids.Position
	// frame is with the host unless isWritable.
	frame Frame
	// ack is the message of frame, if that is an Ack.
	ack   wire.Ack
	grant routing.Grant
	// Window gets its Credit from the host, when that dials the link.
	Window traffic.Window
}

func (l *Link) send(message wire.Message) {
	if l.isQuiescent() {
		l.node.endQuiescence()
	}
	l.queue = append(l.queue, message)
	l.wake()
}

func (l *Link) markDue() {
	l.due = true
	l.wake()
}

// wake makes TakeReady look for a frame to send.
func (l *Link) wake() {
	if l.isWritable && !l.isWoken {
		l.isWoken = true
		l.node.wokenLinks = append(l.node.wokenLinks, l)
	}
}

// IsClosed reports whether the link is, or was, in Ready.Closes.
func (l *Link) IsClosed() bool { return l.isClosed }

func (l *Link) close() {
	if l.isQuiescent() {
		l.node.endQuiescence()
	}
	if !l.isClosed {
		l.isClosed = true
		l.Window.SetUsed(0)
		l.node.ready.Closes = append(l.node.ready.Closes, l)
	}
}

func (n *Node) dialMember(member *topology.Member) *Link {
	link := &Link{Peer: wire.Endpoint{Name: member.Name, Address: member.Address}, node: n}
	n.ready.Dials = append(n.ready.Dials, link)
	return link
}

// Accept returns the link of a connection that the node peerName dialed.
func (n *Node) Accept(peerName string, connection any) *Link {
	return &Link{Peer: wire.Endpoint{Name: peerName}, Connection: connection, node: n, isWritable: true}
}

// HandleConnected reports that a dialed link can take frames.
func (n *Node) HandleConnected(link *Link) {
	link.isWritable = true
	link.wake()
}

// HandleMessage handles a message that arrived on link. It does not keep any
// bytes that the message aliases.
func (n *Node) HandleMessage(now time.Time, link *Link, message wire.Message) {
	if link.isClosed || n.halted {
		link.close()
		return
	}
	n.startEvent(now)
	n.observeMessage(now, link, message)
	attached := link == n.follower.link || (link.standby != nil && link.standby.attached)
	// A change of configuration closes the established links of a removed member.
	if !attached && link != n.follower.source && !n.peers.IsMember(link.Peer.Name) {
		n.handleNonMemberMessage(now, link, message)
		return
	}
	if _, isShip := message.(*wire.Ship); !isShip && n.follower.urgent {
		n.HandleArrival(link, n.follower.arrivingBytes+1) // On a slow link, a batch may have waited behind it.
	}
	switch message := message.(type) {
	case *wire.Announce:
		n.learnConfiguration(now, n.findOfferedView(message))
	default:
		switch {
		case link.standby != nil:
			n.primary.handleMessage(now, link.standby, message)
		case link.target != nil:
			link.target.handleMessage(message)
		default:
			n.follower.handleMessage(now, link, message)
		}
	}
}

// HandleArrival reports that byteCount bytes of a frame have arrived on link, and more are
// due. The host calls it about once a tick while a frame is slow to arrive, so that the
// primary does not take a large record for a stall.
func (n *Node) HandleArrival(link *Link, byteCount int64) {
	if link == n.follower.link {
		n.follower.arrivingBytes = byteCount
		n.follower.acknowledge()
	}
}

// HandleClosed reports that the connection of link failed or ended.
func (n *Node) HandleClosed(now time.Time, link *Link, cause error) {
	n.startEvent(now)
	switch {
	case link.isClosed:
	case link.standby != nil:
		link.standby.disconnect(now, cause)
		n.primary.reviewCommitSet(now)
	case link == n.follower.link:
		n.logger.Info("link to the primary closed", "primary", link.Peer.Name, "cause", cause)
		n.follower.detach()
	case link == n.follower.source:
		n.logger.Info("link to the relay closed", "relay", link.Peer.Name, "cause", cause)
		n.follower.closeSource()
	default:
		link.close()
	}
	if refusal, found := errors.AsType[*wire.Error](cause); found {
		n.ready.Rejections = append(n.ready.Rejections, Rejection{link.Peer, refusal})
	}
}
