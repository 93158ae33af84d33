package node

import (
	"context"
	"time"

	"github.com/epochlog/epochlog/internal/node/readview"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// maxFailoverDelay is how much longer than failure_timeout a log may accept no writes before that is an outage.
	maxFailoverDelay = 15 * time.Second
	// outagePollInterval spaces the tests of whether an outage has been recorded.
	outagePollInterval = 10 * time.Millisecond
)

// isOutage reports whether a log that has accepted no writes for duration must record that.
func isOutage(configuration *topology.View, duration time.Duration) bool {
	return configuration != nil && configuration.LogKind == topology.LogKindPostgres && duration > configuration.FailureTimeout+maxFailoverDelay
}

// followsOutage is isOutage for a node that has just become the primary. duration is what it has seen as a standby,
// and end is the end of its log.
func followsOutage(configuration *topology.View, duration time.Duration, end ids.Offset) bool {
	switch {
	case !isOutage(configuration, duration) || end == 0:
		return false
	case configuration.ForcedTerm == configuration.Term && duration != wire.UnknownStaleness:
		return false // The operator has given up what this node lacks.
	case configuration.ForcedTerm == 0 && configuration.ReusedOffset != nil && end <= *configuration.ReusedOffset+1:
		return false // So has a restore, to which nothing was appended yet.
	}
	return true
}

// reviewOutage takes each view before it is published.
func (r *Replica) reviewOutage(view *readview.View) {
	switch previous, now := &r.view, view.TakenAt; {
	case view.IsPrimary != previous.IsPrimary:
		duration := wire.UnknownStaleness
		if !previous.TakenAt.IsZero() {
			duration = max(previous.AgeTo(now).Lag.Staleness, previous.Blockage.GetDuration(now))
		}
		r.hasUnrecordedOutage.Store(view.IsPrimary && followsOutage(r.core.GetView(), duration, r.disk.Log.GetState().End.Offset))
	case view.IsPrimary && previous.Blockage.IsBlocked && !view.Blockage.IsBlocked:
		// The receiver in this process has gone on checking the server. Another may have been lost with what it had found.
		if configuration := r.core.GetView(); isOutage(configuration, previous.Blockage.GetDuration(now)) && configuration.Database == nil {
			r.hasUnrecordedOutage.Store(true)
		}
	}
}

// NotePause takes a time for which the process has not run.
func (r *Replica) NotePause(duration time.Duration) {
	if isOutage(r.GetConfiguration(), duration) && r.GetReadView().IsPrimary {
		r.hasUnrecordedOutage.Store(true)
	}
}

// HasUnrecordedOutage reports whether fences wait for RecordOutage.
func (r *Replica) HasUnrecordedOutage() bool { return r.hasUnrecordedOutage.Load() }

// RecordOutage calls store, which must record the outage in the log, with the first offset that this node stores.
func (r *Replica) RecordOutage(store func(firstStoredOffset ids.Offset) error) error {
	term := r.GetLocation().Term
	err := store(r.GetReadView().GetStoredFirst())
	if err == nil && r.GetLocation().Term == term {
		r.hasUnrecordedOutage.Store(false)
	}
	return err
}

// awaitRecordedOutage reports whether no outage is unrecorded within timeout.
func (r *Replica) awaitRecordedOutage(ctx context.Context, timeout time.Duration) bool {
	for deadline := time.Now().Add(timeout); r.HasUnrecordedOutage(); {
		if time.Now().After(deadline) || wait.Sleep(ctx, outagePollInterval) != nil {
			return false
		}
	}
	return true
}
