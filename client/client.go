// Package client appends to and reads from an epochlog cluster.
//
// A [Client] finds the primary, batches appends, and retries them through
// refusals and failovers without storing a record twice. Its callers see
// latency, not errors, until their context ends. Every append ends in one of
// three ways:
//
//   - saved: the error is nil, and the records survive any later failover;
//   - refused: the error matches [ErrRefused], and the records are not in the
//     log and never will be;
//   - unknown: the error matches [ErrUnknown], and the records may be in the
//     log, now or later, at most once.
//
// [Client.Append] blocks until the outcome is known. A [Pipeline] keeps many
// appends in flight, in order. A [Reader] streams saved records from any node.
package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Offset is a record's number in the log. Offsets are dense and start at 0.
type Offset = ids.Offset

// Client is one producer with one connection to the primary, and an idle one to
// its successor. It is safe for concurrent use, and concurrent appends share
// requests. An idle Client runs no timer and sends nothing.
type Client struct {
	cluster *cluster
	// lifetime ends when the Client is closed.
	lifetime    context.Context //nolint:containedctx // It bounds dials that outlive any one call.
	endLifetime context.CancelFunc

	// mutex guards every field below, and the links. It is never held during
	// blocking I/O, a callback or a hook. Release it with unlock, which starts the work
	// that the critical section made due.
	mutex    sync.Mutex
	producer *producer.Producer
	search   search
	spare    spare
	// active is the link that carries appends, or nil.
	active *link
	// waiterCount is the number of calls that need a primary but are not in
	// the producer.
	waiterCount int
	// changed, if not nil, is closed at the next event.
	changed chan struct{}
	// roomQueue holds a ticket for each append that waits for buffer space.
	roomQueue []*producer.Stream

	timer *time.Timer
	// wakeTime is when the timer fires, or zero if it is not running.
	wakeTime time.Time
	// resendTime is the earliest time to resend after a refusal.
	resendTime  time.Time
	resendDelay time.Duration

	// idleStream is the connection of a read that ended lately, or nil.
	idleStream atomic.Pointer[readStream]

	isDelivering     bool
	spareCompletions []producer.Completion
	hookCalls        []func()
}

// New returns a Client. It loads the certificates, and connects on first use.
func New(options Options) (*Client, error) {
	shared, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	return newClient(shared), nil
}

// Clone returns another Client, with its own producer identity, buffer and
// connection. It shares the options, certificates and knowledge of the primary,
// so it is much cheaper than New. Each Client is closed separately.
func (c *Client) Clone() *Client { return newClient(c.cluster) }

func newClient(shared *cluster) *Client {
	c := &Client{cluster: shared, producer: producer.New(ids.NewProducerID()), search: newSearch()}
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	return c
}

// Close fails the appends that have no outcome yet with [ErrClosed], and closes
// the Client's connections. It does not wait: close each Pipeline first.
func (c *Client) Close() {
	c.mutex.Lock()
	defer c.unlock()
	if release, isReleasable := c.producer.Close(ErrClosed); isReleasable && !c.active.isWriting {
		// This cannot block: the primary has read every request. A release that
		// is lost costs only space in the primary's checkpoints.
		_ = wire.WriteMessage(c.active.conn, &release)
	}
	c.endLifetime()
	c.closeLinks(func(*link) bool { return true })
	c.releaseSpare()
	if c.timer != nil {
		c.timer.Stop()
	}
}

// Connect blocks until the Client is connected to the primary or ctx ends. It
// is optional: it moves the handshakes ahead of the first append.
func (c *Client) Connect(ctx context.Context) error {
	c.mutex.Lock()
	defer c.unlock()
	if err := c.waitUntil(ctx, c.isConnected); err != nil {
		return err
	}
	c.spare.dialTime = time.Now()
	c.reconcileLinks()
	return nil
}

func (c *Client) isConnected() bool { return c.active != nil }

// waitUntil searches for the primary until isDone returns true. The caller
// holds the mutex, which is released during the wait.
func (c *Client) waitUntil(ctx context.Context, isDone func() bool) error {
	c.waiterCount++
	defer func() { c.waiterCount-- }()
	for rejectionCount := c.search.rejectionCount; ; {
		switch {
		case c.isClosed():
			return ErrClosed
		case isDone():
			return nil
		case ctx.Err() != nil:
			return c.explainCancellation(ctx)
		case c.search.rejectionCount != rejectionCount:
			return c.search.lastErr
		}
		c.search.beginDemand()
		c.reconcileLinks()
		if c.changed == nil {
			c.changed = make(chan struct{})
		}
		changed := c.changed
		c.unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		case <-c.lifetime.Done():
		}
		c.mutex.Lock()
	}
}

func (c *Client) notifyWaiters() {
	if c.changed != nil {
		close(c.changed)
		c.changed = nil
	}
}

func (c *Client) isClosed() bool { return c.lifetime.Err() != nil }

func (c *Client) hasDemand() bool { return !c.producer.IsIdle() || c.waiterCount > 0 }

// explainCancellation returns why ctx ended, together with what kept the Client waiting.
func (c *Client) explainCancellation(ctx context.Context) error {
	cause := c.producer.GetLastRefusal()
	switch {
	case c.active == nil && c.search.lastErr != nil:
		cause = fmt.Errorf("no primary is reachable: %w", c.search.lastErr)
	case c.active == nil:
		cause = errors.New("no primary is reachable")
	case cause == nil:
		cause = fmt.Errorf("no answer from primary %s", c.active.endpoint.Name)
	}
	return fmt.Errorf("%w: %w", context.Cause(ctx), cause)
}

// wakeAt makes reconcileLinks run no later than deadline.
func (c *Client) wakeAt(deadline time.Time) {
	if !c.wakeTime.IsZero() && !deadline.Before(c.wakeTime) {
		return
	}
	c.wakeTime = deadline
	if c.timer == nil {
		c.timer = time.AfterFunc(time.Until(deadline), c.handleTimer)
	} else {
		c.timer.Reset(time.Until(deadline))
	}
}

func (c *Client) handleTimer() {
	c.mutex.Lock()
	defer c.unlock()
	c.wakeTime = time.Time{}
	c.reconcileLinks()
}
