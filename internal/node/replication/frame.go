package replication

import (
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// MaxShipBytes bounds the log in one frame, unless a single batch is larger.
const MaxShipBytes = 512 << 10

// Frame is the next frame of a link. It only names its log, which the host reads. It is valid until HandleSent.
type Frame struct {
	Link *Link
	// GrantedBytes is 0 unless the frame carries log under a grant. Only a single batch exceeds it.
	GrantedBytes int
	// Priority applies to what exceeds GrantedBytes.
	Priority *traffic.Priority
	// GrantWait is set by the host to how long that excess took.
	GrantWait time.Duration
	// Message is nil for a Ship.
	Message wire.Message
	Ship    wire.Ship
	// The Ship may carry log from Cursor up to Limit. The host advances Cursor past what it sends.
	Cursor, Limit ids.Position
	// CompressionTerm is the primary's term if that log is to be compressed, or 0.
	CompressionTerm ids.Term
	// CompressFrom is set by the host if the log was incompressible.
	CompressFrom ids.Position
}

func (n *Node) takeFrames(now time.Time) {
	for _, link := range n.wokenLinks {
		link.isWoken = false
		if link.frame = (Frame{Link: link}); n.fillFrame(now, link) {
			link.frame.Cursor, link.isWritable = link.cursor, false
			n.ready.Frames = append(n.ready.Frames, &link.frame)
		}
	}
	n.wokenLinks = resetSlice(n.wokenLinks)
}

// fillFrame returns false if link has nothing to send.
func (n *Node) fillFrame(now time.Time, link *Link) bool {
	switch {
	case link.isClosed:
	case len(link.queue) > 0:
		link.frame.Message, link.queue = link.queue[0], link.queue[1:]
	case link.standby != nil:
		return n.primary.fillShip(now, link.standby)
	case link.target != nil:
		return link.target.fillShip(now, n.saved)
	case link.due:
		link.ack, link.frame.Message, link.due = n.follower.makeAck(now), &link.ack, false
	}
	return link.frame.Message != nil
}

// HandleSent reports that the connection has taken all of frame.
func (n *Node) HandleSent(frame *Frame) {
	link := frame.Link
	link.cursor, link.compressFrom = max(link.cursor, frame.Cursor), max(link.compressFrom, frame.CompressFrom)
	link.grant.AddNetworkWait(frame.GrantWait)
	n.HandleConnected(link)
}
