package sim

import (
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// checkFrame runs when a frame is sent. A relay stays within its site,
// compression leaves it, and neither carries unsaved log.
func (e *linkEnd) checkFrame(frame []byte) {
	n, s := e.node, e.node.sim
	frameType := wire.Type(frame[wire.FrameHeaderSize-1])
	e.isRelay = e.isRelay || frameType == wire.TypeRelayAttach
	isRelayed, isCompressed := e.isRelay && frameType == wire.TypeShip, frameType == wire.TypeCompressedShip
	if frameType != wire.TypeShip && !isCompressed {
		return
	}
	receiver := e.socket.peer.process.host
	if !isRelayed {
		receiver.shippedBytes += len(frame) - wire.ShipPrefixBytes
	}
	if !isRelayed && !isCompressed {
		return
	}
	message, err := new(wire.LinkDecoder).Parse(frameType, frame[wire.FrameHeaderSize:])
	ship, isShip := message.(*wire.Ship)
	if err != nil || !isShip {
		s.fail(checkSavedLog, "%s encoded an invalid frame: %v", n.boot, err)
	}
	state := "log was compressed"
	if isRelayed {
		state = "log was relayed"
		s.counts["byte was relayed"] += len(ship.Batches)
	}
	s.count(state)
	if (receiver.site == n.host.site) != isRelayed || ship.Urgent {
		s.fail(checkSavedLog, "%s from %s in site %d to %s in site %d, with urgent %v", state, n.boot, n.host.site, receiver, receiver.site, ship.Urgent)
	}
	for sent, err := range record.Batches(ship.Batches) {
		if err != nil || !n.saved.hasPrefix(s.batches[batchKey{sent.End().Position, sent.Checksum}]) {
			s.fail(checkSavedLog, "%s by %s up to %+v, but it is saved only up to %+v", state, n.boot, sent.End(), n.saved.getEnd())
		}
	}
}

// checkCredit runs when log arrives. A standby reads every frame, so only the senders bound its unflushed log.
func (n *nodeShell) checkCredit(ship *wire.Ship) {
	first, err := record.ParseHeader(ship.Batches)
	durable := n.log.GetState().Durable.Position
	if err != nil || durable == 0 {
		return
	}
	if creditEnd := durable + ids.Position(n.sim.creditBytes); first.Start.Position >= creditEnd {
		n.sim.fail(checkFlowControl, "%s was sent log from position %d, and its credit ends at %d", n.boot, first.Start.Position, creditEnd)
	} else if first.Start.Position+ids.Position(len(ship.Batches)) >= creditEnd {
		n.sim.count("link ran out of credit")
	}
}
