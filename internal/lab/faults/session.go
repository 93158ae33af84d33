// Package faults is the fault harness for real processes. A Session offers a
// mixed load to a cluster and has package history check everything it observes.
// RunSchedule injects seeded faults meanwhile; without it, they may come from
// anywhere.
package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// recoveryTimeout is how long a cluster without faults may take to be healthy.
	recoveryTimeout = 2 * time.Minute
	// PromisedMaxPause is the longest wait that an async change may cause.
	PromisedMaxPause = 200 * time.Millisecond

	maxSharedWriters = 100_000
	maxRecordBytes   = 16 << 20
)

// Options describes a Session.
type Options struct {
	ContextPath string
	// Directory takes the checker's temporary files. Empty means $TMPDIR.
	Directory string
	// Rate is in records per second, over all Connections.
	Rate, Connections, RecordBytes int
	// MaxRecordBytes, if positive, replaces RecordBytes by a mix of sizes from 0
	// up to it. Those over 32 KiB come from one more writer, and need SharedWriters.
	MaxRecordBytes int
	// SharedWriters is the number of further goroutines that share two clients with
	// small buffers, to append, pipeline, query the bounds and read.
	SharedWriters int
	// MaxPause defaults to PromisedMaxPause.
	MaxPause time.Duration
	// ExternalFaults must be set unless every fault goes through an Injector.
	ExternalFaults bool
	// ExternalWriter means that another program writes the log. The session then
	// appends and reads no record, and checks saved offsets, samples and epochs.
	ExternalWriter bool
}

// Validate returns an error that names the first invalid option.
func (o Options) Validate() error {
	switch {
	case o.ExternalWriter: // The load options are unused.
	case o.Rate < 1 || o.Connections < 1:
		return fmt.Errorf("rate (%d) and connections (%d) must be positive", o.Rate, o.Connections)
	case o.RecordBytes < history.MinRecordBytes || o.RecordBytes > 1<<20:
		return fmt.Errorf("record size is %d, expected %d bytes to 1 MiB", o.RecordBytes, history.MinRecordBytes)
	case o.SharedWriters < 0 || o.SharedWriters > maxSharedWriters:
		return fmt.Errorf("the number of shared writers is %d, expected 0 to %d", o.SharedWriters, maxSharedWriters)
	case o.MaxRecordBytes < 0 || o.MaxRecordBytes > maxRecordBytes:
		return fmt.Errorf("the maximum record size is %d, expected 0 to %d bytes", o.MaxRecordBytes, maxRecordBytes)
	}
	return nil
}

// Session is one checked run. It must be the cluster's only writer, unless
// Options.ExternalWriter is set.
type Session struct {
	options     Options
	checker     *history.Checker
	client      *client.Client
	admin       *admin.Client
	observer    *observer
	startOffset ids.Offset
	// isFaultActive lets some writers use timeouts that are short enough to
	// produce refused and unknown outcomes.
	isFaultActive atomic.Bool

	sharedClients     []*client.Client
	cancelSharedCalls context.CancelFunc
	// largeRecordMutex is held for each append of a large record.
	largeRecordMutex sync.Mutex

	httpAppendCount, httpRetryCount, httpRecordCount atomic.Uint64

	stopWriters, stopReaders context.CancelFunc
	writers, readers         sync.WaitGroup
}

// StartSession waits for a writable cluster and starts the load, which runs
// until Finish.
func StartSession(ctx context.Context, options Options) (*Session, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.MaxPause = cmp.Or(options.MaxPause, PromisedMaxPause)
	s := &Session{options: options}
	configuration, err := s.connect(ctx)
	if err == nil {
		s.checker, err = history.NewChecker(history.Options{
			Directory: options.Directory, StartOffset: s.startOffset,
			MaxPause: options.MaxPause, ExternalFaults: options.ExternalFaults, ExternalWriter: options.ExternalWriter,
		})
	}
	if err != nil {
		s.closeClients()
		return nil, err
	}
	s.isFaultActive.Store(options.ExternalFaults)
	s.observer = newObserver(s.admin, s.checker, configuration)
	writing, stopWriters := context.WithCancel(context.WithoutCancel(ctx))
	reading, stopReaders := context.WithCancel(context.WithoutCancel(ctx))
	s.stopWriters, s.stopReaders = stopWriters, stopReaders
	s.readers.Go(func() { s.observer.sampleRepeatedly(reading) })
	s.readers.Go(func() { s.querySavedOffsetRepeatedly(reading, s.client) })
	if !options.ExternalWriter {
		s.startReaders(reading)
		s.startWriters(writing, s.connectWriters(ctx))
		if options.SharedWriters > 0 {
			s.startSharedWriters(writing)
		}
	}
	return s, nil
}

