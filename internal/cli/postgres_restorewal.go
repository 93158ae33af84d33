package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime/debug"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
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
	// standbyTimeout is the default of --timeout for a standby, which does not stream while it waits.
	standbyTimeout = 3 * time.Second
)

func newPostgresRestoreWALCommand() *cobra.Command {
	options := restore.Options{DataDirectory: "."}
	var isReadAhead bool
	source := walSourceFlags{options: &options}
	abort := func(err error) error { return withExitStatus(exitAbortRecovery, err) }
	command := &cobra.Command{
		Use:   "restore-wal FILE PATH",
		Short: "Rebuild one WAL file; use it as restore_command",
		Long: `Rebuild the WAL segment or timeline history file named FILE at PATH.

The exit status is 1 if FILE is beyond the end of the WAL, or is the last
segment and the server's own copy has all of its WAL. Any other failure gives
status 200, on which PostgreSQL aborts recovery instead of opening the database
without the remaining commits. So does a recovery target that the backup inherited.
Start the line with the example's trap: a process that cannot start, for lack of
memory or PIDs, exits with 2, which PostgreSQL would take for the end of the WAL.
A line without the trap gets status 200 at once, as does a server that starts
with a wal_keep_size below four segments.

A standby gets status 1 when the log cannot be read, after 3s unless --timeout is
given, and continues with pg_wal and its primary. Any promotion is canceled
unless the standby has replayed the log.

With --archive it needs no cluster and no context. The archive's end is not the
log's, so a recovery without a target aborts there unless --allow-stale is given.

During a recovery, a background process reads the following segments ahead.`,
		Example: "  restore_command = '" + strings.ReplaceAll(restore.RestoreCommandPrefix, "'", "''") + `epochlog postgres restore-wal --context /etc/epochlog/reader.toml --site east %f %p'
  wal_keep_size = '1GB'`,
		Args: func(command *cobra.Command, arguments []string) error {
			return abort(cobra.ExactArgs(2)(command, arguments))
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			// An immediate shutdown sends SIGQUIT, for which Go would print every stack to the server's log.
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGQUIT)
			defer stop()
			command.SetContext(ctx)
			if !command.Flags().Changed("timeout") && datadir.IsStandby(options.DataDirectory) {
				options.Timeout = standbyTimeout
			}
			if isReadAhead {
				// Nobody reads this process's result, except a postmaster that is PID 1,
				// which takes any status above 1 for the crash of a backend.
				return withExitStatus(exitError, source.runWithLog(command, func(logClient *client.Client) error {
					return serveReadAhead(command.Context(), logClient, options, arguments[0], arguments[1])
				}))
			}
			debug.SetTraceback("crash") // A panic would otherwise exit with status 2.
			options.StartReadAhead = func(listener *os.File) error { return startReadAhead(command, arguments, listener) }
			err := source.runWithLog(command, func(logClient *client.Client) error {
				return restore.Restore(command.Context(), logClient, options, arguments[0], arguments[1])
			})
			if errors.Is(err, logview.ErrNotFound) {
				return fmt.Errorf("%s is %w", arguments[0], err)
			} else if errors.Is(err, restore.ErrRetryLater) {
				return withExitStatus(exitError, fmt.Errorf("%s: %w", arguments[0], err))
			}
			return abort(err)
		},
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error { return abort(err) })
	flags := command.Flags()
	source.addTo(flags)
	flags.BoolVar(&options.SkipPartial, "skip-partial", false, "serve only complete segments; ignored in a recovery, which needs every commit")
	flags.BoolVar(&isReadAhead, readAheadFlag, false, "")
	flags.Lookup(readAheadFlag).Hidden = true
	return command
}

func serveReadAhead(ctx context.Context, logClient *client.Client, options restore.Options, name, path string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		waitForSessionEnd(ctx)
		cancel()
	}()
	return restore.ServeReadAhead(ctx, logClient, options, name, path, os.NewFile(readAheadDescriptor, "listener"))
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
