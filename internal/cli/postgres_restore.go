package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	// exitAbortRecovery is above 125, so PostgreSQL aborts recovery. It takes any
	// lower status for the end of the WAL, and would open the database without the
	// remaining commits.
	exitAbortRecovery = 200
	// readAheadFlag marks the background process of restore-wal, which inherits
	// its listening socket as readAheadDescriptor.
	readAheadFlag       = "serve-read-ahead"
	readAheadDescriptor = 3
	sessionPollInterval = 200 * time.Millisecond
)

func newPostgresRestoreCommand() *cobra.Command {
	options := postgres.RestoreOptions{DataDirectory: ".", Source: postgres.Source{Timeout: 30 * time.Second}}
	var isReadAhead bool
	var source archiveFlags
	abort := func(err error) error { return withExitStatus(exitAbortRecovery, err) }
	command := &cobra.Command{
		Use:   "restore-wal FILE PATH",
		Short: "Rebuild one WAL file; use it as restore_command",
		Long: `Rebuild the WAL segment or timeline history file named FILE at PATH.

The exit status is 1 only if FILE is beyond the end of the WAL, or is the last
segment and the server's own copy has all of its WAL. Every other failure gives
status 200, on which PostgreSQL aborts recovery instead of opening the database
without the remaining commits.

With --archive it needs no cluster and no context. The archive's end is not the
log's, so recovery aborts there unless --allow-stale is given.

During a recovery, a background process reads the following segments ahead.`,
		Example: `  restore_command = 'epochlog postgres restore-wal --context /etc/epochlog/reader.toml --site east %f %p'`,
		Args: func(command *cobra.Command, arguments []string) error {
			return abort(cobra.ExactArgs(2)(command, arguments))
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			// An immediate shutdown sends SIGQUIT, for which Go would print every stack to the server's log.
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGQUIT)
			defer stop()
			command.SetContext(ctx)
			options.ArchiveURL, options.ArchiveSettingsPath, options.Cluster = source.url, source.settingsPath, client.ClusterID(source.cluster)
			if err := source.validate(); err != nil && !isReadAhead {
				return abort(err)
			}
			if isReadAhead {
				// Nobody reads this process's result, except a postmaster that is PID 1,
				// which takes any status above 1 for the crash of a backend.
				return withExitStatus(exitError, runRestore(command, options, arguments, serveReadAhead))
			}
			debug.SetTraceback("crash") // A panic would otherwise exit with status 2.
			options.StartReadAhead = func(listener *os.File) error { return startReadAhead(command, arguments, listener) }
			err := runRestore(command, options, arguments, postgres.Restore)
			if errors.Is(err, postgres.ErrNotFound) {
				return fmt.Errorf("%s is %w", arguments[0], err)
			}
			return abort(err)
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return abort(err) })
	flags := command.Flags()
	flags.StringVar(&options.Node, "node", "", "read only from the node with this `name`")
	flags.StringVar(&options.Site, "site", "", "read from any node of the site with this `name`")
	flags.BoolVar(&options.AllowStale, "allow-stale", false, "end where the copy of --node or --archive ends, without a primary to confirm it; commits that it lacks are lost")
	flags.StringVar(&source.url, "archive", "", "read the archive at this `URL`, without a cluster")
	source.addTo(flags)
	flags.BoolVar(&options.SkipPartial, "skip-partial", false, "serve only complete segments; ignored in a recovery, which needs every commit")
	flags.Var((*units.Duration)(&options.Timeout), "timeout", "abort when the cluster does not answer for this long")
	flags.BoolVar(&isReadAhead, readAheadFlag, false, "")
	flags.Lookup(readAheadFlag).Hidden = true
	return command
}

type restoreFunction func(ctx context.Context, logClient *client.Client, options postgres.RestoreOptions, name, path string) error

func runRestore(command *cobra.Command, options postgres.RestoreOptions, arguments []string, restore restoreFunction) error {
	if options.ArchiveURL != "" && options.Node+options.Site != "" {
		return errors.New("--archive excludes --node and --site")
	} else if options.ArchiveURL != "" {
		return restore(command.Context(), nil, options, arguments[0], arguments[1])
	}
	if options.AllowStale && options.Node == "" || options.Node != "" && options.Site != "" {
		return errors.New("--allow-stale needs --node or --archive, and --node excludes --site")
	}
	clientOptions, err := client.LoadOptions(findContextPath(command))
	if err != nil {
		return err
	}
	logClient, err := client.New(clientOptions)
	if err != nil {
		return err
	}
	defer logClient.Close()
	options.Cluster = clientOptions.Cluster
	return restore(command.Context(), logClient, options, arguments[0], arguments[1])
}

func serveReadAhead(ctx context.Context, logClient *client.Client, options postgres.RestoreOptions, name, path string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitForSessionEnd(ctx)
		cancel()
	}()
	return postgres.ServeReadAhead(ctx, logClient, options, name, path, os.NewFile(readAheadDescriptor, "listener"))
}

// waitForSessionEnd returns once the leader of this process's session has
// exited. That is PostgreSQL's startup process, which exits with the recovery.
func waitForSessionEnd(ctx context.Context) {
	leader, _ := unix.Getsid(0) // It cannot fail for the calling process.
	for ctx.Err() == nil && !errors.Is(unix.Kill(leader, 0), unix.ESRCH) {
		wait.Sleep(ctx, sessionPollInterval)
	}
}

// startReadAhead runs the same command in the background. It stays in the
// process group to which PostgreSQL sends its shutdown signals.
func startReadAhead(command *cobra.Command, arguments []string, listener *os.File) error {
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	background := exec.Command(executable, "postgres", command.Name(), "--"+readAheadFlag) //nolint:noctx // It outlives this process.
	command.Flags().Visit(func(flag *pflag.Flag) {
		background.Args = append(background.Args, "--"+flag.Name+"="+flag.Value.String())
	})
	background.Args = append(append(background.Args, "--"), arguments...)
	background.ExtraFiles = []*os.File{listener}
	return background.Start()
}
