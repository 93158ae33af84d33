// Package reads streams saved records to readers, and bounds what they can cost a node.
// It works from the views that a replica publishes and from the log, so a reader never
// holds up the state machine.
package reads

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/node/history"
	"github.com/epochlog/epochlog/internal/node/readview"

	"github.com/epochlog/epochlog/internal/clock"
	"github.com/epochlog/epochlog/internal/node/archiver"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/storage/wal"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// minOffsetTimeout bounds the wait for a read's MinOffset.
	minOffsetTimeout = 3 * time.Second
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
	GetBounds(context.Context) (wire.Bounds, error)
	// FetchRecords passes the answer of another member to handle, until that fails.
	FetchRecords(ctx context.Context, forward history.Forward, request wire.ReadRequest, handle func(*wire.ReadData) error) error
	GetArchiveView() archiver.View
	// ReportArchiveRead takes the result of a read of the archive, for the node's status.
	ReportArchiveRead(error)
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
	s.streamCount.Add(1)
	defer s.streamCount.Add(-1)
	s.metrics.StreamCount.Inc()
	defer s.metrics.StreamCount.Dec()
	view, err := s.awaitReadable(ctx, &request)
	if err != nil {
		return err
	}
	cursor, err := s.openCursor(ctx, request, &view, isForwarded)
	if err != nil {
		return err
	}
	scheduled := s.newScheduledSink(ctx, sink)
	stream := &readStream{service: s, cursor: cursor, sink: scheduled, output: readOutput{sink: scheduled}, isNative: isNative, chunkBytes: readChunkBytes}
	if isForwarded {
		return stream.run(ctx, view)
	}
	return stream.runWithAllHolders(ctx, view)
}

// awaitReadable returns the view at which a read starts.
func (s *Service) awaitReadable(ctx context.Context, request *wire.ReadRequest) (readview.View, error) {
	if !request.Follow && !request.AllowUnconfirmed && s.getView().IsPrimary {
		if _, err := s.replica.GetBounds(ctx); err != nil {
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
		isEarly := refusal.Code == wire.CodeLagging && request.MinOffset != nil && view.Saved.Offset <= *request.MinOffset
		if !isEarly || !wait.Receive(ctx, changed) {
			return view, refusal
		}
	}
}
