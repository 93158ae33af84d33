package metrics

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

// backupSample is the account of the node that uploads a log of WAL.
type backupSample struct {
	*wire.BackupStatus
	window time.Duration
	now    time.Time
}

// findBackupSample returns false unless the node has reviewed the backups, or failed to.
func findBackupSample(status *wire.NodeStatus, configuration *topology.View, now time.Time) (backupSample, bool) {
	if status.Archive == nil || status.Archive.Backups == nil {
		return backupSample{}, false
	}
	return backupSample{status.Archive.Backups, configuration.GetRecoveryWindow(), now}, true
}

// backupProblems have the names of the findings of `check`.
var backupProblems = []struct {
	logProblem
	isPresent func(backupSample) bool
}{
	{logProblem{"no_backup", severityWarning}, func(s backupSample) bool { return s.IsKnown && s.Count == 0 }},
	{logProblem{"no_restorable_backup", severityCritical}, func(s backupSample) bool { return s.Count > 0 && s.NewestAt.IsZero() }},
	{logProblem{"backup_old", severityWarning}, func(s backupSample) bool {
		return !s.NewestAt.IsZero() && s.now.Sub(s.NewestAt) > wire.DefaultMaxBackupAge
	}},
	{logProblem{"backup_unrestorable", severityWarning}, func(s backupSample) bool { return s.UnrestorableCount > 0 }},
	{logProblem{"backup_window_broken", severityCritical}, func(s backupSample) bool { return s.IsWindowBroken(s.window, s.now) }},
	{logProblem{"backup_expiry", severityWarning}, func(s backupSample) bool { return s.Failure != "" }},
}

var backupProblemGauges = newGaugeGroup([]string{"problem", "severity"}, []gauge[bool]{
	{"backup_problem", "1 while the uploader finds this problem with the database's backups: no_backup, no_restorable_backup, " +
		"backup_old, backup_unrestorable, backup_window_broken or backup_expiry.", convertBool},
})

var backupGauges = newGaugeGroup(nil, []gauge[backupSample]{
	{"backup_oldest_timestamp_seconds", "The earliest time from which the database can be restored up to the archive's end, or 0.",
		func(s backupSample) float64 { return convertBackupTime(s.OldestAt) }},
	{"backup_newest_timestamp_seconds", "When the newest backup finished that can be restored to the archive's end, or 0.",
		func(s backupSample) float64 { return convertBackupTime(s.NewestAt) }},
})

func convertBackupTime(finishedAt time.Time) float64 { return float64(max(finishedAt.Unix(), 0)) }

func collectBackups(output chan<- prometheus.Metric, status *wire.NodeStatus, configuration *topology.View) {
	sample, isFound := findBackupSample(status, configuration, time.Now())
	if !isFound {
		return
	}
	if sample.IsKnown {
		backupGauges.collect(output, sample)
	}
	for _, problem := range backupProblems {
		backupProblemGauges.collect(output, problem.isPresent(sample), problem.name, problem.severity)
	}
}

func (s *problemSet) addBackups(replica *replicaSample, now time.Time) {
	if sample, isFound := findBackupSample(&replica.NodeStatus, replica.configuration, now); isFound {
		for _, problem := range backupProblems {
			s.add(problem.logProblem, affectedLog{name: replica.configuration.Name}, problem.isPresent(sample))
		}
	}
}
