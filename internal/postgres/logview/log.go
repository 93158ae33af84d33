package logview

import (
	"context"
	"fmt"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// queryTimeout exceeds the time for which a node holds its reply to a wire.ReceiverQuery.
const queryTimeout = 6 * wire.ReceiverReportInterval

// LogReader is what an archive needs of a log. Its methods are those of a client.Client.
type LogReader interface {
	GetBounds(context.Context) (client.Bounds, error)
	NewReader(client.ReadOptions) RecordReader
}

// RecordReader is the part of a client.Reader that an archive uses.
type RecordReader interface {
	Next(context.Context) (client.Record, error)
	GetNode() string
	GetSavedOffset() client.Offset
	Close()
}

// RemoteLog reaches the log through a client.
type RemoteLog struct{ *client.Client }

// NewReader implements LogReader.
func (l RemoteLog) NewReader(options client.ReadOptions) RecordReader {
	return l.Client.NewReader(options)
}

// NewPipeline implements ReceiverLog.
func (l RemoteLog) NewPipeline(ctx context.Context, _ *poller.Conn, last client.Cursor) Pipeline {
	pipeline := l.Client.NewPipeline(ctx)
	pipeline.StartAfter(last)
	return remotePipeline{pipeline}
}

// DescribePrimary uses a connection of its own, since a receiver's may be waiting for a former primary.
func (l RemoteLog) DescribePrimary(ctx context.Context) (*wire.ReceiverStatus, error) {
	reporter := l.NewReceiverReporter()
	defer reporter.Close()
	return QueryPrimary(ctx, reporter, wire.ReceiverStatus{State: wire.ReceiverNodeQuery})
}

// QueryPrimary repeats query until the log's primary has answered it.
func QueryPrimary(ctx context.Context, sink ReportSink, query wire.ReceiverStatus) (*wire.ReceiverStatus, error) {
	for retry := (RetryTimer{MaxDelay: MaxRetryDelay}); ; retry.Sleep(ctx) {
		retry.StartedAt = time.Now()
		attemptCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		reply, err := sink.ReportReceiver(attemptCtx, query)
		if cancel(); err == nil || ctx.Err() != nil || IsPermanentLogError(err) {
			return reply, err
		}
	}
}

type remotePipeline struct{ *client.Pipeline }

func (remotePipeline) RunSource(receiveMessage func() error) (err error) {
	for err == nil {
		err = receiveMessage()
	}
	return err
}

// ReceiverLog is what a receiver needs of a log: a client of the cluster, or the primary that it runs in.
type ReceiverLog interface {
	LogReader
	// NewPipeline returns a Pipeline whose append at the offset after last fails with client.ErrDiverged if that record was replaced.
	NewPipeline(ctx context.Context, source *poller.Conn, last client.Cursor) Pipeline
	// DescribePrimary returns the reply to a wire.ReceiverNodeQuery, which is empty from a node of an earlier release.
	DescribePrimary(context.Context) (*wire.ReceiverStatus, error)
}

// DescribeLog asks for the bounds first, since that finds the current primary.
func DescribeLog(ctx context.Context, log ReceiverLog) (bounds client.Bounds, primary *wire.ReceiverStatus, err error) {
	if bounds, err = log.GetBounds(ctx); err == nil {
		primary, err = log.DescribePrimary(ctx)
	}
	if err != nil {
		err = fmt.Errorf("ask the primary where the log ends: %w", err)
	}
	return bounds, primary, err
}

// WithProgressTimeout returns a context that ends once the returned log has delivered no record for timeout.
// A fixed deadline would never suffice to read a WAL record of 1 GB over a slow link.
func WithProgressTimeout(ctx context.Context, log ReceiverLog, timeout time.Duration) (context.Context, ProgressLog, context.CancelFunc) {
	ctx, reportProgress, cancel := wait.WithProgressTimeout(ctx, timeout)
	return ctx, ProgressLog{log, reportProgress}, cancel
}

// ProgressLog calls OnRecord for each record that is read.
type ProgressLog struct {
	ReceiverLog
	OnRecord func()
}

type progressReader struct {
	RecordReader
	onRecord func()
}

// NewReader implements LogReader.
func (l ProgressLog) NewReader(options client.ReadOptions) RecordReader {
	return progressReader{l.ReceiverLog.NewReader(options), l.OnRecord}
}

func (r progressReader) Next(ctx context.Context) (client.Record, error) {
	record, err := r.RecordReader.Next(ctx)
	if err == nil {
		r.onRecord()
	}
	return record, err
}

// Pipeline is the part of a client.Pipeline that a receiver uses. The stored appends are always a
// prefix of the submitted ones, but their callbacks may run concurrently.
type Pipeline interface {
	// RunSource calls receiveMessage, which reads the pipeline's source and appends, until it fails.
	// A read may return transport.ErrWouldBlock, which is no failure.
	RunSource(receiveMessage func() error) error
	AppendAt(expectedOffset client.Offset, done func(client.Offset, error), records ...[]byte) error
	Close() error
}

// LogError marks a failure of the log, as opposed to one of the database.
type LogError struct{ Err error }

func (e LogError) Error() string { return e.Err.Error() }
func (e LogError) Unwrap() error { return e.Err }

const (
	// SetupTimeout bounds the time in which the steps before streaming read no WAL. They are then retried.
	SetupTimeout = 30 * time.Second
)

const (
	// ReportTimeout bounds one report of a receiver to the log's primary.
	ReportTimeout = 4 * wire.ReceiverReportInterval
)

// ReportSink is the log's primary, as wire.ReceiverStatus describes it.
type ReportSink interface {
	ReportReceiver(context.Context, wire.ReceiverStatus) (*wire.ReceiverStatus, error)
}
