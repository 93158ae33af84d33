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
	"container/list"
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/session"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Offset is a record's number in the log. Offsets are dense and start at 0.
type Offset = ids.Offset

// Bounds is the readable range of the log: from FirstOffset up to, but not
// including, SavedOffset.
type Bounds = wire.Bounds

// Client is one producer with one connection to the primary, and an idle one to
// its successor. It is safe for concurrent use, and concurrent appends share
// requests. An idle Client runs no timer and sends nothing, but reconnects if it
// and its clones have lost every connection, to keep following the members.
type Client struct {
	cluster *cluster
	// element is that of cluster.clients, or nil before the first use.
	element *list.Element
	// lifetime ends when the Client is closed.
	lifetime    context.Context //nolint:containedctx // It bounds read streams, which outlive any one call.
	endLifetime context.CancelFunc
	idleStreams streamPool

	// mutex guards every field below, and the connections. It is never held during
	// blocking I/O, a callback or a hook. Release it with unlock, which starts the
	// work that the critical section made due.
	mutex sync.Mutex
	// session makes every decision about appends and their connections.
	session *session.Session
	timer   *time.Timer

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
	c := &Client{cluster: shared}
	shared.descriptors.add(session.OwnLinkCount)
	c.lifetime, c.endLifetime = context.WithCancel(context.Background())
	appends := producer.New(ids.NewProducerID(), shared.options.BufferBytes)
	c.session = session.New(shared.Cluster, appends, driver{c}, rand.Float64()) //nolint:gosec // Jitter needs no secrecy.
	return c
}

// Close fails the appends that have no outcome yet with [ErrClosed], and closes
// the Client's connections. It does not wait: close each Pipeline first.
func (c *Client) Close() {
	defer c.cluster.removeClient(c)
	c.mutex.Lock()
	defer c.unlock()
	if !c.isClosed() {
		c.cluster.descriptors.add(-session.OwnLinkCount)
	}
	c.session.Close(ErrClosed)
	c.endLifetime()
	if c.timer != nil {
		c.timer.Stop()
	}
}

func (c *Client) isClosed() bool { return c.lifetime.Err() != nil }

// Connect blocks until the Client is connected to the primary or ctx ends. It
// is optional: it moves the handshakes ahead of the first append.
func (c *Client) Connect(ctx context.Context) error {
	if _, err := c.runQuery(ctx, session.QueryConnection); err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.unlock()
	c.session.OpenSpare()
	return nil
}

// GetBounds returns the readable range of the log. SavedOffset is
// linearizable: it covers every append that was saved before the call began.
// GetBounds retries until a confirmed primary answers or ctx ends.
func (c *Client) GetBounds(ctx context.Context) (Bounds, error) {
	return c.runQuery(ctx, session.QueryBounds)
}

// runQuery blocks until a query of that kind completes or ctx ends.
func (c *Client) runQuery(ctx context.Context, kind session.QueryKind) (bounds Bounds, err error) {
	done := make(chan struct{})
	query := &session.Query{Kind: kind, Done: func(result Bounds, failure error) {
		bounds, err = result, failure
		close(done)
	}}
	c.mutex.Lock()
	c.cluster.addClient(c)
	c.session.StartQuery(query)
	c.unlock()
	select {
	case <-done:
	case <-ctx.Done():
		c.mutex.Lock()
		c.session.CancelQuery(query, getContextError(ctx))
		c.unlock()
	}
	return bounds, err
}

// explainDelay returns what keeps the Client's queries waiting.
func (c *Client) explainDelay() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.session.ExplainDelay()
}
