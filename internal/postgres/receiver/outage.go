package receiver

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

// outageDelay is how long the log may leave a request unanswered before the server is checked without it.
// It also bounds one attempt to store the result.
const outageDelay = time.Second

// outageChecks holds the exceptions that were read while the log was unavailable, until the log has stored them. That is when an
// operator makes commits bypass the log, by a restart or a canceled COMMIT, which no pin prevents. It is safe for concurrent use.
type outageChecks struct {
	isLogUnavailable atomic.Bool

	mutex        sync.Mutex
	probesByHost map[string]commitcheck.Probe
}

// addProbe reports whether probe has an exception that the earlier ones of host lack.
func (o *outageChecks) addProbe(host string, probe commitcheck.Probe) (isNew bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.probesByHost == nil {
		o.probesByHost = make(map[string]commitcheck.Probe)
	}
	o.probesByHost[host], isNew = o.probesByHost[host].Merge(probe)
	return isNew
}

func (o *outageChecks) getProbes() map[string]commitcheck.Probe {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return maps.Clone(o.probesByHost)
}

func (o *outageChecks) listHosts() []string { return slices.Sorted(maps.Keys(o.getProbes())) }

func (o *outageChecks) clearProbes() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	clear(o.probesByHost)
}

// checkDuringOutages runs until ctx ends. It uses connections of its own, so a check that hangs delays no stream.
func (r *receiver) checkDuringOutages(ctx context.Context, host pgserver.Host) {
	host.ApplicationName, host.BuildFrontend = pgserver.CheckNamePrefix+r.options.ApplicationName, nil
	for wait.Sleep(ctx, pgserver.AsyncSettingsInterval) == nil {
		if r.reports.isStreaming() {
			r.reports.outage.clearProbes() // The session's own check is newer.
			continue
		} else if !r.reports.outage.isLogUnavailable.Load() {
			continue
		}
		probe := commitcheck.ProbeSettings(ctx, host, r.options.ApplicationName)
		unaccepted := (&wire.ReceiverStatus{Exceptions: probe.Exceptions, AcceptedNames: r.options.AcceptedNames}).ListUnaccepted()
		if len(unaccepted) > 0 && r.reports.outage.addProbe(pgserver.IdentifyHost(host), probe) {
			r.options.Logger.Error("commits are not protected while the log is unavailable", "error", wire.DescribeExceptions(unaccepted))
			wait.Notify(r.reports.changes)
		}
	}
}

// awaitLog is logview.DescribeLog, once the log has stored what was read during its outage.
func (r *receiver) awaitLog(ctx context.Context, log logview.ReceiverLog) (client.Bounds, *wire.ReceiverStatus, error) {
	defer time.AfterFunc(outageDelay, func() { r.reports.outage.isLogUnavailable.Store(true) }).Stop()
	bounds, primary, err := logview.DescribeLog(ctx, log)
	if err != nil || len(r.reports.outage.listHosts()) == 0 {
		return bounds, primary, err
	}
	if err := r.storeOutageChecks(ctx); err != nil {
		return bounds, primary, err
	}
	return logview.DescribeLog(ctx, log)
}

// storeOutageChecks adds the exceptions of the log's own source to its state, and discards those of other servers.
func (r *receiver) storeOutageChecks(ctx context.Context) error {
	for previousEnd := (walformat.Position{}); len(r.reports.outage.listHosts()) > 0; {
		bounds, primary, err := logview.DescribeLog(ctx, r.log)
		if err != nil {
			return err
		}
		view, err := logview.OpenSuffix(ctx, r.log, bounds, primary.FirstStoredOffset)
		if errors.Is(err, logview.ErrEmptyLog) {
			break
		} else if err != nil && !errors.Is(err, logview.ErrNoWholeSection) {
			return err
		}
		if previousEnd.LSN != 0 && view.Last.GetEnd() != previousEnd {
			break // Another receiver streams, and checks the server.
		}
		state, _, err := view.ReadSourceState(ctx)
		if err != nil {
			return err
		}
		var probe commitcheck.Probe
		for host, found := range r.reports.outage.getProbes() {
			if found.IsOfLog(view, state, host) {
				probe, _ = probe.Merge(found)
				probe.IsSource = true
			}
		}
		if err := probe.StoreResult(ctx, r.log, view, &state); err == nil {
			break
		} else if !errors.Is(err, client.ErrConflict) {
			return err
		}
		previousEnd = view.Last.GetEnd()
	}
	r.reports.outage.clearProbes()
	return nil
}
