package reads

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/traffic"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

const (
	// Messages of up to maxSharingBytes share grants of up to sharedGrantBytes. With one grant for
	// each, a thousand tail readers would queue for the scheduler's lock ahead of every commit.
	maxSharingBytes  = 16 << 10
	sharedGrantBytes = 256 << 10
)

// sharedGrant is network bandwidth that a log's readers have been granted together.
type sharedGrant struct {
	unusedBytes atomic.Int64
	// isRenewing is set while one reader asks for more. The others then ask only for themselves.
	isRenewing atomic.Bool
}

func (g *sharedGrant) tryTake(byteCount int) bool {
	for unusedBytes := g.unusedBytes.Load(); unusedBytes >= int64(byteCount); unusedBytes = g.unusedBytes.Load() {
		if g.unusedBytes.CompareAndSwap(unusedBytes, unusedBytes-int64(byteCount)) {
			return true
		}
	}
	return false
}

// renew waits for a grant, and takes byteCount of it. The caller has set isRenewing.
func (g *sharedGrant) renew(ctx context.Context, network *traffic.Limiter, byteCount int) error {
	defer g.isRenewing.Store(false)
	grantedBytes, err := network.AcquireUpTo(ctx, traffic.ClassRead, sharedGrantBytes)
	if err == nil {
		g.unusedBytes.Add(int64(grantedBytes - byteCount))
	}
	return err
}

// scheduledSink sends as far as the host's network scheduler grants.
type scheduledSink struct {
	wire.ReadSink
	service *Service
	ctx     context.Context //nolint:containedctx // It is that of the one read that the sink serves.
	output  io.Writer
	// isRecent is set if the log of the current message may use the credit.
	isRecent atomic.Bool
	guard    queueGuard
}

func (s *Service) newScheduledSink(ctx context.Context, sink wire.ReadSink) *scheduledSink {
	return &scheduledSink{
		ReadSink: sink, service: s, ctx: ctx, output: s.limits.bandwidth.Network.NewWriter(ctx, traffic.ClassRead, sinkWriter{sink}),
		guard: queueGuard{measureDelay: func() time.Duration { return transport.MeasureQueueDelay(ctx) }},
	}
}

func (s *scheduledSink) Send(piece []byte) error {
	service, limits, isSharing := s.service, s.service.limits, len(piece) <= maxSharingBytes
	switch {
	case len(piece) <= traffic.MaxUngrantedBytes, isSharing && service.sharedGrant.tryTake(len(piece)):
	case s.isRecent.Load() && s.guard.isClear(time.Now()) && service.credit.trySpend(service.replica.GetReadView().Saved.Position, len(piece)):
		limits.bandwidth.Network.Charge(len(piece))
	case isSharing && service.sharedGrant.isRenewing.CompareAndSwap(false, true):
		if err := service.sharedGrant.renew(s.ctx, limits.bandwidth.Network, len(piece)); err != nil {
			return err
		}
	default:
		_, err := s.output.Write(piece)
		return err
	}
	return s.ReadSink.Send(piece)
}

type sinkWriter struct{ sink wire.ReadSink }

func (w sinkWriter) Write(piece []byte) (int, error) { return len(piece), w.sink.Send(piece) }
