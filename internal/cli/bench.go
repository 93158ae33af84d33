package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/client"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/units"
)

func newBenchCommand() *cobra.Command {
	options := bench.Options{Size: 1024, Duration: 10 * time.Second, Timeout: 30 * time.Second}
	var verifyNode string
	var hasTimeline bool
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer load, measure latency, and read every record back",
		Long: `Offer load, measure latency, and read every record back.

With --rate the load is an open loop: appends start on schedule whatever the
cluster does, and latency counts from the scheduled time. Without it, each
connection starts an append when its last one is saved.

The records stay in the log, so don't run this against an application's log.
The exit status is 1 if a record mismatched, else 4 or 3 if an append failed.`,
		Example: `  epochlog bench --rate 40000 --connections 3000 --size wal --skew 1
  epochlog bench --connections 4 --depth 32 --batch 256 --size 100`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Connections < 1 || options.Depth < 1 || options.BatchSize < 1 {
				return newUsageError("--connections, --depth and --batch must be at least 1")
			}
			if err := options.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			return runBench(command, options, verifyNode, hasTimeline)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Rate, "rate", 0, "records to offer each second (default: a closed loop)")
	flags.IntVar(&options.Connections, "connections", 1, "number of clients, each with its own connection")
	flags.Var(&options.Size, "size", `bytes in each record, or "wal" for the sizes of PostgreSQL's WAL records`)
	flags.Float64Var(&options.Skew, "skew", 0, "Zipf exponent of the connections' shares of the load; a closed loop needs --depth for it")
	flags.Var((*units.Duration)(&options.Duration), "duration", "how long to offer load (0: until interrupted)")
	flags.Var((*units.Duration)(&options.Warmup), "warmup", "load to offer first, without measuring it")
	flags.IntVar(&options.Depth, "depth", 1, "appends in flight on each connection of a closed loop")
	flags.IntVar(&options.BatchSize, "batch", 1, "records in each append")
	flags.BoolVar(&options.Compressible, "compressible", false, "fill records with table-like text instead of random bytes")
	flags.Var((*units.Duration)(&options.Timeout), "timeout", "abort when nothing is saved for this long")
	flags.StringVar(&verifyNode, "verify-node", "", "read the records back from the node with this `name` (default: the primary)")
	flags.BoolVar(&options.SkipVerification, "no-verify", false, "do not read the records back")
	flags.BoolVar(&hasTimeline, "timeline", false, "also report latency for every 100 ms")
	addJSONFlag(command)
	command.AddCommand(newBenchTailCommand())
	return command
}

func runBench(command *cobra.Command, options bench.Options, verifyNode string, hasTimeline bool) error {
	clientOptions, err := client.LoadOptions(findContextPath(command))
	if err != nil {
		return err
	}
	target, err := bench.NewLogTarget(clientOptions)
	if err != nil {
		return err
	}
	defer target.Close()
	target.ReadOptions.Node = verifyNode
	options.OnStart = func() { printProgress(command, "Offering load; connections: %d.", options.Connections) }
	report, err := bench.Run(command.Context(), options, target)
	if report == nil {
		return err
	}
	if !hasTimeline {
		report.Timeline = nil
	}
	if err := printReport(command, report, func(output io.Writer) { writeBenchReport(output, report) }); err != nil {
		return err
	}
	switch err = cmp.Or(err, errors.New(report.FirstError)); {
	case report.Mismatched > 0:
		return fmt.Errorf("%d records did not read back as acknowledged", report.Mismatched)
	case report.Unknown > 0:
		return withExitStatus(exitUnknown, err)
	case report.Refused > 0:
		return withExitStatus(exitRefused, err)
	case !report.Verified && !options.SkipVerification:
		return err
	}
	return nil
}

func writeBenchReport(output io.Writer, report *bench.Report) {
	for _, interval := range report.Timeline {
		fmt.Fprintf(output, "%8.1f s  %7d saved  %s\n", interval.EndSeconds, interval.Saved, describeLatency(interval.Latency))
	}
	fmt.Fprintf(output, "Throughput  %.0f records/s, %.1f MB/s, over %.1f s\n", report.RecordsPerSecond, report.MegabytesPerSecond, report.Seconds)
	fmt.Fprintf(output, "Latency     %s\n", describeLatency(report.Latency))
	if report.ScheduleDelay.MaxMs > 0 {
		fmt.Fprintf(output, "Late start  %s (part of the latency)\n", describeLatency(report.ScheduleDelay))
	}
	fmt.Fprintf(output, "Records     %d saved, %d refused, %d unknown\n", report.Saved, report.Refused, report.Unknown)
	if report.Verified {
		fmt.Fprintf(output, "Read back   %d mismatched\n", report.Mismatched)
	} else {
		fmt.Fprintln(output, "Read back   not verified")
	}
}

func describeLatency(latency bench.Latency) string {
	return fmt.Sprintf("p50 %.3f  p99 %.3f  p99.9 %.3f  max %.3f ms", latency.P50Ms, latency.P99Ms, latency.P999Ms, latency.MaxMs)
}
