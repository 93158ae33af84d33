// Package reads streams saved records to readers, and bounds what they can cost a node.
// It works from the views that a replica publishes and from the log, so a reader never
// holds up the state machine.
package reads

import (
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/network/transport"
	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/archive"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// minOffsetTimeout bounds the wait for a read's MinOffset.
	minOffsetTimeout = 3 * time.Second
	// A node has until its staleness reaches maxStaleness to prove that it is current, and at least minConfirmationTimeout.
	maxStaleness           = 2 * time.Second
	minConfirmationTimeout = 500 * time.Millisecond
	// Following readers are woken at most once in wakeupCost for each of them, up
	// to maxWakeupInterval, so that many get fewer and larger messages. That is less
	// than the 5 ms at which an asynchronous standby is fed, which it would add to.
	wakeupCost        = 20 * time.Microsecond
	maxWakeupInterval = 3 * time.Millisecond
	// Many readers are woken in groups, each once the last has processors. Woken at once,
	// they would fill the run queues ahead of every goroutine of a commit.
	wakeupGroupCount = 64
)

// Replica is the source of a Service's views.
type Replica interface {
	// GetReadView returns the latest view, which must not be modified. A view that
	// withdraws saved log is published before that log changes.
	GetReadView() *readview.View
	// GetLifetime returns a context that ends when the replica closes, and with it every read.
	GetLifetime() context.Context
	GetBounds(context.Context) (wire.Bounds, error)
	// FetchRecords passes the answer of another member to handle, and nil for each keepalive, until that fails.
	FetchRecords(ctx context.Context, forward history.Forward, request wire.ReadRequest, handle func(*wire.ReadData) error) error
	GetArchiveView() archiver.View
	// ReportArchiveRead takes the result of a read of the archive, for the node's status. isDurable is false if a crash would forget a failure.
	ReportArchiveRead(error) (isDurable bool)
}

// Metrics counts the reads of a host.
type Metrics struct {
	StreamCount prometheus.Gauge
	Bytes       prometheus.Counter
}

// Service serves the reads of one replica.
type Service struct {
	replica Replica
	log     *wal.Log
	limits  *Limits
	metrics Metrics

	credit      readCredit
	sharedGrant sharedGrant
	streamCount atomic.Int64
	// Streams take the elements of viewChanged in turn, by startedCount.
	viewChanged  [wakeupGroupCount]wait.Broadcast
	startedCount atomic.Uint64
	// announced is the view at the last broadcast.
	announced      atomic.Pointer[readview.View]
	isBroadcasting atomic.Bool
}

// NewService returns a Service that shares limits with the others of its host.
func NewService(replica Replica, log *wal.Log, limits *Limits, metrics Metrics) *Service {
	s := &Service{replica: replica, log: log, limits: limits, metrics: metrics}
	s.announced.Store(new(readview.View))
	return s
}

// WakeReaders must follow each new view. It does not block, or keep view.
func (s *Service) WakeReaders(view *readview.View) {
	s.credit.observe(time.Now(), view.Saved.Position)
	if s.streamCount.Load() == 0 || !view.ConcernsReaders(s.announced.Load()) || !s.isBroadcasting.CompareAndSwap(false, true) {
		return
	}
	go func() {
		s.announced.Store(s.replica.GetReadView())
		for index := range s.viewChanged {
			if s.viewChanged[index].WakeAll(); s.streamCount.Load() > wakeupGroupCount {
				runtime.Gosched()
			}
		}
		time.Sleep(min(time.Duration(s.streamCount.Load()-1)*wakeupCost, maxWakeupInterval))
		s.isBroadcasting.Store(false)
		s.WakeReaders(s.replica.GetReadView())
	}()
}

// getView returns the latest view, with its present staleness.
func (s *Service) getView() readview.View { return s.replica.GetReadView().AgeTo(clock.Now()) }

// Read streams saved records to sink. A refusal is a *wire.Error, and follows
// whole messages.
func (s *Service) Read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink) error {
	return s.read(ctx, request, sink, false, false)
}

func (s *Service) read(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink, isNative, isForwarded bool) error {
	streamContext, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.replica.GetLifetime(), cancel)()
	err := s.runStream(streamContext, request, sink, isNative, isForwarded)
	// The replica of `default` closes only with its host, and released clients know no code for that.
	isClosed := s.replica.GetLifetime().Err() != nil && s.log.GetID() != ids.DefaultLog
	if err != nil && isClosed && !errors.Is(err, wire.ErrIncompleteMessage) {
		return wire.NewError(wire.CodeNoReplica, "the node has closed its replica of the log with ID %d", s.log.GetID())
	}
	return err
}

