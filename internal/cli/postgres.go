package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/postgres"
	"github.com/epochlog/epochlog/internal/units"
)

func newPostgresCommand() *cobra.Command {
	command := &cobra.Command{Use: "postgres", Short: "Keep a PostgreSQL database's WAL in the log, and restore from it"}
	command.AddCommand(newPostgresReceiveCommand(), newPostgresRestoreCommand(), newPostgresTrimCommand())
	return command
}

func newPostgresReceiveCommand() *cobra.Command {
	var options postgres.ReceiveOptions
	command := &cobra.Command{
		Use:   "receive",
		Short: "Stream WAL into the log, as a synchronous standby",
		Long: `Stream a database's physical WAL into the log until interrupted.

A position is reported to PostgreSQL only once it is saved. With the application
name in synchronous_standby_names, a COMMIT that returns is therefore saved.
The receiver keeps no state: restart it anywhere, or run a second as a spare.
It needs PostgreSQL 15 or later, and a log that holds nothing else.`,
		Example: `  epochlog postgres receive --dsn "host=db1 user=replicator"`,
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			logClient, err := openClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
			return postgres.Receive(command.Context(), logClient, options)
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.DSN, "dsn", "", "libpq connection `string`; PGHOST, PGUSER, ~/.pgpass and the like also apply")
	flags.StringVar(&options.Slot, "slot", "epochlog", "physical replication slot, created if missing")
	flags.StringVar(&options.ApplicationName, "application-name", "epochlog", "`name` to list in synchronous_standby_names")
	flags.BoolVar(&options.AllowFork, "allow-fork", false, "follow a timeline that abandons transactions in the log, as after point-in-time recovery")
	return command
}

func newPostgresTrimCommand() *cobra.Command {
	source := postgres.Source{Timeout: 30 * time.Second}
	var isDryRun bool
	command := &cobra.Command{
		Use:   "trim BACKUP_DIRECTORY",
		Short: "Discard the WAL before a base backup",
		Long: `Discard the WAL before the base backup that pg_basebackup wrote to
BACKUP_DIRECTORY. Older backups can no longer be restored afterwards.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			logClient, err := openClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			plan, err := postgres.PlanTrim(command.Context(), logClient, source, arguments[0])
			if errors.Is(err, postgres.ErrMismatch) {
				return withExitStatus(exitRefused, err)
			} else if err != nil {
				return err
			}
			verb := "Would trim"
			if !isDryRun {
				ctx, cancel := context.WithTimeout(command.Context(), source.Timeout)
				defer cancel()
				if err := logClient.Trim(ctx, plan.Offset); err != nil {
					return withOutcomeStatus(err)
				}
				verb = "Trimmed"
			}
			return printReport(command, plan, func(output io.Writer) {
				fmt.Fprintf(output, "%s %d records before offset %d, which is WAL at %s on timeline %d.\n", verb, plan.RecordCount, plan.Offset, plan.LSN, plan.Timeline)
			})
		},
	}
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the offset and change nothing")
	command.Flags().Var((*units.Duration)(&source.Timeout), "timeout", "fail when the cluster does not answer for this long")
	addJSONFlag(command)
	return command
}
