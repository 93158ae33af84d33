package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

type demoResult struct {
	Machine     experiment.Machine `json:"machine"`
	Rate        int                `json:"rate"`
	Connections int                `json:"connections"`
	*experiment.DemoReport
	Passed bool `json:"passed"`
}

func newDemoCommand() *cobra.Command {
	var result demoResult
	var directory string
	var isEstate bool
	var logCount int
	phase := 5 * time.Second
	command := &cobra.Command{
		Use:   "demo",
		Short: "Replace a standby and kill the primary under load, in a temporary cluster",
		Long: "Start 14 processes in three sites, offer 40,000 records/s of 1 KiB from 3,000 connections, retire one\n" +
			"async standby and add another, kill the primary, read everything back, and clean up.\n" +
			"On a small machine the load is scaled down. The exit status is 1 if a promise was broken.\n\n" +
			"With --estate, start 17 processes, create 3,000 logs, write to 1,200 of them, replace one node and\n" +
			"kill another. A machine with fewer than 30 cores gets 100 logs for each core.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			directory := cmp.Or(directory, devcluster.GetDiskTemporaryDirectory())
			switch hasLogCount := command.Flags().Changed("logs"); {
			case result.Rate < 0 || result.Connections < 0:
				return newUsageError("--rate and --connections must be positive")
			case hasLogCount && !isEstate:
				return newUsageError("--logs needs --estate")
			case hasLogCount && (logCount < 1 || logCount >= topology.MaxLogCount):
				return newUsageError("--logs is %d, expected 1 to %d", logCount, topology.MaxLogCount-1)
			case isEstate && result.Connections > 0:
				return newUsageError("--estate has one writer for each active log; omit --connections")
			case isEstate:
				return runEstateDemo(command, directory, phase, &estateDemoResult{Logs: logCount, Rate: result.Rate})
			default:
				return runDemo(command, directory, phase, &result)
			}
		},
	}
	addTemporaryDirectoryFlag(command, &directory)
	command.Flags().IntVar(&result.Rate, "rate", 0, "records per second (default 40000, or what this machine can carry)")
	command.Flags().IntVar(&result.Connections, "connections", 0, "number of connections (default 3000, scaled like the rate)")
	command.Flags().Var((*units.Duration)(&phase), "phase", "time to let pass after each event")
	command.Flags().BoolVar(&isEstate, "estate", false, "show thousands of logs on twelve nodes instead")
	command.Flags().IntVar(&logCount, "logs", 0, "number of logs for --estate (default 3000, or what this machine can carry)")
	addJSONFlag(command)
	return command
}

func addTemporaryDirectoryFlag(command *cobra.Command, directory *string) {
	command.Flags().StringVar(directory, "directory", "", "where to put temporary files (default $TMPDIR, or /var/tmp if that is memory-backed)")
}

func runDemo(command *cobra.Command, directory string, phase time.Duration, result *demoResult) (err error) {
	log := newProgressLog(command)
	if result.Machine, err = experiment.MeasureMachine(directory); err != nil {
		return err
	}
	log("This machine has %v.", result.Machine)
	rate, connections, limitedBy := result.Machine.ScaleDemoLoad()
	if limitedBy != "" && result.Rate == 0 {
		log("Scaling the load down to %d%% of %d records/s, because of this machine's %s.", 100*rate/experiment.FullRate, experiment.FullRate, limitedBy)
	}
	result.Rate, result.Connections = cmp.Or(result.Rate, rate), cmp.Or(result.Connections, connections)

	log("Starting 9 data nodes and 5 witnesses in 3 sites, under %s.", directory)
	options := devcluster.Options{Directory: directory, Topology: experiment.NewDemoTopology(result.Rate), DirectLocal: true}
	err = devcluster.RunTemporary(command.Context(), options, func(cluster *devcluster.Cluster) (err error) {
		load := bench.Options{Rate: result.Rate, Connections: result.Connections, Size: experiment.RecordBytes}
		result.DemoReport, err = (&experiment.Experiment{Cluster: cluster, Load: load, Log: log}).RunDemo(command.Context(), phase)
		return err
	})
	if err != nil {
		return fmt.Errorf("the demo FAILED: %w", err)
	}
	err = result.CheckPauses()
	result.Passed = err == nil
	return errors.Join(printReport(command, result, result.writeText), err)
}

func (r *demoResult) writeText(output io.Writer) {
	writeTable(output, [][]string{
		{"Load", fmt.Sprintf("%.0f records/s of 1 KiB from %d connections, with TLS", r.Changes.RecordsPerSecond, r.Connections)},
		{"Latency", formatLatency(r.Changes.Latency) + ", through both standby changes"},
		{"Worst pause", fmt.Sprintf("%.1f ms while retiring a standby, %.1f ms while adding one", r.RetirePauseMs, r.AddPauseMs)},
		{"Failover", fmt.Sprintf("%.0f ms, the longest wait of any append, from %s to %s", r.FailoverMs, r.OldPrimary, r.NewPrimary)},
		{"Records", fmt.Sprintf("%d saved and read back intact; %d replicas are identical", r.Changes.Saved+r.Failover.Saved, r.IdenticalReplicas)},
		{"Memory", units.FormatBytes(r.PrimaryPeakBytes) + " at the primary's peak"},
		{"Verdict", formatDemoVerdict(r.Passed)},
	})
}

func formatDemoVerdict(hasPassed bool) string {
	if hasPassed {
		return "PASS: no record lost, duplicated or refused; no failover and no pause over 200 ms from the standby changes"
	}
	return "FAIL: every record is intact, but a standby change paused writes for over 200 ms"
}

func formatLatency(latency bench.Latency) string {
	return fmt.Sprintf("p50 %.2f ms, p99 %.2f ms, p99.9 %.2f ms", latency.P50Ms, latency.P99Ms, latency.P999Ms)
}
