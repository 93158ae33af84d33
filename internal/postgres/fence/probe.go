package fence

import (
	"context"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/postgres/commitcheck"
	"github.com/epochlog/epochlog/internal/postgres/dsn"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
)

const (
	// probeConnectTimeout is the default connect_timeout for the old primary. A silent one delays the fence by it.
	probeConnectTimeout = 2 * time.Second
	// maxSilenceAge is how long a probe that has timed out stands for the next one, so that a lost host costs a short fence one timeout.
	maxSilenceAge = time.Second
)

// hostProbe is the result of probeHost.
type hostProbe struct {
	commitcheck.Probe
	// standbyStartedAt is the start time of a standby of the log's database that has answered, or empty.
	standbyStartedAt string
	// timedOutAt is when the wait for a silent server ended, or zero.
	timedOutAt time.Time
	scan       commitcheck.UnsavedScan
}

// prober checks servers from this process.
type prober struct {
	options Options
	// latest holds the last probe of each host.
	latest map[string]hostProbe
}

// probeHosts checks hosts at once, so that all silent ones together cost one timeout.
// It repeats no refused login, since each refusal fills the server's log.
func (p *prober) probeHosts(
	ctx context.Context, view *logview.View, stored logview.SourceState, hosts []string, mayReuseSilence bool,
) map[string]hostProbe {
	results := make([]hostProbe, len(hosts))
	var probing sync.WaitGroup
	for index, host := range hosts {
		previous := p.latest[host]
		if pgserver.IsLoginRefused(previous.Err) || mayReuseSilence && time.Since(previous.timedOutAt) < maxSilenceAge {
			results[index] = previous
		} else {
			probing.Go(func() { results[index] = p.probeHost(ctx, view, stored, host, previous.scan) })
		}
	}
	probing.Wait()
	p.latest = make(map[string]hostProbe)
	for index, host := range hosts {
		p.latest[host] = results[index]
	}
	return p.latest
}

// probeHost connects to hostID, which has the form of stored.Host, and continues scan.
func (p *prober) probeHost(
	ctx context.Context, view *logview.View, stored logview.SourceState, hostID string, scan commitcheck.UnsavedScan,
) (probe hostProbe) {
	address, _, _ := strings.Cut(hostID, " on ")
	name, port, err := net.SplitHostPort(address)
	if err != nil {
		return probe // A log of an earlier release stores no host.
	}
	connectionString := dsn.SetParameter(dsn.SetAddress(p.options.DSN, name, port), "target_session_attrs", "any")
	if p.options.DSN == "" && stored.User != "" {
		connectionString = dsn.SetParameter(connectionString, "user", stored.User)
	}
	hosts, err := dsn.Parse(connectionString)
	if err != nil {
		probe.Err = err
		return probe
	}
	host := pgserver.Host{Host: hosts[0]}
	if pgserver.IdentifyHost(host) != hostID { // It is a loopback address of another machine.
		return probe
	}
	host.ApplicationName, host.FallbackTimeout = fenceApplicationName, probeConnectTimeout
	dialedAt := time.Now()
	conn, err := host.ConnectPhysical(ctx)
	if err != nil {
		if pgserver.MayBePrimary(err) {
			probe.Err = err
		} else if time.Since(dialedAt) >= maxSilenceAge {
			probe.timedOutAt = time.Now()
		}
		return probe
	}
	defer func() { _ = conn.Close(ctx) }()
	checked := &pgserver.Server{Conn: conn, Host: host}
	probe.Probe = commitcheck.ProbeServer(ctx, view, stored, checked, p.options.ApplicationName, p.options.DSN != "" || hostID != stored.Host)
	probe.scan = scan
	probe.ScanUnsavedWAL(ctx, view, checked, &probe.scan)
	if hostID == stored.Host {
		probe.ScanFormerSource(ctx, view, stored, checked, &probe.scan)
	}
	if len(stored.Successors) > 0 && checked.SystemID == view.SystemID && conn.ParameterStatus("in_hot_standby") == "on" {
		probe.standbyStartedAt, _ = checked.QueryValue(ctx, pgserver.StartTimeQuery) // Without it, only a pin is proof.
	}
	return probe
}
