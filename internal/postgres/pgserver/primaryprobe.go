package pgserver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// ProbeConnectTimeout is the default connect_timeout of a PrimaryProbe. A silent primary delays the fence by it.
const ProbeConnectTimeout = 2 * time.Second

// PrimaryProbe is a check of the old primary while no receiver streams from it.
type PrimaryProbe struct {
	Exceptions []wire.AsyncException
	// Err is set if a server that may be a primary has answered, but could not be checked.
	Err error
	// IsSource is true if the server is on the log's timeline.
	IsSource bool
	// HasAnswer is true if the server has accepted the login, as a primary or as a standby.
	HasAnswer bool
}

// MayBePrimary reports whether the error of a connection attempt is an answer of a server that may still commit.
func MayBePrimary(err error) bool {
	if errors.Is(err, dsn.ErrStandbyServer) {
		return false
	} else if _, isAnswer := errors.AsType[*pgconn.PgError](err); isAnswer {
		return !HasSQLState(err, ClassShutdown) || IsShuttingDown(err)
	}
	_, isOfNetwork := errors.AsType[net.Error](err)
	return !isOfNetwork && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) // Any other error is of TLS or of the login.
}

// CheckServer finds nothing on a server of another database.
func (p *PrimaryProbe) CheckServer(ctx context.Context, a *logview.View, checked *Server, receiverName, receiverRole string) {
	ctx, cancel := context.WithTimeout(ctx, max(SettingsTimeout, checked.Host.GetConnectTimeout()))
	defer cancel()
	if p.Err = checked.Describe(ctx); p.Err == nil && checked.SystemID == a.SystemID {
		p.IsSource = checked.Flushed.Timeline == a.Last.Timeline
		p.Exceptions, p.Err = checked.ReadAllExceptions(ctx, receiverName, receiverRole)
	}
}

// CheckReload adds an exception if the server's present settings say nothing about WAL that the log lacks. serverException covers that WAL too.
func (p *PrimaryProbe) CheckReload(ctx context.Context, a *logview.View, checked *Server, stored logview.SourceState) {
	if stored.ReloadedAt == "" || checked.Flushed.LSN <= a.Last.GetEnd().LSN || logview.HasException(p.Exceptions, logview.ServerException) || slices.Contains(stored.ExceptionNames, logview.ServerException) {
		return
	}
	reloadedAt, err := checked.QueryValue(ctx, "SELECT "+reloadTimeExpression)
	if p.Err = err; err == nil && reloadedAt != stored.ReloadedAt {
		p.Exceptions = append(p.Exceptions, wire.AsyncException{Name: logview.UnverifiedException, Reason: describeUncheckedWAL(checked.Flushed.LSN)})
	}
}

// StoreResult is StoreExceptions for the result, so that it outlasts the server.
func (p *PrimaryProbe) StoreResult(ctx context.Context, log logview.ReceiverLog, a *logview.View, state *logview.SourceState) error {
	if !p.IsSource {
		return nil
	}
	var names []string
	for _, exception := range wire.BoundExceptions(slices.Clone(p.Exceptions)) {
		names = append(names, exception.Name)
	}
	return StoreExceptions(ctx, a, log, state, names)
}

// StoreExceptions adds names to state, which is that of a, and saves it if it has changed.
// It removes none. The log may lack the commits that one has let pass, until a receiver streams again.
func StoreExceptions(ctx context.Context, a *logview.View, log logview.ReceiverLog, state *logview.SourceState, names []string) error {
	normalizeNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if names = normalizeNames(slices.Concat(state.ExceptionNames, names)); slices.Equal(names, normalizeNames(state.ExceptionNames)) {
		return nil
	}
	state.ExceptionNames = names
	appends := log.NewPipeline(ctx, nil)
	err := appends.AppendAt(a.EndOffset, func(client.Offset, error) {}, append(logview.EncodeMarker(a.Database, logview.KindSourceState, a.Last.Timeline), state.EncodeJSON()...))
	return cmp.Or(appends.Close(), err)
}

// ReadAllExceptions returns the exceptions of the server's own settings too.
func (s *Server) ReadAllExceptions(ctx context.Context, receiverName, receiverRole string) ([]wire.AsyncException, error) {
	current, err := s.ReadSettings(ctx)
	if err != nil {
		return nil, err
	}
	exceptions := current.ListExceptions(receiverName)
	queried, err := ConnectSQL(ctx, s.Host)
	if err != nil {
		return exceptions, err
	}
	defer func() { _ = queried.Conn.Close(ctx) }()
	// The walsender of a receiver that is cut off may remain.
	others, err := queried.ListExceptions(ctx, current, receiverName, func(connection StandbyConnection) bool {
		return connection.mayBeReceiver(receiverName, receiverRole)
	})
	return append(exceptions, others...), err
}

// MergeInto adds the result to a report. If isUndecided, a receiver's next attempt or the end of a shutdown may change it.
func (p *PrimaryProbe) MergeInto(report *wire.ReceiverStatus, host string, isShutDown bool) (isUndecided bool) {
	for _, exception := range p.Exceptions {
		logview.AddException(report, exception)
	}
	if p.Err == nil || report.UnverifiedReason != "" || slices.Contains(report.CheckedHosts, host) || isShutDown && IsShuttingDown(p.Err) {
		return false
	}
	report.UnverifiedReason = fmt.Sprintf("neither a receiver nor this command could check that the commits of %s wait for the log: %v", host, HostErrors{p.Err})
	return true
}
