package commitcheck

import (
	"context"
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Probe is a check of the old primary while no receiver streams from it.
type Probe struct {
	Exceptions []wire.AsyncException
	// Err is set if a server that may be a primary has answered, but could not be checked.
	Err error
	// IsSource is true if the server is a primary on the log's timeline.
	IsSource bool
	// IsSuccessor is true if it is the old primary, but on a descendant of that timeline.
	IsSuccessor bool

	// UnpinnedReason is that of a primary's Postmaster.
	UnpinnedReason string

	systemID walformat.SystemID
	timeline walformat.Timeline
	catalog  Catalog
	// startedAt is that of a primary's Postmaster. isComplete is true once all of the source's unsaved WAL is scanned.
	startedAt  string
	isComplete bool
	// isFormerSource is the result of ScanFormerSource.
	isFormerSource bool
}

// ProbeServer checks a server that may be the old primary. stored is the state of view. It finds nothing on a server of another database.
//
// A server on a later timeline is the old primary if a receiver has accepted it, or isPromotingReplica.
// Otherwise it is the new one, such as a restore at the same address.
func ProbeServer(
	ctx context.Context, view *logview.View, stored logview.SourceState, checked *pgserver.Server, receiverName string,
	isPromotingReplica bool,
) Probe {
	ctx, cancel := context.WithTimeout(ctx, max(pgserver.SettingsTimeout, checked.Host.GetConnectTimeout()))
	defer cancel()
	var probe Probe
	if probe.Err = checked.Describe(ctx); probe.Err != nil || checked.SystemID != view.SystemID {
		return probe
	}
	// A standby proves nothing: no query tells the old primary from a replica that has taken its address.
	if checked.Conn.ParameterStatus("in_hot_standby") == "on" {
		return probe
	}
	probe.timeline, probe.IsSource = checked.Flushed.Timeline, checked.Flushed.Timeline == view.Last.Timeline
	probe.IsSuccessor = !probe.IsSource && checked.History.DescendsFrom(view.History) &&
		(isPromotingReplica || probe.timeline == stored.Timeline)
	probe.Err = probe.readPrimary(ctx, view, stored, checked, receiverName)
	return probe
}

// ProbeSettings reads the exceptions of the settings and the catalog of the primary at host, up to any failure. It needs no log.
func ProbeSettings(ctx context.Context, host pgserver.Host, receiverName string) (probe Probe) {
	ctx, cancel := context.WithTimeout(ctx, pgserver.SettingsTimeout)
	defer cancel()
	conn, err := host.ConnectPhysical(ctx)
	if err != nil {
		return Probe{Err: err}
	}
	defer func() { _ = conn.Close(ctx) }()
	checked := &pgserver.Server{Conn: conn, Host: host}
	if probe.Err = checked.Describe(ctx); probe.Err != nil {
		return probe
	}
	probe.systemID, probe.timeline = checked.SystemID, checked.Flushed.Timeline
	var queried *pgserver.Server
	if _, queried, probe.Err = probe.readSettings(ctx, checked, receiverName); probe.Err == nil {
		if row, err := queried.QueryRow(ctx, pgserver.StartTimeQuery, 1); err == nil {
			probe.startedAt = string(row[0])
		}
		_ = queried.Conn.Close(ctx)
	}
	return probe
}

// IsOfLog reports whether ProbeSettings has found the source of view at host. stored is the state of view.
func (p *Probe) IsOfLog(view *logview.View, stored logview.SourceState, host string) bool {
	isSameServer := host == stored.Host || p.startedAt != "" && p.startedAt == stored.StartedAt
	return isSameServer && p.systemID == view.SystemID && p.timeline == view.Last.Timeline
}

// Merge returns the findings of two calls of ProbeSettings, or those of next if it has found another server.
// isNew is true if next has an exception that p lacks.
func (p Probe) Merge(next Probe) (merged Probe, isNew bool) {
	if p.systemID != next.systemID || p.timeline != next.timeline {
		return next, true
	}
	added := slices.DeleteFunc(slices.Clone(next.Exceptions), func(exception wire.AsyncException) bool {
		return logview.HasException(p.Exceptions, exception.Name)
	})
	p.Exceptions, p.catalog.defaults = slices.Concat(p.Exceptions, added), next.catalog.addDefaults(p.catalog.defaults)
	return p, len(added) > 0
}

// readSettings returns an open connection of pgserver.ConnectSQL, unless it fails.
func (p *Probe) readSettings(
	ctx context.Context, checked *pgserver.Server, receiverName string,
) (current pgserver.Settings, queried *pgserver.Server, err error) {
	if current, err = checked.ReadSettings(ctx); err != nil {
		return current, nil, err
	}
	p.Exceptions = current.ListExceptions(receiverName)
	if queried, err = pgserver.ConnectSQL(ctx, checked.Host); err != nil {
		return current, nil, err
	}
	if p.catalog, err = ReadCatalog(ctx, queried); err != nil {
		_ = queried.Conn.Close(ctx)
		return current, nil, err
	}
	p.Exceptions = append(p.Exceptions, p.catalog.Exceptions...)
	return current, queried, nil
}

// readPrimary keeps what it has read before a failure.
func (p *Probe) readPrimary(
	ctx context.Context, view *logview.View, stored logview.SourceState, checked *pgserver.Server, receiverName string,
) error {
	current, queried, err := p.readSettings(ctx, checked, receiverName)
	if err != nil {
		return err
	}
	defer func() { _ = queried.Conn.Close(ctx) }()
	postmaster, err := ReadPostmaster(ctx, queried, stored)
	if err != nil {
		return err
	}
	p.UnpinnedReason, p.startedAt = postmaster.UnpinnedReason, postmaster.StartedAt
	// ServerException covers the WAL that the log lacks.
	isAsync := logview.HasException(p.Exceptions, logview.ServerException) || slices.Contains(stored.ExceptionNames, logview.ServerException)
	hasUnsavedWAL := p.IsSuccessor || p.IsSource && postmaster.FlushedLSN > view.Last.GetEnd().LSN
	isPinnedSincePromotion := p.IsSuccessor && postmaster.IsPinned() && postmaster.HasRunSince(checked.History[len(view.History)].Begin)
	if hasUnsavedWAL && !isAsync && !postmaster.IsUnchangedSince(stored) && !isPinnedSincePromotion {
		p.Exceptions = append(p.Exceptions, newUnverified("%s", describeUncheckedWAL(postmaster.FlushedLSN))...)
	}
	if len(postmaster.Exceptions) > 0 { // It is not stored, since it may be of this role alone, or end by itself.
		return errors.New(postmaster.Exceptions[0].Reason)
	}
	standbys, err := ListStandbyExceptions(ctx, queried, current.StandbyNames, receiverName, checked.Conn.PID())
	if err == nil && len(standbys) == 0 && p.IsSource {
		standbys, err = listForeignReceiver(ctx, view, queried, receiverName)
	}
	p.Exceptions = append(p.Exceptions, standbys...)
	return err
}

// StoreResult adds the result to state, which is that of view, and saves it if it has changed, so that it outlasts the server.
// It removes no exception but the mark of an unobserved period.
// The log may lack the commits that one has let pass, until a receiver streams again.
func (p *Probe) StoreResult(ctx context.Context, log logview.ReceiverLog, view *logview.View, state *logview.SourceState) error {
	previous := state.EncodeJSON()
	switch {
	case p.IsSource:
		for _, exception := range wire.BoundExceptions(slices.Clone(p.Exceptions)) {
			state.AddExceptionName(exception.Name)
		}
		state.Defaults, state.IsPinned = p.catalog.addDefaults(state.Defaults), state.IsPinned && p.UnpinnedReason == ""
		if p.isComplete {
			state.TakeUnobserved()
		}
		if view.HasSourceShutDown(ctx, *state) {
			state.RunningLSN = view.Last.GetEnd().LSN
		}
	case p.isFormerSource:
		state.TakeUnobserved()
	case p.IsSuccessor && len((&wire.ReceiverStatus{Exceptions: p.Exceptions, AcceptedNames: state.AcceptedNames}).ListUnaccepted()) > 0:
		// Its pin is no proof after its loss. Its address may have changed, so it may be any of the successors.
		state.IsPinned = state.IsPinned && state.Timeline != p.timeline
		state.UnpinSuccessors()
	}
	if state.EncodeJSON() == previous {
		return nil
	}
	return view.AppendSourceState(ctx, log, *state)
}
