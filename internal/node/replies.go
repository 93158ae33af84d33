package node

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/wire"
)

// sessionsPerReplyWorker is the backlog that justifies one more worker: about
// as many writes as fit in the time that it takes to wake a thread.
const sessionsPerReplyWorker = 12

// outbox holds a session's encoded replies, and the requests that they answer.
type outbox struct {
	frames                     []byte
	requestCount, requestBytes int
}

// Resolve implements replication.Writer.
func (c *session) Resolve(result wire.AppendResult, payloadBytes int) {
	c.server.returnBudget(payloadBytes)
	c.answerAppend(result, payloadBytes)
}

func (c *session) answerAppend(result wire.AppendResult, payloadBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var latency time.Duration
	if result.Sequence == c.timedSequence {
		c.timedSequence, latency = 0, time.Since(c.timedAt)
	}
	c.server.metrics.observeAppend(result.Code, payloadBytes, latency)
	c.outbox.frames = result.AppendFrame(c.outbox.frames)
	c.schedule(1, payloadBytes)
}

// post sends message without blocking. It answers requestCount requests.
func (c *session) post(message wire.Message, requestCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outbox.frames = message.AppendFrame(c.outbox.frames)
	c.schedule(requestCount, 0)
}

func (c *session) schedule(requestCount, requestBytes int) {
	c.outbox.requestCount += requestCount
	c.outbox.requestBytes += requestBytes
	if !c.isWriting {
		c.isWriting = true
		c.server.replies.add(c)
	}
}

// writeReplies never blocks: a client that does not read gets a goroutine of
// its own, and delays nobody else.
func (c *session) writeReplies() {
	c.mutex.Lock()
	taken := c.outbox
	c.outbox = outbox{}
	c.mutex.Unlock()
	if isComplete, err := c.conn.TrySend(taken.frames); isComplete || err != nil {
		c.finishWrite(taken, err)
	} else {
		go func(taken outbox) { c.finishWrite(taken, c.conn.FinishSend()) }(taken)
	}
}

func (c *session) finishWrite(written outbox, err error) {
	if err != nil {
		c.close()
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isPaused {
		c.isPaused = false
		c.conn.RequestPoll()
	}
	c.requestCount -= written.requestCount
	c.requestBytes -= written.requestBytes
	if c.isWriting = len(c.outbox.frames) > 0; c.isWriting {
		c.server.replies.add(c)
	} else {
		c.outbox.frames = written.frames[:0]
	}
}

// replyQueue fans replies out, off the state machine's mutex. A saved batch
// answers many sessions at once, and a few workers that each write to several
// cost less than waking a goroutine for each.
type replyQueue struct {
	mutex sync.Mutex
	// sessions[next:] are waiting for a worker.
	sessions    []*session
	next        int
	workerCount int
}

var maxReplyWorkers = max(1, runtime.GOMAXPROCS(0)/2)

func (q *replyQueue) add(c *session) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.sessions = append(q.sessions, c)
	if len(q.sessions)-q.next > q.workerCount*sessionsPerReplyWorker && q.workerCount < maxReplyWorkers {
		q.workerCount++
		go q.runWorker()
	}
}

func (q *replyQueue) runWorker() {
	for c := q.take(); c != nil; c = q.take() {
		c.writeReplies()
	}
}

// take returns the next session, or nil after retiring the worker.
func (q *replyQueue) take() *session {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next > len(q.sessions)/2 {
		q.sessions, q.next = slices.Delete(q.sessions, 0, q.next), 0
	}
	if q.next == len(q.sessions) {
		q.workerCount--
		return nil
	}
	q.next++
	return q.sessions[q.next-1]
}

// sessionSet holds the open sessions.
type sessionSet struct {
	sessions sync.Map
}

func (s *sessionSet) add(c *session) { s.sessions.Store(c, c) }

func (s *sessionSet) remove(c *session) { s.sessions.Delete(c) }

func (s *sessionSet) sendToAll(message wire.Message) {
	frame := encodedFrame(message.AppendFrame(nil))
	for _, value := range s.sessions.Range {
		c, _ := value.(*session)
		c.post(frame, 0)
	}
}

// encodedFrame is a message that is encoded once and sent many times.
type encodedFrame []byte

func (f encodedFrame) AppendFrame(buffer []byte) []byte { return append(buffer, f...) }
