package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/wait"
)

// logSession is the load and the checker of one log. A new log of the same name has another.
type logSession struct {
	*faultState
	name        string
	id          ids.LogID
	options     Options
	checker     *history.Checker
	client      *client.Client
	admin       *admin.Client
	observer    *observer
	startOffset ids.Offset
	// handles are bound to the log, and share their connections with other logs. The last one stays idle.
	handles []*client.Client
	// intervalFactor spaces the probes, so that all named logs together make about as many as `default`.
	intervalFactor int
	// isDeleting is set before the first request to delete the log.
	isDeleting atomic.Bool

	consumers     []*consumerCheck
	sharedClients []*client.Client
	// largeRecordMutex is held for each append of a large record.
	largeRecordMutex sync.Mutex

	httpAppendCount, httpRetryCount, httpRecordCount atomic.Uint64

	stopWriters, cancelAppends, stopReaders context.CancelFunc
	writers, readers                        sync.WaitGroup
	// firstRetained is where the final read of the log began.
	firstRetained ids.Offset
	isStopped     bool
}

// startLog waits until the log of logAdmin is writable, and starts its load.
func (s *Session) startLog(ctx context.Context, logAdmin *admin.Client, options Options) (*logSession, error) {
	status, err := logAdmin.WaitUntilWritable(ctx)
	if err != nil {
		return nil, err
	}
	log := &logSession{
		faultState: s.faultState, name: logAdmin.GetLogName(), id: status.Configuration.Log, options: options, admin: logAdmin, intervalFactor: 1,
	}
	if log.id != ids.DefaultLog {
		log.intervalFactor = options.LogCount - 1
	}
	if err = log.connect(ctx, s.clients); err == nil {
		log.checker, err = history.NewChecker(history.Options{
			Directory: options.Directory, StartOffset: log.startOffset, Faults: &s.timeline,
			MaxPause: options.MaxPause, ExternalFaults: options.ExternalFaults, ExternalWriter: options.ExternalWriter,
		})
	}
	if err != nil {
		log.closeClients()
		return nil, err
	}
	log.observer = newObserver(logAdmin, log.checker, status.Configuration)
	log.startLoad(ctx)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.logs = append(s.logs, log)
	return log, nil
}

func (s *logSession) connect(ctx context.Context, roots []*client.Client) error {
	for _, root := range roots {
		handle := root.Log(s.name)
		s.handles = append(s.handles, handle)
		if id, err := handle.GetLogID(ctx); err != nil {
			return err
		} else if id != s.id {
			return fmt.Errorf("a new handle of %s is bound to log ID %d, expected %d", s.name, id, s.id)
		}
	}
	s.client = s.handles[0]
	for s.options.SharedWriters > 0 && len(s.sharedClients) < sharedClientCount {
		shared, err := s.newSharedClient()
		if err != nil {
			return err
		}
		s.sharedClients = append(s.sharedClients, shared)
	}
	bounds, err := s.client.GetBounds(ctx)
	if s.startOffset = bounds.SavedOffset; err != nil {
		return err
	}
	return s.createConsumers(ctx)
}

// newWriterClient gives a writer a connection of its own or, half of the time, a handle on those that the named logs share.
func (s *logSession) newWriterClient() *client.Client {
	if s.id == ids.DefaultLog || rand.N(2) == 0 {
		return s.client.Clone()
	}
	return s.handles[rand.N(len(s.handles))].Log(s.name)
}

func (s *logSession) startLoad(ctx context.Context) {
	writing, stopWriters := context.WithCancel(context.WithoutCancel(ctx))
	reading, stopReaders := context.WithCancel(context.WithoutCancel(ctx))
	calling, cancelAppends := extendContext(writing)
	s.stopWriters, s.cancelAppends, s.stopReaders = stopWriters, cancelAppends, stopReaders
	s.readers.Go(func() { s.observer.sampleRepeatedly(reading, s.faultState, s.scale(sampleInterval)-sampleInterval) })
	s.readers.Go(func() { s.querySavedOffsetRepeatedly(reading, s.client) })
	if !s.options.ExternalWriter {
		s.startReaders(reading)
		s.startConsumers(writing)
		s.startWriters(writing, calling, s.connectWriters(ctx))
		if s.options.SharedWriters > 0 {
			s.startSharedWriters(writing, calling)
		}
	}
}

func (s *logSession) scale(interval time.Duration) time.Duration {
	return interval * time.Duration(s.intervalFactor)
}

func (s *logSession) isExplainedByDeletion(err error) bool {
	return s.isDeleting.Load() && errors.Is(err, client.ErrLogDeleted)
}

func (s *logSession) waitForProgress(ctx context.Context) error {
	return s.waitForRecords(ctx, s.options.Connections)
}

func (s *logSession) waitForRecords(ctx context.Context, recordCount int) error {
	for target := s.checker.GetFloor() + ids.Offset(recordCount); s.checker.GetFloor() < target; {
		if wait.Sleep(ctx, retryDelay) != nil {
			return fmt.Errorf("the saved offset is %d, expected %d: %w", s.checker.GetFloor(), target, ctx.Err())
		}
	}
	return nil
}

// stopLoad lets the appends end, waits up to timeout for the log to recover, and reads every replica and the history.
func (s *logSession) stopLoad(ctx context.Context, timeout time.Duration) error {
	s.stopWriters()
	recovering, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, recoveryErr := devcluster.WaitForStatus(recovering, s.admin, devcluster.FindHealthProblem)
	s.writers.Wait()
	firstRetained := s.checker.GetFloor()
	if recoveryErr == nil {
		recoveryErr = s.finishConsumers(recovering)
	}
	if recoveryErr == nil {
		firstRetained, recoveryErr = s.checkFinalState(ctx)
	}
	s.abortLoad()
	s.firstRetained = firstRetained
	if ctx.Err() == nil {
		s.checker.RecordCheck(history.PromiseRightAnswers, describeFailure("the cluster did not recover", recoveryErr))
	}
	return s.observer.fetchHistory(ctx)
}

// abortLoad ends every call at once, and requires no record to be read back.
func (s *logSession) abortLoad() {
	s.stopWriters()
	s.cancelAppends()
	s.stopReaders()
	s.writers.Wait()
	s.readers.Wait()
	s.closeClients()
	s.firstRetained, s.isStopped = s.checker.GetFloor(), true
}

func (s *logSession) closeClients() {
	for _, opened := range append(s.handles, s.sharedClients...) {
		opened.Close()
	}
}

func (s *logSession) finish() (*history.Report, error) {
	report, err := s.checker.Finish(s.firstRetained)
	report.HTTPAppends, report.HTTPRetries = s.httpAppendCount.Load(), s.httpRetryCount.Load()
	report.HTTPRecordsRead = s.httpRecordCount.Load()
	return report, err
}
