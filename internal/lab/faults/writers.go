package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// Of every writerCycle connections, one pipelines, one appends atomically,
	// one gives up early and two use HTTP. The others append single records.
	writerCycle      = 8
	atomicSize       = 3
	pipelineDepth    = 4
	minAppendTimeout = 50 * time.Millisecond
	maxAppendTimeout = 2 * time.Second

	// The writers pause for idleDuration in each second. Otherwise the log would
	// never stand still for long enough for a conditional append to succeed.
	idleDuration        = 40 * time.Millisecond
	conditionalInterval = 10 * time.Millisecond

	connectConcurrency = 32
)

// writer is one connection. Its calls outlive the context that paces it, so
// that stopping the load leaves no outcome open.
type writer struct {
	log     *logSession
	client  *client.Client
	records [][]byte
}

// connection is a writer of either interface, with the call that it repeats.
type connection struct {
	connect func(context.Context) error
	close   func()
	step    func(context.Context)
	// recordCount is what one step appends. It is 0 for conditional appends,
	// which do not count toward the rate.
	recordCount int
}

func (s *logSession) listConnections() []connection {
	connections := []connection{
		s.newConnection(0, (*writer).appendConditionally),
		s.newConnection(0, (*writer).appendConditionally),
		s.newHTTPConnection(0, (*httpWriter).appendConditionally),
	}
	for index := range s.options.Connections {
		var next connection
		switch index % writerCycle {
		case 1:
			next = s.newConnection(pipelineDepth, (*writer).appendPipelined)
		case 2:
			next = s.newConnection(atomicSize, func(w *writer, ctx context.Context) { w.appendRecords(ctx, atomicSize) })
		case 3:
			next = s.newConnection(1, (*writer).appendWithShortTimeout)
		case 4:
			next = s.newHTTPConnection(1, (*httpWriter).appendPlain)
		case 5:
			next = s.newHTTPConnection(atomicSize, (*httpWriter).appendIdempotently)
		default:
			next = s.newConnection(1, func(w *writer, ctx context.Context) { w.appendRecords(ctx, 1) })
		}
		connections = append(connections, next)
	}
	return connections
}

func (s *logSession) newConnection(recordCount int, step func(*writer, context.Context)) connection {
	w := &writer{log: s, client: s.newWriterClient(), records: s.newRecords()}
	return connection{w.client.Connect, w.client.Close, func(ctx context.Context) { step(w, ctx); s.varyRecords(w.records) }, recordCount}
}

func (s *logSession) newHTTPConnection(recordCount int, step func(*httpWriter, context.Context)) connection {
	w := s.newHTTPWriter()
	return connection{w.connect, w.close, func(ctx context.Context) { step(w, ctx); s.varyRecords(w.records) }, recordCount}
}

// connectWriters opens every connection before the load starts, so that no
// append's wait includes the first handshakes.
func (s *logSession) connectWriters(ctx context.Context) []connection {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	connections := s.listConnections()
	var connecting errgroup.Group
	connecting.SetLimit(connectConcurrency)
	for _, c := range connections {
		connecting.Go(func() error { return c.connect(ctx) })
	}
	_ = connecting.Wait() // A writer that has not connected does so at its first append.
	return connections
}

func (s *logSession) startWriters(ctx, calling context.Context, connections []connection) {
	activeShare := 1 - idleDuration.Seconds()
	interval := time.Duration(activeShare * float64(time.Second) * float64(s.options.Connections) / float64(s.options.Rate))
	for _, c := range connections {
		s.writers.Go(func() {
			defer c.close()
			if c.recordCount > 0 {
				repeatPaced(ctx, interval*time.Duration(c.recordCount), func() { c.step(calling) })
				return
			}
			for wait.Sleep(ctx, s.scale(conditionalInterval)) == nil {
				c.step(calling)
			}
		})
	}
}

func (s *logSession) newRecords() (records [][]byte) {
	for range atomicSize {
		byteCount := s.options.RecordBytes
		if s.options.MaxRecordBytes > 0 {
			byteCount = pickSize(0, min(maxSmallBytes, s.getRecordLimit()))
		}
		records = append(records, newRecord(byteCount))
	}
	return records
}

