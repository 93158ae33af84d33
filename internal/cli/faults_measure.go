package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/units"
)

// measurement is the shared part of the `faults` commands that print figures.
type measurement struct {
	harnessFlags
	command *cobra.Command
	machine experiment.Machine
}

func newMeasurement(use, description string, run func(*measurement) error) *measurement {
	m := &measurement{command: &cobra.Command{Use: use, Short: description}}
	m.addLoadFlags(m.command, experiment.FullRate, experiment.FullConnections)
	m.addClusterFlags(m.command)
	m.command.RunE = func(*cobra.Command, []string) (err error) {
		if m.machine, err = experiment.MeasureMachine(m.directory); err != nil {
			return err
		}
		return run(m)
	}
	return m
}

func (m *measurement) runExperiment(directLocal bool, run func(*experiment.Experiment) error) error {
	return m.runWithCluster(m.command.Context(), directLocal, func(cluster *devcluster.Cluster) error {
		load := bench.Options{Rate: m.rate, Connections: m.connections, Size: experiment.RecordBytes}
		return run(&experiment.Experiment{Cluster: cluster, Load: load, Log: newProgressLog(m.command)})
	})
}

// printResult prints result, or with text output rows, beside the conditions.
func (m *measurement) printResult(result any, rows [][]string) error {
	report := map[string]any{"machine": m.machine, "rate": m.rate, "connections": m.connections, "result": result}
	return printReport(m.command, report, func(output io.Writer) {
		fmt.Fprintf(output, "%d records/s from %d connections, on %v.\n\n", m.rate, m.connections, m.machine)
		writeTable(output, rows)
	})
}

func newFaultsRecoveryCommand() *cobra.Command {
	var names []string
	var trialCount int
	m := newMeasurement("recovery", "Measure how long each kind of event delays the writers", func(m *measurement) error {
		var events []experiment.Event
		for _, name := range names {
			event, err := experiment.FindEvent(name)
			if err != nil {
				return withExitStatus(exitUsage, err)
			}
			events = append(events, event)
		}
		return measureRecoveries(m, events, trialCount)
	})
	m.command.Flags().StringSliceVar(&names, "events", experiment.ListEventNames(), "events to measure")
	m.command.Flags().IntVar(&trialCount, "trials", 20, "trials of each event")
	return m.command
}

func measureRecoveries(m *measurement, events []experiment.Event, trialCount int) (err error) {
	var recoveries []experiment.Recovery
	rows := [][]string{{"EVENT", "TRIALS", "TO NEXT SAVED APPEND (MEDIAN / WORST)", "LONGEST WAIT", "DURATION", "P99 BEFORE", "P99 AFTER"}}
	for _, event := range events {
		err = m.runExperiment(!event.NeedsEmulatedSite(), func(e *experiment.Experiment) error {
			recovery, err := e.MeasureRecovery(m.command.Context(), event, trialCount)
			recoveries = append(recoveries, recovery)
			rows = append(rows, []string{
				event.Name, strconv.Itoa(len(recovery.Wait.TrialsMs)), recovery.Stall.String(), recovery.Wait.String(),
				recovery.Duration.String(), recovery.P99Before.String(), recovery.P99After.String(),
			})
			return err
		})
		if err != nil {
			break
		}
	}
	return errors.Join(m.printResult(recoveries, rows), err)
}

func newFaultsStandInCommand() *cobra.Command {
	duration := 10 * time.Second
	m := newMeasurement("stand-in", "Measure the latency while a remote standby replaces a synchronous one", func(m *measurement) error {
		return m.runExperiment(true, func(e *experiment.Experiment) error {
			results, err := e.MeasureStandIn(m.command.Context(), duration)
			rows := [][]string{{"COMMIT SET", "LATENCY"}}
			for _, result := range results {
				rows = append(rows, []string{strings.Join(result.CommitSet, " "), formatLatency(result.Latency)})
			}
			return errors.Join(m.printResult(results, rows), err)
		})
	})
	m.command.Flags().Var((*units.Duration)(&duration), "duration", "how long to measure each commit set")
	return m.command
}

func newFaultsChurnCommand() *cobra.Command {
	var changeCount int
	maxDelay := 3 * time.Second
	m := newMeasurement("churn", "Make consecutive async changes while witnesses lag, and expect no failover", func(m *measurement) error {
		return m.runExperiment(false, func(e *experiment.Experiment) error {
			report, err := e.RunChurn(m.command.Context(), changeCount, maxDelay)
			if err != nil {
				return err
			}
			report.Load.Timeline = nil
			return m.printResult(report, append(describeLoad(report.Load),
				[]string{"Changes", fmt.Sprintf("%d without a failover, with witnesses up to %d epochs behind", report.ChangeCount, report.MaxWitnessLag)}))
		})
	})
	m.command.Flags().IntVar(&changeCount, "changes", 1000, "number of additions and removals")
	m.command.Flags().Var((*units.Duration)(&maxDelay), "witness-delay", "how late the slowest witness learns of an epoch")
	return m.command
}

func describeLoad(report *bench.Report) [][]string {
	return [][]string{
		{"Records", fmt.Sprintf("%d saved and read back in %.0f s", report.Saved, report.Seconds)},
		{"Latency", fmt.Sprintf("%s, worst pause %.1f ms", formatLatency(report.Latency), report.WorstPauseMs)},
	}
}

func newFaultsSoakCommand() *cobra.Command {
	var changeCount int
	duration := 30 * time.Minute
	m := newMeasurement("soak", "Replace a standby again and again, and expect flat memory, descriptors and disk use", func(m *measurement) error {
		return m.runExperiment(true, func(e *experiment.Experiment) error {
			report, err := e.RunSoak(m.command.Context(), changeCount, duration)
			if report.Load == nil || len(report.Samples) == 0 {
				return err
			}
			report.Load.Timeline = nil
			return errors.Join(m.printResult(report, append(describeLoad(report.Load), describePeaks(report)...)), err)
		})
	})
	m.command.Flags().IntVar(&changeCount, "changes", 52, "number of replacements, each a removal and an addition")
	m.command.Flags().Var((*units.Duration)(&duration), "duration", "time over which to spread the replacements")
	return m.command
}

func describePeaks(report *experiment.SoakReport) [][]string {
	rows := [][]string{{"Peaks", "in the first half -> in the last quarter"}}
	for _, name := range slices.Sorted(maps.Keys(report.Samples[0].Usage)) {
		early, late := report.GetPeaks(name)
		rows = append(rows, []string{name, fmt.Sprintf("memory %s -> %s, descriptors %d -> %d, disk %s -> %s",
			units.FormatBytes(early.ResidentBytes), units.FormatBytes(late.ResidentBytes), early.DescriptorCount, late.DescriptorCount,
			units.FormatBytes(early.DiskBytes), units.FormatBytes(late.DiskBytes))})
	}
	return rows
}
