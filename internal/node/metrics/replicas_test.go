package metrics

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
)

type fakeHost []*replicaSample

func (s *replicaSample) GetConfiguration() *topology.View     { return s.configuration }
func (s *replicaSample) GetStatus() wire.NodeStatus           { return s.NodeStatus }
func (s *replicaSample) ListReceivers() []wire.ReceiverStatus { return s.receivers }

func (h fakeHost) ListReplicas() []*replicaSample { return h }
func (fakeHost) ListFailedReplicas() []wire.ReplicaFailure {
	return []wire.ReplicaFailure{{Log: 9999, Name: "broken"}}
}

func gatherHostSeries(t *testing.T, host fakeHost) map[string]float64 {
	registry := prometheus.NewRegistry()
	registry.MustRegister(NewHostCollector[*replicaSample](host))
	families, err := registry.Gather()
	require.NoError(t, err)
	values := map[string]float64{}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			series := family.GetName()
			for _, label := range metric.GetLabel() {
				series += "," + label.GetValue()
			}
			values[series] = metric.GetGauge().GetValue()
		}
	}
	return values
}

func TestSeriesAreBoundedAndCountEveryUnhealthyLog(t *testing.T) {
	var host fakeHost
	for index := range 3000 {
		host = append(host, &replicaSample{
			NodeStatus:    wire.NodeStatus{Report: topology.Report{Healthy: true}, Primary: &wire.PrimaryStatus{Writable: index < 2850}},
			configuration: &topology.View{Configuration: topology.Configuration{Log: ids.LogID(index + 1), Name: fmt.Sprintf("log-%04d", index)}},
		})
	}
	host[2000].configuration.Database, host[2000].configuration.LogKind = new(topology.Database), topology.LogKindPostgres
	host[2001].Primary.Lost = ids.RangeSet{{End: ids.Point{Position: 100, Offset: 1}}}
	host[2002].Primary.Archive = &wire.ArchiveStatus{Lag: 1000 * time.Hour}
	values := gatherHostSeries(t, host)
	for series, expected := range map[string]float64{
		"epochlog_log_problem,log-2000,,database_detached,critical": 1,
		"epochlog_log_problem,log-2001,,history_lost,critical":      1,
		"epochlog_log_problem,log-2002,,archive_slow,warning":       1,
		"epochlog_log_problem,broken,,replica_failed,warning":       1,
		"epochlog_log_problems,not_writable,critical":               150,
		"epochlog_log_problems_omitted,not_writable,critical":       50,
		"epochlog_logs,critical":                                    152,
		"epochlog_logs,ok":                                          2847,
		"epochlog_logs_omitted":                                     2800,
		"epochlog_log_writable,log-2001":                            1,
		"epochlog_host_primaries":                                   3000,
	} {
		require.Equal(t, series, values[series], expected)
	}
	if limit := 1200; len(values) > limit {
		t.Errorf("there are %d series, expected at most %d", len(values), limit)
	}
}

func TestBackupProblemsNameTheirLogs(t *testing.T) {
	var host fakeHost
	for index := range 3000 {
		configuration := &topology.View{Configuration: topology.Configuration{Log: ids.LogID(index + 1), LogKind: topology.LogKindPostgres}}
		configuration.Name = fmt.Sprintf("log-%04d", index)
		configuration.Policy.Archive = topology.ArchivePolicy{URL: "file:///archive", RecoveryWindow: time.Hour}
		report := &wire.ArchiveReport{Backups: &wire.BackupStatus{IsKnown: true}}
		host = append(host, &replicaSample{NodeStatus: wire.NodeStatus{Archive: report}, configuration: configuration})
	}
	now := time.Now()
	host[0].Archive.Backups = &wire.BackupStatus{IsKnown: true, Count: 1, NewestAt: now.Add(-11 * 24 * time.Hour)}
	host[1].Archive.Backups = &wire.BackupStatus{IsKnown: true, Count: 2, OldestAt: now, NewestAt: now, HasBreak: true}
	host[2].Archive.Backups = &wire.BackupStatus{IsKnown: true, Count: 1, UnrestorableCount: 1}
	host[3].Archive.Backups = &wire.BackupStatus{Failure: "denied"}
	values := gatherHostSeries(t, host)
	for series, expected := range map[string]float64{
		"epochlog_log_problem,log-0000,,backup_old,warning":            1,
		"epochlog_log_problem,log-0001,,backup_window_broken,critical": 1,
		"epochlog_log_problem,log-0002,,no_restorable_backup,critical": 1,
		"epochlog_log_problem,log-0002,,backup_unrestorable,warning":   1,
		"epochlog_log_problem,log-0003,,backup_expiry,warning":         1,
		"epochlog_log_problems,no_backup,warning":                      2996,
		"epochlog_log_problems_omitted,no_backup,warning":              2896,
	} {
		require.Equal(t, series, values[series], expected)
	}
}
