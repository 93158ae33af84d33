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
	"slices"
	"sync"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
)

const (
	// recoveryTimeout is how long a cluster without faults may take to be healthy.
	recoveryTimeout = 2 * time.Minute
	// PromisedMaxPause is the longest wait that an async change may cause.
	PromisedMaxPause = 200 * time.Millisecond

	maxSharedWriters = 100_000
	maxRecordBytes   = 16 << 20
	maxConsumerCount = 100
	maxLogCount      = 200
)

// Options describes a Session.
type Options struct {
	ContextPath string
	// Directory takes the checker's temporary files. Empty means $TMPDIR.
	Directory string
	// LogCount includes `default`, and defaults to 1. The others are created as faults-1, faults-2 and so on,
	// and together get about as much load again as `default`.
	LogCount int
	// Rate is in records per second, over all Connections.
	Rate, Connections, RecordBytes int
	// MaxRecordBytes, if positive, replaces RecordBytes by a mix of sizes from 0
	// up to it. Those over 32 KiB come from one more writer, and need SharedWriters.
	MaxRecordBytes int
	// SharedWriters is the number of further goroutines that share two clients with
	// small buffers, to append, pipeline, query the bounds and read.
	SharedWriters int
	// FencesWriters adds the log faults-fenced, which several writers keep taking over from each other.
	FencesWriters bool
	// ConsumerCount is the number of named consumers of each log. Each pauses, resumes on any node, and commits.
	ConsumerCount int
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
	case o.LogCount < 0 || o.LogCount > maxLogCount:
		return fmt.Errorf("the number of logs is %d, expected 1 to %d", o.LogCount, maxLogCount)
	case o.ConsumerCount < 0 || o.ConsumerCount > maxConsumerCount || o.ConsumerCount > 0 && o.ExternalWriter:
		return fmt.Errorf("the number of consumers is %d, expected 0 to %d, and 0 with an external writer", o.ConsumerCount, maxConsumerCount)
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

// Session is one checked run. It must be the only writer of its logs, unless Options.ExternalWriter is set.
type Session struct {
	*faultState
	options Options
	admin   *admin.Client
	// clients have the connections that the handles of the named logs share.
	clients    []*client.Client
	defaultLog *logSession
	// fences is nil without Options.FencesWriters.
	fences *fenceLoad

	mutex sync.Mutex
	// logs starts with defaultLog, and keeps the deleted ones.
	logs []*logSession
}

// StartSession waits for a writable cluster and starts the load, which runs until Finish.
func StartSession(ctx context.Context, options Options) (*Session, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	options.MaxPause, options.LogCount = cmp.Or(options.MaxPause, PromisedMaxPause), max(options.LogCount, 1)
	s := &Session{faultState: newFaultState(), options: options}
	s.isFaultActive.Store(options.ExternalFaults)
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	if err := s.startLogs(ctx); err != nil {
		for _, log := range s.logs {
			log.abortLoad()
			_, _ = log.finish() // It releases the checker.
		}
		s.closeClients()
		return nil, err
	}
	return s, nil
}

func (s *Session) startLogs(ctx context.Context) (err error) {
	if s.admin, err = admin.OpenClient(s.options.ContextPath); err != nil {
		return err
	}
	clientOptions, err := client.LoadOptions(s.options.ContextPath)
	if err != nil {
		return err
	}
	for range sharedClientCount {
		root, err := client.New(clientOptions)
		if err != nil {
			return err
		}
		s.clients = append(s.clients, root)
	}
	s.defaultLog, err = s.startLog(ctx, s.admin, s.options)
	for number := 1; number < s.options.LogCount && err == nil; number++ {
		err = s.createLog(ctx, fmt.Sprint("faults-", number))
	}
	if err == nil && s.options.FencesWriters {
		err = s.startFenceLoad(ctx)
	}
	return err
}

func (s *Session) closeClients() {
	for _, root := range s.clients {
		root.Close()
	}
	if s.admin != nil {
		s.admin.Close()
	}
}

func (s *Session) filterLogs(isSelected func(*logSession) bool) []*logSession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(s.logs), func(log *logSession) bool { return !isSelected(log) })
}

// listLogs leaves out those whose deletion has begun.
func (s *Session) listLogs() []*logSession {
	return s.filterLogs(func(log *logSession) bool { return !log.isDeleting.Load() })
}

func (s *Session) listNamedLogs() []*logSession { return s.listLogs()[1:] }

func (s *Session) isPassing() bool {
	return len(s.filterLogs(func(log *logSession) bool { return !log.checker.IsPassing() })) == 0
}

// runForEachLog makes the calls concurrently.
func runForEachLog(logs []*logSession, run func(*logSession) error) error {
	failures := make([]error, len(logs))
	var calls sync.WaitGroup
	for index, log := range logs {
		calls.Go(func() { failures[index] = describeFailure("log "+log.name, run(log)) })
	}
	calls.Wait()
	return errors.Join(failures...)
}

// DescribeProgress returns a line about the run so far.
func (s *Session) DescribeProgress() string {
	configuration := s.admin.LearnConfiguration(nil)
	return fmt.Sprintf("epoch %d, commit set %v, saved offset %d, all promises kept: %t",
		configuration.Epoch, configuration.ListCommitSetNames(), s.defaultLog.checker.GetFloor(), s.isPassing())
}

// WaitForProgress waits until recordCount more records are saved in each log.
func (s *Session) WaitForProgress(ctx context.Context, recordCount int) error {
	return runForEachLog(s.listLogs(), func(log *logSession) error { return log.waitForRecords(ctx, recordCount) })
}

// Finish stops the load, waits for the cluster to recover, reads every replica,
// and returns the verdicts. An error means that the run was not checked to
// its end; the report is returned too.
func (s *Session) Finish(ctx context.Context) (*history.Report, error) {
	defer s.closeClients()
	// After a violation, the cluster may never recover.
	timeout := recoveryTimeout
	if !s.isPassing() {
		timeout /= 8
	}
	err := errors.Join(s.stopDeletedLogs(ctx), runForEachLog(s.listLogs(), func(log *logSession) error { return log.stopLoad(ctx, timeout) }))
	err = errors.Join(err, s.fences.finish(ctx, timeout))
	// It comes last, so that it has every version of the cluster's record that another log has used.
	err = errors.Join(ctx.Err(), err, s.defaultLog.observer.fetchHistory(ctx))
	versions := s.defaultLog.observer.replayHistory(nil)
	report, checkerErr := s.defaultLog.finish()
	for _, log := range s.logs[1:] {
		log.observer.replayHistory(versions)
		logReport, logErr := log.finish()
		report.AddLog(log.name, logReport)
		checkerErr = errors.Join(checkerErr, logErr)
	}
	return report, errors.Join(err, checkerErr)
}

func describeFailure(description string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", description, err)
}
