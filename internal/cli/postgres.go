package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/hint"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/units"
)

func newPostgresCommand() *cobra.Command {
	command := &cobra.Command{Use: "postgres", Short: "Keep a PostgreSQL database's WAL in the log, and restore from it"}
	command.AddCommand(newPostgresAttachCommand(), newPostgresDetachCommand(), newPostgresDemoCommand(), newPostgresWrapCommand())
	command.AddCommand(newPostgresSetupCommand(), newPostgresDoctorCommand(), newPostgresBackupCommand())
	command.AddCommand(newPostgresReceiveCommand(), newPostgresServeCommand(), newPostgresRestoreCommand(), newPostgresRestoreWALCommand(), newPostgresFenceCommand(), newPostgresTrimCommand())
	return command
}

// openPostgresClient returns a client that may append to a log of WAL, and trim it.
func openPostgresClient(command *cobra.Command) (*client.Client, error) {
	options, err := loadClientOptions(command)
	if err != nil {
		return nil, err
	}
	options.LogKind = client.LogKindPostgres
	return client.New(options)
}

// receiverNameDefault describes the default of each flag that setReceiverNames fills.
const receiverNameDefault = " (default epochlog, or for a named log epochlog_NAME)"

// setReceiverNames gives each of the flags that is not on the command line the name of the receiver of the command's log.
func setReceiverNames(command *cobra.Command, flagNames ...string) {
	for _, name := range flagNames {
		if flag := command.Flags().Lookup(name); !flag.Changed {
			_ = flag.Value.Set(receiver.GetDefaultName(getLogName(command))) // It takes any string.
		}
	}
}

// resolveReceiverNames is setReceiverNames for the flags that hold one name each, which it also checks.
func resolveReceiverNames(command *cobra.Command, flagNames ...string) error {
	setReceiverNames(command, flagNames...)
	for _, name := range flagNames {
		if value := command.Flags().Lookup(name).Value.String(); receiver.CheckName(getLogName(command), value) != nil {
			return newUsageError("--%s is %q, expected %q: only the log default can have another, since two logs must never share it",
				name, value, receiver.GetDefaultName(getLogName(command)))
		}
	}
	return nil
}

func addReceiverNameFlags(flags *pflag.FlagSet, slot, applicationName *string) {
	flags.StringVar(slot, "slot", "", "physical replication slot, created if missing"+receiverNameDefault)
	flags.StringVar(applicationName, "application-name", "", "`name` to list in synchronous_standby_names"+receiverNameDefault)
}

// printHint prints a line whose suggested commands concern the log of command.
func printHint(command *cobra.Command, output io.Writer, line string) {
	fmt.Fprintln(output, hint.AddLogFlag(line, getLogName(command)))
}

func newPostgresReceiveCommand() *cobra.Command {
	options := receiver.ReceiveOptions{AsyncTimeout: time.Minute}
	command := &cobra.Command{
		Use:   "receive",
		Short: "Stream WAL into the log, as a synchronous standby",
		Long: `Stream a database's physical WAL into the log until interrupted.

A position is reported to PostgreSQL only once it is saved, so a COMMIT that waits
for the receiver is saved when it returns. If synchronous_standby_names or
synchronous_commit lets commits return without it, the receiver says so, and
fails after --async-timeout. It attaches to the first primary among the DSN's hosts.
The receiver keeps no state: restart it anywhere, or run a second as a spare.
It needs PostgreSQL 15 or later, and a log that holds nothing else.`,
		Example: `  epochlog postgres receive --dsn "host=db1 user=replicator"`,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := resolveReceiverNames(command, "slot", "application-name"); err != nil {
				return err
			}
			logClient, err := openPostgresClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			if refusal := refuseNameOfOtherLog(command, options.ApplicationName); refusal != nil {
				if bounds, err := logClient.GetBounds(command.Context()); err == nil && bounds.SavedOffset == 0 { // Receive reports any error.
					return refusal
				}
			}
			logger, stopLogger := startLogger(command.ErrOrStderr(), newTextHandler)
			defer stopLogger()
			options.Logger, options.LogName = logger, getLogName(command)
			return receiver.Receive(command.Context(), logClient, options)
		},
	}
	hideDSNInUsageErrors(command)
	flags := command.Flags()
	flags.StringVar(&options.DSN, "dsn", "", "libpq connection `string`; PGHOST, PGUSER, ~/.pgpass and the like also apply")
	addReceiverNameFlags(flags, &options.Slot, &options.ApplicationName)
	flags.BoolVar(&options.AllowFork, "allow-fork", false, "follow a server that lacks transactions in the log, as after point-in-time recovery")
	flags.Var((*units.Duration)(&options.AsyncTimeout), "async-timeout", "fail when commits have not had to wait for the receiver for this long; 0 never fails")
	addAcceptAsyncFlag(flags, &options.AcceptedNames)
	return command
}

