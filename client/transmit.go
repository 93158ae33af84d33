package client

import (
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// The goroutine that made a request due writes it itself, which saves a
	// thread wake-up, while the socket's buffer surely has room and few
	// requests are in flight. Beyond that a writer goroutine takes over, and
	// the appends that arrive during one write share the next request.
	maxInlineBytes    = 32 << 10
	maxInlineRequests = 4
	// maxWriteBytes ends the gathering of requests for one write.
	maxWriteBytes = 256 << 10

	// gatherDelay is the silence after which new appends gather in one request.
	gatherDelay = 100 * time.Millisecond

	minResendDelay = 5 * time.Millisecond
	maxResendDelay = 200 * time.Millisecond
)

var writeBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// transmitRequests sends the requests that are ready, and releases the mutex.
func (c *Client) transmitRequests() {
	l := c.active
	if l == nil || l.isWriting || !c.producer.HasNext() {
		c.mutex.Unlock()
		return
	}
	if l.unansweredCount > 0 && time.Since(l.silenceTime) > gatherDelay {
		if c.producer.ReportStall(); !c.producer.HasNext() {
			c.mutex.Unlock()
			return
		}
	}
	l.isWriting = true
	// The producer no longer counts the bytes of a canceled request.
	hasCanceledRequest := l.unansweredCount > c.producer.GetInFlightCount()
	if l.unansweredCount < maxInlineRequests && c.producer.GetBufferedBytes() <= maxInlineBytes && !hasCanceledRequest {
		c.writeRequests(l)
	}
	if l.isWriting = c.hasOutput(l); l.isWriting {
		go c.runWriter(l)
	}
	c.mutex.Unlock()
}

func (c *Client) hasOutput(l *link) bool {
	return len(l.queuedFrames) > 0 || l == c.active && c.producer.HasNext()
}

func (c *Client) runWriter(l *link) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.hasOutput(l) {
		c.writeRequests(l)
	}
	l.isWriting = false
}

// writeRequests makes one write, during which it releases the mutex.
func (c *Client) writeRequests(l *link) {
	pooled, _ := writeBufferPool.Get().(*[]byte)
	buffer, requestCount := append((*pooled)[:0], l.queuedFrames...), 0
	l.queuedFrames = nil
	for ; l == c.active && len(buffer) < maxWriteBytes; requestCount++ {
		request, ok := c.producer.Next()
		if !ok {
			break
		}
		buffer = request.AppendFrame(buffer)
	}
	l.expectAnswers(requestCount)
	c.mutex.Unlock()
	if err := l.conn.Send(buffer); err != nil {
		// The link's reader fails too, after the results that did arrive.
		_ = l.conn.SetReadDeadline(time.Now().Add(minRedialDelay))
	} else if onSend := c.cluster.options.Hooks.OnSend; onSend != nil && requestCount > 0 {
		onSend(requestCount, len(buffer))
	}
	if cap(buffer) <= 4*maxWriteBytes {
		*pooled = buffer
		writeBufferPool.Put(pooled)
	}
	c.mutex.Lock()
}

func (c *Client) handleResult(l *link, result wire.AppendResult) {
	c.producer.HandleResult(result)
	if result.Code == wire.CodeOK || result.Code == wire.CodeConflict || result.Code == wire.CodeTooLarge {
		c.recordProgress(l)
	}
	if !c.producer.IsAwaitingResume() {
		return
	}
	cause := c.producer.GetLastRefusal()
	if hasCode(cause, wire.CodeNotPrimary, wire.CodeDeposed, wire.CodeRemoved) {
		c.deactivateLink()
		c.search.lastErr = cause
	} else if cause != nil && !hasCode(cause, wire.CodeExpired) {
		c.scheduleResend(l.silenceTime, cause)
	}
	c.reconcileLinks()
}

func (c *Client) recordProgress(l *link) {
	c.search.recordProgress(l.silenceTime)
	c.search.silenceTimeout, c.resendTime, c.resendDelay = minSilenceTimeout, time.Time{}, 0
}

// scheduleResend backs off from the previous resend, not from now: the time
// for which the primary held a request counts as backoff.
func (c *Client) scheduleResend(now time.Time, cause error) {
	c.resendDelay = min(max(2*c.resendDelay, minResendDelay), maxResendDelay)
	c.resendTime = c.resendTime.Add(time.Duration((0.5 + c.search.jitter) * float64(c.resendDelay)))
	if c.resendTime.Before(now) {
		c.resendTime = now
	}
	if onRetry, delay := c.cluster.options.Hooks.OnRetry, c.resendTime.Sub(now); onRetry != nil {
		c.hookCalls = append(c.hookCalls, func() { onRetry(cause, delay) })
	}
}

func (c *Client) resumeProducer(now time.Time) {
	if c.producer.IsAwaitingResume() && c.hasPassed(now, c.resendTime) {
		c.producer.Resume()
	}
}
