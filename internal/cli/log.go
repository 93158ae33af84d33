package cli

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochlog/epochlog/internal/operations/admin"
	"github.com/epochlog/epochlog/internal/protocol/topology"
	"github.com/epochlog/epochlog/internal/units"
)

func newLogCommand() *cobra.Command {
	command := &cobra.Command{Use: "log", Short: "Create, list, move and delete logs"}
	command.AddCommand(newLogCreateCommand(), newLogListCommand(), newLogPlaceCommand(), newLogDeleteCommand())
	return command
}

func newLogListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "list",
		Short: "List the logs, with their primaries and replicas",
		Long: `List the logs. It asks each process once, so it works without a witness majority, and
then says that the list may be out of date. WRITES is what the primary reports;
'status --log NAME' also makes the primary confirm its term.

STANDBYS names the synchronous ones first. "!" follows one that serves no reads.`,
		Example: "  epochlog log list --log 'lab-*' --json",
		Args:    cobra.NoArgs,
	}
	timeout := addReplyTimeoutFlag(command)
	addJSONFlag(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, _ []string) error {
		if *timeout <= 0 {
			return newUsageError("--timeout must be positive")
		}
		client.ReplyTimeout = time.Duration(*timeout)
		list, err := client.ListLogs(command.Context(), cmp.Or(getLogName(command), "*"))
		if err != nil {
			return err
		}
		warnOfIncompleteList(command, list)
		return printReport(command, list, func(output io.Writer) { writeLogList(output, list) })
	})
	return command
}

func warnOfIncompleteList(command *cobra.Command, list *admin.LogList) {
	if !list.WitnessMajority {
		printProgress(command, "WARNING: the witnesses' leader has not answered, so logs may be missing, and deleted ones may be included.")
	}
}

func writeLogList(output io.Writer, list *admin.LogList) {
	rows := [][]string{{"LOG", "WRITES", "PRIMARY", "EPOCH", "SAVED OFFSET", "SIZE", "PLACEMENT", "STANDBYS"}}
	var findings []admin.Finding
	addFinding := func(severity admin.Severity, command, format string, values ...any) {
		findings = append(findings, admin.Finding{Severity: severity, Message: fmt.Sprintf(format, values...), Command: command})
	}
	for _, log := range list.Logs {
		writes, placement := "accepted", log.Placement
		if !log.Writable {
			writes = "NOT ACCEPTED"
			addFinding(admin.SeverityCritical, log.Command, "%s: %s", log.Name, log.Reason)
		}
		for _, node := range slices.Sorted(maps.Keys(log.Failures)) {
			addFinding(admin.SeverityWarning, "", "the replica of %s on %s has failed: %s", log.Name, node, log.Failures[node])
		}
		if log.IsMoveBlocked {
			addFinding(admin.SeverityWarning, "", "%s cannot get its placement: %s", log.Name, log.Move)
		}
		if log.Move != "" {
			placement += " (moving)"
		}
		saved := "?"
		if log.SavedOffset != nil {
			saved = fmt.Sprint(*log.SavedOffset)
		}
		rows = append(rows, []string{
			log.Name, writes, cmp.Or(log.Primary, "-"), fmt.Sprint(log.Epoch), saved, formatOptional(log.RetainedBytes, units.FormatBytes),
			placement, formatStandbys(log.LogRecord, log.Unreadable),
		})
	}
	for _, name := range slices.Sorted(maps.Keys(list.Unreachable)) {
		addFinding(admin.SeverityWarning, "", "%s is unreachable: %s", name, list.Unreachable[name])
	}
	writeTable(output, rows)
	if len(findings) > 0 {
		fmt.Fprintln(output)
		writeFindings(output, findings)
	}
}

