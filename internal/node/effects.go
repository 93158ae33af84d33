package node

import (
	"github.com/epochlog/epochlog/internal/node/replication"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// effects is the Server as the state machine sees it. Its methods are called
// with the mutex held.
type effects Server

func (e *effects) SendControl(to wire.Endpoint, message *wire.Control) { e.mesh.Send(to, message) }

func (e *effects) Dial(link *replication.Link) replication.Connection {
	return (*Server)(e).dialLink(link)
}

func (e *effects) RequestFlush() {
	if e.inline.isCollecting {
		e.inline.hasFlushRequest = true
	} else {
		e.flusher.requests.raise()
	}
}

func (e *effects) NotifySaved() {
	if e.readers.streamCount.Load() > 0 {
		e.hasSavedChange = true
	}
}

func (e *effects) NotifyConfiguration() { e.configurationChanged.wakeAll() }

func (e *effects) Halt(err error) { e.stop(err) }
