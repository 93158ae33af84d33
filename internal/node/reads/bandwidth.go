package reads

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// Writers that saturate a node leave no spare bandwidth, and would starve the reader that
	// they write for until its log is released. So the readers of cached log share creditFactor
	// times the bytes that were saved lately. Credit expires after one to two creditIntervals.
	creditFactor   = 1.25
	creditInterval = 100 * time.Millisecond
)

// readCredit is what may be sent without a grant.
type readCredit struct {
	mutex sync.Mutex
	// The credit is the log from spent to the saved position.
	spent ids.Position
	// intervalStart was the saved position at intervalStartedAt.
	intervalStart     ids.Position
	intervalStartedAt time.Time
}

func (c *readCredit) trySpend(now time.Time, saved ids.Position, byteCount int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if age := now.Sub(c.intervalStartedAt); age >= creditInterval {
		if c.spent = max(c.spent, c.intervalStart); age >= 2*creditInterval || saved < c.intervalStart {
			c.spent = saved
		}
		c.intervalStart, c.intervalStartedAt = saved, now
	}
	spent := c.spent + ids.Position(float64(byteCount)/creditFactor)
	if spent <= saved {
		c.spent = spent
	}
	return spent <= saved
}

// scheduledSink sends as far as the host's network scheduler grants.
type scheduledSink struct {
	wire.ReadSink
	service *Service
	output  io.Writer
	// isCached describes the log of the current message.
	isCached bool
}

func (s *Service) newScheduledSink(ctx context.Context, sink wire.ReadSink) *scheduledSink {
	return &scheduledSink{ReadSink: sink, service: s, output: s.limits.bandwidth.Network.NewWriter(ctx, traffic.ClassRead, sinkWriter{sink})}
}

func (s *scheduledSink) Send(piece []byte) error {
	switch service := s.service; {
	case len(piece) <= traffic.MaxUngrantedBytes:
	case s.isCached && service.credit.trySpend(time.Now(), service.replica.GetReadView().Saved.Position, len(piece)):
		service.limits.bandwidth.Network.Charge(len(piece))
	default:
		_, err := s.output.Write(piece)
		return err
	}
	return s.ReadSink.Send(piece)
}

type sinkWriter struct{ sink wire.ReadSink }

func (w sinkWriter) Write(piece []byte) (int, error) { return len(piece), w.sink.Send(piece) }
