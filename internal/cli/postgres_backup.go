package cli

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/basebackup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walformat"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

// latestBackupID stands for the newest backup from which a restore reaches the log's end.
const latestBackupID = "latest"

func newPostgresBackupCommand() *cobra.Command {
	command := &cobra.Command{Use: "backup", Short: "Keep base backups in the log's archive"}
	command.AddCommand(newBackupCreateCommand(), newBackupRegisterCommand(), newBackupListCommand())
	command.AddCommand(newBackupVerifyCommand(), newBackupDeleteCommand())
	return command
}

// jobsFlag is the number of parts of a backup that are in flight, or 0 for the default.
type jobsFlag int

func (f *jobsFlag) addTo(flags *pflag.FlagSet) {
	const usage = "`number` of parts of a backup in flight, of up to 30 MiB of memory each (default: two for each core, at most 16)"
	flags.Func("jobs", usage, func(text string) error {
		count, err := strconv.Atoi(text)
		if *f = jobsFlag(count); err != nil || count < 1 || count > backup.MaxJobCount {
			return fmt.Errorf("expected a number from 1 to %d", backup.MaxJobCount)
		}
		return nil
	})
}

func (f *jobsFlag) getCount() int {
	if *f == 0 {
		return backup.DefaultJobCount()
	}
	return int(*f)
}

func showBytes(line *progressLine, stage string) backup.Progress {
	return func(doneBytes, totalBytes int64) {
		line.showBar(stage, doneBytes, totalBytes, units.FormatBytes(doneBytes)+" of "+units.FormatBytes(max(doneBytes, totalBytes)))
	}
}

// wrapReport returns a report that first erases the line.
func (p *progressLine) wrapReport(report func(string, ...any)) func(string, ...any) {
	return func(format string, arguments ...any) {
		p.finish()
		report(format, arguments...)
	}
}

