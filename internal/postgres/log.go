package postgres

import (
	"context"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/poller"
)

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
