package fence

import (
	"cmp"
	"context"
	"errors"
	"net"
	"strings"

	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

// checkSource replaces the result. It does not repeat a refused login, since each fills the server's log.
func checkSource(ctx context.Context, p *pgserver.PrimaryProbe, a *logview.View, source logview.SourceState, options Options) {
	if pgserver.IsLoginRefused(p.Err) {
		return
	}
	*p = pgserver.PrimaryProbe{}
	address, _, _ := strings.Cut(source.Host, " on ")
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return // A log of an earlier release stores no host.
	}
	connectionString := dsn.SetAddress(options.DSN, name, port)
	if options.DSN == "" && source.User != "" {
		connectionString = dsn.SetParameter(connectionString, "user", source.User)
	}
	hosts, err := pgserver.ParseHosts([]string{dsn.SetParameter(connectionString, "target_session_attrs", "primary")}, fenceApplicationName)
	if p.Err = err; err != nil || pgserver.IdentifyHost(hosts[0]) != source.Host { // It may be a loopback address of another machine.
		return
	}
	hosts[0].FallbackTimeout = pgserver.ProbeConnectTimeout
	conn, err := hosts[0].ConnectPhysical(ctx)
	if p.HasAnswer = err == nil || errors.Is(err, dsn.ErrStandbyServer); err == nil {
		checked := &pgserver.Server{Conn: conn, Host: hosts[0]}
		if p.CheckServer(ctx, a, checked, cmp.Or(source.ApplicationName, options.ApplicationName), source.User); p.Err == nil && p.IsSource {
			p.CheckReload(ctx, a, checked, source)
		}
		_ = conn.Close(ctx)
	} else if pgserver.MayBePrimary(err) {
		p.Err = err
	}
}
