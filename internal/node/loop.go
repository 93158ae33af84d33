package node

import (
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/node/poller"
)

const (
	// maxClientFlushBytes is the most that the client loop flushes itself. With more, many writers
	// are active, and reading their next requests has to overlap with the flush.
	maxClientFlushBytes = 4 << 10
	// maxLinkFlushBytes is the same for the link loop, whose input is a few large frames.
	maxLinkFlushBytes = 128 << 10
)

// The states of an eventLoop.
const (
	loopWaiting int32 = iota
	loopReading
	// loopOwesFlush is loopReading after a flush was requested.
	loopOwesFlush
	loopFlushing
)

// eventLoop reads a set of connections in rounds, and after each flushes the log that it brought,
// if that is little. No thread is woken between the socket and the disk. Input that arrives during
// the flush could not be flushed any sooner, so it waits in its socket.
// See journal/event-loops.md.
type eventLoop struct {
	server        *Server
	poller        *poller.Poller
	maxFlushBytes int64
	state         atomic.Int32
	flushCount    atomic.Uint64

	// Only pollIfStalled uses the remaining fields.
	observedFlushCount uint64
	stallRound         *poller.EventBatch
}

func (s *Server) newEventLoop(maxFlushBytes int64, afterVisits func()) (*eventLoop, error) {
	connections, err := poller.New(afterVisits)
	if err != nil {
		return nil, err
	}
	return &eventLoop{server: s, poller: connections, maxFlushBytes: maxFlushBytes, stallRound: connections.NewEventBatch()}, nil
}

func (l *eventLoop) run() {
	for round := l.poller.NewEventBatch(); round.Await(l.server.flusher.getMaxSpin()); l.state.Store(loopWaiting) {
		l.state.Store(loopReading)
		round.ReadConnections()
		if l.state.Swap(loopFlushing) == loopOwesFlush {
			l.flushCount.Add(1)
			l.server.flushInline(l.maxFlushBytes)
		}
	}
}

// deferFlush leaves a flush to the end of the loop's round. It reports false if no round is in
// progress, or the loop is nil.
func (l *eventLoop) deferFlush() bool {
	return l != nil && (l.state.CompareAndSwap(loopReading, loopOwesFlush) || l.state.Load() == loopOwesFlush)
}

// pollIfStalled reads the connections if the loop has been in one flush since the previous call,
// so that a node with a slow disk still answers. Its caller runs the ticks, which no visit may delay.
func (l *eventLoop) pollIfStalled() {
	previous := l.observedFlushCount
	l.observedFlushCount = l.flushCount.Load()
	if l.observedFlushCount == previous && l.state.Load() == loopFlushing {
		l.stallRound.PollInBackground()
	}
}
