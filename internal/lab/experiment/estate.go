package experiment

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/wait"
)

// FullLogCount is the number of logs in the estate.
const FullLogCount = 3000

const (
	estateLogsPerCore   = 100
	estateActivePercent = 40
	estateLogSkew       = 1.2
	estateRatePerLog    = 5

	estateRetiredNode = "west-2"
	estateAddedNode   = "west-5"
)

// EstateReport is the result of RunEstateDemo.
type EstateReport struct {
	CreationSeconds float64 `json:"creation_seconds"`
	StatusMs        float64 `json:"status_ms"`
	// Changes is the load while a node is added and another retired, with MovedReplicas.
	Changes       *bench.Report `json:"changes"`
	MovedReplicas int           `json:"moved_replicas"`
	ChangePauseMs float64       `json:"change_pause_ms"`
	// Failover is the load while KilledNode is killed. It led FailedOverLogs.
	Failover       *bench.Report `json:"failover"`
	KilledNode     string        `json:"killed_node"`
	FailedOverLogs int           `json:"failed_over_logs"`
	// AffectedWaitMs is the longest wait of an append to a log with that node in its commit set, and OtherWaitMs to any other.
	AffectedWaitMs float64 `json:"affected_wait_ms"`
	OtherWaitMs    float64 `json:"other_wait_ms"`
}

// NewEstateDemoTopology returns the estate's topology, with segments and windows that let thousands of logs share one disk.
func NewEstateDemoTopology() *config.Topology {
	description := devcluster.NewEstateTopology()
	description.Policy.SegmentBytes, description.Policy.History.Bytes = 1<<20, 2<<20
	return description
}

// ScaleLogCount returns the number of logs that the machine's cores can carry, at most FullLogCount.
func (m Machine) ScaleLogCount() int { return min(FullLogCount, m.Cores*estateLogsPerCore) }

// NewEstateLoad returns the load for logCount logs, at a rate that the machine can carry.
func (m Machine) NewEstateLoad(logCount int) bench.Options {
	maxRate, _, _ := m.ScaleDemoLoad()
	activeCount := max(1, logCount*estateActivePercent/100)
	return bench.Options{
		Rate: min(maxRate, logCount*estateRatePerLog), Size: RecordBytes, Connections: activeCount, ActiveLogs: activeCount, LogSkew: estateLogSkew,
	}
}

// RunEstateDemo creates logCount logs, replaces a node and kills another, in a cluster of NewEstateDemoTopology.
// phase and the error are those of RunDemo.
func (e *Experiment) RunEstateDemo(ctx context.Context, logCount int, phase time.Duration) (*EstateReport, error) {
	report := &EstateReport{}
	e.Log("Creating %d logs with five replicas each.", logCount)
	if err := e.createEstate(ctx, logCount, report); err != nil {
		return report, err
	}
	e.Log("Offering %d records/s of %d bytes to %d of them, unevenly, and reading each one back.", e.Load.Rate, e.Load.Size, e.Load.ActiveLogs)
	if err := e.replaceNode(ctx, phase, report); err != nil {
		return report, err
	}
	return report, e.killNode(ctx, phase, report)
}

// CheckPauses is like DemoReport.CheckPauses.
func (r *EstateReport) CheckPauses() error { return checkChangePause(r.ChangePauseMs) }

func (e *Experiment) createEstate(ctx context.Context, logCount int, report *EstateReport) error {
	ctx, cancel := context.WithTimeout(ctx, e.getLogsTimeout())
	defer cancel()
	if _, err := e.Cluster.WaitUntilHealthy(ctx); err != nil {
		return err
	}
	duration, err := bench.CreateLogs(ctx, e.Cluster.GetAdmin(), bench.DefaultLogPrefix, logCount)
	if err == nil {
		err = wait.Sleep(ctx, warmupDuration)
	}
	if err != nil {
		return err
	}
	startedAt := time.Now()
	_, err = e.Cluster.GetAdmin().GetOverview(ctx)
	report.CreationSeconds, report.StatusMs = duration.Seconds(), time.Since(startedAt).Seconds()*1000
	return err
}

// getLogsTimeout bounds a step that concerns all logs.
func (e *Experiment) getLogsTimeout() time.Duration {
	return stepTimeout * time.Duration(1+e.Load.ActiveLogs/admin.MaxNamesPerCreation)
}

