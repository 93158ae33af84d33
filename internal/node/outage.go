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
	// maxFailoverDelay is how much longer than failure_timeout a log may lack a primary before that is an outage.
	maxFailoverDelay = 15 * time.Second
	// outagePollInterval spaces the tests of whether an outage has been recorded.
	outagePollInterval = 10 * time.Millisecond
)

// followsOutage reports whether a node that has just become the primary cannot show that the log had one until shortly before.
// staleness is that of its last view as a standby, and end is the end of its log.
func followsOutage(configuration *topology.View, staleness time.Duration, end ids.Offset) bool {
	switch {
	case configuration == nil || configuration.LogKind != topology.LogKindPostgres || end == 0:
		return false
	case configuration.ForcedTerm == configuration.Term && staleness != wire.UnknownStaleness:
		return false // The operator has given up what this node lacks.
	case configuration.ForcedTerm == 0 && configuration.ReusedOffset != nil && end <= *configuration.ReusedOffset+1:
		return false // So has a restore, to which nothing was appended yet.
	}
	return staleness > configuration.FailureTimeout+maxFailoverDelay
}

// reviewOutage takes each view before it is published.
func (r *Replica) reviewOutage(view *readview.View) {
	if view.IsPrimary == r.view.IsPrimary {
		return
	}
	staleness := wire.UnknownStaleness
	if !r.view.TakenAt.IsZero() {
		staleness = r.view.AgeTo(view.TakenAt).Lag.Staleness
	}
	r.hasUnrecordedOutage.Store(view.IsPrimary && followsOutage(r.core.GetView(), staleness, r.disk.Log.GetState().End.Offset))
}

// NotePause takes a time for which the process has not run.
func (r *Replica) NotePause(duration time.Duration) {
	if view := r.GetReadView(); view.IsPrimary && followsOutage(r.GetConfiguration(), duration, view.Saved.Offset) {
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
