package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/receiver"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const archivePollInterval = 100 * time.Millisecond

// backupCreation is the result of `backup create` for one log.
type backupCreation struct {
	Log string `json:"log"`
	// Backup is the new backup or, if IsSkipped is true, the one that is recent enough.
	Backup    *backupReport `json:"backup,omitempty"`
	IsSkipped bool          `json:"is_skipped,omitempty"`
	Error     string        `json:"error,omitempty"`
}

func (c backupCreation) writeText(output io.Writer) {
	switch b := c.Backup; {
	case b == nil:
	case c.IsSkipped:
		fmt.Fprintf(output, "%s: backup %s of %s is recent enough.\n", c.Log, b.ID, b.FinishedAt.Format(time.RFC3339))
	default:
		fmt.Fprintf(output, "%s: backup %s holds %s in %s, and restores to %s or later.\n", c.Log, b.ID,
			units.FormatBytes(b.ByteCount), units.FormatBytes(b.StoredBytes), formatTargetTime(b.FinishedAt))
	}
}

type backupCreator struct {
	backup.CreateOptions
	dsn, settingsPath string
	maxAge            units.Duration
	jobs              jobsFlag
}

func newBackupCreateCommand() *cobra.Command {
	creator := backupCreator{CreateOptions: backup.CreateOptions{Timeout: time.Minute}}
	command := &cobra.Command{
		Use:   "create",
		Short: "Take a base backup into the log's archive",
		Long: `Stream a base backup of the database's primary into the log's archive. It logs in as
'postgres attach' has set, or with --dsn, and needs write access to the archive.

The backup counts once the log has saved its WAL. A server that the log does not
follow is refused. With a pattern, it backs up one database after the other, skips
the logs that hold no WAL, and goes on after a failure. It also deletes what a
backup that was killed over a day ago has left.`,
		Example: `  epochlog postgres backup create --log orders
  epochlog postgres backup create --log '*' --if-older-than 7d`,
		RunE: runWithClusterClient(creator.run),
	}
	hideDSNInUsageErrors(command)
	flags := command.Flags()
	flags.StringVar(&creator.dsn, "dsn", "", "libpq connection `string` (default: the hosts and user of 'postgres attach')")
	flags.Var(&creator.maxAge, "if-older-than", "do nothing if a backup that reaches the end of the log is at most this old")
	flags.BoolVar(&creator.IsCheckpointSpread, "spread-checkpoint", false,
		"wait for a checkpoint at the usual pace, which disturbs a busy database less")
	flags.Var((*units.Duration)(&creator.Timeout), "timeout",
		"fail when the cluster, the archive or the database does not answer, or the log lacks the backup's WAL, for this long")
	addArchiveSettingsFlag(flags, &creator.settingsPath)
	creator.jobs.addTo(flags)
	addJSONFlag(command)
	return command
}

func (c *backupCreator) run(command *cobra.Command, cluster *admin.Client, _ []string) (err error) {
	name := getLogName(command)
	logs := []*admin.Client{cluster.ForLog(name)}
	switch {
	case c.Timeout <= 0:
		return newUsageError("--timeout must be positive")
	case isLogPattern(name) && c.dsn != "":
		return newUsageError("--dsn names one database, and %q is a pattern of logs", name)
	case isLogPattern(name):
		if logs, err = bindLogs(command, cluster, []string{name}, false); err != nil {
			return err
		}
	}
	creations, failures := []backupCreation{}, []error(nil)
	for _, log := range logs {
		creation := backupCreation{Log: log.GetLogName()}
		view, err := log.GetConfiguration(command.Context())
		if isLogPattern(name) && (admin.IsUnknownLog(err) || err == nil && !holdsWAL(&view.Configuration)) {
			continue
		} else if err == nil {
			err = c.createBackup(command, log, view, &creation)
		}
		if err != nil {
			creation.Error, failures = err.Error(), append(failures, nameLogInError(log, err))
		}
		if err := printText(command, creation.writeText); err != nil {
			return err
		}
		if creations = append(creations, creation); command.Context().Err() != nil {
			break
		}
	}
	return errors.Join(append(failures, printReport(command, map[string]any{"logs": creations}, func(io.Writer) {}))...)
}

func holdsWAL(configuration *topology.Configuration) bool {
	return configuration.LogKind == topology.LogKindPostgres || configuration.Database != nil
}

