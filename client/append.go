package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// refusalGrace is how long a canceled append waits for the answer of a primary
// that is refusing writes, which may hold each for a second. Without the wait,
// a request would nearly always be in flight, and its outcome unknown.
const refusalGrace = 1500 * time.Millisecond

// waiter receives the outcome of one blocking append.
type waiter struct {
	stream   producer.Stream
	offset   Offset
	done     chan error
	complete producer.Callback
}

var waiterPool = sync.Pool{New: func() any {
	w := &waiter{done: make(chan error, 1)}
	w.complete = func(offset Offset, err error) {
		w.offset = offset
		w.done <- err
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

func (c *Client) appendAndWait(ctx context.Context, expectedOffset Offset, records [][]byte) (Offset, error) {
	w, _ := waiterPool.Get().(*waiter)
	err := c.submitAppend(ctx, &w.stream, expectedOffset, records, w.complete)
	if err != nil {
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

// submitAppend queues an append once the buffer has room. If it returns an error,
// the append is refused and done is never called.
func (c *Client) submitAppend(ctx context.Context, stream *producer.Stream, expectedOffset Offset, records [][]byte, done producer.Callback) error {
	if ctx.Err() != nil {
		return producer.Refuse(context.Cause(ctx))
	}
	c.mutex.Lock()
	defer c.unlock()
	if err := c.waitForRoom(ctx, stream, records); err != nil {
		return producer.Refuse(err)
	}
	wasIdle := c.producer.IsIdle()
	err := c.producer.Submit(stream, expectedOffset, records, done)
	if wasIdle && err == nil {
		c.search.beginDemand()
		c.reconcileLinks()
	}
	return err
}

// waitForRoom admits appends in order of arrival, so that small ones cannot
// starve a large one.
func (c *Client) waitForRoom(ctx context.Context, stream *producer.Stream, records [][]byte) error {
	freeBytes := c.cluster.options.BufferBytes
	for _, data := range records {
		freeBytes -= len(data)
	}
	hasRoom := func() bool {
		// Until the primary has told its record limit, appends cannot share a request.
		canQueue := !stream.Ordered || c.producer.HasConnected()
		return c.producer.IsIdle() || canQueue && c.producer.GetBufferedBytes() <= freeBytes
	}
	if c.isClosed() {
		return ErrClosed
	}
	if len(c.roomQueue) == 0 && hasRoom() {
		return nil
	}
	c.roomQueue = append(c.roomQueue, stream)
	err := c.waitUntil(ctx, func() bool { return stream.Err != nil || c.roomQueue[0] == stream && hasRoom() })
	index := slices.Index(c.roomQueue, stream)
	c.roomQueue = slices.Delete(c.roomQueue, index, index+1)
	c.notifyWaiters()
	return err
}

// cancelStream completes the appends of stream because ctx has ended.
func (c *Client) cancelStream(ctx context.Context, stream *producer.Stream) {
	c.mutex.Lock()
	defer c.unlock()
	cause := c.explainCancellation(ctx)
	if c.producer.GetLastRefusal() == nil || c.producer.GetInFlightCount() == 0 {
		c.producer.Cancel(stream, cause)
	} else if c.producer.Stop(stream, cause); c.producer.IsStopping() {
		time.AfterFunc(refusalGrace, func() {
			c.mutex.Lock()
			defer c.unlock()
			c.producer.Cancel(stream, cause)
			c.reconcileLinks()
		})
	}
	c.reconcileLinks()
}
