package faults

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// minNamedLogRate lets each kind of writer append a few times a second.
const minNamedLogRate = 40

// retryUntilSuccess returns the last error if ctx ends first.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	err := attempt()
	for err != nil && wait.Sleep(ctx, retryDelay) == nil {
		if next := attempt(); next == nil || ctx.Err() == nil {
			err = next
		}
	}
	return err
}

// createLog repeats the request for as long as faults make it fail, and starts the log's load.
func (s *Session) createLog(ctx context.Context, name string) error {
	var created *admin.CreateLogsResponse
	err := retryUntilSuccess(ctx, func() (err error) {
		created, err = s.admin.CreateLogs(ctx, admin.CreateLogsRequest{Names: []string{name}})
		return err
	})
	if err == nil {
		options, namedCount := s.options, s.options.LogCount-1
		options.Rate, options.Connections = max(options.Rate/namedCount, minNamedLogRate), max(options.Connections/namedCount, writerCycle)
		options.SharedWriters, options.MaxRecordBytes = 0, min(options.MaxRecordBytes, maxSmallBytes)
		_, err = s.startLog(ctx, s.admin.ForLogID(name, created.Logs[0].ID), options)
	}
	return describeFailure("create log "+name, err)
}

// recreateLog deletes a log as `log delete` does, and creates another of its name. The load of the
// deleted one goes on until stopDeletedLogs, and must neither be acknowledged nor reach the new one.
func (s *Session) recreateLog(ctx context.Context, log *logSession) error {
	_ = log.observer.fetchHistory(ctx) // If no witness answers, the log's epochs go unchecked.
	if err := log.submitUntilSuccess(ctx, topology.Change{Kind: topology.KindDeleteLog}); err != nil {
		return describeFailure("delete log "+log.name, err)
	}
	log.checker.RecordDeletion()
	log.checker.RecordCheck(history.PromiseLogsIsolated, probeDeletedName(ctx, s.clients[0].Log(log.name)))
	return s.createLog(ctx, log.name)
}

// probeDeletedName returns an error if a new handle can use a name that no log has.
func probeDeletedName(ctx context.Context, handle *client.Client) error {
	defer handle.Close()
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	// An append of an unbound handle could outlive the call, and rightly reach the next log of that name.
	id, err := handle.GetLogID(ctx)
	if err != nil {
		return nil // That is the expected result.
	}
	reader := handle.NewReader(client.ReadOptions{Count: 1})
	defer reader.Close()
	if _, err := reader.Next(ctx); err == nil || errors.Is(err, io.EOF) {
		return fmt.Errorf("a new handle read log ID %d after its deletion had returned", id)
	}
	if offset, err := handle.Append(ctx, nil); err == nil {
		return fmt.Errorf("a new handle appended to log ID %d at offset %d after its deletion had returned", id, offset)
	}
	return nil
}

// stopDeletedLogs requires a healthy cluster, in which a handle that was idle during the deletion must learn of it.
func (s *Session) stopDeletedLogs(ctx context.Context) error {
	for _, log := range s.filterLogs(func(log *logSession) bool { return log.isDeleting.Load() && !log.isStopped }) {
		querying, cancel := context.WithTimeout(ctx, recoveryTimeout/4)
		_, err := log.handles[len(log.handles)-1].GetBounds(querying)
		cancel()
		var failure error
		if !errors.Is(err, client.ErrLogDeleted) && ctx.Err() == nil {
			failure = fmt.Errorf("an idle handle of the deleted log received %v, expected ErrLogDeleted", err) //nolint:errorlint // It may be nil.
		}
		log.checker.RecordCheck(history.PromiseLogsIsolated, failure)
		log.abortLoad()
	}
	return nil
}

func (s *logSession) submitUntilSuccess(ctx context.Context, change topology.Change) error {
	return retryUntilSuccess(ctx, func() error {
		_, err := s.admin.Submit(ctx, change)
		return err
	})
}

// waitForNamedLogs waits until each has its placement, and is healthy.
func (s *Session) waitForNamedLogs(ctx context.Context) error {
	logs := s.listNamedLogs()
	if len(logs) == 0 {
		return nil
	}
	err := retryUntilSuccess(ctx, func() error {
		list, err := s.listLogRecords(ctx)
		if index := slices.IndexFunc(list, func(log admin.LogSummary) bool { return log.Move != "" }); index >= 0 {
			return fmt.Errorf("log %s is moving: %s", list[index].Name, list[index].Move)
		}
		return err
	})
	return errors.Join(err, runForEachLog(logs, func(log *logSession) error {
		_, err := devcluster.WaitForStatus(ctx, log.admin, devcluster.FindHealthProblem)
		return err
	}))
}

// listLogRecords returns the list of the witnesses' leader.
func (s *Session) listLogRecords(ctx context.Context) ([]admin.LogSummary, error) {
	list, err := s.admin.ListLogRecords(ctx, "*")
	switch {
	case err != nil:
		return nil, err
	case !list.WitnessMajority:
		return nil, errors.New("the witnesses have no majority")
	}
	return list.Logs, nil
}
