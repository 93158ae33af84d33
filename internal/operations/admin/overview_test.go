package admin

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochlog/epochlog/internal/lab/require"
	"github.com/epochlog/epochlog/internal/protocol/ids"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/wire"
	"github.com/epochlog/epochlog/internal/witness"
)

// serveManyLogs adds logs whose replicas are in the state of those of `default`, until adjust changes them. It counts the requests.
func (c *fakeCluster) serveManyLogs(count int, adjust func(process string, report *LogReport)) *atomic.Int64 {
	requestCount := new(atomic.Int64)
	for name, process := range c.processes {
		process.Protocol = wire.ProtocolVersion
		process.serve = func(request *http.Request) (int, any, error) {
			requestCount.Add(1)
			answer := ProcessLogs{Name: name, Witness: process.Witness}
			for index := range count {
				log := c.configuration.Configuration
				log.Log, log.Name, log.Placement = ids.LogID(index+1), fmt.Sprintf("log-%04d", index), topology.Placement{IsAll: true, HomeSite: "main"}
				report := LogReport{LogRecord: NewLogRecord(&log), Detail: &LogDetail{Bounds: process.Bounds}}
				if process.Node != nil {
					report.Detail.Node = new(*process.Node)
				} else {
					report.Detail.Witness = new(*process.Witness)
				}
				if request.URL.Query().Get("configurations") == "true" || process.Bounds != nil {
					report.Detail.Configuration = &log
				}
				adjust(name, &report)
				answer.Logs = append(answer.Logs, report)
			}
			return http.StatusOK, answer, nil
		}
	}
	return requestCount
}

func (c *fakeCluster) checkLogs() CheckReport {
	client := c.newClient()
	client.ReplyTimeout = time.Minute
	report, err := client.CheckLogs(c.t.Context(), "*", CheckOptions{})
	require.NoError(c.t, err)
	return report
}

func TestOneUnhealthyLogComesBeforeTheLogsOfADeadNode(t *testing.T) {
	const logCount = 300
	cluster := newFakeCluster(t)
	requestCount := cluster.serveManyLogs(logCount, func(process string, report *LogReport) {
		switch {
		case report.Name == "log-0200" && process == "main-1":
			report.Detail.Bounds = nil
		case report.Name == "log-0250" && process == "witness-1":
			report.LogMove = LogMove{Move: "east-9 is unreachable", IsMoveBlocked: true}
		}
	})
	cluster.killProcesses("east-2", "witness-3")
	cluster.processes["main-1"].Node.Primary.WriteBytesPerSecond = 0 // No hold nears a limit.
	report := cluster.checkLogs()
	require.Equal(t, "severity", report.Severity, SeverityCritical)
	require.Equal(t, "count of findings", len(report.Findings), 4)
	expectContains(t, report.Summary, "log-0200: ")
	expectContains(t, requireFinding(t, report.Findings, "member_unreachable").Message, "all 301 logs: east-2 is unreachable")
	require.Equal(t, "logs with a blocked move", requireFinding(t, report.Findings, "move_blocked").Logs, []string{"log-0250"})
	require.Equal(t, "logs of a witness's finding", len(requireFinding(t, report.Findings, "witness_unreachable").Logs), 0)

	client := cluster.newClient()
	client.ReplyTimeout = time.Minute
	requestCount.Store(0)
	status, err := client.GetOverview(t.Context())
	require.NoError(t, err)
	require.Equal(t, "requests for the logs", requestCount.Load(), int64(len(cluster.processes)-2))
	overview := status.Overview
	require.Equal(t, "first logs", []string{overview.Logs[0].Name, overview.Logs[1].Name}, []string{"log-0200", "log-0250"})
	require.Equal(t, "counts", []int{overview.LogCount, overview.WritableCount, overview.CriticalCount}, []int{301, 300, 1})
}

func TestFindingsThatDifferAreBoundedAndOmitNoLog(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.serveManyLogs(50, func(process string, report *LogReport) {
		if process == "east-1" {
			report.Detail.Node.MaintenanceError = "cannot delete " + report.Name
		}
	})
	var names []string
	findings := cluster.checkLogs().Findings
	for _, finding := range findings {
		names = append(names, finding.Logs...)
	}
	require.Equal(t, "count of findings", len(findings), maxFindingsPerCode+1)
	require.Equal(t, "count of logs", len(slices.Compact(names)), 50)
}

