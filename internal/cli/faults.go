package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/experiment"
	"github.com/epochlog/epochlog/internal/lab/faults"
	"github.com/epochlog/epochlog/internal/lab/history"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

// harnessFlags describe the load and the temporary cluster of a `faults` command.
type harnessFlags struct {
	consumerCount     int
	rate, connections int
	directory         string
	topology          string
	historyBytes      units.Bytes
	sharedWriters     int
	logCount          int
	fencesWriters     bool
	maxRecordBytes    units.Bytes
}

func newFaultsCommand() *cobra.Command {
	command := &cobra.Command{Use: "faults", Short: "Check this build's promises and recovery times under faults"}
	command.AddCommand(newFaultsRunCommand(), newFaultsObserveCommand(),
		newFaultsRecoveryCommand(), newFaultsStandInCommand(), newFaultsChurnCommand(), newFaultsSoakCommand())
	return command
}

func (f *harnessFlags) addLoadFlags(command *cobra.Command, rate, connections int) {
	command.Flags().IntVar(&f.rate, "rate", rate, "records of 1 KiB per second")
	command.Flags().IntVar(&f.connections, "connections", connections, "number of writing connections")
	addTemporaryDirectoryFlag(command, &f.directory)
	addJSONFlag(command)
	command.Args = cobra.NoArgs
	command.PreRunE = func(*cobra.Command, []string) error {
		f.directory = cmp.Or(f.directory, devcluster.GetDiskTemporaryDirectory())
		return f.getSessionOptions("").Validate()
	}
}

func (f *harnessFlags) addMixFlags(command *cobra.Command) {
	f.maxRecordBytes = 16 << 20
	command.Flags().Lookup("rate").Usage = "records per second from --connections"
	command.Flags().IntVar(&f.logCount, "logs", 1, "number of logs, with default; the others together get as much load again")
	command.Flags().BoolVar(&f.fencesWriters, "writer-fences", false, "add a log that several writers keep taking over from each other")
	command.Flags().IntVar(&f.sharedWriters, "shared-writers", 2000, "number of further goroutines that share two clients")
	command.Flags().IntVar(&f.consumerCount, "consumers", 0, "number of named consumers of each log, which pause, resume and commit")
	command.Flags().Var(&f.maxRecordBytes, "max-record-bytes", "largest size in the mix of records (0: all have 1 KiB)")
}

func (f *harnessFlags) addClusterFlags(command *cobra.Command) {
	f.historyBytes = 256 << 20
	command.Flags().StringVar(&f.topology, "topology", "birchmoor", "birchmoor, estate, small or a topology `file`")
	command.Flags().Var(&f.historyBytes, "history-bytes", "saved log that each node keeps")
}

func (f *harnessFlags) getSessionOptions(contextPath string) faults.Options {
	return faults.Options{
		ContextPath: contextPath, Directory: f.directory, Rate: f.rate, Connections: f.connections, LogCount: f.logCount,
		RecordBytes: experiment.RecordBytes, MaxRecordBytes: int(f.maxRecordBytes), SharedWriters: f.sharedWriters,
		FencesWriters: f.fencesWriters, ConsumerCount: f.consumerCount,
	}
}

func (f *harnessFlags) runWithCluster(ctx context.Context, directLocal bool, use func(*devcluster.Cluster) error) error {
	description, err := devcluster.LoadTopology(f.topology)
	if err != nil {
		return err
	}
	description.Policy.History = topology.HistoryWindow{Bytes: int64(f.historyBytes)}
	description.Policy.SegmentBytes = min(description.Policy.SegmentBytes, int64(f.historyBytes)/4)
	return devcluster.RunTemporary(ctx, devcluster.Options{Directory: f.directory, Topology: description, DirectLocal: directLocal}, use)
}

