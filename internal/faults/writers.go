package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/history"
)

const (
	// Of every writerCycle connections, one pipelines, one appends atomically
	// and one gives up early. The others append single records.
	writerCycle      = 8
	atomicSize       = 3
	pipelineDepth    = 4
	minAppendTimeout = 50 * time.Millisecond
	maxAppendTimeout = 2 * time.Second

	// The writers rest for quietDuration in each second. Otherwise the log would
	// never stand still for long enough for a conditional append to succeed.
	quietDuration          = 40 * time.Millisecond
	conditionalWriterCount = 2
	conditionalInterval    = 10 * time.Millisecond

	connectConcurrency = 32
)

// writer is one connection. Its calls outlive the context that paces it, so
// that stopping the load leaves no outcome open.
type writer struct {
	session *Session
	client  *client.Client
	records [][]byte
}

// connectWriters opens every connection before the load starts, so that no
// append's wait includes the first handshakes.
func (s *Session) connectWriters(ctx context.Context) []*writer {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	writers := make([]*writer, s.options.Connections+conditionalWriterCount)
	var connecting errgroup.Group
	connecting.SetLimit(connectConcurrency)
	for index := range writers {
		writers[index] = s.newWriter()
		connecting.Go(func() error { return writers[index].client.Connect(ctx) })
	}
	_ = connecting.Wait() // A writer that has not connected does so at its first append.
	return writers
}

func (s *Session) startWriters(ctx context.Context, writers []*writer) {
	activeShare := 1 - quietDuration.Seconds()
	interval := time.Duration(activeShare * float64(time.Second) * float64(s.options.Connections) / float64(s.options.Rate))
	for index, w := range writers[conditionalWriterCount:] {
		s.writers.Go(func() {
			defer w.client.Close()
			switch index % writerCycle {
			case 1:
				repeatPaced(ctx, interval*pipelineDepth, w.appendPipelined)
			case 2:
				repeatPaced(ctx, interval*atomicSize, func(ctx context.Context) { w.appendRecords(ctx, atomicSize) })
			case 3:
				repeatPaced(ctx, interval, w.appendWithShortTimeout)
			default:
				repeatPaced(ctx, interval, func(ctx context.Context) { w.appendRecords(ctx, 1) })
			}
		})
	}
	for _, w := range writers[:conditionalWriterCount] {
		s.writers.Go(func() {
			defer w.client.Close()
			calling, cancel := extendContext(ctx)
			defer cancel()
			for sleepFor(ctx, conditionalInterval) {
				w.appendConditionally(calling)
			}
		})
	}
}

func (s *Session) newWriter() *writer {
	w := &writer{session: s, client: s.client.Clone()}
	for range atomicSize {
		data := make([]byte, s.options.RecordBytes)
		for index := range data {
			data[index] = byte(rand.Uint32())
		}
		w.records = append(w.records, data)
	}
	return w
}

// extendContext returns a context that ends some time after ctx does.
func extendContext(ctx context.Context) (context.Context, context.CancelFunc) {
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() { time.AfterFunc(recoveryTimeout/8, cancel) })
	return extended, cancel
}

// repeatPaced calls step once in each interval, outside the quiet periods. It
// does not make up for the calls that a stall displaced.
func repeatPaced(ctx context.Context, interval time.Duration, step func(context.Context)) {
	calling, cancel := extendContext(ctx)
	defer cancel()
	for due := time.Now().Add(rand.N(interval + 1)); sleepFor(ctx, time.Until(due)); {
		if time.Duration(time.Now().Nanosecond()) >= quietDuration {
			step(calling)
		}
		if due = due.Add(interval); time.Since(due) > time.Second {
			due = time.Now().Add(rand.N(interval + 1))
		}
	}
}

func (w *writer) appendRecords(ctx context.Context, recordCount int) {
	call := w.session.checker.BeginAppend(w.records[:recordCount]...)
	offset, err := w.client.Append(ctx, w.records[:recordCount]...)
	w.recordOutcome(ctx, call, offset, err)
}

func (w *writer) appendWithShortTimeout(ctx context.Context) {
	if w.session.isDisturbed.Load() {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, minAppendTimeout+rand.N(maxAppendTimeout))
		defer cancel()
	}
	w.appendRecords(ctx, 1)
}

func (w *writer) appendConditionally(ctx context.Context) {
	call := w.session.checker.BeginAppend(w.records[0])
	call.ExpectedOffset = new(call.GetFloor())
	offset, err := w.client.AppendAt(ctx, *call.ExpectedOffset, w.records[0])
	w.recordOutcome(ctx, call, offset, err)
}

func (w *writer) appendPipelined(ctx context.Context) {
	pipeline := w.client.NewPipeline(ctx)
	var nextOffset client.Offset
	for range pipelineDepth {
		call := w.session.checker.BeginAppend(w.records[0])
		recordResult := func(offset client.Offset, err error) {
			w.recordOutcome(ctx, call, offset, err)
			if err == nil && offset < nextOffset {
				w.session.checker.RecordCheck(history.PromiseRightAnswers,
					fmt.Errorf("a pipelined append got offset %d, before its predecessor at %d", offset, nextOffset-1))
			}
			nextOffset = offset + 1
		}
		if err := pipeline.Append(recordResult, w.records[0]); err != nil {
			w.recordOutcome(ctx, call, 0, err)
		}
	}
	_ = pipeline.Close() // Each append has recorded its own outcome.
}

func (w *writer) recordOutcome(ctx context.Context, call history.AppendCall, offset client.Offset, err error) {
	checker := w.session.checker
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
	if ctx.Err() == nil {
		checker.RecordCheck(history.PromiseRightAnswers, fmt.Errorf("an append failed before its context ended: %w", err))
	}
}
