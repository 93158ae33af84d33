// Package bench offers load to a log, measures latency and throughput, and
// checks every record by reading it back. RunTail measures readers. Run drives epochlog through
// LogTarget, and any other system through the Target interface.
package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// connectConcurrency keeps the handshakes of many connections from timing out.
const connectConcurrency = 32

// run is the state of one call of Run.
type run struct {
	options     Options
	workload    *workload
	connections []connection
	// largeCollector has the outcomes of Options.LargeWriters, and collector the rest.
	collector, largeCollector *collector
	start                     time.Time
	// isStopping is true once no further append may start.
	isStopping atomic.Bool
	// outstanding counts the appends of an open loop, or the slots of a closed
	// one, that have not ended.
	outstanding      sync.WaitGroup
	outstandingBytes atomic.Int64
}

type connection struct {
	writer Writer
	// serialCount is the number of records offered.
	serialCount atomic.Uint64
}

// Run offers load for Options.Duration or until ctx ends, waits for the
// outstanding appends, and verifies the records if target is a Source.
//
// Failed appends and mismatches are counted in the Report. An error means that
// the run was aborted or not verified; if load was offered, the Report is
// returned too.
func Run(ctx context.Context, options Options, target Target) (*Report, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options = options.withDefaults()
	r := &run{options: options, workload: newWorkload(options), connections: make([]connection, options.Connections+options.LargeWriters)}
	// The end of ctx stops the load, but lets the appends in flight complete.
	lifetime, abort := context.WithCancelCause(context.WithoutCancel(ctx))
	defer abort(nil)
	defer r.closeWriters()

	stopAborting := context.AfterFunc(ctx, func() { abort(context.Cause(ctx)) })
	if err := r.connect(lifetime, abort, target); err != nil {
		return nil, err
	}
	var check *verifier
	if sources := listSources(target, options.getLogCount()); len(sources) > 0 && !options.SkipVerification {
		var err error
		if check, err = startVerifier(lifetime, r, sources); err != nil {
			return nil, err
		}
		defer check.stop()
	}
	stopAborting()

	report := r.offerLoad(ctx, lifetime, abort)
	err := context.Cause(lifetime)
	if err == nil && check != nil {
		report.Mismatched, err = check.finish(lifetime, r.collector.ledgers)
		report.Verified = err == nil
		if report.Large != nil {
			report.Large.Verified = report.Verified
		}
	}
	return report, err
}

func (r *run) connect(ctx context.Context, abort context.CancelCauseFunc, target Target) error {
	timeout := r.options.Timeout
	watchdog := time.AfterFunc(timeout, func() { abort(fmt.Errorf("no connection opened for %s", timeout)) })
	defer watchdog.Stop()
	var group errgroup.Group
	group.SetLimit(connectConcurrency)
	for index := 0; index < len(r.connections) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			writer, err := target.Connect(ctx, index)
			if err != nil {
				err = fmt.Errorf("open connection %d of %d: %w", index+1, len(r.connections), err)
				defer abort(err)
				return err
			}
			r.connections[index].writer = writer
			watchdog.Reset(timeout)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return context.Cause(ctx)
}

func (r *run) closeWriters() {
	for index := range r.connections {
		if writer := r.connections[index].writer; writer != nil {
			writer.Close()
		}
	}
}

// offerLoad returns when every append has completed.
func (r *run) offerLoad(ctx, lifetime context.Context, abort context.CancelCauseFunc) *Report {
	r.collector = newCollector(r.options)
	largeOptions := r.options
	largeOptions.Rate, largeOptions.BatchSize, largeOptions.OnInterval, largeOptions.ActiveLogs = 0, 1, nil, 0
	r.largeCollector = newCollector(largeOptions)
	r.largeCollector.ledgers = r.collector.ledgers
	if r.options.OnStart != nil {
		r.options.OnStart()
	}
	stop := func() { r.isStopping.Store(true) }
	defer context.AfterFunc(ctx, stop)()
	defer context.AfterFunc(lifetime, stop)()
	r.start = time.Now()
	completed := make(chan struct{})
	go func() {
		defer close(completed)
		// The first large records take a while to generate, and must not delay the others.
		r.outstanding.Go(func() {
			for index := r.options.Connections; index < len(r.connections); index++ {
				r.startSlot(index)
			}
		})
		if r.options.Rate > 0 {
			r.runOpenLoop()
		} else {
			r.runClosedLoop()
		}
		r.outstanding.Wait()
	}()

	ticker, countTicker := time.NewTicker(r.options.Interval), time.NewTicker(countInterval)
	defer ticker.Stop()
	defer countTicker.Stop()
	for lastProgress := time.Duration(0); ; {
		select {
		case <-completed:
			return r.buildReport()
		case <-countTicker.C:
			r.collector.countSamples()
			continue
		case <-ticker.C:
		}
		now := r.getElapsed()
		interval := r.collector.collect(now)
		if r.options.LargeWriters > 0 {
			interval.Saved += r.largeCollector.collect(now).Saved
		}
		// An open loop with a low rate has intervals without any append.
		isIdle := r.options.Rate > 0 && interval.Failed == 0 && r.outstandingBytes.Load() == 0 && (r.options.LargeWriters == 0 || !r.isOver(now))
		if interval.Saved > 0 || isIdle {
			lastProgress = now
		} else if now-lastProgress > r.options.Timeout {
			abort(errors.Join(fmt.Errorf("no append was saved for %s", r.options.Timeout), r.collector.firstErr))
		}
	}
}

func (r *run) buildReport() *Report {
	r.collector.collect(r.getElapsed())
	report := r.collector.buildReport(r.start)
	if r.options.LargeWriters > 0 {
		r.largeCollector.collect(r.getElapsed())
		report.Large = r.largeCollector.buildReport(r.start)
		report.Large.Timeline = nil
	}
	return report
}

func (r *run) getCollector(connection uint32) *collector {
	if r.options.isLargeWriter(connection) {
		return r.largeCollector
	}
	return r.collector
}

func (r *run) getElapsed() time.Duration { return time.Since(r.start) }

// isOver reports whether an append that is due at the given time must not start.
func (r *run) isOver(due time.Duration) bool {
	return r.isStopping.Load() || r.options.Duration > 0 && due >= r.options.Warmup+r.options.Duration
}