func newFaultsRunCommand() *cobra.Command {
	var flags harnessFlags
	schedule, maxPause := faults.Schedule{Duration: 2 * time.Minute}, faults.PromisedMaxPause
	command := &cobra.Command{
		Use:   "run",
		Short: "Inject seeded faults into a temporary cluster, and check every promise",
		Long: "Start a temporary cluster under a mixed load, then kill, pause, partition, slow, wipe and roll back its processes\n" +
			"and change its membership and retention. With --logs, also delete, create and move logs meanwhile.\n" +
			"The episode site-loss takes a whole site from a topology with sync_sites = 2, such as estate.\n" +
			"Every call and result is checked. The exit status is 1 on a violation.",
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("seed") {
				schedule.Seed = uint64(rand.Uint32())
			}
			if err := schedule.Validate(); err != nil {
				return withExitStatus(exitUsage, err)
			}
			schedule.Log = newProgressLog(command)
			schedule.Log("seed %d", schedule.Seed)
			return flags.runWithCluster(command.Context(), false, func(cluster *devcluster.Cluster) error {
				options := flags.getSessionOptions(cluster.GetContextPath())
				options.MaxPause = maxPause
				session, err := faults.StartSession(command.Context(), options)
				if err != nil {
					return err
				}
				faults.NewInjector(session, cluster).RunSchedule(command.Context(), schedule)
				return finishSession(command, session)
			})
		},
	}
	flags.addLoadFlags(command, 2000, 100)
	flags.addMixFlags(command)
	flags.addClusterFlags(command)
	command.Flags().StringSliceVar(&schedule.Episodes, "episodes", faults.FullCycle, "cycle of episodes")
	command.Flags().Uint64Var(&schedule.Seed, "seed", 0, "seed of the fault schedule (default random)")
	command.Flags().Var((*units.Duration)(&schedule.Duration), "duration", "how long to start new faults (0: one cycle)")
	command.Flags().Var((*units.Duration)(&maxPause), "max-pause", "longest wait to accept during an async change")
	return command
}

func newFaultsObserveCommand() *cobra.Command {
	var flags harnessFlags
	duration := 2 * time.Minute
	command := &cobra.Command{
		Use:   "observe",
		Short: "Load and check an existing cluster while you inject the faults",
		Long: "Append a mixed load to the cluster of --context, which must have no other writer, and check every call and\n" +
			"result. The records stay in the log. After --duration or Ctrl-C, every process has two minutes to return.",
		RunE: func(command *cobra.Command, _ []string) error {
			options := flags.getSessionOptions(findContextPath(command))
			options.ExternalFaults = true
			session, err := faults.StartSession(command.Context(), options)
			if err != nil {
				return err
			}
			log := newProgressLog(command)
			ctx, cancel := context.WithTimeout(command.Context(), duration)
			defer cancel()
			for ctx.Err() == nil {
				log("%s", session.DescribeProgress())
				wait.Sleep(ctx, 10*time.Second)
			}
			return finishSession(command, session)
		},
	}
	flags.addLoadFlags(command, 2000, 100)
	flags.addMixFlags(command)
	command.Flags().Var((*units.Duration)(&duration), "duration", "how long to offer load")
	return command
}

// finishSession also runs after an interrupt, which only ends the load early.
func finishSession(command *cobra.Command, session *faults.Session) error {
	newProgressLog(command)("waiting for the cluster to recover, and reading every node's log")
	report, err := session.Finish(context.WithoutCancel(command.Context()))
	if !report.IsPassing() {
		err = errors.Join(errors.New("a promise was violated"), err)
	}
	return errors.Join(printReport(command, report, func(output io.Writer) { writeVerdicts(output, report) }), err)
}

func writeVerdicts(output io.Writer, report *history.Report) {
	fmt.Fprintf(output, "Appends: %d saved, %d refused, %d unknown, %d conflicts. Records read: %d (%d were released unread).\n",
		report.Saved, report.Refused, report.Unknown, report.Conflicts, report.RecordsRead, report.ReleasedUnread)
	fmt.Fprintf(output, "Of these, over HTTP: %d appends with %d retries, and %d records read.\n", report.HTTPAppends, report.HTTPRetries, report.HTTPRecordsRead)
	fmt.Fprintf(output, "Logs: %d, of which %d were deleted.\n", report.Logs, report.DeletedLogs)
	fmt.Fprintf(output, "Queries of the saved offset: %d. Process faults: %d. Epochs: %d. Failovers: %d.\n\n",
		report.SavedOffsetQueries, report.Faults, report.Epochs, report.Failovers)
	rows := [][]string{{"", "PROMISE", "CHECKS", "RESULT"}}
	for _, verdict := range report.Verdicts {
		result := "kept"
		if verdict.ViolationCount > 0 {
			result = fmt.Sprintf("VIOLATED %d times", verdict.ViolationCount)
		} else if verdict.CheckCount == 0 {
			result = "not exercised"
		}
		rows = append(rows, []string{strconv.Itoa(int(verdict.Promise)), verdict.Description, strconv.FormatUint(verdict.CheckCount, 10), result})
	}
	writeTable(output, rows)
	for _, verdict := range report.Verdicts {
		for _, example := range verdict.Examples {
			fmt.Fprintf(output, "Promise %d: %s\n", verdict.Promise, example)
		}
	}
}
