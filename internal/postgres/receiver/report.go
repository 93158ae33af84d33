package receiver

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// reporter tells the log's primary what a receiver is doing. It is safe for concurrent use.
type reporter struct {
	sink    logview.ReportSink
	changes chan struct{}
	// checkRequests is notified when the log's primary replies with a new checkID, and when the catalog has changed.
	checkRequests chan struct{}
	checkID       atomic.Uint64
	keepalive     atomic.Pointer[keepaliveReceipt]
	// serverLSN is the end of the server's WAL, and savedLSN that of the log's.
	serverLSN, savedLSN atomic.Uint64
	latency             latencyMeter
	// outage's hosts are reported as RefusingHosts, so that a fence waits until the log has stored their exceptions.
	outage outageChecks
	// handleRefusal is called if the primary refuses the certificate. A spare or a fenced receiver appends nothing that would show that.
	handleRefusal func(error)

	mutex  sync.Mutex
	status wire.ReceiverStatus
}

// keepaliveReceipt shows that the server was alive at a time, and after a request for a check.
type keepaliveReceipt struct {
	receivedAt time.Time
	checkID    uint64
}

func (r *reporter) getSavedLSN() walformat.LSN { return walformat.LSN(r.savedLSN.Load()) }

func (r *reporter) isStreaming() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.status.State == wire.ReceiverStreaming
}

// recordKeepalive does not block.
func (r *reporter) recordKeepalive() {
	receipt := &keepaliveReceipt{time.Now(), r.checkID.Load()}
	if previous := r.keepalive.Swap(receipt); previous == nil || previous.checkID != receipt.checkID {
		wait.Notify(r.changes)
	}
}

func newReporter(sink logview.ReportSink) *reporter {
	return &reporter{
		sink: sink, changes: make(chan struct{}, 1), checkRequests: make(chan struct{}, 1), handleRefusal: func(error) {},
		status: wire.ReceiverStatus{State: wire.ReceiverDetached},
	}
}

// updateStatus reports the result of edit at once, if that differs.
func (r *reporter) updateStatus(edit func(*wire.ReceiverStatus)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.status
	if edit(&r.status); !reflect.DeepEqual(r.status, previous) {
		wait.Notify(r.changes)
	}
}

// setProblem reports that the receiver is not streaming. err may be nil.
func (r *reporter) setProblem(state wire.ReceiverState, err error) {
	r.updateStatus(func(status *wire.ReceiverStatus) {
		status.State, status.Problem, status.Server, status.Timeline = state, pgserver.DescribeProblem(err), "", 0
		if state == wire.ReceiverSpare {
			// Another receiver checks the server from now on.
			status.Exceptions, status.UnverifiedReason, status.RefusingHosts, status.StoppingHosts, status.CheckedHosts = nil, "", nil, nil, nil
		}
	})
}

// sendReport reports whether another receiver is streaming, which only a spare is told.
func (r *reporter) sendReport(ctx context.Context) (hasOtherReceiver bool) {
	ctx, cancel := context.WithTimeout(ctx, logview.ReportTimeout)
	defer cancel()
	r.mutex.Lock()
	status := r.status
	r.mutex.Unlock()
	status.RefusingHosts = slices.Concat(status.RefusingHosts, r.outage.listHosts())
	if serverLSN := r.serverLSN.Load(); status.State == wire.ReceiverStreaming {
		status.SavedLSN = r.savedLSN.Load()
		status.AheadBytes = serverLSN - min(serverLSN, status.SavedLSN)
		status.CommitLatency, status.RoundTrip = r.latency.getLatency()
	}
	if keepalive := r.keepalive.Load(); keepalive != nil {
		status.KeepaliveCheckID = keepalive.checkID
	}
	// The receiver logs a log that it cannot reach, and `status` shows a report that is missing.
	other, err := r.sink.ReportReceiver(ctx, status)
	if _, isWrongServer := errors.AsType[*pki.WrongServerError](err); errors.Is(err, client.ErrForbidden) && !isWrongServer {
		r.handleRefusal(err)
	}
	if err != nil {
		return false
	}
	if r.checkID.Swap(other.CheckID) != other.CheckID {
		wait.Notify(r.checkRequests)
	}
	return other.State == wire.ReceiverStreaming
}

// reportPeriodically runs until ctx ends.
func (r *reporter) reportPeriodically(ctx context.Context) {
	for ticks := time.Tick(wire.ReceiverReportInterval); ctx.Err() == nil; {
		r.sendReport(ctx)
		select {
		case <-ticks:
		case <-r.changes:
		case <-ctx.Done():
		}
	}
}
