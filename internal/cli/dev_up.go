package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochlog/epochlog/internal/affinity"
	"github.com/epochlog/epochlog/internal/lab/devcluster"
	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

const (
	devStartTimeout = time.Minute
	// devSettleTimeout is how long a writable cluster is given to bring up its
	// remaining members, which may be down permanently.
	devSettleTimeout = 10 * time.Second
	// supervisedFlag marks the background process that --detach starts.
	supervisedFlag = "supervise"
)

type devUpFlags struct {
	separateCores                  bool
	topology                       string
	historyBytes                   units.LargeBytes
	detach, directLocal, supervise bool
}

func newDevUpCommand() *cobra.Command {
	flags := devUpFlags{historyBytes: devcluster.DefaultHistoryBytes}
	command := &cobra.Command{
		Use:   "up",
		Short: "Start a cluster, or reopen the one in the directory",
		Long: "Start one process for each node and witness on free loopback ports.\n" +
			"If the directory already holds a cluster, its data and topology are reopened.",
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return runDevUp(command, flags) },
	}
	command.Flags().StringVar(&flags.topology, "topology", "birchmoor", "birchmoor, estate, small or a topology `file`")
	command.Flags().Var(&flags.historyBytes, "history-bytes", "saved log that each node keeps")
	command.Flags().BoolVarP(&flags.detach, "detach", "d", false, "run in the background, and return when the cluster is writable")
	command.Flags().BoolVar(&flags.directLocal, "direct-local", false, "bypass the link emulator inside each site, for benchmarks")
	command.Flags().BoolVar(&flags.separateCores, "separate-cores", false,
		fmt.Sprintf("give the first three nodes, and bench, cores of their own (default: with %d cores or more)", devcluster.MinSeparateCores))
	command.Flags().BoolVar(&flags.supervise, supervisedFlag, false, "")
	_ = command.Flags().MarkHidden(supervisedFlag)
	addJSONFlag(command)
	return command
}

func runDevUp(command *cobra.Command, flags devUpFlags) (err error) {
	options := devcluster.Options{Directory: getDevDirectory(command), DirectLocal: flags.directLocal, SeparateCores: flags.separateCores}
	if !command.Flags().Changed("separate-cores") {
		options.SeparateCores = len(affinity.ListCores()) >= devcluster.MinSeparateCores
	}
	if options.Topology, err = devcluster.LoadTopology(flags.topology); err != nil {
		return err
	}
	if command.Flags().Changed("history-bytes") {
		options.Topology.Policy.History = topology.HistoryWindow{Bytes: int64(flags.historyBytes)}
	}
	if flags.supervise {
		return superviseInBackground(command, options)
	}
	if devcluster.Exists(options.Directory) {
		printProgress(command, "Reopening the cluster in %s with its own topology and policy. For a new one, delete that directory.", options.Directory)
	}
	if flags.detach {
		return detachSupervisor(command, options.Directory)
	}
	cluster, err := devcluster.Open(options)
	if err != nil {
		return err
	}
	defer cluster.Close()
	return cluster.Serve(command.Context(), func() {
		go func() {
			if err := reportDevStart(command, options.Directory); err != nil && command.Context().Err() == nil {
				printProgress(command, "%v", err)
			}
		}()
	})
}

// superviseInBackground tells its parent that it listens by closing stdout.
// Until then an error goes to stdout too, for the parent to show.
func superviseInBackground(command *cobra.Command, options devcluster.Options) error {
	cluster, err := devcluster.Open(options)
	if err == nil {
		defer cluster.Close()
		err = cluster.Serve(command.Context(), func() { _ = os.Stdout.Close() })
	}
	if err != nil {
		fmt.Fprint(os.Stdout, err)
	}
	return err
}

func detachSupervisor(command *cobra.Command, directory string) error {
	if _, err := devcluster.SendRequest(command.Context(), directory, devcluster.Request{Action: devcluster.ActionList}); err == nil {
		printProgress(command, "The cluster is already running.")
		return reportDevStart(command, directory)
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	arguments := []string{"dev", "up", "--" + supervisedFlag}
	command.Flags().Visit(func(flag *pflag.Flag) { arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String()) })
	supervisor := exec.Command(executable, arguments...) //nolint:noctx // It outlives this command.
	supervisor.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	output, err := supervisor.StdoutPipe()
	if err == nil {
		err = supervisor.Start()
	}
	if err != nil {
		return err
	}
	if failure, _ := io.ReadAll(output); len(failure) > 0 {
		_ = supervisor.Wait()
		return errors.New(strings.TrimSpace(string(failure)))
	}
	return reportDevStart(command, directory)
}

// reportDevStart waits until the cluster is writable and lists its processes.
func reportDevStart(command *cobra.Command, directory string) error {
	contextPath := devcluster.GetContextPath(directory)
	if err := waitForDevStart(command.Context(), contextPath); err != nil {
		return fmt.Errorf("the cluster is running, but not writable: %w\nSee `epochlog status` and %s, or stop it with `epochlog dev down`",
			err, filepath.Join(directory, "*", "output.log"))
	}
	processes, err := devcluster.SendRequest(command.Context(), directory, devcluster.Request{Action: devcluster.ActionList})
	if err != nil {
		return err
	}
	defer printProgress(command, "The cluster is writable; its context file is %s. Stop it with `epochlog dev down`.", contextPath)
	return printProcesses(command, processes)
}

func waitForDevStart(ctx context.Context, contextPath string) error {
	client, err := admin.OpenClient(contextPath)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if _, err := client.WaitUntilWritable(ctx); err != nil {
		return err
	}
	ctx, cancel = context.WithTimeout(ctx, devSettleTimeout)
	defer cancel()
	_, _ = client.WaitUntil(ctx, func(status *admin.Status) bool { return devcluster.FindHealthProblem(status) == nil })
	return nil
}
