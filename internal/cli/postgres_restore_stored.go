package cli

import (
	"fmt"
	"io"
	"maps"
	"net"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/postgres/walsender"
	"github.com/epochlog/epochlog/internal/units"
)

// storedRestoreFlags are the flags of `postgres restore` for a backup in the archive, and for a standby.
type storedRestoreFlags struct {
	backupID    string
	isDryRun    bool
	jobs        jobsFlag
	streamHosts []string
}

func (f *storedRestoreFlags) addTo(flags *pflag.FlagSet) {
	flags.StringVar(&f.backupID, "backup", "", "restore the backup with this `ID` instead of the newest that serves the target")
	flags.BoolVar(&f.isDryRun, "dry-run", false, "show which backup would be restored, and change nothing")
	flags.StringSliceVar(&f.streamHosts, "stream-from", nil, "with --standby, stream from 'postgres serve' at these `HOST:PORT`s")
	f.jobs.addTo(flags)
}

func (f *storedRestoreFlags) applyTo(command *cobra.Command, options *restore.RecoveryOptions) (err error) {
	switch {
	case options.BackupDirectory != "" && (f.backupID != "" || f.isDryRun):
		return newUsageError("--backup and --dry-run concern a backup in the archive, and exclude BACKUP_DIRECTORY")
	case len(f.streamHosts) > 0 && !options.IsStandby:
		return newUsageError("--stream-from needs --standby")
	case len(f.streamHosts) > 0:
		options.PrimaryConnInfo, err = formatStreamURL(command, f.streamHosts)
	}
	return err
}

// formatStreamURL returns a primary_conninfo that presents the certificate of the command's context.
func formatStreamURL(command *cobra.Command, hosts []string) (string, error) {
	for _, host := range hosts {
		if _, _, err := net.SplitHostPort(host); err != nil {
			return "", newUsageError("--stream-from: %w", err)
		}
	}
	clientContext, err := loadContext(command)
	if err != nil {
		return "", err
	}
	files, parameters := clientContext.TLS, url.Values{"sslmode": {"verify-full"}, "options": {walsender.TablespaceCheckOption}}
	for name, path := range map[string]string{"sslrootcert": files.Authority, "sslcert": files.Certificate, "sslkey": files.Key} {
		if path, err = filepath.Abs(path); err != nil {
			return "", err
		}
		parameters.Set(name, path)
	}
	query := strings.ReplaceAll(parameters.Encode(), "+", "%20") // libpq does not decode a plus.
	return (&url.URL{Scheme: "postgresql", Host: strings.Join(hosts, ","), Path: "/", RawQuery: query}).String(), nil
}

// restorePlan is the output of --dry-run.
type restorePlan struct {
	Directory string       `json:"directory"`
	Backup    backupReport `json:"backup"`
	// Tablespaces maps an OID to the directory that it would get.
	Tablespaces map[string]string `json:"tablespaces"`
}

func (f *storedRestoreFlags) runRestore(command *cobra.Command, logClient *client.Client, options restore.RecoveryOptions) error {
	repository, backups, err := listBackups(command, logClient, options.Options)
	if err == nil && f.backupID != "" {
		var named *backup.Backup
		named, err = selectBackup(backups, f.backupID)
		backups = []*backup.Backup{named}
	}
	if err != nil {
		return withExitStatus(exitRefused, fmt.Errorf("%w: %w", restore.ErrNotRestored, err))
	}
	if !f.isDryRun {
		line := newProgressLine(command.ErrOrStderr())
		fetch := restore.Fetch{Repository: repository, JobCount: f.jobs.getCount(), Progress: showBytes(line, "Fetching"), IsNamed: f.backupID != ""}
		options.Report = line.wrapReport(options.Report)
		recovery, err := restore.RecoverStoredBackup(command.Context(), logClient, fetch, backups, options)
		line.finish()
		return reportRecovery(command, options, recovery, err)
	}
	chosen, tablespaces, err := restore.PlanRecovery(command.Context(), backups, options)
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	return printReport(command, restorePlan{options.DataDirectory, describeBackup(chosen.Backup), tablespaces}, func(output io.Writer) {
		fmt.Fprintf(output, "Would fetch backup %s of PostgreSQL %s, finished at %s, to %s: %s, from %s in the archive.\n",
			chosen.ID, sanitizeText(chosen.ServerVersion), formatTargetTime(chosen.FinishedAt), options.DataDirectory,
			units.FormatBytes(chosen.ByteCount), units.FormatBytes(chosen.StoredBytes))
		for _, oid := range slices.Sorted(maps.Keys(tablespaces)) {
			fmt.Fprintln(output, sanitizeText(fmt.Sprintf("Tablespace %s, which was in %s, would go to %s.",
				oid, chosen.Tablespaces[oid], tablespaces[oid])))
		}
		fmt.Fprintf(output, "It would replay the WAL from %s on timeline %d %s.\n",
			chosen.StartLSN, chosen.Timeline, describeReplayEnd(options))
	})
}

func describeReplayEnd(options restore.RecoveryOptions) string {
	switch target := options.Target; {
	case options.IsStandby:
		return "as a standby, once you start it"
	case !target.Time.IsZero():
		return "to " + formatTargetTime(target.Time)
	case target.Name != "":
		return fmt.Sprintf("to the restore point %q", target.Name)
	case target.LSN != 0:
		return "to " + target.LSN.String()
	case target.Timeline != 0:
		return fmt.Sprint("to the end of timeline ", target.Timeline)
	}
	return "to the end of the log"
}
