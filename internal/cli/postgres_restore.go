package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/units"
)

// lsnPattern matches a whole LSN. pglogrepl.ParseLSN ignores what follows one.
var lsnPattern = regexp.MustCompile(`^ *[[:xdigit:]]{1,8}/[[:xdigit:]]{1,8}\s*$`)

// walSourceFlags are the flags with which restore and restore-wal select the WAL.
type walSourceFlags struct {
	options *restore.Options
	archive archiveFlags
	flags   *pflag.FlagSet
}

func (f *walSourceFlags) addTo(flags *pflag.FlagSet) {
	f.flags, f.options.Timeout = pflag.NewFlagSet("", pflag.ContinueOnError), 30*time.Second
	f.flags.StringVar(&f.options.Node, "node", "", "read only from the node with this `name`")
	f.flags.StringVar(&f.options.Site, "site", "", "read from any node of the site with this `name`")
	f.flags.BoolVar(&f.options.AllowStale, "allow-stale", false, "end where the copy of --node or --archive ends, without a primary to confirm it; commits that it lacks are lost")
	f.flags.StringVar(&f.archive.url, "archive", "", "read the archive at this `URL`, without a cluster")
	f.archive.addTo(f.flags)
	f.archive.addLogIDTo(f.flags)
	f.flags.Var((*units.Duration)(&f.options.Timeout), "timeout", "abort when the cluster or the archive does not answer for this long")
	flags.AddFlagSet(f.flags)
}

// runWithLog completes the options, and calls run with a client, or with nil for an archive.
func (f *walSourceFlags) runWithLog(command *cobra.Command, run func(*client.Client) error) error {
	options := f.options
	options.ArchiveURL, options.ArchiveSettingsPath, options.Cluster = f.archive.url, f.archive.settingsPath, client.ClusterID(f.archive.cluster)
	options.LogName, options.ArchiveLogID = getLogName(command), ids.LogID(f.archive.logID)
	options.Report = func(format string, arguments ...any) {
		printHint(command, command.ErrOrStderr(), fmt.Sprintf(format, arguments...))
	}
	switch err := f.archive.validate(); {
	case err != nil:
		return err
	case options.ArchiveURL != "" && options.Node+options.Site != "":
		return newUsageError("--archive excludes --node and --site")
	case options.ArchiveURL != "":
		return run(nil)
	case options.AllowStale && options.Node == "" || options.Node != "" && options.Site != "":
		return newUsageError("--allow-stale needs --node or --archive, and --node excludes --site")
	}
	clientOptions, err := loadClientOptions(command)
	if err != nil {
		return err
	}
	logClient, err := client.New(clientOptions)
	if err != nil {
		return err
	}
	defer logClient.Close()
	options.Cluster = clientOptions.Cluster
	return run(logClient)
}

