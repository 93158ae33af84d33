package cli

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// defaultBackupTimeout lets the other findings reach a monitoring system that kills a plugin after 10 s, as NRPE does.
	defaultBackupTimeout = 5 * time.Second

	createBackupCommand = "epochlog postgres backup create"
	listBackupsCommand  = "epochlog postgres backup list"
)

// backupChecker is the part of `check` that reads the archive.
type backupChecker struct {
	maxAge, timeout units.Duration
	settingsPath    string
	// getDeadline returns that of all logs together, which counts from the first call.
	getDeadline func() time.Time
	// hasListedAny tells a lack of time for all logs from a store that does not answer.
	hasListedAny atomic.Bool
}

func (c *backupChecker) addFlags(flags *pflag.FlagSet) {
	c.maxAge, c.timeout = units.Duration(wire.DefaultMaxBackupAge), units.Duration(defaultBackupTimeout)
	c.getDeadline = sync.OnceValue(func() time.Time { return time.Now().Add(time.Duration(c.timeout)) })
	flags.Var(&c.timeout, "backup-timeout", "time for reading the backups of all logs; the rest is judged by the nodes' last review")
	flags.Var(&c.maxAge, "max-backup-age", "warn of a database whose newest backup in the archive is older than this; 0 checks no backups")
	addArchiveSettingsFlag(flags, &c.settingsPath)
}

// listFindings returns nothing for a log without WAL or without an archive, whose backups are not epochlog's.
// Once its time is spent, it relies on reviewed, the uploader's last account, which may be nil.
func (c *backupChecker) listFindings(command *cobra.Command, view *topology.View, reviewed *wire.BackupStatus) []admin.Finding {
	if view == nil || !holdsWAL(&view.Configuration) || view.Policy.Archive.URL == "" {
		return nil
	}
	var findings backupFindings
	if reviewed != nil && reviewed.Failure != "" && view.GetRecoveryWindow() > 0 {
		findings.add(admin.SeverityWarning, "backup_expiry", "", "no backup or WAL expires: %s", reviewed.Failure)
	}
	if c.maxAge <= 0 {
		return findings
	}
	ctx, cancel := context.WithDeadline(command.Context(), c.getDeadline())
	defer cancel()
	switch backups, err := c.listBackups(ctx, command, view); {
	case err == nil:
		c.hasListedAny.Store(true)
		status := backup.Summarize(backups, view.GetRecoveryWindow(), time.Now())
		isReplaced := !status.NewestAt.IsZero() && !status.IsNewestInherited && !status.IsWindowBroken(view.GetRecoveryWindow(), time.Now())
		for _, b := range backups {
			remedy := listBackupsCommand
			if isReplaced && b.State != backup.StateUnreadable {
				remedy = "epochlog postgres backup delete " + b.ID
			}
			if b.IsUnrestorable() {
				findings.add(admin.SeverityWarning, "backup_unrestorable", remedy, "%v", b.CheckRestorable())
			}
		}
		findings.judge(status, view.GetRecoveryWindow(), time.Duration(c.maxAge), time.Now())
	case time.Now().Before(c.getDeadline()):
		findings.add(admin.SeverityWarning, "backups_unchecked", "",
			"the backups are not checked: %v; give this command read access to the archive, or --max-backup-age 0", err)
	case c.hasListedAny.Load() && reviewed != nil && reviewed.IsKnown && reviewed.Failure == "":
		if reviewed.UnrestorableCount > 0 {
			findings.add(admin.SeverityWarning, "backup_unrestorable", listBackupsCommand, "a backup is damaged, or lacks its WAL")
		}
		findings.judge(*reviewed, view.GetRecoveryWindow(), time.Duration(c.maxAge), time.Now())
	default:
		findings.add(admin.SeverityWarning, "backups_unchecked", "",
			"the backups are not checked within --backup-timeout %s; repair the archive, or raise that time", c.timeout)
	}
	return findings
}

func (c *backupChecker) listBackups(ctx context.Context, command *cobra.Command, view *topology.View) ([]*backup.Backup, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	options := restore.Options{Source: logview.Source{Timeout: time.Duration(c.timeout)}, ArchiveSettingsPath: c.settingsPath}
	logClient, repository, err := openLogBackups(ctx, command, view, options)
	if err != nil {
		return nil, err
	}
	defer logClient.Close()
	return repository.List(ctx)
}

type backupFindings []admin.Finding

func (f *backupFindings) add(severity admin.Severity, code, command, format string, arguments ...any) {
	*f = append(*f, admin.Finding{Severity: severity, Code: code, Command: command, Message: fmt.Sprintf(format, arguments...)})
}

// judge uses texts that are the same for every log, so that `check` merges them into one finding.
func (f *backupFindings) judge(status wire.BackupStatus, window, maxAge time.Duration, now time.Time) {
	switch {
	case status.Count == 0:
		f.add(admin.SeverityWarning, "no_backup", createBackupCommand,
			"the archive has no backup of the database, and its WAL alone restores nothing")
	case status.NewestAt.IsZero():
		f.add(admin.SeverityCritical, "no_restorable_backup", createBackupCommand,
			"no backup in the archive can be restored to the end of the log")
	case now.Sub(status.NewestAt) > maxAge:
		f.add(admin.SeverityWarning, "backup_old", createBackupCommand, "the newest restorable backup is older than %s", units.Duration(maxAge))
	}
	if status.IsNewestInherited {
		f.add(admin.SeverityWarning, "archive_inherited", listBackupsCommand, "the database has no backup of its own yet, or none before "+
			"its recovery_window; until it has, keep the objects of the cluster from which this one was restored")
	}
	if status.IsWindowBroken(window, now) {
		f.add(admin.SeverityCritical, "backup_window_broken", listBackupsCommand,
			"part of the recovery_window of %s cannot be restored, because a backup is damaged or WAL is missing", units.Duration(window))
	}
}
