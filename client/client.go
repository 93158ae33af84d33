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
//
// A Client uses the log `default`, unless [Options.Log] names another. [Client.Log]
// returns a handle for any log, and all handles share the Client's connections.
package client

import (
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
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

// Client is one producer of one log, with one connection to the primary, and an idle one to
// its successor. It is safe for concurrent use, and concurrent appends share
// requests. An idle Client runs no timer and sends nothing, but reconnects if it
// and its clones have lost every connection, to keep following the members.
type Client struct {
	cluster *cluster
	log     *boundLog
	hooks   Hooks
	// writerToken goes with every append and trim.
	writerToken WriterToken
	// lifetime ends, with the cause, when the Client is closed or its log is deleted.
	lifetime    context.Context //nolint:containedctx // It bounds reads, which outlive any one call.
	endLifetime context.CancelCauseFunc

	// The group's mutex guards every field below.
	*group
	// session makes every decision about appends and their links.
	session *session.Session
	timer   *time.Timer
	// element is that of cluster.clients, or nil before the first use.
	element *list.Element
	// isCompleted is true while the Client is in group.completed.
	isCompleted bool
	// isReleased is true once the session's end has been acted on.
	isReleased bool
}

// New returns a Client. It loads the certificates, and connects on first use.
func New(options Options) (*Client, error) {
	shared, err := newCluster(options)
	if err != nil {
		return nil, err
	}
	return newClient(shared, newGroup(), shared.openLog(shared.options.Log), options.Hooks, WriterToken{}), nil
}

// Clone returns another Client of the same log, with its own producer identity, buffer and
// connections. It shares the options, certificates and knowledge of the primary,
// so it is much cheaper than New. Each clone is closed separately.
func (c *Client) Clone() *Client {
	return newClient(c.cluster, newGroup(), c.log, c.hooks, c.writerToken)
}

// newClient returns the owner of an empty group, or a handle.
func newClient(shared *cluster, members *group, log *boundLog, hooks Hooks, writerToken WriterToken) *Client {
	c := &Client{cluster: shared, log: log, hooks: hooks, writerToken: writerToken, group: members}
	shared.descriptors.add(session.OwnLinkCount)
	c.lifetime, c.endLifetime = context.WithCancelCause(log.lifetime)
	appends := producer.New(ids.NewProducerID(), shared.options.BufferBytes)
	appends.WriterToken = writerToken
	c.session = session.New(log.Cluster, appends, driver{c}, rand.Float64()) //nolint:gosec // Jitter needs no secrecy.
	c.mutex.Lock()
	defer c.unlock()
	if c.members[c] = struct{}{}; c.owner == nil {
		c.owner = c
	}
	if c.groupLifetime.Err() != nil {
		c.session.Close(ErrClosed)
	}
	return c
}

// Close fails the appends that have no outcome yet with [ErrClosed], and closes the Client's connections.
// It does not wait: close each Pipeline first. A Client that New or Clone returned closes its handles too.
func (c *Client) Close() {
	defer c.cluster.restoreContact()
	c.mutex.Lock()
	defer c.unlock()
	if c == c.owner {
		defer c.endGroupLifetime()
		for member := range c.members {
			member.session.Close(ErrClosed)
			member.collectWork()
		}
	}
	c.session.Close(ErrClosed)
}

// release frees what the Client holds, once its session has ended with cause.
func (c *Client) release(cause error) {
	c.isReleased = true
	delete(c.members, c)
	c.cluster.removeClient(c)
	c.cluster.descriptors.add(-session.OwnLinkCount)
	if c.endLifetime(cause); c.timer != nil {
		c.timer.Stop()
	}
	if errors.Is(cause, ErrLogDeleted) {
		c.log.endLifetime(cause)
		go c.cluster.restoreContact()
	}
}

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
	if err := c.bindLog(ctx); err != nil {
		return Bounds{}, err
	}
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
