package sim

import (
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/node/quiescence"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// heartbeatEnd is one end of the heartbeats that the links between two processes share. They have a socket
// of their own, so they overtake the links' frames, and fall behind them, more than on a real connection.
type heartbeatEnd struct {
	shell   *hostShell
	peer    *heartbeatEnd
	session *quiescence.Session
	// socket is nil until the first heartbeat.
	socket *socket
	links  []*linkEnd
}

// shareConnection gives both ends of a new link the session of their processes.
func shareConnection(dialed, accepted *linkEnd) {
	from, to := dialed.node.hostShell, accepted.node.hostShell
	index := slices.IndexFunc(from.heartbeatEnds, func(e *heartbeatEnd) bool { return e.session.IsDialed() && e.peer.shell == to })
	if index < 0 {
		index = len(from.heartbeatEnds)
		local, remote := from.addHeartbeatEnd(true), to.addHeartbeatEnd(false)
		local.peer, remote.peer = remote, local
	}
	from.heartbeatEnds[index].addLink(dialed)
	from.heartbeatEnds[index].peer.addLink(accepted)
}

func (p *hostShell) addHeartbeatEnd(isDialed bool) *heartbeatEnd {
	e := &heartbeatEnd{shell: p}
	e.session = p.hostCore.GetMonitor().NewSession(isDialed, func(time.Time) { p.scheduleSoon(e.sendHeartbeat) })
	p.heartbeatEnds = append(p.heartbeatEnds, e)
	return e
}

func (e *heartbeatEnd) addLink(added *linkEnd) {
	added.link.Session = e.session
	e.links = append(slices.DeleteFunc(e.links, func(end *linkEnd) bool { return end.link.IsClosed() }), added)
}

func (e *heartbeatEnd) sendHeartbeat() {
	if e.socket == nil {
		e.socket, e.peer.socket = e.shell.openSocket(e), e.peer.shell.openSocket(e.peer)
		e.socket.peer, e.peer.socket.peer = e.peer.socket, e.socket
		e.peer.socket.isClosed = e.peer.shell.hasEnded
	}
	frame := e.session.TakeHeartbeat(e.shell.readClock()).AppendFrame(nil)
	e.socket.send(frame, len(frame))
}

func (e *heartbeatEnd) handleWritable() {}

func (e *heartbeatEnd) handleMessage(message any) bool {
	s := e.shell.sim
	frame, _ := message.([]byte)
	heartbeat, err := wire.ParseHeartbeat(frame[wire.FrameHeaderSize:])
	if err != nil {
		s.fail(checkSavedLog, "%s sent an invalid heartbeat to %s: %v", e.peer.shell.boot, e.shell.boot, err)
	}
	if len(heartbeat.Started)+len(heartbeat.Ended) > 0 {
		s.trace(e.shell.host, "gets a heartbeat from %s: %+v", e.peer.shell.boot, heartbeat)
	}
	e.session.HandleHeartbeat(e.shell.readClock(), heartbeat)
	if e.shell.hostCore.GetMonitor().CountPeriods() > 0 {
		s.count("heartbeat covered a quiescent log")
	}
	return true
}

// handleClosed ends the connection's links too.
func (e *heartbeatEnd) handleClosed() {
	e.session.Close(e.shell.readClock())
	for _, end := range e.links {
		if !end.node.hasEnded && !end.link.IsClosed() {
			end.handleClosed()
		}
	}
	for _, end := range []*heartbeatEnd{e, e.peer} {
		end.shell.heartbeatEnds = slices.DeleteFunc(end.shell.heartbeatEnds, func(other *heartbeatEnd) bool { return other == end })
	}
}