// formatRestoreCommand returns the command line of a restore-wal that reads the same WAL from another working directory.
func (f *walSourceFlags) formatRestoreCommand(command *cobra.Command) ([]string, error) {
	executable, executableErr := os.Executable()
	contextPath, err := filepath.Abs(findContextPath(command))
	if err == nil && f.archive.settingsPath != "" {
		f.archive.settingsPath, err = filepath.Abs(f.archive.settingsPath)
	}
	arguments := []string{executable, "postgres", "restore-wal", "--" + contextFlag + "=" + contextPath}
	if name := getLogName(command); name != "" {
		arguments = append(arguments, "--"+logFlag+"="+name)
	}
	f.flags.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed && (f.archive.url != "" || flag.Name != "archive-settings") { // A cluster's nodes read the archive themselves.
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return arguments, errors.Join(executableErr, err)
}

func newPostgresRestoreCommand() *cobra.Command {
	var options restore.RecoveryOptions
	var stored storedRestoreFlags
	source := walSourceFlags{options: &options.Options}
	command := &cobra.Command{
		Use:   "restore [BACKUP_DIRECTORY] DATA_DIRECTORY",
		Short: "Recover a base backup from the log",
		Long: `Copy a base backup to the empty DATA_DIRECTORY, and replay the log in it, to its end
or to a target. Run it as PostgreSQL's user. The backup is the newest in the log's
archive that precedes the target, or the plain or tar backup in BACKUP_DIRECTORY.

It checks the backup while it copies it, and only reads the backup and the
log. It ignores the recovery settings that the backup has, and leaves none behind.
The result is a database that is shut down: start it as usual.

The exit status is 3 if nothing was restored. After status 1 the directory cannot
be started, and repeating the command continues the replay.`,
		Example: `  epochlog postgres restore /var/lib/postgresql/restored --site east
  epochlog postgres restore restored --target-time '2027-01-08 09:30:00+01' --dry-run
  epochlog postgres restore reports --standby --stream-from pg-serve:5433
  epochlog postgres restore /backups/monday restored`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.DataDirectory, source.archive.isForBackups = arguments[len(arguments)-1], len(arguments) == 1
			if len(arguments) == 2 {
				options.BackupDirectory = arguments[0]
			}
			if slices.Contains(arguments, "") || command.Flags().Changed("target-name") && options.Target.Name == "" {
				return newUsageError("BACKUP_DIRECTORY, DATA_DIRECTORY and --target-name must not be empty")
			}
			if err := stored.applyTo(command, &options); err != nil {
				return err
			}
			if options.RestoreCommand, err = source.formatRestoreCommand(command); err != nil {
				return err
			}
			return source.runWithLog(command, func(logClient *client.Client) error {
				if options.BackupDirectory == "" {
					return stored.runRestore(command, logClient, options)
				}
				recovery, err := restore.RecoverBackup(command.Context(), logClient, options)
				return reportRecovery(command, options, recovery, err)
			})
		},
	}
	flags := command.Flags()
	source.addTo(flags)
	stored.addTo(flags)
	flags.BoolVar(&options.IsStandby, "standby", false, "replay nothing, and leave a hot standby that follows the log")
	flags.Func("target-time", "keep the commits up to this `time`, which needs a zone", func(text string) (err error) {
		if options.Target.Time, err = restore.ParseTargetFlag(text, time.Local); err == nil && options.Target.Time.IsZero() { // It would mean no target.
			return errors.New("that time is before any commit")
		}
		return err
	})
	flags.StringVar(&options.Target.Name, "target-name", "", "stop at the restore point with this `name`")
	flags.Func("target-lsn", "stop after the record at this `LSN`", func(text string) (err error) {
		if options.Target.LSN, err = pglogrepl.ParseLSN(text); err != nil || !lsnPattern.MatchString(text) || options.Target.LSN == 0 {
			return errors.New("expected an LSN such as 0/3000060")
		}
		return nil
	})
	command.MarkFlagsMutuallyExclusive("target-time", "target-name", "target-lsn", "standby")
	flags.Uint32Var((*uint32)(&options.Target.Timeline), "target-timeline", 0,
		"follow the timeline with this `number` instead of the latest")
	command.MarkFlagsMutuallyExclusive("standby", "target-timeline")
	flags.StringToStringVar(&options.Tablespaces, "tablespace", nil, "restore a tablespace elsewhere than in DATA_DIRECTORY/tablespaces, as `OID=DIRECTORY`; repeatable")
	flags.BoolVar(&options.AllowUnverifiedBackup, "allow-unverified-backup", false, "accept a standby's backup without its WAL; the rows are wrong if that standby has followed a copy of the database")
	addReplayFlags(flags, &options)
	command.MarkFlagsMutuallyExclusive("standby", "setting")
	addJSONFlag(command)
	return command
}

func addReplayFlags(flags *pflag.FlagSet, options *restore.RecoveryOptions) {
	flags.StringVar(&options.BinaryDirectory, "bin-directory", "",
		"`directory` of PostgreSQL's programs (default: the backup's version on PATH, or in Debian's or the PGDG's packages)")
	flags.StringArrayVar(&options.Settings, "setting", nil,
		"parameter for the replay only, as `NAME=VALUE`, such as a smaller shared_buffers; repeatable")
}

func reportRecovery(command *cobra.Command, options restore.RecoveryOptions, recovery restore.Recovery, err error) error {
	if errors.Is(err, restore.ErrNotRestored) {
		return withExitStatus(exitRefused, err)
	} else if err != nil {
		return err
	}
	return printReport(command, recovery, func(output io.Writer) {
		if recovery.IsStandby {
			fmt.Fprintf(output, "The standby in %s follows the log from %s on timeline %d when you start it.\n",
				recovery.Directory, recovery.LSN, recovery.Timeline)
			return
		}
		writeRecovery(command, output, recovery, options.AllowStale, options.ArchiveURL != "")
	})
}

func writeRecovery(command *cobra.Command, output io.Writer, recovery restore.Recovery, isStale, isFromArchive bool) {
	end := "the target"
	if recovery.IsLogEnd && isStale {
		end = "the end of this copy of the log"
	} else if recovery.IsLogEnd {
		end = "the end of the log"
	}
	fmt.Fprintf(output, "Recovery ended at %s on timeline %d, which is %s.\n", recovery.LSN, recovery.Timeline, end)
	if recovery.LastCommitTime != nil {
		fmt.Fprintf(output, "The last commit that it replayed is of %s.\n", recovery.LastCommitTime.Format(time.RFC3339Nano))
	}
	fmt.Fprintf(output, "The database in %s is shut down, and continues on timeline %d when you start it.\n", recovery.Directory, recovery.NewTimeline)
	printHint(command, output, "To put it into service, run `epochlog postgres fence` BEFORE you start it. "+
		"Then list its host instead of the old one in `epochlog postgres attach`.")
	if isFromArchive {
		fmt.Fprintln(output, "Without a cluster, its commits wait until you attach it to a new one, or clear its synchronous_standby_names.")
	}
	if !recovery.IsLogEnd {
		printHint(command, output, "If the log has later commits, only `epochlog postgres receive --allow-fork` accepts it.")
	}
}