func (s *Service) runStream(ctx context.Context, request wire.ReadRequest, sink wire.ReadSink, isNative, isForwarded bool) error {
	s.streamCount.Add(1)
	defer s.streamCount.Add(-1)
	s.metrics.StreamCount.Inc()
	defer s.metrics.StreamCount.Dec()
	transport.AllowSlowPeer(ctx, deliveryTimeout)
	view, err := s.awaitReadable(ctx, &request)
	if err == nil && !isForwarded {
		err = s.awaitStart(ctx, &request, &view)
	}
	if err != nil {
		return err
	}
	scheduled := s.newScheduledSink(ctx, sink)
	stream := &readStream{service: s, sink: scheduled, output: readOutput{sink: scheduled}, isNative: isNative, chunkBytes: readChunkBytes, disk: diskProgress{limits: s.limits}}
	ctx = archive.WithProgress(ctx, stream.disk.recordArchiveProgress)
	if frames, hasFrames := sink.(*frameSink); hasFrames && request.AcceptsKeepalives {
		defer frames.startKeepalives(stream.disk.isStalled)()
	}
	if stream.cursor, err = stream.openCursor(ctx, request, &view, isForwarded); err != nil {
		return err
	}
	if isForwarded {
		return stream.run(ctx, view)
	}
	return stream.runWithAllHolders(ctx, view)
}

// awaitReadable returns the view at which a read starts.
func (s *Service) awaitReadable(ctx context.Context, request *wire.ReadRequest) (readview.View, error) {
	if !request.Follow && !request.AllowUnconfirmed && s.getView().IsPrimary {
		if err := s.confirmTerm(ctx, request); err != nil {
			return readview.View{}, err
		}
	}
	ctx, cancel := context.WithTimeout(ctx, minOffsetTimeout)
	defer cancel()
	for {
		changed := s.viewChanged[0].Subscribe()
		view := s.getView()
		refusal := view.CheckRequest(request)
		if refusal == nil {
			return view, nil
		}
		if refusal.Code == wire.CodeLagging {
			if mismatch := view.CheckStart(request, s.log.GetState().Terms, false); mismatch != nil && mismatch.Code == wire.CodeDiverged {
				return view, mismatch
			}
		}
		isEarly := refusal.Code == wire.CodeLagging && request.MinOffset != nil && view.Saved.Offset <= *request.MinOffset
		if !isEarly || !wait.Receive(ctx, changed) {
			return view, refusal
		}
	}
}

// confirmTerm refuses request on a primary that may have been deposed.
func (s *Service) confirmTerm(ctx context.Context, request *wire.ReadRequest) error {
	if request.AllowStale {
		ctx, cancel := context.WithTimeout(ctx, minConfirmationTimeout)
		defer cancel()
		_, _ = s.replica.GetBounds(ctx) // If it fails, the reported lag says so.
		return nil
	}
	_, err := s.replica.GetBounds(ctx)
	if errors.Is(err, &wire.Error{Code: wire.CodeNotPrimary}) {
		return wire.NewError(wire.CodeUnavailable, "the node's term ended during the read: %v", err)
	}
	return err
}

// checkIdleRead ends a read that waits for records on a primary that may have been deposed, and so may never get any.
func (s *Service) checkIdleRead(ctx context.Context, request *wire.ReadRequest, view *readview.View) error {
	if !view.IsPrimary || view.Lag.Staleness <= maxStaleness || request.AllowStale || request.AllowUnconfirmed {
		return nil
	}
	return s.confirmTerm(ctx, request)
}

// awaitStart replaces view until the log continues at request.From, or the node can prove that the cluster's does not.
func (s *Service) awaitStart(ctx context.Context, request *wire.ReadRequest, view *readview.View) error {
	startedAt, isCurrent := clock.Now(), false
	ctx, cancel := context.WithTimeout(ctx, max(minConfirmationTimeout, maxStaleness-view.Lag.Staleness))
	defer cancel()
	for {
		switch refusal := view.CheckStart(request, s.log.GetState().Terms, isCurrent); {
		case refusal == nil:
			return nil
		case refusal.Code != wire.CodeUnavailable || isCurrent:
			return refusal
		case view.IsPrimary: // The witnesses can confirm its term, when asked, if its standbys do not.
			if _, err := s.replica.GetBounds(ctx); err != nil {
				return refusal
			}
			isCurrent = true
		case wait.Sleep(ctx, freshnessPollInterval) != nil:
			return refusal
		}
		*view = s.getView()
		isCurrent = isCurrent || view.IsCurrentAt(startedAt)
	}
}

// awaitRelease returns once the view shows that the node does not store offset. The log releases a segment before that.
func (s *Service) awaitRelease(ctx context.Context, offset ids.Offset) error {
	ctx, cancel := context.WithTimeout(ctx, minConfirmationTimeout)
	defer cancel()
	for s.replica.GetReadView().IsStored(offset) {
		if wait.Sleep(ctx, time.Millisecond) != nil {
			return newReleasingError(offset)
		}
	}
	return nil
}

func newReleasingError(offset ids.Offset) error {
	return wire.NewError(wire.CodeUnavailable, "the node is releasing offset %d, and does not know its other holders yet", offset)
}
