package node

import (
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// sessionsPerReplyWorker is the share that justifies one more goroutine: about
// as many writes as fit in the time that it takes to wake a thread.
const sessionsPerReplyWorker = 8

// resolution is the result of an append, on its way out of the state machine.
type resolution struct {
	session      *session
	result       wire.AppendResult
	payloadBytes int
}

var resolutionsPool = sync.Pool{New: func() any { return new([]resolution) }}

// Resolve implements replication.Writer. It only notes the result: the event
// that caused it calls deliverResolutions after it has released the mutex.
func (c *session) Resolve(result wire.AppendResult, payloadBytes int) {
	server := c.server
	if server.resolutions == nil {
		server.resolutions, _ = resolutionsPool.Get().(*[]resolution)
	}
	*server.resolutions = append(*server.resolutions, resolution{c, result, payloadBytes})
}

func (s *Server) deliverResolutions(resolutions *[]resolution) {
	writers := make([]*session, 0, len(*resolutions))
	payloadBytes, now := 0, time.Now()
	for index := range *resolutions {
		resolved := &(*resolutions)[index]
		payloadBytes += resolved.payloadBytes
		if resolved.session.queueResult(now, &resolved.result, resolved.payloadBytes) {
			writers = append(writers, resolved.session)
		}
	}
	s.returnBudget(len(*resolutions), payloadBytes)
	clear(*resolutions)
	*resolutions = (*resolutions)[:0]
	resolutionsPool.Put(resolutions)
	fanOutReplies(writers)
}

// fanOutReplies writes the outboxes of sessions. A saved batch answers many at
// once, and a few goroutines that each write several cost less than one for each.
// The caller is one of them.
func fanOutReplies(sessions []*session) {
	if len(sessions) == 0 {
		return
	}
	workerCount := min(1+len(sessions)/sessionsPerReplyWorker, coreCount)
	shareLength := (len(sessions) + workerCount - 1) / workerCount
	for share := range slices.Chunk(sessions[shareLength:], shareLength) {
		go writeAllReplies(share)
	}
	writeAllReplies(sessions[:shareLength])
}

func writeAllReplies(sessions []*session) {
	for _, c := range sessions {
		c.writeReplies()
	}
}

// outbox holds a session's encoded replies, and the requests that they answer.
type outbox struct {
	frames                     []byte
	requestCount, requestBytes int
}

// queueResult reports whether the caller must arrange for writeReplies.
func (c *session) queueResult(now time.Time, result *wire.AppendResult, payloadBytes int) (mustWrite bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var latency time.Duration
	if result.Sequence == c.timedSequence {
		c.timedSequence, latency = 0, now.Sub(c.timedAt)
	}
	c.server.metrics.observeAppend(result.Code, payloadBytes, latency)
	c.outbox.frames = result.AppendFrame(c.outbox.frames)
	return c.claimWrite(1, payloadBytes)
}

// queueMessage is queueResult for any other message.
func (c *session) queueMessage(message wire.Message, requestCount int) (mustWrite bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outbox.frames = message.AppendFrame(c.outbox.frames)
	return c.claimWrite(requestCount, 0)
}

func (c *session) claimWrite(requestCount, requestBytes int) bool {
	c.outbox.requestCount += requestCount
	c.outbox.requestBytes += requestBytes
	wasWriting := c.isWriting
	c.isWriting = true
	return !wasWriting
}

// postMessage sends message from another goroutine. It answers requestCount requests.
func (c *session) postMessage(message wire.Message, requestCount int) {
	if c.queueMessage(message, requestCount) {
		go c.writeReplies()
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
		go c.writeReplies()
	} else if c.isEnding && c.requestCount == 0 {
		c.close()
	} else {
		c.outbox.frames = written.frames[:0]
	}
}
