package cli

import (
	"fmt"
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
	// backupCheckTimeout bounds each wait for the store or the log.
	backupCheckTimeout = 10 * time.Second

	createBackupCommand = "epochlog postgres backup create"
)

// backupChecker is the part of `check` that reads the archive.
type backupChecker struct {
	maxAge       units.Duration
	settingsPath string
}

func (c *backupChecker) addFlags(flags *pflag.FlagSet) {
	c.maxAge = units.Duration(defaultMaxBackupAge)
	flags.Var(&c.maxAge, "max-backup-age", "warn of a database whose newest backup in the archive is older than this; 0 checks no backups")
	addArchiveSettingsFlag(flags, &c.settingsPath)
}

// listFindings returns nothing for a log without WAL or without an archive, whose backups are not epochlog's.
func (c *backupChecker) listFindings(command *cobra.Command, view *topology.View) []admin.Finding {
	if c.maxAge <= 0 || view == nil || !holdsWAL(&view.Configuration) || view.Policy.Archive.URL == "" {
		return nil
	}
	options := restore.Options{Source: logview.Source{Timeout: backupCheckTimeout}, ArchiveSettingsPath: c.settingsPath}
	var backups []*backup.Backup
	logClient, repository, err := openLogBackups(command, view, options)
	if err == nil {
		defer logClient.Close()
		backups, err = repository.List(command.Context())
	}
	if err != nil {
		message := fmt.Sprintf("the backups are not checked: %v; give this command read access to the archive, or --max-backup-age 0", err)
		return []admin.Finding{{Severity: admin.SeverityWarning, Code: "backups_unchecked", Message: message}}
	}
	return judgeBackups(backups, time.Duration(c.maxAge), time.Now())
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
		if completeCount++; b.State != backup.StateRestorable && !b.IsInherited {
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
	case now.Sub(current.FinishedAt) > maxAge:
		add(admin.SeverityWarning, "backup_old", createBackupCommand,
			"the newest restorable backup, %s, is older than %s", current.ID, units.Duration(maxAge))
	}
	return findings
}
