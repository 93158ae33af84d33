// Package cli implements the epochlog command, with one file for each
// subcommand. Data goes to stdout and progress to stderr.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// Main runs the command line of this process and returns its exit status.
// The first SIGINT, SIGTERM or SIGHUP cancels the command's context; a second one
// terminates the process.
func Main() int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // A handler would undo nohup.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop)
	return Execute(ctx, os.Args[1:], os.Stdin, os.Stdout, os.Stderr)
}

// Execute runs one command line and returns its exit status.
func Execute(ctx context.Context, arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := NewRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	// Errors from a command's own code carry a status. The rest come from
	// cobra's validation of flags and arguments.
	status := getExitStatus(err, exitUsage)
	if errors.Is(err, errReported) { // A critical check also has the status of a usage error.
		return status
	}
	fmt.Fprintln(stderr, "epochlog:", err)
	if status == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return status
}

// NewRootCommand returns the whole command tree.
func NewRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "epochlog",
		Short:         "A replicated log whose standbys change while the primary keeps taking writes",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String(contextFlag, "",
		"context `file` with the cluster's addresses and your certificate (default $EPOCHLOG_CONTEXT, else .epochlog/context.toml)")

	addCommandGroup(root, "Data:", []*cobra.Command{
		newAppendCommand(),
		newReadCommand(),
		newConsumerCommand(),
		newTrimCommand(), newWriterCommand(), newTrustOffsetsCommand(),
		newBenchCommand(),
		newPostgresCommand(),
	})
	addCommandGroup(root, "Operations:", []*cobra.Command{
		newStatusCommand(),
		newCheckCommand(),
		newLogCommand(),
		newStandbyCommand(),
		newRebalanceCommand(),
		newPolicyCommand(),
		newSwitchoverCommand(),
		newDrainCommand(),
		newFailoverCommand(),
		newHistoryCommand(),
		newVerifyCommand(),
		newArchiveCommand(),
		newInspectCommand(),
		newDashboardCommand(),
		newContextCommand(),
	})
	addCommandGroup(root, "Deployment:", []*cobra.Command{
		newInitCommand(),
		newInstallCommand(),
		newBootstrapCommand(),
		newNodeCommand(),
		newWitnessCommand(),
		newCertCommand(),
		newAuthorityCommand(),
		newAccessCommand(),
		newUpgradeCommand(),
		newVersionCommand(),
	})
	addCommandGroup(root, "One machine:", []*cobra.Command{
		newDemoCommand(), newDevCommand(), newFaultsCommand(),
	})
	addLogFlags(root)
	classifyErrors(root)
	useDecimalFlags(root)
	return root
}

func addCommandGroup(root *cobra.Command, title string, commands []*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// classifyErrors gives every error from a RunE an exit status, names the expected
// arguments where cobra only counts them, and makes an unknown subcommand a usage
// error at every level, which cobra does only for the root.
func classifyErrors(command *cobra.Command) {
	for _, child := range command.Commands() {
		classifyErrors(child)
	}
	if validate := command.Args; validate != nil && command.Use != command.Name() {
		command.Args = func(command *cobra.Command, arguments []string) error {
			if err := validate(command, arguments); err != nil {
				return fmt.Errorf("%w; usage: %s", err, command.UseLine())
			}
			return nil
		}
	}
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			return withExitStatus(getExitStatus(err, exitError), err)
		}
	} else if command.HasParent() && command.HasSubCommands() {
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
}

func requireFlags(command *cobra.Command, names ...string) {
	for _, name := range names {
		_ = command.MarkFlagRequired(name) // It fails only for a flag that is not defined.
	}
}
