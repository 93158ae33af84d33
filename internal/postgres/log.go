package postgres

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

// logReader is what an archive needs of a log. Its methods are those of a client.Client.
type logReader interface {
	GetBounds(context.Context) (client.Bounds, error)
	NewReader(client.ReadOptions) recordReader
}

// recordReader is the part of a client.Reader that an archive uses.
type recordReader interface {
	Next(context.Context) (client.Record, error)
	GetNode() string
	GetSavedOffset() client.Offset
	Close()
}

// remoteLog reaches the log through a client.
type remoteLog struct{ *client.Client }

func (l remoteLog) NewReader(options client.ReadOptions) recordReader {
	return l.Client.NewReader(options)
}

func (l remoteLog) NewPipeline(ctx context.Context, _ *poller.Conn) pipeline {
	return remotePipeline{l.Client.NewPipeline(ctx)}
}

// describePrimary uses a connection of its own, since a receiver's may be waiting for a former primary.
func (l remoteLog) describePrimary(ctx context.Context) (*wire.ReceiverStatus, error) {
	reporter := l.NewReceiverReporter()
	defer reporter.Close()
	return queryPrimary(ctx, reporter, wire.ReceiverStatus{State: wire.ReceiverNodeQuery})
}

// queryPrimary repeats query until the log's primary has answered it.
func queryPrimary(ctx context.Context, sink reportSink, query wire.ReceiverStatus) (*wire.ReceiverStatus, error) {
	for retry := (retryTimer{maxDelay: maxRetryDelay}); ; retry.sleep(ctx) {
		retry.startedAt = time.Now()
		attemptCtx, cancel := context.WithTimeout(ctx, queryTimeout)
		reply, err := sink.ReportReceiver(attemptCtx, query)
		if cancel(); err == nil || ctx.Err() != nil || isPermanent(err) {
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

// receiverLog is what a receiver needs of a log: a client of the cluster, or the primary that it runs in.
type receiverLog interface {
	logReader
	NewPipeline(ctx context.Context, source *poller.Conn) pipeline
	// describePrimary returns the reply to a wire.ReceiverNodeQuery, which is empty from a node of an earlier release.
	describePrimary(context.Context) (*wire.ReceiverStatus, error)
}

// describeLog asks for the bounds first, since that finds the current primary.
func describeLog(ctx context.Context, log receiverLog) (bounds client.Bounds, primary *wire.ReceiverStatus, err error) {
	if bounds, err = log.GetBounds(ctx); err == nil {
		primary, err = log.describePrimary(ctx)
	}
	if err != nil {
		err = fmt.Errorf("ask the primary where the log ends: %w", err)
	}
	return bounds, primary, err
}

// withProgressTimeout returns a context that ends once the returned log has delivered no record for timeout.
// A fixed deadline would never suffice to read a WAL record of 1 GB over a slow link.
func withProgressTimeout(ctx context.Context, log receiverLog, timeout time.Duration) (context.Context, progressLog, context.CancelFunc) {
	ctx, reportProgress, cancel := wait.WithProgressTimeout(ctx, timeout)
	return ctx, progressLog{log, reportProgress}, cancel
}

// progressLog calls onRecord for each record that is read.
type progressLog struct {
	receiverLog
	onRecord func()
}

type progressReader struct {
	recordReader
	onRecord func()
}

func (l progressLog) NewReader(options client.ReadOptions) recordReader {
	return progressReader{l.receiverLog.NewReader(options), l.onRecord}
}

func (r progressReader) Next(ctx context.Context) (client.Record, error) {
	record, err := r.recordReader.Next(ctx)
	if err == nil {
		r.onRecord()
	}
	return record, err
}

// pipeline is the part of a client.Pipeline that a receiver uses. The stored appends are always a
// prefix of the submitted ones, but their callbacks may run concurrently.
type pipeline interface {
	// RunSource calls receiveMessage, which reads the pipeline's source and appends, until it fails.
	// A read may return transport.ErrWouldBlock, which is no failure.
	RunSource(receiveMessage func() error) error
	AppendAt(expectedOffset client.Offset, done func(client.Offset, error), records ...[]byte) error
	Close() error
}

// logError marks a failure of the log, as opposed to one of the database.
type logError struct{ error }

func (e logError) Unwrap() error { return e.error }
