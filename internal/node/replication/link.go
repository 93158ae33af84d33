package replication

import (
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Connection is the transport under a Link. No method may block or call back
// into the Node.
type Connection interface {
	// Wake asks for TakeOutput to be called until it returns false.
	Wake()
	// Close ends the connection. Output that was not taken is dropped.
	Close()
}

// Link is one end of an ordered connection between a primary and a standby, or
// between a relay and its target.
type Link struct {
	// Peer is the process at the other end. Only a dialed link has an address.
	Peer wire.Endpoint

	connection Connection
	// standby is set at the primary's end, and target at a relay's.
	standby *standby
	target  *relayTarget
	closed  atomic.Bool
	// queue holds the messages other than Ship and Ack.
	queue []wire.Message
	// due is true if a Ship or an Ack must be sent even without new log.
	due bool
	// cursor is the next position to ship. After the link is attached only the
	// sender touches it, in TakeOutput and Encode.
	cursor ids.Position
	// compressFrom is the cursor's value from which compression is tried again.
	compressFrom ids.Position
}

func (l *Link) send(message wire.Message) {
	l.queue = append(l.queue, message)
	l.connection.Wake()
}

func (l *Link) markDue() {
	l.due = true
	l.connection.Wake()
}

func (l *Link) close() {
	if !l.closed.Swap(true) {
		l.connection.Close()
	}
}

// Accept returns the link of a connection that the node peerName dialed.
func (n *Node) Accept(peerName string, connection Connection) *Link {
	return &Link{Peer: wire.Endpoint{Name: peerName}, connection: connection}
}

// HandleMessage handles a message that arrived on link. It does not keep any
// bytes that the message aliases.
//
// Only an Attach can remove log from the end. The caller must not let it
// overlap with Encode or with a read of the log.
func (n *Node) HandleMessage(now time.Time, link *Link, message wire.Message) {
	if link.closed.Load() {
		return
	}
	attached := link == n.follower.link || (link.standby != nil && link.standby.attached)
	// A change of configuration closes the established links of a removed member.
	if !attached && link != n.follower.source && !n.isMemberPeer(link.Peer.Name, false) {
		n.handleNonMemberMessage(now, link, message)
		return
	}
	switch message := message.(type) {
	case *wire.Announce:
		n.learnConfiguration(now, message.Configuration)
	case *wire.RepairRequest:
		if attached {
			n.serveRepair(link, message)
		}
	case *wire.RepairData:
		if attached {
			n.applyRepair(now, message)
		}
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

// HandleClosed reports that the connection of link failed or ended.
func (n *Node) HandleClosed(now time.Time, link *Link, cause error) {
	switch {
	case link.closed.Load():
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
}