// formatTargetTime returns a value for --target-time.
func formatTargetTime(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000000Z") }

// listBackups opens the backups of the command's log. logClient is nil for options.ArchiveURL.
func listBackups(command *cobra.Command, logClient *client.Client, options restore.Options) (*backup.Repository, []*backup.Backup, error) {
	var configuration *topology.Configuration
	if logClient != nil {
		if err := runWithAdminClient(func(command *cobra.Command, log *admin.Client, _ []string) error {
			view, err := log.GetConfiguration(command.Context())
			if err == nil {
				configuration = &view.Configuration
			}
			return err
		})(command, nil); err != nil {
			return nil, nil, err
		}
	}
	repository, err := restore.OpenBackups(command.Context(), logClient, configuration, options)
	if err != nil {
		return nil, nil, err
	}
	backups, err := repository.List(command.Context())
	return repository, backups, err
}

// selectBackup takes an ID or latestBackupID.
func selectBackup(backups []*backup.Backup, id string) (*backup.Backup, error) {
	if id != latestBackupID {
		found, err := backup.Find(backups, id)
		return found, withExitStatus(exitRefused, err)
	} else if current := backup.FindCurrent(backups); current != nil {
		return current, nil
	}
	return nil, withExitStatus(exitRefused,
		errors.New("no backup can be restored to the end of the log; see `epochlog postgres backup list`"))
}

// backupReport is a backup in --json output. The fields of its descriptor are omitted if it has none.
type backupReport struct {
	ID      string       `json:"id"`
	State   backup.State `json:"state"`
	Problem string       `json:"problem,omitempty"`
	// ReachesLogEnd is true if a restore without a target has every commit of the log.
	ReachesLogEnd bool                 `json:"reaches_log_end"`
	IsInherited   bool                 `json:"is_inherited,omitempty"`
	Registration  *backup.Registration `json:"registration,omitempty"`
	ServerVersion string               `json:"server_version,omitempty"`
	Timeline      walformat.Timeline   `json:"timeline,omitempty"`
	StartLSN      string               `json:"start_lsn,omitempty"`
	EndLSN        string               `json:"end_lsn,omitempty"`
	StartedAt     time.Time            `json:"started_at,omitzero"`
	FinishedAt    time.Time            `json:"finished_at,omitzero"`
	Tablespaces   map[string]string    `json:"tablespaces,omitempty"`
	ByteCount     int64                `json:"byte_count,omitempty"`
	StoredBytes   int64                `json:"stored_bytes"`
}

func describeBackup(b *backup.Backup) backupReport {
	report := backupReport{
		ID: b.ID, State: b.State, Problem: b.Problem, ReachesLogEnd: b.Reach.IsLogEnd, IsInherited: b.IsInherited,
		ServerVersion: b.ServerVersion, Timeline: b.Timeline, StartedAt: b.StartedAt, FinishedAt: b.FinishedAt,
		Tablespaces: b.Tablespaces, ByteCount: b.ByteCount, StoredBytes: b.GetListedBytes(), Registration: b.Registration,
	}
	if b.EndLSN != 0 {
		report.StartLSN, report.EndLSN = b.StartLSN.String(), b.EndLSN.String()
	}
	return report
}

// backupList is the output of `backup list`.
type backupList struct {
	Backups  []backupReport `json:"backups"`
	Ranges   []backup.Range `json:"ranges"`
	hasNoWAL bool
}

func (l *backupList) writeText(command *cobra.Command, output io.Writer, isFromArchive bool) {
	rows := [][]string{{"BACKUP", "STATE", "FINISHED", "TIMELINE", "END LSN", "SIZE", "STORED"}}
	for _, b := range l.Backups {
		row := []string{b.ID, string(b.State), "-", "-", "-", "-", units.FormatBytes(b.StoredBytes)}
		if b.EndLSN != "" {
			copy(row[2:], []string{b.FinishedAt.Format(time.RFC3339), fmt.Sprint(b.Timeline), b.EndLSN, units.FormatBytes(b.ByteCount)})
		}
		if b.Registration != nil {
			copy(row[5:], []string{"-", "-"})
		}
		rows = append(rows, row)
	}
	if len(l.Backups) > 0 {
		writeTable(output, rows)
		fmt.Fprintln(output)
	}
	for _, b := range l.Backups {
		switch {
		case b.Problem != "":
			fmt.Fprintf(output, "%s does not count: %s.\n", b.ID, sanitizeText(b.Problem))
		case b.Registration != nil:
			fmt.Fprintf(output, "%s is registered: another tool keeps and restores its files, as %q.\n", b.ID, b.Registration.Name)
		case b.IsInherited:
			fmt.Fprintf(output, "%s belongs to the cluster from which this one was restored, and is lost with its objects.\n", b.ID)
		}
	}
	logEnd := "the end of the log"
	if isFromArchive {
		logEnd = "the end of the archive"
	}
	for _, span := range l.Ranges {
		end := "where its WAL ends"
		if span.IsLogEnd {
			end = logEnd
		} else if !span.IsLatest {
			end += fmt.Sprint(", with --target-timeline ", span.Timeline)
		}
		fmt.Fprintf(output, "Timeline %d can be restored from %s to %s, %s.\n",
			span.Timeline, formatTargetTime(span.From), formatTargetTime(span.Until), end)
	}
	if !slices.ContainsFunc(l.Ranges, func(span backup.Range) bool { return span.IsLogEnd }) {
		advice := "Run `epochlog postgres backup create`."
		if l.hasNoWAL {
			advice = "This log holds no WAL; name the database's log with --log."
		}
		printHint(command, output, "WARNING: no backup can be restored to "+logEnd+". "+advice)
	}
}

// backupAction is a command's work on the listed backups. logClient is nil for --archive.
type backupAction func(logClient *client.Client, repository *backup.Repository, backups []*backup.Backup) error

// runWithBackups is runWithLog for a command that needs the log's backups.
func (f *walSourceFlags) runWithBackups(command *cobra.Command, run backupAction) error {
	f.archive.isForBackups = true
	return f.runWithLog(command, func(logClient *client.Client) error {
		repository, backups, err := listBackups(command, logClient, *f.options)
		if errors.Is(err, restore.ErrNoArchive) {
			return withExitStatus(exitRefused, err)
		} else if err != nil {
			return err
		}
		return run(logClient, repository, backups)
	})
}

func newBackupListCommand() *cobra.Command {
	source := walSourceFlags{options: new(restore.Options)}
	command := &cobra.Command{
		Use:   "list",
		Short: "List the backups, and the times to which the database can be restored",
		Long: `List the backups in the log's archive. A backup is restorable if the archive has all
its objects, and the log or its archive has the WAL that was saved for it. Only
'verify' reads the objects' contents. With --archive, only archived WAL counts.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return source.runWithBackups(command, func(logClient *client.Client, stored *backup.Repository, backups []*backup.Backup) error {
				ranges, err := backup.ListRanges(command.Context(), backups)
				if err != nil {
					return err
				}
				list := backupList{Backups: []backupReport{}, Ranges: ranges}
				if len(backups) == 0 {
					_, err := stored.OpenWAL(command.Context())
					list.hasNoWAL = errors.Is(err, logview.ErrEmptyLog) || errors.Is(err, walformat.ErrMismatch)
				}
				for _, b := range backups {
					list.Backups = append(list.Backups, describeBackup(b))
				}
				return printReport(command, list, func(output io.Writer) { list.writeText(command, output, logClient == nil) })
			})
		},
	}
	source.addTo(command.Flags())
	addJSONFlag(command)
	return command
}

func newBackupDeleteCommand() *cobra.Command {
	source := walSourceFlags{options: new(restore.Options)}
	var allowsLast bool
	command := &cobra.Command{
		Use:   "delete ID",
		Short: "Delete a backup, or what an interrupted one has left",
		Long: `Delete the objects of a backup. The WAL stays. A backup that is still running fails.
It refuses a finished backup in any state unless others reach the end of the log and
cover its part of recovery_window, and it reads those in full first. Of a registered
backup, it deletes only the registration.`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return source.runWithBackups(command, func(_ *client.Client, repository *backup.Repository, backups []*backup.Backup) error {
				b, err := backup.Find(backups, arguments[0])
				if err != nil {
					return withExitStatus(exitRefused, err)
				}
				if b.State != backup.StateIncomplete {
					if err := confirmAction(command, fmt.Sprintf("Delete backup %s, which is %s?", b.ID, b.State)); err != nil {
						return err
					}
				}
				line := newProgressLine(command.ErrOrStderr())
				err = repository.DeleteUnlessLast(command.Context(), b, allowsLast, showBytes(line, "Verifying the backup that replaces it"))
				switch line.finish(); {
				case errors.Is(err, backup.ErrLastBackup):
					return withExitStatus(exitRefused, fmt.Errorf("%w; wait for another, or pass --allow-last", err))
				case errors.Is(err, backup.ErrNeededByWindow):
					return withExitStatus(exitRefused, fmt.Errorf("%w; let it expire, or pass --allow-last", err))
				case err != nil:
					return err
				}
				return printReport(command, map[string]string{"deleted": b.ID}, func(output io.Writer) {
					fmt.Fprintf(output, "Deleted backup %s.\n", b.ID)
				})
			})
		},
	}
	source.addTo(command.Flags())
	command.Flags().BoolVar(&allowsLast, "allow-last", false,
		"delete it even if no other backup reaches the end of the log, or covers recovery_window")
	addYesFlag(command)
	addJSONFlag(command)
	return command
}

// planStoredTrim is basebackup.PlanTrim for a backup in the archive.
func planStoredTrim(command *cobra.Command, logClient *client.Client, options restore.Options, id string) (basebackup.TrimPlan, error) {
	repository, backups, err := listBackups(command, logClient, options)
	if err != nil {
		return basebackup.TrimPlan{}, err
	}
	b, err := selectBackup(backups, id)
	if err != nil {
		return basebackup.TrimPlan{}, err
	}
	if err := verifyBackup(command, repository, b, backup.DefaultJobCount()); err != nil {
		return basebackup.TrimPlan{}, err
	} else if err := b.CheckRestorable(); err != nil {
		return basebackup.TrimPlan{}, withExitStatus(exitRefused, err)
	}
	if b.IsRegistered() {
		return repository.PlanRegisteredTrim(command.Context(), b)
	}
	base, err := b.GetBaseBackup()
	if err != nil {
		return basebackup.TrimPlan{}, err
	}
	return basebackup.PlanTrimBefore(command.Context(), logClient, options.Source, base)
}
