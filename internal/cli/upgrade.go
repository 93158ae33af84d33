package cli

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/protocol/version"
	"github.com/epochlog/epochlog/internal/wait"
)

const restartPollInterval = 250 * time.Millisecond

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Follow and finalize an upgrade that restarts one process at a time",
	}
	command.AddCommand(newUpgradeStatusCommand(), newUpgradeFinalizeCommand())
	return command
}

func newUpgradeStatusCommand() *cobra.Command {
	var awaitedName string
	command := &cobra.Command{
		Use:   "status",
		Short: "Show each process's release, and which may restart next",
		Long: `Show the active cluster version, and the build of every node and witness.
RESTART says whether the cluster can do without that one process now. Ask again
after each restart.`,
		Example: "  epochlog upgrade status --wait-for main-2 && ssh main-2 sudo systemctl restart epochlog-node@main-2",
		Args:    cobra.NoArgs,
	}
	timeout := addReplyTimeoutFlag(command)
	command.Flags().StringVar(&awaitedName, "wait-for", "", "first wait until the process with this `name` may restart")
	addJSONFlag(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		if *timeout <= 0 {
			return newUsageError("--timeout must be positive")
		}
		client.ReplyTimeout = time.Duration(*timeout)
		status, err := client.GetUpgradeStatus(command.Context())
		if err == nil && command.Flags().Changed("wait-for") {
			status, err = waitForRestart(command, client, status, awaitedName)
		}
		if err != nil {
			return err
		}
		return printReport(command, status, func(output io.Writer) { writeUpgradeStatus(output, status) })
	})
	return command
}

// waitForRestart returns the first status, from status on, in which the process with that name may restart.
func waitForRestart(command *cobra.Command, client *admin.Client, status *admin.UpgradeStatus, name string) (*admin.UpgradeStatus, error) {
	for shownBlocker := ""; ; {
		process := status.FindProcess(name)
		switch {
		case process == nil:
			return nil, newUsageError("--wait-for is %q, but no data node or witness has that name", name)
		case process.MayRestart:
			return status, nil
		case process.RestartBlocker != shownBlocker:
			shownBlocker = process.RestartBlocker
			printProgress(command, "%s must not restart yet: %s", name, shownBlocker)
		}
		err := wait.Sleep(command.Context(), restartPollInterval)
		if err == nil {
			status, err = client.GetUpgradeStatus(command.Context())
		}
		if err != nil {
			return nil, err
		}
	}
}

func writeUpgradeStatus(output io.Writer, status *admin.UpgradeStatus) {
	fmt.Fprintf(output, "Cluster version %d is active. A build must support version %d to start.\n\n",
		status.ActiveVersion, status.MinVersion)
	rows := [][]string{{"PROCESS", "KIND", "RELEASE", "COMMIT", "CLUSTER VERSIONS", "RESTART"}}
	for _, process := range status.Processes {
		kind, commit, versions, restart := "node", "?", "?", "yes"
		if process.IsWitness {
			kind = "witness"
		}
		if process.Build != nil {
			versions = process.Build.Versions.String()
		}
		if process.Build != nil && process.Build.Commit != "" {
			commit = fmt.Sprintf("%.12s", process.Build.Commit)
		}
		if !process.MayRestart {
			restart = "NO: " + process.RestartBlocker
		}
		rows = append(rows, []string{process.Name, kind, formatRelease(process.Build), commit, versions, restart})
	}
	writeTable(output, rows)
	if finding := status.FindFinding(); finding != nil {
		if strings.HasSuffix(finding.Command, "upgrade status") {
			finding.Command = ""
		}
		fmt.Fprintln(output)
		writeFindings(output, []admin.Finding{*finding})
	}
}

// appendReleaseRow extends the summary of a status.
func appendReleaseRow(rows [][]string, status *admin.Status) [][]string {
	if releases := status.DescribeReleases(); releases != "" {
		return append(rows, []string{"Release:", releases})
	}
	return rows
}

func formatRelease(build *version.Build) string {
	return formatOptional(build, func(build version.Build) string { return build.Release })
}

func newUpgradeFinalizeCommand() *cobra.Command {
	var skippedNames []string
	command := &cobra.Command{
		Use:   "finalize",
		Short: "Activate the cluster version of the new release, which ends the rollback",
		Long: `Activate the newest cluster version that any process supports. It is refused
unless every node and witness answers with a build that supports that version.

First every process durably refuses the earlier release, and then the witnesses
activate the version. Once the first step is committed, they finish without this
command. If a process goes down in between, start it, remove it, or repeat the
command with --skip.`,
		Args: cobra.NoArgs,
	}
	command.Flags().StringSliceVar(&skippedNames, "skip", nil, "do not wait for the processes with these `names`, which are down")
	flags := addChangeFlags(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		client = client.ForLog(getDefaultHintLogName())
		target, err := client.FindNewestVersion(command.Context())
		if err != nil {
			return err
		}
		change := topology.Change{Kind: topology.KindFinalizeUpgrade, Version: target, Skipped: skippedNames}
		return flags.runChange(command, client, change, nil)
	})
	return command
}
