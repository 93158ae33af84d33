package client

import (
	"bufio"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// maxReplyBytes bounds a frame on a link; the largest is a Location.
	maxReplyBytes = 1 << 20
	// replyBufferBytes holds the results of a whole window of requests.
	replyBufferBytes = 1024
)

// link is a connection to one data node, with the goroutine that reads it.
type link struct {
	endpoint Endpoint
	cancel   context.CancelFunc
	// conn is nil while dialing.
	conn *transport.Conn
	// term is the newest that the node has reported.
	term        ids.Term
	hasAnswered bool
	// locateTime is when the unanswered dial or Locate began, or zero.
	locateTime time.Time
	// unansweredCount includes the requests of canceled calls. While it is
	// positive, the node has owed an answer since silenceTime.
	unansweredCount int
	silenceTime     time.Time
	// isWriting is true while a goroutine is the link's one writer.
	isWriting bool
	// queuedFrames holds the messages other than appends that await the writer.
	queuedFrames []byte
	isClosed     bool
	// bounds is the unanswered GetBounds, or nil.
	bounds *boundsCall
}

func (l *link) expectAnswers(count int) {
	if l.unansweredCount == 0 {
		l.silenceTime = time.Now()
	}
	l.unansweredCount += count
}

// dialLink reports whether the limit on links allowed the dial.
func (c *Client) dialLink(endpoint Endpoint, now time.Time, current *view) bool {
	if !c.admitLink(endpoint, current) {
		return false
	}
	ctx, cancel := context.WithCancel(c.lifetime)
	l := &link{endpoint: endpoint, cancel: cancel, locateTime: now}
	c.search.links = append(c.search.links, l)
	c.wakeAt(now.Add(c.search.silenceTimeout))
	go func() { c.handleLinkError(l, c.runLink(ctx, l)) }()
	return true
}

// runLink dials, and then handles the node's frames until the link fails.
func (c *Client) runLink(ctx context.Context, l *link) error {
	conn, err := c.cluster.dialer.Dial(ctx, l.endpoint, wire.ServiceClient)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	c.mutex.Lock()
	l.conn = conn
	c.sendMessage(l, &wire.Locate{})
	c.mutex.Unlock()

	buffered := bufio.NewReaderSize(conn, replyBufferBytes)
	frames := wire.NewReader(buffered)
	for err == nil {
		frameType, body, readErr := frames.ReadFrame(maxReplyBytes)
		c.mutex.Lock()
		l.silenceTime = time.Now()
		err = c.handleFrame(l, frameType, body, readErr)
		// Sending only after the last buffered result makes larger requests.
		for err == nil && hasWholeFrame(buffered) {
			frameType, body, readErr = frames.ReadFrame(maxReplyBytes)
			err = c.handleFrame(l, frameType, body, readErr)
		}
		if c.claimDelivery() {
			c.deliverCallbacks()
		}
		c.transmitRequests()
	}
	return err
}

func hasWholeFrame(buffered *bufio.Reader) bool {
	data, _ := buffered.Peek(buffered.Buffered())
	return wire.HasFrame(data)
}

// handleFrame takes the results of ReadFrame. An error ends the link.
func (c *Client) handleFrame(l *link, frameType wire.Type, body []byte, readErr error) error {
	if readErr != nil && frameType != wire.TypeError {
		return readErr
	}
	if l.isClosed {
		return ErrClosed
	}
	switch frameType { //nolint:exhaustive // A client link carries no other type.
	case wire.TypeAppendResult:
		result, err := wire.ParseAppendResult(body)
		if l.unansweredCount--; err == nil && l == c.active {
			c.handleResult(l, result)
		}
		return err
	case wire.TypeLocation:
		location, err := c.cluster.parseLocation(l.endpoint.Name, body)
		if err == nil && location.Term >= l.term { // An answer can follow a newer announcement.
			c.handleLocation(l, location)
		}
		return err
	case wire.TypeBounds, wire.TypeError:
		return c.handleBounds(l, body, readErr)
	case wire.TypeKeepalive:
		return nil
	default:
		return fmt.Errorf("unexpected frame type %d", frameType)
	}
}

func (c *Client) handleLocation(l *link, location *wire.Location) {
	l.term, l.hasAnswered, l.locateTime = location.Term, true, time.Time{}
	delete(c.search.failures, l.endpoint.Name)
	isLeading := location.IsPrimary && location.Term >= c.cluster.view.Load().Term
	switch {
	case l == c.active && !isLeading:
		c.deactivateLink()
	case l != c.active && isLeading && l.unansweredCount > 0:
		// A result for an earlier transmission could be taken for a new one's.
		c.closeLinks(func(other *link) bool { return other == l })
	case l != c.active && isLeading:
		c.activateLink(l, location)
	}
	c.notifyWaiters()
	c.reconcileLinks()
}

// activateLink moves appends to l. Other open links are closed later, when that
// no longer delays the appends that waited.
func (c *Client) activateLink(l *link, location *wire.Location) {
	c.closeLinks(func(other *link) bool { return !other.hasAnswered })
	c.active = l
	c.acquireSpare()
	c.search.failures, c.search.lastErr = nil, nil
	c.search.recordProgress(l.silenceTime)
	c.producer.Connect(location.SavedOffset, location.MaxRecordBytes)
	if onConnect := c.cluster.options.Hooks.OnConnect; onConnect != nil {
		c.hookCalls = append(c.hookCalls, func() { onConnect(l.endpoint.Name) })
	}
}

// deactivateLink stops appending on the active link, which remains as a watcher.
func (c *Client) deactivateLink() {
	c.active = nil
	c.producer.Disconnect()
	c.notifyWaiters()
}

// requestNextTerm makes l wait for a term after the one that its node has reported.
func (c *Client) requestNextTerm(l *link, now time.Time) {
	if l.locateTime.IsZero() {
		l.locateTime = now
		c.wakeAt(now.Add(c.search.silenceTimeout))
		c.sendMessage(l, &wire.Locate{MinTerm: l.term + 1})
	}
}

// sendMessage writes without blocking the caller, who holds the mutex.
func (c *Client) sendMessage(l *link, message wire.Message) {
	l.queuedFrames = message.AppendFrame(l.queuedFrames)
	if !l.isWriting {
		l.isWriting = true
		go c.runWriter(l)
	}
}

func (c *Client) handleLinkError(l *link, err error) {
	c.mutex.Lock()
	defer c.unlock()
	if !l.isClosed && !c.isClosed() {
		c.failLink(l, err)
		c.reconcileLinks()
	}
}

func (c *Client) failLink(l *link, err error) {
	name, wasActive := l.endpoint.Name, l == c.active
	c.closeLinks(func(other *link) bool { return other == l })
	if onError := c.cluster.options.Hooks.OnConnectionError; onError != nil {
		c.hookCalls = append(c.hookCalls, func() { onError(name, err) })
	}
	c.search.recordFailure(name, fmt.Errorf("node %s at %s: %w", name, l.endpoint.Address, describeEOF(err)))
	if wasActive && !c.hasDemand() {
		delete(c.search.failures, name) // An idle connection's end says little about the node.
	}
	c.checkRejection()
}

func (c *Client) closeLinks(matches func(*link) bool) {
	defer c.releaseExtraLinks(len(c.search.links))
	c.search.links = slices.DeleteFunc(c.search.links, func(l *link) bool {
		if !matches(l) {
			return false
		}
		if l == c.active {
			c.deactivateLink()
		}
		l.isClosed = true
		l.cancel()
		return true
	})
}
