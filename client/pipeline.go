package client

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"

	"github.com/epochlog/epochlog/internal/protocol/producer"
	"github.com/epochlog/epochlog/internal/protocol/record"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Pipeline keeps many appends in flight. They are stored in the order of
// submission, and the first failure fails every later append, so the stored
// ones are always a prefix. To continue after a failure, start a new Pipeline.
type Pipeline struct {
	client       *Client
	ctx          context.Context //nolint:containedctx // One context for all appends costs nothing for each.
	stopWatching func() bool
	stream       producer.Stream
	// next is the condition of the next append that has none of its own. The Client's mutex guards it.
	next wire.Condition
	// start is the argument of StartAfter, if the Client was not bound then.
	start atomic.Pointer[Cursor]
	// Close ends openContext, and so the appends that wait for the log's ID. It then waits for their read locks of binding.
	openContext context.Context //nolint:containedctx // As ctx.
	endOpen     context.CancelFunc
	binding     sync.RWMutex
}

// NewPipeline returns a Pipeline whose appends are retried until ctx ends, as
// in [Client.Append]. The caller must close it.
func (c *Client) NewPipeline(ctx context.Context) *Pipeline {
	p := &Pipeline{client: c, ctx: ctx, stream: producer.Stream{Ordered: true}, next: wire.NoCondition()}
	p.openContext, p.endOpen = context.WithCancel(ctx)
	p.stopWatching = context.AfterFunc(ctx, func() { c.cancelStream(ctx, &p.stream) })
	return p
}

// Append copies and queues one atomic append. It blocks only while the
// Client's buffer is full or the Client has never connected.
//
// If it returns nil, done is called exactly once with the outcome, as
// [Client.Append] would return it. Calls of done are serial and in order of
// submission. They delay the results of the Client, its clones and its handles, so done must
// not block or wait for any of those; it may append while the buffer has room.
//
// If it returns an error, which matches [ErrRefused], done is not called and
// the Pipeline accepts no further append.
func (p *Pipeline) Append(done func(Offset, error), records ...[]byte) error {
	return p.submit(wire.NoCondition(), producer.OffsetCallback(done), records)
}

// AppendWithCursor is like Append, but done receives the Cursor of the last record.
func (p *Pipeline) AppendWithCursor(done func(Cursor, error), records ...[]byte) error {
	return p.submit(wire.NoCondition(), p.newCursorCallback(done), records)
}

// AppendAt is like Append, with the condition of [Client.AppendAt].
func (p *Pipeline) AppendAt(expectedOffset Offset, done func(Offset, error), records ...[]byte) error {
	return p.submit(wire.RequireOffset(expectedOffset), producer.OffsetCallback(done), records)
}

// StartAfter gives the next append the condition of [Client.AppendAfter], and requires each later one to directly follow
// its predecessor. If last is invalid or belongs to another log, those appends are refused.
func (p *Pipeline) StartAfter(last Cursor) {
	p.client.mutex.Lock()
	defer p.client.unlock()
	p.next = wire.RequireLast(last)
	if !p.client.log.isBound() {
		p.start.Store(&last)
	} else if err := p.client.checkCursor(p.ctx, last); err != nil { // It does not block.
		p.client.session.Producer.CloseStream(&p.stream, err)
	}
}

// prepareAppend binds the Client, and ends the Pipeline if that fails or start belongs to another log.
func (p *Pipeline) prepareAppend() error {
	c, start := p.client, p.start.Load()
	if start == nil && c.log.isBound() {
		return nil
	}
	p.binding.RLock()
	defer p.binding.RUnlock()
	err := c.checkCursor(p.openContext, *cmp.Or(start, new(Cursor)))
	if err == nil {
		return nil
	}
	if p.openContext.Err() != nil && p.ctx.Err() == nil {
		err = ErrClosed
	}
	err = producer.Refuse(err)
	c.mutex.Lock()
	defer c.unlock()
	p.stream.Reject(err)
	return err
}

// StartAt is like StartAfter, with the condition of [Client.AppendAt].
func (p *Pipeline) StartAt(expectedOffset Offset) {
	p.client.mutex.Lock()
	defer p.client.mutex.Unlock()
	p.next = wire.RequireOffset(expectedOffset)
}

// takeCondition returns the condition of an append of recordCount records. The caller holds the Client's mutex.
func (p *Pipeline) takeCondition(own wire.Condition, recordCount int) wire.Condition {
	if p.next == wire.NoCondition() {
		return own
	}
	if own == wire.NoCondition() || own.ExpectedOffset == p.next.ExpectedOffset {
		own = p.next
	}
	p.next = wire.RequireOffset(own.ExpectedOffset + min(Offset(recordCount), wire.AnyOffset-own.ExpectedOffset))
	return own
}

func (p *Pipeline) newCursorCallback(done func(Cursor, error)) producer.OutcomeCallback {
	return func(outcome producer.Outcome) { done(p.client.getCursor(outcome), outcome.Err) }
}

// AppendPayload serves `epochlog append --atomic`, whose records may be too many for a slice. Applications have no use for it.
func (p *Pipeline) AppendPayload(done func(Cursor, error), payload record.Payload, recordCount int) error {
	if err := p.prepareAppend(); err != nil {
		return err
	}
	c := p.client
	c.mutex.Lock()
	defer c.unlock()
	err := c.checkOpen(p.ctx)
	if err == nil {
		err = c.session.Producer.SubmitPayload(&p.stream, p.takeCondition(wire.NoCondition(), recordCount), payload, p.newCursorCallback(done))
	}
	if err != nil {
		p.stream.Reject(err)
	} else {
		c.session.BeginDemand()
	}
	return err
}

func (p *Pipeline) submit(condition wire.Condition, done producer.Callback, records [][]byte) error {
	if err := p.prepareAppend(); err != nil {
		return err
	}
	c := p.client
	c.mutex.Lock()
	condition = p.takeCondition(condition, len(records))
	mustWait, err := c.submitAppend(p.ctx, &p.stream, condition, records, done)
	if mustWait {
		w, _ := waiterPool.Get().(*waiter)
		defer waiterPool.Put(w)
		c.session.Producer.Enqueue(&p.stream, condition, records, done, w.reportAdmission)
		c.unlock()
		if err = <-w.done; err == nil { // The end of p.ctx refuses the append too.
			return nil
		}
		c.mutex.Lock()
	}
	if err != nil {
		p.stream.Reject(err)
	}
	c.unlock()
	return err
}

// Flush blocks until every queued append has completed and its callback has
// returned. It returns the first failure of the Pipeline, if any.
func (p *Pipeline) Flush() error {
	c := p.client
	flushed := make(chan struct{})
	c.mutex.Lock()
	c.session.Producer.Flush(&p.stream, producer.OffsetCallback(func(Offset, error) { close(flushed) }))
	c.unlock()
	<-flushed
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return p.stream.GetFailure()
}

// Close flushes the Pipeline and releases it. To abandon the queued appends
// instead, end its context first.
func (p *Pipeline) Close() error {
	defer p.stopWatching()
	p.endOpen()
	p.binding.Lock()
	p.client.mutex.Lock()
	p.client.session.Producer.CloseStream(&p.stream, ErrClosed)
	p.client.unlock()
	p.binding.Unlock()
	return p.Flush()
}
