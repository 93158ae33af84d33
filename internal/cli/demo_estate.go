package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
)

type estateDemoResult struct {
	Machine    experiment.Machine `json:"machine"`
	Logs       int                `json:"logs"`
	ActiveLogs int                `json:"active_logs"`
	Rate       int                `json:"rate"`
	*experiment.EstateReport
	Passed bool `json:"passed"`
}

// runEstateDemo chooses result.Logs and result.Rate if they are 0.
func runEstateDemo(command *cobra.Command, directory string, phase time.Duration, result *estateDemoResult) (err error) {
	log := newProgressLog(command)
	if result.Machine, err = experiment.MeasureMachine(directory); err != nil {
		return err
	}
	log("This machine has %v.", result.Machine)
	if result.Logs == 0 && result.Machine.ScaleLogCount() < experiment.FullLogCount {
		log("Scaling the estate down from %d logs, because of this machine's cores.", experiment.FullLogCount)
	}
	result.Logs = cmp.Or(result.Logs, result.Machine.ScaleLogCount())
	load := result.Machine.NewEstateLoad(result.Logs)
	load.Rate = cmp.Or(result.Rate, load.Rate)
	result.Rate, result.ActiveLogs = load.Rate, load.ActiveLogs

	log("Starting 12 data nodes and 5 witnesses in 3 sites, under %s.", directory)
	options := devcluster.Options{Directory: directory, Topology: experiment.NewEstateDemoTopology(), DirectLocal: true}
	err = devcluster.RunTemporary(command.Context(), options, func(cluster *devcluster.Cluster) (err error) {
		demo := &experiment.Experiment{Cluster: cluster, Load: load, Log: log}
		result.EstateReport, err = demo.RunEstateDemo(command.Context(), result.Logs, phase)
		return err
	})
	if err != nil {
		return fmt.Errorf("the demo FAILED: %w", err)
	}
	err = result.CheckPauses()
	result.Passed = err == nil
	return errors.Join(printReport(command, result, result.writeText), err)
}

func (r *estateDemoResult) writeText(output io.Writer) {
	writeTable(output, [][]string{
		{"Logs", fmt.Sprintf("%d writable after %.1f s; the status of all took %.0f ms", r.Logs, r.CreationSeconds, r.StatusMs)},
		{"Load", fmt.Sprintf("%.0f records/s of 1 KiB to %d logs, with TLS", r.Changes.RecordsPerSecond, r.ActiveLogs)},
		{"Latency", formatLatency(r.Changes.Latency) + ", while a node was replaced"},
		{"Worst pause", fmt.Sprintf("%.1f ms in any log, while %d replicas left the retired node", r.ChangePauseMs, r.MovedReplicas)},
		{"Failover", fmt.Sprintf("%d logs left %s; appends waited up to %.0f ms in its commit sets, and %.0f ms in other logs",
			r.FailedOverLogs, r.KilledNode, r.AffectedWaitMs, r.OtherWaitMs)},
		{"Records", fmt.Sprintf("%d saved and read back intact", r.Changes.Saved+r.Failover.Saved)},
		{"Verdict", formatDemoVerdict(r.Passed)},
	})
}
