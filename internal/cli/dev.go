package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/lab/linkemulator"
	"github.com/epochlog/epochlog/internal/units"
	"github.com/epochlog/epochlog/internal/wait"
)

const (
	devDirectoryFlag    = "directory"
	devExitPollInterval = 200 * time.Millisecond
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine, and inject faults into it",
		Long:  "Run a cluster on this machine, and inject faults into it.\nA NAME is that of a node, a witness or a whole site.",
	}
	command.PersistentFlags().String(devDirectoryFlag, ".epochlog", "`directory` of the cluster's state")
	command.AddCommand(
		newDevUpCommand(), newDevDownCommand(), newDevListCommand(), newDevAddCommand(),
		newDevProcessCommand(devcluster.ActionStop, "Stop processes with SIGTERM, and wait until they have drained and ended"),
		newDevProcessCommand(devcluster.ActionKill, "Kill processes with SIGKILL"),
		newDevProcessCommand(devcluster.ActionPause, "Freeze processes with SIGSTOP"),
		newDevProcessCommand(devcluster.ActionResume, "Resume frozen processes with SIGCONT"),
		newDevProcessCommand(devcluster.ActionStart, "Start stopped processes again"),
		newDevProcessCommand(devcluster.ActionWipe, "Empty the data directories of stopped processes"),
		newDevProcessCommand(devcluster.ActionSaveImage, "Save the data directories of stopped or paused processes"),
		newDevProcessCommand(devcluster.ActionRestoreImage, "Roll stopped processes back to their snapshots"),
		newDevPartitionCommand(), newDevHealCommand(), newDevLinkCommand(), newDevLimitCommand(),
	)
	return command
}

func getDevDirectory(command *cobra.Command) string {
	directory, _ := command.Flags().GetString(devDirectoryFlag)
	return directory
}

func sendDevRequest(command *cobra.Command, request devcluster.Request) error {
	_, err := devcluster.SendRequest(command.Context(), getDevDirectory(command), request)
	return err
}

func newDevProcessCommand(action devcluster.Action, description string) *cobra.Command {
	return &cobra.Command{
		Use: string(action) + " NAME...", Short: description, Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return sendDevRequest(command, devcluster.Request{Action: action, Names: names})
		},
	}
}

func newDevDownCommand() *cobra.Command {
	return &cobra.Command{
		Use: "down", Short: "Stop every process and keep the data", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			err := sendDevRequest(command, devcluster.Request{Action: devcluster.ActionDown})
			if errors.Is(err, devcluster.ErrNotRunning) {
				printProgress(command, "No cluster is running in %s.", getDevDirectory(command))
				return nil
			}
			return err
		},
	}
}

func newDevListCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "list", Short: "List the processes with their addresses and PIDs", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			processes, err := devcluster.SendRequest(command.Context(), getDevDirectory(command), devcluster.Request{Action: devcluster.ActionList})
			if err != nil {
				return err
			}
			return printProcesses(command, processes)
		},
	}
	addJSONFlag(command)
	return command
}

func printProcesses(command *cobra.Command, processes []devcluster.Process) error {
	return printReport(command, map[string]any{"processes": processes}, func(output io.Writer) {
		rows := [][]string{{"NAME", "SITE", "ADDRESS", "STATE", "PID", "LIMITS"}}
		for _, process := range processes {
			rows = append(rows, []string{process.Name, process.Site, process.Address, string(process.State), strconv.Itoa(process.PID), describeLimits(process.Limits)})
		}
		writeTable(output, rows)
	})
}

func newDevAddCommand() *cobra.Command {
	var added devcluster.Definition
	command := &cobra.Command{
		Use: "add NAME --site SITE", Short: "Provision and start a standby, then run `standby add --wait`", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			added.Name = arguments[0]
			return addDevProcess(command, added)
		},
	}
	command.Flags().StringVar(&added.Site, "site", "", "`site` of the new process")
	command.Flags().BoolVar(&added.IsWitness, "witness", false, "add a witness instead of a standby")
	_ = command.MarkFlagRequired("site")
	addJSONFlag(command)
	return command
}

