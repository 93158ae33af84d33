package sim

import (
	"io"
	"slices"

	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// linkEnd carries one end of a replication link, as encoded frames.
type linkEnd struct {
	node   *nodeShell
	link   *replication.Link
	socket *socket
	// isSending is true while the sender has an event scheduled.
	isSending bool
	// isRelay is true at a relay's end of a link to its target.
	isRelay bool
}

// Dial implements replication.Effects.
func (n *nodeShell) Dial(link *replication.Link) replication.Connection {
	local := &linkEnd{node: n, link: link}
	local.socket = n.dial(link.Peer, local, func(remote *nodeShell, accepted *socket) socketHandler {
		end := &linkEnd{node: remote, socket: accepted}
		end.link = remote.core.Accept(n.host.Name, end)
		return end
	})
	return local
}

// Wake implements replication.Connection.
func (e *linkEnd) Wake() {
	if !e.isSending && e.socket.isWritable() {
		e.isSending = true
		e.node.scheduleSoon(e.sendFrames)
	}
}

// Close implements replication.Connection.
func (e *linkEnd) Close() { e.socket.close() }

func (e *linkEnd) handleWritable() { e.Wake() }

func (e *linkEnd) handleClosed() { e.node.core.HandleClosed(e.node.readClock(), e.link, io.EOF) }

// sendFrames sometimes lets other events come between TakeOutput and Encode,
// since the real sender holds no lock there.
func (e *linkEnd) sendFrames() {
	n := e.node
	for e.socket.isWritable() {
		output, found := n.core.TakeOutput(n.readClock(), e.link)
		if !found {
			break
		}
		n.checkShipTarget(e)
		if n.sim.drawChance(0.05) {
			n.scheduleSoon(func() {
				e.encodeFrame(output)
				e.sendFrames()
			})
			return
		}
		e.encodeFrame(output)
	}
	e.isSending = false
}

func (e *linkEnd) encodeFrame(output replication.Output) {
	n := e.node
	frame, err := output.Encode(n.sim.frameBuffer, n.log)
	if err == nil {
		err = output.SendRemainder(nil, n.log, func(piece []byte) error {
			frame = append(frame, piece...)
			return nil
		})
	}
	if err != nil {
		n.core.HandleClosed(n.readClock(), e.link, err)
		return
	}
	n.sim.frameBuffer = frame
	e.checkFrame(frame)
	e.socket.send(slices.Clone(frame), len(frame))
}

func (e *linkEnd) handleMessage(message any) bool {
	n := e.node
	frame, _ := message.([]byte)
	frameType := wire.Type(frame[wire.FrameHeaderSize-1])
	if (frameType == wire.TypeAttach || frameType == wire.TypeRepairData) && !n.tryFinishFlush() {
		return false
	}
	parsed, err := wire.ParseLinkMessage(frameType, frame[wire.FrameHeaderSize:])
	if err != nil {
		n.sim.fail(checkSavedLog, "%s sent an invalid frame to %s: %v", e.socket.peer.process.boot, n.boot, err)
	}
	n.sim.traceLink(e.socket.peer.process.host, n.host, parsed)
	if frameType == wire.TypeAttach && n.crash == nil && n.sim.drawChance(n.sim.truncationCrashRate) {
		n.sim.armCrash(n.process, 12)
		defer n.disarmTruncationCrash()
	}
	n.core.HandleMessage(n.readClock(), e.link, parsed)
	return true
}

func (n *nodeShell) disarmTruncationCrash() {
	if n.crash = nil; n.hasEnded {
		n.sim.count("crash during a truncation")
	}
}
