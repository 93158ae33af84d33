package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/postgres/fence"
	"github.com/epochlog/epochlog/internal/units"
)

func newPostgresFenceCommand() *cobra.Command {
	var options fence.Options
	var isLift bool
	timeout := units.Duration(time.Minute)
	command := &cobra.Command{
		Use:   "fence",
		Short: "Refuse further WAL of the current timeline, before a replica is promoted",
		Long: `Save a record after which the log refuses WAL from a server on the current
timeline, so that no further COMMIT returns on the old primary. The receiver
continues once it reaches a promoted server. Repeating the command is safe.

It needs proof that the old primary's commits wait for the log: its saved
shutdown, or a check of a server whose settings are on its command line; see
'postgres wrap'. It refuses for each exception,
unless --accept-async names it here or for the receiver. Here, "server" names the
old primary's own settings, and "unverified" the lack of that proof.

With --dsn, it first checks that the replica's commits will wait for the receiver,
and after fencing waits until the replica has replayed all WAL in the log.
Promote only if the exit status is 0. After a failure the fence may remain:
promote another replica, or run this command with --lift.`,
		Example: `  epochlog postgres fence --dsn "host=db2 user=epochlog" && pg_ctl promote`,
		RunE: func(command *cobra.Command, _ []string) error {
			if isLift && options.DSN != "" {
				return newUsageError("--lift excludes --dsn")
			}
			if command.Flags().Changed("dsn") && options.DSN == "" {
				return newUsageError("--dsn is empty; omit it to fence without waiting for a replica")
			}
			if err := resolveReceiverNames(command, "application-name"); err != nil {
				return err
			}
			logClient, err := openPostgresClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			ctx, cancel := context.WithTimeout(command.Context(), time.Duration(timeout))
			defer cancel()
			var state fence.State
			if isLift {
				state, err = fence.LiftFence(ctx, logClient)
			} else {
				state, err = fence.Fence(ctx, logClient, options)
			}
			switch {
			case errors.Is(err, fence.ErrNotFenced):
				return withExitStatus(exitRefused, err)
			case errors.Is(err, fence.ErrUnconfirmed) && !errors.Is(err, client.ErrUnknown):
				return withExitStatus(exitError, err)
			case err != nil:
				return withOutcomeStatus(err)
			}
			state.UnverifiedReason = hint.AddLogFlag(state.UnverifiedReason, getLogName(command))
			return printReport(command, state, func(output io.Writer) {
				writeFenceState(output, state, getLogName(command), options.DSN != "")
			})
		},
	}
	hideDSNInUsageErrors(command)
	flags := command.Flags()
	flags.StringVar(&options.DSN, "dsn", "", "libpq connection `string` of the replica to check and wait for")
	flags.StringVar(&options.ApplicationName, "application-name", "", "the receiver's `name` in synchronous_standby_names"+receiverNameDefault)
	addAcceptAsyncFlag(flags, &options.AcceptedNames)
	flags.BoolVar(&isLift, "lift", false, "accept the old primary again, after an aborted promotion")
	flags.Var(&timeout, "timeout", "fail after this time")
	addJSONFlag(command)
	return command
}

func writeFenceState(output io.Writer, state fence.State, logName string, hasReplica bool) {
	var ofLog string
	if !isDefaultLog(logName) {
		ofLog = " of log " + logName
	}
	if state.FencedTimeline == 0 {
		fmt.Fprintf(output, "Timeline %d%s is not fenced.\n", state.Timeline, ofLog)
		return
	}
	fmt.Fprintf(output, "Timeline %d%s is fenced. The log ends at %s on timeline %d.\n",
		state.FencedTimeline, ofLog, state.LSN, state.Timeline)
	if state.UnverifiedReason != "" {
		fmt.Fprintln(output, "The old primary is unverified:", sanitizeText(state.UnverifiedReason))
	}
	if hasReplica {
		fmt.Fprintln(output, "The replica has replayed all of it, and can be promoted.")
	} else {
		fmt.Fprintln(output, "No replica was checked: pass --dsn to wait until one has replayed all of it.")
	}
}