// openLogBackups opens the backups of a log that need not be the command's. The caller closes the client.
func openLogBackups(
	ctx context.Context, command *cobra.Command, view *topology.View, options restore.Options,
) (*client.Client, *backup.Repository, error) {
	clientOptions, err := loadClientOptions(command)
	if err != nil {
		return nil, nil, err
	}
	clientOptions.Log = view.GetName()
	logClient, err := client.New(clientOptions)
	if err != nil {
		return nil, nil, err
	}
	repository, err := restore.OpenBackups(ctx, logClient, &view.Configuration, options)
	if err != nil {
		logClient.Close()
		return nil, nil, err
	}
	return logClient, repository, nil
}

// waitForArchiveID returns the log's configuration once a node has reached a new archive, or else the last one before timeout.
func waitForArchiveID(ctx context.Context, log *admin.Client, view *topology.View, timeout time.Duration) (_ *topology.View, err error) {
	deadline := time.Now().Add(timeout)
	for err == nil && view.Policy.Archive.URL != "" && view.Archive.ID == "" && time.Now().Before(deadline) {
		if err = wait.Sleep(ctx, archivePollInterval); err == nil {
			view, err = log.GetConfiguration(ctx)
		}
	}
	return view, err
}

// newPolicyCheck returns one that waits up to timeout for the cluster. Without a witness majority, which any change
// needs, it takes the newest configuration that a process knows.
func newPolicyCheck(log *admin.Client, initial *topology.View, timeout time.Duration) *backup.PolicyCheck {
	readCurrent := func(ctx context.Context) (*topology.Configuration, error) {
		for deadline := time.Now().Add(timeout); ; {
			view, err := log.ReadCommittedLog(ctx, initial)
			if err != nil {
				view, err = log.GetConfiguration(ctx)
			}
			if err == nil {
				return &view.Configuration, nil
			} else if admin.IsUnknownLog(err) || time.Now().After(deadline) || wait.Sleep(ctx, archivePollInterval) != nil {
				return nil, err
			}
		}
	}
	return &backup.PolicyCheck{Initial: &initial.Configuration, ReadCurrent: readCurrent}
}

func (c *backupCreator) createBackup(command *cobra.Command, log *admin.Client, view *topology.View, creation *backupCreation) error {
	ctx, options := command.Context(), c.CreateOptions
	view, err := waitForArchiveID(ctx, log, view, c.Timeout)
	if err != nil {
		return err
	}
	source := restore.Options{Source: logview.Source{Timeout: c.Timeout}, ArchiveSettingsPath: c.settingsPath}
	logClient, repository, err := openLogBackups(ctx, command, view, source)
	if err != nil {
		return err
	}
	defer logClient.Close()
	backups, err := repository.List(ctx)
	if err != nil {
		return err
	}
	// A store that refuses deletions must still get backups.
	if err := repository.DeleteAbandoned(ctx, backups, time.Now()); err != nil {
		printProgress(command, "WARNING: %s: cannot delete an interrupted backup: %s", creation.Log, sanitizeText(err.Error()))
	}
	if err := repository.CopyDescriptors(ctx, backups); err != nil {
		printProgress(command, "WARNING: %s: cannot copy the descriptor of a backup: %s", creation.Log, sanitizeText(err.Error()))
	}
	repository.Policy = newPolicyCheck(log, view, c.Timeout)
	current := backup.FindCurrent(backup.ListStored(backups))
	if current != nil && !current.IsInherited && time.Since(current.FinishedAt).Abs() < time.Duration(c.maxAge) {
		creation.Backup, creation.IsSkipped = new(describeBackup(current)), true
		return nil
	}
	if options.DSNs = []string{c.dsn}; c.dsn == "" && view.Database == nil {
		return errors.New("no database is attached to the log; pass --dsn, or run `epochlog postgres attach`")
	} else if c.dsn == "" {
		options.DSNs = receiver.ListDSNs(view.Database, url.Values{})
	}
	line := newProgressLine(command.ErrOrStderr())
	defer line.finish()
	options.JobCount, options.Progress = c.jobs.getCount(), showBytes(line, creation.Log+": Copying")
	options.OnStage = func(stage string) { line.showStage(creation.Log + ": " + stage) }
	options.OnWarning = func(text string) {
		line.finish()
		printProgress(command, "WARNING: %s: %s", creation.Log, sanitizeText(text))
	}
	created, err := repository.Create(ctx, logClient, options)
	if err == nil {
		creation.Backup = new(describeBackup(created))
	}
	return err
}