// varyRecords replaces records if the load mixes sizes.
func (s *logSession) varyRecords(records [][]byte) {
	if s.options.MaxRecordBytes > 0 {
		copy(records, s.newRecords())
	}
}

func isTooLarge(err error) bool {
	return errors.Is(err, client.ErrTooLarge) && errors.Is(err, client.ErrRefused)
}

// extendContext returns a context that ends some time after ctx does.
func extendContext(ctx context.Context) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(recoveryTimeout/8, cancel) })
	return extended, cancel
}

// repeatPaced calls step once in each interval, outside the idle periods. It
// does not make up for the calls that a stall displaced.
func repeatPaced(ctx context.Context, interval time.Duration, step func()) {
	for due := time.Now().Add(rand.N(interval + 1)); wait.Sleep(ctx, time.Until(due)) == nil; {
		if time.Duration(time.Now().Nanosecond()) >= idleDuration {
			step()
		}
		if due = due.Add(interval); time.Since(due) > time.Second {
			due = time.Now().Add(rand.N(interval + 1))
		}
	}
}

func (w *writer) appendRecords(ctx context.Context, recordCount int) {
	call := w.log.checker.BeginAppend(w.records[:recordCount]...)
	offset, err := w.client.Append(ctx, w.records[:recordCount]...)
	w.recordOutcome(ctx, call, offset, err)
}

// shortenTimeout has no effect while the cluster has no fault.
func (s *logSession) shortenTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	if !s.isFaultActive.Load() {
		return ctx, func() {}
	}
	return context.WithTimeout(ctx, minAppendTimeout+rand.N(maxAppendTimeout))
}

func (w *writer) appendWithShortTimeout(ctx context.Context) {
	ctx, cancel := w.log.shortenTimeout(ctx)
	defer cancel()
	w.appendRecords(ctx, 1)
}

func (w *writer) appendConditionally(ctx context.Context) {
	call := w.log.checker.BeginAppend(w.records[0])
	call.ExpectedOffset = new(call.GetFloor())
	offset, err := w.client.AppendAt(ctx, *call.ExpectedOffset, w.records[0])
	w.recordOutcome(ctx, call, offset, err)
}

func (w *writer) appendPipelined(ctx context.Context) {
	if rand.N(2) == 0 {
		var cancel context.CancelFunc
		ctx, cancel = w.log.shortenTimeout(ctx)
		defer cancel()
	}
	pipeline := w.client.NewPipeline(ctx)
	var calls []history.AppendCall
	var nextOffset client.Offset
	for range pipelineDepth {
		call := w.log.checker.BeginAppend(w.records[0])
		calls = append(calls, call)
		recordResult := func(offset client.Offset, err error) {
			w.recordOutcome(ctx, call, offset, err)
			if err == nil && offset < nextOffset {
				w.log.checker.RecordCheck(history.PromiseRightAnswers,
					fmt.Errorf("a pipelined append received offset %d, before its predecessor at %d", offset, nextOffset-1))
			}
			nextOffset = offset + 1
		}
		if err := pipeline.Append(recordResult, w.records[0]); err != nil {
			w.recordOutcome(ctx, call, 0, err)
		}
	}
	if pipeline.Close() != nil {
		w.log.checker.RecordFailedPipeline(calls)
	}
}

func (w *writer) recordOutcome(ctx context.Context, call history.AppendCall, offset client.Offset, err error) {
	checker := w.log.checker
	if err == nil {
		checker.RecordSaved(call, offset)
		return
	}
	if conflict, found := errors.AsType[*client.ConflictError](err); found && errors.Is(err, client.ErrRefused) {
		checker.RecordConflict(call, conflict.EndOffset)
		return
	}
	if errors.Is(err, client.ErrRefused) {
		checker.RecordRefused(call)
	} else {
		checker.RecordUnknown(call)
	}
	if ctx.Err() == nil && !w.log.isExplainedByDeletion(err) {
		checker.RecordCheck(history.PromiseRightAnswers, fmt.Errorf("an append failed before its context ended: %w", err))
	}
}