func TestLogsAreCheckedWithoutWitnessesOrPrimaries(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.serveManyLogs(3, func(string, *LogReport) {})
	cluster.killProcesses("witness-1", "witness-2", "witness-3", "main-1")
	expectContains(t, requireFinding(t, cluster.checkLogs().Findings, "no_primary").Message, "all 4 known logs: ")
}

func TestMergedFindingCoversAllOfItsLogs(t *testing.T) {
	statuses := &LogStatuses{isComplete: true}
	merger := newFindingMerger(statuses)
	for _, name := range []string{"default", "orders"} {
		status := &Status{Log: name, unreachable: []*MemberStatus{{Name: "east-1", HeldBytes: new(int64(1 << 20))}}}
		statuses.Logs = append(statuses.Logs, status)
		merger.addFindings(status, []Finding{
			{Severity: SeverityWarning, Code: codeMemberUnreachable},
			{Severity: SeverityCritical, Code: "no_primary", Command: "epochlog failover --allow-data-loss"},
		})
	}
	findings := merger.listFindings()
	expectContains(t, requireFinding(t, findings, codeMemberUnreachable).Message, "2 MiB is held for east-1")
	require.Equal(t, "the command", requireFinding(t, findings, "no_primary").Command, `epochlog failover --log "*" --allow-data-loss`)
}

func TestNodeThatIsBeingAddedIsNoFaultOfOtherLogs(t *testing.T) {
	cluster := &Status{Members: []MemberStatus{{Name: "main-4", Role: topology.RoleJoining}, {Name: "main-2", Role: topology.RoleAsync}}}
	for name, expected := range map[string]bool{"main-4": true, "main-2": false} {
		finding := Finding{Code: "move_blocked", Message: "the replicas cannot move to their placement: " + name + " is to get a replica"}
		require.Equal(t, "whether the wait for "+name+" is omitted", cluster.isWaitForJoiningNode(finding), expected)
	}
}

func TestLogThatWaitsAfterALossOfTheWitnessesIsNamed(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.serveManyLogs(3, func(process string, report *LogReport) {
		if process == "witness-1" && report.Name == "log-0001" {
			report.Detail.Witness.Halted, report.Detail.Witness.WaitingFor = true, "a node knows a later epoch"
		}
	})
	require.Equal(t, "summary", cluster.checkLogs().Summary, "log-0001: a node knows a later epoch")
}

func TestUnlistedLogsAreNotReportedAsHealthy(t *testing.T) {
	cluster := newFakeCluster(t)
	for _, process := range cluster.processes {
		process.Protocol = wire.ProtocolVersion
		process.serve = func(*http.Request) (int, any, error) { return 0, nil, http.ErrHandlerTimeout }
	}
	requireFinding(t, cluster.checkLogs().Findings, "logs_unlisted")
}

func TestReportOfDefaultAloneIsThatOfOneLog(t *testing.T) {
	cluster := newFakeCluster(t)
	cluster.serveManyLogs(0, nil)
	cluster.killProcesses("east-2")
	require.Equal(t, "report", cluster.checkLogs(), CheckStatus(cluster.getStatus(), CheckOptions{}))
	status, err := cluster.newClient().GetOverview(t.Context())
	require.NoError(t, err)
	require.Equal(t, "overview", status.Overview, nil)
}

func TestConcurrentRemovalsCollectOneStatusEach(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const removalCount, replyDelay = 20, 100 * time.Millisecond
		names := []string{"main-1", "main-2", "main-3"}
		for index := range 47 {
			names = append(names, fmt.Sprint("east-", index))
		}
		cluster := newFakeCluster(t, names...)
		for _, process := range cluster.processes {
			process.replyDelay, process.Configuration = replyDelay, nil
		}
		client, committer := cluster.newClient(), &fakeCommitter{configuration: cluster.configuration}
		var requestCount atomic.Int64
		client.http = &http.Client{Transport: followingTransport{cluster, committer, &requestCount}}
		var removals sync.WaitGroup
		for _, name := range names[len(names)-removalCount:] {
			removals.Go(func() {
				if _, err := client.ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval(name)}); err != nil {
					t.Errorf("removal of %s: %v", name, err)
				}
			})
		}
		removals.Wait()
		require.Equal(t, "epoch", committer.configuration.Epoch, cluster.configuration.Epoch+removalCount)
		if limit := int64(removalCount * len(cluster.processes)); requestCount.Load() > limit {
			t.Errorf("the removals sent %d status requests, expected at most %d", requestCount.Load(), limit)
		}
		time.Sleep(replyDelay) // Abandoned requests end.
	})
}

