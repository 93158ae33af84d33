package cli

import (
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/bench"
	"github.com/epochlog/epochlog/internal/units"
)

func newBenchTailCommand() *cobra.Command {
	options := bench.TailOptions{Duration: 10 * time.Second, Warmup: 2 * time.Second, Timeout: 30 * time.Second}
	command := &cobra.Command{
		Use:   "tail --node NAME",
		Short: "Measure how soon saved records reach the readers of one node",
		Long: `Measure how soon saved records reach the readers of one node.

It appends small probe records, and times each from its acknowledgement to its
arrival at every reader. In the node's own site the acknowledgement crosses the
same link as the log, so the result there is the delay beyond that link's.
Run 'bench' at the same time to give the readers a load.

The probes stay in the log, so don't run this against an application's log.`,
		Example: "  epochlog bench tail --node east-1 --readers 1000",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			logClient, err := openClient(command)
			if err != nil {
				return err
			}
			defer logClient.Close()
			report, err := bench.RunTail(command.Context(), options, logClient)
			if err != nil {
				return withOutcomeStatus(err)
			}
			return printReport(command, report, func(output io.Writer) {
				fmt.Fprintf(output, "Readers     %d, each of which received %d probes; %.1f MB/s in all\n", report.Readers, report.Probes, report.MegabytesPerSecond)
				fmt.Fprintf(output, "Delay       %s\n", describeLatency(report.Latency))
			})
		},
	}
	flags := command.Flags()
	flags.StringVar(&options.Node, "node", "", "`name` of the node to follow")
	flags.IntVar(&options.Readers, "readers", 1, "number of readers, each with its own connection")
	flags.Var((*units.Duration)(&options.Duration), "duration", "how long to measure")
	flags.Var((*units.Duration)(&options.Warmup), "warmup", "time for the readers to catch up first")
	flags.Var((*units.Duration)(&options.Timeout), "timeout", "abort when a reader or a probe waits for this long")
	requireFlags(command, "node")
	addJSONFlag(command)
	return command
}