func addDevProcess(command *cobra.Command, added devcluster.Definition) error {
	directory := getDevDirectory(command)
	processes, err := devcluster.SendRequest(command.Context(), directory, devcluster.Request{Action: devcluster.ActionAdd, Process: added})
	if err != nil {
		return err
	}
	address := processes[slices.IndexFunc(processes, func(process devcluster.Process) bool { return process.Name == added.Name })].Address
	kind := "standby"
	if added.IsWitness {
		kind = "witness"
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	go func() { cancel(waitForDevExit(ctx, directory, added.Name)) }()
	status := Execute(context.WithValue(ctx, runningProcessKey{}, true), []string{
		kind, "add", added.Name, "--site", added.Site, "--address", address, "--wait", "--yes",
		"--context", devcluster.GetContextPath(directory), fmt.Sprintf("--json=%t", isJSONRequested(command)),
	}, command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr())
	switch {
	case status == exitSuccess:
		return nil
	case ctx.Err() != nil && command.Context().Err() == nil:
		return context.Cause(ctx)
	default:
		return withExitStatus(status, errReported)
	}
}

// waitForDevExit returns why the named process cannot join any more, or ctx's error.
func waitForDevExit(ctx context.Context, directory, name string) error {
	for wait.Sleep(ctx, devExitPollInterval) == nil {
		processes, err := devcluster.SendRequest(ctx, directory, devcluster.Request{Action: devcluster.ActionList})
		if err != nil {
			return err
		}
		if slices.ContainsFunc(processes, func(process devcluster.Process) bool {
			return process.Name == name && process.State == devcluster.StateStopped
		}) {
			return fmt.Errorf("%s exited before it joined; see %s, and repeat this command to start it again", name, devcluster.GetLogPath(directory, name))
		}
	}
	return ctx.Err()
}

func newDevPartitionCommand() *cobra.Command {
	var partition linkemulator.Partition
	command := &cobra.Command{
		Use:   "partition A,B [C,D]",
		Short: "Silently drop the traffic between two sides",
		Long: "Silently drop the traffic between two sides. The second side defaults to everyone else.\n" +
			"Partitions add up until `dev heal`. Clients still reach every process.",
		Args: cobra.RangeArgs(1, 2),
		RunE: func(command *cobra.Command, sides []string) error {
			partition.From = splitNames(sides[0])
			if len(sides) == 2 {
				partition.To = splitNames(sides[1])
			}
			return sendDevRequest(command, devcluster.Request{Action: devcluster.ActionPartition, Partition: partition})
		},
	}
	command.Flags().BoolVar(&partition.OneWay, "one-way", false, "drop only what the first side sends")
	return command
}

func splitNames(list string) []string { return strings.Split(strings.ReplaceAll(list, " ", ""), ",") }

func newDevHealCommand() *cobra.Command {
	return &cobra.Command{
		Use: "heal", Short: "End every partition", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return sendDevRequest(command, devcluster.Request{Action: devcluster.ActionHeal})
		},
	}
}

func newDevLinkCommand() *cobra.Command {
	var link linkemulator.Link
	var bandwidth units.Rate
	var lossPercent float64
	command := &cobra.Command{
		Use:   "link A B --rtt 30ms",
		Short: "Shape the link between two processes or sites",
		Long:  "Shape the link between two processes or sites, until `dev down`.\nThe new shape replaces the old one: a flag that is left out means zero.",
		Args:  cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, ends []string) error {
			link.A, link.B, link.BytesPerSecond, link.Loss = ends[0], ends[1], int64(bandwidth), lossPercent/100
			if math.IsNaN(lossPercent) || lossPercent < 0 || lossPercent > 100 {
				return newUsageError("--loss is %g, expected 0 to 100", lossPercent)
			}
			return sendDevRequest(command, devcluster.Request{Action: devcluster.ActionLink, Link: link})
		},
	}
	command.Flags().Var((*units.Duration)(&link.RoundTrip), "rtt", "round-trip time")
	command.Flags().Var((*units.Duration)(&link.Jitter), "jitter", "upper bound of a random addition to the round-trip time")
	command.Flags().Var(&bandwidth, "bandwidth", "limit in each direction, such as 10MB/s or 100mbit (default none)")
	command.Flags().Float64Var(&lossPercent, "loss", 0, "`percent` of packets to lose in each direction")
	command.MarkFlagsOneRequired("rtt", "jitter", "bandwidth", "loss")
	return command
}

func newDevLimitCommand() *cobra.Command {
	var limits devcluster.Limits
	command := &cobra.Command{
		Use:   "limit NAME...",
		Short: "Slow the network or the disk of processes",
		Long: "Slow the network or the disk of each process, until `dev down`.\n" +
			"The new limits replace the old ones, so without flags they are lifted.",
		Example: "  epochlog dev limit main-1 --egress 1gbit\n  epochlog dev limit main-2 --flush-delay 20ms --disk-bandwidth 100MB",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return sendDevRequest(command, devcluster.Request{Action: devcluster.ActionLimit, Names: names, Limits: limits})
		},
	}
	flags := command.Flags()
	flags.Var((*units.Rate)(&limits.EgressBytesPerSecond), "egress", "limit of all that it sends to other processes, in one queue")
	flags.Var((*units.Duration)(&limits.FlushDelay), "flush-delay", "time to add to each flush")
	flags.Var((*units.Rate)(&limits.DiskBytesPerSecond), "disk-bandwidth", "limit of its reads and writes together")
	return command
}

func describeLimits(limits devcluster.Limits) string {
	var parts []string
	if limits.EgressBytesPerSecond > 0 {
		parts = append(parts, fmt.Sprint("egress ", units.Rate(limits.EgressBytesPerSecond)))
	}
	if limits.FlushDelay > 0 {
		parts = append(parts, fmt.Sprint("flush delay ", limits.FlushDelay))
	}
	if limits.DiskBytesPerSecond > 0 {
		parts = append(parts, fmt.Sprint("disk ", units.Rate(limits.DiskBytesPerSecond)))
	}
	return strings.Join(parts, ", ")
}
