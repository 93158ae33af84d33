package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// probeConnectTimeout is the default connect_timeout of a primaryProbe, in seconds. A silent primary delays the fence by it.
const probeConnectTimeout = "2"

// primaryProbe is a check of the old primary while no receiver streams from it.
type primaryProbe struct {
	exceptions []wire.AsyncException
	// err is set if a server that may be a primary has answered, but could not be checked.
	err error
	// isSource is true if the server is on the log's timeline.
	isSource bool
	// hasAnswer is true if the server has accepted the login, as a primary or as a standby.
	hasAnswer bool
}

// checkSource replaces the result. It does not repeat a refused login, since each fills the server's log.
func (p *primaryProbe) checkSource(ctx context.Context, a *archive, source sourceState, options FenceOptions) {
	if isLoginRefused(p.err) {
		return
	}
	*p = primaryProbe{}
	address, _, _ := strings.Cut(source.Host, " on ")
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return // A log of an earlier release stores no host.
	}
	dsn := setDSNParameter(setDSNParameter(options.DSN, "host", name), "port", port)
	if options.DSN == "" && source.User != "" {
		dsn = setDSNParameter(dsn, "user", source.User)
	}
	if config, err := pgconn.ParseConfig(dsn); err == nil && config.ConnectTimeout == 0 {
		dsn = setDSNParameter(dsn, "connect_timeout", probeConnectTimeout)
	}
	hosts, err := parseHosts([]string{setDSNParameter(dsn, "target_session_attrs", "primary")}, fenceApplicationName)
	if p.err = err; err != nil || identifyHost(hosts[0]) != source.Host { // It may be a loopback address of another machine.
		return
	}
	conn, err := pgconn.ConnectConfig(ctx, hosts[0].Config)
	if p.hasAnswer = err == nil || errors.Is(err, errStandbyServer); err == nil {
		checked := &server{conn: conn, host: hosts[0]}
		if p.checkServer(ctx, a, checked, cmp.Or(source.ApplicationName, options.ApplicationName), source.User); p.err == nil && p.isSource {
			p.checkReload(ctx, a, checked, source)
		}
		_ = conn.Close(ctx)
	} else if mayBePrimary(err) {
		p.err = err
	}
}

// mayBePrimary reports whether the error of a connection attempt is an answer of a server that may still commit.
func mayBePrimary(err error) bool {
	if errors.Is(err, errStandbyServer) {
		return false
	} else if _, isAnswer := errors.AsType[*pgconn.PgError](err); isAnswer {
		return !hasSQLState(err, classShutdown) || isShuttingDown(err)
	}
	_, isOfNetwork := errors.AsType[net.Error](err)
	return !isOfNetwork && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) // Any other error is of TLS or of the login.
}

// checkServer finds nothing on a server of another database.
func (p *primaryProbe) checkServer(ctx context.Context, a *archive, checked *server, receiverName, receiverRole string) {
	ctx, cancel := context.WithTimeout(ctx, max(settingsTimeout, checked.host.ConnectTimeout))
	defer cancel()
	if p.err = checked.describe(ctx); p.err == nil && checked.systemID == a.systemID {
		p.isSource = checked.flushed.Timeline == a.last.Timeline
		p.exceptions, p.err = checked.readAllExceptions(ctx, receiverName, receiverRole)
	}
}

// checkReload adds an exception if the server's present settings say nothing about WAL that the log lacks. serverException covers that WAL too.
func (p *primaryProbe) checkReload(ctx context.Context, a *archive, checked *server, stored sourceState) {
	if stored.ReloadedAt == "" || checked.flushed.LSN <= a.last.getEnd().LSN || hasException(p.exceptions, serverException) || slices.Contains(stored.ExceptionNames, serverException) {
		return
	}
	reloadedAt, err := checked.queryValue(ctx, "SELECT "+reloadTimeExpression)
	if p.err = err; err == nil && reloadedAt != stored.ReloadedAt {
		p.exceptions = append(p.exceptions, wire.AsyncException{Name: unverifiedException, Reason: describeUncheckedWAL(checked.flushed.LSN)})
	}
}

// storeResult is storeExceptions for the result, so that it outlasts the server.
func (p *primaryProbe) storeResult(ctx context.Context, log receiverLog, a *archive, state *sourceState) error {
	if !p.isSource {
		return nil
	}
	var names []string
	for _, exception := range wire.BoundExceptions(slices.Clone(p.exceptions)) {
		names = append(names, exception.Name)
	}
	return a.storeExceptions(ctx, log, state, names)
}

// storeExceptions adds names to state, which is that of a, and saves it if it has changed.
// It removes none. The log may lack the commits that one has let pass, until a receiver streams again.
func (a *archive) storeExceptions(ctx context.Context, log receiverLog, state *sourceState, names []string) error {
	normalizeNames := func(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
	if names = normalizeNames(slices.Concat(state.ExceptionNames, names)); slices.Equal(names, normalizeNames(state.ExceptionNames)) {
		return nil
	}
	state.ExceptionNames = names
	appends := log.NewPipeline(ctx, nil)
	err := appends.AppendAt(a.endOffset, func(client.Offset, error) {}, append(a.encodeMarker(kindSourceState, a.last.Timeline), state.encodeJSON()...))
	return cmp.Or(appends.Close(), err)
}

// readAllExceptions returns the exceptions of the server's own settings too.
func (s *server) readAllExceptions(ctx context.Context, receiverName, receiverRole string) ([]wire.AsyncException, error) {
	current, err := s.readSettings(ctx)
	if err != nil {
		return nil, err
	}
	exceptions := current.listExceptions(receiverName)
	queried, err := connectSQL(ctx, s.host)
	if err != nil {
		return exceptions, err
	}
	defer func() { _ = queried.conn.Close(ctx) }()
	// The walsender of a receiver that is cut off may remain.
	others, err := queried.listExceptions(ctx, current, receiverName, func(connection standbyConnection) bool {
		return connection.mayBeReceiver(receiverName, receiverRole)
	})
	return append(exceptions, others...), err
}

// mergeInto adds the result to a report. If isUndecided, a receiver's next attempt or the end of a shutdown may change it.
func (p *primaryProbe) mergeInto(report *wire.ReceiverStatus, host string, isShutDown bool) (isUndecided bool) {
	for _, exception := range p.exceptions {
		addException(report, exception)
	}
	if p.err == nil || report.UnverifiedReason != "" || slices.Contains(report.CheckedHosts, host) || isShutDown && isShuttingDown(p.err) {
		return false
	}
	report.UnverifiedReason = fmt.Sprintf("neither a receiver nor this command could check that the commits of %s wait for the log: %v", host, hostErrors{p.err})
	return true
}
