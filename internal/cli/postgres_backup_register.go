package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/datadir"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// readBackupLabel takes "-" for the standard input.
func readBackupLabel(command *cobra.Command, path string) (backup.Label, error) {
	input := command.InOrStdin()
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return backup.Label{}, err
		}
		defer file.Close()
		input = file
	}
	text, err := io.ReadAll(io.LimitReader(input, backup.MaxLabelBytes))
	if err != nil {
		return backup.Label{}, err
	}
	label, err := backup.ParseLabel(string(text))
	return label, withExitStatus(exitRefused, err)
}

// findSystemID returns that of the backup whose label is at labelPath. given is the value of --system-id.
func findSystemID(labelPath string, given walformat.SystemID) (walformat.SystemID, error) {
	var start *datadir.RecoveryStart
	var err error
	if labelPath != "-" {
		start, err = datadir.ReadRecoveryStart(filepath.Dir(labelPath))
	}
	switch {
	case start == nil && given == 0:
		return 0, cmp.Or(err, newUsageError("a label does not name its database, and no %s is beside this one; "+
			"pass --system-id, as the backup's tool shows it", datadir.ControlPath))
	case start == nil:
		return given, nil
	case given != 0 && given != start.SystemID:
		return 0, newUsageError("--system-id is %d, but the %s beside the label has %d", given, datadir.ControlPath, start.SystemID)
	}
	return start.SystemID, nil
}

func registerBackup(command *cobra.Command, log *admin.Client, options restore.Options, label backup.Label) error {
	ctx := command.Context()
	view, err := log.GetConfiguration(ctx)
	if err != nil {
		return err
	}
	logClient, repository, err := openLogBackups(ctx, command, view, options)
	var backups []*backup.Backup
	if err == nil {
		defer logClient.Close()
		repository.Policy = newPolicyCheck(log, view, options.Timeout)
		backups, err = repository.List(ctx)
	}
	var registered *backup.Backup
	if err == nil {
		registered, err = repository.Register(ctx, backups, label, options.Timeout)
	}
	if errors.Is(err, restore.ErrNoArchive) || errors.Is(err, walformat.ErrMismatch) || errors.Is(err, logview.ErrReleasedWAL) {
		return withExitStatus(exitRefused, err)
	} else if err != nil {
		return err
	}
	return printReport(command, map[string]any{"backup": describeBackup(registered)}, func(output io.Writer) {
		fmt.Fprintf(output, "%q is registered as backup %s, and restores to %s or later.\n",
			registered.Registration.Name, registered.ID, formatTargetTime(registered.FinishedAt))
	})
}

func newBackupRegisterCommand() *cobra.Command {
	options := restore.Options{Source: logview.Source{Timeout: time.Minute}}
	var name string
	var systemID uint64
	command := &cobra.Command{
		Use:   "register LABEL_FILE",
		Short: "Record a backup that another tool keeps",
		Long: `Record a finished base backup by its file backup_label, or by the standard input for '-'.
The log must be of the same database, and have the backup's checkpoint and the record
with which the database ended it.

The backup then counts for 'check', 'postgres trim --backup' and recovery_window. Its files
are not read: register it only after its tool has reported success. Restore it with that
tool, and 'postgres restore-wal' as restore_command. Repeating the command changes nothing.`,
		Example: `  pgbackrest repo-get backup/ehr/20270110-020003F/pg_data/backup_label.gz | gunzip |
    epochlog postgres backup register - --name 20270110-020003F --system-id 7458123456789012345`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Timeout <= 0 {
				return newUsageError("--timeout must be positive")
			} else if len(name) > topology.MaxTextBytes {
				return newUsageError("--name has %d bytes, expected at most %d", len(name), topology.MaxTextBytes)
			}
			label, err := readBackupLabel(command, arguments[0])
			if err != nil {
				return err
			}
			label.Name = cmp.Or(name, label.Name)
			if label.SystemID, err = findSystemID(arguments[0], walformat.SystemID(systemID)); err != nil {
				return err
			}
			return runWithAdminClient(func(command *cobra.Command, log *admin.Client, _ []string) error {
				return registerBackup(command, log, options, label)
			})(command, nil)
		},
	}
	flags := command.Flags()
	flags.StringVar(&name, "name", "", "the backup's `name` in its tool (default: the LABEL in the file)")
	flags.Uint64Var(&systemID, "system-id", 0,
		"system identifier of the backup's database, as its tool shows that `number` (default: from global/pg_control beside LABEL_FILE)")
	flags.Var((*units.Duration)(&options.Timeout), "timeout",
		"fail when the cluster or the archive does not answer, or the log lacks the backup's WAL, for this long")
	addArchiveSettingsFlag(flags, &options.ArchiveSettingsPath)
	addJSONFlag(command)
	return command
}
