package commitcheck

import (
	"context"
	"errors"
	"slices"

	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// Probe is a check of the old primary while no receiver streams from it.
type Probe struct {
	Exceptions []wire.AsyncException
	// Err is set if a server that may be a primary has answered, but could not be checked.
	Err error
	// IsSource is true if the server is a primary on the log's timeline.
	IsSource bool
	// HasEnded is true if it is a standby on that timeline, and the log has all of its WAL.
	HasEnded bool

	catalog    Catalog
	isUnpinned bool
}

// ProbeServer checks the server at the address in stored, which is the state of view. It finds nothing on a server of another database.
func ProbeServer(
	ctx context.Context, view *logview.View, stored logview.SourceState, checked *pgserver.Server, receiverName string,
) Probe {
	ctx, cancel := context.WithTimeout(ctx, max(pgserver.SettingsTimeout, checked.Host.GetConnectTimeout()))
	defer cancel()
	var probe Probe
	if probe.Err = checked.Describe(ctx); probe.Err != nil || checked.SystemID != view.SystemID {
		return probe
	}
	isOnTimeline := checked.Flushed.Timeline == view.Last.Timeline
	if checked.Conn.ParameterStatus("in_hot_standby") == "on" {
		return Probe{HasEnded: isOnTimeline && checked.Flushed.LSN <= view.Last.GetEnd().LSN}
	}
	probe.IsSource = isOnTimeline
	probe.Err = probe.readPrimary(ctx, view, stored, checked, receiverName)
	return probe
}

// readPrimary keeps what it has read before a failure.
func (p *Probe) readPrimary(
	ctx context.Context, view *logview.View, stored logview.SourceState, checked *pgserver.Server, receiverName string,
) error {
	current, err := checked.ReadSettings(ctx)
	if err != nil {
		return err
	}
	p.Exceptions = current.ListExceptions(receiverName)
	queried, err := pgserver.ConnectSQL(ctx, checked.Host)
	if err != nil {
		return err
	}
	defer func() { _ = queried.Conn.Close(ctx) }()
	if p.catalog, err = ReadCatalog(ctx, queried); err != nil {
		return err
	}
	p.Exceptions = append(p.Exceptions, p.catalog.Exceptions...)
	postmaster, err := ReadPostmaster(ctx, queried)
	if err != nil {
		return err
	}
	p.isUnpinned = !postmaster.IsPinned()
	// ServerException covers the WAL that the log lacks.
	isAsync := logview.HasException(p.Exceptions, logview.ServerException) || slices.Contains(stored.ExceptionNames, logview.ServerException)
	if p.IsSource && !isAsync && !postmaster.IsUnchangedSince(stored) && postmaster.FlushedLSN > view.Last.GetEnd().LSN {
		p.Exceptions = append(p.Exceptions, newUnverified("%s", describeUncheckedWAL(postmaster.FlushedLSN))...)
	}
	if len(postmaster.Exceptions) > 0 { // It is not stored, since it may be of this role alone, or end by itself.
		return errors.New(postmaster.Exceptions[0].Reason)
	}
	standbys, err := ListStandbyExceptions(ctx, queried, current.StandbyNames, receiverName, checked.Conn.PID())
	p.Exceptions = append(p.Exceptions, standbys...)
	return err
}

// StoreResult adds the result to state, which is that of view, and saves it if it has changed, so that it outlasts the server.
// It removes no exception. The log may lack the commits that one has let pass, until a receiver streams again.
func (p *Probe) StoreResult(ctx context.Context, log logview.ReceiverLog, view *logview.View, state *logview.SourceState) error {
	if !p.IsSource {
		return nil
	}
	previous := state.EncodeJSON()
	for _, exception := range wire.BoundExceptions(slices.Clone(p.Exceptions)) {
		state.AddExceptionName(exception.Name)
	}
	state.Defaults, state.IsPinned = p.catalog.addDefaults(state.Defaults), state.IsPinned && !p.isUnpinned
	if state.EncodeJSON() == previous {
		return nil
	}
	return view.AppendSourceState(ctx, log, *state)
}
