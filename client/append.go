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
	stream  producer.Stream
	outcome producer.Outcome
	done    chan error
	// The callbacks are made once, so that an append allocates nothing.
	complete        producer.OutcomeCallback
	reportAdmission func(error)
	reportRefusal   func(error)
}

var waiterPool = sync.Pool{New: func() any {
	w := &waiter{done: make(chan error, 1)}
	w.complete = func(outcome producer.Outcome) {
		w.outcome = outcome
		w.done <- outcome.Err
	}
	w.reportAdmission = func(err error) { w.done <- err }
	w.reportRefusal = func(err error) {
		if err != nil {
			w.complete(producer.Outcome{Err: err})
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
	outcome := c.appendAndWait(ctx, wire.NoCondition(), records)
	return outcome.Offset, outcome.Err
}

// AppendWithCursor is like Append, but returns the Cursor of the last record.
func (c *Client) AppendWithCursor(ctx context.Context, records ...[]byte) (Cursor, error) {
	outcome := c.appendAndWait(ctx, wire.NoCondition(), records)
	return c.getCursor(outcome), outcome.Err
}

// AppendAfter is like AppendWithCursor, but stores the records only if the log ends with the record of last. The zero
// Cursor requires an empty log. The error matches [ErrConflict] if the log ends at another offset, and [ErrDiverged]
// if it ends there with another record. A cursor of another log gives [ErrWrongLog].
func (c *Client) AppendAfter(ctx context.Context, last Cursor, records ...[]byte) (Cursor, error) {
	if err := c.checkCursor(ctx, last); err != nil {
		return Cursor{}, producer.Refuse(err)
	}
	outcome := c.appendAndWait(ctx, wire.RequireLast(last), records)
	return c.getCursor(outcome), outcome.Err
}

// AppendAt is like Append, but stores the records only if the first one gets
// expectedOffset. Otherwise the error matches [ErrConflict].
//
// Prefer AppendAfter. Once a failover with data loss may have reused the offset before expectedOffset, AppendAt
// fails with [ErrDiverged], unless this Client appended that record or an operator has run `epochlog trust-offsets`.
func (c *Client) AppendAt(ctx context.Context, expectedOffset Offset, records ...[]byte) (Offset, error) {
	outcome := c.appendAndWait(ctx, wire.RequireOffset(expectedOffset), records)
	return outcome.Offset, outcome.Err
}

// appendAndWait wakes its caller once, even if the append waits for buffer space.
func (c *Client) appendAndWait(ctx context.Context, condition wire.Condition, records [][]byte) producer.Outcome {
	if err := c.bindLog(ctx); err != nil {
		return producer.Outcome{Err: producer.Refuse(err)}
	}
	w, _ := waiterPool.Get().(*waiter)
	c.mutex.Lock()
	mustWait, err := c.submitAppend(ctx, &w.stream, condition, records, w.complete)
	if mustWait {
		c.session.Producer.Enqueue(&w.stream, condition, records, w.complete, w.reportRefusal)
	}
	if c.unlock(); err != nil {
		return producer.Outcome{Err: err}
	}
	select {
	case err = <-w.done:
	case <-ctx.Done():
		c.cancelStream(ctx, &w.stream)
		<-w.done //nolint:errcheck // The outcome has the same error.
		return w.outcome
	}
	outcome := w.outcome
	if err == nil {
		waiterPool.Put(w)
	}
	return outcome
}

// submitAppend queues an append, refuses it, or reports that it must wait for
// buffer space. The caller holds the mutex.
func (c *Client) submitAppend(
	ctx context.Context, stream *producer.Stream, condition wire.Condition, records [][]byte, done producer.Callback,
) (mustWait bool, err error) {
	appends := c.session.Producer
	if err := c.checkOpen(ctx); err != nil {
		return false, err
	} else if !appends.CanAdmit(records) {
		return true, nil
	}
	wasIdle := appends.IsIdle()
	if err = appends.Submit(stream, condition, records, done); wasIdle && err == nil {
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
		return producer.Refuse(c.session.GetCloseCause())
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
