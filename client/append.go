package client

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// refusalGrace is how long a canceled append waits for the answer of a primary
// that is refusing writes, which may hold each for a second. Without the wait,
// a request would nearly always be in flight, and its outcome unknown.
const refusalGrace = 1500 * time.Millisecond

// waiter blocks a caller until its append is admitted or has an outcome.
type waiter struct {
	stream producer.Stream
	offset Offset
	done   chan error
	// The callbacks are made once, so that an append allocates nothing.
	complete        producer.Callback
	reportAdmission func(error)
	reportRefusal   func(error)
}

var waiterPool = sync.Pool{New: func() any {
	w := &waiter{done: make(chan error, 1)}
	w.complete = func(offset Offset, err error) {
		w.offset = offset
		w.done <- err
	}
	w.reportAdmission = func(err error) { w.done <- err }
	w.reportRefusal = func(err error) {
		if err != nil {
			w.complete(0, err)
		}
	}
	return w
}}

// Append stores records atomically, at consecutive offsets, and returns the
// first offset. It copies the records, and blocks until they are saved.
//
// It retries until ctx ends, and then returns an error that matches
// [ErrRefused] or [ErrUnknown]. If the primary is refusing writes at that
// moment, Append waits up to 1.5 s longer for the answer that proves a refusal.
func (c *Client) Append(ctx context.Context, records ...[]byte) (Offset, error) {
	return c.appendAndWait(ctx, wire.AnyOffset, records)
}

// AppendAt is like Append, but stores the records only if the first one gets
// expectedOffset. Otherwise the error matches [ErrConflict].
func (c *Client) AppendAt(ctx context.Context, expectedOffset Offset, records ...[]byte) (Offset, error) {
	return c.appendAndWait(ctx, makeConditional(expectedOffset), records)
}

// makeConditional keeps an offset from reading as wire.AnyOffset.
func makeConditional(expectedOffset Offset) Offset { return min(expectedOffset, wire.AnyOffset-1) }

// appendAndWait wakes its caller once, even if the append waits for buffer space.
func (c *Client) appendAndWait(ctx context.Context, expectedOffset Offset, records [][]byte) (Offset, error) {
	w, _ := waiterPool.Get().(*waiter)
	c.mutex.Lock()
	mustWait, err := c.submitAppend(ctx, &w.stream, expectedOffset, records, w.complete)
	if mustWait {
		c.session.Producer.Enqueue(&w.stream, expectedOffset, records, w.complete, w.reportRefusal)
	}
	if c.unlock(); err != nil {
		return 0, err
	}
	select {
	case err = <-w.done:
	case <-ctx.Done():
		c.cancelStream(ctx, &w.stream)
		err = <-w.done
		return w.offset, err
	}
	offset := w.offset
	if err == nil {
		waiterPool.Put(w)
	}
	return offset, err
}

// submitAppend queues an append, refuses it, or reports that it must wait for
// buffer space. The caller holds the mutex.
func (c *Client) submitAppend(ctx context.Context, stream *producer.Stream, expectedOffset Offset, records [][]byte, done producer.Callback) (mustWait bool, err error) {
	appends := c.session.Producer
	if err := c.checkOpen(ctx); err != nil {
		return false, err
	} else if !appends.CanAdmit(records) {
		return true, nil
	}
	wasIdle := appends.IsIdle()
	if err = appends.Submit(stream, expectedOffset, records, done); wasIdle && err == nil {
		c.session.BeginDemand()
	}
	return false, err
}

// checkOpen refuses an append once ctx or the Client has ended. The caller holds the mutex.
func (c *Client) checkOpen(ctx context.Context) error {
	switch {
	case ctx.Err() != nil:
		return producer.Refuse(getContextError(ctx))
	case c.session.GetCloseCause() != nil:
		return producer.Refuse(ErrClosed)
	}
	return nil
}

// cancelStream completes the appends of stream because ctx has ended.
func (c *Client) cancelStream(ctx context.Context, stream *producer.Stream) {
	c.mutex.Lock()
	defer c.unlock()
	cause := fmt.Errorf("%w: %w", getContextError(ctx), c.session.ExplainDelay())
	if isDeferred := c.session.Stop(stream, cause); isDeferred {
		time.AfterFunc(refusalGrace, func() {
			c.mutex.Lock()
			defer c.unlock()
			c.session.Cancel(stream, cause)
		})
	}
}
