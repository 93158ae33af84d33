// Package pgdemo shows a PostgreSQL database on a local cluster: a reporting
// replica in a remote site, a standby's replacement, and the loss of the
// database's host. It follows the rehearsal of docs/operating/postgres-walkthrough.md.
package pgdemo

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/pginstall"
	"github.com/epochlog/epochlog/internal/portset"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// stepTimeout bounds each step, apart from its phases.
	stepTimeout   = 90 * time.Second
	probeInterval = 10 * time.Millisecond
	// On the command line, these let the fence pass after the server's loss.
	standbyNamesOption, commitLevelOption = "synchronous_standby_names=epochlog", "synchronous_commit=on"
)

// Options configures Run.
type Options struct {
	// Directory gets the temporary files. For root, every user must be able to enter it.
	Directory string
	// Phase is the time that passes under load around each event.
	Phase time.Duration
	// Log receives progress.
	Log func(format string, values ...any)
}

// Report is the result of Run.
type Report struct {
	Version string `json:"postgres_version"`
	// RoundTripMs is that between the database's site and the replica's.
	RoundTripMs int64 `json:"round_trip_ms"`
	// Visibility is the time from a COMMIT's return until the replica shows it,
	// in steady state and while its standby is replaced.
	Visibility            bench.Latency `json:"visibility"`
	ReplacementVisibility bench.Latency `json:"replacement_visibility"`
	// FailoverMs is the time from the loss of the host until a COMMIT returns on the replica.
	FailoverMs float64 `json:"failover_ms"`
	// CommitCount is the number of commits that returned. PromotedCount of them are on the promoted
	// replica, and RestoredCount in the restored backup.
	CommitCount   int `json:"commits"`
	PromotedCount int `json:"commits_on_promoted_replica"`
	RestoredCount int `json:"commits_in_restored_backup"`
}

// NewTopology returns a cluster with one standby in each of the sites east and west.
func NewTopology() *config.Topology {
	sites := []devcluster.Site{{Name: "main", NodeCount: 3, WitnessCount: 2}, {Name: "east", NodeCount: 1, WitnessCount: 2}, {Name: "west", NodeCount: 1, WitnessCount: 1}}
	return devcluster.NewTopology(sites, devcluster.NewBirchmoorTopology().Links...)
}

// demo is the state of one call of Run.
type demo struct {
	Options
	programs
	report                     Report
	load                       load
	primary, replica, restored *server
	// lifetime ends the load.
	lifetime context.Context //nolint:containedctx // The load outlasts the step that starts it.
}

// Run starts everything in temporary directories, and removes them. An error
// means that a commit was lost, or that the demo did not finish.
func Run(ctx context.Context, options Options) (*Report, error) {
	binaryDirectory, err := pginstall.FindBinaryDirectory()
	if err != nil {
		return nil, err
	}
	directory, err := os.MkdirTemp(options.Directory, "epochlog-postgres-")
	if err != nil {
		return nil, err
	}
	if directory, err = filepath.Abs(directory); err != nil {
		return nil, err
	}
	d := &demo{Options: options, programs: programs{Installation: pginstall.Installation{BinaryDirectory: binaryDirectory, Directory: directory}, ports: portset.New(), password: rand.Text()}}
	// The nodes inherit the password, with which the log's primary connects to the database.
	if err := os.Setenv("PGPASSWORD", d.password); err != nil {
		return nil, err
	}
	description := NewTopology()
	d.report.RoundTripMs = description.Links[0].RoundTrip.Milliseconds()
	d.Log("Starting 5 data nodes and 5 witnesses in the sites main, east and west, under %s.", options.Directory)
	err = devcluster.RunTemporary(ctx, devcluster.Options{Directory: options.Directory, Topology: description, DirectLocal: true}, func(cluster *devcluster.Cluster) error {
		d.cluster = cluster
		return d.runSteps(ctx)
	})
	return &d.report, errors.Join(err, os.RemoveAll(directory))
}

func (d *demo) runSteps(ctx context.Context) error {
	var cancel context.CancelFunc
	d.lifetime, cancel = context.WithCancel(ctx)
	defer d.stopAll()
	defer d.load.workers.Wait()
	defer cancel()
	for _, step := range []func(context.Context) error{d.prepareDirectory, d.startPrimary, d.startReplica, d.replaceStandby, d.loseHost, d.restoreBackup} {
		ctx, cancel := context.WithTimeout(ctx, stepTimeout+3*d.Phase)
		err := step(ctx)
		cancel()
		if err != nil {
			return err
		}
	}
	return nil
}

func (d *demo) startPrimary(ctx context.Context) (err error) {
	for name, target := range map[string]**server{"primary": &d.primary, "replica": &d.replica, "backup": &d.restored} {
		if *target, err = d.newServer(name); err != nil {
			return err
		}
	}
	if err := runCommand(ctx, d.newCommand("initdb", "--pgdata", d.primary.name, "--username=postgres", "--auth=scram-sha-256", "--pwfile=password", "--no-sync")); err != nil {
		return err
	}
	if err := d.startServer(ctx, d.primary, standbyNamesOption, commitLevelOption); err != nil {
		return err
	}
	if d.report.Version, err = queryValue[string](ctx, d.primary.dsn, "SHOW server_version"); err != nil {
		return err
	}
	d.Log("PostgreSQL %s runs in main. Attaching the log as its synchronous standby.", d.report.Version)
	if err := d.runAdminCommand(ctx, "postgres", "attach", "--host", d.primary.address+","+d.replica.address, "--user", "postgres", "--yes", "--wait"); err != nil {
		return err
	}
	return d.primary.execute(ctx, loadSchema+";"+ProbeSchema)
}

