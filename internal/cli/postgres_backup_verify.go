package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/restore"
)

// verifyBackup updates the state of b by its contents.
func verifyBackup(command *cobra.Command, repository *backup.Repository, b *backup.Backup, jobCount int) error {
	line := newProgressLine(command.ErrOrStderr())
	markErr, err := repository.Verify(command.Context(), b, jobCount, showBytes(line, "Verifying "+b.ID))
	if line.finish(); markErr != nil {
		printProgress(command, "WARNING: other commands will not know this result, since it cannot be stored: %s",
			sanitizeText(markErr.Error()))
	}
	return err
}

// backupVerification is the output of `backup verify`.
type backupVerification struct {
	Backup backupReport `json:"backup"`
	// Recovery is the result of --restore.
	Recovery *restore.Recovery `json:"recovery,omitempty"`
}

func (v backupVerification) writeText(output io.Writer) {
	if v.Backup.State != backup.StateRestorable {
		fmt.Fprintf(output, "Backup %s CANNOT be restored: %s.\n", v.Backup.ID, sanitizeText(v.Backup.Problem))
		return
	}
	if v.Backup.Registration != nil {
		fmt.Fprintf(output, "The log has the WAL of backup %s. Its files are NOT checked; use the tool that keeps them.\n", v.Backup.ID)
	} else {
		fmt.Fprintf(output, "Backup %s is intact, and the log has its WAL.\n", v.Backup.ID)
	}
	if !v.Backup.ReachesLogEnd {
		fmt.Fprintln(output, "WARNING: its WAL does not lead to the end of the log.")
	}
	if v.Recovery == nil {
		return
	}
	fmt.Fprintf(output, "PostgreSQL recovered it to %s on timeline %d, and the copy is removed.\n", v.Recovery.LSN, v.Recovery.Timeline)
	if v.Recovery.LastCommitTime != nil {
		fmt.Fprintf(output, "The last commit that it replayed is of %s.\n", v.Recovery.LastCommitTime.Format(time.RFC3339Nano))
	}
}

type backupVerifier struct {
	options        restore.RecoveryOptions
	jobs           jobsFlag
	isDrill        bool
	drillDirectory string
}

func (v *backupVerifier) run(command *cobra.Command, logClient *client.Client, repository *backup.Repository, b *backup.Backup) error {
	if err := b.CheckStored(); err != nil && v.isDrill {
		return withExitStatus(exitRefused, err)
	}
	if err := verifyBackup(command, repository, b, v.jobs.getCount()); err != nil {
		return err
	}
	report := backupVerification{Backup: describeBackup(b)}
	if v.isDrill && b.State == backup.StateRestorable {
		line, options := newProgressLine(command.ErrOrStderr()), v.options
		options.Report = line.wrapReport(options.Report)
		fetch := restore.Fetch{Repository: repository, JobCount: v.jobs.getCount(), Progress: showBytes(line, "Fetching")}
		recovery, err := restore.RunDrill(command.Context(), logClient, fetch, b, v.drillDirectory, options)
		if line.finish(); err != nil {
			return fmt.Errorf("the drill of backup %s failed: %w", b.ID, err)
		}
		report.Recovery = &recovery
	}
	if err := printReport(command, report, report.writeText); err != nil || b.State == backup.StateRestorable {
		return err
	}
	return withExitStatus(exitError, errReported)
}

func newBackupVerifyCommand() *cobra.Command {
	var verifier backupVerifier
	source := walSourceFlags{options: &verifier.options.Options}
	command := &cobra.Command{
		Use:   "verify [ID]",
		Short: "Read a whole backup, or rehearse its restore",
		Long: `Check every object of a backup, by default the latest, and read the WAL that makes it
consistent. A damaged backup no longer counts, until it passes again.

With --restore, run as PostgreSQL's user, it also recovers the backup to the end of
the log in a temporary directory, and removes that. The drill does not connect to
the database, write to the log, listen on a port or run archive_command.

The exit status is 1 if the backup cannot be restored.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if source.archive.url != "" {
				_ = command.Flags().Set("allow-stale", "true") // A drill gives up nothing at the archive's end.
			}
			if verifier.options.RestoreCommand, err = source.formatRestoreCommand(command); err != nil {
				return err
			}
			return source.runWithBackups(command, func(logClient *client.Client, stored *backup.Repository, backups []*backup.Backup) error {
				b, err := selectBackup(backups, append(arguments, latestBackupID)[0])
				if err != nil {
					return err
				}
				return verifier.run(command, logClient, stored, b)
			})
		},
	}
	flags := command.Flags()
	source.addTo(flags)
	verifier.jobs.addTo(flags)
	flags.BoolVar(&verifier.isDrill, "restore", false, "also recover the backup with PostgreSQL, in a temporary directory")
	flags.StringVar(&verifier.drillDirectory, "directory", "/var/tmp",
		"`directory` for the copy of --restore, with twice the database's size free")
	addReplayFlags(flags, &verifier.options)
	addJSONFlag(command)
	return command
}