func (s *Session) connect(ctx context.Context) (*topology.View, error) {
	var err error
	if s.admin, err = admin.OpenClient(s.options.ContextPath); err != nil {
		return nil, err
	}
	clientOptions, err := client.LoadOptions(s.options.ContextPath)
	if err != nil {
		return nil, err
	}
	if s.client, err = client.New(clientOptions); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	status, err := s.admin.WaitUntilWritable(ctx)
	if err != nil {
		return nil, err
	}
	for s.options.SharedWriters > 0 && len(s.sharedClients) < sharedClientCount {
		shared, err := s.newSharedClient()
		if err != nil {
			return nil, err
		}
		s.sharedClients = append(s.sharedClients, shared)
	}
	bounds, err := s.client.GetBounds(ctx)
	s.startOffset = bounds.SavedOffset
	return status.Configuration, err
}

func (s *Session) closeClients() {
	if s.cancelSharedCalls != nil {
		s.cancelSharedCalls()
	}
	for _, shared := range s.sharedClients {
		shared.Close()
	}
	if s.client != nil {
		s.client.Close()
	}
	if s.admin != nil {
		s.admin.Close()
	}
}

// DescribeProgress returns a line about the run so far.
func (s *Session) DescribeProgress() string {
	configuration := s.admin.LearnConfiguration(nil)
	return fmt.Sprintf("epoch %d, commit set %v, saved offset %d, all promises kept: %t",
		configuration.Epoch, configuration.ListCommitSetNames(), s.checker.GetFloor(), s.checker.IsPassing())
}

// WaitForProgress waits until recordCount more records are saved.
func (s *Session) WaitForProgress(ctx context.Context, recordCount int) error {
	for target := s.checker.GetFloor() + ids.Offset(recordCount); s.checker.GetFloor() < target; {
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("the saved offset is %d, expected %d: %w", s.checker.GetFloor(), target, ctx.Err())
		}
	}
	return nil
}

// Finish stops the load, waits for the cluster to recover, reads every node's
// log, and returns the verdicts. An error means that the run was not checked to
// its end; the report is returned too.
func (s *Session) Finish(ctx context.Context) (*history.Report, error) {
	defer s.closeClients()
	s.stopWriters()
	// After a violation, the cluster may never recover.
	timeout := recoveryTimeout
	if !s.checker.IsPassing() {
		timeout /= 8
	}
	recovering, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, recoveryErr := devcluster.WaitForStatus(recovering, s.admin, devcluster.FindHealthProblem)
	s.writers.Wait()
	firstRetained := s.checker.GetFloor()
	if recoveryErr == nil {
		firstRetained, recoveryErr = s.checkFinalState(ctx)
	}
	s.stopReaders()
	s.readers.Wait()
	if ctx.Err() == nil {
		s.checker.RecordCheck(history.PromiseRightAnswers, describeFailure("the cluster did not recover", recoveryErr))
	}
	historyErr := s.observer.replayHistory(ctx)
	report, err := s.checker.Finish(firstRetained)
	report.HTTPAppends, report.HTTPRetries, report.HTTPRecordsRead = s.httpAppendCount.Load(), s.httpRetryCount.Load(), s.httpRecordCount.Load()
	return report, errors.Join(ctx.Err(), historyErr, err)
}

func describeFailure(description string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", description, err)
}
