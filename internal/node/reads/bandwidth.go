package reads

import (
	"context"
	"io"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// scheduledSink sends as far as the host's network scheduler grants.
type scheduledSink struct {
	wire.ReadSink
	output io.Writer
}

func newScheduledSink(ctx context.Context, sink wire.ReadSink, network *traffic.Limiter) wire.ReadSink {
	return &scheduledSink{sink, network.NewWriter(ctx, traffic.ClassRead, sinkWriter{sink})}
}

func (s *scheduledSink) Send(piece []byte) error {
	if len(piece) <= traffic.MaxUngrantedBytes {
		return s.ReadSink.Send(piece)
	}
	_, err := s.output.Write(piece)
	return err
}

type sinkWriter struct{ sink wire.ReadSink }

func (w sinkWriter) Write(piece []byte) (int, error) { return len(piece), w.sink.Send(piece) }
