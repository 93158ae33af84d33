package postgres

import (
	"context"

	"github.com/epochlog/epochlog/client"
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
