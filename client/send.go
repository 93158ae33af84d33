package client

import (
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// The goroutine that made a request due writes it itself, without blocking,
	// which saves a thread wake-up while the load is light. Beyond these limits a
	// writer goroutine takes over, and the appends that arrive during one write
	// share the next request.
	maxInlineBytes    = 32 << 10
	maxInlineRequests = 4
	// maxWriteBytes ends the gathering of requests for one write.
	maxWriteBytes = 256 << 10
	// lingerTimeout is how long a connection that is ending may take to read the
	// results that did arrive, or to send its last message.
	lingerTimeout = 50 * time.Millisecond
)

var outputPool = sync.Pool{New: func() any { return new(output) }}

// sender is the writing half of a connection. There is one writer because there
// is one reference to write through: a goroutine takes the socket out of
// idleSocket, under the group's mutex, and puts it back when it has no output.
type sender struct {
	// idleSocket is nil during the dial, and while a writer has it.
	idleSocket *transport.Conn
	// queuedFrames holds the messages other than appends that await the writer.
	queuedFrames []byte
	// outputID is the link of the last frame that was encoded. Frames are written in that order.
	outputID wire.LinkSelect
	// ready holds the links that may have requests. They take turns, so that a busy one delays the others by at most one write.
	ready        []*link
	readyStorage [1]*link // As group.writableStorage.
	// isWritable is true while the connection is in group.writable.
	isWritable bool
	// isClosing makes the writer close the connection when it has finished.
	isClosing bool
}

func (s *sender) takeSocket() (socket *transport.Conn) {
	socket, s.idleSocket = s.idleSocket, nil
	return socket
}

func (s *sender) hasOutput() bool { return len(s.queuedFrames) > 0 || len(s.ready) > 0 }

// selectLink appends what makes the next frame of buffer belong to l.
func (s *sender) selectLink(buffer []byte, l *link) []byte {
	if s.outputID == l.id {
		return buffer
	}
	s.outputID = l.id
	return l.id.AppendFrame(buffer)
}

func (n *connection) queueMessages(l *link, messages ...wire.Message) {
	n.queuedFrames = n.selectLink(n.queuedFrames, l)
	for _, message := range messages {
		n.queuedFrames = message.AppendFrame(n.queuedFrames)
	}
	if socket := n.takeSocket(); socket != nil {
		go n.runWriter(socket)
	}
}

// closeAfter sends message at once if it can, since the program may be about to exit.
func (n *connection) closeAfter(l *link, message wire.Message) {
	n.isClosing = true
	time.AfterFunc(lingerTimeout, n.close)
	socket := n.takeSocket()
	if socket == nil {
		n.queueMessages(l, message)
	} else if isComplete, _ := socket.TrySend(message.AppendFrame(n.selectLink(nil, l))); isComplete {
		n.returnSocket(socket)
	} else {
		go n.runWriter(socket)
	}
}

// sendAndUnlock sends the requests that are ready, and releases the mutex.
func (g *group) sendAndUnlock() {
	defer g.mutex.Unlock()
	for len(g.writable) > 0 {
		n := g.writable[len(g.writable)-1]
		n.isWritable, g.writable = false, slices.Delete(g.writable, len(g.writable)-1, len(g.writable))
		if n.idleSocket == nil || !n.hasOutput() {
			continue
		}
		if socket := n.takeSocket(); n.isLight() && n.writeOutput(socket, false) && !n.hasOutput() {
			n.returnSocket(socket)
		} else {
			go n.runWriter(socket)
		}
	}
}

func (s *sender) isLight() bool {
	requestCount, byteCount := 0, 0
	for _, l := range s.ready {
		requestCount, byteCount = requestCount+l.CountUnanswered()+1, byteCount+l.client.session.Producer.GetBufferedBytes()
	}
	return requestCount <= maxInlineRequests && byteCount <= maxInlineBytes
}

func (n *connection) runWriter(socket *transport.Conn) {
	handleWriteError(socket, socket.FinishSend())
	n.group.mutex.Lock()
	defer n.group.mutex.Unlock()
	for n.hasOutput() {
		n.writeOutput(socket, true)
	}
	n.returnSocket(socket)
}

func (n *connection) returnSocket(socket *transport.Conn) {
	if n.idleSocket = socket; n.isClosing {
		n.close()
	}
}

// output is what one write sends.
type output struct {
	frames []byte
	// largePayload is sent from the producer's memory, and so is not copied under the mutex.
	largePayload []byte
	reports      []sendReport
}

// sendReport is one call of Hooks.OnSend.
type sendReport struct {
	hook                    func(requestCount, byteCount int)
	requestCount, byteCount int
}

func (o *output) isFull() bool { return len(o.frames) >= maxWriteBytes || o.largePayload != nil }

// addRequests adds the requests of l until it has no more or the output is full.
func (s *sender) addRequests(o *output, l *link) {
	requestCount, previousBytes := 0, len(o.frames)
	for ; !o.isFull(); requestCount++ {
		request, ok := l.takeRequest()
		if !ok {
			break
		}
		if o.frames = s.selectLink(o.frames, l); len(request.Payload) > producer.MaxSharedBytes {
			o.frames, o.largePayload = request.AppendPrefix(o.frames), request.Payload
		} else {
			o.frames = request.AppendFrame(o.frames)
		}
	}
	if hook := l.client.hooks.OnSend; hook != nil && requestCount > 0 {
		o.reports = append(o.reports, sendReport{hook, requestCount, len(o.frames) - previousBytes + len(o.largePayload)})
	}
}

// writeOutput makes one write, during which it releases the mutex. Unless
// isComplete, a writer goroutine must finish it.
func (n *connection) writeOutput(socket *transport.Conn, mayBlock bool) (isComplete bool) {
	o, _ := outputPool.Get().(*output)
	o.frames, n.queuedFrames = append(o.frames, n.queuedFrames...), nil
	turnCount := 0
	for ; turnCount < len(n.ready) && !o.isFull(); turnCount++ {
		l := n.ready[turnCount]
		if n.addRequests(o, l); o.isFull() && l.hasRequest() {
			n.ready = append(n.ready, l)
		} else {
			l.isReady = false
		}
	}
	n.ready = slices.Delete(n.ready, 0, turnCount)
	n.group.mutex.Unlock()
	defer n.group.mutex.Lock()
	var err error
	if isComplete = true; mayBlock {
		err = socket.Send(o.frames, o.largePayload)
	} else if len(o.frames) > 0 { // Within maxInlineBytes, there is no largePayload.
		isComplete, err = socket.TrySend(o.frames)
	}
	handleWriteError(socket, err)
	for _, report := range o.reports {
		if err == nil {
			report.hook(report.requestCount, report.byteCount)
		}
	}
	clear(o.reports)
	*o = output{frames: o.frames[:0], reports: o.reports[:0]}
	outputPool.Put(o)
	return isComplete
}

// handleWriteError makes the connection's reader fail too. It reports the node's
// reason, after the results that did arrive.
func handleWriteError(socket *transport.Conn, err error) {
	if err != nil {
		time.AfterFunc(lingerTimeout, func() { socket.Close() })
	}
}