// waitForLogs returns all logs once each is writable, and satisfies isDone.
func (e *Experiment) waitForLogs(ctx context.Context, isDone func(admin.LogSummary) bool) ([]admin.LogSummary, error) {
	ctx, cancel := context.WithTimeout(ctx, e.getLogsTimeout())
	defer cancel()
	for {
		list, err := e.Cluster.GetAdmin().ListLogs(ctx, "*")
		if err == nil {
			index := slices.IndexFunc(list.Logs, func(log admin.LogSummary) bool { return !log.Writable || !isDone(log) })
			if index < 0 && list.WitnessMajority {
				return list.Logs, nil
			} else if index >= 0 {
				err = fmt.Errorf("the log %s has not settled: %s%s", list.Logs[index].Name, list.Logs[index].Reason, list.Logs[index].Move)
			}
		}
		if sleepErr := wait.Sleep(ctx, settleDuration); sleepErr != nil {
			return nil, errors.Join(err, sleepErr)
		}
	}
}

func isSettled(log admin.LogSummary) bool { return log.Move == "" && len(log.Unreadable) == 0 }

func (e *Experiment) replaceNode(ctx context.Context, phase time.Duration, report *EstateReport) error {
	before, err := e.waitForLogs(ctx, isSettled)
	if err != nil {
		return err
	}
	report.Changes, err = e.RunUnderLoad(ctx, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, e.getLogsTimeout())
		defer cancel()
		e.Log("Adding %s, and retiring %s from all its logs with one command.", estateAddedNode, estateRetiredNode)
		if err := e.Cluster.AddStandby(ctx, estateAddedNode, "west"); err != nil {
			return err
		}
		return errors.Join(e.Cluster.RemoveStandby(ctx, estateRetiredNode), wait.Sleep(ctx, phase))
	})
	if err != nil {
		return err
	}
	report.ChangePauseMs = slices.Max(report.Changes.Logs.LongestWaitsMs)
	after, err := e.waitForLogs(ctx, isSettled)
	if err != nil {
		return err
	}
	for index, log := range after { // Both lists are sorted by name.
		if slices.Contains(before[index].Replicas, estateRetiredNode) {
			report.MovedReplicas++
		}
		if slices.Contains(log.Replicas, estateRetiredNode) {
			return fmt.Errorf("the log %s still has a replica on the removed %s", log.Name, estateRetiredNode)
		}
		if err := e.checkNoFailover(ctx, before[index].LogRecord, log.LogRecord); err != nil {
			return err
		}
	}
	return nil
}

// checkNoFailover accepts a new term only if a switchover began it.
func (e *Experiment) checkNoFailover(ctx context.Context, before, after admin.LogRecord) error {
	if before.Term == after.Term {
		return nil
	}
	entries, err := e.Cluster.GetAdmin().ForLogID(after.Name, after.ID).GetHistory(ctx)
	for _, entry := range entries {
		if entry.Epoch > before.Epoch && (entry.Change.Kind == topology.KindFailover || entry.Change.Kind == topology.KindRecover) {
			return fmt.Errorf("the replacement of a node caused a failover of the log %s: %s", after.Name, entry.Summary)
		}
	}
	return err
}

func (e *Experiment) killNode(ctx context.Context, phase time.Duration, report *EstateReport) error {
	logs, err := e.waitForLogs(ctx, isSettled)
	if err != nil {
		return err
	}
	report.KilledNode = logs[slices.IndexFunc(logs, func(log admin.LogSummary) bool { return log.Name == bench.GetLogName(bench.DefaultLogPrefix, 0) })].Primary
	isAffected := map[string]bool{}
	for _, log := range logs {
		isAffected[log.Name] = log.Primary == report.KilledNode || slices.Contains(log.Synchronous, report.KilledNode)
		if log.Primary == report.KilledNode {
			report.FailedOverLogs++
		}
	}
	report.Failover, err = e.RunUnderLoad(ctx, func(ctx context.Context) error {
		e.Log("Killing %s, the primary of the busiest log and of %d others.", report.KilledNode, report.FailedOverLogs-1)
		if err := errors.Join(e.Cluster.Kill(report.KilledNode), wait.Sleep(ctx, phase)); err != nil {
			return err
		}
		_, err := e.waitForLogs(ctx, func(log admin.LogSummary) bool { return log.Primary != report.KilledNode })
		return err
	})
	if err != nil {
		return err
	}
	for index, waitMs := range report.Failover.Logs.LongestWaitsMs {
		if isAffected[bench.GetLogName(bench.DefaultLogPrefix, index)] {
			report.AffectedWaitMs = max(report.AffectedWaitMs, waitMs)
		} else {
			report.OtherWaitMs = max(report.OtherWaitMs, waitMs)
		}
	}
	return nil
}
