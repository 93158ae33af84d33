package client

import (
	"context"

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
}

// NewPipeline returns a Pipeline whose appends are retried until ctx ends, as
// in [Client.Append]. The caller must close it.
func (c *Client) NewPipeline(ctx context.Context) *Pipeline {
	p := &Pipeline{client: c, ctx: ctx, stream: producer.Stream{Ordered: true}}
	p.stopWatching = context.AfterFunc(ctx, func() { c.cancelStream(ctx, &p.stream) })
	return p
}

// Append copies and queues one atomic append. It blocks only while the
// Client's buffer is full or the Client has never connected.
//
// If it returns nil, done is called exactly once with the outcome, as
// [Client.Append] would return it. Calls of done are serial and in order of
// submission. They delay the results of the Client and its clones, so done must
// not block or wait for any of those; it may append while the buffer has room.
//
// If it returns an error, which matches [ErrRefused], done is not called and
// the Pipeline accepts no further append.
func (p *Pipeline) Append(done func(Offset, error), records ...[]byte) error {
	return p.submit(wire.AnyOffset, done, records)
}

// AppendAt is like Append, with the condition of [Client.AppendAt].
func (p *Pipeline) AppendAt(expectedOffset Offset, done func(Offset, error), records ...[]byte) error {
	return p.submit(makeConditional(expectedOffset), done, records)
}

// AppendPayload serves `epochlog append --atomic`, whose records may be too many for a slice.
// A nil expectedOffset sets no condition. Applications have no use for it.
func (p *Pipeline) AppendPayload(expectedOffset *Offset, done func(Offset, error), payload record.Payload) error {
	c, condition := p.client, wire.AnyOffset
	if expectedOffset != nil {
		condition = makeConditional(*expectedOffset)
	}
	c.mutex.Lock()
	defer c.unlock()
	err := c.checkOpen(p.ctx)
	if err == nil {
		err = c.session.Producer.SubmitPayload(&p.stream, condition, payload, done)
	}
	if err != nil {
		p.stream.Reject(err)
	} else {
		c.session.BeginDemand()
	}
	return err
}

func (p *Pipeline) submit(expectedOffset Offset, done producer.Callback, records [][]byte) error {
	c := p.client
	c.mutex.Lock()
	mustWait, err := c.submitAppend(p.ctx, &p.stream, expectedOffset, records, done)
	if mustWait {
		w, _ := waiterPool.Get().(*waiter)
		defer waiterPool.Put(w)
		c.session.Producer.Enqueue(&p.stream, expectedOffset, records, done, w.reportAdmission)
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
	c.session.Producer.Flush(&p.stream, func(Offset, error) { close(flushed) })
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
	p.client.mutex.Lock()
	p.client.session.Producer.CloseStream(&p.stream, ErrClosed)
	p.client.unlock()
	return p.Flush()
}
