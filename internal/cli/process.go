package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/epochlog/epochlog/internal/cli/profiling"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/exithelper"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/network/pki"
	"github.com/epochlog/epochlog/internal/node"
	"github.com/epochlog/epochlog/internal/node/httpapi"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/witness"
)

const profileDirectoryVariable = "EPOCHLOG_PROFILE_DIRECTORY"

// defaultDrainTimeout leaves time to close the logs within the 30 s after which Kubernetes sends SIGKILL.
const defaultDrainTimeout = units.Duration(25 * time.Second)

// service is an opened node or witness.
type service struct {
	serve func(context.Context, http.Handler) error
	// drain passes its roles on while serve still runs.
	drain       func(context.Context)
	api, health http.Handler
	credentials *pki.Credentials
}

func newNodeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "node --config FILE",
		Short: "Run a data node",
		Long: `Run the data node of a bundle from 'init' or 'standby add', until SIGTERM or SIGINT.
The witnesses decide whether it is the primary or a standby. It logs to stderr.

At the signal it first hands its logs over and leaves every commit set, as 'drain' does.
If that cannot finish, it logs why and stops. A second signal ends it at once.`,
	}
	return defineProcess(command, pki.RoleNode, func(process *config.Process, logger *slog.Logger) (*service, error) {
		node.TuneRuntime()
		server, err := node.New(process, logger)
		if err != nil {
			return nil, err
		}
		server.SetBackupReviewer(newBackupReviewer(server, process).ReviewBackups)
		serve := func(ctx context.Context, handler http.Handler) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			go receiver.RunEmbedded(ctx, server.ListReplicas, process.Name, logger)
			return server.Serve(ctx, handler)
		}
		return &service{
			serve: serve, drain: server.Drain, credentials: server.GetCredentials(),
			api: httpapi.NewNodeHandler(server, process), health: httpapi.NewNodeHealthHandler(server),
		}, nil
	})
}

func newWitnessCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "witness --config FILE",
		Short: "Run a witness, or change the set of witnesses",
		Long: `Run the witness of a bundle from 'init' or 'witness add', until SIGTERM or SIGINT. It logs to stderr.
The witnesses' leader first passes its leadership on.`,
	}
	command.AddCommand(newWitnessAddCommand(), newWitnessRemoveCommand(), newWitnessReplaceCommand())
	return defineProcess(command, pki.RoleWitness, func(process *config.Process, logger *slog.Logger) (*service, error) {
		server, err := witness.New(process, logger)
		if err != nil {
			return nil, err
		}
		return &service{
			serve: server.Serve, drain: server.Resign, credentials: server.GetCredentials(),
			api: httpapi.NewWitnessHandler(server, process), health: httpapi.NewWitnessHealthHandler(server),
		}, nil
	})
}

// processRunner runs a node or witness as its flags say.
type processRunner struct {
	role pki.Role
	open func(*config.Process, *slog.Logger) (*service, error)

	configPath       string
	logFormat        string
	logLevel         slog.Level
	profileDirectory string
	profileDuration  units.Duration
	drainTimeout     units.Duration
}

func defineProcess(command *cobra.Command, role pki.Role, open func(*config.Process, *slog.Logger) (*service, error)) *cobra.Command {
	runner := &processRunner{role: role, open: open, profileDuration: units.Duration(10 * time.Second), drainTimeout: defaultDrainTimeout}
	flags := command.Flags()
	flags.StringVar(&runner.configPath, "config", "", "configuration `file`: config.toml in the bundle")
	flags.StringVar(&runner.logFormat, "log-format", "json", "`format` of log lines: json or text")
	flags.TextVar(&runner.logLevel, "log-level", slog.LevelInfo, "lowest `level` to log: debug, info, warn or error")
	flags.StringVar(&runner.profileDirectory, "profile-directory", "",
		"write profiles to this `directory` on SIGUSR1, and a trace on SIGUSR2 (default $"+profileDirectoryVariable+", else off)")
	flags.Var(&runner.profileDuration, "profile-duration", "length of a profile or trace")
	flags.Var(&runner.drainTimeout, "drain-timeout", "longest wait, after SIGTERM or SIGINT, for others to take over; 0s stops at once")
	requireFlags(command, "config")
	command.Args, command.RunE = cobra.NoArgs, runner.runCommand
	return command
}

