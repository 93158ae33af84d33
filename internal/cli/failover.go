package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newFailoverCommand() *cobra.Command {
	var trustDisks, allowDataLoss bool
	var change topology.Change
	var planPath string
	command := &cobra.Command{
		Use:   "failover --trust-disks | --allow-data-loss",
		Short: "Override or pause automatic failover",
		Long: `The witnesses fail over by themselves whenever they can prove that nothing saved is
lost. When they cannot, 'status' says why and names one of these overrides. Each
shows its evidence and asks first. To move a healthy primary, use 'switchover'.

--trust-disks stops waiting for a process that has not returned since a restart of
the others. It is safe unless a remaining disk was emptied, damaged or restored
from an older image.

--allow-data-loss appoints the best log on any reachable node, async standbys
included. Saved records that only unreachable nodes have are lost; when such a node
returns, it quarantines them.

An override appoints the primary of one log. That of the log 'default' also recovers
witnesses that have lost epochs, for all logs at once.

With a pattern, such as --log '*' after the loss of a site, there is one plan for all
logs that cannot fail over by themselves. It says what each may lose, lowers
sync_standbys where too few replicas remain, and ends with writes accepted.

--yes accepts whichever log is the best at that moment. To accept only what a dry
run showed, also pass its new primary and end offset as --appointee and --min-offset,
or with a pattern, its JSON output as --plan.`,
	}
	command.Flags().BoolVar(&trustDisks, "trust-disks", false, "appoint the best log among the commit set members that are reachable")
	command.Flags().BoolVar(&allowDataLoss, "allow-data-loss", false, "appoint the best log among all reachable data nodes")
	command.Flags().StringVar(&change.Name, "appointee", "", "refuse unless the node with this `name` has the best log; if empty, appoint nobody")
	command.Flags().Uint64Var((*uint64)(&change.Offset), "min-offset", 0, "refuse if the log of --appointee ends before this `offset`")
	command.Flags().StringVar(&planPath, "plan", "", "with a pattern, commit only the plan in this `file`, the output of --dry-run --json")
	command.Args = cobra.MatchAll(cobra.NoArgs, func(*cobra.Command, []string) error {
		if change.Name != "" || change.Offset != 0 {
			if err := topology.ValidateName("--appointee", change.Name); err != nil {
				return err
			}
		}
		if trustDisks == allowDataLoss {
			return errors.New("pass exactly one of --trust-disks and --allow-data-loss, as 'epochlog status' suggests; to move a healthy primary, use 'epochlog switchover'")
		}
		return nil
	})
	flags := addChangeFlags(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		if change.Kind = topology.KindTrustDisks; allowDataLoss {
			change.Kind = topology.KindAllowDataLoss
		}
		if isLogPattern(getLogName(command)) {
			return runRecovery(command, client, flags, change.Kind, planPath)
		}
		if command.Flags().Changed("plan") {
			return newUsageError("--plan needs a pattern as --log; for one log, pass --appointee and --min-offset")
		}
		flags.forbidsAppointment = command.Flags().Changed("appointee") && change.Name == ""
		return runOverride(command, client.ForLog(getLogName(command)), flags, change)
	})
	command.AddCommand(newFailoverPauseCommand(), newFailoverResumeCommand())
	return command
}

// runOverride first restores the witness majority, if restarted witnesses wait for
// one that is down or have lost their disks: without a majority no change can be committed.
func runOverride(command *cobra.Command, client *admin.Client, flags *changeFlags, change topology.Change) error {
	status, err := client.GetStatus(command.Context())
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	outcome, err := admin.PlanWitnessOverride(status, change.Kind == topology.KindAllowDataLoss)
	if err != nil {
		return withExitStatus(exitRefused, err)
	}
	if outcome != nil {
		if flags.ifEpoch != 0 && flags.ifEpoch != uint64(status.Epoch) {
			return withExitStatus(exitRefused, fmt.Errorf("--if-epoch is %d, but the newest known epoch is %d", flags.ifEpoch, status.Epoch))
		}
		outcome.DryRun = flags.dryRun
		client.DescribeOtherLogs(command.Context(), outcome)
		printProgress(command, "Plan: %s", outcome.Summary)
		writePlanDetails(command.ErrOrStderr(), outcome)
		if flags.dryRun {
			return printReport(command, outcome, func(output io.Writer) { fmt.Fprintln(output, "Dry run, nothing changed.") })
		}
		if err := confirmPlan(command); err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), implicitWaitTimeout)
		defer cancel()
		if status, err = client.OverrideWitnesses(ctx, status); err != nil {
			return withExitStatus(exitUnknown, err)
		}
		if !admin.NeedsOverride(status, change.Kind) {
			return printReport(command, outcome, func(output io.Writer) {
				fmt.Fprintln(output, "Done: the witnesses have a majority again")
				writeFindings(output, status.Findings)
			})
		}
		printProgress(command, "The witnesses have a majority again, and need a further override.")
	}
	return flags.runChange(command, client, change, nil)
}

func newFailoverPauseCommand() *cobra.Command {
	duration := units.Duration(time.Hour)
	command := &cobra.Command{
		Use:   "pause",
		Short: "Suspend automatic failover for maintenance, with an expiry",
		Long: `Suspend automatic failover. If the primary fails or restarts meanwhile, writes stop
until the pause ends. Switchovers and standby changes still work.`,
		Example: "  epochlog failover pause --for 30m --reason 'switch firmware update'",
		Args:    cobra.NoArgs,
	}
	command.Flags().Var(&duration, "for", "length of the pause, at most 7d")
	return defineChange(command, func([]string) (topology.Change, error) {
		if duration <= 0 || time.Duration(duration) > topology.MaxFailoverPause {
			return topology.Change{}, errors.New("--for must be positive and at most 7d")
		}
		return topology.Change{Kind: topology.KindPauseFailover, Until: time.Now().Add(time.Duration(duration))}, nil
	})
}

func newFailoverResumeCommand() *cobra.Command {
	command := &cobra.Command{Use: "resume", Short: "End a pause of automatic failover", Args: cobra.NoArgs}
	return defineChange(command, func([]string) (topology.Change, error) {
		return topology.Change{Kind: topology.KindPauseFailover}, nil
	})
}
