package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
)

// completeLogOptions checks the flags that concern --logs, and applies their defaults.
func completeLogOptions(command *cobra.Command, options *bench.Options, logCount int) error {
	isChanged := command.Flags().Changed
	switch {
	case !isChanged("logs") && (isChanged("active-logs") || isChanged("log-skew") || isChanged("log-prefix")):
		return newUsageError("--active-logs, --log-skew and --log-prefix need --logs")
	case !isChanged("logs"):
		return nil
	case isChanged("log"):
		return newUsageError("--logs uses logs of its own; omit --log")
	case logCount < 1 || logCount >= topology.MaxLogCount:
		return newUsageError("--logs is %d, expected 1 to %d", logCount, topology.MaxLogCount-1)
	case isChanged("active-logs") && (options.ActiveLogs < 1 || options.ActiveLogs > logCount):
		return newUsageError("--active-logs is %d, expected 1 to --logs, %d", options.ActiveLogs, logCount)
	case options.LogSkew > 0 && options.Rate == 0 && options.Depth == 1:
		return newUsageError("--log-skew needs --rate or --depth, since every writer of a closed loop has an append in flight")
	}
	options.ActiveLogs = cmp.Or(options.ActiveLogs, logCount)
	if !isChanged("connections") {
		options.Connections = options.ActiveLogs
	}
	return nil
}

// createBenchLogs allows timeout for each request's worth of logs.
func createBenchLogs(command *cobra.Command, prefix string, logCount int, timeout time.Duration) error {
	cluster, err := admin.OpenClient(findContextPath(command))
	if err != nil {
		return err
	}
	defer cluster.Close()
	ctx, cancel := context.WithTimeout(command.Context(), timeout*time.Duration(1+logCount/admin.MaxNamesPerCreation))
	defer cancel()
	duration, err := bench.CreateLogs(ctx, cluster, prefix, logCount)
	if err == nil {
		printProgress(command, "%d logs are writable after %.1f s.", logCount, duration.Seconds())
	}
	return classifyChangeError(err)
}

func writeLogsReport(output io.Writer, prefix string, report *bench.LogsReport) {
	waits := report.LongestWaitsMs
	fmt.Fprintf(output, "Busy logs   %s (%d logs)\n", describeLatency(report.Busy), min(len(waits), bench.BusyLogCount))
	if report.Quiet != nil {
		fmt.Fprintf(output, "Quiet logs  %s (%d logs)\n", describeLatency(*report.Quiet), len(waits)-bench.BusyLogCount)
	}
	longest := slices.Max(waits)
	fmt.Fprintf(output, "Worst wait  %.3f ms, in %s\n", longest, bench.GetLogName(prefix, slices.Index(waits, longest)))
}