func (d *demo) startReplica(ctx context.Context) error {
	d.Log("Taking two base backups, and starting one as a reporting replica in east, fed by `postgres serve`.")
	address, err := d.ports.ReserveFree()
	if err != nil {
		return err
	}
	if _, err := d.startProgram("serve", d.newEpochlogCommand("serve", "serve", "--listen", address, "--site", "east"), syscall.SIGTERM); err != nil {
		return err
	}
	if err := errors.Join(d.takeBackup(ctx, d.primary, d.replica, "standby.signal"), d.takeBackup(ctx, d.primary, d.restored, "recovery.signal")); err != nil {
		return err
	}
	d.Log("Committing rows of 1 KiB from %d connections.", connectionCount)
	if err := d.load.startWorkers(d.lifetime, d.primary.dsn); err != nil {
		return err
	}
	// The paths are relative to the data directory.
	conninfo := formatHost(address) + " user=replica sslmode=verify-full sslrootcert=../replica-bundle/tls/authority.pem " +
		"sslcert=../replica-bundle/tls/certificate.pem sslkey=../replica-bundle/tls/key.pem"
	if err := d.startServer(ctx, d.replica, "primary_conninfo="+conninfo, standbyNamesOption, commitLevelOption,
		"wal_keep_size=1GB"); err != nil {
		return err
	}
	if _, err := d.measureVisibility(ctx, 0, func() error { return nil }); err != nil { // The replica catches up.
		return err
	}
	d.report.Visibility, err = d.measureVisibility(ctx, d.Phase, func() error { return nil })
	return err
}

// measureVisibility covers an event and the time after it.
func (d *demo) measureVisibility(ctx context.Context, after time.Duration, runEvent func() error) (bench.Latency, error) {
	var event errgroup.Group
	stop := make(chan struct{})
	event.Go(func() error {
		defer close(stop)
		return errors.Join(runEvent(), wait.Sleep(ctx, after))
	})
	latencies, err := MeasureVisibility(ctx, d.primary.dsn, []string{d.replica.dsn}, probeInterval, stop)
	if err := errors.Join(err, event.Wait()); err != nil {
		return bench.Latency{}, err
	}
	return latencies[0], nil
}

func (d *demo) replaceStandby(ctx context.Context) error {
	const receiverQuery = "SELECT pid FROM pg_stat_wal_receiver"
	before, err := queryValue[int](ctx, d.replica.dsn, receiverQuery)
	if err != nil {
		return err
	}
	d.Log("Adding the standby east-2, and retiring east-1, from which the replica reads.")
	d.report.ReplacementVisibility, err = d.measureVisibility(ctx, d.Phase, func() error {
		if err := d.cluster.AddStandby(ctx, "east-2", "east"); err != nil {
			return err
		}
		return d.cluster.RemoveStandby(ctx, "east-1")
	})
	if err != nil {
		return err
	}
	after, err := queryValue[int](ctx, d.replica.dsn, receiverQuery)
	if failureCount := d.load.failureCount.Load(); err == nil && (after != before || failureCount > 0) {
		return fmt.Errorf("the replacement changed the replica's walreceiver from process %d to %d, and broke %d connections to the primary", before, after, failureCount)
	}
	return err
}

func (d *demo) loseHost(ctx context.Context) error {
	status, err := d.cluster.GetAdmin().GetStatus(ctx)
	if err != nil {
		return err
	}
	d.Log("Losing the database's host: killing PostgreSQL and the log's primary %s, and deleting the database.", status.Primary)
	start := time.Now()
	var kills sync.WaitGroup
	kills.Go(d.primary.crash)
	err = d.cluster.Kill(status.Primary)
	kills.Wait()
	d.load.workers.Wait()
	if err := errors.Join(err, os.RemoveAll(d.getPath(d.primary.name))); err != nil {
		return err
	}

	d.Log("Fencing the old timeline, and promoting the replica.")
	if err := runCommand(ctx, d.newEpochlogCommand("fence", "fence", "--dsn", d.replica.publicDSN)); err != nil {
		return err
	}
	if err := runCommand(ctx, d.newCommand("pg_ctl", "promote", "--pgdata", d.replica.name)); err != nil {
		return err
	}
	if err := d.replica.execute(ctx, "INSERT INTO commits VALUES (0, repeat(md5('0'), 32))"); err != nil {
		return err
	}
	d.report.FailoverMs = float64(time.Since(start).Milliseconds())
	d.load.committed = append(d.load.committed, 0)
	d.report.CommitCount = len(d.load.committed)
	if d.report.PromotedCount, err = d.load.countCommits(ctx, d.replica.dsn); err != nil {
		return fmt.Errorf("the promoted replica: %w", err)
	}
	return nil
}

func (d *demo) restoreBackup(ctx context.Context) (err error) {
	d.Log("Restoring the other backup from the standby in west.")
	if err := d.startServer(ctx, d.restored, "wal_keep_size=1GB",
		"restore_command="+restore.RestoreCommandPrefix+"../epochlog postgres restore-wal --context ../replica-bundle/context.toml --site west %f %p"); err != nil {
		return err
	}
	if err := d.restored.awaitCondition(ctx, "NOT pg_is_in_recovery()"); err != nil {
		return err
	}
	if d.report.RestoredCount, err = d.load.countCommits(ctx, d.restored.dsn); err != nil {
		return fmt.Errorf("the restored backup: %w", err)
	}
	return nil
}