func TestQueuedChangeIsRepeatedAtTheSameWitness(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster, startedAt := newFakeCluster(t), time.Now()
		cluster.processes["witness-2"].isKilled = true // The leader is then in every majority.
		server := cluster.newClient()
		unlock, err := server.lockChanges(t.Context(), ChangeRequest{})
		require.NoError(t, err)
		time.AfterFunc(4*submitRetryPeriod, unlock)
		for _, name := range []string{"witness-1", "witness-3"} {
			cluster.processes[name].serve = func(request *http.Request) (int, any, error) {
				expectEqual(t, "witness", "witness-1", name)
				if _, err := server.lockChanges(request.Context(), ChangeRequest{}); errors.Is(err, ErrQueued) {
					failure := ResponseError{Code: wire.CodeUnavailable.String(), Message: err.Error(), Outcome: "refused", Queued: true}
					return http.StatusServiceUnavailable, failure, nil
				}
				return http.StatusOK, Outcome{}, nil
			}
		}
		_, err = cluster.newClient().Submit(t.Context(), newRemoval("east-2"))
		require.NoError(t, err)
		require.Equal(t, "duration", time.Since(startedAt), 4*submitRetryPeriod)
	})
}

// followingTransport counts requests, and lets each node report the committer's epoch.
type followingTransport struct {
	cluster   *fakeCluster
	committer *fakeCommitter
	count     *atomic.Int64
}

func (t followingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	t.count.Add(1)
	process := *t.cluster.processes[strings.TrimSuffix(request.URL.Hostname(), ".invalid")]
	if process.Node != nil {
		t.committer.mutex.Lock()
		process.Node = new(*process.Node)
		process.Node.Copy.Epoch = t.committer.configuration.Epoch
		t.committer.mutex.Unlock()
	}
	return (&fakeCluster{processes: map[string]*fakeProcess{process.Name: &process}}).RoundTrip(request)
}

func TestPlansOfTheClusterDescribeTheOtherLogs(t *testing.T) {
	cluster := newFakeCluster(t)
	log := cluster.newLog(7, 2)
	log.CommitSet = slices.Clone(log.CommitSet)
	log.CommitSet[0].Member = log.FindMemberByName("east-2").ID
	cluster.killProcesses("east-2")
	committer := &fakeCommitter{configuration: cluster.configuration, otherLogs: []*topology.View{log}}
	outcome, err := cluster.newClient().ExecuteChange(t.Context(), committer, ChangeRequest{Change: newRemoval("east-2"), DryRun: true})
	require.NoError(t, err)
	expectContains(t, strings.Join(outcome.Notes, "\n"), "its replicas of the log orders are dropped at once")
	expectContains(t, strings.Join(outcome.Notes, "\n"), "it is still the primary of the log orders")

	override := planner{
		Outcome: &Outcome{Evidence: new(witness.Evidence)}, status: cluster.getStatus(), next: cluster.configuration,
		change: topology.Change{Kind: topology.KindAllowDataLoss},
	}
	override.describeOtherLogs(t.Context(), nil, committer)
	expectContains(t, strings.Join(override.Notes, "\n"), "epochlog failover --log orders")
}

func TestExplanationOfAWaitListsTheLogsOnceASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(t)
		requestCount, logs := cluster.serveManyLogs(1, func(string, *LogReport) {}), &logListCache{client: cluster.newClient()}
		for range 2 * time.Second / pollInterval {
			logs.explainWait(t.Context(), topology.Change{Kind: topology.KindRebalance}, cluster.getStatus(), Progress{})
			time.Sleep(pollInterval)
		}
		require.Equal(t, "lists in two seconds", requestCount.Load(), 2)
	})
}

// BenchmarkCheckLogs includes the work of the fake processes, each of which has a replica of every log.
func BenchmarkCheckLogs(b *testing.B) {
	cluster := newFakeCluster(b, "main-1", "main-2", "main-3", "east-1")
	cluster.serveManyLogs(3000, func(string, *LogReport) {})
	client := cluster.newClient()
	client.ReplyTimeout = time.Minute
	for b.Loop() {
		if _, err := client.CheckLogs(b.Context(), "*", CheckOptions{}); err != nil {
			b.Fatal(err)
		}
	}
}
