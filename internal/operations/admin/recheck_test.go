package admin

import (
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
)

func TestCheckPassesLogsThatSwitchOverInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const switchoverDuration = 250 * time.Millisecond
		cluster, startedAt := newFakeCluster(t), time.Now()
		cluster.serveManyLogs(100, func(_ string, report *LogReport) {
			if int(report.ID) == 1+int(time.Since(startedAt)/switchoverDuration) {
				report.Detail.Bounds = nil
			}
		})
		require.Equal(t, "severity", cluster.checkLogs().Severity, SeverityOK)
	})
}

func TestCheckReportsAnOutageThatLasts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startedAt := newFakeCluster(t), time.Now()
		cluster.serveManyLogs(3, func(_ string, report *LogReport) {
			if report.Name == "log-0001" {
				report.Detail.Bounds = nil
			}
		})
		report := cluster.checkLogs()
		require.Equal(t, "severity", report.Severity, SeverityCritical)
		require.Equal(t, "logs", report.Findings[0].Logs, []string{"log-0001"})
		require.Equal(t, "duration", time.Since(startedAt), recheckPeriod)
	})
}

func TestCheckOfHealthyLogsAsksEachProcessOnce(t *testing.T) {
	cluster := newFakeCluster(t)
	requestCount := cluster.serveManyLogs(3, func(string, *LogReport) {})
	cluster.checkLogs()
	require.Equal(t, "requests for the logs", requestCount.Load(), int64(len(cluster.processes)))
}

func TestCheckOmitsAVanishedLogOnlyIfTheLeaderHasAllLogs(t *testing.T) {
	for isRecovering, expected := range map[bool]Severity{false: SeverityOK, true: SeverityCritical} {
		synctest.Test(t, func(t *testing.T) {
			cluster, startedAt := newFakeCluster(t), time.Now()
			cluster.processes["witness-1"].Witness.IsRecovering = isRecovering
			cluster.serveManyLogs(2, func(_ string, report *LogReport) {
				if report.Name == "log-0001" {
					report.Detail.Bounds = nil
				}
			})
			for _, process := range cluster.processes {
				serve := process.serve
				process.serve = func(request *http.Request) (int, any, error) {
					status, body, err := serve(request)
					answer := body.(ProcessLogs)
					if time.Since(startedAt) > 0 {
						answer.Logs = slices.Delete(answer.Logs, 1, 2)
					}
					return status, answer, err
				}
			}
			require.Equal(t, "severity", cluster.checkLogs().Severity, expected)
		})
	}
}
