package client

import (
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

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// sender is the writing half of a connection. There is one writer because there
// is one reference to write through: a goroutine takes the socket out of
// idleSocket, under the Client's mutex, and puts it back when it has no output.
type sender struct {
	// idleSocket is nil during the dial, and while a writer has it.
	idleSocket *transport.Conn
	// queuedFrames holds the messages other than appends that await the writer.
	queuedFrames []byte
	// isClosing makes the writer close the connection when it has finished.
	isClosing bool
}

func (s *sender) takeSocket() (socket *transport.Conn) {
	socket, s.idleSocket = s.idleSocket, nil
	return socket
}

func (n *connection) hasOutput() bool {
	return len(n.queuedFrames) > 0 || n.client.session.HasRequest(n.link)
}

func (n *connection) queueMessage(message wire.Message) {
	n.queuedFrames = message.AppendFrame(n.queuedFrames)
	if socket := n.takeSocket(); socket != nil {
		go n.runWriter(socket)
	}
}

// closeAfter sends message at once if it can, since the program may be about to exit.
func (n *connection) closeAfter(message wire.Message) {
	n.isClosing = true
	time.AfterFunc(lingerTimeout, n.close)
	socket := n.takeSocket()
	if socket == nil {
		n.queueMessage(message)
	} else if isComplete, _ := socket.TrySend(message.AppendFrame(nil)); isComplete {
		n.returnSocket(socket)
	} else {
		go n.runWriter(socket)
	}
}

// sendAndUnlock sends the requests that are ready, and releases the mutex.
func (c *Client) sendAndUnlock() {
	defer c.mutex.Unlock()
	link := c.session.GetActiveLink()
	if link == nil {
		return
	}
	n := getConnection(link)
	if n.idleSocket == nil || !n.hasOutput() {
		return
	}
	socket := n.takeSocket()
	isLight := link.CountUnanswered() < maxInlineRequests && c.session.Producer.GetBufferedBytes() <= maxInlineBytes
	if isLight && n.writeOutput(socket, false) && !n.hasOutput() {
		n.returnSocket(socket)
	} else {
		go n.runWriter(socket)
	}
}

func (n *connection) runWriter(socket *transport.Conn) {
	handleWriteError(socket, socket.FinishSend())
	n.client.mutex.Lock()
	defer n.client.mutex.Unlock()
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

// writeOutput makes one write, during which it releases the mutex. Unless
// isComplete, a writer goroutine must finish it.
func (n *connection) writeOutput(socket *transport.Conn, mayBlock bool) (isComplete bool) {
	c := n.client
	pooled, _ := writeBufferPool.Get().(*[]byte)
	buffer, requestCount := (*pooled)[:0], 0
	buffer = append(buffer, n.queuedFrames...)
	n.queuedFrames = nil
	// largePayload is sent from the producer's memory, and so is not copied under the mutex.
	var largePayload []byte
	for ; len(buffer) < maxWriteBytes && largePayload == nil; requestCount++ {
		request, ok := c.session.NextRequest(n.link)
		if !ok {
			break
		}
		if len(request.Payload) > producer.MaxSharedBytes {
			buffer, largePayload = request.AppendPrefix(buffer), request.Payload
		} else {
			buffer = request.AppendFrame(buffer)
		}
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	var err error
	if isComplete = true; mayBlock {
		err = socket.Send(buffer, largePayload)
	} else if len(buffer) > 0 { // Within maxInlineBytes, there is no largePayload.
		isComplete, err = socket.TrySend(buffer)
	}
	handleWriteError(socket, err)
	if onSend := c.cluster.options.Hooks.OnSend; onSend != nil && err == nil && requestCount > 0 {
		onSend(requestCount, len(buffer)+len(largePayload))
	}
	*pooled = buffer
	writeBufferPool.Put(pooled)
	return isComplete
}

// handleWriteError makes the connection's reader fail too. It reports the node's
// reason, after the results that did arrive.
func handleWriteError(socket *transport.Conn, err error) {
	if err != nil {
		time.AfterFunc(lingerTimeout, func() { socket.Close() })
	}
}
