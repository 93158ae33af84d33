package main

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/epochlog/epochlog/internal/lab/experiment"
)

var scenarioTitles = map[string]string{
	scenarioSingle:       "One client, 1 KiB",
	scenarioConcurrent:   "Concurrent writers, one 1 KiB record each",
	scenarioShared:       "The same writers on 16 connections",
	scenarioBatched:      "Pipelined or batched, 1 KiB",
	scenarioBatchedSmall: "Pipelined or batched, 100 B",
}

func formatNumber(value float64) string {
	if math.IsNaN(value) {
		return "-"
	}
	return humanize.Commaf(roundFigure(value))
}

func (f figure) String() string {
	if f.low < f.high {
		return fmt.Sprintf("%s (%s to %s)", formatNumber(f.median), formatNumber(f.low), formatNumber(f.high))
	}
	return formatNumber(f.median)
}

// buildRow returns labels, followed by a cell for each metric.
func (s series) buildRow(labels []string, metrics ...string) []string {
	for _, metric := range metrics {
		labels = append(labels, s.getFigure(metric).String())
	}
	return labels
}

// formatTable returns a Markdown section, or nothing if it has no rows.
func formatTable(title string, header []string, rows [][]string) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	fmt.Fprintf(&text, "\n## %s\n\n| %s |\n|%s\n", title, strings.Join(header, " | "), strings.Repeat("---|", len(header)))
	for _, row := range rows {
		fmt.Fprintf(&text, "| %s |\n", strings.Join(row, " | "))
	}
	return text.String()
}

func formatReport(r *results) string {
	var text strings.Builder
	fmt.Fprintf(&text, "# Benchmark results\n\n%s, %d cores, one disk, trials of %g s. Figures are the median (and range) of %d round(s).\n"+
		"Every connection uses mutual TLS, and every record was read back. A shape is connections × appends in flight on each × records in each append.\n\n",
		r.Date, r.Cores, r.TrialSeconds, r.RoundCount)
	for _, info := range r.Systems {
		fmt.Fprintf(&text, "- **%s**: %s.\n", info.Name, info.Description)
	}
	if failureCount := len(r.listFailures()); failureCount > 0 {
		fmt.Fprintf(&text, "\n**%d measurements failed, and are missing from every figure and verdict. The last table lists them.**\n", failureCount)
	}
	text.WriteString(formatTargets(r) + formatFloor(r) + formatComparison(r) + formatSweep(r) + formatBirchmoor(r))
	var failures [][]string
	for _, failure := range r.listFailures() {
		failures = append(failures, []string{failure.describe(), strings.NewReplacer("\n", "; ", "|", `\|`).Replace(failure.Error)})
	}
	return text.String() + formatTable("Failed measurements", []string{"Trial", "Error"}, failures)
}

func formatTargets(r *results) string {
	if r.MemoryBacked || r.Rate != experiment.FullRate || r.Connections != experiment.FullConnections {
		return "\nNo target is evaluated: they apply to a real disk, at the default --rate and --connections.\n"
	}
	var rows [][]string
	for _, current := range listTargets(r) {
		if math.IsNaN(current.actual.median) && len(r.listFailures()) == 0 {
			continue // Its scenario was not selected.
		}
		relation := "≥ "
		if current.isUpperLimit {
			relation = "≤ "
		}
		rows = append(rows, []string{current.measure, current.actual.String(), relation + formatNumber(current.limit), current.rule, current.getVerdict()})
	}
	return formatTable("Targets", []string{"Measure", "epochlog", "Target", "Basis", "Result"}, rows)
}

func formatFloor(r *results) string {
	var rows [][]string
	for _, row := range [][2]string{
		{floorSmallFlush, "Slowest of three simultaneous 4 KiB flushes"},
		{floorLargeFlush, "Slowest of three simultaneous 64 KiB flushes"},
		{floorRoundTrip, "Loopback TCP round trip, 1 KiB"},
		{floorBandwidth, "Three writers of 4 MiB flushes, in total"},
	} {
		rows = append(rows, r.findSeries(row[0], floorName, "").buildRow([]string{row[1]}, metricP50, metricP99, metricMegabytes))
	}
	return formatTable("Floor", []string{"O_DIRECT and fdatasync, over recycled blocks", "p50 ms", "p99 ms", "MB/s"}, rows)
}

func formatComparison(r *results) string {
	var rows [][]string
	for _, scenario := range []string{scenarioSingle, scenarioConcurrent, scenarioShared, scenarioBatched, scenarioBatchedSmall} {
		for _, isPacked := range []bool{false, true} {
			for _, info := range r.Systems {
				if best := r.findBest(scenario, isPacked, info.Name); best != nil {
					rows = append(rows, best.buildRow([]string{scenarioTitles[scenario], info.Name, best[0].String()}, metricRate, metricP50, metricP99))
				}
			}
		}
	}
	return formatTable("Three replicas, closed loop", []string{"Scenario", "System", "Best shape", "Records/s", "p50 ms", "p99 ms"}, rows)
}

func formatSweep(r *results) string {
	var rows [][]string
	for _, info := range r.Systems {
		for _, step := range r.listSeries(scenarioSweep, info.Name) {
			rows = append(rows, step.buildRow([]string{info.Name, formatNumber(float64(step[0].Rate))}, metricRate, metricP50, metricP99))
		}
	}
	return formatTable("Three replicas, open loop, 1 KiB", []string{"System", "Offered/s", "Saved/s", "p50 ms", "p99 ms"}, rows)
}

func formatBirchmoor(r *results) string {
	var latencies, resources [][]string
	for _, workload := range workloadNames {
		for _, info := range r.Systems {
			for _, name := range []string{phaseSteady, phaseChanges, phaseFailover} {
				if measured := r.findSeries(name, info.Name, workload); measured != nil {
					latencies = append(latencies, measured.buildRow([]string{workload, info.Name, name}, metricRate, metricP50, metricP99, metricPause, metricScheduleDelay))
				}
			}
			if steady := r.findSeries(phaseSteady, info.Name, workload); steady != nil {
				row := steady.buildRow([]string{workload, info.Name}, metricPrimaryCores, metricSyncCores, metricAsyncCores)
				row = r.findSeries(phaseIdle, info.Name, "").buildRow(row, metricTotalCores)
				resources = append(resources, r.findSeries(phaseChanges, info.Name, workload).buildRow(row, metricPeakMemory))
			}
		}
	}
	title := fmt.Sprintf("14 processes, %s records/s from %s connections", formatNumber(float64(r.Rate)), formatNumber(float64(r.Connections)))
	return formatTable(title, []string{"Records", "System", "Phase", "Saved/s", "p50 ms", "p99 ms", "Longest wait ms", "Generator's delay, p99 ms"}, latencies) +
		formatTable("Resources at that load", []string{"Records", "System", "Primary, cores", "Sync standby", "Async standby", "All 14, idle", "Primary's peak MiB"}, resources)
}