func (r *processRunner) runCommand(command *cobra.Command, _ []string) error {
	var newHandler func(io.Writer) slog.Handler
	switch options := (&slog.HandlerOptions{Level: r.logLevel, ReplaceAttr: formatLogDuration}); r.logFormat {
	case "json":
		newHandler = func(output io.Writer) slog.Handler { return slog.NewJSONHandler(output, options) }
	case "text":
		newHandler = func(output io.Writer) slog.Handler { return slog.NewTextHandler(output, options) }
	default:
		return newUsageError("--log-format is %q, expected json or text", r.logFormat)
	}
	process, err := r.loadProcess()
	if err != nil {
		return err
	}
	logger, stopLogger := startLogger(command.ErrOrStderr(), func(output io.Writer) slog.Handler {
		return newHandler(output).WithAttrs([]slog.Attr{slog.String("process", process.Name)})
	})
	defer stopLogger()
	slog.SetDefault(logger)
	logger.Info("starting", "role", r.role, "cluster", process.Cluster, "version", describeBuild().Version, "pid", os.Getpid())
	if err := r.runProcess(command.Context(), process, logger); err != nil {
		logger.Error("stopped by an error", "error", err)
		return withExitStatus(exitError, errReported)
	}
	logger.Info("stopped", "cause", context.Cause(command.Context()))
	return nil
}

// formatLogDuration gives durations a unit; the JSON handler would print bare nanoseconds.
func formatLogDuration(_ []string, attribute slog.Attr) slog.Attr {
	if attribute.Value.Kind() == slog.KindDuration {
		return slog.String(attribute.Key, attribute.Value.Duration().String())
	}
	return attribute
}

// loadProcess checks that the configuration, the certificate and the command agree, before
// anything is written to the data directory.
func (r *processRunner) loadProcess() (*config.Process, error) {
	process, err := config.LoadProcess(r.configPath)
	if err != nil {
		return nil, err
	}
	credentials, err := pki.Load(process.TLS)
	if err != nil {
		return nil, err
	}
	if identity := credentials.GetIdentity(); identity.Role != r.role || identity.Name != process.Name || identity.Cluster != process.Cluster {
		return nil, fmt.Errorf("certificate %s is for %s %s of cluster %s, but `epochlog %s --config %s` runs %s %s of cluster %s",
			process.TLS.Certificate, identity.Role, identity.Name, identity.Cluster, r.role, r.configPath, r.role, process.Name, process.Cluster)
	}
	return process, nil
}

func (r *processRunner) runProcess(ctx context.Context, process *config.Process, logger *slog.Logger) error {
	if r.role == pki.RoleNode {
		if stopHelper, err := exithelper.Start(); err != nil {
			logger.Warn("cannot start the exit helper, so the witnesses would notice a crash of this node about 100 ms later", "error", err)
		} else {
			defer func() { _ = stopHelper() }() // It also ends with this process.
		}
	}
	if directory := cmp.Or(r.profileDirectory, os.Getenv(profileDirectoryVariable)); directory != "" {
		profiler := profiling.Profiler{Directory: directory, Name: process.Name, Duration: time.Duration(r.profileDuration), Logger: logger}
		stopProfiler, err := profiler.Start()
		if err != nil {
			return err
		}
		defer stopProfiler()
	}
	if err := devcluster.ApplyDiskLimits(); err != nil {
		return err
	}
	err := r.serveProcess(ctx, process, logger)
	if errors.Is(err, witness.ErrBootstrapped) {
		return r.serveProcess(ctx, process, logger)
	}
	return err
}

func (r *processRunner) serveProcess(ctx context.Context, process *config.Process, logger *slog.Logger) error {
	opened, err := r.open(process, logger)
	if err != nil {
		return err
	}
	return r.serveUntilDrained(ctx, process, opened, logger)
}

// serveUntilDrained serves until signaled has ended and the drain that follows is over.
func (r *processRunner) serveUntilDrained(signaled context.Context, process *config.Process, opened *service, logger *slog.Logger) error {
	lifetime, stop := context.WithCancel(context.WithoutCancel(signaled))
	defer stop()
	group, ctx := errgroup.WithContext(lifetime)
	defer context.AfterFunc(signaled, func() {
		defer stop()
		timeout := fmt.Errorf("--drain-timeout of %s has passed", r.drainTimeout)
		draining, cancel := context.WithTimeoutCause(ctx, time.Duration(r.drainTimeout), timeout)
		defer cancel()
		if r.drainTimeout > 0 {
			opened.drain(draining)
		}
	})()
	persistSeenClients(ctx, opened.credentials.GetSeenClients(), process.DataDirectory, logger)
	if process.HealthAddress != "" {
		group.Go(func() error {
			listener, err := net.Listen("tcp", process.HealthAddress)
			if err != nil {
				return fmt.Errorf("health_address: %w", err)
			}
			return httpapi.ServeHealth(ctx, listener, opened.health)
		})
	}
	group.Go(func() error { return opened.serve(ctx, opened.api) })
	return group.Wait()
}
