package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/config"
	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/units"
)

func newBenchCommand() *cobra.Command {
	options := bench.Options{Size: 1024, LargeSize: 16 << 20, Duration: 10 * time.Second, Timeout: 30 * time.Second}
	bursts := bench.DefaultBursts
	var verifyNode string
	var hasTimeline, isBursty bool
	var clientCount, logCount int
	command := &cobra.Command{
		Use:   "bench",
		Short: "Offer load, measure latency, and read every record back",
		Long: `Offer load, measure latency, and read every record back.

With --rate the load is an open loop: appends start on schedule whatever the
cluster does, and latency counts from the scheduled time. Without it, each
connection starts an append when its last one is saved.

With --bursty, each period has a burst of rate and a burst of record size, and
--rate is the mean. Any --burst-* flag implies it. --large-writers run in closed
loops beside the other load, and have figures of their own.

With --logs, it creates the logs bench-1, bench-2 and so on, unless they exist,
and spreads the writers over the first --active-logs of them, through handles.
The busiest 100 and the quiet rest each have their own latency.

The records stay in the log, so don't run this against an application's log.
The exit status is 1 if a record mismatched, else 4 or 3 if an append failed.`,
		Example: `  epochlog bench --rate 40000 --connections 3000 --size wal --skew 1
  epochlog bench --connections 4 --depth 32 --batch 256 --size 100
  epochlog bench --rate 40000 --connections 3000 --clients 8 --bursty
  epochlog bench --rate 1000 --connections 10 --size 100 --large-writers 64
  epochlog bench --rate 20000 --logs 3000 --active-logs 1200 --log-skew 1.2`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Connections < 1 || options.Depth < 1 || options.BatchSize < 1 {
				return newUsageError("--connections, --depth and --batch must be at least 1")
			}
			if err := completeLogOptions(command, &options, logCount); err != nil {
				return err
			}
			if clientCount < 0 || clientCount > options.Connections {
				return newUsageError("--clients is %d, expected 1 to --connections, %d", clientCount, options.Connections)
			}
			if isBursty || slices.ContainsFunc([]string{"burst-period", "burst-length", "burst-factor", "burst-size"}, command.Flags().Changed) {
				options.Bursts = bursts
			}
			if options.LargeWriters == 0 {
				options.LargeSize = 0
			}
			if err := options.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			return runBench(command, options, clientCount, logCount, verifyNode, hasTimeline)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Rate, "rate", 0, "records to offer each second (default: a closed loop)")
	flags.IntVar(&options.Connections, "connections", 1, "number of writers, each with its own client and connection unless --clients is given")
	flags.IntVar(&clientCount, "clients", 0, "number of clients for the writers to share")
	flags.IntVar(&logCount, "logs", 0, "number of logs to create and use, instead of the one of --log")
	flags.IntVar(&options.ActiveLogs, "active-logs", 0, "number of --logs that get load, each from at least one writer (default: all)")
	flags.Float64Var(&options.LogSkew, "log-skew", 0, "Zipf exponent of the active logs' shares of the load")
	flags.StringVar(&options.LogPrefix, "log-prefix", bench.DefaultLogPrefix, "`text` that starts the names of --logs; give each load generator its own")
	flags.BoolVar(&isBursty, "bursty", false, "add bursts of rate and of record size")
	flags.Var((*units.Duration)(&bursts.Period), "burst-period", "time from one burst of a kind to the next")
	flags.Var((*units.Duration)(&bursts.Length), "burst-length", "duration of each burst")
	flags.Float64Var(&bursts.RateFactor, "burst-factor", bursts.RateFactor, "rate in a burst of rate, as a multiple of the rate outside")
	flags.Var(&bursts.Size, "burst-size", "bytes in each record of a burst of size")
	flags.IntVar(&options.LargeWriters, "large-writers", 0, "number of further connections that append large records")
	flags.Var(&options.LargeSize, "large-size", "bytes in each record of a large writer")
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
	flags.BoolVar(&options.Polls, "poll", false, "offer the load from threads that never sleep, so that the figures are the cluster's")
	flags.BoolVar(&hasTimeline, "timeline", false, "also report latency for every 100 ms")
	addJSONFlag(command)
	command.AddCommand(newBenchTailCommand())
	return command
}