// formatStandbys lists the replicas other than the primary.
func formatStandbys(log admin.LogRecord, unreadable []string) string {
	names := slices.Concat(log.Synchronous, slices.DeleteFunc(slices.Clone(log.Replicas), func(name string) bool {
		return name == log.Primary || slices.Contains(log.Synchronous, name)
	}))
	for index, name := range names {
		if slices.Contains(unreadable, name) {
			names[index] += "!"
		}
	}
	return cmp.Or(strings.Join(names, " "), "-")
}

func addPlacementFlags(command *cobra.Command, replicas, homeSite *string, defaultReplicas, defaultSite string) {
	command.Flags().StringVar(replicas, "replicas", "",
		"`counts` by site such as main=4,east=1, all for every node, or auto (default "+defaultReplicas+")")
	command.Flags().StringVar(homeSite, "home-site", "", "`name` of the site that is to have the primary (default "+defaultSite+")")
}

func newLogPlaceCommand() *cobra.Command {
	var replicas, homeSite string
	command := &cobra.Command{
		Use:   "place NAME...",
		Short: "Change the sites and the count of a log's replicas",
		Long: `Change the placement of logs, while writes go on. A new replica joins before an old one
leaves, and the primary switches over to a new home site. A NAME may be a pattern such as
'lab-*'. The log 'default' is on every node, and no pattern matches it here.`,
		Example: "  epochlog log place orders --replicas main=3,east=2 --wait",
		Args:    cobra.MinimumNArgs(1),
	}
	addPlacementFlags(command, &replicas, &homeSite, "unchanged", "unchanged")
	command.MarkFlagsOneRequired("replicas", "home-site")
	flags := addChangeFlags(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, names []string) error {
		placement, err := topology.ParseReplicas(replicas)
		if err != nil {
			return withExitStatus(exitUsage, err)
		}
		logs, err := bindLogs(command, client, names, true)
		if err != nil {
			return err
		}
		change := topology.Change{Kind: topology.KindSetPlacement, Placement: placement}
		change.Placement.HomeSite = homeSite
		if !command.Flags().Changed("replicas") {
			change.Key = topology.HomeSiteKey
		}
		return flags.runChangeOnLogs(command, logs, func(*admin.Client) (topology.Change, error) { return change, nil })
	})
	return command
}

func newLogDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "delete NAME...",
		Short: "Delete logs, with all their records on the nodes",
		Long: `Delete logs. It shows what is lost and what becomes of each archive, and asks first.
A node that is down deletes its replicas when it returns. The name can be used again
at once: the new log shares nothing with the old one, whose cursors and producers it refuses.

It takes no pattern. The log 'default' cannot be deleted.`,
		Example: "  epochlog log delete lab-17 --reason 'study closed'",
		Args:    cobra.MinimumNArgs(1),
	}
	flags := addChangeFlags(command)
	command.RunE = runWithClusterClient(func(command *cobra.Command, client *admin.Client, names []string) error {
		if err := admin.ValidateLogNames(names); err != nil {
			return withExitStatus(exitUsage, err)
		}
		logs, err := bindLogs(command, client, names, false)
		if err != nil {
			return err
		}
		return flags.runChangeOnLogs(command, logs, func(*admin.Client) (topology.Change, error) {
			return topology.Change{Kind: topology.KindDeleteLog}, nil
		})
	})
	return command
}

func newRebalanceCommand() *cobra.Command {
	var cancels bool
	command := &cobra.Command{
		Use:   "rebalance",
		Short: "Even out the replicas and primaries of the logs over the nodes",
		Long: `Move replicas and primaries until the nodes of each site carry about the same, while
writes go on. Run it after 'standby add', or after a node has returned from a failure.
The witnesses make a few moves at a time, each within its log's placement.
--dry-run lists the moves.`,
		Args: cobra.NoArgs,
	}
	command.Flags().BoolVar(&cancels, "cancel", false, "start no further move")
	return defineChange(command, func([]string) (topology.Change, error) {
		change := topology.Change{Kind: topology.KindRebalance}
		if cancels {
			change.Value = topology.CancelRebalance
		}
		return change, nil
	})
}
