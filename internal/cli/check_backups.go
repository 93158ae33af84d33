package cli

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/postgres/backup"
	"github.com/epochlog/epochlog/internal/postgres/logview"
	"github.com/epochlog/epochlog/internal/postgres/restore"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	// defaultMaxBackupAge lets the packaged daily timer, which renews a backup after 7 days, fail once.
	defaultMaxBackupAge = 10 * units.Day
	// defaultBackupTimeout lets the other findings reach a monitoring system that kills a plugin after 10 s, as NRPE does.
	defaultBackupTimeout = 5 * time.Second

	createBackupCommand = "epochlog postgres backup create"
)

// backupChecker is the part of `check` that reads the archive.
type backupChecker struct {
	maxAge, timeout units.Duration
	settingsPath    string
	// getDeadline returns that of all logs together, which counts from the first call.
	getDeadline func() time.Time
}

func (c *backupChecker) addFlags(flags *pflag.FlagSet) {
	c.maxAge, c.timeout = units.Duration(defaultMaxBackupAge), units.Duration(defaultBackupTimeout)
	c.getDeadline = sync.OnceValue(func() time.Time { return time.Now().Add(time.Duration(c.timeout)) })
	flags.Var(&c.timeout, "backup-timeout", "time for checking the backups of all logs; the rest is reported as unchecked")
	flags.Var(&c.maxAge, "max-backup-age", "warn of a database whose newest backup in the archive is older than this; 0 checks no backups")
	addArchiveSettingsFlag(flags, &c.settingsPath)
}

// listFindings returns nothing for a log without WAL or without an archive, whose backups are not epochlog's.
func (c *backupChecker) listFindings(command *cobra.Command, view *topology.View) []admin.Finding {
	if c.maxAge <= 0 || view == nil || !holdsWAL(&view.Configuration) || view.Policy.Archive.URL == "" {
		return nil
	}
	ctx, cancel := context.WithDeadline(command.Context(), c.getDeadline())
	defer cancel()
	backups, err := c.listBackups(ctx, command, view)
	if err == nil {
		return judgeBackups(backups, time.Duration(c.maxAge), time.Now())
	}
	message := fmt.Sprintf("the backups are not checked: %v; give this command read access to the archive, or --max-backup-age 0", err)
	if !time.Now().Before(c.getDeadline()) { // One text for all logs makes it one finding.
		message = fmt.Sprintf("the backups are not checked within --backup-timeout %s; repair the archive, or raise that time", c.timeout)
	}
	return []admin.Finding{{Severity: admin.SeverityWarning, Code: "backups_unchecked", Message: message}}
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

func judgeBackups(backups []*backup.Backup, maxAge time.Duration, now time.Time) (findings []admin.Finding) {
	add := func(severity admin.Severity, code, command, format string, arguments ...any) {
		message := fmt.Sprintf(format, arguments...)
		findings = append(findings, admin.Finding{Severity: severity, Code: code, Command: command, Message: message})
	}
	completeCount := 0
	for _, b := range backups {
		if b.State == backup.StateIncomplete {
			continue
		}
		if completeCount++; b.State != backup.StateRestorable && !b.IsInherited && !b.IsBeforeStartOver {
			add(admin.SeverityWarning, "backup_unrestorable", "epochlog postgres backup delete "+b.ID, "%v", b.CheckRestorable())
		}
	}
	switch current := backup.FindCurrent(backups); {
	case completeCount == 0:
		add(admin.SeverityWarning, "no_backup", createBackupCommand,
			"the archive has no backup of the database, and its WAL alone restores nothing")
	case current == nil:
		add(admin.SeverityCritical, "no_restorable_backup", createBackupCommand,
			"no backup in the archive can be restored to the end of the log")
	case current.IsInherited:
		add(admin.SeverityWarning, "archive_inherited", createBackupCommand,
			"the database has no backup of its own yet; until it has, keep the objects of the cluster from which this one was restored")
	case now.Sub(current.FinishedAt) > maxAge:
		add(admin.SeverityWarning, "backup_old", createBackupCommand,
			"the newest restorable backup, %s, is older than %s", current.ID, units.Duration(maxAge))
	}
	return findings
}
