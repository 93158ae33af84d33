package sim

import (
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// linkEnd carries one end of a replication link, as encoded frames.
type linkEnd struct {
	node   *nodeShell
	link   *replication.Link
	socket *socket
	// unsent is the frame that waits for room in the socket's window, or nil.
	unsent      *replication.Frame
	isConnected bool
	// isRelay is true at a relay's end of a link to its target.
	isRelay bool
}

func getLinkEnd(link *replication.Link) *linkEnd { return link.Connection.(*linkEnd) }

func (n *nodeShell) dialLink(link *replication.Link) {
	local := &linkEnd{node: n, link: link}
	link.Connection, link.Window.Credit = local, &traffic.Credit{LimitBytes: n.sim.creditBytes}
	local.socket = n.dial(link.Peer, local, n.sim.acceptAtReplica(func(remote *nodeShell, accepted *socket) socketHandler {
		end := &linkEnd{node: remote, socket: accepted, isConnected: true}
		end.link = remote.core.Accept(n.host.Name, end)
		shareConnection(local, end)
		return end
	}))
	local.socket.node = n
}

// acceptDeadLink returns a link whose frames reach nobody.
func (n *nodeShell) acceptDeadLink(peerName string) *replication.Link {
	end := &linkEnd{node: n, socket: n.openSocket(nil)}
	end.link = n.core.Accept(peerName, end)
	return end.link
}

func (e *linkEnd) handleWritable() {
	if frame := e.unsent; frame != nil && e.socket.isWritable() {
		e.unsent = nil
		e.node.core.HandleSent(frame)
	} else if !e.isConnected {
		e.isConnected = true
		e.node.core.HandleConnected(e.link)
	}
}

func (e *linkEnd) handleClosed() { e.node.core.HandleClosed(e.node.readClock(), e.link, io.EOF) }

// startFrame sometimes lets other events come first, as when the host wakes a thread for it.
func (e *linkEnd) startFrame(frame *replication.Frame) {
	n := e.node
	n.checkShipTarget(e)
	if n.host.streams.wakeups.drawChance(0.2) {
		n.scheduleSoon(func() { e.sendFrame(frame) })
	} else {
		n.schedule(0, func() { e.sendFrame(frame) })
	}
}

// encodeFrame pins the log of larger frames, as a host does on a fast link.
func (n *nodeShell) encodeFrame(frame *replication.Frame) ([]byte, error) {
	if prefix, log := n.encoder.Pin(frame, 500); log != nil {
		defer log.Release()
		encoded := n.sim.frameBuffer[:0]
		for _, part := range append([][]byte{prefix}, log.Parts...) {
			encoded = append(encoded, part...)
		}
		return encoded, nil
	}
	start, err := n.encoder.Encode(frame, n.sim.frameBuffer)
	encoded := start.Bytes
	if err == nil {
		start.Bytes = nil
		err = n.encoder.SendRemainder(start, func(piece []byte) error {
			encoded = append(encoded, piece...)
			return nil
		})
	}
	return encoded, err
}

func (e *linkEnd) sendFrame(frame *replication.Frame) {
	n := e.node
	if e.socket.isClosed || e.socket.peer == nil {
		return
	}
	encoded, err := n.encodeFrame(frame)
	if err != nil {
		n.core.HandleClosed(n.readClock(), e.link, err)
		return
	}
	n.sim.frameBuffer = encoded
	e.checkFrame(encoded)
	startedAt := n.sim.now
	n.sendCharged(e.socket, slices.Clone(encoded), frame.GrantedBytes, frame.Priority, func() {
		e.unsent, frame.GrantWait = frame, n.sim.now-startedAt
		e.handleWritable()
	})
}

func (e *linkEnd) handleMessage(message any) bool {
	n := e.node
	frame, _ := message.([]byte)
	frameType := wire.Type(frame[wire.FrameHeaderSize-1])
	parsed, err := new(wire.LinkDecoder).Parse(frameType, frame[wire.FrameHeaderSize:])
	if err != nil {
		n.sim.fail(checkSavedLog, "%s sent an invalid frame to %s: %v", e.socket.peer.process.boot, n.boot, err)
	}
	n.sim.traceLink(e.socket.peer.process.host, n.host, parsed)
	if ship, isShip := parsed.(*wire.Ship); isShip && !ship.IsLinkTest && len(ship.Batches) > 0 {
		n.checkCredit(ship)
	}
	n.core.HandleMessage(n.readClock(), e.link, parsed)
	return true
}