func addAcceptAsyncFlag(flags *pflag.FlagSet, names *[]string) {
	flags.StringArrayVar(names, "accept-async", nil,
		"accept that commits do not wait for the log because of this `exception`: database:NAME, role:NAME, role:NAME@DATABASE, subscription:NAME or standby:NAME; repeatable")
}

// hideDSNInUsageErrors makes a command take no arguments, and replaces the usage
// errors that quote the command line, which may hold a password.
func hideDSNInUsageErrors(command *cobra.Command) {
	command.Args = func(_ *cobra.Command, arguments []string) error {
		if len(arguments) > 0 {
			return fmt.Errorf("%d arguments, expected none; pass the connection string in quotes, after --dsn", len(arguments))
		}
		return nil
	}
	command.SetFlagErrorFunc(func(_ *cobra.Command, err error) error {
		if unknown, ok := errors.AsType[*pflag.NotExistError](err); ok && unknown.GetSpecifiedShortnames() != "" {
			return fmt.Errorf("unknown shorthand flag -%s; flags start with two dashes", unknown.GetSpecifiedName())
		}
		return err
	})
}

func newPostgresTrimCommand() *cobra.Command {
	source := logview.Source{Timeout: 30 * time.Second}
	var isDryRun bool
	var backupID, settingsPath string
	command := &cobra.Command{
		Use:   "trim BACKUP_DIRECTORY | --backup ID",
		Short: "Discard the WAL before a base backup",
		Long: `Discard the WAL before the base backup that pg_basebackup wrote to
BACKUP_DIRECTORY, as plain files or tar archives, or before a backup in the archive.
Older backups can be restored afterwards only while the log's archive has their WAL.

It first reads the whole backup, and refuses unless every file matches the
manifest, the backup's database wrote this log, and the log holds the WAL up to
the backup's end. It asks for confirmation only at a terminal.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if (len(arguments) == 0) == (backupID == "") {
				return newUsageError("name one backup, as BACKUP_DIRECTORY or with --backup")
			}
			logClient, err := openPostgresClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			var plan basebackup.TrimPlan
			if backupID == "" {
				plan, err = basebackup.PlanTrim(command.Context(), logClient, source, arguments[0])
			} else {
				plan, err = planStoredTrim(command, logClient, restore.Options{Source: source, ArchiveSettingsPath: settingsPath}, backupID)
			}
			if errors.Is(err, walformat.ErrMismatch) || errors.Is(err, basebackup.ErrInvalidBackup) || errors.Is(err, logview.ErrReleasedWAL) {
				return withExitStatus(exitRefused, err)
			} else if err != nil {
				return err
			}
			verb := "Would trim"
			if !isDryRun {
				// Like trim, it is a script's routine, and its argument names what must stay.
				if plan.RecordCount > 0 && isTerminal(command.InOrStdin()) {
					question := fmt.Sprintf("The backup is complete. Discard %d records, the WAL before %s on timeline %d, which every older backup needs?",
						plan.RecordCount, plan.LSN, plan.Timeline)
					if err := confirmAction(command, question); err != nil {
						return err
					}
				}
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
	command.Flags().StringVar(&backupID, "backup", "", "`ID` of a backup in the archive, or latest")
	addArchiveSettingsFlag(command.Flags(), &settingsPath)
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the offset and change nothing")
	command.Flags().Var((*units.Duration)(&source.Timeout), "timeout", "fail when the cluster does not answer, or the log does not reach the backup's end, for this long")
	addYesFlag(command)
	addJSONFlag(command)
	return command
}
