package receiver

import (
	"context"
	"fmt"
	"log/slog"
	"net/url"
	"sync"
	"time"

	"github.com/epochlog/epochlog/internal/network/poller"
	"github.com/epochlog/epochlog/internal/postgres/pgserver"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// permanentRetryDelay follows a failure that an operator must correct, since a node never gives up.
	permanentRetryDelay = 2 * time.Second
	// loginCheckInterval is how often a sync_eligible standby of the log tests its login.
	loginCheckInterval = 30 * time.Second
)

// Replica is one log on the data node in which RunEmbedded runs. node.Replica documents the methods.
type Replica interface {
	GetLifetime() context.Context
	GetConfiguration() *topology.View
	GetLocation() wire.Location
	SubscribeToLocation() <-chan struct{}

	GetBounds(context.Context) (wire.Bounds, error)
	Read(context.Context, wire.ReadRequest, wire.ReadSink) error
	RunWALReader(conn *poller.Conn, read func() error) error
	StartWALAppend(message wire.Append, records [][]byte, done func(*wire.AppendResult)) error
	ReleaseProducer(ids.ProducerID)

	ReportReceiver(context.Context, wire.ReceiverStatus) (*wire.ReceiverStatus, error)
	ForgetReceiver()

	NotePause(time.Duration)
	HasUnrecordedOutage() bool
	RecordOutage(store func(firstStoredOffset ids.Offset) error) error
}

// duty is what the configuration asks of one node. It is zero if that is nothing.
type duty struct {
	database  *topology.Database
	logName   string
	isPrimary bool
	// isTarget makes the target of a switchover test its login again.
	isTarget bool
	// isCompressing follows wan_compression, which is turned off to keep sizes independent of content.
	isCompressing bool
	// timeout bounds both a silence between the receiver and the database, and a stall of the log.
	// So a primary that is frozen or cut off has lost the slot when the witnesses replace it.
	timeout time.Duration
}

func findDuty(replica Replica, name string) duty {
	configuration := replica.GetConfiguration()
	if configuration == nil || configuration.Database == nil {
		return duty{}
	}
	member := configuration.FindMemberByName(name)
	if member == nil || !configuration.IsInCommitSet(member.ID) && member.MustLeaveCommitSet() {
		return duty{}
	}
	return duty{
		database: configuration.Database, logName: configuration.Name, isPrimary: replica.GetLocation().IsPrimary,
		isTarget:      configuration.SwitchoverTarget == member.ID,
		isCompressing: configuration.Policy.WANCompression, timeout: max(configuration.FailureTimeout, pgserver.MinEmbeddedTimeout),
	}
}

func (d duty) isEqual(other duty) bool {
	return d.database.IsEqual(other.database) && d.logName == other.logName && d.isPrimary == other.isPrimary && d.isTarget == other.isTarget &&
		d.isCompressing == other.isCompressing && d.timeout == other.timeout
}

// runReplica receives the WAL of the configuration's database while replica, on the node with the
// given name, is the log's primary. While it is a sync_eligible standby, it tests that it could.
// It returns when ctx ends, or the database is detached.
func runReplica(ctx context.Context, replica Replica, name string, logger *slog.Logger) {
	for ctx.Err() == nil && replica.GetConfiguration().Database != nil {
		current := findDuty(replica, name)
		dutyCtx, cancel := context.WithCancel(ctx)
		var workers sync.WaitGroup
		if current.database != nil {
			reports := newReporter(replica)
			reports.status.Database = current.database
			if current.isPrimary {
				workers.Go(func() { current.receiveWAL(dutyCtx, replica, reports, logger) })
			} else {
				reports.setProblem(wire.ReceiverStandby, nil)
				workers.Go(func() { current.watchLogin(dutyCtx, reports) })
			}
			workers.Go(func() { reports.reportPeriodically(dutyCtx) })
		}
		for changed := replica.SubscribeToLocation(); findDuty(replica, name).isEqual(current) && wait.Receive(ctx, changed); {
			changed = replica.SubscribeToLocation()
		}
		cancel()
		workers.Wait()
		replica.ForgetReceiver()
	}
}

// listDSNs leaves the password and the TLS files to libpq's environment variables and default paths.
func (d duty) listDSNs() []string {
	return ListDSNs(d.database, url.Values{"wal_sender_timeout": {fmt.Sprint(d.timeout.Milliseconds())}})
}

// ListDSNs returns a connection string with parameters, to which it adds sslmode, for each host of an attached database.
func ListDSNs(database *topology.Database, parameters url.Values) (dsns []string) {
	parameters.Set("sslmode", database.SSLMode)
	for _, host := range database.Hosts {
		dsn := url.URL{Scheme: "postgres", User: url.User(database.User), Host: host, Path: "replication", RawQuery: parameters.Encode()}
		dsns = append(dsns, dsn.String())
	}
	return dsns
}

func (d duty) receiveWAL(ctx context.Context, replica Replica, reports *reporter, logger *slog.Logger) {
	options := ReceiveOptions{
		Slot: d.database.Slot, ApplicationName: d.database.ApplicationName, AcceptedNames: d.database.AcceptedNames,
		LogName: d.logName, Logger: logger,
	}
	r := &receiver{options: options, log: embeddedLog{replica}, reports: reports, stallTimeout: d.timeout, isCompressing: d.isCompressing}
	r.getClusterVersion = func() version.Cluster { return replica.GetConfiguration().GetActiveVersion() }
	for ctx.Err() == nil {
		r.noteFailure(r.run(ctx, d.listDSNs()...), 0)
		wait.Sleep(ctx, permanentRetryDelay)
	}
}

func (d duty) watchLogin(ctx context.Context, reports *reporter) {
	for ctx.Err() == nil {
		err := d.checkLogin(ctx)
		reports.updateStatus(func(status *wire.ReceiverStatus) { status.HasPassedLogin = err == nil })
		if reports.setProblem(wire.ReceiverStandby, err); err == nil {
			wait.Sleep(ctx, loginCheckInterval)
		} else {
			wait.Sleep(ctx, permanentRetryDelay)
		}
	}
}

func (d duty) checkLogin(ctx context.Context) error {
	hosts, err := pgserver.ParseHosts(d.listDSNs(), "login check of "+d.database.ApplicationName)
	if err != nil {
		return err
	}
	failures := make(pgserver.HostErrors, len(hosts))
	conn, _ := pgserver.ConnectFirstHost(ctx, hosts, failures)
	if conn == nil {
		return failures
	}
	return conn.Close(ctx)
}