func runBench(command *cobra.Command, options bench.Options, clientCount, logCount int, verifyNode string, hasTimeline bool) error {
	clientOptions, err := loadClientOptions(command)
	if err != nil {
		return err
	}
	if err := useSpareCores(command); err != nil {
		return err
	}
	clientOptions.BusyPoll = options.Polls
	affinity.AllowReservations()
	target, err := bench.NewLogTarget(clientOptions)
	if err != nil {
		return err
	}
	defer target.Close()
	target.ReadOptions.Node = verifyNode
	var loaded bench.Target = target
	if logCount > 0 {
		if err := createBenchLogs(command, options.LogPrefix, logCount, options.Timeout); err != nil {
			return err
		}
		clientCount, loaded = cmp.Or(clientCount, min(options.Connections, bench.DefaultLogsClientCount)), target.ForLogs(options)
	}
	if clientCount > 0 {
		target.ShareClients(options.Connections, clientCount)
	}
	options.OnStart = func() {
		printProgress(command, "Offering load; connections: %d.", cmp.Or(clientCount, options.Connections)+options.LargeWriters)
	}
	report, err := bench.Run(command.Context(), options, loaded)
	if report == nil {
		return err
	}
	if !hasTimeline {
		report.Timeline = nil
	}
	if err := printReport(command, report, func(output io.Writer) { writeBenchReport(output, options.LogPrefix, report) }); err != nil {
		return err
	}
	large := cmp.Or(report.Large, &bench.Report{})
	switch err = cmp.Or(err, errors.New(cmp.Or(report.FirstError, large.FirstError))); {
	case report.Mismatched > 0:
		return fmt.Errorf("%d records did not read back as acknowledged", report.Mismatched)
	case report.Unknown+large.Unknown > 0:
		return withExitStatus(exitUnknown, err)
	case report.Refused+large.Refused > 0:
		return withExitStatus(exitRefused, err)
	case !report.Verified && !options.SkipVerification:
		return err
	}
	return nil
}

// useSpareCores keeps the load generator off the cores of a development cluster that it measures.
func useSpareCores(command *cobra.Command) error {
	processes, err := devcluster.SendRequest(command.Context(), filepath.Dir(config.FindContextPath(findContextPath(command))), devcluster.Request{Action: devcluster.ActionList})
	if err != nil {
		return nil //nolint:nilerr // It is another cluster.
	}
	return devcluster.UseSpareCores(processes)
}

func writeBenchReport(output io.Writer, logPrefix string, report *bench.Report) {
	for _, interval := range report.Timeline {
		fmt.Fprintf(output, "%8.1f s  %7d saved  %s\n", interval.EndSeconds, interval.Saved, describeLatency(interval.Latency))
	}
	fmt.Fprintf(output, "Throughput  %.0f records/s, %.1f MB/s, over %.1f s\n", report.RecordsPerSecond, report.MegabytesPerSecond, report.Seconds)
	fmt.Fprintf(output, "Latency     %s\n", describeLatency(report.Latency))
	if report.Logs != nil {
		writeLogsReport(output, logPrefix, report.Logs)
	}
	if report.ScheduleDelay.MaxMs > 0 {
		fmt.Fprintf(output, "Late start  %s (part of the latency)\n", describeLatency(report.ScheduleDelay))
	}
	fmt.Fprintf(output, "Records     %d saved, %d refused, %d unknown\n", report.Saved, report.Refused, report.Unknown)
	if large := report.Large; large != nil {
		fmt.Fprintf(output, "Large       %.1f records/s, %.1f MB/s; %d saved, %d refused, %d unknown\n",
			large.RecordsPerSecond, large.MegabytesPerSecond, large.Saved, large.Refused, large.Unknown)
		fmt.Fprintf(output, "            %s\n", describeLatency(large.Latency))
	}
	if report.Verified {
		fmt.Fprintf(output, "Read back   %d mismatched\n", report.Mismatched)
	} else {
		fmt.Fprintln(output, "Read back   not verified")
	}
}

func describeLatency(latency bench.Latency) string {
	return fmt.Sprintf("p50 %.3f  p99 %.3f  p99.9 %.3f  max %.3f ms", latency.P50Ms, latency.P99Ms, latency.P999Ms, latency.MaxMs)
}
